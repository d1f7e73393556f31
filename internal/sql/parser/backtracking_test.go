package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/sqlerr"
)

func parseNested(template, innermost string, depth int) error {
	prefix, suffix, _ := strings.Cut(template, "_")
	_, err := Parse("SELECT " + strings.Repeat(prefix, depth) + innermost + strings.Repeat(suffix, depth))
	return err
}

func TestBacktrackingIsBounded(t *testing.T) {
	for _, template := range []string{
		"((SELECT _) + 1)", "((SELECT 1 AS end, _) + 1)", "substring(_, 1)", "overlay(_, 'a', 1)", "1 IN ((SELECT _)::int, 2)",
		"(SELECT 1 FROM ((SELECT _) a CROSS JOIN b))", "1 BETWEEN ((VALUES (_)) + 1) AND 2",
	} {
		require.NoError(t, parseNested(template, "1", 10), template)
		assert.Equal(t, sqlerr.StatementTooComplex, sqlerr.GetCode(parseNested(template, "1", 20)), template)
	}
	assert.Equal(t, sqlerr.StatementTooComplex, sqlerr.GetCode(parseNested("((SELECT _))", "1 1", 20)), "a syntax error fails every trial")
}

func TestNestingWithoutBacktrackingIsAccepted(t *testing.T) {
	for _, template := range []string{"(SELECT _)", "max((SELECT _) + 1)", "coalesce((SELECT _), 1)", "CAST((SELECT _) AS int)", "substr(_, 1)", "((_) + 1)"} {
		assert.NoError(t, parseNested(template, "1", 200), template)
	}
	_, err := Parse(strings.Repeat("(", 300) + "SELECT 1" + strings.Repeat(") UNION (SELECT 1"+strings.Repeat(", 1", 50)+")", 300))
	assert.NoError(t, err)
	err = checkNesting("VALUES ('')" + strings.Repeat(", (substring('"+strings.Repeat("x", 70)+"', 1, 10))", 12000))
	assert.NoError(t, err)
}
