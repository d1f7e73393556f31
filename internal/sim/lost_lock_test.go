package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
)

func TestCommitWithoutWritesFailsAfterLosingLock(t *testing.T) {
	faults := map[string]func(*scenario){
		"move": func(s *scenario) { s.move(encodeRoute(0), s.nodes[2]) },
		"seal that the owner has not noticed": func(s *scenario) {
			s.setIsolated(s.nodes[0].Process, true)
			s.waitForState(s.nodes[0], cluster.NodeState_RECOVERED)
		},
	}
	for faultName, loseLock := range faults {
		for coordinatorName, coordinator := range map[string]int{"local": 0, "remote": 1} {
			for modeName, mode := range map[string]kv.ReadMode{"exclusive": kv.Exclusive, "shared": kv.Shared} {
				t.Run(faultName+", "+coordinatorName+", "+modeName, func(t *testing.T) {
					runScenario(t, func(t *testing.T, s *scenario) {
						holder := s.begin(s.nodes[coordinator])
						holder.read(0, mode)
						require.NoError(t, holder.confirm())
						loseLock(s)
						s.write(0, 1)
						commit := startCall(holder.commit)
						time.Sleep(time.Second)
						s.setIsolated(s.nodes[0].Process, false)
						requireRetryable(t, kv.Move, commit.wait(t))
					})
				})
			}
		}
	}
}

func TestSingleRequestFailsAfterLosingLock(t *testing.T) {
	for name, test := range map[string]struct {
		options kv.ReadOptions
		finish  func(*scriptedTxn) error
	}{
		"commit with a row lock":          {kv.ReadOptions{Mode: kv.Exclusive}, (*scriptedTxn).commit},
		"commit with an advisory lock":    {kv.ReadOptions{Mode: kv.Exclusive, IsPinned: true}, (*scriptedTxn).commit},
		"statement with an advisory lock": {kv.ReadOptions{Mode: kv.Shared, IsPinned: true}, (*scriptedTxn).confirm},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				holder := s.begin(s.nodes[1])
				_, err := holder.Get(s.ctx, getAccountKey(0), test.options)
				require.NoError(t, err)
				s.runAtOwner(0, func(txn kv.Txn) error { return putAmount(s.ctx, txn, encodeKey(ledgerIndex, 0), 0) })
				holder.read(0, kv.Snapshot) // its reply is confirmed already
				s.nodes[0].Process.Kill(false)
				s.write(0, 1)
				requireRetryable(t, kv.Move, test.finish(holder))
			})
		})
	}
}

func TestMoveKeepsTransactionLevelAdvisoryLock(t *testing.T) {
	runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
		tryLock := func(client *sqlClient) string {
			return formatRows(client.mustRunScript("SELECT pg_try_advisory_xact_lock(42)")[0])[0]
		}
		moveLocks := func() error { return s.Admin.MovePartition(s.ctx, s.getView().Ranges[0].Id, s.nodes[0].ID) }
		other := newSQLClient(t, s.Cluster, rand.New(rand.NewPCG(2, 2)))
		s.client.mustRunScript("BEGIN")
		s.client.mustRunScript("SELECT total FROM counters WHERE id = 1")
		require.Equal(t, "[t]", tryLock(s.client))
		startCall(moveLocks)
		time.Sleep(2 * time.Second)
		require.Equal(t, "[f]", tryLock(other))
		_, err := s.client.runScript("COMMIT")
		require.NoError(t, err)
		WaitUntil(t, "the partition has moved", func() bool { return s.getView().Ranges[0].Owner == s.nodes[0].ID || moveLocks() == nil })
		require.Equal(t, "[t]", tryLock(other))
	})
}
