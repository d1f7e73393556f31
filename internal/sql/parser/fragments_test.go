package parser

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/sqlerr"
)

// trialTemplates holds expressions that the grammar reads on trial, with _ for another expression.
var trialTemplates = []string{
	"((SELECT _) + 1)", "((SELECT _))", "((((SELECT 1 AS end, _)) + 1) + 1)", "1 IN ((SELECT _)::int, 2)", "max((SELECT _) + 1)", "max((SELECT _))",
	"(SELECT 1 FROM ((SELECT _)\"a\" (b) CROSS JOIN c))", "(1 BETWEEN ((VALUES (_)) + 1) AND 2)", "((SELECT _).a)", "((SELECT _)[1])", "((values) + _)",
	"((SELECT _ ORDER BY 2) FETCH FIRST 3 ROWS WITH TIES)", "((SELECT _ FOR SHARE) LIMIT 2 FOR UPDATE)", "((TABLE a LIMIT _ OFFSET 4) UNION (SELECT 1))",
	"(WITH w AS (SELECT 5) ((SELECT _ UNION SELECT 3)) ORDER BY 2)", "EXISTS ((WITH w AS (SELECT _) TABLE w) ORDER BY 2)",
	"substring(_, 1)", "SUBSTRING /* ( */ (_ FROM 'é)')", "substring((SELECT _) FOR 2)", "substring(a IS DISTINCT FROM (_), 1)", "pg_catalog.substring(_, 1)",
	"overlay(_, 'a', 1)", "overlay('a' PLACING _ FROM 1)", "json_object(_)", "json_object((_)::text[])", "json_object('a' : _, 'b' VALUE json_object())",
	"(SELECT _ FROM t overlay (a), substring(a FROM 1))", "abs(1 + (VALUES (_)))", "ARRAY(SELECT _)", "(WITH d AS (WITH e AS (SELECT _) DELETE FROM t) TABLE d)",
}

func nestTemplate(template, innermost string, depth int) string {
	index := strings.LastIndex(strings.ReplaceAll(template, "n_o", "n-o"), "_")
	return "SELECT " + strings.Repeat(template[:index], depth) + innermost + strings.Repeat(template[index+1:], depth)
}

func TestNestedTrialsAreParsedOnce(t *testing.T) {
	for _, template := range trialTemplates {
		text := nestTemplate(template, "1", 100)
		_, err := Parse(text)
		require.NoError(t, err, template)
		for _, invalid := range []string{nestTemplate(template, "1 1", 100), text[:len(text)/2]} {
			_, err = Parse(strings.ToValidUTF8(invalid, ""))
			assert.Equal(t, sqlerr.SyntaxError, sqlerr.GetCode(err), template)
		}
	}
}

func TestLongListOfTrialsIsAccepted(t *testing.T) {
	padding := strings.Repeat("x", 500)
	_, err := Parse("VALUES (1)" + strings.Repeat(", ((SELECT 1) + substring('"+padding+"', 1))", 30_000))
	assert.NoError(t, err)
}

func TestFragmentsGiveTheTreeOfTheWholeText(t *testing.T) {
	random, operand := rand.New(rand.NewPCG(1, 0)), regexp.MustCompile(`\b_\b`)
	for range 1000 {
		text := "((SELECT _) LIMIT 1); UPDATE t SET (a, b) = (SELECT _, 2); INSERT INTO overlay (a) VALUES (_)"
		for range 1 + random.IntN(3) {
			text = operand.ReplaceAllStringFunc(text, func(string) string { return trialTemplates[random.IntN(len(trialTemplates))] })
		}
		_, err := parseTree(text)
		require.NoError(t, err, text)
		removed := random.IntN(len(text))
		for _, text := range []string{text, strings.ToValidUTF8(text[:removed]+text[removed+1:], "")} {
			expected, expectedErr := parseTree(text)
			actual, err := parseInFragments(text)
			if err != nil && (strings.Contains(text, "VALUES ()") || strings.Contains(err.Error(), "trailing junk")) { // A second pass accepts them.
				continue
			}
			require.Equal(t, expectedErr == nil, err == nil, "%s: %v, %v", text, expectedErr, err)
			require.True(t, proto.Equal(expected, actual), text)
		}
	}
}

func TestErrorInFragmentHasItsPositionInTheWholeText(t *testing.T) {
	for _, parts := range [][2]string{
		{"SELECT 'é', ((SELECT substring('ü', 1), ((SELECT 1) + 1) ", "2) + 1)"},
		{"INSERT INTO t (a) SELECT extract(", "(SELECT 1) FROM b)"},
	} {
		_, err := parseInFragments(parts[0] + parts[1])
		assert.EqualValues(t, len([]rune(parts[0]))+1, sqlerr.Convert(convertError(err)).Position, parts)
	}
}

func TestInvalidTokenInTrialIsReported(t *testing.T) {
	for _, text := range []string{"SELECT ((SELECT 5 + 1x + 2) + 1)", "SELECT substring(1x 'abc', 2)"} {
		_, err := Parse(text)
		assert.ErrorContains(t, err, "trailing junk", text)
	}
}

func TestTableMayHaveTheNameOfAFunctionWithTrials(t *testing.T) {
	_, err := Parse("CREATE TABLE json_object (value int DEFAULT 1::int); INSERT INTO json_object (id, value) VALUES (1, 2); CREATE TABLE overlay ()")
	assert.NoError(t, err)
}
