package lsm

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

func TestDeletedRowsStayDeletedAfterSplitCompactionAndMerge(t *testing.T) {
	h := newHarness(t, 1<<20)
	parent := h.openEmpty(0, 3000)
	putRows(parent, 0, 3000, 10)
	h.flush(10, parent)
	children := parent.Split([][]byte{makeRoute(1000), makeRoute(2000)})
	deleteRows(children[1], 1000, 1900, 20)
	h.flush(20, children...)
	h.compactFully(Retention{Horizon: 20}, children[1])
	require.Less(t, children[1].SizeBytes(), int64(12_000), "the tombstones are gone")

	// The outer children still refer to the parent's table, which holds the deleted rows.
	merged := Merge(children)
	peer := h.newPeer(1 << 20)
	require.Equal(t, 2100, h.countRows(merged, makeSpan(1, 0, 3000)))
	require.Equal(t, 2100, peer.countRows(peer.open(copyImage(t, merged.Export())), makeSpan(1, 0, 3000)))

	h.compactFully(Retention{Horizon: 20}, merged)
	require.Empty(t, merged.GetDescriptor().Boundaries)
	require.Equal(t, 2100, h.countRows(merged, makeSpan(1, 0, 3000)))
	require.Nil(t, h.get(merged, &Read{Snapshot: 20}, makeKey(1, 1500)))
}

func TestSplitMergeAndMoveUseNoStorage(t *testing.T) {
	h := newHarness(t, 1<<24)
	parent := h.openEmpty(0, 10_000)
	putRows(parent, 0, 10_000, 10)
	h.flush(10, parent)
	putRows(parent, 0, 1000, 20)
	sizeBytes, memoryBytes, before := parent.SizeBytes(), parent.MemoryBytes(), h.objects.GetStats()

	children := parent.Split([][]byte{makeRoute(2500)})
	require.Equal(t, memoryBytes, children[0].MemoryBytes())
	require.InEpsilon(t, (sizeBytes-memoryBytes)*3/4, children[1].SizeBytes(), 0.05)
	moved := h.newPeer(0).open(copyImage(t, children[1].Export()))
	require.InDelta(t, children[1].SizeBytes(), moved.SizeBytes(), 1)

	merged := Merge(children)
	require.InDelta(t, sizeBytes, merged.SizeBytes(), 4)
	require.Len(t, merged.GetDescriptor().Files, 1, "references whose bounds touch are joined")
	require.Equal(t, before, h.objects.GetStats())
}

func TestMemtableOrdersRandomKeysOfAnySize(t *testing.T) {
	h := newHarness(t, 1<<24)
	p := h.openEmpty(0, 5000)
	expected := make([]entry, 5000)
	for _, number := range rand.New(rand.NewPCG(1, 1)).Perm(len(expected)) {
		expected[number] = entry{makeKey(1, number), makeRow(int64(number), number%50*number%3000)}
		p.Apply(expected[number].key, makeVersion(Put, 10, expected[number].value))
	}
	for range 2 {
		require.Equal(t, expected, h.scan(p, &Read{Snapshot: 10}, makeSpan(1, 0, 5000), false, 777))
		reversed := h.scan(p, &Read{Snapshot: 10}, makeSpan(1, 0, 5000), true, 777)
		slices.Reverse(reversed)
		require.Equal(t, expected, reversed)
		h.flush(10, p)
	}
}

func TestHotRowIsReadInFewSteps(t *testing.T) {
	const deltaCount = 50_000
	h := newHarness(t, 1<<24)
	p, key := h.openEmpty(0, 10), makeKey(1, 1)
	p.Apply(key, makeVersion(Put, 1, makeRow(0, 60)))
	for index := range uint64(deltaCount) {
		p.Apply(key, makeVersion(Delta, 10+index^1, row.AppendInteger(nil, 1, 1)))
	}
	checkReads := func() {
		for _, hiddenCount := range []uint64{0, 1, 10} {
			w, read := &workspace{}, &Read{Snapshot: 9 + deltaCount - hiddenCount}
			var value []byte
			h.retryRead(read, func() (ok bool) {
				value, ok = w.get(p, read, key)
				return ok
			})
			require.Equal(t, makeRow(int64(deltaCount-hiddenCount), 60), value)
			require.Less(t, w.stepCount, 100)
		}
	}
	checkReads()
	h.flush(0, p)
	checkReads()

	peer := h.newPeer(1 << 24)
	peer.get(peer.open(p.Export()), &Read{Snapshot: hlc.Max}, key)
	require.Less(t, peer.store.GetCacheBytes(), int64(2000), "the latest version needs no history")

	h.compactFully(Retention{Horizon: hlc.Max}, p)
	require.Less(t, p.SizeBytes(), int64(300))
	require.EqualValues(t, 9+deltaCount, p.OldestSnapshot())
	require.True(t, h.hasChanged(p, &Read{}, keys.Span{Start: makeKey(1, 2)}, 5, hlc.Max), "changes below the oldest snapshot are unknown")
}

func TestQueueScanSkipsConsumedHead(t *testing.T) {
	h := newHarness(t, 1<<24)
	p := h.openEmpty(0, 10_000)
	putRows(p, 0, 10_000, 10)
	h.flush(10, p)
	deleteRows(p, 0, 5000, 20)
	findHead := func(read *Read) (head, callCount int) {
		for span := makeSpan(1, 0, 10_000); head == 0; callCount++ {
			span, _ = p.Scan(read, span, false, func(key, _ []byte) bool {
				head = parseRoute(keys.GetRoute(key))
				return false
			})
		}
		return head, callCount
	}
	head, callCount := findHead(&Read{Snapshot: 30})
	require.Equal(t, []int{5000, 3}, []int{head, callCount}, "a call takes 2,000 steps")
	read := &Read{Snapshot: 30}
	head, callCount = findHead(read)
	require.Equal(t, []int{5000, 1}, []int{head, callCount})
	require.EqualValues(t, 20, read.NewestCommit)

	putRows(p, 4000, 4001, 40)
	head, callCount = findHead(&Read{Snapshot: 40})
	require.Equal(t, []int{4000, 1}, []int{head, callCount})
	require.Len(t, h.scan(p, &Read{Snapshot: 10}, makeSpan(1, 0, 5000), false, 5000), 5000)
}

func TestSuggestSplitDividesBySize(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 1_000_000)
	putRows(p, 0, 20_000, 10)
	for number := range 10_000 {
		p.Apply(makeKey(2, number), makeVersion(Put, 10, makeRow(0, 240)))
	}
	h.flush(10, p)
	routes, err := h.store.SuggestSplit(context.Background(), p.GetDescriptor(), 2)
	require.NoError(t, err)
	require.Len(t, routes, 1)
	require.InDelta(t, 6300, parseRoute(routes[0]), 300)

	routes, err = h.store.SuggestSplit(context.Background(), h.openEmpty(0, 5).GetDescriptor(), 2)
	require.NoError(t, err)
	require.Empty(t, routes)
}

func generateRows(numbers ...int) func(func(key, value []byte) bool) {
	return func(yield func(key, value []byte) bool) {
		for _, number := range numbers {
			if !yield(makeKey(1, number), makeRow(int64(number), 60)) {
				return
			}
		}
	}
}

func TestIngestTakesOnlyOverlappingTables(t *testing.T) {
	h := newHarness(t, 0)
	h.store.limits.fileBytes = 256 << 10
	numbers := make([]int, 30_000)
	for index := range numbers {
		numbers[index] = index
	}
	bulk, err := h.store.WriteBulk(context.Background(), generateRows(numbers...))
	require.NoError(t, err)
	require.Greater(t, len(bulk.Files), 8)

	inside, outside := h.openEmpty(10_000, 14_000), h.openEmpty(30_000, 40_000)
	inside.Ingest(bulk.Files, 20, 15)
	outside.Ingest(bulk.Files, 20, 15)
	require.Empty(t, outside.GetDescriptor().Files)
	require.LessOrEqual(t, len(inside.GetDescriptor().Files), 3)
	require.InEpsilon(t, 4000*87, inside.SizeBytes(), 0.15)
	require.Equal(t, 4000, h.countRows(inside, makeSpan(1, 10_000, 14_000)))

	require.EqualValues(t, 1, h.store.GetUploadWatermark())
	bulk.Finish()
	require.EqualValues(t, len(bulk.Files)+1, h.store.GetUploadWatermark())
}

func TestDisjointIngestsFormOneRun(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 1000)
	ingest := func(commit hlc.Timestamp, numbers ...int) {
		bulk, err := h.store.WriteBulk(context.Background(), generateRows(numbers...))
		require.NoError(t, err)
		p.Ingest(bulk.Files, commit, commit)
	}
	for index, first := range []int{50, 10, 70, 30, 0, 60, 20, 40} {
		ingest(hlc.Timestamp(index+1), first, first+9)
	}
	require.Len(t, splitRuns(p.GetDescriptor().Files), 1)
	require.Nil(t, h.planCompaction(0, p))
	require.Equal(t, 16, h.countRows(h.open(&Image{Layout: p.GetDescriptor()}), makeSpan(1, 0, 1000)))

	ingest(20, 15, 25)
	ingest(21, 100, 200)
	runs := splitRuns(p.GetDescriptor().Files)
	require.Equal(t, []int{1, 9}, []int{len(runs[0]), len(runs[1])}, "only the overlapping table starts a run")

	children := p.Split([][]byte{makeRoute(60)})
	require.Len(t, children[1].GetDescriptor().Files, 3, "a child keeps only the tables that overlap it")
	require.Equal(t, 14, h.countRows(children[0], makeSpan(1, 0, 60)))
	require.Equal(t, 6, h.countRows(children[1], makeSpan(1, 60, 1000)))
}

func TestDroppedIndexReleasesItsIngestedTables(t *testing.T) {
	h := newHarness(t, 1<<20)
	p := h.openEmpty(0, 1000)
	bulk, err := h.store.WriteBulk(context.Background(), func(yield func(key, value []byte) bool) {
		_ = yield(makeKey(1, 5), makeRow(1, 60)) && yield(makeKey(2, 5), makeRow(2, 60))
	})
	require.NoError(t, err)
	p.Ingest(bulk.Files, 20, 15)
	retention := Retention{Horizon: 30, IsDropped: func(index keys.IndexID) bool { return index == 1 }}
	cachedBytes := h.store.GetCacheBytes()
	require.True(t, p.RemoveDroppedTables(retention))
	require.Less(t, h.store.GetCacheBytes(), cachedBytes)
	require.False(t, p.RemoveDroppedTables(retention))
	require.EqualValues(t, 30, p.OldestSnapshot())
	require.Len(t, p.GetDescriptor().Files, 1)
	require.Equal(t, 1, h.countRows(h.open(&Image{Layout: p.GetDescriptor()}), makeSpan(2, 0, 1000)))
}

func TestWriteBulkRejectsUnsortedKeys(t *testing.T) {
	h := newHarness(t, 0)
	_, err := h.store.WriteBulk(context.Background(), generateRows(1, 2, 2))
	require.ErrorContains(t, err, "not above its predecessor")
	require.EqualValues(t, 2, h.store.GetUploadWatermark())
}

func TestLateDeltaSurvivesCompactionWithEarlierHorizon(t *testing.T) {
	h := newHarness(t, 0)
	p, key := h.openEmpty(0, 10), makeKey(1, 1)
	p.Apply(key, makeVersion(Put, 1, makeRow(100, 0)))
	p.Apply(key, makeVersion(Delta, 10, row.AppendInteger(nil, 1, 20)))
	h.flush(10, p)
	p.Apply(key, makeVersion(Delta, 5, row.AppendInteger(nil, 1, 3)))
	h.flush(7, p)
	h.compactFully(Retention{Horizon: 7}, p)
	require.Equal(t, makeRow(123, 0), h.get(p, &Read{Snapshot: 10}, key))
}
