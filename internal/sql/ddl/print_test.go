package ddl_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
)

// Either the view or the schema change is refused, or the printed view has the same rows.
func TestViewIsRefusedOrRestorable(t *testing.T) {
	const join = "(shows CROSS JOIN (SELECT 1 AS n, 2 AS n) s) j"
	setup := []string{
		"CREATE EXTENSION citext", "CREATE TABLE shows (id int PRIMARY KEY, title citext)", "INSERT INTO shows VALUES (1, 'a')", "CREATE TABLE orders AS SELECT 'A'::citext AS title",
	}
	for query, expectedCount := range map[string]int{ // the number of accepted statements
		"SELECT count((SELECT title FROM (SELECT 1) shows)) FROM shows JOIN orders USING (title)":              0,
		"SELECT count(*) FROM (SELECT title FROM (shows JOIN orders USING (title)) j GROUP BY id) s":           0,
		"SELECT count(*) FROM (SELECT * FROM shows JOIN (SELECT *, 1 n, 2 n FROM orders) o USING (title)) s":   0,
		"SELECT title FROM (SELECT j.* FROM " + join + " GROUP BY 1, 3, 4) g":                                  1,
		"SELECT title, max(ROW(j.*)::text) FROM " + join + " GROUP BY id":                                      1,
		"SELECT title, max((SELECT row_to_json(r)::text FROM (SELECT (j).*) r)) FROM " + join + " GROUP BY id": 1,
		"SELECT title, json_agg(j) FROM " + join + ", (SELECT 8 AS j) r GROUP BY id":                           1,
		"SELECT s::text FROM (SELECT x.* FROM shows x(title) GROUP BY 1) s":                                    1,
		"SELECT (j).title FROM " + join + " GROUP BY id":                                                       2,
		"SELECT (x).title FROM shows x(p) GROUP BY x":                                                          2,
		"SELECT (x).*, count((x).id) FROM shows x GROUP BY x.*":                                                1,
		"SELECT title FROM (SELECT x AS whole, (x).title FROM shows x GROUP BY whole) s":                       2,
		"SELECT title FROM (SELECT x, (SELECT (x).title) FROM shows x GROUP BY 1) s":                           2,
		"SELECT title, json_agg(j) FROM " + join + " GROUP BY id":                                              2,
		"SELECT * FROM shows JOIN orders USING (title)":                                                        2,
	} {
		source, statements := newTestSession(t, setup...), []string{"CREATE VIEW listing AS " + query, "ALTER TABLE public.shows ADD note text"}
		for index, statement := range statements {
			if index == expectedCount {
				outcome := source.run(statement, "")
				assert.Equal(t, "error 0A000", outcome[0], query)
				assert.Regexp(t, "a dump could not restore view .*listing", outcome[len(outcome)-1], query)
				break
			}
			if !assert.NotContains(t, source.run(statement, "")[0], "error", query) {
				break
			}
			printed := source.mustRun(t, clearSearchPath, "SELECT 'CREATE VIEW public.listing AS' || pg_get_viewdef('public.listing'::regclass)")
			forEachTarget(t, slices.Concat(setup, statements[1:index+1], []string{clearSearchPath}, printed), func(t *testing.T, target runner) {
				assert.Equal(t, source.mustRun(t, "TABLE public.listing"), target.run("TABLE public.listing", ""), query)
			})
		}
	}
}

func TestUnprintableOldViewPermitsSchemaChanges(t *testing.T) {
	session := newTestSession(t, "CREATE EXTENSION citext", "CREATE TABLE users AS SELECT 'a'::citext AS email", "CREATE TABLE orders AS SELECT 'A'::citext AS email",
		"CREATE VIEW matches AS SELECT count((SELECT email FROM (SELECT 1) other)) FROM users JOIN orders USING (email)")
	replaceViewText(t, session, "matches", "other", "users")
	assert.Equal(t, []string{"1"}, session.mustRun(t, "ALTER TABLE orders RENAME TO sales", "TABLE matches"))
	session.mustRun(t, clearSearchPath, "SELECT pg_get_viewdef('public.matches'::regclass)")
	assert.Equal(t, []string{"a dump cannot restore view public.matches: its USING or NATURAL join on citext would match case in PostgreSQL"}, session.notices)
}

func TestOldViewWithAmbiguousAliasesIsRefusedOrRestorable(t *testing.T) {
	setup := []string{"CREATE TABLE pairs AS SELECT 1 AS a, 2 AS b"}
	for created, stored := range map[string]string{
		"SELECT a, b FROM pairs": "SELECT (x).* FROM pairs x(b)",
		"SELECT a FROM pairs":    "SELECT (x).a FROM pairs x(p, q) GROUP BY x.p UNION ALL SELECT (y).a FROM pairs y(b)",
	} {
		for _, change := range []string{"SELECT 1", "ALTER TABLE pairs ADD c int"} {
			source := newTestSession(t, setup[0], "ALTER TABLE pairs ADD PRIMARY KEY (a)", "CREATE VIEW listing AS "+created)
			replaceViewText(t, source, "listing", created, stored)
			if outcome := source.run(change, ""); outcome[0] == "error 0A000" {
				assert.Contains(t, outcome[1], "a dump could not restore view listing")
				continue
			}
			printed := source.mustRun(t, clearSearchPath, `SELECT 'ALTER TABLE pairs ADD PRIMARY KEY (a)' FROM pg_depend WHERE classid = 'pg_rewrite'::regclass
				AND refclassid = 'pg_constraint'::regclass UNION ALL SELECT 'CREATE VIEW listing AS' || pg_get_viewdef('public.listing'::regclass)`)
			assert.Empty(t, source.notices)
			forEachTarget(t, slices.Concat(setup, []string{change}, printed), func(t *testing.T, target runner) {
				assert.Equal(t, source.mustRun(t, "TABLE public.listing"), target.run("TABLE listing", ""), stored)
			})
		}
	}
}

func TestPrintedCallIsNoCastToTypeOfItsName(t *testing.T) {
	setup := []string{"CREATE FUNCTION slug(text) RETURNS text IMMUTABLE RETURN lower($1)", "CREATE TABLE shows AS SELECT 'Big'::varchar AS title", "CREATE DOMAIN slug AS text"}
	source := newTestSession(t, setup[0], setup[1], "CREATE VIEW slugs AS SELECT slug(title) || slug('A') AS slug FROM shows", setup[2])
	printed := source.mustRun(t, clearSearchPath, "SELECT pg_get_viewdef('public.slugs'::regclass)")[0]
	forEachTarget(t, append(setup, clearSearchPath, "CREATE VIEW public.slugs AS "+printed), func(t *testing.T, target runner) {
		assert.Equal(t, []string{"biga"}, target.run("TABLE public.slugs", ""))
	})
}
