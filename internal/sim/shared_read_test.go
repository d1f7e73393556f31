package sim

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Writers add to rows 0 and 2 together. Readers start with row 0.
func TestReadersOfBusyCounterShareTheirWaits(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		var acknowledgedCount, readCount atomic.Int64
		result := s.runContendingClients(400, 0, func(client *sqlClient, id int64) error {
			if id%16 == 0 {
				_, err := client.runScript("UPDATE counters SET total = total + 1 WHERE id = 2; UPDATE counters SET total = total + 1 WHERE id = 0")
				if err == nil {
					acknowledgedCount.Add(1)
				}
				return err
			}
			query := "SELECT total, total FROM counters WHERE id = 0"
			if id%16 == 1 {
				query = "SELECT total, (SELECT total FROM counters b WHERE b.id = a.id + 2) FROM counters a WHERE id = 0"
			}
			minTotal := acknowledgedCount.Load()
			result, err := client.query(query)
			if err == nil {
				readCount.Add(1)
				assert.GreaterOrEqual(t, parseInteger(result.Rows[0][0]), minTotal)
				assert.Equal(t, result.Rows[0][0], result.Rows[0][1])
			}
			return err
		})
		waitCount := s.nodes[0].Engine.Statistics.LockWaits.Load()
		t.Logf("%d waits for %d reads", waitCount, readCount.Load())
		require.Zero(t, result.failureCount.Load())
		require.Less(t, int64(waitCount), readCount.Load()/2)
	})
}
