package sim

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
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
		_, err := holder.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Shared, Columns: row.Existence, GuardsKeys: true})
		require.NoError(t, err)
		lock := startCall(func() error {
			defer locker.Rollback()
			_, err := locker.Get(s.ctx, getAccountKey(0), kv.ReadOptions{Mode: kv.Exclusive, GuardsKeys: true})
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
