package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

const (
	testGroup keys.GroupID = keys.FirstUserID
	// Indexes of testGroup.
	accountIndex keys.IndexID = keys.FirstUserID + iota
	ledgerIndex
	counterIndex
)

// Columns of test rows.
const (
	amountColumn row.ColumnID = 1 + iota
	targetColumn
	paddingColumn
)

func encodeRoute(tuple ...int64) []byte {
	route := keys.AppendGroup(nil, testGroup)
	for _, element := range tuple {
		route = keys.AppendInteger(route, element)
	}
	return route
}

func encodeKey(index keys.IndexID, tuple ...int64) []byte {
	return keys.Join(index, encodeRoute(tuple...))
}

func decodeKey(key []byte) (tuple []int64) {
	for rest := key[keys.PrefixLength:]; len(rest) > 0; {
		var element keys.Element
		element, rest, _ = keys.DecodeElement(rest)
		tuple = append(tuple, element.Integer)
	}
	return tuple
}

func encodeAmount(amount int64) []byte { return row.AppendInteger(nil, amountColumn, amount) }
func decodeAmount(value []byte) int64  { return row.FindField(value, amountColumn).Integer }

func getIndexSpan(index keys.IndexID) keys.Span {
	return keys.Span{Start: encodeKey(index), End: keys.PrefixEnd(encodeKey(index))}
}

func scanAll(ctx context.Context, txn kv.Txn, request kv.ScanRequest) (entries []kv.Entry, err error) {
	for !request.Span.IsEmpty() && err == nil {
		entries, err = txn.Scan(ctx, &request, entries)
	}
	return entries, err
}

func putAmount(ctx context.Context, txn kv.Txn, key []byte, amount int64) error {
	return txn.Write(ctx, []kv.Mutation{{Key: key, Value: encodeAmount(amount)}})
}

// addAmount adds amount to the row at key unless the result would be negative.
func addAmount(ctx context.Context, txn kv.Txn, key []byte, amount int64) (bool, error) {
	const limit = 1 << 40
	result, err := txn.Add(ctx, key, []kv.Delta{{
		Column: amountColumn, Amount: amount, Condition: kv.Interval{Min: -amount, Max: limit}, Bounds: kv.Interval{Min: 0, Max: 2 * limit},
	}})
	if err != nil || result != kv.NeedsLock {
		return result == kv.Applied, err
	}
	return addAmountWithLock(ctx, txn, key, amount)
}

func addAmountWithLock(ctx context.Context, txn kv.Txn, key []byte, amount int64) (bool, error) {
	value, err := txn.Get(ctx, key, kv.ReadOptions{Mode: kv.Exclusive})
	if err != nil || value == nil || decodeAmount(value)+amount < 0 {
		return false, err
	}
	return true, putAmount(ctx, txn, key, decodeAmount(value)+amount)
}

func runOnce(ctx context.Context, db kv.DB, options kv.Options, body func(kv.Txn) error) error {
	txn, err := db.Begin(ctx, options)
	if err != nil {
		return err
	}
	defer txn.Rollback()
	if err := body(txn); err != nil {
		return err
	}
	return txn.Commit(ctx, kv.RequestRecord{})
}

func isRetryable(err error) bool {
	_, ok := errors.AsType[*kv.RetryError](err)
	return ok
}

// mustRun commits body on some node, retrying for up to a minute of virtual time.
func mustRun(t *testing.T, c *Cluster, body func(kv.Txn) error) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		err := runOnce(t.Context(), c.PickNode().Engine, kv.Options{}, body)
		if !isRetryable(err) || time.Now().After(deadline) {
			require.NoError(t, err)
			return
		}
	}
}
