package wal

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// checkSealedTail returns ErrLostSlot if the lowest seal has replaced a durable slot. Without a current head, only a listing
// finds the slots beyond a gap.
func checkSealedTail(ctx context.Context, store objstore.Store, node uint64, current storedHead, tail legacyTail) error {
	if current.SlotCount > tail.getSealIndex() {
		return newLostSlotError(ListObjectNames(node, tail.getSealIndex()), getHeadName(node))
	}
	if current.coversSlots(tail.first) {
		return nil
	}
	last, err := findLastDataSlot(ctx, store, node)
	if err != nil {
		return err
	}
	return checkLastSlot(ctx, store, node, tail.getSealIndex(), last)
}

// findLastDataSlot returns the highest index at which a listing shows data in the log of node, or 0.
func findLastDataSlot(ctx context.Context, store objstore.Store, node uint64) (last uint64, err error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for _, prefix := range layout.Segment.ListNodePrefixes(node) {
		group.Go(func() error {
			objects, err := store.List(ctx, prefix)
			mu.Lock()
			defer mu.Unlock()
			for _, object := range objects {
				if _, index, ok := layout.Segment.ParseName(object.Name); ok && !IsSeal(object) {
					last = max(last, index)
				}
			}
			return err
		})
	}
	err = group.Wait()
	return last, err
}

// checkLastSlot is checkNotDurable for the result of findLastDataSlot. No earlier slot has a higher durableCount.
func checkLastSlot(ctx context.Context, store objstore.Store, node, end, last uint64) error {
	if last <= end {
		return nil
	}
	slot, err := readSlot(ctx, store, node, last)
	if err != nil {
		return err
	}
	return checkNotDurable(node, end, []*Slot{slot})
}

// checkNotDurable returns ErrLostSlot if one of slots shows that the slot at end, which holds no data, was durable.
func checkNotDurable(node, end uint64, slots []*Slot) error {
	for _, slot := range slots {
		if slot != nil && slot.durableCount > end {
			return newLostSlotError(ListObjectNames(node, end), layout.Segment.Name(node, slot.Index))
		}
	}
	return nil
}

// checkLegacyEnd returns ErrLostSlot if a stored slot shows that the log does not end at index, which held no data when it was read.
func checkLegacyEnd(ctx context.Context, store objstore.Store, node, index uint64) error {
	last, err := findLastDataSlot(ctx, store, node)
	if err != nil {
		return err
	}
	lostErr := checkLastSlot(ctx, store, node, index, last)
	if !errors.Is(lostErr, ErrLostSlot) {
		return lostErr
	}
	slot, err := readSlot(ctx, store, node, index) // A live writer may have created it after the first read.
	if slot == nil && err == nil {
		return lostErr
	}
	return err
}
