package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

// Each script increments row 2, on node 2, by way of a read. abs prevents an escrow update.
var remoteIncrements = map[string]string{
	"locking read": "UPDATE counters SET total = abs(total) + 1 WHERE id = 2",
	"plain read":   "UPDATE counters SET total = (SELECT total FROM counters WHERE id = 2) + 1 WHERE id = 2",
	"scan":         "UPDATE counters SET total = (SELECT total FROM counters WHERE id >= 2 ORDER BY id LIMIT 1) + 1 WHERE id = 2",
	"aggregate":    "UPDATE counters SET total = (SELECT sum(total) FROM counters WHERE id BETWEEN 2 AND 9) + 1 WHERE id = 2",
}

const lockFirstCounter = "SELECT FROM counters WHERE id = 0 FOR UPDATE;"

// runIncrements checks that row 2 counts the commits of the scripts.
func (s *sqlScenario) runIncrements(getScript func(id int64) string) *loadResult {
	var commitCount atomic.Int64
	result := s.runContendingClients(4*contendingClientCount, 500*time.Millisecond, func(client *sqlClient, id int64) error {
		_, err := client.runScript(getScript(id))
		if err == nil {
			commitCount.Add(1)
		}
		return err
	})
	require.Zero(s.t, result.failureCount.Load())
	require.Positive(s.t, s.nodes[0].Engine.Statistics.PredictedReads.Load())
	require.Equal(s.t, commitCount.Load(), parseInteger(s.client.mustRunScript("SELECT total FROM counters WHERE id = 2")[0].Rows[0][0]))
	return result
}

func TestRemoteReadUnderContendedLockCostsNoRoundTrip(t *testing.T) {
	markParallel(t)
	for name, increment := range remoteIncrements {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				result := s.runIncrements(func(id int64) string {
					return fmt.Sprintf("%s SELECT total FROM counters WHERE id = %d; %s", lockFirstCounter, id, increment)
				})
				const roundTripsPerSecond = 500
				require.Greater(t, result.commitCount.Load(), int64(3*roundTripsPerSecond/2))
			})
		})
	}
}

// The transactions without the lock run on node 2, so node 0 does not observe their writes.
func TestWrongPredictionLosesNoUpdate(t *testing.T) {
	markParallel(t)
	for name, increment := range remoteIncrements {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				result := s.runIncrements(func(id int64) string {
					if id%20 == 0 {
						return remoteIncrements["locking read"]
					}
					return lockFirstCounter + increment
				})
				require.Greater(t, result.commitCount.Load(), int64(2*storageBoundRate))
			})
		})
	}
}

func TestPredictedReadsSurviveFaults(t *testing.T) {
	markParallel(t)
	for name, disturb := range map[string]func(*sqlScenario){
		"remote row moves": func(s *sqlScenario) { s.move(keys.AppendInteger(s.group, 2), s.nodes[1]) },
		"locked row moves": func(s *sqlScenario) { s.move(keys.AppendInteger(s.group, 0), s.nodes[1]) },
		"participant dies": func(s *sqlScenario) { s.nodes[2].Process.Kill(false) },
		"coordinator dies": func(s *sqlScenario) { s.nodes[0].Process.Kill(false) },
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				disturbance := startCall(func() error {
					time.Sleep(400 * time.Millisecond)
					disturb(s)
					return nil
				})
				s.runIncrements(func(int64) string { return lockFirstCounter + remoteIncrements["aggregate"] })
				require.NoError(t, disturbance.wait(t))
			})
		})
	}
}
