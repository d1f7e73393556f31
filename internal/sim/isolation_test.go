package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

func (s *scenario) getCounter(name string) uint64 {
	counters := Counters{}
	s.AddCounters(counters)
	return counters[name]
}

// startLockAndCommit writes key in the background and commits, or rolls back after an error.
func (x *scriptedTxn) startLockAndCommit(key []byte) pendingCall {
	return startCall(func() error {
		defer x.Rollback()
		if err := putAmount(x.ctx, x, key, 1); err != nil {
			return err
		}
		return x.commit()
	})
}

func TestDeadlockAbortsExactlyOneTransaction(t *testing.T) {
	// Transaction i runs on coordinators[i], locks a row in accounts[i], and asks for the row of the next one.
	for name, cycle := range map[string]struct{ coordinators, accounts []int64 }{
		"local":                  {[]int64{0, 0}, []int64{0, 0}},
		"local, of three":        {[]int64{0, 0, 0}, []int64{0, 0, 0}},
		"distributed":            {[]int64{0, 1}, []int64{0, 1}},
		"distributed, of three":  {[]int64{0, 1, 2}, []int64{0, 1, 2}},
		"with remote locks only": {[]int64{2, 2, 0}, []int64{0, 1, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				getKey := func(index int) []byte { return encodeKey(ledgerIndex, cycle.accounts[index], int64(index)) }
				var transactions []*scriptedTxn
				for index, coordinator := range cycle.coordinators {
					transactions = append(transactions, s.begin(s.nodes[coordinator]))
					require.NoError(t, putAmount(s.ctx, transactions[index], getKey(index), 1))
					time.Sleep(time.Millisecond)
				}
				var calls []pendingCall
				for index, transaction := range transactions {
					calls = append(calls, transaction.startLockAndCommit(getKey((index+1)%len(transactions))))
				}
				youngest := len(calls) - 1
				requireRetryable(t, kv.Deadlock, calls[youngest].wait(t))
				for _, call := range calls[:youngest] {
					require.NoError(t, call.wait(t))
				}
				require.EqualValues(t, 1, s.getCounter("txn.Deadlocks"))
			})
		})
	}
}

func TestLockQueueAbortsNoTransaction(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		const waiterCount = 9
		var waiters []*scriptedTxn
		for index := range int64(waiterCount) {
			// Each waiter is older than the holder and holds a lock, so it sends deadlock probes.
			waiters = append(waiters, s.begin(s.nodes[index%3]).put(2+index, 1))
		}
		holder := s.begin(s.nodes[1]).put(0, 1)
		var calls []pendingCall
		for _, waiter := range waiters {
			calls = append(calls, waiter.startLockAndCommit(getAccountKey(0)))
		}
		time.Sleep(5 * time.Second)
		require.GreaterOrEqual(t, s.getCounter("txn.LockWaits"), uint64(waiterCount))
		require.NoError(t, holder.commit())
		for _, call := range calls {
			require.NoError(t, call.wait(t))
		}
	})
}

func TestWriteSkewAcrossNodesIsRefused(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		left, right := s.begin(s.nodes[0]), s.begin(s.nodes[1])
		require.Zero(t, left.read(1, kv.Snapshot)+right.read(0, kv.Snapshot))
		left.put(0, 1)
		right.put(1, 1)
		require.NoError(t, left.commit())
		requireRetryable(t, kv.Conflict, right.commit())
		s.requireAmounts(1, 0)
	})
}

func TestPhantomAcrossNodesIsRefused(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		transactions := []*scriptedTxn{s.begin(s.nodes[0]), s.begin(s.nodes[1])}
		for index, transaction := range transactions {
			entries, err := scanAll(s.ctx, transaction, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
			require.NoError(t, err)
			require.Empty(t, entries)
			require.NoError(t, insertLedgerRow(s.ctx, transaction, encodeKey(ledgerIndex, int64(index+1), 7), 0, 0))
		}
		require.NoError(t, transactions[0].commit())
		time.Sleep(convergenceDelay) // its locks are gone everywhere, so only validation can refuse the other
		requireRetryable(t, kv.Conflict, transactions[1].commit())
	})
}

var errSoldOut = errors.New("the condition of the decrement is false")

// decrement takes 1 from account 0 by escrow, if it holds at least minimum.
func (x *scriptedTxn) decrement(minimum int64) error {
	const limit = 1 << 40
	result, err := x.Add(x.ctx, getAccountKey(0), []kv.Delta{{
		Column: amountColumn, Amount: -1, Condition: kv.Interval{Min: minimum, Max: limit}, Bounds: kv.Interval{Max: limit},
	}})
	if err == nil && result != kv.Applied {
		return errSoldOut
	}
	return err
}

func TestSoldOutFromCommitThatNeverBecomesDurable(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		owner := s.nodes[0]
		s.write(0, 1)
		loser := s.begin(owner)
		require.NoError(t, loser.confirm()) // from here on, it cannot be waiting for its freshness proof

		slots := s.holdRequests(matchObjects(owner.Process, objstore.OpPut, layout.Slot, memstore.BeforeEffect))
		buyer := s.begin(owner)
		require.NoError(t, buyer.decrement(1))
		commit := startCall(buyer.commit)
		slots.waitForHit(nil)
		require.ErrorIs(t, loser.decrement(1), errSoldOut)
		response := startCall(loser.confirm)
		response.requireBlocked(t)

		owner.Process.Kill(false)
		require.ErrorIs(t, commit.wait(t), kv.ErrInDoubt)
		requireRetryable(t, kv.Move, response.wait(t))
		s.requireAmounts(1)
	})
}

func TestPendingDecrementOfLastSeat(t *testing.T) {
	for name, isAborted := range map[string]bool{"aborts": true, "commits": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				s.write(0, 1)
				first, second := s.begin(s.nodes[1]), s.begin(s.nodes[2])
				require.NoError(t, first.decrement(1))
				decrement := startCall(func() error { return second.decrement(1) })
				decrement.requireBlocked(t)
				if isAborted {
					first.Rollback()
					require.NoError(t, decrement.wait(t))
				} else {
					require.NoError(t, first.commit())
					require.ErrorIs(t, decrement.wait(t), errSoldOut)
				}
				require.NoError(t, second.commit())
				s.requireDurableAmounts(0)
			})
		})
	}
}

func TestDecrementPreservesConditionOfPendingOne(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.write(0, 3)
		strict, lenient := s.begin(s.nodes[1]), s.begin(s.nodes[2])
		require.NoError(t, strict.decrement(3))
		// Its own condition holds in any case, but committing first would falsify the other's.
		decrement := startCall(func() error { return lenient.decrement(1) })
		decrement.requireBlocked(t)
		require.NoError(t, strict.commit())
		require.NoError(t, decrement.wait(t))
		require.NoError(t, lenient.commit())
		s.requireAmounts(1)
	})
}

func TestTransactionLargerThanSpillThreshold(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		// 20 MB on each of two nodes, which hold at most 16 MiB of a transaction in memory.
		const batchCount, batchSize, paddingBytes = 20, 250, 8000
		value := row.AppendBytes(nil, paddingColumn, make([]byte, paddingBytes))
		insert := func(txn kv.Txn, first, count int64) error {
			var mutations []kv.Mutation
			for id := first; id < first+count; id++ {
				mutations = append(mutations, kv.Mutation{Key: encodeKey(ledgerIndex, id%2, id), Value: value, MustNotExist: true})
			}
			return txn.Write(s.ctx, mutations)
		}
		large := s.begin(s.nodes[0])
		for batch := range int64(batchCount) {
			require.NoError(t, insert(large, batch*batchSize, batchSize))
		}
		require.Equal(t, &kv.KeyExistsError{}, insert(large, 0, 1), "a duplicate of its own spilled row")

		rival := s.begin(s.nodes[2])
		duplicate := startCall(func() error { return insert(rival, 1, 1) })
		duplicate.requireBlocked(t)
		prepares := s.recordRequests(matchRecords(nil, memstore.AfterEffect, func(record *nodestate.Record) bool { return len(record.Ingests) > 0 }))
		require.NoError(t, large.commit())
		prepares.waitForHit(s.nodes[0].Process)
		prepares.waitForHit(s.nodes[1].Process)
		require.Equal(t, &kv.KeyExistsError{}, duplicate.wait(t))

		s.KillNodes()
		s.waitForRemoval(s.nodes[0]) // so that the collector has had its chance at the files
		s.runAtOwner(0, func(txn kv.Txn) error {
			entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
			if err == nil {
				require.Equal(t, batchCount*batchSize, len(entries))
			}
			return err
		})
	})
}

func TestStatementDeletesMoreRowsThanFitInMemory(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		// In the lock table, these rows would take more than the limit of 16 MiB.
		const rowCount, batchSize = 80_000, 4000
		writeRows := func(txn kv.Txn, first int64, value []byte) {
			for ; first < rowCount; first += batchSize {
				var mutations []kv.Mutation
				for id := first; id < min(first+batchSize, rowCount); id++ {
					mutations = append(mutations, kv.Mutation{Key: encodeKey(ledgerIndex, 0, id), Value: value, MustNotExist: value != nil})
				}
				require.NoError(t, txn.Write(s.ctx, mutations))
			}
		}
		requireRowCount := func(txn kv.Txn, expected int) {
			entries, err := scanAll(s.ctx, txn, kv.ScanRequest{Span: getIndexSpan(ledgerIndex)})
			require.NoError(t, err)
			require.Equal(t, expected, len(entries))
		}
		loader := s.begin(s.nodes[0])
		writeRows(loader, 0, []byte{})
		require.NoError(t, loader.commit())

		deleter := s.begin(s.nodes[1])
		savepoint := deleter.CreateSavepoint()
		writeRows(deleter, 0, nil)
		requireRowCount(deleter, 0)
		require.NoError(t, deleter.RollbackTo(s.ctx, savepoint))
		requireRowCount(deleter, rowCount)
		writeRows(deleter, 3, nil)
		rival := s.begin(s.nodes[2])
		lock := rival.startLockAndCommit(encodeKey(ledgerIndex, 0, 10))
		lock.requireBlocked(t)
		require.NoError(t, deleter.commit())
		require.NoError(t, lock.wait(t))
		requireRowCount(s.begin(s.nodes[0]), 3+1)
	})
}

func TestDeadlockIsFoundThroughCoordinatorWhoseLocalLocksWereAborted(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		older := s.begin(s.nodes[2]).put(2, 1).put(0, 1)
		younger := s.begin(s.nodes[2]).put(1, 1)
		s.move(encodeRoute(2), s.nodes[0])
		require.EqualValues(t, 1, s.getCounter("txn.MoveAborts"))

		olderCall, youngerCall := older.startLockAndCommit(getAccountKey(1)), younger.startLockAndCommit(getAccountKey(0))
		requireRetryable(t, kv.Deadlock, youngerCall.wait(t))
		requireRetryable(t, kv.Move, olderCall.wait(t))
	})
}
