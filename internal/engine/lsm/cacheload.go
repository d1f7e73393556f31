package lsm

import "slices"

// GetIndexBytes estimates the memory that the tails of all partitions need, as of the last WarmCache.
func (s *Store) GetIndexBytes() int64 { return s.warmer.tailBytes.Load() }

// GetCacheCapacity returns the memory that the cache may occupy.
func (s *Store) GetCacheCapacity() int64 { return s.cache.getCapacity() }

// countCapacityMisses adds to Counters.CapacityMisses the GETs of request, which has loaded blocks.
func (s *Store) countCapacityMisses(request *loadRequest, blocks []*block) {
	if request.shouldCache && request.origin == originNarrowRows && !slices.ContainsFunc(blocks, (*block).isBlob) && s.cache.isFull() {
		s.Counters.CapacityMisses.Add(request.getCount.Load())
	}
}

func (c *cache) isFull() bool { return c.getFreeBytes() <= c.getCapacity()/reloadDivisor }

func (b *block) isBlob() bool { return b.kind == typeBlob || b.kind == typeCompressedBlob }
