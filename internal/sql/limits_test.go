package sql_test

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func measureLiveHeap() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

type rowCallback func() error

func (f rowCallback) AddRow([]types.Value, types.Environment) error { return f() }

// execute runs text in a transaction that rolls back, and calls addRow for each row.
func (c *client) execute(ctx context.Context, t *testing.T, text string, addRow rowCallback) error {
	txn := c.begin()
	defer txn.Rollback()
	statement, err := c.engine.Prepare(txn, &c.session, text, nil)
	require.NoError(t, err, text)
	_, err = c.engine.Execute(ctx, txn, &c.session, statement, sql.Request{Rows: addRow})
	return err
}

func TestRetainedValuesReleaseTheirSources(t *testing.T) {
	c := newClient(t, sql.Options{})
	const titles = " (SELECT g, left(repeat(md5(g::text), 8000), 10) AS title FROM generate_series(1, 400) g OFFSET 0) titles "
	for _, text := range []string{
		"SELECT title FROM" + titles + "ORDER BY title",
		"SELECT pair FROM (SELECT ROW(ARRAY[title], g) AS pair FROM" + titles + "OFFSET 0) pairs ORDER BY pair",
		"SELECT title, rank() OVER () FROM" + titles,
		"SELECT array_agg(title) FROM" + titles,
		"SELECT max(title) FROM" + titles + "GROUP BY g",
	} {
		initialBytes, retainedBytes := measureLiveHeap(), int64(0)
		require.ErrorIs(t, c.execute(t.Context(), t, text, func() error {
			retainedBytes = measureLiveHeap() - initialBytes
			return assert.AnError
		}), assert.AnError)
		assert.Less(t, retainedBytes, int64(32<<20), text)
	}
}

func TestAggregateStatesCountAsStatementMemory(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 1 << 20})
	for _, aggregate := range []string{
		"max(repeat('x', 30000 + g))", "min(ARRAY[repeat('x', 30000 + g)])", "any_value(repeat('x', 30000 + g))", "sum(1e10000 + g)", "var_pop(1e10000 + g)",
	} {
		text := "SELECT " + aggregate + " IS NULL FROM generate_series(1, 400) g"
		requireCode(t, sqlerr.ProgramLimitExceeded, c.run(text+" GROUP BY g"), text)
		assert.Equal(t, []string{"f"}, c.mustRun(t, text), "one group holds one value")
	}
}

func TestRunningSumKeepsEachRowOnce(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 1 << 20})
	assert.Equal(t, []string{"50005000"}, c.mustRun(t, "SELECT max(s) FROM (SELECT sum(g) OVER (ORDER BY g) s FROM generate_series(1, 10000) g) sums"))
}

func TestPatternMemoryIsBounded(t *testing.T) {
	c := newClient(t, sql.Options{})
	initialBytes := measureLiveHeap()
	for index := range 30 {
		c.mustRun(t, fmt.Sprintf("SELECT 'abc' ~ (repeat('[a-z]{1,255}', 170) || %d)", index))
	}
	for index := range 30 {
		assert.Equal(t, []string{"f"}, c.mustRun(t, fmt.Sprintf(`SELECT 'é' ~ '^\w{255}\w{255}\w{255}\w{%d}$'`, 180+index)))
	}
	assert.Equal(t, []string{"t"}, c.mustRun(t, `SELECT 'café.fr' ~ '^(\w{1,63}\.){1,10}\w{2,63}$'`))
	assert.Less(t, measureLiveHeap()-initialBytes, int64(2*types.GetMaxValueSize()))
	for _, text := range []string{
		`SELECT 'abc' ~ repeat('\w{255}', 3000)`,
		"SELECT regexp_match('abc', repeat('(a?)', 10000))",
		"SELECT count(*) FROM regexp_matches(repeat('a', 30000), repeat('()', 400) || 'a', 'g')",
	} {
		requireCode(t, sqlerr.ProgramLimitExceeded, c.run(text), text)
	}
}

// expiringContext is canceled by the call of Err that exhausts remainingCount.
type expiringContext struct {
	context.Context
	remainingCount atomic.Int64
}

func newExpiringContext(t *testing.T, checkCount int64) *expiringContext {
	ctx := &expiringContext{Context: t.Context()}
	ctx.remainingCount.Store(checkCount)
	return ctx
}

func (c *expiringContext) Err() error {
	if c.remainingCount.Add(-1) < 0 {
		return context.Canceled
	}
	return nil
}

func TestCancellationEndsSort(t *testing.T) {
	c := newClient(t, sql.Options{})
	for _, text := range []string{
		"SELECT g FROM generate_series(1, 5000) g ORDER BY md5(g::text)",
		"SELECT rank() OVER (ORDER BY md5(g::text)) FROM generate_series(1, 5000) g",
		"SELECT array_agg(g ORDER BY md5(g::text)) FROM generate_series(1, 5000) g",
	} {
		// Reading the input takes fewer than 10 checks per row, and sorting it about 13.
		err := c.execute(newExpiringContext(t, 50_000), t, text, func() error { return assert.AnError })
		assert.ErrorIs(t, err, context.Canceled, text)
	}
}

func TestCancellationEndsParse(t *testing.T) {
	c := newClient(t, sql.Options{})
	txn := c.begin()
	defer txn.Rollback()
	// A completed parse would report the syntax error.
	text := strings.Repeat("SELECT;", 10_000) + ")"
	_, err := c.engine.PrepareContext(newExpiringContext(t, 0), txn, &c.session, text, nil)
	assert.ErrorIs(t, err, context.Canceled)
}

func TestCancellationEndsCompilation(t *testing.T) {
	values := "VALUES (0)" + strings.Repeat(", (0)", 2000)
	c := newClient(t, sql.Options{}, "CREATE VIEW numbers AS "+values, "CREATE VIEW long_text AS SELECT '"+strings.Repeat("a", 40_000)+"'")
	txn := c.begin()
	defer txn.Rollback()
	for _, text := range []string{values, "TABLE numbers", "SELECT * FROM numbers WHERE column1 = 1", "TABLE long_text"} {
		_, err := c.engine.PrepareContext(newExpiringContext(t, 0), txn, &c.session, text, nil)
		assert.ErrorIs(t, err, context.Canceled, text[:13])
		assert.Nil(t, c.runIn(txn, text).err, "the cancellation must not be cached")
	}
	_, err := c.engine.PrepareContext(newExpiringContext(t, 0), txn, &c.session, "SELECT * FROM numbers WHERE column1 = 3", nil)
	assert.NoError(t, err, "the statement must share the template of the earlier one")
}

func TestCancellationEndsCompilationWithinStatement(t *testing.T) {
	const checkCount = 10 // Without the compilation, each statement makes fewer.
	empty := "SELECT 1 FROM (VALUES (0)" + strings.Repeat(", (0)", 20_000) + ") v LIMIT 0"
	c := newClient(t, sql.Options{}, "SELECT set_config('check_function_bodies', 'off', false)", "CREATE FUNCTION find_number() RETURNS int LANGUAGE sql AS '"+empty+"'")
	for _, text := range []string{"SELECT find_number()", "CREATE VIEW numbers AS " + empty} {
		assert.ErrorIs(t, c.execute(newExpiringContext(t, checkCount), t, text, func() error { return nil }), context.Canceled, text[:20])
	}
	assert.Equal(t, []string{"t"}, c.mustRun(t, "SELECT find_number() IS NULL"))
}

func TestCancellationEndsOneCall(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE EXTENSION pg_trgm")
	const array = "array_fill(repeat('a', 10000), ARRAY[1000])"
	for _, call := range []string{
		"array_sort(" + array + ")", array + " @> " + array, array + " && " + array, "array_remove(" + array + ", 'b')", "array_position(" + array + ", 'b')",
		"regexp_count(repeat('a', 10000), 'a')", "similarity(repeat('ab ', 2000000), 'a')",
	} {
		err := c.execute(newExpiringContext(t, 100), t, "SELECT "+call, func() error { return assert.AnError })
		assert.ErrorIs(t, err, context.Canceled, call)
	}
}

// Each of these would take minutes with a search of one argument for each part of the other.
func TestCallsOnTwoLargeArgumentsFinish(t *testing.T) {
	c := newClient(t, sql.Options{})
	const keys = " FROM (SELECT jsonb_object_agg(g, 1) AS document, array_agg(g::text) AS present, array_agg('-' || g) AS absent FROM generate_series(1, 150000) g) s"
	for text, expected := range map[string]string{
		"SELECT length(ltrim(repeat('a', 2000000)::bytea, (repeat('b', 2000000) || 'a')::bytea))": "0",
		"SELECT length(btrim(repeat('é', 4000000), repeat('b', 4000000) || 'é'))":                 "0",
		"SELECT document - present, document ?& present, document ?| absent" + keys:               "{}|t|f",
	} {
		assert.Equal(t, []string{expected}, c.mustRun(t, text))
	}
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run("SELECT to_char(now(), repeat('YYYY ', 100000))"), "long template")
}

func TestCatalogSizeIsLimited(t *testing.T) {
	createFunction := func(c *client, index int) outcome {
		return c.run(fmt.Sprintf("CREATE FUNCTION f%d() RETURNS int LANGUAGE sql AS 'SELECT 1 /*%s*/'", index, strings.Repeat("x", 400_000)))
	}
	small := newClient(t, sql.Options{StatementMemoryBytes: 1 << 20})
	require.Nil(t, createFunction(small, 1).err)
	require.Nil(t, createFunction(small, 2).err)
	requireCode(t, sqlerr.ProgramLimitExceeded, createFunction(small, 3), "third function")

	large := openClient(t, small.db, sql.Options{})
	require.Nil(t, createFunction(large, 3).err)
	require.Nil(t, createFunction(large, 4).err)
	assert.Equal(t, []string{"1"}, small.mustRun(t, "SELECT f4()"))
	small.mustRun(t, "DROP FUNCTION f4")
}

func TestReferentialActionsCountAsStatementMemory(t *testing.T) {
	for _, action := range []string{"CASCADE", "NO ACTION"} {
		c := newClient(t, sql.Options{StatementMemoryBytes: 384 << 10},
			"CREATE TABLE orders (id int PRIMARY KEY)", "INSERT INTO orders SELECT generate_series(1, 30000)",
			"CREATE TABLE items (order_id int REFERENCES orders ON DELETE "+action+")")
		requireCode(t, sqlerr.ProgramLimitExceeded, c.run("WITH added AS (INSERT INTO orders VALUES (0)) DELETE FROM orders"), action)
		assert.Equal(t, "DELETE 10000", c.run("DELETE FROM orders WHERE id <= 10000").tag)
		assert.Equal(t, "INSERT 0 20000", c.run("INSERT INTO items SELECT id FROM orders").tag, "satisfied checks are not kept")
	}
}

func TestRowSizeIsCheckedPerValue(t *testing.T) {
	c := newClient(t, sql.Options{})
	txn := c.begin()
	defer txn.Rollback()
	statement, err := c.engine.Prepare(txn, &c.session, "COPY (SELECT x, x, x, x, x, x FROM repeat('x', 60000000) x) TO STDOUT (FORMAT binary)", nil)
	require.NoError(t, err)
	_, err = c.engine.Execute(c.ctx, txn, &c.session, statement, sql.Request{CopyOutput: io.Discard})
	assert.Equal(t, sqlerr.ProgramLimitExceeded, sqlerr.GetCode(err))
}

func TestCancellationEndsOneRow(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE DOMAIN d0 AS int")
	for index := range 10 {
		c.mustRun(t, fmt.Sprintf("CREATE DOMAIN d%d AS d%d CHECK (VALUE::d%[2]d IS NOT NULL)", index+1, index))
	}
	for _, text := range []string{"SELECT 0" + strings.Repeat(" + length(md5(body))", 100) + " FROM repeat('x', 5000) body", "SELECT 1::d10"} {
		assert.ErrorIs(t, c.execute(newExpiringContext(t, 50), t, text, func() error { return assert.AnError }), context.Canceled, text)
	}
}

func TestEveryResultIsLimited(t *testing.T) {
	c := newClient(t, sql.Options{})
	const loop = "DO $$ DECLARE items text[]; item text := repeat('x', 10000000); BEGIN FOR i IN 1..8 LOOP %s; END LOOP; END $$"
	for _, text := range []string{
		fmt.Sprintf(loop, "items := items || item"),
		fmt.Sprintf(loop, "items := ARRAY[item] || items"),
		fmt.Sprintf(loop, "items[i] := item"),
		"SELECT cardinality(array_fill(repeat('x', 1000000), ARRAY[100]))",
		"SELECT cardinality(array_fill('x'::text, ARRAY[100])::char(1000000)[])",
		"SELECT cardinality(ARRAY[a, a, a]) FROM array_fill(repeat('x', 1000000), ARRAY[30]) a",
		"DO $$ DECLARE x text := repeat('x', 30000000); BEGIN RAISE NOTICE '% % %', x, x, x; END $$",
		"SELECT octet_length(quote_literal(repeat(chr(39), 40000000)))",
	} {
		requireCode(t, sqlerr.ProgramLimitExceeded, c.run(text), text)
	}
}

func TestRecordNestingIsLimited(t *testing.T) {
	c := newClient(t, sql.Options{})
	// CASE gives its branches a type without fields.
	const loop, hidden = "DO $$ DECLARE item record := ROW(1); BEGIN FOR i IN 1..%d LOOP %s; END LOOP; END $$", "CASE WHEN i > 0 THEN item ELSE ROW(1, 2, 3) END"
	for text, code := range map[string]sqlerr.Code{
		fmt.Sprintf(loop, 5000, "item := ROW("+hidden+")"):                                                                          sqlerr.StatementTooComplex,
		fmt.Sprintf(loop, 5000, "SELECT "+hidden+" AS f1 INTO item"):                                                                sqlerr.StatementTooComplex,
		fmt.Sprintf(loop, 60, "item := ROW("+hidden+", "+hidden+")"):                                                                sqlerr.ProgramLimitExceeded,
		"SELECT 1 FROM " + strings.Repeat("(SELECT s AS x, s AS y FROM ", 20) + "(SELECT 1) s" + strings.Repeat(" OFFSET 0) s", 20): sqlerr.StatementTooComplex,
	} {
		requireCode(t, code, c.run(text), text)
	}
}

func TestStackDepthIsLimited(t *testing.T) {
	body := "SELECT CASE WHEN n = 0 THEN 0 ELSE " + strings.Repeat("(SELECT max(", 200) + "deep(n - 1)" + strings.Repeat(" + id) FROM t)", 200) + " END"
	c := newClient(t, sql.Options{StatementMemoryBytes: 10 << 20},
		"CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)",
		"CREATE FUNCTION deep(n int) RETURNS int LANGUAGE sql AS '"+body+"'",
		"CREATE FUNCTION shallow(n int) RETURNS int LANGUAGE sql AS 'SELECT CASE WHEN n = 0 THEN 0 ELSE shallow(n - 1) + 1 END'",
		"CREATE DOMAIN quantity AS int", "ALTER DOMAIN quantity ADD CHECK (VALUE::quantity > 0)",
	)
	assert.Equal(t, []string{"999|1000"}, c.mustRun(t, "SELECT shallow(999), deep(5)"))
	for _, text := range []string{"SELECT deep(200)", "SELECT 1::quantity"} {
		requireCode(t, sqlerr.StatementTooComplex, c.run(text), text)
	}
}

func TestSplitRejectsOversizedKey(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE shows (name text PRIMARY KEY)")
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run("SELECT spate_split('shows', repeat('x', 5000))"), "a key over 4 KiB")
}

func TestDeepSubqueriesAndCallsRun(t *testing.T) {
	c := newClient(t, sql.Options{})
	for _, template := range []string{"((SELECT _) || '')", "substring(_, 1)", "substring(_ FROM 1)", "overlay(_ PLACING 'a' FROM 1)"} {
		prefix, suffix, _ := strings.Cut(template, "_")
		query := "SELECT " + strings.Repeat(prefix, 200) + "'a'" + strings.Repeat(suffix, 200) + " AS letter"
		assert.Equal(t, []string{"a"}, c.mustRun(t, query), template)
		c.mustRun(t, "CREATE OR REPLACE VIEW letters AS "+query)
		assert.Equal(t, []string{"a"}, c.mustRun(t, "TABLE letters"), template)
	}
}
