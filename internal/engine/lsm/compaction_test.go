package lsm

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/memstore"
)

func TestCleanFlushWritesNothing(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 10)
	rewrite, err := h.store.Flush(context.Background(), []*View{p.Freeze()}, Retention{Horizon: 10})
	require.NoError(t, err)
	require.Equal(t, []*Descriptor{p.GetDescriptor()}, rewrite.Descriptors)
	require.Zero(t, h.countRequests(objstore.OpPut))
}

func TestFailedFlushKeepsVersionsAndReleasesWatermark(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 100)
	putRows(p, 0, 10, 10)
	injected := errors.New("injected")
	h.objects.SetHook(func(context.Context, memstore.Request) error {
		require.EqualValues(t, 1, h.store.GetUploadWatermark())
		return injected
	})
	_, err := h.store.Flush(context.Background(), []*View{p.Freeze()}, Retention{})
	require.ErrorIs(t, err, injected)
	require.EqualValues(t, 2, h.store.GetUploadWatermark())

	h.objects.SetHook(nil)
	putRows(p, 10, 20, 20)
	h.flush(0, p)
	require.Zero(t, p.MemoryBytes())
	require.Equal(t, []FileID{{1, 2}}, p.GetDescriptor().ListFiles())
	require.Equal(t, 20, h.countRows(p, makeSpan(1, 0, 100)))
}

func TestCompactionBatchesPartitionsAndBoundsRuns(t *testing.T) {
	h := newHarness(t, 0)
	var partitions []*Partition
	for index := range 50 {
		partitions = append(partitions, h.openEmpty(1000*index, 1000*index+1000))
	}
	compactionCount := 0
	for round := range 60 {
		for index, p := range partitions {
			putRows(p, 1000*index+10*round, 1000*index+10*round+10, hlc.Timestamp(10+round))
		}
		h.flush(0, partitions...)
		if h.compact(0, partitions...) {
			compactionCount++
		}
		require.LessOrEqual(t, len(partitions[0].GetDescriptor().Files), 9)
	}
	require.EqualValues(t, 60+compactionCount, h.countRequests(objstore.OpPut))
	require.Less(t, h.countRequests(objstore.OpGetRange), int64(12*compactionCount), "without any cache")
	require.Equal(t, 600, h.countRows(partitions[7], makeSpan(1, 7000, 8000)))
}

// simulateWriteAmplification returns the bytes written per byte flushed, for flushes of new keys above runs.
func simulateWriteAmplification(t *testing.T, flushCount int, flushBytes int64, runs ...layer) float64 {
	var writtenBytes int64
	for range flushCount {
		runs = slices.Insert(runs, 0, layer{bytes: flushBytes})
		writtenBytes += flushBytes
		for first, end := defaultLimits.chooseRuns(runs, 0); first < end; first, end = defaultLimits.chooseRuns(runs, 0) {
			runs = slices.Replace(runs, first, end, layer{bytes: sumBytes(runs[first:end])})
			writtenBytes += runs[first].bytes
		}
		require.LessOrEqual(t, len(runs), maxRunCount)
	}
	return float64(writtenBytes) / float64(flushBytes) / float64(flushCount)
}

func TestWriteAmplificationIsLow(t *testing.T) {
	require.Less(t, simulateWriteAmplification(t, 256, 1<<20), 5.5)
	require.Less(t, simulateWriteAmplification(t, 4096, 64<<10), 8.0)
	afterLoad := []layer{{bytes: 1 << 20}, {bytes: 3000}, {bytes: 100}, {bytes: 100}}
	require.Less(t, simulateWriteAmplification(t, 80, 12<<10, afterLoad...), 4.5)
}

func TestHistoryOfAHotRowIsMergedOnlyOnceItCanBeFolded(t *testing.T) {
	const flushCount, versionsPerFlush = 20, 100
	h := newHarness(t, 1<<20)
	p, key := h.openEmpty(0, 10), makeKey(1, 1)
	for commit := hlc.Timestamp(1); commit <= flushCount*versionsPerFlush; commit++ {
		p.Apply(key, makeVersion(Put, commit, makeRow(int64(commit), 4000)))
		if commit%versionsPerFlush == 0 {
			h.flush(0, p)
			h.compact(0, p)
		}
	}
	for _, reference := range p.GetDescriptor().Files {
		require.LessOrEqual(t, int64(reference.TableBytes), h.store.limits.mergedEntryBytes)
	}
	read := &Read{Snapshot: 7}
	require.Equal(t, makeRow(7, 4000), h.get(p, read, key))
	require.LessOrEqual(t, int64(read.pinnedBytes), h.store.limits.mergedEntryBytes, "newer history is not read")

	peer := h.newPeer(1 << 20)
	reliable := objstore.NewReliable(peer.objects)
	peer.store.objects, p = reliable, peer.open(p.Export())
	require.True(t, peer.compact(hlc.Max, p))
	require.Less(t, p.SizeBytes(), int64(5000))
	require.Less(t, reliable.GetCounters()[objstore.OpGetRange].Bytes, int64(100_000), "folded history is not read")
}

func TestLargeCompactionStreamsIntoSeveralFilesAndDropsIndexes(t *testing.T) {
	t.Run("blobs", func(t *testing.T) { checkLargeCompaction(t, true) })
	t.Run("no_blobs", func(t *testing.T) { checkLargeCompaction(t, false) })
}

func checkLargeCompaction(t *testing.T, hasBlobs bool) {
	h := newHarness(t, 1<<20)
	h.store.limits.fileBytes = 1 << 20
	expectedFileCount := 2 // the table and the compressed blobs
	if !hasBlobs {
		h.store.limits.blobBytes, expectedFileCount = 1<<20, 9
	}
	p := h.openEmpty(0, 3000)
	for round := range 3 {
		for number := round; number < 3000; number += 3 {
			p.Apply(makeKey(1, number), makeVersion(Put, 10, makeRow(0, 3000)))
			p.Apply(makeKey(2, number), makeVersion(Put, 10, makeRow(0, 300)))
		}
		h.flush(10, p)
	}
	h.compactFully(Retention{Horizon: 15, IsDropped: func(index keys.IndexID) bool { return index == 2 }}, p)
	require.EqualValues(t, 15, p.OldestSnapshot(), "no snapshot from before the drop may read the index")
	require.Len(t, p.GetView().segments[0].layers, 1)
	require.Len(t, p.GetDescriptor().ListFiles(), expectedFileCount)
	require.Equal(t, 3000, h.countRows(p, makeSpan(1, 0, 3000)))
	require.Zero(t, h.countRows(p, makeSpan(2, 0, 3000)))
}

func TestCompactionFreesCacheOfItsInputs(t *testing.T) {
	h := newHarness(t, 1<<26)
	p := h.openEmpty(0, 2000)
	for round := range 4 {
		putRows(p, 0, 2000, hlc.Timestamp(10+round))
		h.flush(20, p)
	}
	before := h.store.GetCacheBytes()
	h.compactFully(Retention{Horizon: 20}, p)
	require.Equal(t, before/4, h.store.GetCacheBytes())
	require.Equal(t, 2000, h.countRows(p, makeSpan(1, 0, 2000)))
	require.Zero(t, h.countRequests(objstore.OpGetRange))
}

func TestSparseFileIsReleasedAfterDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 0)
		idle, busy := h.openEmpty(0, 10), h.openEmpty(10, 5000)
		putRows(idle, 0, 10, 10)
		putRandomRows(busy, 10, 5000, 10)
		h.flush(10, idle, busy)
		h.compactFully(Retention{}, busy)
		require.False(t, h.compact(10, idle, busy))
		time.Sleep(reclaimDelay)
		require.True(t, h.compact(10, idle, busy))
		require.Equal(t, []FileID{{1, 3}}, idle.GetDescriptor().ListFiles())
		require.Equal(t, []FileID{{1, 2}}, busy.GetDescriptor().ListFiles())
		for range 3 {
			time.Sleep(reclaimDelay)
			require.False(t, h.compact(10, idle, busy))
		}
	})
}

func TestReclamationRewritesOnlyTheSparseTables(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 0)
		kept, moved := h.openEmpty(0, 100_000), h.openEmpty(100_000, 200_000)
		putRandomRows(kept, 0, 10, 10)
		putRandomRows(moved, 100_000, 105_000, 10)
		h.flush(10, kept, moved)
		// One run of two bulk tables, of which the second has nearly all its rows in the other partition.
		for _, first := range []int{50_000, 99_990} {
			bulk, err := h.store.WriteBulk(t.Context(), func(yield func(key, value []byte) bool) {
				for number := range 5000 {
					yield(makeKey(1, first+number), makeRandomRow(number, 60))
				}
			})
			require.NoError(t, err)
			kept.Ingest(bulk.Files, 20, 20)
		}
		writtenBytes := h.store.Counters.WrittenBytes.Load()
		for range 5 {
			h.compact(20, kept)
			time.Sleep(reclaimDelay)
		}
		require.Equal(t, []FileID{{1, 2}, {1, 4}, {1, 5}}, kept.GetDescriptor().ListFiles())
		require.Less(t, h.store.Counters.WrittenBytes.Load()-writtenBytes, int64(3000))
		require.Equal(t, 5020, h.countRows(h.open(copyImage(t, kept.Export())), makeSpan(1, 0, 100_000)))
	})
}

func TestMergedSegmentsAreUnitedAfterDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 0)
		lower, empty, upper := h.openEmpty(0, 10), h.openEmpty(10, 20), h.openEmpty(20, 30)
		putRows(lower, 0, 10, 10)
		putRows(upper, 20, 30, 10)
		h.flush(10, lower, upper)
		merged := Merge([]*Partition{lower, empty, upper})
		require.False(t, h.compact(10, merged))
		time.Sleep(reclaimDelay)
		require.True(t, h.compact(10, merged))
		require.Len(t, merged.GetDescriptor().Files, 1)
		require.Equal(t, 20, h.countRows(merged, makeSpan(1, 0, 30)))
	})
}

// TestConcurrentReadsAndRewrites follows the locking contract, for the race detector.
func TestConcurrentReadsAndRewrites(t *testing.T) {
	const rowCount = 1000
	h := newHarness(t, 100_000)
	var mutex sync.Mutex
	p, commit := h.openEmpty(0, rowCount), hlc.Timestamp(1)
	putRows(p, 0, rowCount, commit)
	ctx := context.Background()
	var group errgroup.Group
	// repeatStep calls step with the mutex held.
	repeatStep := func(count int, step func(iteration int) error) {
		group.Go(func() (err error) {
			for iteration := 0; iteration < count && err == nil; iteration++ {
				mutex.Lock()
				err = step(iteration)
				mutex.Unlock()
				time.Sleep(time.Microsecond)
			}
			return err
		})
	}
	runRewrite := func(write func() (*Rewrite, error)) error {
		mutex.Unlock()
		rewrite, err := write()
		mutex.Lock()
		if err == nil {
			install(rewrite, []*Partition{p})
		}
		return err
	}
	repeatStep(100, func(iteration int) error {
		commit++
		putRows(p, iteration*9, iteration*9+100, commit)
		view, retention := p.Freeze(), Retention{Horizon: commit}
		return runRewrite(func() (*Rewrite, error) { return h.store.Flush(ctx, []*View{view}, retention) })
	})
	repeatStep(100, func(int) error {
		p = Merge(p.Split([][]byte{makeRoute(rowCount / 2)}))
		planned := h.planCompaction(0, p)
		if planned == nil {
			return nil
		}
		return runRewrite(func() (*Rewrite, error) { return h.store.Compact(ctx, planned, Retention{}) })
	})
	for range 4 {
		repeatStep(100, func(iteration int) error {
			for read := (&Read{Snapshot: hlc.Max}); ; {
				if value, ok := p.Get(read, makeKey(1, iteration*397%rowCount)); ok && value == nil {
					return errors.New("row is absent")
				} else if ok {
					return nil
				}
				mutex.Unlock()
				_, err := h.store.Fetch(ctx, read)
				if mutex.Lock(); err != nil {
					return err
				}
			}
		})
	}
	require.NoError(t, group.Wait())
}

func TestUploadDoesNotReplaceAnExistingFile(t *testing.T) {
	h := newHarness(t, 0)
	_, err := h.store.WriteBulk(t.Context(), generateRows(1))
	require.NoError(t, err)
	_, err = NewStore(h.objects, h.store.node, 0).WriteBulk(t.Context(), generateRows(2))
	require.ErrorIs(t, err, objstore.ErrPreconditionFailed)
}
