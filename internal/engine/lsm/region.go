package lsm

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// A GET costs as much CPU time as about 100 KB of its contents. So when reads miss regionMissCount pages of one
// region of a table within regionWindow, the rest of the region is read with the last of them. See journal/decisions/cold-reads.md.
const (
	regionPageCount = 16
	regionMissCount = 3
	regionWindow    = 250 * time.Millisecond
	// Regions may take the place of half of the cache at once, and of all of it in regionRefillTime.
	regionRefillTime = 8 * time.Second
)

// region counts the recent misses in regionPageCount consecutive pages. Its upper half is the time of the
// first one in milliseconds, and its lower half has a bit for each page.
type region struct{ atomic.Uint64 }

// recordMiss reports whether this miss is the one that makes the region dense.
func (r *region) recordMiss(now time.Time, position int) bool {
	previous, milliseconds := r.Load(), uint32(now.UnixMilli())
	if milliseconds-uint32(previous>>32) > uint32(regionWindow.Milliseconds()) {
		previous = uint64(milliseconds) << 32
	}
	next := previous | 1<<position
	r.Store(next)
	return next != previous && bits.OnesCount32(uint32(next)) == regionMissCount
}

// requestRegion records a miss of a page of tail, and requests the page's neighbours if misses are dense there.
func (r *Read) requestRegion(file FileID, tail *tableTail, pageIndex int) {
	now, first := time.Now(), pageIndex/regionPageCount*regionPageCount
	if !tail.regions[pageIndex/regionPageCount].recordMiss(now, pageIndex-first) {
		return
	}
	var uncached []blockAddress
	var byteCount int64
	for index := first; index < min(first+regionPageCount, tail.getPageCount()); index++ {
		if address := tail.getPageAddress(file, index); r.cache.find(address, nil) == nil {
			uncached, byteCount = append(uncached, address), byteCount+int64(address.length)
		}
	}
	// On a link that is busy with GETs, bytes that nobody has asked for delay misses and the log.
	if byteCount+r.cache.loadingBytes.Load() <= maxRangeBytes && r.cache.takeRegionBudget(now, byteCount) {
		r.missing = append(r.missing, uncached...)
	}
}

// takeRegionBudget keeps regions from evicting what reads still need when misses are dense everywhere.
func (c *cache) takeRegionBudget(now time.Time, byteCount int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	backlog := max(c.regionsRefilledAt.Sub(now), 0) + time.Duration(scaleBytes(int64(regionRefillTime), byteCount, c.capacity))
	if backlog > regionRefillTime/2 || byteCount > c.capacity {
		return false
	}
	c.regionsRefilledAt = now.Add(backlog)
	return true
}
