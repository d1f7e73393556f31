package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/objstore/memstore"
)

// startPreparedReader starts a transaction that reads account 0 and sets account 1, where its prepare is held.
func (s *scenario) startPreparedReader() (*breakpoint, pendingCall) {
	prepare := s.holdRequests(matchRecords(s.nodes[1].Process, memstore.BeforeEffect, isPrepare))
	reader := s.begin(s.nodes[0]).put(1, 1)
	reader.read(0, kv.Snapshot)
	commit := startCall(reader.commit)
	prepare.waitForHit(nil)
	return prepare, commit
}

func TestWriterFollowsPreparedReaderWithEitherOutcome(t *testing.T) {
	for name, readerAmount := range map[string]int64{"committed": 1, "aborted": 0} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				prepare, reader := s.startPreparedReader()
				writer := startCall(s.begin(s.nodes[2]).put(0, 5).commit)
				writer.requireBlocked(t)
				require.Zero(t, s.nodes[0].Engine.Statistics.LockWaits.Load())
				if readerAmount == 0 {
					s.nodes[1].Process.Kill(false)
				} else {
					prepare.release()
				}
				require.Equal(t, readerAmount == 1, reader.wait(t) == nil)
				require.NoError(t, writer.wait(t))
				s.requireDurableAmounts(5, readerAmount)
			})
		})
	}
}

// A recovery that does not find the reader's abort in the log aborts the writer too.
func TestWriterDoesNotVoteBeforeAbortOfReaderIsDurable(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.startPreparedReader()
		writer := startCall(s.begin(s.nodes[2]).put(0, 5).put(2, 5).commit)
		writer.requireBlocked(t)
		abort := s.holdRequests(matchRecords(s.nodes[0].Process, memstore.BeforeEffect, func(record *nodestate.Record) bool {
			return record.Kind == nodestate.Record_OUTCOME
		}))
		s.nodes[1].Process.Kill(false)
		abort.waitForHit(nil)
		time.Sleep(convergenceDelay)
		s.nodes[0].Process.Kill(false)
		requireRetryable(t, kv.Move, writer.wait(t))
		s.requireDurableAmounts(0, 0, 0)
	})
}

// Each prepare carries a write to the other's row. If both became dependents, neither would ever vote.
func TestCrossingPreparesFormNoCycle(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		require.NoError(t, s.begin(s.nodes[0]).put(1, 0).commit()) // opens the connections
		require.NoError(t, s.begin(s.nodes[1]).put(0, 0).commit())
		time.Sleep(convergenceDelay)
		left, right := s.beginOneShot(s.nodes[0]).put(0, 1).put(1, 1), s.beginOneShot(s.nodes[1]).put(1, 2).put(0, 2)
		leftCommit, rightCommit := startCall(left.commit), startCall(right.commit)
		leftErr, rightErr := leftCommit.wait(t), rightCommit.wait(t)
		require.True(t, isRetryable(leftErr) || isRetryable(rightErr))
	})
}

func TestScanConflictsOnlyWithRowsThatMatchItsPredicate(t *testing.T) {
	getKey := func(id, class int64) []byte { return encodeKey(ledgerIndex, 1, id, class) }
	for name, test := range map[string]struct {
		write      kv.Mutation
		isConflict bool
	}{
		"insert that fails the key condition":   {kv.Mutation{Key: getKey(3, 1), Value: encodeAmount(7)}, false},
		"insert that fails the value condition": {kv.Mutation{Key: getKey(3, 0), Value: encodeAmount(8)}, false},
		"delete of a rejected row":              {kv.Mutation{Key: getKey(2, 0)}, false},
		"matching insert":                       {kv.Mutation{Key: getKey(3, 0), Value: encodeAmount(7)}, true},
		"update into the result":                {kv.Mutation{Key: getKey(2, 0), Value: encodeAmount(7)}, true},
		"update out of the result":              {kv.Mutation{Key: getKey(1, 0), Value: encodeAmount(8)}, true},
		"delete of a returned row":              {kv.Mutation{Key: getKey(1, 0)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, s *scenario) {
				write := func(mutations ...kv.Mutation) {
					s.runAtOwner(1, func(txn kv.Txn) error { return txn.Write(s.ctx, mutations) })
				}
				write(kv.Mutation{Key: getKey(1, 0), Value: encodeAmount(7)}, kv.Mutation{Key: getKey(2, 0), Value: encodeAmount(8)})
				reader := s.begin(s.nodes[0])
				entries, err := scanAll(s.ctx, reader, kv.ScanRequest{
					Span:          getIndexSpan(ledgerIndex),
					Conditions:    []row.Condition{{Operand: row.Field{Column: amountColumn, Integer: 7}, Accepted: row.Equal}},
					KeyConditions: []kv.KeyCondition{{Element: 2, Operand: keys.AppendInteger(nil, 0), Accepted: row.Equal}},
				})
				require.NoError(t, err)
				require.Len(t, entries, 1)
				write(test.write)
				err = reader.put(0, 1).commit()
				if !test.isConflict {
					require.NoError(t, err)
					return
				}
				var conflict *kv.RetryError
				require.ErrorAs(t, err, &conflict)
				require.Equal(t, test.write.Key, conflict.Key)
			})
		})
	}
}

func TestClaimingScanLocksWhatItReturnsUntilUnlock(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		claimAccount := func() (*scriptedTxn, int64) {
			txn := s.begin(s.nodes[2])
			t.Cleanup(txn.Rollback)
			scan := &kv.ScanRequest{ReadOptions: kv.ReadOptions{Mode: kv.Exclusive, Wait: kv.Skip}, Span: getIndexSpan(accountIndex), Limit: 1}
			for !scan.Span.IsEmpty() {
				entries, err := txn.Scan(s.ctx, scan, nil)
				require.NoError(t, err)
				if len(entries) > 0 {
					return txn, decodeKey(entries[0].Key)[0]
				}
			}
			return txn, -1
		}
		first, firstAccount := claimAccount()
		second, secondAccount := claimAccount()
		require.Equal(t, []int64{0, 1}, []int64{firstAccount, secondAccount})
		require.NoError(t, first.put(0, 1).Unlock(s.ctx, [][]byte{getAccountKey(0)}, kv.Exclusive))
		require.NoError(t, second.Unlock(s.ctx, [][]byte{getAccountKey(1)}, kv.Exclusive))
		_, thirdAccount := claimAccount()
		require.EqualValues(t, 1, thirdAccount, "a written key stays locked")
	})
}

func TestCommitAfterProvisionalReadOfLostWriteFails(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		s.startChain(s.nodes[0])
		txn, err := s.nodes[2].Engine.Begin(s.ctx, kv.Options{ReadsProvisionally: true, MayTakeOverLocks: true})
		require.NoError(t, err)
		reader := &scriptedTxn{txn, t, s.ctx}
		require.EqualValues(t, 3, reader.read(0, kv.Exclusive))
		require.NoError(t, reader.confirm())
		commit := startCall(reader.commit)
		commit.requireBlocked(t)
		s.nodes[1].Process.Kill(false)
		requireRetryable(t, kv.Cascade, commit.wait(t))
	})
}
