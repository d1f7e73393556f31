package sql_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
)

const claimJobs = "SELECT id FROM jobs WHERE nextval('calls') + id > 0 ORDER BY priority, due LIMIT 4"

// newJobQueue returns a table whose rows exceed the memory of a statement.
func newJobQueue(t *testing.T) *client {
	return newJobQueueWithDirectories(t, nil)
}

func newJobQueueWithDirectories(t *testing.T, spillDirectories []string) *client {
	return newClient(t, sql.Options{StatementMemoryBytes: 1 << 20, SpillDirectories: spillDirectories}, "CREATE SEQUENCE calls", "CREATE TABLE jobs (id int PRIMARY KEY, priority int, due int)",
		"INSERT INTO jobs SELECT g, g / 3, -g FROM generate_series(1, 20000) g")
}

func TestSortBeforeCallUsesIndexOnLeadingKey(t *testing.T) {
	c := newJobQueue(t)
	c.mustRun(t, "CREATE INDEX ON jobs (priority)")
	assert.Equal(t, []string{"2", "1", "5", "4"}, c.mustRun(t, claimJobs))
	assert.Equal(t, []string{"4"}, c.mustRun(t, "SELECT currval('calls')"))
}

func TestSortBeforeCallStaysWithinMemory(t *testing.T) {
	c := newJobQueue(t)
	for _, test := range []struct {
		text, callCount string
		expected        []string
	}{
		{claimJobs, "4", []string{"2", "1", "5", "4"}},
		{"SELECT id FROM jobs WHERE nextval('calls') + 0 * id > 15000 ORDER BY due LIMIT 2", "15002", []string{"5000", "4999"}},
		{"SELECT id FROM jobs WHERE nextval('calls') + id < 0 ORDER BY due / 100000 LIMIT 1", "20000", nil},
		{"SELECT g FROM generate_series(1, 20000) g, LATERAL (SELECT nextval('calls') + 0 * g) s (n) WHERE n > 9000 ORDER BY -g LIMIT 1", "9001", []string{"11000"}},
	} {
		c.mustRun(t, "SELECT setval('calls', 1, false)")
		assert.Equal(t, test.expected, c.mustRun(t, test.text), test.text)
		assert.Equal(t, []string{test.callCount}, c.mustRun(t, "SELECT currval('calls')"), test.text)
	}
}

func TestLaterSortPassesIgnoreTheWritesOfCalls(t *testing.T) {
	c := newJobQueue(t)
	c.mustRun(t, "CREATE FUNCTION postpone(int) RETURNS bigint LANGUAGE sql AS $$ UPDATE jobs SET due = due + 3000 WHERE id = $1 RETURNING nextval('calls') $$")
	assert.Equal(t, []string{"15000"}, c.mustRun(t, "SELECT id FROM jobs WHERE postpone(id) > 5000 ORDER BY due LIMIT 1"))
}

func TestSortOfUnrepeatableRowsSpills(t *testing.T) {
	c := newJobQueueWithDirectories(t, []string{t.TempDir()})
	assert.Equal(t, []string{"2", "1", "5", "4"}, c.mustRun(t, claimJobs+" FOR UPDATE SKIP LOCKED"))
	assert.Equal(t, []string{"4"}, c.mustRun(t, "SELECT currval('calls')"))

	// Equal keys keep the order of the input.
	const query = "SELECT id FROM (SELECT id, nextval('calls') AS n FROM jobs) s, LATERAL nextval(CASE WHEN n > 0 THEN 'calls' END) ORDER BY id % 7 DESC LIMIT 19999"
	assert.Equal(t, openClient(t, c.db, sql.Options{}).mustRun(t, query), c.mustRun(t, query))
}
