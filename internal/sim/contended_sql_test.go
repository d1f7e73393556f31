package sim

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

const (
	contendingClientCount = 24
	// storageBoundRate exceeds the commits per second of a row that is held for a storage round by each.
	storageBoundRate = 50
)

// loadResult counts the transactions that ended in the measured second.
type loadResult struct{ commitCount, failureCount atomic.Int64 }

// runContendingClients runs transaction in a closed loop for warmUp and one more second of virtual time. Its argument
// is unique, and is an ID of table counters on node 2.
func (s *sqlScenario) runContendingClients(clientCount int, warmUp time.Duration, transaction func(client *sqlClient, id int64) error) *loadResult {
	var lastID atomic.Int64
	var clients sync.WaitGroup
	result, start := &loadResult{}, time.Now().Add(warmUp)
	for index := range clientCount {
		client := newSQLClient(s.t, s.Cluster, rand.New(rand.NewPCG(3, uint64(index))))
		clients.Go(func() {
			for time.Since(start) < time.Second {
				err := transaction(client, 1000+lastID.Add(1))
				if elapsed := time.Since(start); elapsed < 0 || elapsed > time.Second {
					continue
				} else if err == nil {
					result.commitCount.Add(1)
				} else {
					result.failureCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	s.t.Logf("%d commits, %d failures", result.commitCount.Load(), result.failureCount.Load())
	return result
}

// Each transaction uses row 0, on node 0, and inserts a row on node 2 (I13).
func TestContendedRowDoesNotWaitForStorage(t *testing.T) {
	markParallel(t)
	const (
		put    = "UPDATE counters SET total = ID WHERE id = 0;"
		add    = "UPDATE counters SET total = total + 1 WHERE id = 0;"
		insert = "INSERT INTO counters VALUES (ID, 0);"
	)
	for name, scripts := range map[string][]string{
		"puts":                     {put + insert},
		"puts and deltas":          {put + insert, add + insert},
		"puts and shared locks":    {put + insert, "SELECT total FROM counters WHERE id = 0 FOR SHARE;" + insert},
		"deltas and shared locks":  {add + insert, "SELECT total FROM counters WHERE id = 0 FOR SHARE;" + insert},
		"locks without a write":    {"SELECT FROM counters WHERE id = 0 FOR UPDATE;" + insert},
		"commits without a write":  {put + insert, "SELECT total FROM counters WHERE id = 0 FOR UPDATE"},
		"read before the put":      {"SELECT total FROM counters WHERE id = 0;" + put + insert},
		"scan before the put":      {"SELECT total FROM counters WHERE id >= 0 AND id < 1;" + put + insert},
		"remote scan under a lock": {put + "SELECT max(id) FROM counters;" + insert},
		"remote put under a lock":  {put + "UPDATE counters SET total = ID WHERE id = 2;"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				result := s.runContendingClients(contendingClientCount, 500*time.Millisecond, func(client *sqlClient, id int64) error {
					_, err := client.runScript(strings.ReplaceAll(scripts[int(id)%len(scripts)], "ID", strconv.FormatInt(id, 10)))
					return err
				})
				require.Zero(t, result.failureCount.Load())
				require.Greater(t, result.commitCount.Load(), int64(3*storageBoundRate))
			})
		})
	}
}

func TestFailedStatementReleasesLocksBeforeItsReply(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		result := s.runContendingClients(contendingClientCount, 500*time.Millisecond, func(client *sqlClient, id int64) error {
			// The client accepts a unique violation only from claim_seats.
			_, err := client.runScript(fmt.Sprintf("UPDATE counters SET total = %d WHERE id = 0; INSERT INTO counters VALUES (%d, 0) -- claim_seats", id, id*(id%2)))
			return err
		})
		require.Greater(t, min(result.commitCount.Load(), result.failureCount.Load()), int64(3*storageBoundRate))
	})
}

// incrementInClient reads row 0 and writes it back, as an ORM does.
func incrementInClient(client *sqlClient, thinkTime time.Duration) error {
	return client.runTransaction(func() error {
		result, err := client.query("SELECT total FROM counters WHERE id = 0")
		if err == nil {
			time.Sleep(thinkTime)
			_, err = client.query("UPDATE counters SET total = $1 WHERE id = 0", parseInteger(result.Rows[0][0])+1)
		}
		return err
	})
}

func (s *sqlScenario) readFirstCounter() int64 {
	return parseInteger(s.client.mustRunScript("SELECT total FROM counters WHERE id = 0")[0].Rows[0][0])
}

func TestInteractiveReadThenUpdateQueues(t *testing.T) {
	for setting, minCommitCount := range map[string]int64{"off": 12, "on": 3 * storageBoundRate / 2} {
		t.Run("provisional reads "+setting, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				var totalCommitCount atomic.Int64
				result := s.runContendingClients(8, time.Second, func(client *sqlClient, _ int64) error {
					client.mustRunScript("SET spate.provisional_reads = " + setting)
					err := incrementInClient(client, 0)
					if err == nil {
						totalCommitCount.Add(1)
					}
					return err
				})
				require.Zero(t, result.failureCount.Load())
				require.Greater(t, result.commitCount.Load(), minCommitCount)
				require.Equal(t, totalCommitCount.Load(), s.readFirstCounter())
			})
		})
	}
}

func TestAdaptiveLockOfIdleTransactionBlocksNobodyForLong(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.runContendingClients(8, 0, func(client *sqlClient, _ int64) error { return incrementInClient(client, 0) })
		idle := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(2, 2)))
		increment := startCall(func() error { return incrementInClient(idle, time.Minute) })
		time.Sleep(convergenceDelay)
		start := time.Now()
		s.client.mustRunScript("UPDATE counters SET total = -1 WHERE id = 0")
		require.Greater(t, time.Since(start), 2*convergenceDelay, "the read must have taken a lock")
		require.Less(t, time.Since(start), 2*time.Second)
		require.ErrorContains(t, increment.wait(t), "40001")
		require.EqualValues(t, -1, s.readFirstCounter())
	})
}

func TestAdaptiveLockDoesNotWaitLongForIdleTransaction(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.runContendingClients(8, 0, func(client *sqlClient, _ int64) error { return incrementInClient(client, 0) })
		newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(2, 2))).mustRunScript("BEGIN; UPDATE counters SET total = -1 WHERE id = 0")
		start := time.Now()
		s.client.mustRunScript("BEGIN")
		result, err := s.client.query("SELECT total FROM counters WHERE id = 0")
		require.NoError(t, err)
		require.Positive(t, parseInteger(result.Rows[0][0]))
		require.Greater(t, time.Since(start), 2*convergenceDelay, "the read must have asked for a lock")
		require.Less(t, time.Since(start), 2*time.Second)
	})
}

func TestSlowClientThatRetriesDoesNotStarve(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		slowIncrement := startCall(func() (err error) {
			time.Sleep(convergenceDelay)
			for range 3 {
				if err = incrementInClient(s.client, 100*time.Millisecond); err == nil {
					break
				}
			}
			return err
		})
		s.runContendingClients(4, 500*time.Millisecond, func(client *sqlClient, _ int64) error {
			_, err := client.runScript(incrementFirstCounter)
			return err
		})
		assert.NotEmpty(t, slowIncrement, "it must finish under load")
		require.NoError(t, slowIncrement.wait(t))
	})
}

// Each transaction depends on the previous one on both nodes, because it deletes that one's index entry.
func TestChainOnTwoNodesCostsNoRoundTripPerLink(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		s.client.mustRunScript("CREATE INDEX ON counters (total)")
		result := s.runContendingClients(4*contendingClientCount, 500*time.Millisecond, func(client *sqlClient, id int64) error {
			_, err := client.query("UPDATE counters SET total = $1 WHERE id = 0", id)
			return err
		})
		const roundTripsPerSecond = 500
		require.Greater(t, result.commitCount.Load(), int64(3*roundTripsPerSecond/2))
		require.Greater(t, s.nodes[0].Engine.Statistics.MultiNodeCommits.Load(), uint64(result.commitCount.Load()))
	})
}

// createQueue creates the table jobs, whose primary key is sharded, and spreads its shards over all nodes.
func (s *sqlScenario) createQueue() {
	s.client.mustRunScript(`CREATE TABLE jobs (due_at timestamptz PRIMARY KEY);
		INSERT INTO jobs SELECT to_timestamp(n) FROM generate_series(1, 3000) n`)
	s.client.mustRunScript("SELECT spate_split('jobs', to_timestamp(n)::text) FROM generate_series(1, 2) n")
	ranges := s.getView().Ranges
	for index, node := range s.nodes {
		s.move(ranges[len(ranges)-1-index].Start, node)
	}
}

func TestQueueOnShardedIndex(t *testing.T) {
	markParallel(t)
	for name, test := range map[string]struct {
		lockingClause  string
		minCommitCount int64
	}{"plain read": {"", storageBoundRate}, "SKIP LOCKED": {"FOR UPDATE SKIP LOCKED", 3 * storageBoundRate}} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				s.createQueue()
				var deletedCount atomic.Int64
				result := s.runContendingClients(2*contendingClientCount, time.Second, func(client *sqlClient, _ int64) error {
					result, err := client.query("DELETE FROM jobs WHERE due_at = (SELECT due_at FROM jobs ORDER BY due_at LIMIT 1 " + test.lockingClause + ")")
					if err == nil {
						assert.EqualValues(t, 1, result.CommandTag.RowsAffected())
						deletedCount.Add(1)
					}
					return err
				})
				require.Zero(t, result.failureCount.Load())
				require.Greater(t, result.commitCount.Load(), test.minCommitCount)
				first := s.client.mustRunScript("SELECT extract(epoch FROM min(due_at))::bigint FROM jobs")[0].Rows[0][0]
				require.Equal(t, deletedCount.Load()+1, parseInteger(first), "the oldest jobs must have been deleted")
			})
		})
	}
}

func TestRequestThatWaitedForLockIsRetriedAfterMove(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		holder := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(2, 2)))
		holder.mustRunScript("BEGIN; UPDATE counters SET total = 0 WHERE id = 2")
		update := startCall(func() error {
			const update = "UPDATE counters SET total = 5 WHERE id = "
			_, err := s.client.runScript(update + "0;" + update + "1;" + update + "2")
			return err
		})
		time.Sleep(600 * time.Millisecond)
		s.move(keys.AppendInteger(s.group, 1), s.nodes[0])
		holder.mustRunScript("ROLLBACK")
		require.NoError(t, update.wait(t))
		require.Positive(t, s.nodes[1].Engine.Statistics.MoveAborts.Load())
	})
}
