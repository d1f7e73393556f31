package ddl_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql/catalog"
)

// replaceViewText gives the view called name a text that only an earlier version can store.
func replaceViewText(t *testing.T, session *spateSession, name, original, replacement string) {
	storeOldFormat(t, session, "'"+name+"'::regclass", func(view *catalog.View) {
		require.Contains(t, view.Query.Text, original)
		view.Query.Text = strings.Replace(view.Query.Text, original, replacement, 1)
	})
}

func TestOldViewGroupsByKeyOfSubquery(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (1, 7)",
		"CREATE VIEW prices AS SELECT max(price) FROM (SELECT id, price FROM seats) s GROUP BY id")
	replaceViewText(t, session, "prices", "max(price)", "price")
	assert.Equal(t, "7", session.mustRun(t, "ALTER TABLE seats RENAME price TO fee", "TABLE prices")[0])
}

func TestOldViewIgnoresCaseOfCitextArgument(t *testing.T) {
	session := newTestSession(t, "CREATE EXTENSION citext", "CREATE TABLE words AS SELECT 'a'::citext AS word",
		"CREATE VIEW positions AS SELECT strpos('A', lower(word)) FROM words")
	replaceViewText(t, session, "positions", "lower(word)", "word")
	assert.Equal(t, "1", session.mustRun(t, "TABLE positions")[0])
}

// testPrintedOldAliasedSelections creates views and a routine in target from stored text whose (x).name ignores the aliases of x.
func testPrintedOldAliasedSelections(t *testing.T, target runner, changes ...string) {
	setup := []string{"CREATE TABLE pairs (a int PRIMARY KEY, b int[], c text)", "INSERT INTO pairs VALUES (1, '{2}', 'x')"}
	changes = append(changes, "SELECT set_config('search_path', '', false)")
	queries := []string{
		"SELECT (x).a FROM pairs x(b, a)", "SELECT (x).* FROM pairs x(p, q)", "SELECT (x).b[1], (x.*).a FROM pairs x(b, a)", "SELECT (x).c FROM pairs x(c)",
		"SELECT (x).a FROM pairs x(p)", "SELECT (x).a FROM pairs x(b, a) GROUP BY x", "SELECT ROW((x).*)::text, (SELECT (x).a) FROM pairs x(b, a)",
		"SELECT a FROM (SELECT (x).* FROM pairs x(b, a)) s", "SELECT (x).* FROM (SELECT) s LEFT JOIN pairs x(b, a) ON false",
	}
	if len(changes) == 1 {
		queries = append(queries, "SELECT (x::pairs).a FROM pairs x(b, a)")
	}
	// The earlier text is the stored one without COALESCE, which hides the aliases from CREATE.
	hideAliases := strings.NewReplacer("(x).", "(coalesce(x)).", "(x.*).", "(coalesce(x.*)).", "(x::pairs).", "(coalesce(x::pairs)).")
	removeCoalesce := func(stored *catalog.Expression) {
		require.Contains(t, stored.Text, "COALESCE(")
		stored.Text = strings.ReplaceAll(stored.Text, "COALESCE(", "(")
	}
	source := newTestSession(t, append(setup, hideAliases.Replace("CREATE FUNCTION get_key() RETURNS text RETURN (SELECT (x).a::text FROM pairs x(b, a))"))...)
	storeOldFormat(t, source, "'get_key'::regproc", func(function *catalog.Function) { removeCoalesce(function.StandardBody) })
	for index, query := range queries {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS %s", index, hideAliases.Replace(query)))
		storeOldFormat(t, source, fmt.Sprintf("'view%d'::regclass", index), func(view *catalog.View) { removeCoalesce(&view.Query) })
	}
	source.mustRun(t, "CREATE VIEW view_grouped AS SELECT (x).a AS key, x.a[1] AS element, x.b AS a, x.a AS b, x.c FROM pairs x(b, a) GROUP BY x.b")
	storeOldFormat(t, source, "'view_grouped'::regclass", func(view *catalog.View) {
		view.Query.Text = "SELECT (x).b AS key, (x).b[1] AS element, (x).* FROM pairs x(b, a) GROUP BY x.b"
	})
	source.mustRun(t, changes...)
	definitions := source.mustRun(t, `SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views WHERE viewname LIKE 'view%'
		UNION ALL SELECT pg_get_functiondef('public.get_key'::regproc)`)
	for _, statement := range slices.Concat(setup, changes, definitions) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for _, name := range source.mustRun(t, "SELECT viewname FROM pg_views WHERE viewname LIKE 'view%'") {
		statement := "SELECT to_jsonb(v) FROM public." + name + " v"
		assert.Equal(t, source.mustRun(t, statement), target.run(statement, ""), name)
	}
	assert.Equal(t, []string{"1"}, target.run("SELECT public.get_key()", ""))
}

func TestPrintedOldAliasedSelections(t *testing.T) {
	for _, changes := range [][]string{nil, {"ALTER TABLE pairs ADD d int"}, {"ALTER TABLE pairs RENAME a TO e"}} {
		t.Run(fmt.Sprint(changes), func(t *testing.T) { testPrintedOldAliasedSelections(t, newTestSession(t), changes...) })
		t.Run(fmt.Sprint(changes, " on PostgreSQL"), func(t *testing.T) { testPrintedOldAliasedSelections(t, connectPostgres(t), changes...) })
	}
}

// testPrintedOldGroupedSelections creates views in target before the primary key, on which they do not depend, as a restore does.
func testPrintedOldGroupedSelections(t *testing.T, target runner) {
	setup := []string{"CREATE TABLE pairs AS SELECT 1 AS a, 2 AS b", "SELECT set_config('search_path', '', false)"}
	source := newTestSession(t, setup[0], "ALTER TABLE pairs ADD PRIMARY KEY (a)")
	tests := []struct{ created, stored, from string }{
		{"x.p AS a", "(x).a", "x(p, q) GROUP BY x.p"}, {"x.b AS a", "(x).a", "x(b, a) GROUP BY x.b"}, {"x.p AS a, x.q AS b", "(x).*", "x(p, q) GROUP BY x.p, x.q"},
	}
	for index, test := range tests {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS SELECT %s FROM pairs %s", index, test.created, test.from))
		replaceViewText(t, source, fmt.Sprint("view", index), test.created, test.stored)
	}
	definitions := source.mustRun(t, setup[1], "SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views")
	for _, statement := range slices.Concat(setup, definitions) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for index := range tests {
		statement := fmt.Sprintf("SELECT to_jsonb(v) FROM public.view%d v", index)
		assert.Equal(t, source.mustRun(t, statement), target.run(statement, ""), statement)
	}
}

func TestPrintedOldGroupedSelections(t *testing.T) {
	testPrintedOldGroupedSelections(t, newTestSession(t))
	t.Run("postgres", func(t *testing.T) { testPrintedOldGroupedSelections(t, connectPostgres(t)) })
}

// testPrintedOldIntervalArguments creates views in target from stored text with bare numbers as arguments for domains over interval.
func testPrintedOldIntervalArguments(t *testing.T, target runner) {
	setup := []string{
		"CREATE DOMAIN whole_days AS interval day", "CREATE DOMAIN lap_time AS interval minute to second CHECK (VALUE > '0')",
		"CREATE FUNCTION format_days(days whole_days) RETURNS text RETURN days::text", "CREATE FUNCTION format_lap(lap_time) RETURNS text RETURN $1::text",
		"CREATE FUNCTION format_lap(int) RETURNS text RETURN 'overload'", "CREATE FUNCTION format_list(VARIADIC whole_days[]) RETURNS text RETURN $1::text",
	}
	source := newTestSession(t, setup...)
	source.mustRun(t, "DROP FUNCTION format_lap(int)", `CREATE VIEW labels AS SELECT concat_ws(' ',
		format_days('1 day' COLLATE "C"), format_days(days => '2 days'), format_lap('03:00:00'), format_list('4 days'), format_lap('1:30'), '7'::whole_days)`, setup[4])
	for original, replacement := range map[string]string{"'1 day'": "'5'", "'2 days'": "'6'", "'03:00:00'": "'2:30'", "'4 days'": "'8'"} {
		replaceViewText(t, source, "labels", original, replacement)
	}
	const clearPath = "SELECT set_config('search_path', '', false)"
	definition := source.mustRun(t, clearPath, "SELECT 'CREATE VIEW public.labels AS' || pg_get_viewdef('public.labels'::regclass)")
	for _, statement := range slices.Concat(setup, []string{clearPath}, definition) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	expected := []string{"5 days 6 days 00:02:30 {\"8 days\"} 00:01:30 7 days"}
	assert.Equal(t, expected, source.mustRun(t, "TABLE public.labels"))
	assert.Equal(t, expected, target.run("TABLE public.labels", ""), definition)
}

func TestPrintedOldIntervalArguments(t *testing.T) {
	testPrintedOldIntervalArguments(t, newTestSession(t))
	t.Run("postgres", func(t *testing.T) { testPrintedOldIntervalArguments(t, connectPostgres(t)) })
}

func TestConflictTargetMatchesRestoredOldEnumIndex(t *testing.T) {
	setup := []string{"CREATE TYPE state AS ENUM ('free')", "CREATE TABLE seats (status state)"}
	source := newTestSession(t, append(setup, "CREATE UNIQUE INDEX labels ON seats (((status IS NULL)::text))")...)
	storeOldFormat(t, source, "'seats'::regclass", func(table *catalog.Table) { table.Indexes[0].Keys[0].Expression.Text = "status::text" })
	const upsert = "INSERT INTO seats VALUES ('free'), ('free') ON CONFLICT ((status::text)) DO NOTHING RETURNING status"
	require.Equal(t, []string{"free"}, source.mustRun(t, upsert))
	printed := source.mustRun(t, "SELECT set_config('search_path', '', false)", "SELECT pg_get_indexdef('public.labels'::regclass)")
	restored := newTestSession(t, append(setup, printed...)...)
	assert.Equal(t, []string{"free"}, restored.mustRun(t, upsert))
	assert.Equal(t, "error 42P10", restored.run("INSERT INTO seats VALUES ('free') ON CONFLICT (lower(status::text)) DO NOTHING", "")[0])
}
