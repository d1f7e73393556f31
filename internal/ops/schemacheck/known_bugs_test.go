package schemacheck_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/ops/schemacheck"
)

// See journal/bugs/queries/copy-header-match-accepts-empty-file.md.
func TestKnownBugEmptyDumpIsAccepted(t *testing.T) {
	problems, err := schemacheck.Check(t.Context(), strings.NewReader(""))
	require.NoError(t, err)
	assert.Empty(t, problems)
}
