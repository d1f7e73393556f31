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

const clearSearchPath = "SELECT set_config('search_path', '', false)"

// forEachTarget runs check on Spate and on PostgreSQL, after statements.
func forEachTarget(t *testing.T, statements []string, check func(t *testing.T, target runner)) {
	run := func(t *testing.T, target runner) {
		for _, statement := range statements {
			outcome := target.run(statement, "")
			require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
		}
		check(t, target)
	}
	run(t, newTestSession(t))
	t.Run("postgres", func(t *testing.T) { run(t, connectPostgres(t)) })
}

// storeOldExpressions replaces a part of each expression of the object that query selects. Its stored results stay those of original,
// as which catalog version 3 evaluates replacement.
func storeOldExpressions(t *testing.T, session *spateSession, query, original, replacement string) {
	storeModifiedObject(t, session, query, func(object catalog.Object) {
		for _, definition := range catalog.ListDefinitions(object) {
			// Only text of those versions can convert an interval to text in an index.
			definition.Text, definition.BindingVersion = strings.ReplaceAll(definition.Text, "as_text(", "text("), 0
			definition.Text = strings.ReplaceAll(definition.Text, original, replacement)
		}
		if function, isFunction := object.(*catalog.Function); isFunction {
			function.Body = strings.ReplaceAll(function.Body, original, replacement)
		}
	})
}

func TestUpgradeRecomputesResultsOfCitextArguments(t *testing.T) {
	for _, call := range []string{"strpos('admin'::text, %s)", "find_name(%s)"} {
		setup := []string{"CREATE EXTENSION citext"}
		source := newTestSession(t, setup[0],
			"CREATE FUNCTION find_name(citext) RETURNS int IMMUTABLE LANGUAGE sql SET search_path = public AS $$SELECT strpos('admin'::text, $1)$$",
			fmt.Sprintf("CREATE DOMAIN login AS citext CHECK (%s = 0)", fmt.Sprintf(call, "VALUE")),
			fmt.Sprintf("CREATE TABLE accounts (name login CHECK (%[1]s = 0), rank int GENERATED ALWAYS AS (%[1]s) STORED CHECK (%[1]s < 5))", fmt.Sprintf(call, "name")),
			fmt.Sprintf("CREATE UNIQUE INDEX ranks ON accounts (%s)", fmt.Sprintf(call, "name")), "INSERT INTO accounts VALUES ('Admin')")
		for _, object := range []string{"'find_name'::regproc", "'login'::regtype", "'accounts'::regclass"} {
			storeOldExpressions(t, source, object, "'admin'::text", "'admin'")
		}
		query := "SELECT rank FROM accounts WHERE " + fmt.Sprintf(strings.ReplaceAll(call, "::text", ""), "name") + " = 1"
		assert.Equal(t, []string{"1"}, source.mustRun(t, query), call)
		assert.Contains(t, strings.Join(source.mustRun(t, "EXPLAIN "+query), "\n"), "ranks")
		assert.Equal(t, []string{"f", "t", "f"}, source.mustRun(t, "SELECT convalidated FROM pg_constraint ORDER BY conname"), call)
		printed := source.mustRun(t, clearSearchPath, `SELECT pg_get_functiondef('public.find_name'::regproc)
			UNION ALL SELECT 'ALTER TABLE public.accounts ADD ' || pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid <> 0`)
		forEachTarget(t, slices.Concat(setup, []string{"CREATE TABLE accounts AS SELECT 'Admin'::citext AS name", clearSearchPath}, printed), func(t *testing.T, target runner) {
			assert.Equal(t, "error 23514", target.run("INSERT INTO public.accounts VALUES ('ADMIN')", "")[0], call)
		})
	}
}

func TestUpgradeRecomputesResultsOfIntervalDomains(t *testing.T) {
	for _, value := range []string{
		"format_days('5 seconds')", `format_days('5 seconds' COLLATE "C")`, "as_text(('{5 seconds}'::whole_days[])[1])", "as_text((array_append(list, '5 seconds'))[1])", "get_label()",
	} {
		session := newTestSession(t, "CREATE DOMAIN whole_days AS interval day", "CREATE FUNCTION format_days(whole_days) RETURNS text IMMUTABLE RETURN $1::text",
			"CREATE FUNCTION as_text(interval) RETURNS text IMMUTABLE RETURN $1::text",
			"CREATE FUNCTION get_label() RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN format_days('5 seconds'); END$$",
			"CREATE TABLE holds (code text, list whole_days[], label text GENERATED ALWAYS AS ("+value+") STORED)",
			"CREATE UNIQUE INDEX ON holds ((code || "+value+"))", "INSERT INTO holds VALUES ('a', '{}')")
		storeOldExpressions(t, session, "'get_label'::regproc", " seconds", "")
		storeOldExpressions(t, session, "'holds'::regclass", " seconds", "")
		assert.Equal(t, []string{"5 days"}, session.mustRun(t, "SELECT label FROM holds WHERE code || "+strings.ReplaceAll(value, " seconds", "")+" = 'a5 days'"), value)
		assert.Equal(t, "error 23505", session.run("INSERT INTO holds VALUES ('a', '{}')", "")[0], value)
	}
}

func TestUpgradeRebuildsIndexOnReplacedRoutine(t *testing.T) {
	session := newTestSession(t, "CREATE FUNCTION get_band(int) RETURNS int IMMUTABLE RETURN $1 / 100", "CREATE TABLE seats AS SELECT 70 AS price",
		"CREATE INDEX ON seats (get_band(price))")
	storeOldExpressions(t, session, "'get_band'::regproc", "100", "10")
	storeOldExpressions(t, session, "'seats'::regclass", "", "")
	assert.Equal(t, []string{"70"}, session.mustRun(t, "SELECT price FROM seats WHERE get_band(price) = 7"))
}

// storeUnboundBody gives release_hold a standard body as catalog version 2 stores it.
func storeUnboundBody(t *testing.T, session *spateSession, body string, hasDependencies bool) {
	if hasDependencies {
		storeOldBody(t, session, "release_hold", body+";\n", "'holds'::regclass", "pg_catalog", "public")
		return
	}
	storeOldFormat(t, session, "'release_hold'::regproc", func(function *catalog.Function) {
		function.StandardBody, function.Body, function.SearchPath = nil, body+";\n", []string{"pg_catalog", "public"}
	})
}

const createReleaseHold = "CREATE OR REPLACE FUNCTION public.release_hold(hold_id int, given public.holds DEFAULT NULL) RETURNS void BEGIN ATOMIC SELECT 1; END"

func TestUpgradeRefusesOldBodyOnAlteredTable(t *testing.T) {
	for _, test := range []struct{ change, body string }{
		{"ADD hold_id int", "DELETE FROM holds WHERE id = hold_id"},
		{"RENAME note TO remark", "DELETE FROM holds WHERE hold_id = release_hold.hold_id"},
		{"RENAME note TO remark", "DELETE FROM holds WHERE note IS NULL"},
		{"ADD price int", "INSERT INTO archive SELECT (given).*"},
		{"ADD price int", "INSERT INTO archive SELECT * FROM list_holds()"},
	} {
		for _, hasDependencies := range []bool{false, true} {
			setup := []string{"CREATE TABLE holds AS SELECT 1 AS id, 2 AS note", "CREATE TABLE archive (id int, note int, refund int)", "ALTER TABLE holds " + test.change}
			source := newTestSession(t, append(setup, "CREATE FUNCTION list_holds() RETURNS SETOF holds LANGUAGE sql AS 'TABLE holds'", createReleaseHold)...)
			storeUnboundBody(t, source, test.body, hasDependencies)
			const call = "SELECT public.release_hold(1)"
			assert.Equal(t, []string{"error 55000", "-- function public.release_hold(integer,holds) must be created again"}, source.run(call, ""), test)
			printed := source.mustRun(t, clearSearchPath, "SELECT pg_get_functiondef('public.release_hold'::regproc)")
			assert.Contains(t, printed[0], test.body)
			forEachTarget(t, append(setup, printed...), func(t *testing.T, target runner) { assert.Equal(t, "error 55000", target.run(call, "")[0]) })
			assert.Equal(t, []string{"1"}, source.mustRun(t, createReleaseHold, call, "SELECT count(*) FROM public.holds"))
		}
	}
}

func TestUpgradeBindsOldBodyOnUnalteredTable(t *testing.T) {
	for _, hasDependencies := range []bool{false, true} {
		session := newTestSession(t, "CREATE TABLE holds (id int PRIMARY KEY, note int UNIQUE)", "CREATE INDEX ON holds (note, id)",
			"CREATE TABLE payments (hold int REFERENCES holds)", "INSERT INTO holds VALUES (1), (2), (3)", createReleaseHold)
		storeUnboundBody(t, session, "DELETE FROM holds WHERE id = hold_id", hasDependencies)
		assert.Equal(t, []string{"2"}, session.mustRun(t, "ALTER TABLE holds ADD hold_id int", "UPDATE holds SET hold_id = id", "SELECT release_hold(1)", "SELECT count(*) FROM holds"))
	}
}

func TestUpgradeRefusesOldViewWithRowOfAlteredJoin(t *testing.T) {
	const createView = "CREATE OR REPLACE VIEW public.listing AS SELECT j::text FROM (public.shows JOIN public.orders USING (id)) j"
	setup := []string{"CREATE TABLE shows AS SELECT 1 AS id", "CREATE TABLE orders AS SELECT 1 AS id", "ALTER TABLE shows ADD price int DEFAULT 7"}
	source := newTestSession(t, append(setup, createView, "CREATE VIEW outer_listing AS TABLE listing", "CREATE VIEW prices AS SELECT price FROM (shows JOIN orders USING (id)) j",
		"CREATE VIEW pairs AS SELECT j::text FROM (orders a JOIN orders b USING (id)) j")...)
	for _, name := range []string{"listing", "outer_listing", "prices", "pairs"} {
		replaceViewText(t, source, name, "", "")
	}
	assert.Equal(t, []string{"7|(1)"}, source.mustRun(t, "ALTER TABLE shows RENAME TO events", "ALTER TABLE events RENAME TO shows", "SELECT * FROM prices, pairs"))
	assert.Equal(t, []string{"error 55000", "-- view public.listing must be created again"}, source.run("TABLE outer_listing", ""))
	printed := source.mustRun(t, clearSearchPath, "SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views ORDER BY viewname")
	forEachTarget(t, append(setup, printed...), func(t *testing.T, target runner) {
		assert.Equal(t, "error 22P02", target.run("TABLE outer_listing", "")[0])
	})
	assert.Equal(t, []string{"(1,7)"}, source.mustRun(t, createView, "TABLE public.outer_listing"))
}

func TestPrintedOldCastsBetweenEnumAndText(t *testing.T) {
	setup := []string{"CREATE TYPE state AS ENUM ('free', 'held')", "CREATE DOMAIN checked_state AS state"}
	for _, test := range []struct{ input, output, expression string }{
		{"text", "state", "input::state"}, {"varchar", "checked_state", "lower(input)::checked_state"}, {"text", "state", "state(input)"},
		{"checked_state", "text", "input::text"}, {"checked_state", "text", "input"}, {"text", "text", "input::state::text"},
	} {
		createTable := fmt.Sprintf("CREATE TABLE seats (input %s, output %s GENERATED ALWAYS AS (%%s) STORED)", test.input, test.output)
		source := newTestSession(t, append(setup, fmt.Sprintf(createTable, "CASE WHEN input IS NULL THEN NULL::"+test.output+" END"))...)
		storeOldFormat(t, source, "'seats'::regclass", func(table *catalog.Table) { table.FindColumn("output").Generated.Text = test.expression })
		printed := source.mustRun(t, "INSERT INTO seats VALUES ('held')", clearSearchPath, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef")[0]
		forEachTarget(t, append(setup, fmt.Sprintf(createTable, printed)), func(t *testing.T, target runner) {
			assert.Equal(t, []string{"held", "null"}, target.run("INSERT INTO seats VALUES ('held'), (NULL) RETURNING output", ""), test)
			assert.Equal(t, "error 22P02", target.run("INSERT INTO seats VALUES ('sold')", "")[0], test)
		})
	}
}

func TestUpgradeRefusesGeneratedColumnThatNoRestoreAccepts(t *testing.T) {
	session := newTestSession(t, "CREATE TYPE state AS ENUM ('free')",
		"CREATE TABLE seats (states state[], label text GENERATED ALWAYS AS (CASE WHEN states IS NOT NULL THEN '{free}' END) STORED)", "INSERT INTO seats VALUES ('{free}')")
	storeOldFormat(t, session, "'seats'::regclass", func(table *catalog.Table) { table.FindColumn("label").Generated.Text = "states::text" })
	assert.Equal(t, []string{"{free}|{free}|0"}, session.mustRun(t, "SELECT *, (SELECT count(*) FROM pg_attrdef) FROM seats"))
	assert.Contains(t, session.run("UPDATE seats SET states = '{}'", "")[1], "label_must_be_created_again")
	session.mustRun(t, "ALTER TABLE seats DROP label", "UPDATE seats SET states = '{}'")
}

func TestUpgradeKeepsUnchangedIndexThatItCannotEvaluate(t *testing.T) {
	session := newTestSession(t, "CREATE SCHEMA tenant", "CREATE FUNCTION tenant.get_sign() RETURNS int IMMUTABLE RETURN -1", "CREATE FUNCTION get_sign() RETURNS int IMMUTABLE RETURN 1",
		"CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * get_sign()'", "CREATE TABLE seats AS SELECT 1 AS id", "CREATE INDEX ON seats (get_key(id))")
	storeOldExpressions(t, session, "'seats'::regclass", "", "")
	assert.Equal(t, []string{"t"}, session.mustRun(t, "SELECT indisvalid FROM pg_index"))
}
