package ddl_test

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

func TestStandardBodyFollowsRenames(t *testing.T) {
	session := newTestSession(t, "CREATE SCHEMA s", "CREATE TABLE s.t (k int)", "CREATE FUNCTION count_rows() RETURNS bigint RETURN (SELECT count(*) FROM s.t)")
	for _, statement := range []string{"ALTER TABLE s.t RENAME TO u", "ALTER SCHEMA s RENAME TO r", "ALTER TABLE r.u SET SCHEMA public"} {
		assert.Equal(t, []string{"0"}, session.mustRun(t, statement, "SELECT count_rows()"), statement)
	}
}

func TestTemporaryViewOfOtherSessionFollowsRename(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE shows AS SELECT 1 AS id, 2 AS unread")
	other := newSpateSession(session.db, session.engine)
	other.mustRun(t, "CREATE TEMP TABLE picks AS SELECT 1 AS id", "CREATE VIEW picked AS SELECT id FROM shows NATURAL JOIN picks")
	session.mustRun(t, "ALTER TABLE shows RENAME TO events", "ALTER TABLE events DROP unread")
	assert.Equal(t, []string{"1"}, other.mustRun(t, "TABLE picked"))
}

func TestNewEnumLabelInvalidatesTableWithDomainColumn(t *testing.T) {
	for _, columnType := range []string{"nested", "nested[]", "list"} {
		session := newTestSession(t, "CREATE TYPE status AS ENUM ('paid')", "CREATE DOMAIN base AS status", "CREATE DOMAIN nested AS base",
			"CREATE DOMAIN list AS base[]", "CREATE TABLE orders (state "+columnType+")")
		getRevision := func() int {
			txn, err := session.db.Begin(t.Context(), kv.Options{})
			require.NoError(t, err)
			defer txn.Rollback()
			schema, err := catalog.Decode(txn.GetCatalog(), nil)
			require.NoError(t, err)
			return schema.FindRelation(nil, "public", "orders").(*catalog.Table).Revision
		}
		before := getRevision()
		session.mustRun(t, "ALTER TYPE status ADD VALUE 'refunded'")
		assert.Greater(t, getRevision(), before, columnType)
	}
}

func TestDroppingSequenceOfDomainDefaultKeepsItsColumns(t *testing.T) {
	session := newTestSession(t, "CREATE SEQUENCE ids", "CREATE DOMAIN numbered AS int DEFAULT nextval('ids')", "CREATE TABLE orders (id numbered)",
		"INSERT INTO orders DEFAULT VALUES", "DROP SEQUENCE ids CASCADE", "INSERT INTO orders DEFAULT VALUES")
	assert.Equal(t, []string{"1", "null"}, session.mustRun(t, "TABLE orders ORDER BY id"))
}

// storeOldFormat is storeModifiedObject for an object that a catalog version up to 2 has created.
func storeOldFormat[T catalog.Object](t *testing.T, session *spateSession, query string, modify func(object T)) {
	storeModifiedObject(t, session, query, modify, `,"HasTrustedOwner":true`, `,"HasExactDependencies":true`)
}

func storeModifiedObject[T catalog.Object](t *testing.T, session *spateSession, query string, modify func(object T), omittedFields ...string) {
	storeInVersion(t, session, query, 3, modify, omittedFields...)
}

// storeInVersion lets modify change the object that query selects, stores it in a catalog version without omittedFields, and runs the upgrade.
func storeInVersion[T catalog.Object](t *testing.T, session *spateSession, query string, version int, modify func(object T), omittedFields ...string) {
	oid := queryOID(t, session, query)
	txn, err := session.db.Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer txn.Rollback()
	require.NoError(t, txn.LockCatalog(t.Context()))
	schema, err := catalog.Decode(txn.GetCatalog(), nil)
	require.NoError(t, err)
	modify(schema.GetObject(oid).(T))
	data, err := catalog.Encode(schema.GetObject(oid))
	require.NoError(t, err)
	data = regexp.MustCompile(`^\{"Version":\d+`).ReplaceAll(data, fmt.Appendf(nil, `{"Version":%d`, version))
	for _, field := range omittedFields {
		data = bytes.ReplaceAll(data, []byte(field), nil)
	}
	require.NoError(t, txn.WriteCatalog(t.Context(), kv.ObjectID(oid), data))
	require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
	session.run("SELECT 1", "") // The statement that starts an upgrade gets 40001.
}

func queryOID(t *testing.T, session *spateSession, expression string) types.OID {
	oid, err := strconv.Atoi(session.mustRun(t, "SELECT "+expression+"::oid")[0])
	require.NoError(t, err)
	return types.OID(oid)
}

func TestDefinitionsOfOldFormatsKeepTheirMeaning(t *testing.T) {
	session := newTestSession(t, "CREATE SCHEMA app", "CREATE TABLE app.shows (id int PRIMARY KEY, title varchar)", "INSERT INTO app.shows VALUES (1, 'a')",
		"CREATE FUNCTION echo(text) RETURNS text RETURN $1", "CREATE FUNCTION echo(int) RETURNS text RETURN 'int'",
		"CREATE FUNCTION app.nextval(int) RETURNS int RETURN 7", "CREATE FUNCTION count_shows() RETURNS bigint RETURN 0",
		"CREATE VIEW titles AS SELECT echo(title), upper(title), app.nextval(id) FROM app.shows GROUP BY id")
	shows := queryOID(t, session, "'app.shows'::regclass")
	dependencies := []types.OID{shows, queryOID(t, session, "'echo(text)'::regprocedure"), queryOID(t, session, "'echo(int)'::regprocedure")}
	storeOldFormat(t, session, "'titles'::regclass", func(view *catalog.View) { view.Query.Dependencies = dependencies })
	storeOldFormat(t, session, "'count_shows'::regproc", func(function *catalog.Function) {
		function.StandardBody, function.Body = nil, "SELECT count(*) FROM shows;\n"
		function.SearchPath, function.Dependencies = []string{"pg_catalog", "app"}, []types.OID{shows}
	})
	session.mustRun(t, "DROP FUNCTION echo(int)", "CREATE FUNCTION echo(varchar) RETURNS text RETURN 'later'",
		"CREATE FUNCTION upper(varchar) RETURNS text RETURN 'later'", "CREATE TEMP TABLE shows ()")
	assert.Equal(t, "error 2BP01", session.run("ALTER TABLE app.shows DROP CONSTRAINT shows_pkey", "")[0])
	assert.Equal(t, []string{"titles"}, session.mustRun(t, "SELECT ev_class::regclass FROM pg_rewrite"))
	const query = "SELECT *, count_shows() FROM titles"
	assert.Equal(t, []string{"a|A|7|1"}, session.mustRun(t, query))
	assert.Equal(t, []string{"a|A|7|1"}, session.mustRun(t, "COMMENT ON FUNCTION count_shows IS 'stored again'", query))
	assert.Equal(t, []string{"a|A|7|1"}, session.mustRun(t, "ALTER SCHEMA app RENAME TO moved", query))
}

// storeOldBody gives the routine called name a standard body as format 3 stores it. dependency is an expression for an OID.
func storeOldBody(t *testing.T, session *spateSession, name, body, dependency string, path ...string) {
	dependencies := []types.OID{queryOID(t, session, dependency)}
	storeOldFormat(t, session, "'"+name+"'::regproc", func(function *catalog.Function) {
		function.StandardBody, function.Body, function.SearchPath, function.Dependencies = nil, body, path, dependencies
	})
}

func TestBodyOfOldFormatKeepsItsArguments(t *testing.T) {
	for _, statement := range []string{
		"ALTER TABLE tickets ADD ticket_id int DEFAULT 2", "ALTER TABLE tickets ADD note text, ADD amount int DEFAULT 7",
		"ALTER TABLE tickets RENAME unread TO amount", "ALTER PROCEDURE add_quantity RENAME TO increase_quantity",
	} {
		session := newTestSession(t, "CREATE TABLE tickets (id int PRIMARY KEY, quantity int, unread int)", "INSERT INTO tickets VALUES (1, 0, 7), (2, 0, 7)",
			"CREATE PROCEDURE add_quantity(ticket_id int, amount int) BEGIN ATOMIC SELECT 1; END")
		storeOldBody(t, session, "add_quantity", "UPDATE tickets SET quantity = quantity + amount WHERE id = ticket_id AND add_quantity.amount > 0;\n",
			"'tickets'::regclass", "pg_catalog", "public")
		name := session.mustRun(t, statement, "SELECT proname FROM pg_proc")[0]
		assert.Equal(t, []string{"5", "0"}, session.mustRun(t, "CALL "+name+"(1, 5)", "SELECT quantity FROM tickets ORDER BY id"), statement)
	}
}

func TestCreationPathOfOldFormatFollowsSchemaRenames(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE seats ()", "CREATE SCHEMA shop", "CREATE TABLE shop.seats AS SELECT 1",
		"CREATE FUNCTION count_seats() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM seats); END'",
		"CREATE FUNCTION get_total() RETURNS bigint RETURN 0")
	storeOldBody(t, session, "get_total", "SELECT count_seats();\n", "'count_seats'::regproc", "pg_catalog", "shop", "public")
	for _, statement := range []string{"ALTER SCHEMA shop RENAME TO store", "ALTER FUNCTION count_seats RENAME TO count_rows", "ALTER SCHEMA store RENAME TO outlet"} {
		assert.Equal(t, []string{"1"}, session.mustRun(t, statement, "SELECT get_total()"), statement)
	}
	assert.Equal(t, []string{"0"}, session.mustRun(t, "ALTER FUNCTION get_total SET search_path = pg_catalog, outlet, public",
		"ALTER SCHEMA outlet RENAME TO shop", "SELECT get_total()"), "a SET clause keeps its names")
}

func TestInstallerCannotReplaceExtensionFunctionOfOldFormat(t *testing.T) {
	session := newTestSession(t, "CREATE EXTENSION pgcrypto", "CREATE ROLE installer", "GRANT CREATE ON SCHEMA public TO installer",
		"ALTER FUNCTION crypt OWNER TO installer", "REVOKE EXECUTE ON FUNCTION crypt FROM PUBLIC")
	storeOldFormat(t, session, "'crypt'::regproc", func(*catalog.Function) {})
	const replace = "CREATE OR REPLACE FUNCTION crypt(text, text) RETURNS text SECURITY DEFINER RETURN current_user"
	session.mustRun(t, "SET ROLE installer", "SELECT crypt('a', gen_salt('bf', 4))")
	assert.Equal(t, "error 42501", session.run(replace, "")[0])
	assert.Equal(t, "error 42501", session.run("ALTER FUNCTION crypt RENAME TO hidden", "")[0])
	assert.Equal(t, []string{"installer"}, session.mustRun(t, "SELECT set_config('role', 'none', false)", "ALTER FUNCTION crypt OWNER TO installer",
		"SET ROLE installer", replace, "SELECT crypt('', '')"), "an owner that the superuser chose is kept")
}

func TestLabelThatIndexOfOldFormatStoresCannotBeRenamed(t *testing.T) {
	session := newTestSession(t, "CREATE TYPE status AS ENUM ('open')", "CREATE TABLE orders (state status)", "CREATE INDEX labels ON orders (((state IS NULL)::text))")
	storeOldFormat(t, session, "'orders'::regclass", func(table *catalog.Table) { table.Indexes[0].Keys[0].Expression.Text = "state::text" })
	session.mustRun(t, "INSERT INTO orders VALUES ('open')")
	const rename = "ALTER TYPE status RENAME VALUE 'open' TO 'new'"
	assert.Equal(t, "error 0A000", session.run(rename, "")[0])
	session.mustRun(t, "DROP INDEX labels", rename)
}

// testPrintedDefinitions creates objects in target from the definitions that Spate prints, with the empty search path of pg_dump.
func testPrintedDefinitions(t *testing.T, target runner) {
	setup := []string{
		"CREATE EXTENSION citext", "CREATE TABLE people (id int, email citext, tax real, tags int[], seen timestamptz)", "CREATE TABLE blocked (id int, email citext)",
		"INSERT INTO people VALUES (1, 'Bob', 0.07, '{1}', '2020-01-01'), (2, 'al', 0.19, '{2}', '2020-01-02')", "INSERT INTO blocked VALUES (1, 'bob')",
	}
	const clearPath = "SELECT set_config('search_path', '', false)"
	source := newTestSession(t, setup...)
	source.mustRun(t, "ALTER TABLE people ADD CHECK (tax IN (0.07, 0.19)), ADD CHECK (tags IN ('{1}', '{2}')), ADD CHECK (email BETWEEN 'A' AND 'C' AND id > 0)",
		"CREATE INDEX ON people ((seen AT TIME ZONE 'UTC'))",
		"CREATE TABLE defaults (stamp timestamp DEFAULT ('2020-01-01 12:00Z'::timestamptz AT TIME ZONE 'Asia/Tokyo'), days interval day DEFAULT '3')",
		"CREATE FUNCTION count_blocked(address citext) RETURNS bigint RETURN (SELECT count(*) FROM blocked WHERE email = address)")
	queries := []string{"INSERT INTO public.defaults DEFAULT VALUES RETURNING *", "SELECT public.count_blocked('BOB')"}
	for index, expression := range []string{
		"email IN (SELECT email FROM blocked)", "email NOT IN (SELECT email FROM blocked)", "email <> ALL (SELECT email FROM blocked)",
		"email BETWEEN 'b' AND 'c' AND true", "email NOT BETWEEN SYMMETRIC 'c' AND 'b'", "email IN ('BOB', 'x')", "min(email)", "max(email) OVER ()",
		"(email, id) = ('BOB', 1)", "(id, email) IN ((1, 'BOB'), (3, 'x'))", "(email, id) > ('b', 0)", "(id, email) IN (SELECT * FROM blocked)",
		"(id, email) = (SELECT * FROM blocked)", "email IS DISTINCT FROM 'BOB'", "nullif(email, 'BOB')", "CASE email WHEN 'BOB' THEN 1 END",
		"email LIKE 'b%'", "email SIMILAR TO 'b%'",
	} {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS SELECT %s AS result FROM people", index, expression))
		queries = append(queries, fmt.Sprintf("SELECT array_agg(result::text ORDER BY result::text) FROM public.view%d -- %s", index, expression))
	}
	statements := slices.Concat(setup, []string{"CREATE TABLE defaults (stamp timestamp, days interval day)", clearPath}, source.mustRun(t, clearPath, `
		SELECT 'ALTER TABLE public.people ADD ' || pg_get_constraintdef(oid) FROM pg_constraint
		UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index
		UNION ALL SELECT format('ALTER TABLE public.defaults ALTER %I SET DEFAULT %s', column_name, column_default) FROM information_schema.columns WHERE table_name = 'defaults'
		UNION ALL SELECT format('CREATE TABLE public.inline%s (value text DEFAULT %s)', adnum, pg_get_expr(adbin, adrelid)) FROM pg_attrdef
		UNION ALL SELECT pg_get_functiondef(oid) FROM pg_proc
		UNION ALL SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views`))
	for _, statement := range statements {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for _, query := range queries {
		assert.Equal(t, source.mustRun(t, query), target.run(query, ""), query)
	}
}

// testPrintedIntervalOperands restores in target definitions whose constants the modifier of the compared column would change.
func testPrintedIntervalOperands(t *testing.T, target runner) {
	setup := []string{
		"CREATE DOMAIN minutes AS interval hour to minute",
		"CREATE TABLE trips (duration interval hour to minute, days interval day, lap interval(0), delay minutes)",
	}
	source := newTestSession(t, setup...)
	source.mustRun(t, "ALTER TABLE trips ADD CHECK (duration <> '150 seconds' AND duration >= '30 seconds'), ADD CHECK (days > '5')",
		"ALTER TABLE trips ADD CHECK (lap IN ('1.5 seconds', '3 seconds')), ADD CHECK (delay BETWEEN '90 seconds' AND '1 hour')",
		"CREATE UNIQUE INDEX ON trips (duration) WHERE duration >= '90 seconds'", "ALTER DOMAIN minutes ADD CHECK (VALUE <> '190 seconds')")
	for _, statement := range slices.Concat(setup, source.mustRun(t, `
		SELECT CASE contypid WHEN 0 THEN 'ALTER TABLE trips' ELSE 'ALTER DOMAIN minutes' END || ' ADD ' || pg_get_constraintdef(oid) FROM pg_constraint
		UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index`)) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for _, row := range []string{
		"(duration) VALUES ('0')", "(duration) VALUES ('2 minutes')", "(duration) VALUES ('1 minute'), ('1 minute')", "(days) VALUES ('1 day')",
		"(lap) VALUES ('2 seconds')", "(delay) VALUES ('1 minute')", "(delay) VALUES ('3 minutes')",
	} {
		assert.Equal(t, source.run("INSERT INTO trips "+row, "")[0], target.run("INSERT INTO trips "+row, "")[0], row)
	}
}

func TestPrintedIntervalOperands(t *testing.T) {
	testPrintedIntervalOperands(t, newTestSession(t))
}

func TestPrintedIntervalOperandsOnPostgres(t *testing.T) {
	testPrintedIntervalOperands(t, connectPostgres(t))
}

// testPrintedOverloads creates objects in target after every overload exists and before any index does, as the restore of a dump does.
func testPrintedOverloads(t *testing.T, target runner) {
	setup := []string{"CREATE EXTENSION citext", "CREATE DOMAIN amount AS numeric", "CREATE TABLE tickets (price int, code citext)", "INSERT INTO tickets VALUES (25, 'a')"}
	source := newTestSession(t, setup...)
	source.mustRun(t, "CREATE UNIQUE INDEX ON tickets (code text_ops)",
		"CREATE PROCEDURE add_ticket(double precision) BEGIN ATOMIC INSERT INTO tickets VALUES ($1, 'a') ON CONFLICT (code) DO UPDATE SET price = $1; END")
	queries := []string{"CALL public.add_ticket(30)", "TABLE public.tickets"}
	for index, test := range []struct{ original, later, arguments string }{
		{"numeric", "int", "price"}, {"float8", "int", "-1"}, {"amount", "int", "price + 1"}, {"varchar", "text", "'a'"}, {"bool", "text", "'t'"},
		{"bpchar", "text", "'abc'"}, {"citext", "text", "NULL"}, {"bigint[]", "int[]", "ARRAY[price]"}, {"amount[]", "text", "'{1}'"},
		{"a text, b bigint", "a text, b int", "b => price, a => code"}, {"VARIADIC bigint[]", "bigint, bigint", "price, 2"},
		{"tickets", "text", "'(1,a)'"},
	} {
		original := fmt.Sprintf("CREATE FUNCTION echo%d(%s) RETURNS text RETURN $1::text", index, test.original)
		later := fmt.Sprintf("CREATE FUNCTION echo%d(%s) RETURNS text RETURN 'later'", index, test.later)
		source.mustRun(t, original, fmt.Sprintf("CREATE VIEW view%[1]d AS SELECT echo%[1]d(%[2]s), result FROM tickets, echo%[1]d(%[2]s) result", index, test.arguments), later)
		setup, queries = append(setup, original, later), append(queries, fmt.Sprintf("TABLE public.view%d", index))
	}
	const clearPath = "SELECT set_config('search_path', '', false)"
	for _, statement := range slices.Concat(setup, []string{clearPath}, source.mustRun(t, clearPath, `
		SELECT pg_get_functiondef(oid) FROM pg_proc WHERE prokind = 'p'
		UNION ALL SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views
		UNION ALL SELECT pg_get_indexdef(indexrelid) FROM pg_index`)) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for _, query := range queries {
		assert.Equal(t, source.mustRun(t, query), target.run(query, ""), query)
	}
}

func TestPrintedDefinitionsKeepOverloadsAndArbiters(t *testing.T) {
	testPrintedOverloads(t, newTestSession(t))
}

func TestPrintedDefinitionsKeepOverloadsAndArbitersOnPostgres(t *testing.T) {
	testPrintedOverloads(t, connectPostgres(t))
}

// testPrintedGroupedViews creates views in target that group by the primary key of a table whose columns have changed.
func testPrintedGroupedViews(t *testing.T, target runner) {
	setup := []string{"CREATE TABLE shows (id int PRIMARY KEY, title text, tags jsonb, details json DEFAULT '{}')", "INSERT INTO shows VALUES (1, 'a', '[]'), (2, 'a', '[]')"}
	changes := []string{"ALTER TABLE shows ADD note json", "ALTER TABLE shows RENAME title TO name", "SELECT set_config('search_path', '', false)"}
	queries := []string{
		"SELECT s.*, count(*) FROM shows s GROUP BY s.id", "SELECT * FROM shows GROUP BY 1", "SELECT label FROM shows s(number, label) GROUP BY number",
		"SELECT a.*, b.title AS next, count(*) FROM shows a LEFT JOIN shows b ON b.id > a.id GROUP BY a.id, b.id",
		"SELECT a.title, count(b.title), (SELECT max(title) FROM shows) FROM shows a, shows b GROUP BY a.id",
		"SELECT count(title) FROM (SELECT * FROM shows GROUP BY id) shows GROUP BY tags",
		"SELECT id, to_jsonb(s.*) FROM shows s GROUP BY id", "SELECT id, ROW(s.*)::text, (SELECT to_jsonb(r) FROM (SELECT s.*) r) FROM shows s GROUP BY id",
		"SELECT j.*, count(*) FROM (shows JOIN (VALUES (1, 'x')) v(number, note) ON number = id) j GROUP BY id, number, note",
		"SELECT * FROM shows JOIN (VALUES (1, 'x')) v(id, note) USING (id) GROUP BY shows.id, note",
		"SELECT * FROM (VALUES (1, 'x')) v(id, note) NATURAL FULL JOIN shows GROUP BY shows.id, v.id, note",
		"SELECT a.*, jsonb_agg(b ORDER BY b.id) FROM shows a LEFT JOIN shows b ON b.id > a.id GROUP BY a.id",
		"SELECT s.*, to_jsonb(s), (s).title AS label FROM shows s",
		"SELECT a * 10 + e, b FROM (shows CROSS JOIN generate_series(1, 2)) j(a, b, c, d, e) GROUP BY a, e",
		"SELECT * FROM ((shows JOIN (VALUES (1, 'x')) v(id, note) USING (id)) i(number) CROSS JOIN (VALUES (7)) w) j(a, b, c, d, e, f) GROUP BY a, e, f",
		"SELECT id, title, count(j.*), json_agg(j ORDER BY n) FROM (shows CROSS JOIN generate_series(1, 2) n) j GROUP BY id",
		"SELECT (s).*, 5 AS number FROM shows s GROUP BY id",
		"SELECT id, title, count(j.*), json_agg(j) FROM (shows CROSS JOIN (SELECT 1 AS n, 2 AS n) s) j GROUP BY id",
		"SELECT number, label, json_agg(j) FROM (shows a JOIN shows b ON a.id <> b.id) j(number, label) GROUP BY number",
		"SELECT id, tags, json_agg(j) FROM (shows JOIN (VALUES (1, 'x')) v(id, title) USING (id)) j GROUP BY id",
		"SELECT id, title, json_agg(j) FROM ((shows CROSS JOIN (SELECT 1 AS n, 2 AS n) s) i JOIN (VALUES (3)) v(n) ON i IS NOT NULL) j GROUP BY id",
		"SELECT id, title, json_agg(j) FROM (shows CROSS JOIN (SELECT 1 AS n, 2 AS n, 3 AS repeated_5_j, 4 AS repeated_1) s) j GROUP BY id",
		"SELECT id, title, json_agg(j), max(repeated_5_j + repeated_1) FROM (shows CROSS JOIN (SELECT 1 AS n, 2 AS n) s) j, (SELECT 3 AS repeated_5_j, 4 AS repeated_1) r GROUP BY id",
		"SELECT id, title, json_agg(j) FROM (shows CROSS JOIN (SELECT 1 AS n, 2 AS n) s) j NATURAL JOIN (SELECT 3 AS repeated_5_j, 4 AS repeated_1) r GROUP BY id",
		fmt.Sprintf("SELECT id, title, json_agg(%s) FROM (shows CROSS JOIN (SELECT 1 AS n, 2 AS n) s) %[1]s GROUP BY id", strings.Repeat("j", 60)),
	}
	if _, isSpate := target.(*spateSession); isSpate { // PostgreSQL 18 gives XX000 for this query itself.
		queries = append(queries, "SELECT number, title, count(j), json_agg(j) FROM (VALUES (1), (3)) v(number) LEFT JOIN (shows CROSS JOIN (VALUES (7)) w(whole_row)) j ON id = number GROUP BY number, id")
	}
	source := newTestSession(t, setup...)
	for index, query := range queries {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS %s", index, query))
	}
	source.mustRun(t, changes...)
	for _, statement := range slices.Concat(setup, changes, source.mustRun(t, "SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views")) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for index, query := range queries {
		statement := fmt.Sprintf("TABLE public.view%d ORDER BY 1", index)
		assert.Equal(t, source.mustRun(t, statement), target.run(statement, ""), query)
	}
}

// testPrintedWholeRowsOfView creates views in target that use the whole row of a view, which has gained a column since.
func testPrintedWholeRowsOfView(t *testing.T, target runner) {
	setup := []string{"CREATE TABLE orders AS SELECT 1 AS id", "CREATE VIEW tickets AS SELECT id FROM orders"}
	changes := []string{"CREATE OR REPLACE VIEW tickets AS SELECT id, 50 AS price FROM orders", "SELECT set_config('search_path', '', false)"}
	queries := []string{
		"SELECT *, to_jsonb(t) FROM tickets t", "SELECT t.*, tickets::text FROM tickets t, tickets", "SELECT to_jsonb(t), number FROM tickets t(number)",
		"SELECT *, (SELECT jsonb_agg(t) FROM tickets t WHERE t.id = orders.id) FROM orders", "SELECT *, to_jsonb(t.*) FROM tickets t JOIN orders USING (id)",
		"SELECT jsonb_agg(a), jsonb_agg(b) AS other FROM tickets a NATURAL JOIN tickets b", "SELECT *, row_to_json(t) FROM orders LEFT JOIN tickets t(number) ON number > id",
		"SELECT (t).*, 5 AS number FROM tickets t",
	}
	source := newTestSession(t, setup...)
	for index, query := range queries {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS %s", index, query))
	}
	source.mustRun(t, changes...)
	definitions := source.mustRun(t, "SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views WHERE viewname LIKE 'view%'")
	for _, statement := range slices.Concat(setup, changes, definitions) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	assert.NotContains(t, definitions[0], catalog.ProjectionAlias, "to PostgreSQL, the row of a projection lacks the later columns")
	for index, query := range queries {
		statement := fmt.Sprintf("TABLE public.view%d", index)
		assert.Equal(t, source.mustRun(t, statement), target.run(statement, ""), query)
	}
}

func TestPrintedWholeRowsOfView(t *testing.T) {
	testPrintedWholeRowsOfView(t, newTestSession(t))
}

func TestPrintedWholeRowsOfViewOnPostgres(t *testing.T) {
	testPrintedWholeRowsOfView(t, connectPostgres(t))
}

// testPrintedCitextJoins creates views in target, with an empty search path, that merge columns of the type citext.
func testPrintedCitextJoins(t *testing.T, target runner) {
	setup := []string{
		"CREATE EXTENSION citext", "CREATE TABLE users (id int PRIMARY KEY, email citext, region int)", "CREATE TABLE orders (region int, email citext, total int)",
		"INSERT INTO users VALUES (1, 'a', 1), (2, 'B', 1), (3, 'c', 1)", "INSERT INTO orders VALUES (1, 'A', 10), (2, 'b', 20), (1, 'd', 30)",
	}
	changes := []string{"ALTER TABLE users ADD total int", "SELECT set_config('search_path', '', false)"}
	queries := []string{
		"SELECT count(*) FROM users JOIN orders USING (email)", "SELECT * FROM users NATURAL JOIN orders", "SELECT * FROM users NATURAL FULL JOIN orders",
		"SELECT email, id, total FROM users u RIGHT JOIN orders o USING (email) WHERE email <> 'D'",
		"SELECT email::text, sum(total) FROM users FULL JOIN orders USING (email) GROUP BY email",
		"SELECT email, sum(total) FROM users LEFT JOIN orders USING (email) GROUP BY id",
		"SELECT -total AS email FROM users JOIN orders USING (email) ORDER BY email LIMIT 1",
		"SELECT DISTINCT ON (email) email, total FROM users FULL JOIN orders USING (email) ORDER BY email",
		"SELECT * FROM users FULL JOIN orders USING (region, email) JOIN (VALUES (1, 'x')) v(region, name) USING (region)",
		"WITH o AS (TABLE orders) SELECT (SELECT email || n FROM generate_series(1, 1) n) FROM users JOIN o USING (email) JOIN o p USING (email), LATERAL (SELECT email AS e) l",
		"SELECT count(*) FROM (users JOIN orders USING (email)) j", "SELECT j.*, to_json(j) FROM (users NATURAL FULL JOIN orders) j(a, b)",
		"SELECT j.email, k.id FROM ((users JOIN orders USING (email, region)) i JOIN orders o(r, email, t) USING (email)) j LEFT JOIN (users NATURAL JOIN orders) k USING (email)",
		"SELECT n, id FROM generate_series(1, 2) n, (users JOIN LATERAL (SELECT email FROM orders WHERE region = n) o USING (email)) j",
		"SELECT * FROM users JOIN (SELECT email FROM orders) USING (email)", "SELECT id FROM users u(id, unnest) JOIN unnest('{A}'::citext[]) USING (unnest)",
		"SELECT *, pg_typeof(region) FROM users LEFT JOIN (SELECT region::numeric, email FROM orders) o USING (region, email)",
		"SELECT region / 2 AS half, count(*) FROM users NATURAL JOIN (SELECT region::numeric, email FROM orders) o GROUP BY region",
		"SELECT email, id, total FROM (users JOIN orders USING (email)) j FOR SHARE", "SELECT to_json(j) FROM (users a JOIN users b USING (email)) j",
		"SELECT (u).*, total FROM users u JOIN orders USING (email)",
		"SELECT merged.*, merged.email || id AS label FROM users FULL JOIN orders USING (email) AS merged",
	}
	source := newTestSession(t, setup...)
	for index, query := range queries {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS %s", index, query))
	}
	source.mustRun(t, changes...)
	for _, statement := range slices.Concat(setup, changes, source.mustRun(t, "SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views")) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	for index, query := range queries {
		statement := fmt.Sprintf("SELECT to_json(v)::text COLLATE \"C\" FROM public.view%d v ORDER BY 1", index)
		assert.Equal(t, source.mustRun(t, statement), target.run(statement, ""), query)
	}
}

// testPrintedCitextArguments creates definitions in target, with an empty search path, that call a caseless overload.
func testPrintedCitextArguments(t *testing.T, target runner) {
	setup := []string{"CREATE EXTENSION citext", "CREATE TABLE words (word citext)", "SELECT set_config('search_path', '', false)"}
	source := newTestSession(t, setup[:2]...)
	source.mustRun(t, "ALTER TABLE words ADD CHECK (strpos('ABC', word) > 0)", "CREATE VIEW positions AS SELECT strpos('ABC', word), part FROM words, regexp_split_to_table('B', word) part", setup[2])
	printed := source.mustRun(t, `SELECT 'ALTER TABLE public.words ADD ' || pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'
		UNION ALL SELECT 'CREATE VIEW public.positions AS ' || definition FROM pg_views`)
	for _, statement := range slices.Concat(setup, printed, []string{"INSERT INTO public.words VALUES ('b')"}) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	assert.Equal(t, []string{"2|", "2|"}, target.run("TABLE public.positions", ""))
}

func TestPrintedCitextArguments(t *testing.T) {
	testPrintedCitextArguments(t, newTestSession(t))
}

func TestPrintedCitextArgumentsOnPostgres(t *testing.T) {
	testPrintedCitextArguments(t, connectPostgres(t))
}

// testExpandedRows changes the columns of a table that views expand with (row).*, and creates those views again in target.
func testExpandedRows(t *testing.T, newTarget func() runner) {
	setup := []string{"CREATE TABLE shows (id int PRIMARY KEY, title text)", "INSERT INTO shows VALUES (1, 'a')"}
	changes := []string{"ALTER TABLE shows ADD note int DEFAULT 7", "ALTER TABLE shows RENAME title TO old_title", "ALTER TABLE shows ADD title text"}
	queries := []string{
		"SELECT (shows).* FROM shows", "SELECT (a).*, 5 AS number FROM shows a", "SELECT (a.*).*, 5 AS number FROM shows a(x, y)",
		"SELECT (r).*, 5 AS number FROM (SELECT a AS r FROM shows a) s", "SELECT ROW((a).*)::text FROM shows a",
		"SELECT (a).* FROM shows a UNION SELECT 2, 'b'", "SELECT (a).*, n FROM generate_series(1, 2) n LEFT JOIN shows a ON id = n",
		"SELECT s.title FROM shows a, LATERAL (SELECT (a).*) s", "SELECT ((array_agg(a))[1]).*, count(*) FROM shows a",
	}
	source, expected := newTestSession(t, setup...), map[string][]string{}
	for index, query := range queries {
		source.mustRun(t, fmt.Sprintf("CREATE VIEW view%d AS %s", index, query))
		statement := fmt.Sprintf("SELECT to_json(v)::text FROM public.view%d v ORDER BY 1", index)
		expected[statement] = source.mustRun(t, statement)
	}
	assertRows := func(session runner, context string) {
		for statement, rows := range expected {
			assert.Equal(t, rows, session.run(statement, ""), "%s: %s", context, statement)
		}
	}
	for _, change := range changes {
		source.mustRun(t, change)
		assertRows(source, change)
	}
	for _, path := range []string{"public", ""} {
		target, setPath := newTarget(), "SELECT set_config('search_path', '"+path+"', false)"
		printed := source.mustRun(t, setPath, "SELECT format('CREATE VIEW public.%I AS %s', viewname, definition) FROM pg_views")
		for _, statement := range slices.Concat(setup, changes, []string{setPath}, printed) {
			outcome := target.run(statement, "")
			require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
		}
		assertRows(target, setPath)
	}
}

func TestExpandedRowsKeepTheirColumns(t *testing.T) {
	testExpandedRows(t, func() runner { return newTestSession(t) })
}

func TestExpandedRowsKeepTheirColumnsOnPostgres(t *testing.T) {
	testExpandedRows(t, func() runner { return connectPostgres(t) })
}

func TestExpandedRowInBodyGainsColumnOnlyAsResult(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE shows (id int PRIMARY KEY, title text)", "INSERT INTO shows VALUES (1, 'a')",
		"CREATE FUNCTION get_show() RETURNS shows BEGIN ATOMIC SELECT (s).* FROM shows s; END",
		"CREATE FUNCTION get_label() RETURNS text BEGIN ATOMIC SELECT ROW((s).*)::text FROM shows s; END",
		"ALTER TABLE shows RENAME title TO name", "ALTER TABLE shows ADD note int DEFAULT 7")
	assert.Equal(t, []string{"(1,a,7)|(1,a)"}, session.mustRun(t, "SELECT get_show(), get_label()"))
}

// testPrintedOldEnumCasts restores in target a generated column and an index of an earlier version that cast an enum to text.
func testPrintedOldEnumCasts(t *testing.T, target runner) {
	setup := []string{"CREATE TYPE state AS ENUM ('free', 'it''s sold')", "SELECT set_config('search_path', '', false)"}
	source := newTestSession(t, setup[0], "CREATE TABLE seats (status state CHECK (status::text <> ''), label text GENERATED ALWAYS AS ((status IS NULL)::text) STORED)",
		"ALTER TABLE seats ADD note text GENERATED ALWAYS AS ((status IS NULL)::text) STORED, ADD name text GENERATED ALWAYS AS ((status IS NULL)::text) STORED",
		"CREATE UNIQUE INDEX labels ON seats (((status IS NULL)::text)) WHERE status IS NOT NULL")
	storeOldFormat(t, source, "'seats'::regclass", func(table *catalog.Table) {
		table.FindColumn("label").Generated.Text = "upper(status::text)"
		table.FindColumn("note").Generated.Text, table.FindColumn("name").Generated.Text = "'is ' || status || (status || text(status))", "status"
		table.Indexes[0].Keys[0].Expression.Text, table.Indexes[0].Predicate.Text = "status::varchar(2)::text", "status::text <> 'free'"
	})
	printed := source.mustRun(t, setup[1], `SELECT format('CREATE TABLE public.seats (status public.state, %s)',
		string_agg(format('%s text GENERATED ALWAYS AS (%s) STORED', attname, pg_get_expr(adbin, adrelid)), ','))
		FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) UNION ALL SELECT pg_get_indexdef('public.labels'::regclass)`)
	assert.NotContains(t, source.mustRun(t, "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c'")[0], "CASE", "a check need not be immutable")
	for _, statement := range slices.Concat(setup, printed, []string{"INSERT INTO public.seats VALUES ('free'), ('free'), ('it''s sold'), (NULL)", "ALTER TYPE public.state ADD VALUE 'held'"}) {
		outcome := target.run(statement, "")
		require.NotContains(t, outcome[0], "error", "%s: %v", statement, outcome)
	}
	assert.Equal(t, []string{"FREE,FREE,IT'S SOLD|4"}, target.run("SELECT string_agg(label, ',' ORDER BY status), count(*) FROM public.seats", ""))
	assert.Equal(t, []string{"is freefreefree|free"}, target.run("SELECT DISTINCT note, name FROM public.seats WHERE status = 'free'", ""))
	assert.Equal(t, "error 23505", target.run("INSERT INTO public.seats VALUES ('it''s sold')", "")[0])
	assert.Equal(t, "error 22P02", target.run("INSERT INTO public.seats VALUES ('held')", "")[0], "a later label must not give NULL")
}

func TestPrintedOldEnumCasts(t *testing.T) {
	testPrintedOldEnumCasts(t, newTestSession(t))
}

func TestPrintedOldEnumCastsOnPostgres(t *testing.T) {
	testPrintedOldEnumCasts(t, connectPostgres(t))
}

func TestPrintedCitextJoins(t *testing.T) {
	testPrintedCitextJoins(t, newTestSession(t))
}

func TestPrintedCitextJoinsOnPostgres(t *testing.T) {
	testPrintedCitextJoins(t, connectPostgres(t))
}

func TestPrintedGroupedViews(t *testing.T) {
	testPrintedGroupedViews(t, newTestSession(t))
}

func TestPrintedGroupedViewsOnPostgres(t *testing.T) {
	testPrintedGroupedViews(t, connectPostgres(t))
}

func TestPrintedDefinitionsKeepTheirMeaning(t *testing.T) {
	testPrintedDefinitions(t, newTestSession(t))
}

func TestPrintedDefinitionsKeepTheirMeaningOnPostgres(t *testing.T) {
	testPrintedDefinitions(t, connectPostgres(t))
}

func TestViewThatCallsFunctionHasRuleForDump(t *testing.T) {
	session := newTestSession(t, "CREATE VIEW seats AS SELECT 1 AS id", "CREATE FUNCTION list_seats() RETURNS SETOF seats LANGUAGE sql AS 'SELECT 1'",
		"CREATE OR REPLACE VIEW seats AS SELECT id FROM list_seats()")
	assert.Equal(t, []string{"pg_rewrite"}, session.mustRun(t, "SELECT classid::regclass FROM pg_depend WHERE refobjid = 'list_seats'::regproc"),
		"pg_dump can break the cycle only at the rule")
}

func TestSystemTablesOrderAndFilterADump(t *testing.T) {
	session := newTestSession(t, "CREATE TABLE shows (id int PRIMARY KEY, title text)", "CREATE VIEW titles AS SELECT title FROM shows GROUP BY id")
	assert.Equal(t, []string{"titles|shows_pkey"}, session.mustRun(t, `SELECT ev_class::regclass, conname FROM pg_rewrite r
		JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid) JOIN pg_constraint c ON (refclassid, refobjid) = (c.tableoid, c.oid)`))
	assert.Equal(t, []string{"pg_catalog"}, session.mustRun(t, "SELECT nspname FROM pg_namespace JOIN pg_init_privs ON objoid = oid AND initprivs = nspacl"))
	assert.Equal(t, []string{"0"}, session.mustRun(t, "CREATE ROLE guest", "SET ROLE guest", "SELECT count(*) FROM information_schema.views"))
}
