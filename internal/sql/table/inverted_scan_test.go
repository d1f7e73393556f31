package table

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/kvtest"
	"spate/internal/sql/catalog"
)

// spanCountingTxn records the number of spans of each ScanBatch.
type spanCountingTxn struct {
	kv.Txn
	maxSpanCount, totalSpanCount int
}

func (t *spanCountingTxn) ScanBatch(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, spans []keys.Span) ([][]kv.Entry, error) {
	t.maxSpanCount, t.totalSpanCount = max(t.maxSpanCount, len(spans)), t.totalSpanCount+len(spans)
	return t.Txn.ScanBatch(ctx, request, reduction, spans)
}

func TestSearchForManyTokensBoundsTheSpansOfARead(t *testing.T) {
	txn, err := kvtest.New().Begin(t.Context(), kv.Options{})
	require.NoError(t, err)
	defer txn.Rollback()
	scan := TokenScan{Index: &catalog.Index{Keys: make([]*catalog.IndexKey, 1)}, BatchSize: 100}
	scan.IsUnion = true
	for token := range int64(5000) {
		scan.Tokens = append(scan.Tokens, token)
	}
	counter := &spanCountingTxn{Txn: txn}
	require.NoError(t, scan.Run(t.Context(), counter, nil))
	require.Equal(t, len(scan.Tokens), counter.totalSpanCount)
	require.LessOrEqual(t, counter.maxSpanCount, maxSpansPerRead)
}
