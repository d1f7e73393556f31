package load

import (
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
)

const (
	// cacheTimeConstant is longer than the misses after a move last.
	cacheTimeConstant = 10 * time.Second
	// MaxIndexShare is the share of the cache that tails may take. Filters and rows need the rest, and a busy node shrinks its cache.
	MaxIndexShare = 1.0 / 3
	// Misses dominate from maxMissesPerRequest, where they double the CPU time of a short transaction, and from maxNodeMissRate
	// per second, where they cost more on Amazon S3 than a node does. See journal/decisions/cache-scaling.md.
	maxMissesPerRequest = 1
	maxNodeMissRate     = 500
)

// Cache describes the caches of some nodes.
type Cache struct {
	NodeCount                 int
	CapacityBytes, IndexBytes int64
	// MissRate and RequestRate are moving averages of CacheLoad.capacity_miss_count and of completed requests.
	MissRate, RequestRate float64
}

func (c *Cache) observeReport(report *cluster.CacheLoad, requestRate float64, interval time.Duration) {
	c.NodeCount, c.CapacityBytes, c.IndexBytes = 1, report.GetCapacityBytes(), report.GetIndexBytes()
	decay.UpdateAverage(&c.MissRate, float64(report.GetCapacityMissCount())/interval.Seconds(), interval, cacheTimeConstant)
	decay.UpdateAverage(&c.RequestRate, requestRate, interval, cacheTimeConstant)
}

// Add includes other in c.
func (c *Cache) Add(other Cache) {
	c.NodeCount += other.NodeCount
	c.CapacityBytes += other.CapacityBytes
	c.IndexBytes += other.IndexBytes
	c.MissRate += other.MissRate
	c.RequestRate += other.RequestRate
}

// GetIndexShare returns the share of the capacity that all tails would take.
func (c *Cache) GetIndexShare() float64 {
	return float64(c.IndexBytes) / float64(max(c.CapacityBytes, 1))
}

// GetMissesPerRequest returns the ratio of the two rates.
func (c *Cache) GetMissesPerRequest() float64 { return c.MissRate / max(c.RequestRate, 1) }

// IsThrashing reports whether misses that a larger cache would avoid dominate the cost of requests.
func (c *Cache) IsThrashing() bool {
	return c.GetMissesPerRequest() > maxMissesPerRequest && c.MissRate > maxNodeMissRate*float64(c.NodeCount)
}
