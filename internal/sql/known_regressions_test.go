package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bug-large-soft-delete-exceeds-memory.md.
func TestKnownBugTriggersThatChangeManyOtherRowsExceedMemory(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := newClientWithSoftDelete(t, "old.id - 1")
	result := c.run("DELETE FROM orders")
	requireCode(t, "54000", result, "the trigger updates its own table")
	assert.Contains(t, result.err.Message, "exceeds the free memory of the node")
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
