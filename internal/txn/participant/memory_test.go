package participant

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

func TestOpenTransactionsShareMemory(t *testing.T) {
	e, lastID := newTestEngine(t), int64(0)
	// writeRows writes rows of 10,000 bytes, each in a statement of its own.
	writeRows := func(txn *testTxn, rowCount int) *wire.Result {
		result := &wire.Result{}
		for ; result.Status == wire.Result_OK && rowCount > 0; rowCount-- {
			lastID++
			result = txn.writeRow(t, keys.AppendInteger(slices.Clone(testKey), lastID), make([]byte, 10_000))
		}
		return result
	}
	first, second, third := beginTestTxn(e), beginTestTxn(e), beginTestTxn(e)
	require.Equal(t, wire.Result_OK, writeRows(first, 80).Status)
	require.Equal(t, wire.Result_OK, writeRows(second, 80).Status)
	exceeded := writeRows(third, 80)
	require.Equal(t, wire.Result_TOO_LARGE, exceeded.Status)
	assert.Equal(t, 2*e.MaxTransactionBytes, exceeded.Count)
	require.Equal(t, wire.Result_OK, writeRows(beginTestTxn(e), 10).Status, "a small transaction")
	first.End()
	third.End()
	assert.Equal(t, wire.Result_OK, writeRows(beginTestTxn(e), 80).Status)
}

func addLocks(p *participant, lockCount int) *kv.LimitError {
	p.referenceLockCount += lockCount
	p.memoryBytes += int64(lockCount) * LockOverheadBytes
	return p.checkMemory()
}

func TestRetryWithManyReferenceLocksIsRefusedOnFullHeap(t *testing.T) {
	e, excessBytes := newTestEngine(t), int64(0)
	e.MeasureHeapExcess = func() int64 { return excessBytes }
	first, second, last, small := &participant{engine: e}, &participant{engine: e}, &participant{engine: e}, &participant{engine: e}
	require.Nil(t, addLocks(first, 1000))
	require.Nil(t, addLocks(second, 1000))
	require.Nil(t, addLocks(last, 1000))
	ended := beginTestTxn(e)
	require.Nil(t, addLocks(&ended.participant, 1000))
	ended.End()
	excessBytes = 1
	assert.Nil(t, addLocks(small, 200))
	assert.Nil(t, addLocks(first, 0))
	assert.ErrorContains(t, addLocks(first, 200), "without free memory")
	assert.Nil(t, addLocks(second, 200), "the measurement precedes the end of the first")
	excessBytes = 2
	assert.ErrorContains(t, addLocks(second, 200), "without free memory")
	excessBytes = 3
	assert.Nil(t, addLocks(last, 200), "the measurement can include the locks of the refused ones")
}

func TestKnownBugManyRetriesGrowAboveMemoryLimit(t *testing.T) {
	e, excessBytes := newTestEngine(t), int64(0)
	e.MeasureHeapExcess = func() int64 { return excessBytes }
	retries := []*participant{{engine: e}, {engine: e}, {engine: e}}
	for _, retry := range retries {
		require.Nil(t, addLocks(retry, 1000))
	}
	excessBytes = 1
	require.NotNil(t, addLocks(retries[0], 200))
	assert.Nil(t, addLocks(retries[1], 200), "the bug is fixed if only the last retry grows above the limit")
}

func TestKnownBugEachChangeOfExcessRefusesAnotherRetry(t *testing.T) {
	e, excessBytes := newTestEngine(t), int64(0)
	e.MeasureHeapExcess = func() int64 { return excessBytes }
	retries := []*participant{{engine: e}, {engine: e}, {engine: e}}
	for _, retry := range retries {
		require.Nil(t, addLocks(retry, 1000))
	}
	excessBytes = 2
	require.NotNil(t, addLocks(retries[0], 200))
	excessBytes = 1 // the locks of the first, which would free more than the excess, are not collected yet
	assert.ErrorContains(t, addLocks(retries[1], 200), "without free memory")
}
