package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

func TestUserTypeDoesNotReplaceUnimplementedType(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE DOMAIN money AS numeric", "CREATE TABLE line (id int)", "CREATE VIEW prices AS SELECT 1.5::public.money AS price")
	for _, statement := range []string{
		"SELECT 1.5::money", "SELECT '{1.5}'::money[]", "CREATE TABLE seats (price money)", "CREATE FUNCTION list_lines() RETURNS SETOF line LANGUAGE sql AS 'TABLE line'",
		"DO $$DECLARE price money; BEGIN END$$", "CREATE VIEW totals AS SELECT 1.5::money",
	} {
		requireCode(t, "0A000", c.run(statement), statement)
	}
	storeAsOldDefinitions(t, c, "::public.money", "::money")
	assert.Equal(t, []string{"1.5"}, c.mustRun(t, "TABLE prices"))
	c.mustRun(t, "SELECT set_config('search_path', '', false)")
	assert.Contains(t, c.mustRun(t, "SELECT pg_get_viewdef('public.prices')")[0], "::public.money")
}

func TestOldViewKeepsItsOverloadWhenReplaced(t *testing.T) {
	const view = " VIEW report AS SELECT NULLIF(price, 0)%s AS price, label(NULLIF(sold_at%s, now()))%s FROM sales"
	c := newClient(t, sql.Options{}, "CREATE DOMAIN amount AS numeric(6, 2)", "CREATE TABLE sales (id int, price amount, sold_at timestamp)",
		"CREATE FUNCTION label(timestamptz) RETURNS text RETURN 'zone'", "CREATE FUNCTION label(timestamp) RETURNS text RETURN 'plain'",
		"CREATE"+fmt.Sprintf(view, "::numeric(6, 2)", "::timestamptz", ""), "INSERT INTO sales VALUES (1, 2, '2020-01-01')")
	storeAsOldDefinitions(t, c, "0)::numeric(6, 2)", "0)", "sold_at::timestamptz", "sold_at")
	c.mustRun(t, "CREATE OR REPLACE"+fmt.Sprintf(view, "", "", ", id"))
	c.mustRun(t, "DROP FUNCTION label(timestamp)")
	requireCode(t, "2BP01", c.run("DROP FUNCTION label(timestamptz)"), "the overload that the view calls")
	assert.Equal(t, []string{"2.00|zone|1"}, c.mustRun(t, "TABLE report"))
}

// In PostgreSQL they would match case.
func TestDefinitionsIgnoreCaseOfCitextOutsideSearchPath(t *testing.T) {
	for _, body := range []string{"sql AS $$SELECT word = 'A'$$", "plpgsql AS $$BEGIN RETURN word = 'A'; END$$", "sql AS 'SELECT public.compare(word)'"} {
		c := newClient(t, sql.Options{}, "CREATE EXTENSION citext", "CREATE FUNCTION compare(word citext) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN word = 'A'; END$$",
			"CREATE FUNCTION is_first(word citext) RETURNS bool IMMUTABLE LANGUAGE "+body,
			"CREATE TABLE words (word citext, is_first bool GENERATED ALWAYS AS (is_first(word)) STORED)", "CREATE UNIQUE INDEX ON words ((1)) WHERE is_first(word)",
			"SELECT set_config('search_path', '', false)", "CREATE VIEW public.matches AS SELECT word IS NOT DISTINCT FROM 'A' AS is_match FROM public.words")
		assert.Equal(t, []string{"t|f"}, c.mustRun(t, "INSERT INTO public.words VALUES ('a') RETURNING is_first, public.compare(word)"), body)
		assert.Equal(t, []string{"t"}, c.mustRun(t, "TABLE public.matches"), body)
		requireCode(t, "23505", c.run("INSERT INTO public.words VALUES ('A')"), body)
		c.mustRun(t, "SELECT set_config('search_path', 'public', false)")
		assert.Equal(t, []string{"1"}, c.mustRun(t, "SELECT count(*) FROM words WHERE is_first(word)"), body)
	}
}
