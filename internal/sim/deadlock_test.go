package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// lockRow locks one of a series of rows of which consecutive ones are on different nodes.
func (x *scriptedTxn) lockRow(index int, mode kv.ReadMode) error {
	_, err := x.Get(x.ctx, encodeKey(accountIndex, int64(index%3), int64(index)), kv.ReadOptions{Mode: mode})
	return err
}

// startLastLock locks a row exclusively and then ends the transaction.
func (x *scriptedTxn) startLastLock(index int) pendingCall {
	return startCall(func() error {
		defer x.Rollback()
		return x.lockRow(index, kv.Exclusive)
	})
}

func (s *scenario) countProbeMessages() (count uint64) {
	for _, node := range s.nodes {
		count += node.Engine.Statistics.ProbeMessages.Load()
	}
	return count
}

func TestLongDeadlockCycleAbortsItsYoungestTransaction(t *testing.T) {
	const cycleLength = 60
	runScenario(t, func(t *testing.T, s *scenario) {
		var members []*scriptedTxn
		for index := range cycleLength {
			members = append(members, s.begin(s.nodes[(index+2)%3]))
			require.NoError(t, members[index].lockRow(index, kv.Exclusive))
			time.Sleep(time.Millisecond)
		}
		var waits []pendingCall
		for index, member := range members {
			waits = append(waits, member.startLastLock((index+1)%cycleLength))
		}
		requireRetryable(t, kv.Deadlock, waits[cycleLength-1].wait(t))
		for _, wait := range waits[:cycleLength-1] {
			require.NoError(t, wait.wait(t))
		}
	})
}

// Each transaction waits for every one of the previous layer, so the number of paths is exponential in layerCount.
func TestDeadlockProbeVisitsEachTransactionOnce(t *testing.T) {
	const layerCount, layerWidth = 7, 3
	runScenario(t, func(t *testing.T, s *scenario) {
		holder := s.begin(s.nodes[0])
		require.NoError(t, holder.lockRow(0, kv.Exclusive))
		var waits []pendingCall
		for index := range layerCount * layerWidth {
			layer, waiter := index/layerWidth, s.begin(s.nodes[index%3])
			require.NoError(t, waiter.lockRow(layer+1, kv.Shared))
			waits = append(waits, waiter.startLastLock(layer))
			time.Sleep(time.Millisecond)
		}
		time.Sleep(convergenceDelay)
		previousCount := s.countProbeMessages()
		time.Sleep(time.Second)
		// A probe takes two messages for each older transaction, and a waiter starts at most 16 per second.
		require.LessOrEqual(t, s.countProbeMessages()-previousCount, uint64(16*len(waits)*len(waits)))
		holder.Rollback()
		for _, wait := range waits {
			require.NoError(t, wait.wait(t))
		}
	})
}

func TestDeadlockBehindWaiterForKeyShareIsDetected(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		holder, locker, buyer := s.begin(s.nodes[0]), s.begin(s.nodes[0]), s.begin(s.nodes[0]).put(1, 1)
		_, err := holder.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence, LocksKeys: true})
		require.NoError(t, err)
		lock := startCall(func() error {
			defer locker.Rollback()
			_, err := locker.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
			return err
		})
		lock.requireBlocked(t)
		addition := startCall(func() error {
			defer buyer.Rollback()
			_, err := addAmount(s.ctx, buyer, getAccountKey(0), 1)
			return err
		})
		addition.requireBlocked(t)
		update := holder.startLockAndCommit(getAccountKey(1))
		requireRetryable(t, kv.Deadlock, addition.wait(t))
		require.NoError(t, update.wait(t))
		require.NoError(t, lock.wait(t))
	})
}

// The writer waits in turn for the reader of the range and for a holder of the row, and only the reader is in the cycle.
func TestDeadlockIsFoundWhileBlockerOfWriterAlternates(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key := encodeKey(ledgerIndex, 0, 0)
		mustRun(t, s.Cluster, func(txn kv.Txn) error { return putAmount(s.ctx, txn, key, 1) })
		reader := s.begin(s.nodes[1])
		time.Sleep(time.Millisecond)
		writer := s.begin(s.nodes[0]).put(1, 1)
		_, err := scanAll(s.ctx, reader, kv.ScanRequest{Span: getIndexSpan(ledgerIndex), ReadOptions: kv.ReadOptions{Mode: kv.Shared}})
		require.NoError(t, err)
		read := reader.startLockAndCommit(getAccountKey(1))
		read.requireBlocked(t)

		var holders sync.WaitGroup
		defer holders.Wait()
		deadline := time.Now().Add(time.Second)
		for range 2 {
			holders.Go(func() {
				for time.Now().Before(deadline) {
					holder := s.begin(s.nodes[0])
					_, err := holder.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
					assert.NoError(t, err)
					time.Sleep(700 * time.Microsecond)
					holder.Rollback()
				}
			})
		}
		_, err = addAmount(s.ctx, writer, key, -1)
		requireRetryable(t, kv.Deadlock, err)
		writer.Rollback()
		require.Positive(t, time.Until(deadline), "the deadlock lasted until the row had no more holders")
		require.NoError(t, read.wait(t))
	})
}

// The holder of the row is younger than the cycle, so probes end there, and it keeps the row until the test ends.
func TestDeadlockIsFoundWhileDeltaIsQueuedBehindLaterHolder(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key := encodeKey(ledgerIndex, 0, 0)
		mustRun(t, s.Cluster, func(txn kv.Txn) error { return putAmount(s.ctx, txn, key, 1) })
		writer := s.begin(s.nodes[0]).put(1, 1)
		time.Sleep(time.Millisecond)
		reader := s.begin(s.nodes[1])
		_, err := scanAll(s.ctx, reader, kv.ScanRequest{Span: getIndexSpan(ledgerIndex), ReadOptions: kv.ReadOptions{Mode: kv.Shared}})
		require.NoError(t, err)
		addition := startCall(func() error {
			_, err := addAmount(s.ctx, writer, key, -1)
			return err
		})
		addition.requireBlocked(t)
		holder := s.begin(s.nodes[0])
		_, err = holder.Get(s.ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
		require.NoError(t, err)
		addition.requireBlocked(t)

		requireRetryable(t, kv.Deadlock, reader.startLockAndCommit(getAccountKey(1)).wait(t))
		reader.Rollback()
		holder.Rollback()
		require.NoError(t, addition.wait(t))
		require.NoError(t, writer.commit())
	})
}

// Each buyer locks the parent row and then waits for the oldest transaction, which waits for all those locks.
func TestDeadlockVictimsDoNotStarveOldestTransaction(t *testing.T) {
	const buyerCount, maxAttemptCount = 8, 8
	const update, deletion = "UPDATE counters SET total = total * 2 WHERE id = 2", "DELETE FROM parents WHERE id = 1"
	const keyShare = "SELECT 1 FROM parents WHERE id = 1 FOR KEY SHARE"
	for name, test := range map[string]struct{ oldestStatement, buyerStatement string }{
		"key share and lock":       {"SELECT 1 FROM parents WHERE id = 1 FOR UPDATE", keyShare},
		"key share and deletion":   {deletion, keyShare},
		"foreign key and deletion": {deletion, "INSERT INTO children VALUES (1)"},
	} {
		t.Run(name, func(t *testing.T) {
			runSQLScenario(t, func(t *testing.T, s *sqlScenario) {
				helper := s.openSession("CREATE TABLE parents (id int PRIMARY KEY)", "INSERT INTO parents VALUES (1)",
					"CREATE TABLE children (parent_id int REFERENCES parents ON DELETE CASCADE)")
				oldest := s.openSession("BEGIN", update)
				var purchases []pendingCall
				for range buyerCount {
					buyer := s.openSession()
					for range 2 { // A foreign key check takes a lock only after two conflicts.
						buyer.requireRows("BEGIN; SELECT total FROM counters WHERE id = 0; UPDATE counters SET total = 1 WHERE id = 1")
						helper.requireRows("UPDATE counters SET total = total + 1 WHERE id = 0")
						buyer.requireSQLState("40001", "COMMIT")
					}
					purchases = append(purchases, startCall(func() (err error) {
						for range maxAttemptCount {
							if _, err = buyer.fetchRows("BEGIN; " + test.buyerStatement); err == nil {
								_, err = buyer.fetchRows(update + "; COMMIT")
							}
							_, rollbackErr := buyer.fetchRows("ROLLBACK")
							assert.NoError(t, rollbackErr)
							if getSQLState(err) != "40001" {
								break
							}
						}
						return err
					}))
					time.Sleep(20 * time.Millisecond)
				}
				require.NoError(t, oldest.startScript(test.oldestStatement+"; COMMIT").wait(t))
				for _, purchase := range purchases {
					if err := purchase.wait(t); getSQLState(err) != "23503" {
						require.NoError(t, err)
					}
				}
			})
		})
	}
}

func TestOnlyKeyShareOfYoungerRetryWaitsBehindDeletion(t *testing.T) {
	runScenario(t, func(t *testing.T, s *scenario) {
		key, keyShare := getAccountKey(0), kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence, LocksKeys: true}
		begin := func(locksReads bool) *scriptedTxn {
			time.Sleep(time.Millisecond)
			return s.beginWith(s.nodes[0], kv.Options{LockReads: locksReads})
		}
		startRead := func(txn kv.Txn, options kv.ReadOptions) pendingCall {
			return startCall(func() error {
				_, err := txn.Get(s.ctx, key, options)
				return err
			})
		}
		older, deleter, holder, scanner := begin(true), begin(false), begin(true), begin(true)
		require.NoError(t, startRead(holder, keyShare).wait(t))
		_, err := scanAll(s.ctx, scanner, kv.ScanRequest{Span: keys.Span{Start: key, End: getAccountKey(1)}, ReadOptions: kv.ReadOptions{Mode: kv.Shared}})
		require.NoError(t, err)
		deletion := startCall(func() error { return deleter.Write(s.ctx, []kv.Mutation{{Key: key}}) })
		deletion.requireBlocked(t)

		checker, waiter, admitted := begin(true).put(1, 1), begin(true), []*scriptedTxn{older, holder, scanner, begin(false)}
		for _, txn := range admitted {
			require.NoError(t, startRead(txn, keyShare).wait(t))
		}
		require.NoError(t, startRead(checker, kv.ReadOptions{Columns: row.Existence}).wait(t))
		lock := startRead(waiter, keyShare)
		lock.requireBlocked(t)
		for _, txn := range admitted {
			txn.Rollback()
		}
		require.NoError(t, deletion.wait(t))
		require.NoError(t, deleter.commit())
		require.NoError(t, lock.wait(t))
		waiter.Rollback()
		requireRetryable(t, kv.Conflict, checker.commit())
	})
}

func TestNonblockingKeyShareOfRetryIgnoresWaiters(t *testing.T) {
	keyShare := kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence, LocksKeys: true}
	for name, policy := range map[string]kv.WaitPolicy{"no wait": kv.NoWait, "skip locked": kv.Skip} {
		for waiterName, runWaiter := range map[string]func(*scriptedTxn, []byte) error{
			"deletion": func(txn *scriptedTxn, key []byte) error { return txn.Write(txn.ctx, []kv.Mutation{{Key: key}}) },
			"lock": func(txn *scriptedTxn, key []byte) error {
				_, err := txn.Get(txn.ctx, key, kv.ReadOptions{Mode: kv.Exclusive, LocksKeys: true})
				return err
			},
		} {
			t.Run(name+" and "+waiterName, func(t *testing.T) {
				runScenario(t, func(t *testing.T, s *scenario) {
					key, holder, waiter := getAccountKey(0), s.begin(s.nodes[0]), s.begin(s.nodes[0])
					_, err := holder.Get(s.ctx, key, keyShare)
					require.NoError(t, err)
					call := startCall(func() error { return runWaiter(waiter, key) })
					call.requireBlocked(t)

					retry, options := s.beginWith(s.nodes[0], kv.Options{LockReads: true}), keyShare
					options.Wait = policy
					value, err := retry.Get(s.ctx, key, options)
					require.NoError(t, err)
					require.NotNil(t, value)
					holder.Rollback()
					call.requireBlocked(t)
					retry.Rollback()
					require.NoError(t, call.wait(t))
				})
			})
		}
	}
}
