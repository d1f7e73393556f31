package txn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

func TestOpenTransactionsShareMemory(t *testing.T) {
	e, lastID := newTestEngine(t), int64(0)
	// writeRows writes rows of 10,000 bytes, each in a statement of its own.
	writeRows := func(txn *Txn, rowCount int) (err error) {
		for ; err == nil && rowCount > 0; rowCount-- {
			lastID++
			txn.CreateSavepoint()
			mutation := kv.Mutation{Key: keys.AppendInteger(slices.Clone(testKey), lastID), Value: make([]byte, 10_000)}
			_, err = txn.runAt(t.Context(), e.Node, txn.newWriteRequest([]kv.Mutation{mutation}, []int{0}))
		}
		return err
	}
	first, second, third := beginTestTxn(t, e), beginTestTxn(t, e), beginTestTxn(t, e)
	require.NoError(t, writeRows(first, 80))
	require.NoError(t, writeRows(second, 80))
	var exceeded *kv.LimitError
	require.ErrorAs(t, writeRows(third, 80), &exceeded)
	assert.Equal(t, 2*e.MaxTransactionBytes, exceeded.Limit)
	require.NoError(t, writeRows(beginTestTxn(t, e), 10), "a small transaction")
	first.Rollback()
	third.Rollback()
	assert.NoError(t, writeRows(beginTestTxn(t, e), 80))
}
