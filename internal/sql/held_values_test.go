package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"spate/internal/sql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func TestBoundedSortOfWideRowsFitsInMemory(t *testing.T) {
	c := newClient(t, sql.Options{StatementMemoryBytes: 1 << 20})
	const sorted = "SELECT g, left(body, 1) FROM (SELECT g, repeat(g::text, 10000) AS body FROM generate_series(100, 399) g OFFSET 0) s ORDER BY g * 7 % 300"
	assert.Equal(t, []string{"300|3", "343|3", "386|3"}, c.mustRun(t, sorted+" LIMIT 3"))
	requireCode(t, sqlerr.ProgramLimitExceeded, c.run(sorted), "all rows")
}

// Each buffer and each variable is far below its own limit.
func TestValuesOfRoutinesNeedFreeMemory(t *testing.T) {
	if !isInChildProcess(t) {
		return
	}
	c := newClient(t, sql.Options{}, "CREATE TABLE documents AS SELECT repeat('x', 3000) AS body FROM generate_series(1, 20)")
	types.SetMemoryLimit(types.LargeValueSize) // No large allocation fits, whatever the size of the live heap.
	const call = "IF depth > 0 THEN PERFORM hold_values(depth - 1); END IF;"
	for _, body := range []string{
		"DECLARE c CURSOR FOR TABLE documents; BEGIN OPEN c; " + call + " END",
		"DECLARE r record; BEGIN FOR r IN TABLE documents LOOP " + call + " EXIT; END LOOP; END",
		strings.Repeat("DECLARE body text := repeat('x', 3000 + depth); BEGIN ", 20) + call + strings.Repeat(" END;", 20),
	} {
		c.mustRun(t, "CREATE OR REPLACE FUNCTION hold_values(depth int) RETURNS void LANGUAGE plpgsql AS $$"+body+"$$")
		c.mustRun(t, "SELECT hold_values(2)")
		result := c.run("SELECT hold_values(100)")
		requireCode(t, sqlerr.ProgramLimitExceeded, result, body)
		assert.Equal(t, "statement exceeds the free memory of the node", result.err.Message)
		assert.Regexp(t, `^The node uses \d+ of \d+ bytes of its heap`, result.err.Detail)
	}
}
