package ddl_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

var meaningSchema = []string{
	"CREATE TABLE tariffs (fee int, price int)", "INSERT INTO tariffs VALUES (60, 80)", "CREATE TABLE sales (id int, a int, b int, c int DEFAULT 9, d int)",
	"CREATE TABLE holds AS SELECT generate_series(1, 5) AS id", "CREATE TYPE pair AS (service int, delivery int)", "CREATE TYPE kind AS ENUM ('standard', 'reduced')",
	"CREATE TYPE offer AS (kind kind, price int, ends_at timestamptz)", "CREATE FUNCTION get_price(given tariffs) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT given.price'",
	"CREATE FUNCTION list_tariffs() RETURNS SETOF tariffs LANGUAGE sql AS 'TABLE tariffs'", "CREATE FUNCTION get_tariff() RETURNS tariffs LANGUAGE sql AS 'TABLE tariffs'",
	"CREATE FUNCTION list_expired() RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT 1'", "CREATE FUNCTION add_fee(price int, fee int DEFAULT 1) RETURNS int IMMUTABLE RETURN price + fee",
}

const (
	addToTariffs     = "ALTER TABLE tariffs ADD tax int DEFAULT 19"
	replaceInTariffs = "ALTER TABLE tariffs DROP fee, ADD tax int"
	renameOutput     = "CREATE OR REPLACE FUNCTION list_expired() RETURNS TABLE (hold_id int) LANGUAGE sql AS 'SELECT 1'"
	selectView       = "TABLE v"
	callFunction     = "SELECT f()"
	insertSale       = "INSERT INTO sales (id) VALUES (1) RETURNING *"
)

func TestChangeThatAltersMeaningIsRefusedByName(t *testing.T) {
	for _, test := range []struct{ definition, use, change, name string }{
		{"CREATE FUNCTION f() RETURNS bigint BEGIN ATOMIC WITH d AS (DELETE FROM holds WHERE id IN (SELECT id FROM list_expired()) RETURNING 1) SELECT count(*) FROM d; END",
			callFunction, renameOutput, "function f()"},
		{"CREATE VIEW v AS SELECT id FROM list_expired()", selectView, renameOutput, "view v"},
		{"CREATE VIEW v AS SELECT id FROM holds WHERE EXISTS (SELECT FROM list_expired() HAVING max(id) = holds.id)", selectView, renameOutput, "view v"},
		{"CREATE VIEW v AS SELECT z FROM tariffs t, unnest(ARRAY[t], ARRAY[7]) r (x, y, z)", selectView, addToTariffs, "view v"},
		{"CREATE VIEW v AS SELECT (SELECT tax FROM coalesce(t)) FROM tariffs t, (SELECT 1 AS tax) s", selectView, addToTariffs, "view v"},
		{"CREATE VIEW v AS SELECT get_price(s) FROM (SELECT * FROM tariffs) s", selectView, addToTariffs, "view v"},
		{"CREATE VIEW v AS SELECT get_price(s) FROM (SELECT 60, 80) s", selectView, replaceInTariffs, "view v"},
		{"CREATE VIEW v AS SELECT get_price(ROW(60, 80))", selectView, replaceInTariffs, "view v"},
		{"CREATE VIEW v AS SELECT ('(60,80)'::tariffs).price", selectView, replaceInTariffs, "view v"},
		{"CREATE VIEW v AS SELECT ('{\"(60,80)\"}'::tariffs[])[1].price", selectView, replaceInTariffs, "view v"},
		{"ALTER TABLE sales ADD CONSTRAINT positive CHECK (get_price(ROW(0, id)) > 0)", insertSale, addToTariffs, "constraint positive on table sales"},
		{"CREATE INDEX prices ON sales (get_price(ROW(a, b)))", insertSale, replaceInTariffs, "index prices"},
		{"ALTER TABLE sales ALTER a SET DEFAULT (get_tariff()).fee", insertSale, "ALTER TABLE tariffs DROP fee, ADD fee int", "column a of table sales"},
		{"CREATE FUNCTION f(given pair DEFAULT ROW(250, 495)) RETURNS int LANGUAGE sql AS 'SELECT given.delivery'", callFunction,
			"ALTER TYPE pair DROP ATTRIBUTE service, ADD ATTRIBUTE tax int", "argument 1 of function f(pair)"},
		{"CREATE VIEW v AS SELECT (SELECT add_fee FROM ROWS FROM (abs(1), add_fee(1))) FROM (SELECT 99 AS add_fee) s", selectView, "ALTER FUNCTION add_fee RENAME TO plus", "view v"},
		{"CREATE FUNCTION total(VARIADIC int[]) RETURNS int RETURN $1[1]; ALTER TABLE sales ADD CONSTRAINT positive CHECK (total(id, id) > 0)", insertSale,
			"CREATE OR REPLACE FUNCTION total(int[]) RETURNS int RETURN $1[1]", "constraint positive"},
		{"CREATE PROCEDURE p(given tariffs) LANGUAGE sql AS ''; CREATE FUNCTION f() RETURNS void BEGIN ATOMIC CALL p(ROW(1, 2)); END", callFunction, replaceInTariffs, "function f()"},
	} {
		session := newTestSession(t, slices.Concat(meaningSchema, splitStatements(test.definition))...)
		expected := runAndRollBack(t, session, test.use)
		if outcome := session.run(test.change, ""); assert.Equal(t, "error 0A000", outcome[0], test) {
			assert.Contains(t, outcome[1], test.name)
		}
		assert.Equal(t, expected, runAndRollBack(t, session, test.use), test)
	}
}

func TestChangeThatKeepsMeaningIsAccepted(t *testing.T) {
	columnChanges := []string{addToTariffs, "ALTER TABLE tariffs RENAME TO rates", "ALTER TABLE rates ADD PRIMARY KEY (price)", "ALTER TABLE rates DROP tax", "ALTER TABLE rates ADD note text"}
	for _, test := range []struct {
		definition, use string
		changes         []string
	}{
		{"CREATE VIEW v AS SELECT *, row_number() OVER (ORDER BY fee), (SELECT sum(fee) FROM tariffs) FROM tariffs FULL JOIN holds ON id = fee ORDER BY id, fee", selectView,
			append([]string{"ALTER TABLE tariffs RENAME fee TO charge"}, columnChanges...)},
		{"CREATE VIEW inner_view AS SELECT 1 AS id; CREATE VIEW v AS SELECT * FROM inner_view", selectView,
			[]string{"CREATE OR REPLACE VIEW inner_view AS SELECT min(id) AS id, 2 AS later FROM holds", "ALTER VIEW inner_view RENAME id TO code"}},
		{"CREATE VIEW v AS SELECT CASE add_fee(id) WHEN 2 THEN 1 END FROM holds GROUP BY add_fee(id) ORDER BY add_fee(id)", selectView, []string{
			"CREATE OR REPLACE FUNCTION add_fee(price int, fee int DEFAULT 3 - 2) RETURNS int STABLE RETURN fee + price", "ALTER FUNCTION add_fee RENAME TO plus",
		}},
		{"CREATE VIEW v AS SELECT count(t) FROM holds LEFT JOIN tariffs t ON EXISTS (SELECT * FROM tariffs)", selectView, columnChanges},
		{"CREATE FUNCTION f() RETURNS SETOF tariffs BEGIN ATOMIC SELECT DISTINCT * FROM (TABLE tariffs UNION TABLE tariffs) s; END", "SELECT price FROM f()", columnChanges},
		{`CREATE FUNCTION f() RETURNS SETOF tariffs BEGIN ATOMIC
			WITH RECURSIVE r AS (TABLE tariffs UNION ALL SELECT t.* FROM tariffs t JOIN r ON t.fee = r.price) TABLE r; END`, "SELECT price FROM f()", columnChanges},
		{"CREATE FUNCTION f() RETURNS tariffs BEGIN ATOMIC INSERT INTO tariffs VALUES (1, 2) RETURNING *; END", "SELECT price FROM f()", columnChanges},
		{"CREATE FUNCTION f() RETURNS int BEGIN ATOMIC UPDATE tariffs SET (fee, price) = (SELECT 1, 2) RETURNING price; END", callFunction, columnChanges},
		{`CREATE FUNCTION f() RETURNS int BEGIN ATOMIC MERGE INTO sales USING list_tariffs() s ON false WHEN NOT MATCHED THEN INSERT VALUES (s.*, 7);
			SELECT b FROM sales; END`, callFunction, []string{addToTariffs, "ALTER TABLE sales ALTER d SET DEFAULT 1", "ALTER TABLE sales ADD e int"}},
		{`CREATE FUNCTION f() RETURNS int BEGIN ATOMIC INSERT INTO sales SELECT *, 7 FROM jsonb_populate_recordset(NULL::tariffs, '[{}]') RETURNING b; END`, callFunction, columnChanges},
		{"CREATE VIEW v AS SELECT enum_range(('(standard,50,2027-01-01)'::offer).kind, NULL) @> enum_range(NULL::kind), ('{\"(standard,50,)\"}'::offer[])[1].price", selectView,
			[]string{"ALTER TYPE kind RENAME VALUE 'standard' TO 'regular'", "ALTER TYPE kind ADD VALUE 'standard'"}},
		{"ALTER TABLE sales ALTER a SET DEFAULT (get_tariff()).fee, ADD CHECK (a = (get_tariff()).fee)", insertSale,
			[]string{"ALTER TABLE tariffs RENAME fee TO charge", "ALTER TABLE tariffs RENAME price TO fee"}},
		{"CREATE FUNCTION f() RETURNS SETOF tariffs BEGIN ATOMIC SELECT id, '2'::int FROM holds; END", "SELECT max(fee + price) FROM f()",
			[]string{"ALTER TABLE tariffs ALTER fee TYPE bigint", "ALTER TABLE tariffs ALTER price TYPE numeric"}},
		{"CREATE VIEW v AS SELECT r.*, 7 AS seat FROM tariffs t, jsonb_populate_record(t, '{}') r", selectView, columnChanges},
		{"CREATE VIEW v AS SELECT r.*, 7 AS seat FROM tariffs t, unnest(ARRAY[t]) r", selectView, columnChanges},
		{"CREATE FUNCTION f(given tariffs[]) RETURNS int BEGIN ATOMIC INSERT INTO tariffs SELECT * FROM unnest(given) RETURNING price; END",
			"SELECT f(ARRAY(SELECT t FROM list_tariffs() t))", []string{addToTariffs, "ALTER TABLE tariffs ADD note text"}},
		{"ALTER TABLE sales ADD CHECK (d IS NULL), ADD e int GENERATED ALWAYS AS (c + 1) STORED", "INSERT INTO sales DEFAULT VALUES RETURNING e",
			[]string{"ALTER TABLE sales DROP a", "ALTER TABLE sales RENAME c TO a", "ALTER TABLE sales ALTER d TYPE bigint, ALTER e TYPE bigint"}},
	} {
		session := newTestSession(t, slices.Concat(meaningSchema, splitStatements(test.definition))...)
		expected := runAndRollBack(t, session, test.use)
		for _, change := range test.changes {
			assert.NotContains(t, strings.Join(session.run(change, ""), " "), "error", "%s: %s", test.definition, change)
			assert.Equal(t, expected, runAndRollBack(t, session, test.use), "%s: %s", test.definition, change)
		}
	}
}

func TestDefaultKeywordInStoredInsertUsesItsColumn(t *testing.T) {
	session := newTestSession(t, append(slices.Clone(meaningSchema), "CREATE PROCEDURE p() BEGIN ATOMIC INSERT INTO sales VALUES (1, DEFAULT, NULL); END")...)
	assert.Equal(t, "error 2BP01", session.run("ALTER TABLE sales DROP a", "")[0])
}

func TestReplacementKeepsDeclaredTypes(t *testing.T) {
	forEachTarget(t, []string{
		"CREATE SCHEMA archive", "CREATE TYPE status AS ENUM ('a')", "CREATE TYPE archive.status AS ENUM ('a')", "CREATE DOMAIN amount AS int",
		`CREATE VIEW v AS SELECT 'a'::status, 'a' COLLATE "C" AS code`, "CREATE FUNCTION f() RETURNS amount RETURN 1",
	}, func(t *testing.T, target runner) {
		assert.Equal(t, "error 42P16", target.run(`CREATE OR REPLACE VIEW v AS SELECT 'a'::archive.status, 'a' COLLATE "C" AS code`, "")[0])
		assert.Equal(t, "error 42P16", target.run(`CREATE OR REPLACE VIEW v AS SELECT 'a'::status, 'a' AS code`, "")[0])
		assert.Equal(t, "error 42P13", target.run("CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 1", "")[0])
		assert.Equal(t, "CREATE VIEW", target.run(`CREATE OR REPLACE VIEW v AS SELECT 'a'::status, 'b' COLLATE "C" AS code`, "")[0])
	})
}

// splitStatements splits text before each CREATE and ALTER that follows a semicolon.
func splitStatements(text string) []string {
	return strings.Split(strings.NewReplacer("; CREATE", "\x00CREATE", "; ALTER", "\x00ALTER").Replace(text), "\x00")
}

func runAndRollBack(t *testing.T, session *spateSession, statement string) []string {
	defer session.mustRun(t, "ROLLBACK")
	return session.mustRun(t, "BEGIN", statement)
}
