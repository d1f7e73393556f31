package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// cutFromStorage keeps node from proving freshness and from renewing its lease, until the returned function is called.
func (s *scenario) cutFromStorage(node *Node) (restore func()) {
	node.Process.SetCutFromStorage(true)
	return func() { node.Process.SetCutFromStorage(false) }
}

// lockAndSync locks account, and starts the next statement.
func (x *scriptedTxn) lockAndSync(account int64) {
	x.read(account, kv.Exclusive)
	require.NoError(x.t, x.SyncWithLockHolders(x.ctx))
}

func TestVoteProvesFreshnessOnlyForEarlierTransactions(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.pauseAllControllers()
		earlier := s.begin(s.nodes[1])
		require.NoError(t, s.begin(s.nodes[1]).put(1, 1).put(0, 1).commit())
		restore := s.cutFromStorage(s.nodes[0])
		later := s.begin(s.nodes[1])
		earlier.lockAndSync(1)
		require.EqualValues(t, 1, earlier.read(0, kv.Snapshot))
		require.NoError(t, earlier.confirm())
		later.read(0, kv.Snapshot)
		confirmation := startCall(later.confirm)
		confirmation.requireBlocked(t)
		restore()
		require.NoError(t, confirmation.wait(t))
	})
}

func TestReadAfterLockNeedsLeaseThatCoversEarlierHolders(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.pauseAllControllers()
		waiter := s.begin(s.nodes[1])
		waiter.read(0, kv.Snapshot)
		require.NoError(t, waiter.confirm())
		restore := s.cutFromStorage(s.nodes[0])
		time.Sleep(time.Second)
		waiter.lockAndSync(1)
		waiter.read(0, kv.Snapshot)
		confirmation := startCall(waiter.confirm)
		confirmation.requireBlocked(t)
		restore()
		require.NoError(t, confirmation.wait(t))
	})
}

func TestProvisionalReaderWaitsUntilWriterIsPreparedEverywhere(t *testing.T) {
	for _, isPrepareLost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost prepare ", isPrepareLost), func(t *testing.T) {
			runScenarioWithLastingCut(t, func(t *testing.T, s *scenario) {
				s.pauseAllControllers()
				s.write(0, 0) // renews the lease
				provisional := kv.Options{ReadsProvisionally: true, MayTakeOverLocks: true}
				blocker, writer := s.begin(s.nodes[0]).put(0, 9), s.beginWith(s.nodes[0], provisional)
				time.AfterFunc(10*time.Millisecond, blocker.Rollback) // only a contended writer sends notices
				writer.put(0, 1).put(1, -1)
				prepare := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, isPrepare))
				s.nodes[0].Process.SetCut(s.nodes[1].Process, isPrepareLost)
				commit := startCall(writer.commit)
				prepare.waitForHit(nil)
				time.Sleep(10 * time.Millisecond)

				reader := s.beginWith(s.nodes[2], provisional)
				sum := reader.read(0, kv.Exclusive) + reader.put(2, 1).read(1, kv.Snapshot)
				confirmation := startCall(reader.confirm)
				if isPrepareLost {
					require.EqualValues(t, 1, sum)
					confirmation.requireBlocked(t)
					s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
					requireRetryable(t, kv.Conflict, confirmation.wait(t))
				} else {
					require.Zero(t, sum)
					require.NoError(t, confirmation.wait(t))
				}
				prepare.release()
				require.NoError(t, commit.wait(t))
			})
		})
	}
}

func TestProvisionalLockHoldersSeeWholeWritesAcrossNodes(t *testing.T) {
	for _, lock := range []string{lockAdvisoryKey, "SET LOCAL lock_timeout = '5s'; " + lockAdvisoryKey} {
		runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
			var commitCount atomic.Int64
			result := s.runContendingClients(8, time.Second, func(client *sqlClient, _ int64) error {
				client.mustRunScript("SET spate.provisional_reads = on")
				err := client.runTransaction(func() error {
					client.mustRunScript(lock)
					totals := client.mustRunScript("SELECT min(total), max(total) FROM counters")[0].Rows[0]
					if parseInteger(totals[0]) != parseInteger(totals[1]) {
						t.Errorf("totals from %s to %s, expected equal ones", totals[0], totals[1])
					}
					_, err := client.query("UPDATE counters SET total = $1 WHERE id IN (0, 1, 2)", parseInteger(totals[0])+1)
					return err
				})
				if err == nil {
					commitCount.Add(1)
				}
				return err
			})
			require.Zero(t, result.failureCount.Load())
			require.Equal(t, commitCount.Load(), s.readFirstCounter())
			require.Positive(t, result.commitCount.Load())
		})
	}
}
