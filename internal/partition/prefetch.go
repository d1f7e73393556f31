package partition

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"spate/internal/keys"
)

const (
	// A node's background GETs have at most prefetchWindowBytes in flight, and each counts as at least
	// minPrefetchBytes. Fetch is not subject to that, and loads a block itself if its prefetch has not started.
	prefetchWindowBytes = maxRangeBytes
	minPrefetchBytes    = prefetchWindowBytes / 32
	// Preload may replace 1/preloadDivisor of the cache.
	preloadDivisor = 4
	// retainedPercent of the cache may hold tails that are exempt from eviction.
	retainedPercent = 66
)

// Prefetch caches the blocks of hot that have a payload. It then loads the tails of descriptors and the other
// blocks of hot in order of priority, until budgetBytes of blocks or the size of the cache is reached.
func (s *Store) Prefetch(ctx context.Context, descriptors []*Descriptor, hot []*BlockReference, budgetBytes int64) error {
	for _, reference := range hot {
		if len(reference.Payload) > 0 && reference.IsTail {
			s.cache.insert(newBlock(reference.getAddress(), typeTail, reference.Payload))
		} else if len(reference.Payload) > 0 {
			s.cache.insert(newBlock(reference.getAddress(), typeData, reference.Payload))
		}
	}
	var tails, blocks []blockAddress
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
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			tails = admit(tails, reference.getTailAddress())
		}
	}
	for _, reference := range hot {
		blocks = admit(blocks, reference.getAddress())
	}

	group, groupContext := errgroup.WithContext(ctx)
	var requestCount atomic.Int64
	for _, addresses := range append(coalesceRanges(tails), coalesceRanges(blocks)...) {
		weight := min(max(getRangeBytes(addresses), minPrefetchBytes), prefetchWindowBytes)
		if err := s.prefetchWindow.Acquire(groupContext, weight); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer s.prefetchWindow.Release(weight)
			_, err := s.loadRange(groupContext, addresses, true, &requestCount)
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
	blocks, isComplete, err := s.listUncachedBlocks(ctx, read, segments, s.cache.getCapacity()/preloadDivisor)
	if err != nil || !isComplete {
		return err
	}
	read.missing = blocks
	_, err = s.Fetch(ctx, read)
	return err
}

// listUncachedBlocks loads the tails of segments and returns their data blocks that are not cached, up to
// maxBytes. isComplete reports whether those are all.
func (s *Store) listUncachedBlocks(ctx context.Context, read *Read, segments []segment, maxBytes int64) (blocks []blockAddress, isComplete bool, err error) {
	err = s.visitTails(ctx, read, segments, func(routes keys.Span, t *table, tail *tableTail) {
		if tail.isInline() {
			return
		}
		tail.visitBlocks(routes, func(blockIndex int) {
			if address := tail.getAddress(t.tail.file, blockIndex); maxBytes >= 0 && s.cache.find(address, nil) == nil {
				if maxBytes -= int64(address.length); maxBytes >= 0 {
					blocks = append(blocks, address)
				}
			}
		})
	})
	return blocks, maxBytes >= 0, err
}

// RetainTails loads the tails of descriptors, which must be all those of the node, and exempts them from eviction
// until the next call. A cold read then takes one round. If they need too much of the cache, only the smallest are exempt.
func (s *Store) RetainTails(ctx context.Context, descriptors []*Descriptor) error {
	retained, budgetBytes := make(map[blockAddress]bool, len(descriptors)), s.cache.getCapacity()*retainedPercent/100
	getBytes := func(reference *FileReference) int64 {
		return int64(reference.TailLength) + blockOverheadBytes + tailOverheadBytes
	}
	var references []*FileReference
	var totalBytes int64
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			if address := reference.getTailAddress(); !retained[address] {
				retained[address], references, totalBytes = true, append(references, reference), totalBytes+getBytes(reference)
			}
		}
	}
	if totalBytes > budgetBytes {
		// The others compete with data blocks, so they get half of the budget.
		slices.SortStableFunc(references, func(a, b *FileReference) int { return cmp.Compare(a.TailLength, b.TailLength) })
		for totalBytes > budgetBytes/2 {
			largest := references[len(references)-1]
			references, totalBytes = references[:len(references)-1], totalBytes-getBytes(largest)
			delete(retained, largest.getTailAddress())
		}
	}
	s.cache.setRetained(retained)
	return s.Prefetch(ctx, []*Descriptor{{Files: references}}, nil, totalBytes)
}

func (r *BlockReference) getAddress() blockAddress {
	return blockAddress{FileID{r.Node, r.Sequence}, r.Offset, r.Length}
}

// ListHotBlocks returns the cached tails of descriptors, and then the data blocks within their bounds that reads
// have recently found in the cache, most used first, up to budgetBytes in all. The first that fit into
// copiedBytes include their payload.
func (s *Store) ListHotBlocks(descriptors []*Descriptor, budgetBytes, copiedBytes int64) []*BlockReference {
	var tails []*block
	var byUses [maxUses + 1][]*block
	seen := map[*block]bool{}
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			found := s.cache.find(reference.getTailAddress(), nil)
			if found == nil {
				continue
			} else if !seen[found] {
				seen[found], tails = true, append(tails, found)
			}
			if found.tail.isInline() {
				continue
			}
			found.tail.visitBlocks(keys.Span{Start: descriptor.Start, End: descriptor.End}, func(blockIndex int) {
				if cached := found.tail.blocks[blockIndex].Load(); cached != nil && !seen[cached] {
					seen[cached] = true
					rank := maxUses - cached.uses.Load()
					byUses[rank] = append(byUses[rank], cached)
				}
			})
		}
	}
	var hot []*BlockReference
	for _, cached := range append(tails, slices.Concat(byUses[:maxUses]...)...) {
		address, length := cached.address, int64(cached.address.length)
		if length > budgetBytes {
			continue
		}
		reference := &BlockReference{Node: address.file.Node, Sequence: address.file.Sequence, Offset: address.offset, Length: address.length}
		if length <= copiedBytes {
			reference.Payload, reference.IsTail, copiedBytes = cached.payload, cached.isTail(), copiedBytes-length
		}
		hot, budgetBytes = append(hot, reference), budgetBytes-length
	}
	return hot
}
