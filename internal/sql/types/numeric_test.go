package types

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNumericDoesNotReinterpretOtherKinds(t *testing.T) {
	require.True(t, NewText("text of another kind").Numeric() == nil)
}
