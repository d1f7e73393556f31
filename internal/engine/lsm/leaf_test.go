package lsm

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

func TestTailIsSmallAndAbsentKeyLoadsOnePartOfTheFilter(t *testing.T) {
	const rowCount = 60_000
	h, p := newColdPartition(t, rowCount, 1<<26)
	h.loadTails(p)
	require.Less(t, h.store.GetCacheBytes(), p.SizeBytes()/300)
	for _, number := range []int{1, rowCount + 1} { // The first shows that filters are useful.
		require.Nil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, number)))
	}
	require.Less(t, h.store.GetCacheBytes(), int64(getFilterBytes(rowCount)))
}

func TestBoundsInReferencesSaveGets(t *testing.T) {
	source := newHarness(t, 0)
	written := source.openEmpty(0, 1000)
	for run := range 8 {
		for number := range 10 {
			written.Apply(makeKey(keys.IndexID(1+run%2), 100*(run/2)+number), makeVersion(Put, 10, makeRow(0, 60)))
		}
		source.flush(10, written)
	}
	h := source.newPeer(0)
	p := h.open(copyImage(t, written.Export()))
	require.Nil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, 999)))
	require.Zero(t, h.storageReads)
	require.NotNil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, 109)))
	require.Equal(t, 1, h.storageReads)
	require.Equal(t, 10, h.countRows(p, makeSpan(2, 150, 300)))
	require.Equal(t, 2, h.storageReads)
}

// A compaction takes a page above maxRangeBytes for a single entry, so the index of a leaf must count towards its size.
func TestCompactionKeepsLongKeysThatCompressWell(t *testing.T) {
	const keyCount = 1500
	h := newHarness(t, 0)
	h.store.limits.pageBytes = 60_000
	p := h.openEmpty(0, keyCount)
	for number := range keyCount {
		p.Apply(slices.Concat(makeKey(1, number), bytes.Repeat([]byte{1}, 8000)), makeVersion(Put, 10, []byte{}))
	}
	h.flush(10, p)
	h.compactFully(Retention{Horizon: 10}, p)
	require.Equal(t, keyCount, h.countRows(p, makeSpan(1, 0, keyCount)))
}
