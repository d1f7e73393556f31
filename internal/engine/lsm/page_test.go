package lsm

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
)

func TestPackedBlocksKeepAnyKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, rapid.SampledFrom([]int64{0, 1 << 20}).Draw(t, "cacheBytes"))
		h.store.limits.blockBytes, h.store.limits.pageBytes, h.store.limits.inlineBytes = 300, 400, 40
		p := h.open(&Image{Layout: &Descriptor{Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}})
		prefix := bytes.Repeat([]byte{1}, rapid.SampledFrom([]int{4, 300}).Draw(t, "prefixLength"))
		suffixGenerator := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 200, 255}), 0, 5)
		suffixes := rapid.SliceOfN(suffixGenerator, 1, 200).Draw(t, "suffixes")
		slices.SortFunc(suffixes, bytes.Compare)
		var expected []entry
		for number, suffix := range slices.CompactFunc(suffixes, bytes.Equal) {
			makeValue := rapid.SampledFrom([]func(int, int) []byte{makeRandomRow, func(_, size int) []byte { return makeRow(0, size) }}).Draw(t, "makeValue")
			added := entry{keys.Join(1, slices.Concat(prefix, suffix)), makeValue(number, rapid.SampledFrom([]int{0, 0, 20, 500, 50_000}).Draw(t, "size"))}
			p.Apply(added.key, makeVersion(Put, 10, added.value))
			expected = append(expected, added)
		}
		h.flush(10, p)
		require.Equal(t, expected, h.scan(p, &Read{Snapshot: 10}, getKeySpan(1, keys.AllRoutes()), false, 7))
		for _, stored := range expected {
			require.Equal(t, stored.value, h.get(p, &Read{Snapshot: 10}, stored.key))
		}
		for range 20 {
			start := keys.Join(1, slices.Concat(prefix, suffixGenerator.Draw(t, "start")))
			first, found := slices.BinarySearchFunc(expected, start, func(stored entry, key []byte) int { return bytes.Compare(stored.key, key) })
			require.Equal(t, found, h.get(p, &Read{Snapshot: 10}, start) != nil)
			if end := first + 2; end < len(expected) {
				require.Equal(t, expected[first:end], h.scan(p, &Read{Snapshot: 10}, keys.Span{Start: start, End: expected[end].key}, false, 7))
			}
		}
	})
}

// loadRows ingests the rows [0, rowCount) of index into p.
func (h *harness) loadRows(t *testing.T, p *Partition, index keys.IndexID, rowCount int, makeValue func(number int) []byte) {
	bulk, err := h.store.WriteBulk(t.Context(), func(yield func(key, value []byte) bool) {
		for number := range rowCount {
			yield(makeKey(index, number), makeValue(number))
		}
	})
	require.NoError(t, err)
	p.Ingest(bulk.Files, 10, 10)
	bulk.Finish()
}

func TestWarmCacheLoadsNarrowRowsAndOnlyTheIndexOfWideOnes(t *testing.T) {
	t.Run("blobs", func(t *testing.T) { checkWarmingOfWideRows(t, true) })
	t.Run("no_blobs", func(t *testing.T) { checkWarmingOfWideRows(t, false) })
}

func checkWarmingOfWideRows(t *testing.T, hasBlobs bool) {
	const narrowCount, wideCount, wideBytes = 200_000, 8000, 4000
	source := newHarness(t, 0)
	pointerBytes, maxGetCount := 20, 2 // The page with a blob's pointer is cached, and can be evicted.
	if !hasBlobs {
		source.store.limits.blobBytes, pointerBytes, maxGetCount = 1<<20, 0, 1
	}
	loaded := source.openEmpty(0, narrowCount)
	source.loadRows(t, loaded, 1, narrowCount, func(int) []byte { return []byte{} })
	source.loadRows(t, loaded, 2, wideCount, func(number int) []byte { return makeRandomRow(number, wideBytes) })
	files := loaded.GetDescriptor().Files
	require.Less(t, float64(files[len(files)-1].TailLength), 0.0005*wideCount*wideBytes, "500 GB need 250 MB of tails")

	h := source.newPeer(1 << 20)
	p := h.open(loaded.Export())
	_, err := h.store.WarmCache(t.Context(), []*Descriptor{p.GetDescriptor()})
	require.NoError(t, err)
	require.Less(t, h.store.GetCacheBytes(), int64(narrowCount+pointerBytes*wideCount))
	for number := 0; number < narrowCount; number += 101 {
		require.NotNil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, number)))
	}
	require.Zero(t, h.storageReads)

	requireGets := func(first, maxGetCount int) {
		for number := first; number < wideCount; number += 400 {
			h.storageReads = 0
			require.NotNil(t, h.get(p, &Read{Snapshot: 10}, makeKey(2, number)))
			require.Positive(t, h.storageReads)
			require.LessOrEqual(t, h.storageReads, maxGetCount)
		}
	}
	requireGets(0, 1)
	h.store.SetCacheCapacity(1 << 18)
	requireGets(1, maxGetCount)
	getCount := h.countRequests(objstore.OpGetRange)
	_, err = h.store.WarmCache(t.Context(), []*Descriptor{p.GetDescriptor()})
	require.NoError(t, err)
	require.Equal(t, getCount, h.countRequests(objstore.OpGetRange), "evicted pages are not loaded again")
}

func TestTailsOfReleasedPartitionsAreEvicted(t *testing.T) {
	h, released := newColdPartition(t, 1000, 100_000)
	h.loadTails(released)
	kept := h.openEmpty(0, 10_000)
	for round := range 20 {
		_, err := h.store.WarmCache(t.Context(), []*Descriptor{kept.GetDescriptor()})
		require.NoError(t, err)
		putRandomRows(kept, 500*round, 500*round+500, 10)
		h.flush(10, kept)
		h.countRows(kept, makeSpan(1, 0, 10_000))
	}
	require.Nil(t, h.store.cache.find(released.GetDescriptor().Files[0].getTailAddress(), nil))
	require.NotNil(t, h.store.cache.find(kept.GetDescriptor().Files[19].getTailAddress(), nil))
}

func makeTupleKey(elements ...int64) []byte {
	key := keys.AppendPrefix(nil, 1, 1)
	for _, element := range elements {
		key = keys.AppendInteger(key, element)
	}
	return key
}

func TestPrefixFiltersHideNoRow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHarness(t, 1<<20)
		h.store.limits.blockBytes, h.store.limits.flushFileBytes = 40, rapid.SampledFrom([]int{100, 1 << 20}).Draw(t, "fileBytes")
		p := h.open(&Image{Layout: &Descriptor{Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}})
		elements := [][]byte{keys.AppendInteger(nil, 1), keys.AppendInteger(nil, 2), keys.AppendInteger(nil, 255), keys.AppendBytes(nil, []byte{0}), {0}}
		drawKey := func() []byte {
			return append(makeTupleKey(), slices.Concat(rapid.SliceOfN(rapid.SampledFrom(elements), 1, 3).Draw(t, "elements")...)...)
		}
		var stored [][]byte
		for range 3 {
			for range rapid.IntRange(1, 30).Draw(t, "keyCount") {
				stored = append(stored, drawKey())
				p.Apply(stored[len(stored)-1], makeVersion(Put, 10, []byte{}))
			}
			h.flush(10, p)
		}
		slices.SortFunc(stored, bytes.Compare)
		stored = slices.CompactFunc(stored, bytes.Equal)
		for range 20 {
			start := drawKey()
			span := keys.Span{Start: start, End: rapid.SampledFrom([][]byte{keys.PrefixEnd(start), drawKey(), keys.PrefixEnd(drawKey())}).Draw(t, "end")}
			expected := slices.DeleteFunc(slices.Clone(stored), func(key []byte) bool { return !span.Contains(key) })
			require.Len(t, h.scan(p, &Read{Snapshot: 10}, span, rapid.Bool().Draw(t, "reverse"), 2), len(expected))
		}
	})
}

func TestPrefixScanReadsOnlyTheRunsThatHaveThePrefix(t *testing.T) {
	const runCount = 6
	source := newHarness(t, 0)
	written := source.open(&Image{Layout: &Descriptor{Start: keys.AllRoutes().Start, End: keys.AllRoutes().End}})
	for run := range runCount {
		for customer := run; customer < 3000; customer += runCount {
			written.Apply(makeTupleKey(int64(customer), 7, 1), makeVersion(Put, 10, makeRandomRow(customer, 60)))
		}
		source.flush(10, written)
	}
	h := source.newPeer(1 << 20)
	p := h.open(written.Export())
	h.loadTails(p)
	require.Equal(t, 1, h.countRows(p, keys.Span{Start: makeTupleKey(1000), End: keys.PrefixEnd(makeTupleKey(1000))}))
	require.Equal(t, 1, h.storageReads)
}

func TestOnlyBlocksThatAreReadOftenAreUnpacked(t *testing.T) {
	const rowCount, stride = 50_000, 100
	h := newHarness(t, 1<<24)
	h.store.switches = tuning.NewSwitches(tuning.Disable(tuning.RecentRows))
	p, w := h.openEmpty(0, rowCount), &workspace{}
	putRows(p, 0, rowCount, 10)
	h.flush(10, p)
	requireRow := func(number int) {
		value, _ := w.get(p, &Read{Snapshot: 10}, makeKey(1, number))
		require.Equal(t, makeRow(int64(number), 60), value)
	}
	for number := 0; number < rowCount; number += stride {
		requireRow(number)
	}
	unpackCount := h.store.GetUnpackCount()
	require.Less(t, unpackCount, int64(rowCount/stride/10))
	for range 1000 {
		requireRow(stride / 2)
	}
	require.Equal(t, unpackCount+1, h.store.GetUnpackCount())
}
