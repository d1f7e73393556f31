package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/cluster"
	"spate/internal/kv"
	"spate/internal/objstore/memstore"
)

// beginOneShot starts a transaction with the permissions of a request that can be run again.
func (s *scenario) beginOneShot(coordinator *Node) *scriptedTxn {
	txn, err := coordinator.Engine.Begin(s.ctx, kv.Options{MayTakeOverLocks: true})
	require.NoError(s.t, err)
	txn.Speculate(true)
	return &scriptedTxn{txn, s.t, s.ctx}
}

// increment adds 1 to account 0, which must have the expected amount.
func (x *scriptedTxn) increment(expected int64) *scriptedTxn {
	x.t.Helper()
	require.Equal(x.t, expected, x.read(0, kv.Exclusive))
	return x.put(0, expected+1)
}

// chain is three transactions that increment account 0. The first also sets account 1, and its prepare there
// is not durable. The second sets account 2, and the third uses node 0 alone.
type chain struct {
	prepare *breakpoint
	commits []pendingCall
}

func (s *scenario) startChain(secondCoordinator *Node) *chain {
	c := &chain{prepare: s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))}
	c.commits = append(c.commits, startCall(s.beginOneShot(s.nodes[0]).increment(0).put(1, 1).commit))
	c.prepare.waitForHit(nil)
	c.commits = append(c.commits, startCall(s.beginOneShot(secondCoordinator).increment(1).put(2, 1).commit))
	c.commits = append(c.commits, startCall(s.beginOneShot(s.nodes[0]).increment(2).commit))
	time.Sleep(3 * convergenceDelay) // A decided commit may wait 250 ms for the release of its locks.
	for _, commit := range c.commits {
		require.Empty(s.t, commit, "a transaction was decided before the first")
	}
	require.EqualValues(s.t, 2, s.nodes[0].Engine.Statistics.LockTakeovers.Load())
	return c
}

func runChainScenario(t *testing.T, test func(*testing.T, *scenario, *chain)) {
	for name, coordinator := range map[string]int{"local coordinator": 0, "remote coordinator": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) { test(t, s, s.startChain(s.nodes[coordinator])) })
		})
	}
}

func TestDependentsCommitAfterTheirDependency(t *testing.T) {
	runChainScenario(t, func(t *testing.T, s *scenario, c *chain) {
		c.prepare.release()
		for _, commit := range c.commits {
			require.NoError(t, commit.wait(t))
		}
		s.requireDurableAmounts(3, 1, 1)
	})
}

func TestDependentsAbortWithTheirDependency(t *testing.T) {
	runChainScenario(t, func(t *testing.T, s *scenario, c *chain) {
		s.nodes[1].Process.Kill(false)
		requireRetryable(t, kv.Move, c.commits[0].wait(t))
		requireRetryable(t, kv.Cascade, c.commits[1].wait(t))
		requireRetryable(t, kv.Cascade, c.commits[2].wait(t))
		s.requireDurableAmounts(0, 0, 0)
	})
}

func TestChainIsRecoveredFromSealedLog(t *testing.T) {
	t.Run("committed", func(t *testing.T) {
		runChainScenario(t, func(_ *testing.T, s *scenario, c *chain) {
			s.nodes[0].Process.Kill(false)
			c.prepare.release()
			s.requireDurableAmounts(3, 1, 1)
		})
	})
	t.Run("aborted", func(t *testing.T) {
		runChainScenario(t, func(_ *testing.T, s *scenario, _ *chain) {
			s.nodes[0].Process.Kill(false)
			s.nodes[1].Process.Kill(false)
			s.requireDurableAmounts(0, 0, 0)
		})
	})
}

// Node 1's clock is ahead, so the first transaction commits above every proposal of its dependent.
func TestSnapshotWithDependentContainsItsDependency(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		require.NoError(t, s.begin(s.nodes[0]).put(1, 0).commit()) // opens the connection
		time.Sleep(convergenceDelay)
		s.nodes[1].Engine.Clock.Observe(s.nodes[1].Engine.Clock.Now() + uint64(time.Hour))
		s.nodes[0].Process.SetCut(s.nodes[1].Process, true)
		first := startCall(s.beginOneShot(s.nodes[0]).increment(0).put(1, 1).commit)
		second := startCall(s.beginOneShot(s.nodes[0]).increment(1).put(2, 1).commit)
		second.requireBlocked(t)
		reader := s.begin(s.nodes[2])
		defer reader.Rollback()
		require.Zero(t, reader.read(1, kv.Snapshot))
		s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
		require.NoError(t, first.wait(t))
		require.NoError(t, second.wait(t))
		_, err := reader.Get(s.ctx, getAccountKey(2), kv.ReadOptions{})
		requireRetryable(t, kv.Conflict, err)
	})
}

func TestInheritedValueIsConfirmedOnlyAfterItsCommit(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed": true, "aborted": false} {
		t.Run(name, func(t *testing.T) {
			runChainScenario(t, func(t *testing.T, s *scenario, c *chain) {
				reader := s.beginOneShot(s.nodes[2])
				defer reader.Rollback()
				require.EqualValues(t, 3, reader.read(0, kv.Exclusive))
				confirm := startCall(reader.confirm)
				confirm.requireBlocked(t)
				if !isCommitted {
					s.nodes[1].Process.Kill(false)
					requireRetryable(t, kv.Cascade, confirm.wait(t))
					return
				}
				c.prepare.release()
				require.NoError(t, confirm.wait(t))
				require.EqualValues(t, 1, reader.read(1, kv.Snapshot))
			})
		})
	}
}

func TestDependentThatMissedAnotherWriteOfItsDependencyFails(t *testing.T) {
	for name, isWriter := range map[string]bool{"reader": false, "writer": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				late := s.beginOneShot(s.nodes[0])
				require.Zero(t, late.read(1, kv.Snapshot))
				c := s.startChain(s.nodes[0])
				if require.EqualValues(t, 3, late.read(0, kv.Exclusive)); isWriter {
					late.put(0, 4)
				}
				commit := startCall(late.commit)
				c.prepare.release()
				requireRetryable(t, kv.Conflict, commit.wait(t))
				s.requireDurableAmounts(3, 1, 1)
			})
		})
	}
}

func TestInsertSeesInheritedRow(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key := encodeKey(ledgerIndex, 0, 1)
		insert := []kv.Mutation{{Key: key, Value: encodeAmount(1), MustNotExist: true}}
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		first, second := s.beginOneShot(s.nodes[0]).put(1, 1), s.beginOneShot(s.nodes[0])
		defer second.Rollback()
		require.NoError(t, first.Write(s.ctx, insert))
		commit := startCall(first.commit)
		prepare.waitForHit(nil)
		_, err := second.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
		require.NoError(t, err)
		require.ErrorAs(t, second.Write(s.ctx, insert), new(*kv.KeyExistsError))
		prepare.release()
		require.NoError(t, commit.wait(t))
	})
}

func TestLockIsNotPassedAheadOfWaiterThatNeedsOutcomes(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		c, interactive, late := s.startChain(s.nodes[0]), s.begin(s.nodes[0]), s.beginOneShot(s.nodes[0])
		first := startCall(func() error { return interactive.increment(3).commit() })
		time.Sleep(time.Millisecond)
		second := startCall(func() error { return late.increment(4).commit() })
		time.Sleep(time.Millisecond)
		c.prepare.release()
		require.NoError(t, first.wait(t))
		require.NoError(t, second.wait(t))
		s.requireDurableAmounts(5, 1, 1)
	})
}

func TestMoveWaitsForChain(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		c := s.startChain(s.nodes[0])
		move := startCall(func() error {
			return s.Admin.MovePartition(s.ctx, s.getView().FindRange(encodeRoute(0)).Id, s.nodes[2].ID)
		})
		move.requireBlocked(t)
		c.prepare.release()
		for _, call := range append(c.commits, move) {
			require.NoError(t, call.wait(t))
		}
		s.requireDurableAmounts(3, 1, 1)
	})
}

func TestPrepareThatFollowsItsRefusalIsRefused(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		coordinator, participant := s.nodes[0], s.nodes[1]
		require.NoError(t, s.begin(coordinator).put(1, 0).commit()) // opens the connection
		time.Sleep(convergenceDelay)
		coordinator.Process.SetCut(participant.Process, true)
		prepares := s.recordRequests(matchRecords(nil, memstore.AfterEffect, isPrepare))
		commit := startCall(s.beginOneShot(coordinator).put(0, 1).put(1, 1).commit)
		prepares.waitForHit(coordinator.Process)
		coordinator.Process.Pause(false)
		s.waitForState(coordinator, cluster.NodeState_RECOVERED)
		coordinator.Process.SetCut(participant.Process, false)
		time.Sleep(convergenceDelay)
		for _, hit := range prepares.listHits() {
			require.Same(t, coordinator.Process, hit.process, "the participant prepared a transaction that it had refused")
		}
		coordinator.Process.Resume()
		require.Error(t, commit.wait(t))
		s.requireDurableAmounts(0, 0)
	})
}
