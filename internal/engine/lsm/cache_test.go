package lsm

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"spate/internal/base/priority"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
)

const (
	// Index 1 has saleRowCount narrow rows, which take 40% of saleCacheBytes.
	saleRowCount   = 10_000
	saleCacheBytes = 2 << 20
	otherIndex     = keys.IndexID(2)
)

// cacheTest is a node whose cache holds the narrow rows of sale, and nothing of other.
type cacheTest struct {
	*harness
	sale, other *Partition
}

func newCacheTest(t *testing.T, otherRowCount, otherRowBytes int) *cacheTest {
	source := newHarness(t, 0)
	sale, other := source.openEmpty(0, saleRowCount), source.openEmpty(0, otherRowCount)
	source.loadRows(t, sale, 1, saleRowCount, func(number int) []byte { return makeRandomRow(number, 60) })
	source.loadRows(t, other, otherIndex, otherRowCount, func(number int) []byte { return makeRandomRow(number, otherRowBytes) })
	h := source.newPeer(saleCacheBytes)
	c := &cacheTest{h, h.open(sale.Export()), h.open(other.Export())}
	c.warmCache(1, c.sale)
	return c
}

func (h *harness) warmCache(callCount int, p *Partition) {
	for range callCount {
		_, err := h.store.WarmCache(context.Background(), []*Descriptor{p.GetDescriptor()})
		require.NoError(h.t, err)
	}
}

// countMisses reads every step-th of the first rowCount rows of index.
func (h *harness) countMisses(p *Partition, index keys.IndexID, rowCount, step int) int {
	h.storageReads = 0
	for number := 0; number < rowCount; number += step {
		require.NotNil(h.t, h.get(p, &Read{Snapshot: 10}, makeKey(index, number)))
	}
	return h.storageReads
}

func (c *cacheTest) countSaleMisses() int { return c.countMisses(c.sale, 1, saleRowCount, 50) }

// countScanMisses scans other as a transaction does: with read-ahead, and a new Read for each batch.
func (c *cacheTest) countScanMisses() int {
	c.storageReads = 0
	for span := getKeySpan(otherIndex, c.other.Span()); !span.IsEmpty(); {
		read, rowCount := &Read{Snapshot: 10}, 0
		c.retryRead(read, func() (ok bool) {
			span, ok = c.other.Scan(read, span, false, func(_, _ []byte) bool {
				rowCount++
				return rowCount < 20
			})
			if !ok {
				c.store.ReadAhead(read, span, slices.Values([]*Partition{c.other}))
			}
			return ok
		})
	}
	return c.storageReads
}

func TestLongScanEvictsNoNarrowRows(t *testing.T) {
	for _, rowBytes := range []int{200, 1500, 6000} {
		c := newCacheTest(t, 4*saleCacheBytes/rowBytes, rowBytes)
		require.Positive(t, c.countScanMisses())
		require.Positive(t, c.countScanMisses())
		require.Zero(t, c.countSaleMisses(), "row_bytes=%d", rowBytes)
	}
}

func TestReadsOfWideRowsEvictNoNarrowRows(t *testing.T) {
	for rowBytes, step := range map[int]int{1500: 9, 6000: 1} {
		rowCount := 4 * saleCacheBytes / rowBytes
		c := newCacheTest(t, rowCount, rowBytes)
		require.Positive(t, c.countMisses(c.other, otherIndex, rowCount, step))
		require.Zero(t, c.countSaleMisses(), "row_bytes=%d", rowBytes)
		require.Zero(t, c.store.Counters.CapacityMisses.Load())
	}
}

func TestRepeatedScanReplacesUnusedNarrowRows(t *testing.T) {
	for _, rowBytes := range []int{200, 6000} {
		c := newCacheTest(t, saleCacheBytes/5/rowBytes, rowBytes)
		c.store.SetCacheCapacity(c.store.GetCacheBytes())
		for range 4 {
			c.countScanMisses()
		}
		require.Zero(t, c.countScanMisses(), "row_bytes=%d", rowBytes)
	}
}

func TestEvictedNarrowRowsAreReloadedOnceTheyFit(t *testing.T) {
	c := newCacheTest(t, 1, 1)
	c.store.SetCacheCapacity(saleCacheBytes / 8)
	require.EqualValues(t, c.countSaleMisses(), c.store.Counters.CapacityMisses.Load())
	require.Positive(t, c.storageReads)
	getCount := c.countRequests(objstore.OpGetRange)
	c.warmCache(2*reloadCallCount, c.sale)
	require.Equal(t, getCount, c.countRequests(objstore.OpGetRange))
	c.store.SetCacheCapacity(saleCacheBytes)
	c.warmCache(reloadCallCount, c.sale)
	require.Zero(t, c.countSaleMisses())
}

func TestRowsOfAReleasedPartitionFreeTheCache(t *testing.T) {
	c := newCacheTest(t, saleRowCount, 60)
	indexBytes := c.store.GetIndexBytes()
	c.warmCache(1, c.other)
	require.Zero(t, c.countMisses(c.other, otherIndex, saleRowCount, 50))
	require.InEpsilon(t, indexBytes, c.store.GetIndexBytes(), 0.1)
}

func TestHotBlocksPrecedeUnusedTails(t *testing.T) {
	c := newCacheTest(t, 1, 1)
	require.NoError(t, c.store.Prefetch(t.Context(), []*Descriptor{c.other.GetDescriptor()}, nil, saleCacheBytes))
	c.countMisses(c.sale, 1, 1, 1)
	hot := c.store.ListHotBlocks([]*Descriptor{c.other.GetDescriptor(), c.sale.GetDescriptor()}, saleCacheBytes, 0)
	require.Equal(t, c.sale.GetDescriptor().Files[0].getTailAddress(), hot[0].getAddress())
	require.Equal(t, c.other.GetDescriptor().Files[0].getTailAddress(), hot[len(hot)-1].getAddress())
	require.Len(t, hot, 4, "two tails, a page and its filter")
}

func TestDiskTierServesEvictedRowsUntilItIsDamaged(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "cache"))
	require.NoError(t, err)
	defer file.Close()
	synctest.Test(t, func(t *testing.T) {
		c := newCacheTest(t, 1, 1)
		c.store.EnableDiskTier(t.Context(), file, saleCacheBytes)
		c.store.SetCacheCapacity(0)
		synctest.Wait()
		require.Zero(t, c.countSaleMisses())
		_, err := file.WriteAt(make([]byte, saleCacheBytes), 0)
		require.NoError(t, err)
		require.Equal(t, makeRandomRow(7, 60), c.get(c.sale, &Read{Snapshot: 10}, makeKey(1, 7)))
		require.Positive(t, c.store.GetDiskCounters().Failures.Load())
	})
}

// slowBackgroundStore delays the GETs of priority.Background for an hour.
type slowBackgroundStore struct{ objstore.Store }

func (s slowBackgroundStore) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if isBackground(ctx) {
		time.Sleep(time.Hour)
	}
	return s.Store.GetRange(ctx, name, offset, length)
}

func TestMissDoesNotWaitForTheWindowOfBackgroundGets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCacheTest(t, 1, 1)
		c.store.objects = slowBackgroundStore{c.store.objects}
		go func() {
			_, _ = c.store.getRange(priority.WithClass(t.Context(), priority.Background), "absent", 0, c.store.limits.fetchWindowBytes)
		}()
		synctest.Wait()
		start := time.Now()
		require.Positive(t, c.countMisses(c.other, otherIndex, 1, 1))
		require.Less(t, time.Since(start), time.Minute)
		time.Sleep(2 * time.Hour)
	})
}
