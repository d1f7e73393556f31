package partition

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"spate/internal/keys"
)

// prefetchConcurrency bounds the prefetch GETs of a node. Fetch is not subject to it, and loads a
// block itself if its prefetch has not started.
const prefetchConcurrency = 32

// Prefetch loads the tails of descriptors into the cache, then the blocks of hot in order of
// priority, until budgetBytes of blocks or the size of the cache is reached.
func (s *Store) Prefetch(ctx context.Context, descriptors []*Descriptor, hot []*BlockReference, budgetBytes int64) error {
	var tails, blocks []blockAddress
	budgetBytes = min(budgetBytes, s.cache.capacity)
	seen := map[blockAddress]bool{}
	admit := func(addresses []blockAddress, address blockAddress) []blockAddress {
		if seen[address] || int64(address.length) > budgetBytes || s.cache.find(address, nil) != nil {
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
		blocks = admit(blocks, blockAddress{FileID{reference.Node, reference.Sequence}, reference.Offset, reference.Length})
	}

	group, groupContext := errgroup.WithContext(ctx)
	var requestCount atomic.Int64
	for _, addresses := range append(coalesceRanges(tails), coalesceRanges(blocks)...) {
		select {
		case s.prefetchSlots <- struct{}{}:
		case <-groupContext.Done():
			return cmp.Or(group.Wait(), context.Cause(groupContext))
		}
		group.Go(func() error {
			defer func() { <-s.prefetchSlots }()
			_, err := s.loadRange(groupContext, addresses, true, &requestCount)
			return err
		})
	}
	return group.Wait()
}

// ListHotBlocks returns the cached data blocks within the bounds of descriptors, most used first,
// up to budgetBytes in all.
func (s *Store) ListHotBlocks(descriptors []*Descriptor, budgetBytes int64) []*BlockReference {
	var byUses [maxUses + 1][]blockAddress
	seen := map[blockAddress]bool{}
	for _, descriptor := range descriptors {
		for _, reference := range descriptor.GetFiles() {
			found := s.cache.find(reference.getTailAddress(), nil)
			if found == nil || found.tail.isInline() {
				continue
			}
			found.tail.visitBlocks(keys.Span{Start: descriptor.Start, End: descriptor.End}, func(blockIndex int) {
				address := found.tail.getAddress(found.address.file, blockIndex)
				if cached := s.cache.find(address, nil); cached != nil && !seen[address] {
					seen[address] = true
					rank := maxUses - cached.uses.Load()
					byUses[rank] = append(byUses[rank], address)
				}
			})
		}
	}
	var hot []*BlockReference
	for _, address := range slices.Concat(byUses[:]...) {
		if int64(address.length) <= budgetBytes {
			budgetBytes -= int64(address.length)
			hot = append(hot, &BlockReference{
				Node: address.file.Node, Sequence: address.file.Sequence, Offset: address.offset, Length: address.length,
			})
		}
	}
	return hot
}
