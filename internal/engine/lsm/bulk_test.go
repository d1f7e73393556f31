package lsm

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// WriteBulk is WriteVersions for whole rows. A nil value deletes its key.
func (s *Store) WriteBulk(ctx context.Context, sorted iter.Seq2[[]byte, []byte]) (*Bulk, error) {
	return s.WriteVersions(ctx, func(yield func([]byte, Version) bool) {
		sorted(func(key, value []byte) bool { return yield(key, newBulkVersion(value, row.AllColumns)) })
	})
}

func TestMergedBulkKeepsLastWriteAndEveryChangedColumn(t *testing.T) {
	const keyCount, bulkCount = 3000, 4
	h := newHarness(t, 0)
	set, values, columns := h.store.NewWriteSet(), map[int][]byte{}, map[int]row.Mask{}
	var inputs []*Bulk
	for step := range bulkCount {
		for number := 0; number < keyCount; number += step + 1 {
			for repetition := range 2 {
				changed := row.GetMask(row.ColumnID(1 + 2*step + repetition))
				values[number] = [][]byte{nil, makeRow(int64(step), 10), makeRow(int64(number), 20)}[(number+step+repetition)%3]
				columns[number] |= changed
				set.Apply(makeKey(1, number), values[number], changed, 1)
			}
		}
		set.Apply(makeKey(2, step), []byte{}, row.AllColumns, 1)
		bulk, err := set.FreezeBuffer()(t.Context())
		require.NoError(t, err)
		inputs = append(inputs, bulk)
	}
	merged, err := h.store.MergeBulks(t.Context(), inputs)
	require.NoError(t, err)
	require.Equal(t, 1, measureOverlapDepth(merged.Files))
	require.Contains(t, merged.Files, inputs[0].Files[len(inputs[0].Files)-1], "an index in key order needs no rewrite")

	p := h.store.newBulkPartition()
	p.Ingest(merged.Files, 2, 2)
	fetchUntilComplete := func(read *Read, attempt func() bool) {
		for !attempt() {
			_, err := h.store.Fetch(t.Context(), read)
			require.NoError(t, err)
		}
	}
	read := &Read{Snapshot: 2}
	for number, expected := range values {
		key := makeKey(1, number)
		var value []byte
		fetchUntilComplete(read, func() (ok bool) { value, ok = p.Get(read, key); return ok })
		require.Equal(t, expected, value)
		for column := range row.ColumnID(2*bulkCount + 1) {
			read.Columns = row.GetMask(column + 1)
			var hasChanged bool
			fetchUntilComplete(read, func() (ok bool) { hasChanged, ok = p.HasChanged(read, keys.Span{Start: key}, 1, 2); return ok })
			require.Equal(t, columns[number]&read.Columns != 0, hasChanged)
		}
	}
}
