package sql_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func requireCode(t *testing.T, code sqlerr.Code, result outcome, text string) {
	t.Helper()
	require.NotNil(t, result.err, "%.100s", text)
	assert.Equal(t, code, result.err.Code, "%.100s: %v", text, result.err)
}

func TestPrepareCachesUntilSchemaChanges(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (a int)")
	prepare := func(parameterOIDs ...types.OID) *sql.Statement {
		txn := c.begin()
		defer txn.Rollback()
		statement, err := c.engine.Prepare(txn, &c.session, "SELECT * FROM t WHERE a = $1", parameterOIDs)
		require.NoError(t, err)
		return statement
	}
	first := prepare()
	assert.Same(t, first, prepare())
	assert.True(t, prepare(types.Int8.OID).ParameterTypes[0].Is(types.Int8))

	txn := c.begin()
	require.Nil(t, c.runIn(txn, "ALTER TABLE t ADD b text").err)
	assert.Equal(t, "a integer, b text <- integer", c.runIn(txn, "SELECT * FROM t WHERE a = $1", "1").header)
	txn.Rollback()
	assert.Len(t, prepare().Columns, 1)
	c.mustRun(t, "ALTER TABLE t ADD b text")
	assert.Len(t, prepare().Columns, 2)
}

func TestCachedLiteralFollowsTimeZone(t *testing.T) {
	c := newClient(t, sql.Options{})
	const text = "SELECT extract(epoch FROM timestamptz '1970-01-01 00:00')::int"
	assert.Equal(t, []string{"0"}, c.mustRun(t, text))
	c.mustRun(t, "SELECT set_config('timezone', 'Asia/Tokyo', false)")
	assert.Equal(t, []string{"-32400"}, c.mustRun(t, text))
}

func TestLargeStatementsDoNotSeeTheirOwnWrites(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (id int PRIMARY KEY, n int)", "CREATE INDEX ON t (n)",
		"INSERT INTO t SELECT g, g FROM generate_series(1, 5000) g")
	for _, step := range [][2]string{
		{"INSERT INTO t SELECT id + 5000, n + 5000 FROM t", "INSERT 0 5000"},
		{"UPDATE t SET n = n + 20000 WHERE n > 0", "UPDATE 10000"},
		{"UPDATE t SET id = id + 20000 WHERE id IN (SELECT generate_series(1, 30000))", "UPDATE 10000"},
	} {
		assert.Equal(t, step[1], c.run(step[0]).tag, step[0])
	}
	assert.Equal(t, []string{"10000"}, c.mustRun(t, "SELECT count(*) FROM t WHERE id = n AND n > 20000"))
}

func TestMemoryLimit(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 1 << 20},
		"CREATE FUNCTION many() RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, 100000)'")
	const rows = " FROM generate_series(1, 100000) g"
	for _, text := range []string{
		"SELECT g" + rows + " ORDER BY -g",
		"SELECT DISTINCT g" + rows,
		"SELECT count(*)" + rows + " GROUP BY g",
		"SELECT array_agg(g)" + rows,
		"SELECT g, rank() OVER ()" + rows,
		"SELECT count(*)" + rows + " JOIN generate_series(1, 100000) h ON g = h",
		"SELECT 0 IN (SELECT g" + rows + ")",
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r) SELECT count(*) FROM r",
		"SELECT count(*) FROM many()",
	} {
		requireCode(t, sqlerr.ProgramLimitExceeded, c.run(text), text)
	}
	assert.Equal(t, []string{"100000"}, c.mustRun(t, "SELECT g"+rows+" ORDER BY -g LIMIT 1"))
	assert.Equal(t, []string{"100000"}, c.mustRun(t, "SELECT count((SELECT h FROM generate_series(g, g + 1) h ORDER BY h LIMIT 1))"+rows))
}

func TestCancellationEndsEveryLoop(t *testing.T) {
	c := newClient(t, sql.Options{},
		"CREATE FUNCTION branch(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n = 0 THEN 1 ELSE branch(n - 1) * branch(n - 1) END'")
	ctx, cancel := context.WithCancel(t.Context())
	txn := c.begin()
	defer txn.Rollback()
	c.ctx = ctx
	cancel()
	for _, text := range []string{
		"SELECT count(*) FROM generate_series(1, 1e15::bigint)",
		"SELECT generate_series(1, 1e15::bigint) OFFSET 1e15",
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n FROM r) SELECT count(*) FROM r",
		"SELECT branch(100)",
		"DO 'BEGIN LOOP END LOOP; END'",
	} {
		requireCode(t, sqlerr.QueryCanceled, c.runIn(txn, text), text)
	}
}

func TestComplexityLimits(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (a int)", "CREATE INDEX ON t (a)")
	doubling := "WITH w0 AS (TABLE t)"
	for index := range 40 {
		doubling += fmt.Sprintf(", w%d AS (SELECT x.a FROM w%d x, w%[2]d y)", index+1, index)
	}
	for _, text := range []string{
		"SELECT " + strings.Repeat("1+", 1500) + "1",
		"SELECT 1" + strings.Repeat(" UNION SELECT 1", 1500),
		"SELECT " + strings.Repeat("(", 40) + "a IS NULL" + strings.Repeat(" BETWEEN false AND true)", 40) + " FROM t",
		doubling + " TABLE w40",
		"SELECT FROM t WHERE true" + strings.Repeat(" AND a IN (1, 2)", 20000),
	} {
		requireCode(t, sqlerr.StatementTooComplex, c.run(text), text)
	}
	assert.Equal(t, []string{"1099511627776"}, c.mustRun(t, "SELECT "+strings.Repeat("a + a AS a FROM (SELECT ", 40)+"a FROM (VALUES (1::bigint)) v (a)"+strings.Repeat(") s", 40)))
	assert.Equal(t, "INSERT 0 20000", c.run("INSERT INTO t VALUES (0)"+strings.Repeat(", (1)", 19999)).tag)
	assert.Equal(t, []string{"1"}, c.mustRun(t, "SELECT count(*) FROM t WHERE a IN (0"+strings.Repeat(", 2", 20000)+")"))
}

func TestReadOnlyTransaction(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (a serial)", "CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS 'DELETE FROM t'")
	c.session.ReadOnly = true
	for _, text := range []string{
		"INSERT INTO t VALUES (1)", "WITH d AS (DELETE FROM t) SELECT", "SELECT FROM t FOR UPDATE", "SELECT clear()",
		"SELECT nextval('t_a_seq')", "DROP TABLE t", "COPY t FROM STDIN", "EXPLAIN ANALYZE DELETE FROM t",
	} {
		requireCode(t, sqlerr.ReadOnlySQLTransaction, c.run(text), text)
	}
	c.mustRun(t, "EXPLAIN DELETE FROM t")
}

func TestUnsupportedConstructsAreRefused(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (a int, b text)", "CREATE VIEW v AS TABLE t")
	for _, text := range []string{
		"SELECT a FROM t GROUP BY ROLLUP (a)",
		"SELECT FROM t TABLESAMPLE SYSTEM (1)",
		"SELECT ctid FROM t",
		`SELECT b COLLATE "en_US" FROM t`,
		"SELECT rank(1) WITHIN GROUP (ORDER BY a) FROM t",
		"SELECT sum(a) OVER (ORDER BY a RANGE 1 PRECEDING) FROM t",
		"SELECT sum(a) OVER (ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM t",
		"SELECT (SELECT max(t.a)) FROM t",
		"SELECT FROM (SELECT a FROM t LIMIT 1) s FOR UPDATE",
		"SELECT FROM ROWS FROM (json_to_record('{}') AS (a int))",
		"SELECT b IS JSON FROM t",
		"SELECT b IS JSON IS TRUE FROM t",
		"SELECT b IS NOT JSON OBJECT WITH UNIQUE KEYS ISNULL FROM t",
		"SELECT b IS NFC NORMALIZED IS TRUE FROM t",
		"WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n FROM r) CYCLE n SET c USING p TABLE r",
		"UPDATE v SET a = 1",
		"DELETE FROM t WHERE CURRENT OF c",
		"DELETE FROM t RETURNING WITH (OLD AS o) o.a",
		"EXPLAIN (FORMAT json) TABLE t",
		"LISTEN channel",
	} {
		requireCode(t, sqlerr.FeatureNotSupported, c.run(text), text)
	}
}

func TestErrorPositionCountsCharacters(t *testing.T) {
	assert.Equal(t, 13, newClient(t, sql.Options{}).run("SELECT 'é', missing").err.Position)
}

func TestLongSearchesAreCancellable(t *testing.T) {
	for _, text := range []string{
		"SELECT repeat('a', 4000000) LIKE '%' || repeat('a', 1000000) || 'b'",
		"SELECT repeat('a', 3000000) ~ (repeat('a?', 3000) || 'b')",
		"SELECT regexp_count(repeat('a', 3000000), repeat('a?', 3000) || 'b')",
		"SELECT a @> a FROM (SELECT ('[' || repeat('0,', 200000) || repeat('1,', 200000) || '1]')::jsonb) s (a)",
	} {
		c := newClient(t, sql.Options{})
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		c.ctx = ctx
		requireCode(t, sqlerr.QueryCanceled, c.run(text), text)
		cancel()
	}
}

func TestOversizedValuesAreLimitErrors(t *testing.T) {
	for _, text := range []string{
		"SELECT length(" + strings.Repeat("ROW(", 30) + `'"'` + strings.Repeat(")", 30) + "::text)",
		"SELECT ('[' || repeat('1,', 2000000) || '1]')::jsonb -> 0",
	} {
		requireCode(t, sqlerr.ProgramLimitExceeded, newClient(t, sql.Options{}).run(text), text)
	}
}

func TestMissingFunctionsOfPostgresAreUnsupported(t *testing.T) {
	c := newClient(t, sql.Options{})
	for _, call := range []string{"int4pl(1, 2)", "pg_stat_get_numscans(1)", "length('a'::bytea, 'UTF8')", "uuidv7(interval '1 day')"} {
		requireCode(t, sqlerr.FeatureNotSupported, c.run("SELECT "+call), call)
	}
	for _, call := range []string{"no_such_function(1)", "length(1)", "length(1, 2)", "sum('a'::text)"} {
		requireCode(t, sqlerr.UndefinedFunction, c.run("SELECT "+call), call)
	}
}

func TestViewOfRowTypeRefusesNewColumns(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE t (a int)", "CREATE FUNCTION f() RETURNS SETOF t LANGUAGE sql AS 'TABLE t'",
		"CREATE VIEW v AS SELECT * FROM f(), (SELECT 1 AS b) s")
	for _, text := range []string{"ALTER TABLE t ADD c int", "ALTER TABLE t RENAME a TO c"} {
		requireCode(t, sqlerr.FeatureNotSupported, c.run(text), text)
	}
}
