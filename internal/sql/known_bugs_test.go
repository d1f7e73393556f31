package sql_test

import (
	"bytes"
	"fmt"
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
