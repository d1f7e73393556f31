package sql_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

// These tests are expected to fail: each passes while its bug shows.

// assertKnownDifference checks the outcome of the last of statements: its only row, or its SQLSTATE.
func assertKnownDifference(t *testing.T, symptom, expectedOfPostgres string, statements ...string) {
	assertOutcome := func(t *testing.T, db database, expected string) {
		var result outcome
		for _, statement := range statements {
			assert.Nil(t, result.err, "before %s", statement)
			result = db.run(statement)
		}
		if result.err != nil {
			result.rows = []string{result.err.Code}
		}
		assert.Equal(t, []string{expected}, result.rows)
	}
	assertOutcome(t, newClient(t, sql.Options{}), symptom)
	t.Run("postgres", func(t *testing.T) { assertOutcome(t, connectPostgres(t), expectedOfPostgres) })
}

// listRestoredIndexes adds fields to the stored definition of an index on key, and returns indisvalid after the cleanup of a restore.
func listRestoredIndexes(t *testing.T, key, fields string) []string {
	c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int)", "CREATE UNIQUE INDEX unfinished ON seats "+key)
	txn := c.begin()
	require.NoError(t, txn.LockCatalog(t.Context()))
	for id, data := range txn.GetCatalog().Objects {
		require.NoError(t, txn.WriteCatalog(t.Context(), id, bytes.ReplaceAll(data, []byte(`"Name":"unfinished"`), []byte(fields+`"Name":"unfinished"`))))
	}
	version, err := catalog.Decode(txn.GetCatalog(), nil)
	require.NoError(t, err)
	require.NoError(t, txn.Commit(t.Context(), kv.RequestRecord{}))
	for _, index := range catalog.List[*catalog.Index](version) {
		require.NoError(t, c.engine.DropUnfinishedIndex(t.Context(), catalog.DatabaseOID, index.OID))
	}
	return c.mustRun(t, "SELECT indisvalid FROM pg_index WHERE indrelid = 'seats'::regclass")
}

// Releases before 0.4.0 store no IsBuilding.
func TestUnfinishedColumnIndexOfOldBackupIsDropped(t *testing.T) {
	assert.Empty(t, listRestoredIndexes(t, "(id)", `"WriteOnly":true,`))
	assert.Equal(t, []string{"t"}, listRestoredIndexes(t, "(id)", ""))
}

// See journal/bugs/backup-and-replication/restore-keeps-unfinished-index.md.
func TestKnownBugUnfinishedIndexOfOldBackupIsKept(t *testing.T) {
	for _, key := range []string{"(abs(id))", "(id) WHERE id > 0"} {
		assert.Equal(t, []string{"f"}, listRestoredIndexes(t, key, `"WriteOnly":true,`))
		assert.Empty(t, listRestoredIndexes(t, key, `"WriteOnly":true,"IsBuilding":true,`))
	}
}

// See journal/bugs/resource-limits/rewrite-of-own-rows-exceeds-memory.md.
func TestKnownBugRewriteOfOwnRowsExceedsTransactionMemory(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		c := openClient(t, cluster.PickNode().Engine, sql.Options{})
		c.mustRun(t, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
		result := c.run("DO $$BEGIN INSERT INTO documents SELECT generate_series(1, 600); UPDATE documents SET body = repeat('x', 10000); END$$")
		requireCode(t, "54000", result, "6 MB in a transaction of at most 4 MiB")
		assert.Contains(t, result.err.Message, "the size of a transaction")
	})
}

// See journal/bugs/types/interval-text-index-returns-deleted-row.md.
func TestKnownBugOldArrayCastIsDumpedButNotRestored(t *testing.T) {
	const create = "CREATE TABLE %s (tags text[], placeholder text, label text GENERATED ALWAYS AS (%s) STORED)"
	c := newClient(t, sql.Options{}, fmt.Sprintf(create, "shows", "placeholder::text"))
	storeAsOldDefinitions(t, c, "placeholder::", "tags::")
	assert.Equal(t, []string{"{a}"}, c.mustRun(t, "INSERT INTO shows VALUES ('{a}') RETURNING label"))
	dumped := c.mustRun(t, "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'shows'::regclass")[0]
	requireCode(t, "42P17", c.run(fmt.Sprintf(create, "restored", dumped)), dumped)
}

// See journal/bugs/queries/rename-under-loop-gives-55006.md.
func TestKnownBugTableCanBeChangedOnceLoopHasReadItsRows(t *testing.T) {
	assertKnownDifference(t, "0", "55006", "CREATE TABLE seats AS SELECT 1 AS id", `CREATE FUNCTION empty_seats() RETURNS int LANGUAGE plpgsql AS $$
		DECLARE r record; BEGIN FOR r IN TABLE seats LOOP TRUNCATE seats; END LOOP; RETURN count(*) FROM seats; END $$`, "SELECT empty_seats()")
}

// See journal/bugs/queries/ungrouped-column-of-subquery-is-accepted.md.
func TestKnownBugQuotedBodyKeepsWeakerRulesOfGrouping(t *testing.T) {
	assertKnownDifference(t, "9", "42803",
		"CREATE FUNCTION add_count() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n + count(*) FROM (SELECT 8 AS n) s; END'", "SELECT add_count()")
}

// countCancellationChecks returns how often the execution of text checks its context.
func countCancellationChecks(t *testing.T, c *client, text string) int64 {
	ctx := newExpiringContext(t, math.MaxInt64)
	require.NoError(t, c.execute(ctx, t, text, func() error { return nil }))
	return math.MaxInt64 - ctx.remainingCount.Load()
}

// The checks do not increase with the argument, as those of regexp_count do. See journal/bugs/resource-limits/parse-ignores-cancellation.md.
func TestKnownBugLinearBuiltinCallIgnoresCancellation(t *testing.T) {
	c := newClient(t, sql.Options{})
	countChecks := func(call string, length int) int64 {
		return countCancellationChecks(t, c, fmt.Sprintf("SELECT %s FROM repeat('a', %d) body", call, length))
	}
	require.Greater(t, countChecks("regexp_count(body, 'a')", 2000), countChecks("regexp_count(body, 'a')", 1000))
	for _, call := range []string{"md5(body)", "translate(body, 'a', 'b')"} {
		assert.Equal(t, countChecks(call, 1<<20), countChecks(call, 8<<20), call)
	}
}

// The checks do not increase with the definition. See journal/bugs/resource-limits/parse-ignores-cancellation.md.
func TestKnownBugPrintingOfDefinitionIgnoresCancellation(t *testing.T) {
	countChecks := func(elementCount int) int64 {
		const query = "SELECT length(pg_get_constraintdef(oid)) FROM pg_constraint WHERE conname = 'seats_id_check'"
		c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int CHECK (id IN (0"+strings.Repeat(", 0", elementCount)+")))")
		require.Equal(t, []string{"t"}, c.mustRun(t, fmt.Sprintf("SELECT (%s) > %d", query, 3*elementCount)))
		return countCancellationChecks(t, c, query)
	}
	assert.Equal(t, countChecks(10), countChecks(4000))
}

// The loop has not fetched all rows when its body first runs. See journal/bugs/queries/rename-under-loop-gives-55006.md.
func TestKnownBugRunningLoopRefusesChangesOfDomainsAndRoutines(t *testing.T) {
	for _, change := range []string{
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0)", "DROP FUNCTION negate CASCADE",
		"CREATE OR REPLACE FUNCTION negate(int) RETURNS int IMMUTABLE RETURN 0 - $1",
	} {
		t.Run(change, func(t *testing.T) {
			assertKnownDifference(t, "55006", "1", "CREATE DOMAIN amount AS int", "CREATE FUNCTION negate(int) RETURNS int IMMUTABLE RETURN -$1",
				"CREATE TABLE seats AS SELECT id, 1::amount AS price FROM generate_series(1, 2000) id", "CREATE INDEX ON seats (negate(id))",
				`CREATE FUNCTION change_schema() RETURNS int LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN
				FOR r IN SELECT concat(id) FROM seats LOOP `+change+"; RETURN 1; END LOOP; END $$", "SELECT change_schema()")
		})
	}
}
