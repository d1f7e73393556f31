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

func TestOldExpressionsMatchCaseOfCitextArgument(t *testing.T) {
	source := newTestSession(t, "CREATE EXTENSION citext",
		"CREATE FUNCTION find_name(name citext) RETURNS int IMMUTABLE RETURN strpos('admin', name)",
		"CREATE TABLE accounts (name citext CHECK (strpos('admin', name) + find_name(name) = 0), rank int GENERATED ALWAYS AS (strpos('admin', name)) STORED)",
		"CREATE UNIQUE INDEX ranks ON accounts (strpos('Admin', name))")
	storeOldFormat(t, source, "'find_name'::regproc", func(function *catalog.Function) { function.StandardBody.HasCaselessCall = false })
	storeOldFormat(t, source, "'accounts'::regclass", func(table *catalog.Table) {
		table.Checks[0].Expression.HasCaselessCall, table.FindColumn("rank").Generated.HasCaselessCall = false, false
		table.Indexes[0].Keys[0].Expression.HasCaselessCall = false
	})
	const insert = "INSERT INTO public.accounts VALUES ('Admin'), ('ADMIN') RETURNING rank"
	assert.Equal(t, []string{"0", "0"}, source.mustRun(t, "ALTER FUNCTION find_name RENAME TO locate_name", insert))
	assert.Equal(t, []string{"2"}, source.mustRun(t, "INSERT INTO accounts VALUES ('Admin') ON CONFLICT (strpos('Admin', name)) DO NOTHING",
		"SELECT count(*) FROM accounts WHERE strpos('Admin', name) = 1"))
	printed := source.mustRun(t, "SELECT set_config('search_path', '', false)", `SELECT pg_get_functiondef('public.locate_name'::regproc)
		UNION ALL SELECT format('CREATE TABLE public.accounts (name public.citext %s, rank int GENERATED ALWAYS AS (%s) STORED)', pg_get_constraintdef(c.oid), pg_get_expr(adbin, adrelid))
		FROM pg_constraint c, pg_attrdef WHERE contype = 'c' UNION ALL SELECT pg_get_indexdef('public.ranks'::regclass)`)
	assert.Equal(t, []string{"0", "0"}, newTestSession(t, append([]string{"CREATE EXTENSION citext"}, printed...)...).mustRun(t, insert))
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

// testPrintedOldIntervalArguments creates views in target from stored text whose arguments ignore the interval fields of their domains.
func testPrintedOldIntervalArguments(t *testing.T, target runner) {
	setup := []string{
		"CREATE DOMAIN whole_days AS interval day", "CREATE DOMAIN lap_time AS interval minute to second CHECK (VALUE > '0')",
		"CREATE FUNCTION format_days(days whole_days) RETURNS text RETURN days::text", "CREATE FUNCTION format_lap(lap_time) RETURNS text RETURN $1::text",
		"CREATE FUNCTION format_lap(int) RETURNS text RETURN 'overload'", "CREATE FUNCTION format_list(VARIADIC whole_days[]) RETURNS text RETURN $1::text",
	}
	source := newTestSession(t, setup...)
	source.mustRun(t, "DROP FUNCTION format_lap(int)", `CREATE VIEW labels AS SELECT concat_ws(' ',
		format_days('1 day'), format_days(days => '2 days'), format_lap('03:00:00'), format_list('4 days'), format_lap('1:30'), '7'::whole_days)`, setup[4])
	for original, replacement := range map[string]string{"'1 day'": "'5'", "'2 days'": "'6'", "'03:00:00'": "'2:30'", "'4 days'": "'8'"} {
		replaceViewText(t, source, "labels", original, replacement)
	}
	const clearPath = "SELECT set_config('search_path', '', false)"
	definition := source.mustRun(t, clearPath, "SELECT 'CREATE VIEW public.labels AS' || pg_get_viewdef('public.labels'::regclass)")
	for _, statement := range slices.Concat(setup, []string{clearPath}, definition) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	expected := []string{"00:00:00 00:00:00 02:30:00 {00:00:00} 00:01:30 7 days"}
	assert.Equal(t, expected, source.mustRun(t, "TABLE public.labels"))
	assert.Equal(t, expected, target.run("TABLE public.labels", ""), definition)
}

func TestPrintedOldIntervalArguments(t *testing.T) {
	testPrintedOldIntervalArguments(t, newTestSession(t))
	t.Run("postgres", func(t *testing.T) { testPrintedOldIntervalArguments(t, connectPostgres(t)) })
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-old-interval-argument-changes-meaning.md.
func TestKnownBugOldIndexMissesRowWithIntervalArgumentInQuotedBody(t *testing.T) {
	// An earlier version computes the index entry for '5' as this one does for '5 seconds'.
	session := newTestSession(t, "CREATE DOMAIN whole_days AS interval day", "CREATE FUNCTION format_days(whole_days) RETURNS text IMMUTABLE RETURN $1::text",
		"CREATE FUNCTION get_label(int) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN format_days('5 seconds') || $1; END$$",
		"CREATE TABLE holds (id int PRIMARY KEY)", "CREATE UNIQUE INDEX ON holds (get_label(id))", "INSERT INTO holds VALUES (1)")
	const query = "SELECT count(*) FROM holds WHERE get_label(id) = get_label(1)"
	require.Equal(t, []string{"1"}, session.mustRun(t, query))
	storeOldFormat(t, session, "'get_label'::regproc", func(function *catalog.Function) {
		function.Body = strings.Replace(function.Body, "'5 seconds'", "'5'", 1)
	})
	assert.Equal(t, []string{"0"}, session.mustRun(t, query))
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-dump-old-enum-concatenation-not-restorable.md.
func TestKnownBugConflictTargetMissesRestoredOldEnumIndex(t *testing.T) {
	setup := []string{"CREATE TYPE state AS ENUM ('free')", "CREATE TABLE seats (status state)"}
	source := newTestSession(t, append(setup, "CREATE UNIQUE INDEX labels ON seats (((status IS NULL)::text))")...)
	storeOldFormat(t, source, "'seats'::regclass", func(table *catalog.Table) { table.Indexes[0].Keys[0].Expression.Text = "status::text" })
	const upsert = "INSERT INTO seats VALUES ('free'), ('free') ON CONFLICT ((status::text)) DO NOTHING RETURNING status"
	require.Equal(t, []string{"free"}, source.mustRun(t, upsert))
	printed := source.mustRun(t, "SELECT set_config('search_path', '', false)", "SELECT pg_get_indexdef('public.labels'::regclass)")
	assert.Equal(t, "error 42P10", newTestSession(t, append(setup, printed...)...).run(upsert, "")[0])
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-upgraded-citext-check-empties-restored-table.md.
func TestKnownBugOldCheckOnQuotedBodyRejectsItsRows(t *testing.T) {
	const createFunction = "CREATE FUNCTION find_name(name citext) RETURNS int IMMUTABLE LANGUAGE sql AS $$SELECT strpos('admin', name::text)$$"
	source := newTestSession(t, "CREATE EXTENSION citext", createFunction,
		"CREATE TABLE accounts (name citext CHECK (find_name(name) = 0))", "INSERT INTO accounts VALUES ('Admin')")
	// Earlier versions matched case without the cast.
	storeOldFormat(t, source, "'find_name'::regproc", func(function *catalog.Function) { function.Body = "SELECT strpos('admin', name)" })
	assert.Equal(t, "error 23514", source.run("UPDATE accounts SET name = name", "")[0])
	printed := source.mustRun(t, "SELECT set_config('search_path', '', false)", `SELECT pg_get_functiondef('public.find_name'::regproc)
		UNION ALL SELECT format('CREATE TABLE public.accounts (name public.citext %s)', pg_get_constraintdef(oid)) FROM pg_constraint WHERE contype = 'c'`)
	target := newTestSession(t, append([]string{"CREATE EXTENSION citext"}, printed...)...)
	assert.Equal(t, "error 23514", target.run("COPY accounts FROM STDIN", "Admin\n")[0])
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-row-star-in-routine-writes-added-column.md.
func TestKnownBugOldBodyWritesAddedColumn(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE shows AS SELECT 1 AS id", "CREATE TABLE archive (id int, refund int DEFAULT 0)",
		"CREATE FUNCTION archive_show(given shows) RETURNS int BEGIN ATOMIC INSERT INTO archive SELECT (given).* RETURNING refund; END")
	var original catalog.Function
	storeOldFormat(t, session, "'archive_show'::regproc", func(function *catalog.Function) { original = *function })
	require.Equal(t, []string{"0"}, session.mustRun(t, "ALTER TABLE shows ADD price int DEFAULT 7", "SELECT archive_show(shows) FROM shows"))
	// ADD COLUMN of earlier versions left the body unchanged.
	storeOldFormat(t, session, "'archive_show'::regproc", func(function *catalog.Function) { *function = original })
	assert.Equal(t, []string{"7"}, session.mustRun(t, "SELECT archive_show(shows) FROM shows"))
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-join-row-in-view-gains-added-column.md.
func TestKnownBugOldViewKeepsAddedColumnInRowOfJoin(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE shows AS SELECT 1 AS id", "CREATE TABLE orders AS SELECT 1 AS id",
		"CREATE VIEW listing AS SELECT j::text FROM (shows JOIN orders USING (id)) j")
	var original catalog.Expression
	storeOldFormat(t, session, "'listing'::regclass", func(view *catalog.View) { original = view.Query })
	require.Equal(t, []string{"(1)"}, session.mustRun(t, "ALTER TABLE shows ADD price int DEFAULT 7", "TABLE listing"))
	// ADD COLUMN of earlier versions left the query unchanged.
	storeOldFormat(t, session, "'listing'::regclass", func(view *catalog.View) { view.Query = original })
	assert.Equal(t, []string{"(1,7)"}, session.mustRun(t, "TABLE listing"))
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-dump-of-views-with-ambiguous-aliases.md.
func TestKnownBugPrintedViewWithAmbiguousAliasesIsNotRestorable(t *testing.T) {
	const createTable, addColumn = "CREATE TABLE pairs (a int NOT NULL, b int)", "ALTER TABLE pairs ADD c int"
	tests := []struct {
		query, expected string
		needsPostgres   bool
	}{
		{"SELECT (x).a FROM pairs x(p, q) GROUP BY x.p UNION ALL SELECT (y).a FROM pairs y(b)", "error 42803", false},
		{"SELECT (coalesce(x)).* FROM pairs x(b)", "error 42701", false},
		{"SELECT (x).b FROM pairs x(p) GROUP BY x", "error 42803", true},
		{"SELECT a, b, json_agg(j) FROM (pairs CROSS JOIN (SELECT 1 AS n, 2 AS n) s) j, (SELECT 8 AS j) r GROUP BY a", "error 42803", true},
	}
	for _, test := range tests {
		t.Run(test.query, func(t *testing.T) {
			target := runner(newTestSession(t))
			if test.needsPostgres {
				target = connectPostgres(t)
			}
			for _, statement := range []string{createTable, addColumn} {
				require.NotContains(t, target.run(statement, "")[0], "error", statement)
			}
			if strings.Contains(test.query, "json_agg") { // A restore adds the key before a view that depends on it.
				require.Equal(t, []string{"ALTER TABLE"}, target.run("ALTER TABLE pairs ADD PRIMARY KEY (a)", ""))
			}
			source := newTestSession(t, createTable, "ALTER TABLE pairs ADD PRIMARY KEY (a)", "CREATE VIEW listing AS "+test.query)
			if strings.Contains(test.query, "coalesce") { // Only an earlier version accepts this view without COALESCE.
				replaceViewText(t, source, "listing", "COALESCE(", "(")
			}
			source.mustRun(t, addColumn, "SELECT set_config('search_path', '', false)")
			assert.Equal(t, test.expected, target.run(source.mustRun(t, "SELECT 'CREATE VIEW public.listing AS' || pg_get_viewdef('public.listing'::regclass)")[0], "")[0])
		})
	}
}

// This test is expected to fail: it passes while its bug shows. See journal/bug-old-interval-argument-changes-meaning.md.
func TestKnownBugPrintedOldIntervalArgumentWithCollationChangesValue(t *testing.T) {
	session := newTestSession(t, "CREATE DOMAIN whole_days AS interval day", "CREATE FUNCTION format_days(whole_days) RETURNS text RETURN $1::text",
		`CREATE VIEW labels AS SELECT format_days('1 day' COLLATE "C")`)
	replaceViewText(t, session, "labels", "'1 day'", "'5'")
	require.Equal(t, []string{"00:00:00"}, session.mustRun(t, "TABLE labels"))
	definition := session.mustRun(t, "SELECT set_config('search_path', '', false)", "SELECT pg_get_viewdef('public.labels'::regclass)")
	assert.Equal(t, []string{"5 days"}, session.mustRun(t, strings.Join(definition, "\n")))
}
