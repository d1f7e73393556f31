package partition

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/hlc"
	"spate/internal/keys"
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
		require.LessOrEqual(t, len(partitions[0].GetDescriptor().Files), defaultLimits.runCount)
	}
	require.EqualValues(t, 60+compactionCount, h.countRequests(objstore.OpPut))
	require.Less(t, h.countRequests(objstore.OpGetRange), int64(12*compactionCount), "without any cache")
	require.Equal(t, 600, h.countRows(partitions[7], makeSpan(1, 7000, 8000)))
}

// simulateWriteAmplification returns the bytes written per byte flushed, for flushes of new keys.
func simulateWriteAmplification(flushCount int, flushBytes int64) float64 {
	var runs []layer
	var writtenBytes int64
	for range flushCount {
		runs = append([]layer{{bytes: flushBytes}}, runs...)
		writtenBytes += flushBytes
		if len(runs) > defaultLimits.runCount {
			count := chooseRunCount(runs, defaultLimits.runCount)
			runs = append([]layer{{bytes: sumBytes(runs[:count])}}, runs[count:]...)
			writtenBytes += runs[0].bytes
		}
	}
	return float64(writtenBytes) / float64(flushBytes) / float64(flushCount)
}

func TestWriteAmplificationIsLow(t *testing.T) {
	require.Less(t, simulateWriteAmplification(256, 1<<20), 6.0)
	require.Less(t, simulateWriteAmplification(4096, 64<<10), 12.0)
}

func TestLargeCompactionStreamsIntoSeveralFilesAndDropsIndexes(t *testing.T) {
	h := newHarness(t, 1<<20)
	h.store.limits.fileBytes = 1 << 20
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
	require.Len(t, p.view.segments[0].layers, 1)
	require.Len(t, p.GetDescriptor().ListFiles(), 9)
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
		putRows(busy, 10, 5000, 10)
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
		planned := h.store.PlanCompaction([]*Partition{p})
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
