package lsm

import (
	"context"

	"spate/internal/base/diskcache"
)

// The index of the disk tier takes at most 1/diskIndexDivisor as much memory as the cache.
const diskIndexDivisor = 8

// EnableDiskTier makes s keep the tails, filters and narrow rows that its cache evicts in capacityBytes of file, until ctx ends. It must
// precede all reads and writes. See journal/decisions/disk-cache.md.
func (s *Store) EnableDiskTier(ctx context.Context, file diskcache.File, capacityBytes int64) {
	s.cache.disk = diskcache.New[blockAddress](ctx, file, capacityBytes, int(s.cache.getCapacity()/diskIndexDivisor/diskcache.EntryMemoryBytes))
}

// GetDiskCounters returns the totals of the disk tier, which are 0 if there is none.
func (s *Store) GetDiskCounters() *diskcache.Counters {
	if s.cache.disk == nil {
		return &diskcache.Counters{}
	}
	return &s.cache.disk.Counters
}

func (c *cache) writeToDisk(b *block) {
	if c.disk != nil && b.class != classUnpacked {
		c.disk.Put(b.address, diskcache.Value{Data: b.payload, Tag: uint8(b.kind)})
	}
}

// readFromDisk completes the loads of addresses up to the first that the disk tier lacks, and returns the others.
func (s *Store) readFromDisk(addresses []blockAddress, request *loadRequest) []blockAddress {
	for ; s.cache.disk != nil && len(addresses) > 0; addresses = addresses[1:] {
		value, ok := s.cache.disk.Get(addresses[0])
		if !ok {
			break
		}
		loaded := newBlock(addresses[0], blockType(value.Tag), value.Data)
		request.cacheBlock(s.cache, loaded)
		s.cache.completeLoad(addresses[0], loaded, nil, false)
	}
	return addresses
}
