package ddl_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql/catalog"
)

func TestUpgradeKeepsBindingOfIndexedQuotedBodies(t *testing.T) {
	const oldText = "nullif($1::timestamptz, now())::text" // Version 4 gives the body without that cast this meaning.
	for _, body := range []string{"sql AS 'SELECT " + oldText + "'", "plpgsql AS 'BEGIN RETURN " + oldText + "; END'"} {
		create := "CREATE OR REPLACE FUNCTION format_start(timestamp) RETURNS text LANGUAGE " + body
		session := newTestSession(t, create, strings.Replace(create, "format_start", "format_other", 1),
			"CREATE FUNCTION get_key(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.format_start($1::timestamp)'",
			"CREATE TABLE shows AS SELECT '2020-01-02' AS start", "CREATE UNIQUE INDEX ON shows (get_key(start))")
		for _, name := range []string{"'format_start'::regproc", "'format_other'::regproc"} {
			storeInVersion(t, session, name, 4, func(function *catalog.Function) {
				function.Body = strings.Replace(function.Body, "::timestamptz", "", 1)
			})
		}
		storeInVersion(t, session, "'shows'::regclass", 4, func(*catalog.Table) {})
		const query = "SELECT format_start(start::timestamp), format_other(start::timestamp) FROM shows WHERE get_key(start) = get_key('2020-01-02')"
		assert.Equal(t, []string{"2020-01-02 00:00:00+00|2020-01-02 00:00:00"}, session.mustRun(t, query), body)
		assert.Equal(t, "error 23505", session.run("INSERT INTO shows TABLE shows", "")[0], body)

		// The same text then gets the current rules, and the index new entries.
		assert.Equal(t, []string{"2020-01-02 00:00:00|2020-01-02 00:00:00"}, session.mustRun(t, strings.Replace(create, "::timestamptz", "", 1), query), body)
		assert.Equal(t, "error 23505", session.run("INSERT INTO shows TABLE shows", "")[0], body)
	}
}

func TestReplacedRoutineKeepsBindingOfGeneratedColumn(t *testing.T) {
	const oldText = "nullif($1::timestamptz, now())::text"
	bodies := []string{"LANGUAGE sql AS 'SELECT " + oldText + "'", "LANGUAGE plpgsql AS 'BEGIN RETURN " + oldText + "; END'", "RETURN " + oldText}
	const create = "CREATE OR REPLACE FUNCTION format_start(timestamp) RETURNS text IMMUTABLE "
	removeCast := strings.NewReplacer("::timestamptz", "").Replace
	for _, body := range bodies {
		session := newTestSession(t, create+body,
			"CREATE FUNCTION get_key(timestamp) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.format_start($1)'",
			"CREATE TABLE shows (start timestamp, key text GENERATED ALWAYS AS (get_key(start)) STORED UNIQUE)", "INSERT INTO shows VALUES ('2020-01-02')")
		storeInVersion(t, session, "'shows'::regclass", 4, func(*catalog.Table) {})
		storeInVersion(t, session, "'format_start'::regproc", 4, func(function *catalog.Function) {
			if function.Body = removeCast(function.Body); function.StandardBody != nil {
				function.StandardBody.Text, function.StandardBody.BindingVersion = function.Body, 0
			}
		})
		const query = "SELECT format_start(start) FROM shows WHERE key = get_key('2020-01-02')"
		for _, replacement := range append([]string{body}, bodies...) {
			assert.Equal(t, []string{"2020-01-02 00:00:00+00"}, session.mustRun(t, create+removeCast(replacement), query), "%s, then %s", body, replacement)
			assert.Equal(t, "error 23505", session.run("INSERT INTO shows VALUES ('2020-01-02')", "")[0], "%s, then %s", body, replacement)
		}
		assert.Equal(t, []string{"2020-01-02 00:00:00"},
			session.mustRun(t, "ALTER TABLE shows DROP key", create+removeCast(body), "SELECT format_start(start) FROM shows"), body)
	}
}
