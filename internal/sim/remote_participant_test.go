package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
)

func TestNodeKeepsCauseOfAbort(t *testing.T) {
	for name, speculates := range map[string]bool{"write": false, "buffered write": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				older := s.begin(s.nodes[1]).put(0, 1)
				younger := s.begin(s.nodes[1])
				require.NoError(t, younger.lockRow(3, kv.Exclusive))
				wait := older.startLastLock(3)
				younger.Speculate(speculates)
				err := putAmount(s.ctx, younger, getAccountKey(0), 2)
				if err == nil {
					err = younger.confirm()
				}
				requireRetryable(t, kv.Deadlock, err)
				requireRetryable(t, kv.Deadlock, younger.RestartFrom(s.ctx, younger.CreateSavepoint()))
				require.NoError(t, wait.wait(t))
			})
		})
	}
}

func TestSavepointSurvivesCancellationOnAnotherNode(t *testing.T) {
	for _, statement := range []string{"SELECT FROM counters WHERE id = 2 FOR UPDATE", "INSERT INTO counters VALUES (6, 0), (5, 0)"} {
		t.Run(statement, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				holder := s.openSession("BEGIN", "UPDATE counters SET total = 9 WHERE id = 2; INSERT INTO counters VALUES (5, 9)")
				waiter := s.openSession("SET statement_timeout = 500", "BEGIN", "UPDATE counters SET total = 1 WHERE id = 0",
					"INSERT INTO counters VALUES (7, 1)", "SAVEPOINT nested")
				waiter.requireSQLState("57014", statement)
				waiter.requireRows("ROLLBACK TO nested")
				waiter.requireRows("COMMIT")
				holder.requireRows("ROLLBACK")
				require.Equal(t, "[0 1][1 0][2 0][7 1]", waiter.requireRows("SELECT * FROM counters ORDER BY id"))
			})
		})
	}
}

func TestLocksAreReleasedWhenTransactionHasEnded(t *testing.T) {
	for name, commits := range map[string]bool{"commit": true, "rollback": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				holder := s.begin(s.nodes[0]).put(0, 1).put(1, 1)
				s.nodes[0].Process.DegradeLink(20*time.Millisecond, 0)
				if commits {
					require.NoError(t, holder.commit())
				}
				holder.Rollback()
				_, err := s.begin(s.nodes[1]).Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
				require.NoError(t, err)
			})
		})
	}
}

func TestLockTimeoutDoesNotApplyToSnapshotRead(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		commit := startCall(s.begin(s.nodes[0]).put(0, 1).put(1, 1).commit)
		prepare.waitForHit(nil)
		startRead := func(mode kv.ReadMode) pendingCall {
			reader := s.begin(s.nodes[0])
			reader.SetLockTimeout(10 * time.Millisecond)
			return startCall(func() error {
				_, err := reader.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: mode})
				return err
			})
		}
		require.ErrorIs(t, startRead(kv.Shared).wait(t), kv.ErrLockUnavailable)
		read := startRead(kv.Snapshot)
		read.requireBlocked(t)
		prepare.release()
		require.NoError(t, read.wait(t))
		require.NoError(t, commit.wait(t))
	})
}

func TestProvisionalReadsSeeAllOfATransferOrFail(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed": true, "prepared": false} {
		for placement, account := range map[string]int64{"one node": 0, "two nodes": 1} {
			t.Run(name+", "+placement, func(t *testing.T) {
				runScenario(t, func(t *testing.T, s *scenario) {
					reader := s.beginWith(s.nodes[2], kv.Options{ReadsProvisionally: true, MayTakeOverLocks: true}).put(2, 1)
					source := encodeKey(accountIndex, account, 1)
					_, err := reader.Get(s.ctx, source, kv.ReadOptions{})
					require.NoError(t, err)
					require.NoError(t, reader.confirm())
					prepare := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, isPrepare))
					transfer := s.begin(s.nodes[1]).put(0, 1)
					require.NoError(t, putAmount(s.ctx, transfer, source, -1))
					commit := startCall(transfer.commit)
					prepare.waitForHit(nil)
					time.AfterFunc(convergenceDelay, prepare.release)
					if isCommitted {
						require.NoError(t, commit.wait(t))
					}
					require.EqualValues(t, 1, reader.read(0, kv.Snapshot))
					requireRetryable(t, kv.Conflict, reader.confirm())
				})
			})
		}
	}
}

// commitOverCutLink commits a write of account 1 whose outcome does not reach nodes[1].
func (s *scenario) commitOverCutLink() {
	holder := s.begin(s.nodes[0]).put(0, 1).put(1, 1)
	prepare := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, isPrepare))
	commit := startCall(holder.commit)
	prepare.waitForHit(nil)
	time.Sleep(100 * time.Millisecond) // the vote of nodes[1] arrives
	s.nodes[0].Process.SetCut(s.nodes[1].Process, true)
	prepare.release()
	require.NoError(s.t, commit.wait(s.t))
}

func TestNoWaitReportsNoLockOfAcknowledgedCommit(t *testing.T) {
	runScenarioWithLastingCut(t, func(t *testing.T, s *scenario) {
		lockRow := func() error {
			rival := s.begin(s.nodes[1])
			defer rival.Rollback()
			_, err := rival.Get(s.ctx, getAccountKey(1), kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.NoWait})
			return err
		}
		s.commitOverCutLink()
		lock := startCall(lockRow)
		time.Sleep(100 * time.Millisecond)
		s.nodes[0].Process.SetCut(s.nodes[1].Process, false)
		require.NoError(t, lock.wait(t))

		s.commitOverCutLink()
		startedAt := time.Now()
		requireRetryable(t, kv.Move, lockRow())
		require.Less(t, time.Since(startedAt), 2*time.Second) // in virtual time
	})
}

func TestRollbackToSavepointDiscardsBufferedWriteOfCancelledStatement(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder, waiter := s.begin(s.nodes[1]).put(1, 1), s.begin(s.nodes[0])
		waiter.Speculate(true)
		savepoint := waiter.put(0, 2).put(2, 2).CreateSavepoint()
		waiter.put(1, 2)
		require.NoError(t, startCall(func() error { return waiter.RollbackAndUnlock(s.ctx, savepoint) }).wait(t))
		require.NoError(t, holder.commit())
		require.NoError(t, waiter.commit())
		s.requireAmounts(2, 1, 2)
	})
}

func TestKeyShareLockWaitsForPreparedDeltaOfItsColumn(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		writer, bounds := s.begin(s.nodes[0]).put(1, 1), kv.Interval{Max: 100}
		_, err := writer.Add(s.ctx, getAccountKey(0), []kv.Delta{{Column: 1, Amount: 7, Condition: bounds, Bounds: bounds}})
		require.NoError(t, err)
		prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
		commit := startCall(writer.commit)
		prepare.waitForHit(nil)
		time.AfterFunc(100*time.Millisecond, prepare.release)
		options := kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence | row.GetMask(1), LocksKeys: true}
		value, err := s.begin(s.nodes[0]).Get(s.ctx, getAccountKey(0), options)
		require.NoError(t, err)
		require.Equal(t, encodeAmount(7), value)
		require.NoError(t, commit.wait(t))
	})
}

// A remote prepare cannot wait, so younger readers that keep retrying would fail it every time.
func TestRemotePrepareOfRetryAbortsYoungerRerunnableReader(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		older := s.beginWith(s.nodes[0], kv.Options{LockReads: true}).put(0, 1).put(1, 1)
		time.Sleep(10 * time.Millisecond)
		younger := s.beginWith(s.nodes[1], kv.Options{IsRerunnable: true})
		span := getIndexSpan(accountIndex)
		span.Start = getAccountKey(1)
		_, err := scanAll(s.ctx, younger, kv.ScanRequest{Span: span, ReadOptions: kv.ReadOptions{Mode: kv.Shared, Columns: row.GetMask(1)}})
		require.NoError(t, err)
		require.NoError(t, older.commit())
		requireRetryable(t, kv.Conflict, younger.commit())
	})
}
