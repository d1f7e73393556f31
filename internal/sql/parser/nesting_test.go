package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// A tokenizer that reads the rest of the text for each token takes hours for these.
func TestAdjacentParametersAreCountedInLinearTime(t *testing.T) {
	const parameterCount = 2_000_000
	assert.Equal(t, parameterCount, CountTokens(strings.Repeat("$1", parameterCount)))
	assert.Equal(t, 1+parameterCount, CountTokens("1"+strings.Repeat("$1a", parameterCount)))
	assert.Equal(t, 1, CountTokens("a"+strings.Repeat("$1", parameterCount)))
}
