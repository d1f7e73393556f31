package lsm

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/priority"
	"spate/internal/kv/keys"
)

const (
	// A node's background GETs have at most prefetchWindowBytes in flight, and each counts as at least
	// minPrefetchBytes. Fetch is not subject to that, and does not wait for them.
	prefetchWindowBytes = 4 * maxRangeBytes
	minPrefetchBytes    = prefetchWindowBytes / 128
	// Preload may replace 1/preloadDivisor of the cache.
	preloadDivisor = 4
)

// Prefetch caches the blocks of hot that have a payload. It then loads the other blocks of hot, the tails
// of descriptors and the remaining narrow rows, until budgetBytes of blocks or the size of the cache is reached.
func (s *Store) Prefetch(ctx context.Context, descriptors []*Descriptor, hot []*BlockReference, budgetBytes int64) error {
	for _, reference := range hot {
		if len(reference.Payload) > 0 && reference.Type != 0 {
			s.cache.insert(newBlock(reference.getAddress(), blockType(reference.Type), reference.Payload))
		}
	}
	var blocks []blockAddress
	budgetBytes = min(budgetBytes, s.cache.getCapacity())
	seen := map[blockAddress]bool{}
	admit := func(addresses []blockAddress, address blockAddress) []blockAddress {
		if int64(address.length) > budgetBytes || s.cache.find(address, nil) != nil || seen[address] {
			return addresses
		}
		seen[address] = true
		budgetBytes -= int64(address.length)
		return append(addresses, address)
	}
	for _, reference := range hot {
		blocks = admit(blocks, reference.getAddress())
	}
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			blocks = admit(blocks, reference.getTailAddress())
		}
	}
	if err := s.prefetchBlocks(ctx, blocks); err != nil {
		return err
	}
	var pages []blockAddress
	budgetBytes = min(budgetBytes, s.cache.getFreeBytes())
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			if found := s.cache.find(reference.getTailAddress(), nil); found != nil {
				for _, address := range s.listUncachedBlocks(descriptor, reference, found.tail, isNarrow) {
					pages = admit(pages, address)
				}
			}
		}
	}
	return s.prefetchBlocks(ctx, pages)
}

// prefetchBlocks loads blocks within the window of background GETs.
func (s *Store) prefetchBlocks(ctx context.Context, blocks []blockAddress) error {
	group, groupContext := errgroup.WithContext(priority.WithClass(ctx, priority.Background))
	request := &loadRequest{shouldCache: true}
	for _, addresses := range coalesceRanges(blocks) {
		weight := min(max(getRangeBytes(addresses), minPrefetchBytes), prefetchWindowBytes)
		if err := s.prefetchWindow.Acquire(groupContext, weight); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer s.prefetchWindow.Release(weight)
			_, err := s.loadRange(groupContext, addresses, request)
			return err
		})
	}
	return group.Wait()
}

// Preload loads everything within the bounds of descriptors, in two rounds and as urgently as Fetch. If the
// blocks would replace much of the cache, it loads only the tails.
func (s *Store) Preload(ctx context.Context, descriptors []*Descriptor) error {
	var segments []segment
	for _, descriptor := range descriptors {
		decoded, err := descriptor.decodeSegments()
		if err != nil {
			return err
		}
		segments = append(segments, decoded...)
	}
	read := &Read{cache: s.cache}
	blocks, isComplete, err := s.listUncachedPages(ctx, read, segments, matchAnyIndex, s.cache.getCapacity()/preloadDivisor)
	if err != nil || !isComplete {
		return err
	}
	read.missing = blocks
	_, err = s.Fetch(ctx, read)
	return err
}

// listUncachedPages loads the tails of segments and returns the pages of the matching indexes that are not cached, up to
// maxBytes. isComplete reports whether those are all.
func (s *Store) listUncachedPages(ctx context.Context, read *Read, segments []segment, matches indexPredicate, maxBytes int64) (
	pages []blockAddress, isComplete bool, err error,
) {
	err = s.visitTails(ctx, read, segments, func(routes keys.Span, t *table, tail *tableTail) {
		for address := range tail.listPages(t.reference, routes, matches) {
			if s.cache.find(address, nil) != nil {
				continue
			}
			maxBytes -= int64(address.length)
			if maxBytes < 0 {
				return
			}
			pages = append(pages, address)
		}
	})
	return pages, maxBytes >= 0, err
}

func (r *BlockReference) getAddress() blockAddress {
	return blockAddress{FileID{r.Node, r.Sequence}, r.Offset, r.Length}
}

// ListHotBlocks returns the tails, filters and pages within descriptors that reads have recently found in the cache, most used first, and
// then the other cached tails, up to budgetBytes in all. The first that fit into copiedBytes include their payload.
func (s *Store) ListHotBlocks(descriptors []*Descriptor, budgetBytes, copiedBytes int64) []*BlockReference {
	var usedTails, unusedTails []*block
	var byUses [maxUses + 1][]*block
	seen := map[*block]bool{}
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			found := s.cache.find(reference.getTailAddress(), nil)
			switch {
			case found == nil:
				continue
			case seen[found]:
			case found.uses.Load() > 0:
				usedTails = append(usedTails, found)
			default:
				unusedTails = append(unusedTails, found)
			}
			seen[found] = true
			pages := slices.Collect(found.tail.listPages(reference, keys.Span{Start: descriptor.Start, End: descriptor.End}, matchAnyIndex))
			for _, address := range found.tail.appendFilters(pages, pages) {
				if cached := s.cache.find(address, nil); cached != nil && !seen[cached] {
					seen[cached] = true
					rank := maxUses - max(cached.uses.Load(), found.tail.getUnpackedUses(address))
					byUses[rank] = append(byUses[rank], cached)
				}
			}
		}
	}
	var hot []*BlockReference
	for _, cached := range slices.Concat(usedTails, slices.Concat(byUses[:maxUses]...), unusedTails) {
		address, length := cached.address, int64(cached.address.length)
		if length > budgetBytes {
			continue
		}
		reference := &BlockReference{Node: address.file.Node, Sequence: address.file.Sequence, Offset: address.offset, Length: address.length}
		if length <= copiedBytes {
			reference.Payload, reference.Type, copiedBytes = cached.payload, uint32(cached.kind), copiedBytes-length
		}
		hot, budgetBytes = append(hot, reference), budgetBytes-length
	}
	return hot
}

// getUnpackedUses returns the highest use count among the unpacked blocks of the page at address, whose reads bypass it.
func (t *tableTail) getUnpackedUses(address blockAddress) (uses int32) {
	getOffset := func(blockIndex int) uint32 {
		pageIndex, _ := t.findPage(blockIndex)
		return t.getPageAddress(address.file, pageIndex).offset
	}
	blockIndex := sort.Search(len(t.unpackedBlocks), func(blockIndex int) bool { return getOffset(blockIndex) >= address.offset })
	for ; blockIndex < len(t.unpackedBlocks) && getOffset(blockIndex) == address.offset; blockIndex++ {
		if unpacked := t.unpackedBlocks[blockIndex].Load(); unpacked != nil {
			uses = max(uses, unpacked.uses.Load())
		}
	}
	return uses
}
