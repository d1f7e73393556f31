package sql_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/types"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bug-large-soft-delete-exceeds-memory.md.
func TestKnownBugLargeSoftDeleteExceedsMemory(t *testing.T) {
	const childVariable = "SPATE_TEST_SOFT_DELETE_CHILD"
	if os.Getenv(childVariable) == "" { // types.SetMemoryLimit applies to the whole process.
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), "--- PASS: "+t.Name())
		return
	}
	c := newClient(t, sql.Options{},
		"CREATE TABLE orders (id int PRIMARY KEY, is_deleted bool)", "INSERT INTO orders SELECT generate_series(1, 4096)",
		"CREATE TABLE copies (id int PRIMARY KEY, is_deleted bool)", "INSERT INTO copies TABLE orders",
		"CREATE FUNCTION mark_order() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE orders SET is_deleted = true WHERE id = old.id; RETURN NULL; END'",
		"CREATE TRIGGER soft_delete BEFORE DELETE ON orders FOR EACH ROW EXECUTE FUNCTION mark_order()",
		"CREATE TRIGGER soft_delete BEFORE DELETE ON copies FOR EACH ROW EXECUTE FUNCTION mark_order()")
	types.SetMemoryLimit(types.LargeValueSize) // No large allocation fits, whatever the size of the live heap.
	c.mustRun(t, "DELETE FROM copies")
	result := c.run("DELETE FROM orders")
	requireCode(t, "54000", result, "the trigger updates its own table")
	assert.Contains(t, result.err.Message, "exceeds the free memory of the node")
}

// See journal/bug-spilled-check-rejects-valid-statement.md.
func TestKnownBugSpilledCheckRejectsValidStatement(t *testing.T) {
	const statement = "WITH deleted AS (DELETE FROM nodes WHERE id > 0 RETURNING id, parent) INSERT INTO nodes SELECT id + 10000, parent FROM deleted"
	newClientWithTree := func(memoryBytes int64) *client {
		return newClient(t, sql.Options{StatementMemoryBytes: memoryBytes, SpillDirectories: []string{t.TempDir()}},
			"CREATE TABLE nodes (id int PRIMARY KEY, parent int REFERENCES nodes ON DELETE CASCADE, body text)", "CREATE INDEX ON nodes (parent)",
			"INSERT INTO nodes SELECT g, CASE g WHEN 0 THEN 100 WHEN 1 THEN 0 END, repeat('x', 4000) FROM generate_series(0, 400) g",
			"CREATE FUNCTION return_null() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
			"CREATE TRIGGER audit AFTER DELETE ON nodes FOR EACH ROW EXECUTE FUNCTION return_null()")
	}
	c := newClientWithTree(64 << 20)
	c.mustRun(t, statement)
	assert.Equal(t, []string{"399"}, c.mustRun(t, "SELECT count(*) FROM nodes"))
	requireCode(t, "23503", newClientWithTree(1<<20).run(statement), "with spilled events")
}

// See journal/bug-rename-refused-after-add-column-with-returning-star.md.
func TestKnownBugRenameIsRefusedAfterAddColumnWithReturningStar(t *testing.T) {
	schema := []string{
		"CREATE TABLE jobs (id int PRIMARY KEY, name text)",
		"CREATE FUNCTION purge_jobs() RETURNS bigint BEGIN ATOMIC WITH deleted AS (DELETE FROM jobs RETURNING *) SELECT count(*) FROM deleted; END",
		"ALTER TABLE jobs RENAME name TO label", "ALTER TABLE jobs ADD note text",
	}
	const rename = "ALTER TABLE jobs RENAME label TO title"
	requireCode(t, "0A000", newClient(t, sql.Options{}, schema...).run(rename), rename)
}
