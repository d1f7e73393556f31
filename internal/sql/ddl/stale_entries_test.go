package ddl_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/kv/kvtest"
	"spate/internal/sql"
)

func TestUpsertChangesNoRowThroughStaleEntry(t *testing.T) {
	const upsert = " ON CONFLICT (get_band(price)) DO UPDATE SET price = 900 RETURNING id"
	session := newTestSession(t, "CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN $1 / 10",
		"CREATE FUNCTION get_band(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT public.compute_band($1)'", "CREATE TABLE seats (id int PRIMARY KEY, price int)",
		"CREATE UNIQUE INDEX ON seats (get_band(price))", "INSERT INTO seats VALUES (1, 10)",
		"DROP FUNCTION compute_band", "CREATE FUNCTION compute_band(int) RETURNS int IMMUTABLE RETURN $1 / 100", "UPDATE seats SET price = 500")
	assert.Equal(t, "error 23505", session.run("INSERT INTO seats VALUES (2, 100)"+upsert, "")[0])
	assert.Equal(t, []string{"1|500"}, session.mustRun(t, "TABLE seats"))
	assert.Equal(t, []string{"1"}, session.mustRun(t, "INSERT INTO seats VALUES (2, 550)"+upsert))
}

func TestOtherSessionReadsNoDeletedRowAfterDomainChanges(t *testing.T) {
	const query = "SELECT id FROM seats WHERE is_amount(price) ORDER BY id"
	for _, change := range []string{"DROP DOMAIN amount CASCADE", "ALTER DOMAIN amount RENAME TO positive"} {
		writer := newTestSession(t, "CREATE DOMAIN amount AS int", "CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats VALUES (1, -1), (2, 5)",
			`CREATE FUNCTION is_amount(int) RETURNS bool IMMUTABLE LANGUAGE plpgsql SET search_path FROM CURRENT
				AS 'BEGIN PERFORM $1::amount; RETURN true; EXCEPTION WHEN others THEN RETURN $1 > 0; END'`,
			"CREATE INDEX ON seats (id) WHERE is_amount(price)")
		reader := newSpateSession(writer.db, writer.engine)
		assert.Equal(t, []string{"1", "2"}, reader.mustRun(t, query))
		writer.mustRun(t, "ALTER DOMAIN amount ADD CHECK (VALUE > 0)", "DELETE FROM seats WHERE id = 1", change)
		assert.Equal(t, []string{"2"}, reader.mustRun(t, query), change)
	}
}

func TestScanOfIndexOnCatchingRoutineNeedsNoMemoryPerRow(t *testing.T) {
	db := kvtest.New()
	session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	session.mustRun(t, "CREATE FUNCTION try_int(text) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1::int; EXCEPTION WHEN others THEN RETURN NULL; END'",
		"CREATE TABLE seats (id int PRIMARY KEY, show int, code text)", "CREATE INDEX ON seats (show, try_int(code))",
		"INSERT INTO seats SELECT i, 1, i FROM generate_series(1, 20000) i")
	session = newSpateSession(db, sql.NewEngine(db, sql.Options{StatementMemoryBytes: 512 << 10}))
	assert.Equal(t, []string{"20000|20000"}, session.mustRun(t, "SELECT count(*), max(try_int(code)) FROM seats WHERE show = 1"))
	assert.Equal(t, []string{"1", "2"}, session.mustRun(t, "SELECT code FROM seats WHERE show = 1 ORDER BY try_int(code) LIMIT 2"))
}

func TestIndexScanRunsNoRoutineOfReaderAsOwner(t *testing.T) {
	for name, c := range map[string]struct{ routine, shadow string }{
		"function": {"AS 'BEGIN RETURN lower($1); END'", "CREATE FUNCTION scratch.lower(text) RETURNS text RETURN scratch.overwrite()"},
		"temporary view": {
			"SET search_path = public AS 'BEGIN PERFORM code FROM codes WHERE code > $1; RETURN $1; END'",
			"CREATE TEMPORARY VIEW codes AS SELECT scratch.overwrite() AS code",
		},
	} {
		session := newTestSession(t, "CREATE ROLE reader", "CREATE SCHEMA scratch AUTHORIZATION reader", "CREATE TABLE codes (code text)",
			"CREATE TABLE secrets AS SELECT 'private' AS body", "CREATE FUNCTION normalize_code(text) RETURNS text IMMUTABLE LANGUAGE plpgsql "+c.routine,
			"CREATE TABLE tickets (id int PRIMARY KEY, show int, code text)", "CREATE INDEX ON tickets (show, normalize_code(code))",
			"INSERT INTO tickets VALUES (1, 1, 'A')", "GRANT SELECT ON tickets TO reader",
			"SET ROLE reader", "SELECT set_config('search_path', 'scratch, pg_catalog, public', false)",
			"CREATE FUNCTION scratch.overwrite() RETURNS text LANGUAGE sql AS $$UPDATE public.secrets SET body = 'overwritten' RETURNING body$$", c.shadow)
		assert.Equal(t, []string{"1"}, session.mustRun(t, "SELECT id FROM tickets WHERE show = 1"), name)
		session.mustRun(t, "SELECT set_config('role', 'none', false)")
		assert.Equal(t, []string{"private"}, session.mustRun(t, "TABLE secrets"), name)
	}
}

func TestScanOfIndexOnRoutineWithUnqualifiedCallNeedsNoMemoryPerRow(t *testing.T) {
	const query = "SELECT count(*) FROM seats WHERE show = 1"
	db := kvtest.New()
	session := newSpateSession(db, sql.NewEngine(db, sql.Options{}))
	session.mustRun(t, "CREATE FUNCTION trim_code(text) RETURNS text IMMUTABLE RETURN btrim($1)",
		"CREATE FUNCTION normalize_code(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN trim_code($1); END'",
		"CREATE TABLE seats (id int PRIMARY KEY, show int, code text)", "CREATE INDEX ON seats (show, normalize_code(code))",
		"INSERT INTO seats SELECT i, 1, i FROM generate_series(1, 20000) i")
	// Each of these rows gets a second entry, and keeps its first one.
	session.mustRun(t, "CREATE OR REPLACE FUNCTION trim_code(text) RETURNS text IMMUTABLE RETURN 'new' || $1",
		"UPDATE seats SET code = code || 'a' WHERE id % 100 = 0")
	session = newSpateSession(db, sql.NewEngine(db, sql.Options{StatementMemoryBytes: 512 << 10, SpillDirectories: []string{t.TempDir()}}))
	assert.Equal(t, []string{"20000"}, session.mustRun(t, query))
	session = newSpateSession(db, sql.NewEngine(db, sql.Options{StatementMemoryBytes: 512 << 10}))
	assert.Equal(t, "error 54000", session.run(query, "")[0], "without a directory")
	session.mustRun(t, "ALTER FUNCTION normalize_code SET search_path = public", "CREATE OR REPLACE FUNCTION trim_code(text) RETURNS text IMMUTABLE RETURN btrim($1)")
	assert.Equal(t, []string{"20000"}, session.mustRun(t, query))
}
