package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
)

// leaseCopy makes holder keep a copy of account, which another node owns.
func (s *scenario) leaseCopy(holder *Node, account int64) {
	readCount := holder.Engine.Statistics.CopyReads.Load()
	WaitUntil(s.t, "a read uses a copy", func() bool {
		reader := s.begin(holder)
		defer reader.Rollback()
		for range 20 {
			reader.read(account, kv.Snapshot)
		}
		return holder.Engine.Statistics.CopyReads.Load() > readCount
	})
}

// beginWithCopy returns a transaction on node 1 that has read account 0 from a copy.
func (s *scenario) beginWithCopy() *scriptedTxn {
	s.leaseCopy(s.nodes[1], 0)
	user := s.begin(s.nodes[1])
	require.Zero(s.t, user.read(0, kv.Snapshot))
	require.Equal(s.t, 1, user.GetStatistics().NodeCount)
	return user
}

func TestUserOfCopyCommitsWithoutTheOwner(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		user := s.beginWithCopy().put(1, 1)
		s.nodes[1].Process.SetTwoWayCuts([]*Process{s.nodes[0].Process}, true)
		require.NoError(t, user.commit())
		s.nodes[1].Process.SetTwoWayCuts([]*Process{s.nodes[0].Process}, false)
		s.requireDurableAmounts(0, 1)
	})
}

func TestWriteRevokesCopy(t *testing.T) {
	for name, changeOwner := range map[string]func(*scenario){
		"at the owner":     func(*scenario) {},
		"after a move":     func(s *scenario) { s.move(encodeRoute(0), s.nodes[2]) },
		"after a failover": func(s *scenario) { s.nodes[0].Process.Kill(false); s.waitForOwner(0, s.nodes[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				user := s.beginWithCopy().put(1, 1)
				changeOwner(s)
				s.write(0, 5)
				reader := s.begin(s.nodes[1])
				require.EqualValues(t, 5, reader.read(0, kv.Snapshot))
				require.NoError(t, reader.commit())
				requireRetryable(t, kv.Conflict, user.commit())
				s.requireDurableAmounts(5, 0)
			})
		})
	}
}

func TestRevocationWithoutChangeIsNoConflict(t *testing.T) {
	t.Run("move", func(t *testing.T) {
		runScenario(t, func(t *testing.T, s *scenario) {
			user := s.beginWithCopy().put(1, 1)
			s.move(encodeRoute(0), s.nodes[2])
			require.NoError(t, user.commit())
		})
	})
	t.Run("own write", func(t *testing.T) {
		runScenario(t, func(t *testing.T, s *scenario) {
			user := s.beginWithCopy().put(0, 1)
			require.EqualValues(t, 1, user.read(0, kv.Snapshot))
			require.NoError(t, user.commit())
		})
	})
}

func TestWriteOfOtherColumnKeepsCopy(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		statistics := &s.nodes[1].Engine.Statistics
		checkExistence := func() {
			require.NoError(t, runOnce(s.ctx, s.nodes[1].Engine, kv.Options{}, func(txn kv.Txn) (err error) {
				for index := 0; index < 20 && err == nil; index++ {
					_, err = txn.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Columns: row.Existence})
				}
				return err
			}))
		}
		WaitUntil(t, "a read uses a copy", func() bool { checkExistence(); return statistics.CopyReads.Load() > 0 })
		s.runAtOwner(0, func(txn kv.Txn) error {
			_, err := addAmount(s.ctx, txn, getAccountKey(0), 1)
			return err
		})
		require.Zero(t, s.nodes[0].Engine.Statistics.CopyRevocations.Load())
		require.EqualValues(t, 1, s.begin(s.nodes[1]).read(0, kv.Snapshot))
	})
}

func TestWriterWaitsForPreparedUserOfCopy(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		user := s.beginWithCopy().put(2, 1)
		prepare := s.holdRequests(matchRecords(s.nodes[2].Process, memstore.BeforeEffect, isPrepare))
		commit := startCall(user.commit)
		prepare.waitForHit(nil)
		write := startCall(func() error { return s.begin(s.nodes[0]).put(0, 5).commit() })
		write.requireBlocked(t)
		prepare.release()
		require.NoError(t, commit.wait(t))
		require.NoError(t, write.wait(t))
	})
}

func TestSealedHolderWithStoppedClockDoesNotServeItsCopy(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder := s.nodes[1]
		s.beginWithCopy().Rollback()
		holder.Process.Pause(true)
		s.write(0, 5)
		holder.Process.SetTwoWayCuts(append(s.ListControllers(), s.nodes[0].Process), true)
		holder.Process.Resume()
		require.Error(t, runOnce(s.ctx, holder.Engine, kv.Options{}, func(txn kv.Txn) error {
			_, err := txn.Get(s.ctx, getAccountKey(0), kv.ReadOptions{})
			return err
		}))
	})
}

func TestNodesThatHoldEachOthersCopiesAreRecovered(t *testing.T) {
	runScenario(t, func(_ *testing.T, s *scenario) {
		s.leaseCopy(s.nodes[1], 0)
		s.leaseCopy(s.nodes[0], 1)
		s.requireDurableAmounts(0, 0)
	})
}

func TestUnusedCopyIsReturned(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		user := s.beginWithCopy().put(1, 1)
		time.Sleep(20 * time.Second)
		require.Zero(t, s.nodes[0].Engine.Statistics.CopyRevocations.Load(), "an open transaction uses the copy")
		require.NoError(t, user.commit())
		WaitUntil(t, "the copy is returned", func() bool { return s.nodes[0].Engine.Statistics.CopyRevocations.Load() > 0 })
	})
}

func TestPreparedReadersDoNotStarveWriter(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		// Their writes on node 0 keep them from using a copy.
		newReader := func(id int64) *scriptedTxn {
			reader := s.begin(s.nodes[1])
			require.NoError(t, putAmount(s.ctx, reader, encodeKey(ledgerIndex, 0, id), 0))
			reader.read(0, kv.Snapshot)
			return reader
		}
		first, second := newReader(1), newReader(2)
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		commit := startCall(first.commit)
		commit.requireBlocked(t)
		write := startCall(func() error {
			return runOnce(s.ctx, s.nodes[0].Engine, kv.Options{}, func(txn kv.Txn) error {
				_, err := addAmount(s.ctx, txn, getAccountKey(0), 5)
				return err
			})
		})
		time.Sleep(convergenceDelay / 4)
		requireRetryable(t, kv.Conflict, startCall(second.commit).wait(t))
		var value []byte
		lockingRead := startCall(func() error {
			return runOnce(s.ctx, s.nodes[0].Engine, kv.Options{LockReads: true}, func(txn kv.Txn) (err error) {
				value, err = txn.Get(s.ctx, getAccountKey(0), kv.ReadOptions{})
				return err
			})
		})
		time.Sleep(convergenceDelay / 4)
		prepare.release()
		for _, call := range []pendingCall{commit, write, lockingRead} {
			require.NoError(t, call.wait(t))
		}
		require.EqualValues(t, 5, decodeAmount(value))
	})
}

func TestWriterWaitsBoundedTimeForCopyOfUnreachableNode(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.leaseCopy(s.nodes[1], 0)
		s.pauseAllControllers()
		s.nodes[1].Process.Pause(false)
		writer, startedAt := s.begin(s.nodes[0]), time.Now()
		write := startCall(func() error {
			return writer.Write(s.ctx, []kv.Mutation{{Key: getAccountKey(0), Value: encodeAmount(1)}})
		})
		requireRetryable(t, kv.Move, write.wait(t))
		require.Less(t, time.Since(startedAt), 2*time.Second) // in virtual time
	})
}

func TestReadCopyDoesNotFailWriterWithLockTimeout(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.leaseCopy(s.nodes[1], 0)
		s.nodes[1].Process.Pause(false)
		time.AfterFunc(100*time.Millisecond, s.nodes[1].Process.Resume)
		writer := s.begin(s.nodes[0])
		writer.SetLockTimeout(10 * time.Millisecond)
		require.NoError(t, writer.put(0, 1).commit())
	})
}

func TestLockTimeoutEndsWaitForCopyOfSealedNode(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.leaseCopy(s.nodes[1], 0)
		s.nodes[1].Process.Pause(false)
		for !s.nodes[0].Engine.Cluster.GetView().IsFenced(s.nodes[1].ID) {
			time.Sleep(time.Millisecond)
		}
		s.pauseAllControllers() // before the recovery
		writer, startedAt := s.begin(s.nodes[0]), time.Now()
		writer.SetLockTimeout(50 * time.Millisecond)
		requireRetryable(t, kv.Move, writer.Write(s.ctx, []kv.Mutation{{Key: getAccountKey(0), Value: encodeAmount(1)}}))
		require.Less(t, time.Since(startedAt), 200*time.Millisecond) // in virtual time
	})
}
