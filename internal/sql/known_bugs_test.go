package sql_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/sim"
	"spate/internal/sql"
	"spate/internal/sql/catalog"
)

// These tests are expected to fail: each passes while its bug shows. See journal/bugs/queries/remaining-sql-differences.md.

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

func TestKnownBugBeforeTriggerPrecedesDomainCheckOfNull(t *testing.T) {
	assertKnownDifference(t, "1", "23502", "CREATE DOMAIN amount AS int NOT NULL", "CREATE TABLE seats (price amount)",
		"CREATE FUNCTION set_price() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.price = 1; RETURN NEW; END'",
		"CREATE TRIGGER set_price BEFORE INSERT ON seats FOR EACH ROW EXECUTE FUNCTION set_price()", "INSERT INTO seats VALUES (NULL) RETURNING price")
}

func TestKnownBugStoredValueFailsUnvalidatedDomainCheck(t *testing.T) {
	assertKnownDifference(t, "23514", "-1",
		"CREATE DOMAIN amount AS int", "CREATE TABLE seats (price amount)", "INSERT INTO seats VALUES (-1)",
		"ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID",
		"CREATE FUNCTION get_price(amount) RETURNS amount RETURN $1", "SELECT get_price(price) FROM seats")
}

func TestKnownBugWholeRowOfGroupedColumnsIsAccepted(t *testing.T) {
	assertKnownDifference(t, "(1)", "42803", "CREATE TABLE seats AS SELECT 1 AS id", "SELECT seats FROM seats GROUP BY id")
}

func TestKnownBugVolatileOutputIsNotCalledAfterLastRowOfSet(t *testing.T) {
	assertKnownDifference(t, "2", "3", "CREATE SEQUENCE numbers", "SELECT nextval('numbers'), generate_series(1, 1)", "SELECT nextval('numbers')")
}

// The result of PostgreSQL depends on its join method. Spate's is that of a hash join.
func TestKnownBugLockReturnsRowChangedByEnclosingUpdate(t *testing.T) {
	statements := []string{
		"CREATE TABLE seats (id int PRIMARY KEY, price int)", "INSERT INTO seats SELECT generate_series(1, 1000), 0", "ANALYZE seats",
		"UPDATE seats SET price = 1 FROM (SELECT * FROM seats WHERE id <= 2 FOR UPDATE) previous WHERE seats.id = previous.id + 1",
		"SELECT sum(price) FROM seats",
	}
	assertKnownDifference(t, "2", "1", statements...)
	assertKnownDifference(t, "2", "2", append([]string{"SELECT set_config('enable_nestloop', 'off', false)"}, statements...)...)
}

// See journal/bugs/resource-limits/parse-ignores-cancellation.md.
func TestKnownBugCancellationDoesNotEndRewriteOfView(t *testing.T) {
	countChecks := func(rowCount int) int64 {
		c := newClient(t, sql.Options{}, "CREATE TABLE seats (id int)", "CREATE VIEW numbers AS TABLE seats UNION VALUES (0)"+strings.Repeat(", (0)", rowCount))
		ctx := newExpiringContext(t, 1000)
		assert.NoError(t, c.execute(ctx, t, "ALTER TABLE seats RENAME TO chairs", func() error { return nil }))
		return 1000 - ctx.remainingCount.Load()
	}
	assert.Equal(t, countChecks(1), countChecks(3000))
}

func TestKnownBugLaterCascadeRepairsInvalidDefault(t *testing.T) {
	assertKnownDifference(t, "2", "23503", "CREATE TABLE teams (id int PRIMARY KEY)", "INSERT INTO teams VALUES (1), (2)",
		"CREATE TABLE players (team int DEFAULT 2 REFERENCES teams ON UPDATE SET DEFAULT REFERENCES teams ON UPDATE CASCADE)", "INSERT INTO players VALUES (1)",
		"WITH u AS (UPDATE teams SET id = id - 1 RETURNING id) SELECT count(*) FROM u")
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

// See journal/bugs/resource-limits/delete-of-referenced-rows-exceeds-memory.md.
func TestKnownBugWritesOfAfterTriggersExceedTransactionMemory(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		c := openClient(t, cluster.PickNode().Engine, sql.Options{})
		c.mustRun(t, "CREATE TABLE orders AS SELECT generate_series(1, 600) AS id")
		c.mustRun(t, "CREATE TABLE audit (body text)")
		c.mustRun(t, "CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (repeat('x', 10000)); RETURN old; END$$")
		c.mustRun(t, "CREATE TRIGGER audit AFTER DELETE ON orders FOR EACH ROW EXECUTE FUNCTION audit_row()")
		result := c.run("DELETE FROM orders")
		requireCode(t, "54000", result, "6 MB in a transaction of at most 4 MiB")
		assert.Contains(t, result.err.Message, "the size of a transaction")
	})
}

func TestKnownBugSelectedStableSortKeyIsCalledTwice(t *testing.T) {
	for _, lockingClause := range []string{"", " FOR UPDATE"} {
		assertKnownDifference(t, "2", "1", "CREATE TABLE seats AS SELECT 1 AS id", "CREATE SEQUENCE calls",
			"CREATE FUNCTION count_call(int) RETURNS bigint STABLE LANGUAGE plpgsql AS $$BEGIN RETURN nextval('calls'); END$$",
			"SELECT count_call(id) FROM seats ORDER BY count_call(id)"+lockingClause, "SELECT currval('calls')")
	}
}

// See journal/bugs/schema-changes/rename-refused-after-add-column-with-returning-star.md.
func TestKnownBugRenameIsRefusedAfterAddColumnWithStarOfFunction(t *testing.T) {
	c := newClient(t, sql.Options{}, "CREATE TABLE jobs (id int, label text)", "CREATE FUNCTION list_jobs() RETURNS SETOF jobs LANGUAGE sql AS 'TABLE jobs'",
		"CREATE FUNCTION count_jobs() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM (SELECT * FROM list_jobs()) s; END", "ALTER TABLE jobs ADD note text")
	const rename = "ALTER TABLE jobs RENAME label TO title"
	requireCode(t, "0A000", c.run(rename), rename)
}

// See journal/bugs/queries/unreferenced-modifying-ctes-run-in-other-order.md.
func TestKnownBugUnreadModifyingQueriesRunFirstToLast(t *testing.T) {
	assertKnownDifference(t, "1", "0", "CREATE TABLE holds AS SELECT 1 AS quantity",
		"WITH a AS (UPDATE holds SET quantity = 0), b AS (DELETE FROM holds) SELECT 1", "SELECT count(*) FROM holds")
}

// See journal/bugs/sessions/drizzle-push-fails-with-view.md.
func TestKnownBugInfixKeywordNeedsAsBeforeLabel(t *testing.T) {
	for _, keyword := range []string{"at", "like"} {
		assertKnownDifference(t, "42601", "1", "SELECT 1 "+keyword)
	}
}

// See journal/bugs/resource-limits/rewrite-of-own-rows-exceeds-memory.md.
func TestKnownBugRewriteOfOwnRowsExceedsTransactionMemory(t *testing.T) {
	sim.Run(t, sim.Options{Seed: 1, NodeCount: 1, MemoryBytes: 16 << 20}, func(t *testing.T, cluster *sim.Cluster) {
		const insert = "INSERT INTO documents SELECT generate_series(1, 600), repeat('x', 10000)"
		c := openClient(t, cluster.PickNode().Engine, sql.Options{})
		c.mustRun(t, "CREATE TABLE documents (id int PRIMARY KEY, body text)")
		c.mustRun(t, "DO $$BEGIN DELETE FROM documents; "+insert+"; END$$")
		result := c.run("DO $$BEGIN DELETE FROM documents; " + insert + "; END$$")
		requireCode(t, "54000", result, "6 MB in a transaction of at most 4 MiB")
		assert.Contains(t, result.err.Message, "the size of a transaction")
	})
}

// See journal/bugs/queries/use-variable-loses-to-column.md.
func TestKnownBugConflictTargetIgnoresVariable(t *testing.T) {
	assertKnownDifference(t, "1", "42702", "CREATE TABLE seats (id int PRIMARY KEY)",
		"CREATE FUNCTION add_seat(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO seats VALUES (id) ON CONFLICT (id) DO NOTHING; RETURN id; END'", "SELECT add_seat(1)")
}

// See journal/bugs/types/enum-variable-keeps-labels-after-rename.md.
func TestKnownBugWholeRecordPrintsFormerLabel(t *testing.T) {
	assertKnownDifference(t, "(paid)", "(settled)", "CREATE TYPE state AS ENUM ('paid')", `CREATE FUNCTION rename_label() RETURNS text LANGUAGE plpgsql AS $$
		DECLARE r record; BEGIN SELECT 'paid'::state INTO r; ALTER TYPE state RENAME VALUE 'paid' TO 'settled'; RETURN r::text; END $$`, "SELECT rename_label()")
}

// See journal/bugs/queries/create-table-as-ignores-routine-variables.md.
func TestKnownBugSelectIntoRefusesUnion(t *testing.T) {
	requireCode(t, "42601", newClient(t, sql.Options{}).run("SELECT 1 AS id INTO seats UNION SELECT 2"), "INTO in the first operand")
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
