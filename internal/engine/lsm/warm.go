package lsm

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"spate/internal/kv/keys"
)

const (
	// maxNarrowBytes is the mean size of an entry up to which a page serves so many rows that it is loaded in advance.
	maxNarrowBytes = 256
	// warmBatchBytes bounds the pages of one call of WarmCache, so that the tails of a new partition do not wait long.
	warmBatchBytes = 64 << 20
)

// WarmCache loads the tails of descriptors, which must be all those of the node, so that a cold read takes one round.
// If they need too much of the cache, it loads the smallest. While the cache has free capacity, it then loads the narrow rows of each
// table once. hasMore reports whether another call would load more of those. Calls must not overlap.
func (s *Store) WarmCache(ctx context.Context, descriptors []*Descriptor) (hasMore bool, err error) {
	references, liveFiles := make(map[blockAddress]*FileReference, len(descriptors)), map[FileID]bool{}
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			address := reference.getTailAddress()
			references[address], liveFiles[address.file] = reference, true
		}
	}
	s.cache.setLiveFiles(liveFiles)
	maps.DeleteFunc(s.warmedTables, func(tail blockAddress, _ bool) bool { return references[tail] == nil })
	if err := s.prefetchBlocks(ctx, s.listUncachedTails(references)); err != nil {
		return false, err
	}
	pages, hasMore := s.takeNarrowPages(descriptors)
	return hasMore, s.prefetchBlocks(ctx, pages)
}

// listUncachedTails returns the smallest missing tails that fit beside the cached tails and filters of references.
func (s *Store) listUncachedTails(references map[blockAddress]*FileReference) (tails []blockAddress) {
	budgetBytes := s.cache.getCapacity() * metadataPercent / 100
	for address := range references {
		found := s.cache.find(address, nil)
		if found == nil {
			tails = append(tails, address)
			continue
		}
		budgetBytes -= found.getMemoryBytes()
		if filter := found.tail.filterBlock.Load(); filter != nil {
			budgetBytes -= filter.getMemoryBytes()
		}
	}
	slices.SortFunc(tails, func(a, b blockAddress) int { return cmp.Or(cmp.Compare(a.length, b.length), compareAddresses(a, b)) })
	for index, address := range tails {
		budgetBytes -= int64(address.length) + blockOverheadBytes + int64(tailOverheadBytes)
		if budgetBytes < 0 {
			return tails[:index]
		}
	}
	return tails
}

func isNarrow(_ keys.IndexID, statistics indexStatistics) bool {
	return statistics.bytes <= maxNarrowBytes*statistics.keyCount
}

// listNarrowPages returns the uncached pages of a table's narrow rows within descriptor, and their filter.
func (s *Store) listNarrowPages(descriptor *Descriptor, reference *FileReference, tail *tableTail) []blockAddress {
	addresses := slices.Collect(tail.listPages(reference, keys.Span{Start: descriptor.Start, End: descriptor.End}, isNarrow))
	if len(addresses) > 0 && len(tail.filterExtent) > 0 {
		addresses = append(addresses, decodeExtent(reference.getTailAddress().file, tail.filterExtent))
	}
	return slices.DeleteFunc(addresses, func(address blockAddress) bool { return s.cache.find(address, nil) != nil })
}

// takeNarrowPages returns the pages and filters of narrow rows in tables that it has not returned yet. The node's own
// tables were cached when it wrote them.
func (s *Store) takeNarrowPages(descriptors []*Descriptor) (addresses []blockAddress, hasMore bool) {
	freeBytes, takenBytes := s.cache.getFreeBytes(), int64(0)
	taken := map[blockAddress]bool{} // Partitions share tables.
	defer func() { maps.Copy(s.warmedTables, taken) }()
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			tail := reference.getTailAddress()
			if reference.Node == s.node || s.warmedTables[tail] {
				continue
			}
			found := s.cache.find(tail, nil)
			if found == nil {
				continue
			}
			added := s.listNarrowPages(descriptor, reference, found.tail)
			for _, address := range added {
				takenBytes += int64(address.length) + blockOverheadBytes
			}
			if takenBytes > freeBytes {
				return addresses, false
			}
			addresses, taken[tail] = append(addresses, added...), true
			if takenBytes >= warmBatchBytes {
				return addresses, true
			}
		}
	}
	return addresses, false
}
