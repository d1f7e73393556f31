package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHashOfStatementIgnoresLiterals(t *testing.T) {
	expected := HashStatement("SELECT a FROM t WHERE b = 1 AND c = 'x'")
	for _, text := range []string{
		"SELECT a FROM t WHERE b = -2.5 AND c = 'it''s'",
		`SELECT a FROM t WHERE b=20 AND c = E'\''`,
		"/* it's trace 7 */ SELECT a -- it's\n FROM t WHERE b = 1 AND c = 'y'",
	} {
		assert.Equal(t, expected, HashStatement(text), text)
	}
}

func TestHashOfStatementDependsOnAllOtherTokens(t *testing.T) {
	longPrefix := "SELECT " + strings.Repeat("a, ", maxHashedTokenBytes)
	for _, texts := range [][2]string{
		{"SELECT a FROM t WHERE b = 1 AND c = 'x'", "SELECT a FROM t WHERE b = 1 AND d = 'x'"},
		{"SELECT a FROM t WHERE seat = 5", "SELECT a FROM t WHERE seat > 5"},
		{"SELECT a FROM seats_2025", "SELECT a FROM seats_2026"},
		{`SELECT a FROM "2025"`, `SELECT a FROM "2026"`},
		{`SELECT "it's" FROM t`, `SELECT "it's" FROM u`},
		{"/* it's */ SELECT a FROM t", "/* it's */ SELECT a FROM u"},
		{"SELECT a b", "SELECT ab"},
		{"SELECT a -1", "SELECT a +1"},
		{"SELECT -a", "SELECT a"},
		{"SELECT $1, $2", "SELECT $2, $1"},
		{"DO $$BEGIN PERFORM f(); END$$", "DO $$BEGIN PERFORM g(); END$$"},
		{longPrefix + "b", longPrefix + "c"},
	} {
		assert.NotEqual(t, HashStatement(texts[0]), HashStatement(texts[1]), "%.80s", texts[0])
	}
}
