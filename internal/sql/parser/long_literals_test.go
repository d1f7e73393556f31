package parser

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestElidedLiteralsGiveTheTreeOfTheWholeText(t *testing.T) {
	long, elidedCount := strings.Repeat("é1", minElidedBytes/2), 0
	for _, literal := range []string{
		"'@'", "'''@''@'''", `'@\'`, "$$@$$", "$tag$@''$$$tag$", "'@'\n'b'", "''\n'@'", "'@'\n''", "'@' '@'", "$$@$$\n''", `E'@\''`, "e'a'\n'@\\n'",
		`U&'\0041@'`, "U&''\n'\\0041@'", "n'@'", "x'@'", "date'@'", "date '@'", `"@"`, "'@", "'@''", "$$@", "$a$@$b$", "$" + strings.Repeat("a", minElidedBytes), "$1$@$1$",
		`'@' || E'\001literal0'`, "'@' || '\x01literal1' || '@'", "'@' UESCAPE '!'", "/* ' */ '@' -- '\n", "interval '@' day", "('@')",
		`E'\\n\n\r\t''\'@\\'`, `e'@\'`, `E'@\`, "E'@''", `E'@\101'`, "E'@'\n'b'", "E'@' 'b'", `E'@\\''`, "1e'@'", "U&E'@'", "'a'\nE'@'", "'@''@'\n'@'",
		"/*@*/1", "1--@", "1 /*@", "1 /*@/*@*/", "1 /*/*@*/ '*/", "1 +/*@*/-1", "1 </*@*/> 1", "'a' --@\n'b'", "'a' /*@*/\n'b'", "'a' --@\n|| '@'", "E'a' --@\n'\\''",
		"1;--@\n SELECT 2 /*@*/;/*@*/", "date/*@*/'@'", "U&/*@*/'a'", "U&'a' /*@*/ UESCAPE /*@*/ '!'", "'--@'", "$$a$$--@\n'b'", "(/*@*/1/*@*/,/*@*/)",
	} {
		for _, format := range []string{
			"SELECT #", "SELECT #, 1 IN (1, #); SELECT 'é', ARRAY[#];", "SELECT # FROM", "SELECT #, 'é' FROM FROM", "SELECT 1 #",
			"SELECT substring(# FROM 1), ((SELECT #) + 1), 1::double precision", "UPDATE t SET (a, b) = (#, #)", "COMMENT ON TABLE t IS #",
			"CREATE FUNCTION f() RETURNS int AS # LANGUAGE sql", "DO #", "SET TIME ZONE #", "NOTIFY c, #", "COPY t FROM STDIN (NULL #)",
		} {
			statement := strings.ReplaceAll(format, "#", literal)
			text := strings.ReplaceAll(statement, "@", long)
			if parts, _ := listElidedParts(text); parts == nil {
				continue
			}
			elidedCount++
			expected, expectedErr := parseWhole(text)
			actual, err := parseWithoutLongLiterals(text)
			if expectedErr != nil {
				assert.True(t, err != nil && assert.ObjectsAreEqual(convertError(expectedErr), convertError(err)), statement)
			} else {
				assert.True(t, err == nil && proto.Equal(expected, actual), statement)
			}
		}
	}
	assert.Greater(t, elidedCount, 200)
}

func TestLongLiteralsAreCopiedOnce(t *testing.T) {
	for _, text := range []string{
		"BEGIN; SELECT '" + strings.Repeat("it''s", 1<<20) + "'",
		"SELECT E'" + strings.Repeat(`x\\y`, 1<<20) + "'",
		"DO $$" + strings.Repeat("x", 4<<20) + "$$",
		"SELECT 1" + strings.Repeat(", '"+strings.Repeat("x", 4000)+"'", 1000),
	} {
		assert.Less(t, measureParseBytes(t, text), 3*len(text))
	}
}

func TestDoubledQuotesAreNoTokens(t *testing.T) {
	node, err := ParseOne("SELECT '" + strings.Repeat("it''s ", 2*MaxDepth) + `' AS "` + strings.Repeat(`""`, 2*MaxDepth) + `"`)
	require.NoError(t, err)
	assert.Equal(t, strings.Repeat("it's ", 2*MaxDepth), node.GetSelectStmt().TargetList[0].GetResTarget().Val.GetAConst().GetSval().Sval)
	for text, expected := range map[string]int{`'''' '' 'a''' "a""b"`: 4, `'a'"b"'c'`: 3, `'a''`: 1, `E'a''\'' 1`: 2} {
		assert.Equal(t, expected, CountTokens(text), text)
	}
}

func TestLongCommentsTakeNoMemoryOfTokens(t *testing.T) {
	long := strings.Repeat("x", 1<<20)
	for _, text := range []string{"SELECT 1 --" + long, "/*" + long + "*/ SELECT 1", "SELECT 'a'" + strings.Repeat(" -- a\n", 1<<18) + ", 2"} {
		assert.Less(t, measureParseBytes(t, text), 2*len(text))
		assert.Zero(t, EstimateScannerBytes(text))
	}
}

func TestEstimateCoversLiteralsThatTheGrammarMustRead(t *testing.T) {
	for _, literal := range []string{`E'\101@'`, "B'@'", "'@'\n'a'", "'a' --@\n'b'", "U&'@'"} {
		text := "SELECT " + strings.ReplaceAll(literal, "@", strings.Repeat("1", 1<<20))
		assert.InEpsilon(t, measureParseBytes(t, text), EstimateScannerBytes(text)+4*len(text), 0.35, literal)
	}
}

func measureParseBytes(t *testing.T, text string) int {
	_, err := Parse(text) // The first conversion of a tree in a process initializes the protobuf descriptors.
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = Parse(text)
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	return int(after.TotalAlloc - before.TotalAlloc)
}
