package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// These tests are expected to fail: each passes while its bug shows.

// See journal/bugs/resource-limits/large-soft-delete-exceeds-memory.md.
func TestKnownBugTriggersThatChangeManyOtherRowsExceedMemory(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := newClientWithSoftDelete(t, "old.id - 1")
	result := c.run("DELETE FROM orders")
	requireCode(t, "54000", result, "the trigger updates its own table")
	assert.Contains(t, result.err.Message, "exceeds the free memory of the node")
}
