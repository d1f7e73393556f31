package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
)

func TestPlannedMoveSparesInteractiveTransactions(t *testing.T) {
	const rangeCount, clientCount = 200, 100
	for name, thinkTime := range map[string]time.Duration{"prompt clients": 2 * time.Millisecond, "slow clients": 100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			var failureCount atomic.Int64
			runMovingTable(t, rangeCount, func(m *movingTable) {
				for client := range int64(clientCount) { // Each has its own rows, so there is no conflict.
					m.startClient(uint64(client), func(c *sqlClient) {
						err := c.runTransaction(func() error {
							for _, statement := range []string{"SELECT total FROM counters WHERE id = $1", "UPDATE counters SET total = 1 WHERE id = $1"} {
								if _, err := c.query(statement, client+clientCount*c.random.Int64N(rowsPerRange*rangeCount/clientCount)); err != nil {
									return err
								}
								time.Sleep(time.Duration(c.random.Int64N(int64(2 * thinkTime))))
							}
							return nil
						})
						if err != nil {
							failureCount.Add(1)
						}
					})
				}
			})
			require.Zero(t, failureCount.Load())
		})
	}
}

func TestOpenTransactionPostponesMoveOnlyBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		options      kv.Options
		isOverloaded bool
		maxDuration  time.Duration
	}{
		"idle":       {maxDuration: 2500 * time.Millisecond},
		"overloaded": {isOverloaded: true, maxDuration: 500 * time.Millisecond},
		"read only":  {options: kv.Options{FixesSnapshot: true}, maxDuration: 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.beginWith(s.nodes[1], test.options).read(0, kv.Snapshot)
				if test.isOverloaded {
					time.AfterFunc(300*time.Millisecond, s.nodes[0].ReportOverload)
				}
				start := time.Now()
				s.move(encodeRoute(0), s.nodes[2])
				require.Less(t, time.Since(start), test.maxDuration)
			})
		})
	}
}
