package parser

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/sqlerr"
)

func TestParseSplitsStatements(t *testing.T) {
	statements, err := Parse("SELECT ';';; SELECT 2")
	require.NoError(t, err)
	require.Len(t, statements, 2)
	assert.Equal(t, "SELECT ';'", statements[0].Text)
	assert.Equal(t, "SELECT 2", strings.TrimSpace(statements[1].Text))

	node, err := ParseOne("-- only a comment")
	require.NoError(t, err)
	assert.Nil(t, node)
}

func TestParseErrors(t *testing.T) {
	const count = 50_000
	nested := strings.Repeat("(", count)
	for _, test := range []struct {
		text string
		code sqlerr.Code
	}{
		{"SELECT FROM FROM", sqlerr.SyntaxError},
		{"SELECT '\xff'", sqlerr.CharacterNotInRepertoire},
		{"SELECT '" + strings.Repeat("x", MaxTextBytes) + "'", sqlerr.ProgramLimitExceeded},
		{"SELECT " + strings.Repeat("1,", MaxTokens) + "1", sqlerr.ProgramLimitExceeded},
		{"SELECT " + nested, sqlerr.StatementTooComplex},
		{"SELECT " + strings.Repeat("NOT ", count) + "true", sqlerr.StatementTooComplex},
		{"SELECT " + strings.Repeat("CASE WHEN ", count), sqlerr.StatementTooComplex},
		{"SELECT " + strings.Repeat("1 BETWEEN 1 AND NOT ", count), sqlerr.StatementTooComplex},
		{"SELECT " + strings.Repeat("f(1, ", count), sqlerr.StatementTooComplex},
		{`SELECT E'\'', '\', $a$'$a$, "'", /* ' /* */ */ ` + nested, sqlerr.StatementTooComplex},
		{"SELECT E'a'\n'\\'', " + nested, sqlerr.StatementTooComplex},
		{"SELECT '" + nested + "', $$" + nested + "$$ /* " + nested + " */ -- " + nested, ""},
		{"SELECT " + strings.Repeat("1 = 1 OR ", 10_000) + "true", ""},
	} {
		_, err := Parse(test.text)
		assert.Equal(t, test.code, sqlerr.GetCode(err), "%.60s", test.text)
	}
}

func FuzzCheckNesting(f *testing.F) {
	for _, seed := range []string{"SELECT (1)", `E'\`, "$a$ $a", "/* /*", "$", "e'a'\n'b'", `"`} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if len(text) < MaxDepth {
			require.NoError(t, checkNesting(text))
		}
	})
}

func TestParseUnnamedDoublePrecisionArgument(t *testing.T) {
	for _, template := range []string{
		"CREATE FUNCTION f(?, OUT ?, price ?, ? DEFAULT 1, VARIADIC ?[]) RETURNS ? RETURN 'double precision'::?",
		"ALTER FUNCTION f(int, ?) OWNER TO app", "GRANT EXECUTE ON FUNCTION f(?), g(IN ?) TO app", "DROP PROCEDURE f(?[])",
	} {
		for _, spelling := range []string{"double precision", "DOUBLE /* comment */ PRECISION"} {
			text := strings.ReplaceAll(template, "?", spelling)
			actual, err := Parse(text)
			require.NoError(t, err, text)
			expected, err := ParseOne(strings.ReplaceAll(template, "?", "float(53)"+strings.Repeat(" ", len(spelling)-len("float(53)"))))
			require.NoError(t, err, text)
			assert.Equal(t, expected.String(), actual[0].Node.String())
			assert.Equal(t, text, actual[0].Text)
		}
	}
	_, err := Parse("DROP FUNCTION f(single precision)")
	assert.Equal(t, sqlerr.SyntaxError, sqlerr.GetCode(err))
}
