//go:build faults

package clients

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/e2e"
	"spate/internal/ops/admin"
)

// TestLimitsAreEnforcedUnderMemoryCap exceeds each stated limit on small nodes, which must all survive.
func TestLimitsAreEnforcedUnderMemoryCap(t *testing.T) {
	const memoryLimitMiB = 256
	c := e2e.StartCluster(t, "--min-nodes", "2", "--max-nodes", "2", "--memory-limit", fmt.Sprint(memoryLimitMiB, "MiB"), "--storage-latency", "0")
	conn := c.Connect()
	execute(t, conn, `CREATE TABLE notes (id int PRIMARY KEY, body text, title text UNIQUE);
		CREATE FUNCTION recurse(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN recurse(depth + 1); END $$`)
	processes := append(c.ListServing(admin.RoleCompute), c.ListServing(admin.RoleProxy)...)

	for _, test := range []struct{ name, sql, expectedCode string }{
		{"statement size", "SELECT '" + strings.Repeat("x", 17<<20) + "'", "54000"},
		{"tokens", "SELECT ARRAY[" + strings.Repeat("1,", 1<<20) + "1]", "54000"},
		{"brackets", "SELECT " + strings.Repeat("(", 100_000) + "1" + strings.Repeat(")", 100_000), "54001"},
		{"operator chain", "SELECT " + strings.Repeat("1 + ", 100_000) + "1", "54001"},
		{"JSON nesting", "SELECT repeat('[', 1000000)::jsonb", "54001"},
		{"relations", "SELECT " + strings.Repeat("EXISTS (SELECT FROM notes), ", 1001) + "1", "54001"},
		{"columns", "SELECT " + strings.Repeat("1, ", 1664) + "1", "54011"},
		{"routine calls", "SELECT recurse(0)", "54001"},
		{"value size", "SELECT repeat('x', 2000000000)", "54000"},
		{"row size", "INSERT INTO notes VALUES (1, repeat('x', 5 << 20))", "54000"},
		{"key size", "INSERT INTO notes VALUES (1, '', repeat('x', 5 << 10))", "54000"},
		{"sort", "SELECT repeat(g::text, 100) FROM generate_series(1, 1000000000) g ORDER BY 1", "54000"},
		{"aggregate", "SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 1000000000)", "54000"},
		{"locks of a transaction", "DO $$ BEGIN FOR g IN 1..1000000000 LOOP PERFORM FROM notes WHERE id = g FOR UPDATE; END LOOP; END $$", "54000"},
		{"routine run time", "SET LOCAL statement_timeout = '100ms'; DO $$ BEGIN LOOP END LOOP; END $$", "57014"},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, err := conn.Exec(t.Context(), test.sql)
			assert.Equal(t, test.expectedCode, getSQLState(err), "%v", err)
			require.Zero(t, queryInteger(t, conn, "SELECT count(*) FROM notes"))
		})
	}
	for _, process := range processes {
		peakMiB := getPeakResidentMiB(t, process.PID)
		t.Logf("%s: %d MiB at the peak", process.Role, peakMiB)
		require.Less(t, peakMiB, 2*memoryLimitMiB, process.Role)
	}
}
