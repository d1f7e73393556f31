package lsm

import (
	"bytes"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/kv/row"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/objstore/memstore"
)

// newColdPartition returns a node with an empty cache and a flushed partition of rowCount even keys.
func newColdPartition(t *testing.T, rowCount int, cacheBytes int64) (*harness, *Partition) {
	source := newHarness(t, 0)
	p := source.openEmpty(0, 2*rowCount)
	for number := range rowCount {
		putRandomRows(p, 2*number, 2*number+1, 10)
	}
	source.flush(10, p)
	h := source.newPeer(cacheBytes)
	return h, h.open(p.Export())
}

func TestColdPointReadIsOneGetAndAbsentKeyUsuallyNone(t *testing.T) {
	h, p := newColdPartition(t, 20_000, 60_000)
	h.get(p, &Read{Snapshot: 10}, makeKey(1, 0))
	require.Equal(t, 2, h.storageReads)
	for number := 1000; number < 40_000; number += 1000 {
		h.storageReads = 0
		require.NotNil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, number)))
		require.Equal(t, 1, h.storageReads)
	}
	h.storageReads = 0
	for number := 1; number < 40_000; number += 20 {
		require.Nil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, number)))
	}
	require.Less(t, h.storageReads, 30)
	require.LessOrEqual(t, h.store.GetCacheBytes(), int64(60_000))
}

func TestLongScanReadsAheadInBoundedMemory(t *testing.T) {
	h, p := newColdPartition(t, 100_000, 0)
	h.store.limits.pinnedBytes = 1 << 20
	for _, reverse := range []bool{false, true} {
		read := &Read{Snapshot: 10}
		h.storageReads = 0
		require.Len(t, h.scan(p, read, makeSpan(1, 0, 200_000), reverse, 1000), 100_000)
		require.Less(t, h.storageReads, 20, "for 480 pages")
		require.Less(t, read.pinnedBytes, 3<<20)
	}
}

func TestConcurrentFetchesShareOneGetAndSurviveCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, p := newColdPartition(t, 10, 1<<20)
		h.objects.SetOptions(memstore.Options{MinLatency: time.Second, MaxLatency: time.Second})
		reads := make([]Read, 10)
		for index := range reads {
			_, ok := p.Get(&reads[index], makeKey(1, 0))
			require.False(t, ok)
		}
		firstContext, cancel := context.WithCancel(context.Background())
		firstResult := make(chan error)
		go func() {
			_, err := h.store.Fetch(firstContext, &reads[0])
			firstResult <- err
		}()
		synctest.Wait()
		var group errgroup.Group
		storageReads := make([]int, len(reads))
		for index := 1; index < len(reads); index++ {
			group.Go(func() (err error) {
				storageReads[index], err = h.store.Fetch(context.Background(), &reads[index])
				return err
			})
		}
		synctest.Wait()
		cancel()
		require.ErrorIs(t, <-firstResult, context.Canceled)
		require.NoError(t, group.Wait())
		require.ElementsMatch(t, []int{1, 0, 0, 0, 0, 0, 0, 0, 0, 0}, storageReads)
	})
}

// scanUntilError returns the rows that a node with an empty cache reads before Fetch fails.
func scanUntilError(h *harness, image *Image) (entries []entry, err error) {
	peer := h.newPeer(0)
	p, read := peer.open(image), &Read{Snapshot: 10}
	for span := makeSpan(1, 0, 100); !span.IsEmpty() && err == nil; {
		span, _ = p.Scan(read, span, false, func(key, value []byte) bool {
			entries = append(entries, entry{key, value})
			return true
		})
		_, err = peer.store.Fetch(context.Background(), read)
	}
	return entries, err
}

func TestEveryCorruptByteOfAFileIsDetected(t *testing.T) {
	h, ctx, name := newHarness(t, 0), context.Background(), layout.FileName(1, 1)
	h.store.limits.blockBytes, h.store.limits.historyBytes = 200, 100
	p := h.openEmpty(0, 100)
	putRows(p, 0, 6, 10)
	putRows(p, 0, 1, 20)
	putRows(p, 0, 1, 30)
	h.flush(0, p)
	expected, err := scanUntilError(h, p.Export())
	require.NoError(t, err)
	intact, _, err := h.objects.Get(ctx, name)
	require.NoError(t, err)

	for offset := len(fileMagic) + 1; offset < len(intact); offset++ {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		_, err = h.objects.Put(ctx, name, damaged, objstore.Condition{})
		require.NoError(t, err)
		entries, err := scanUntilError(h, p.Export())
		require.ErrorIs(t, err, ErrCorrupt, "offset %d", offset)
		require.Subset(t, expected, entries)
	}

	require.NoError(t, h.objects.Delete(ctx, []string{name}))
	_, err = scanUntilError(h, p.Export())
	require.ErrorIs(t, err, objstore.ErrNotFound)

	// An intact file under another name is rejected too.
	image := copyImage(t, p.Export())
	image.Layout.Files[0].Sequence = 2
	_, err = h.objects.Put(ctx, layout.FileName(1, 2), intact, objstore.Condition{})
	require.NoError(t, err)
	_, err = scanUntilError(h, image)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestOpenRejectsCorruptImage(t *testing.T) {
	h := newHarness(t, 0)
	p := h.openEmpty(0, 100)
	putRows(p, 0, 3, 10)
	for name, damage := range map[string]func(*Image){
		"no descriptor":       func(image *Image) { image.Layout = nil },
		"inverted bounds":     func(image *Image) { image.Layout.Start = makeRoute(200) },
		"boundary past files": func(image *Image) { image.Layout.Boundaries = []*SegmentBoundary{{Route: makeRoute(5), FileIndex: 1}} },
		"flipped bit":         func(image *Image) { image.Remainder[20] ^= 1 },
		"truncated remainder": func(image *Image) { image.Remainder = image.Remainder[:3] },
	} {
		image := copyImage(t, p.Export())
		damage(image)
		_, err := h.store.Open(image)
		require.ErrorIs(t, err, ErrCorrupt, name)
	}
}

func TestPrefetchWarmsTailsAndHotBlocks(t *testing.T) {
	source := newHarness(t, 1<<26)
	var partitions []*Partition
	var descriptors []*Descriptor
	for start := 0; start < 50_000; start += 500 {
		p := source.openEmpty(start, start+500)
		putRandomRows(p, start, start+500, 10)
		partitions = append(partitions, p)
	}
	source.flush(10, partitions...)
	require.EqualValues(t, 1, source.countRequests(objstore.OpPut))
	for index, p := range partitions {
		source.get(p, &Read{Snapshot: hlc.Max}, makeKey(1, 500*index))
		descriptors = append(descriptors, p.GetDescriptor())
	}

	target := source.newPeer(1 << 26)
	require.NoError(t, target.store.Prefetch(context.Background(), descriptors, nil, 10_000))
	require.Less(t, target.store.GetCacheBytes(), int64(20_000))
	require.NoError(t, target.store.Prefetch(context.Background(), descriptors, nil, 1<<20))
	require.EqualValues(t, 3, target.countRequests(objstore.OpGetRange), "the tails of a file are contiguous, and so are its pages")

	for copiedBytes, expectsGets := range map[int64]bool{0: true, 500_000: true, 2 << 20: false} {
		target := source.newPeer(1 << 26)
		getCount := target.countRequests(objstore.OpGetRange)
		require.NoError(t, target.store.Prefetch(context.Background(), descriptors, source.store.ListHotBlocks(descriptors, 2<<20, copiedBytes), 2<<20-copiedBytes))
		require.Equal(t, expectsGets, target.countRequests(objstore.OpGetRange) > getCount)
		for index, descriptor := range descriptors {
			value, ok := target.open(&Image{Layout: descriptor}).Get(&Read{Snapshot: hlc.Max}, makeKey(1, 500*index))
			require.True(t, ok)
			require.Equal(t, makeRandomRow(500*index, 60), value)
		}
	}
}

func TestDenseMissesReadWholeRegions(t *testing.T) {
	const rowCount, readCount = 100_000, 5000 // 430 pages
	countGets := func(cacheBytes int64, interval time.Duration) (getCount int, byteCount int64) {
		synctest.Test(t, func(t *testing.T) {
			h, p := newColdPartition(t, rowCount, cacheBytes)
			reliable := objstore.NewReliable(h.objects)
			h.store.objects = reliable
			for index := range readCount {
				require.NotNil(t, h.get(p, &Read{Snapshot: 10}, makeKey(1, 2*(index*7919%rowCount))))
				time.Sleep(interval)
			}
			getCount, byteCount = h.storageReads, reliable.GetCounters()[objstore.OpGetRange].Bytes
		})
		return getCount, byteCount
	}
	denseCount, _ := countGets(64<<20, 100*time.Microsecond)
	require.Less(t, denseCount, 100)
	sparseCount, _ := countGets(64<<20, time.Second)
	require.Greater(t, sparseCount, 420)
	_, byteCount := countGets(1<<20, 100*time.Microsecond)
	require.Less(t, byteCount, int64(readCount*defaultLimits.pageBytes+1<<20), "regions of a table that exceeds the cache are within a budget")
}

func TestPreloadReadsAChildRangeInTwoRounds(t *testing.T) {
	for cacheBytes, expectsBlocks := range map[int64]bool{16 << 20: true, 1 << 20: false} {
		synctest.Test(t, func(t *testing.T) {
			h, p := newColdPartition(t, 100_000, cacheBytes)
			change := p.Split([][]byte{makeRoute(50_000)})[0]
			h.objects.SetOptions(memstore.Options{MinLatency: time.Second, MaxLatency: time.Second})
			start := time.Now()
			require.NoError(t, h.store.Preload(t.Context(), []*Descriptor{change.GetDescriptor()}))
			require.LessOrEqual(t, time.Since(start), 2*time.Second)
			require.Less(t, h.store.GetCacheBytes(), int64(3<<20), "a quarter of 9 MB")
			for number := 0; number < 50_000; number += 1000 {
				_, ok := change.Get(&Read{Snapshot: 10}, makeKey(1, number))
				require.Equal(t, expectsBlocks, ok)
			}
		})
	}
}

func TestRetainedTailsSurviveAScan(t *testing.T) {
	source := newHarness(t, 0)
	idle, scanned := source.openEmpty(0, 1000), source.openEmpty(1000, 100_000)
	putRandomRows(idle, 0, 1000, 10)
	putRandomRows(scanned, 1000, 100_000, 10)
	source.flush(10, idle, scanned)
	for cacheBytes, expectedGetCount := range map[int64]int{1 << 20: 1, 256 << 10: 1, 5 << 10: 2} {
		h := source.newPeer(cacheBytes)
		h.loadTails(idle, scanned)
		require.Equal(t, 99_000, h.countRows(h.open(scanned.Export()), makeSpan(1, 1000, 100_000)))
		h.storageReads = 0
		require.NotNil(t, h.get(h.open(idle.Export()), &Read{Snapshot: 10}, makeKey(1, 500)))
		require.Equal(t, expectedGetCount, h.storageReads, "cache of %d bytes", cacheBytes)
		h.store.SetCacheCapacity(1000)
		require.LessOrEqual(t, h.store.GetCacheBytes(), int64(1000))
	}
}

func TestColdCounterIsReadInTwoRounds(t *testing.T) {
	source := newHarness(t, 0)
	p, key := source.openEmpty(0, 1000), makeKey(1, 500)
	putRandomRows(p, 0, 500, 10)
	putRows(p, 500, 1000, 10)
	source.flush(0, p)
	for commit := hlc.Timestamp(11); commit < 15; commit++ {
		putRandomRows(p, 0, 400, commit) // so that the table is not inline
		p.Apply(key, makeVersion(Delta, commit, row.AppendInteger(nil, 1, 1)))
		source.flush(0, p)
	}
	h := source.newPeer(1 << 20)
	h.loadTails(p)
	cold, read, attemptCount := h.open(p.Export()), &Read{Snapshot: 20}, 0
	h.retryRead(read, func() bool {
		attemptCount++
		_, ok := cold.Get(read, key)
		return ok
	})
	require.Equal(t, 3, attemptCount)
	require.Equal(t, makeRow(504, 60), h.get(cold, read, key))
}

func TestNoRegionIsReadWhileManyBytesAreInFlight(t *testing.T) {
	for loadingBytes, expectedCount := range map[int64]int{0: regionMissCount + regionPageCount, maxRangeBytes: regionMissCount} {
		synctest.Test(t, func(t *testing.T) {
			h, p := newColdPartition(t, 10_000, 64<<20)
			h.loadTails(p)
			h.store.cache.loadingBytes.Store(loadingBytes)
			read := &Read{Snapshot: 10}
			for index := range regionMissCount {
				p.Get(read, makeKey(1, 1000*index))
			}
			require.Len(t, read.missing, expectedCount)
		})
	}
}

// Fetch loads a filter and a page in parallel, so either may reach the cache first.
func TestPageDoesNotEvictMetadataInUse(t *testing.T) {
	for _, isFilterFirst := range []bool{true, false} {
		c := newCache(60_000)
		insertBlock := func(offset uint32, kind blockType, length uint32) *block {
			b := newBlock(blockAddress{offset: offset, length: length}, kind, make([]byte, length))
			c.insert(b)
			b.recordUse()
			return b
		}
		if !isFilterFirst {
			insertBlock(1, typeData, 16_000)
		}
		filter := insertBlock(2, typeFilter, 48_000)
		if isFilterFirst {
			insertBlock(1, typeData, 16_000)
		}
		require.NotNil(t, c.find(filter.address, nil), "isFilterFirst=%v", isFilterFirst)
		require.LessOrEqual(t, c.getUsedBytes(), int64(60_000))
	}
}
