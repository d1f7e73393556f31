package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
)

const claimJobs = "SELECT id FROM jobs WHERE nextval('calls') + id > 0 ORDER BY priority, due LIMIT 4"

// newJobQueue returns a table whose rows exceed the memory of a statement.
func newJobQueue(t *testing.T) *client {
	return newClient(t, sql.Options{StatementMemoryBytes: 1 << 20}, "CREATE SEQUENCE calls", "CREATE TABLE jobs (id int PRIMARY KEY, priority int, due int)",
		"INSERT INTO jobs SELECT g, g / 3, -g FROM generate_series(1, 20000) g")
}

func TestSortBeforeCallUsesIndexOnLeadingKey(t *testing.T) {
	c := newJobQueue(t)
	c.mustRun(t, "CREATE INDEX ON jobs (priority)")
	assert.Equal(t, []string{"2", "1", "5", "4"}, c.mustRun(t, claimJobs))
	assert.Equal(t, []string{"4"}, c.mustRun(t, "SELECT currval('calls')"))
}

// See journal/conservative-plan.md. This test passes while its bug shows.
func TestKnownBugSortBeforeCallExceedsMemory(t *testing.T) {
	result := newJobQueue(t).run(claimJobs)
	require.NotNil(t, result.err)
	assert.Equal(t, sqlerr.ProgramLimitExceeded, result.err.Code)
}
