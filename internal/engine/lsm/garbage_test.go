package lsm

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/kv/keys"
)

// reclaim runs compactions of p until none is planned, and returns their number.
func (h *harness) reclaim(p *Partition, retention Retention) (count int) {
	for ; ; count++ {
		require.Less(h.t, count, 10)
		time.Sleep(reclaimInterval)
		planned := h.store.PlanCompaction([]*View{p.GetView()}, retention, nil)
		if planned == nil {
			return count
		}
		h.runCompaction(planned, retention, []*Partition{p})
	}
}

func TestDroppedIndexIsReclaimedWithoutFurtherWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1<<24)
		p := h.openEmpty(0, 10_000)
		putRows(p, 0, 5000, 10)
		h.flush(10, p)
		putRows(p, 5000, 6000, 20)
		p.Apply(makeKey(2, 7), makeVersion(Put, 20, makeRow(7, 0)))
		h.flush(20, p)
		require.Zero(t, h.reclaim(p, Retention{Horizon: 30}))
		h.reclaim(p, Retention{Horizon: 30, IsDropped: func(index keys.IndexID) bool { return index == 1 }})
		require.Less(t, p.SizeBytes(), int64(300))
		require.Equal(t, 1, h.countRows(p, makeSpan(2, 0, 10_000)))
	})
}

func TestDeletedRowsAreReclaimedWithoutRewritingOtherIndexes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 1<<24)
		p := h.openEmpty(0, 30_000)
		h.loadRows(t, p, 2, 30_000, func(number int) []byte { return makeRow(int64(number), 1000) })
		otherFiles := p.GetDescriptor().ListFiles()
		putRows(p, 0, 30_000, 20)
		h.flush(20, p)
		deleteRows(p, 29_900, 30_000, 30)
		h.flush(20, p)
		require.Zero(t, h.reclaim(p, Retention{Horizon: 30}), "few tombstones")
		deleteRows(p, 10_000, 29_900, 40)
		h.flush(30, p)
		require.Zero(t, h.reclaim(p, Retention{Horizon: 30}), "a snapshot needs the rows")

		require.Equal(t, 1, h.reclaim(p, Retention{Horizon: 40}))
		require.Subset(t, p.GetDescriptor().ListFiles(), otherFiles)
		require.Len(t, h.scan(p, &Read{Snapshot: 40}, makeSpan(1, 9999, 30_000), true, 1), 1)
		require.EqualValues(t, 1, h.store.Counters.ScannedVersions.Load())
	})
}

func TestReverseScanSkipsDeletedTail(t *testing.T) {
	h := newHarness(t, 1<<24)
	p := h.openEmpty(0, 10_000)
	putRows(p, 0, 10_000, 10)
	h.flush(10, p)
	deleteRows(p, 5000, 10_000, 20)
	for _, expectedCount := range []int64{5001, 2} {
		previousCount := h.store.Counters.ScannedVersions.Load()
		require.Len(t, h.scan(p, &Read{Snapshot: 20}, makeSpan(1, 4999, 10_000), true, 1), 1)
		require.LessOrEqual(t, h.store.Counters.ScannedVersions.Load()-previousCount, 2*expectedCount)
	}
}

func TestFewWideRowsAmongNarrowOnesAreReclaimed(t *testing.T) {
	for name, test := range map[string]struct {
		wideBytes, changedCount int
		replacement             Version
		isCold, isReclaimed     bool
	}{
		"deleted":             {50_000, 50, makeVersion(Delete, 20, nil), false, true},
		"deleted, not cached": {50_000, 50, makeVersion(Delete, 20, nil), true, true},
		"deleted, 10 kB":      {10_000, 50, makeVersion(Delete, 20, nil), false, true},
		"emptied":             {50_000, 50, makeVersion(Put, 20, makeRow(0, 0)), false, true},
		"a tenth deleted":     {50_000, 5, makeVersion(Delete, 20, nil), false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := newHarness(t, 1<<26)
			p := h.openEmpty(0, 5000)
			putRows(p, 0, 5000, 5)
			for number := 0; number < 5000; number += 100 {
				p.Apply(makeKey(1, number), makeVersion(Put, 10, makeRandomRow(number, test.wideBytes)))
			}
			h.flush(10, p)
			if test.isCold {
				h = h.newPeer(1 << 26)
				p = h.open(&Image{Layout: p.GetDescriptor()})
				h.loadTails(p)
			}
			sizeBefore := p.SizeBytes()
			for index := range test.changedCount {
				p.Apply(makeKey(1, 100*index), test.replacement)
			}
			h.flush(20, p)
			require.Equal(t, test.isReclaimed, h.reclaim(p, Retention{Horizon: 20}) > 0, name)
			require.Equal(t, test.isReclaimed, p.SizeBytes() < sizeBefore*2/3, name)
		})
	}
}

func TestSizesOfIngestedIndexesNeedNoCachedTail(t *testing.T) {
	const rowCount, paddingBytes = 2000, 100
	source := newHarness(t, 0)
	bulk, err := source.store.WriteBulk(t.Context(), func(yield func(key, value []byte) bool) {
		for index := keys.IndexID(1); index <= 2; index++ {
			for number := range rowCount {
				if !yield(makeKey(index, number), makeRandomRow(number, int(index*index)*paddingBytes)) {
					return
				}
			}
		}
	})
	require.NoError(t, err)
	for _, ownedCount := range []int{rowCount, rowCount / 2} {
		written := source.openEmpty(0, ownedCount)
		written.Ingest(bulk.Files, 10, 10)
		h, sizes := source.newPeer(0), map[keys.IndexID]int64{}
		h.store.VisitIndexSizes(h.open(written.Export()).GetView(), func(index keys.IndexID, byteCount int64) { sizes[index] += byteCount })
		require.Len(t, sizes, 2)
		for index, byteCount := range sizes {
			require.InEpsilon(t, ownedCount*int(index*index)*paddingBytes, byteCount, 0.3, "index=%d ownedCount=%d", index, ownedCount)
		}
	}
}
