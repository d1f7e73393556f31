package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

func TestCitextAsFirstArgumentIsRefused(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE EXTENSION citext")
	requireCode(t, sqlerr.FeatureNotSupported, c.run("SELECT strpos('a'::citext, 'A')"), "strpos")
	assert.Equal(t, []string{"2"}, c.run("SELECT split_part($1, 'a'::citext, 2)", "1A2").rows, "an untyped parameter")
}

func TestParameterOfCaselessOverloadIsCitext(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE EXTENSION citext", "CREATE TABLE words (word citext)", "INSERT INTO words VALUES ('a'), ('B.'), ('c')")
	assert.Equal(t, []string{"3|0|t", "2|0|t"},
		c.run("SELECT strpos($1, word), strpos($1, word::text), $1 = 'XAB.' FROM words WHERE strpos($1, word) > 1 ORDER BY strpos($1, word) DESC", "xAb.").rows)
	assert.Equal(t, []string{"xzb|zAb|t|xzb|f"},
		c.run("SELECT replace($1, word, $2), replace($1, 'X', $2), $2 = 'Z', translate($1, word, $3), $3 = 'Z' FROM words WHERE word = 'a'", "xAb", "z", "z").rows)
}

func TestIndexIgnoresCaseOfCitextArgument(t *testing.T) {
	for _, key := range []string{"strpos('A', word)", "find_word(word)", "call_quoted(word)", "call_dynamic(word)", "call_unknown(word)"} {
		c := newClient(t, sql.Options{}, "CREATE EXTENSION citext", "CREATE TABLE words (word citext)", "INSERT INTO words VALUES ('a')",
			"CREATE FUNCTION find_word(word citext) RETURNS int IMMUTABLE RETURN strpos(('A'), word)",
			"CREATE FUNCTION call_quoted(word citext) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT strpos('A', word)$$",
			"CREATE FUNCTION call_unknown(word citext) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT strpos('A'::unknown, word)$$",
			"CREATE FUNCTION call_dynamic(word citext) RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$DECLARE n int; BEGIN EXECUTE 'SELECT find_word($1)' INTO n USING word; RETURN n; END$$",
			"CREATE UNIQUE INDEX ON words ("+key+")", "CREATE INDEX ON words (word) WHERE "+key+" = 1", "CREATE INDEX by_text ON words (strpos('A'::text, word))")
		assert.Equal(t, []string{"1"}, c.mustRun(t, "SELECT count(*) FROM words WHERE word = 'a' AND "+key+" = 1"), key)
		assert.Contains(t, strings.Join(c.mustRun(t, "EXPLAIN SELECT * FROM words WHERE strpos('A'::text, word) = 1"), "\n"), "by_text")
	}
}
