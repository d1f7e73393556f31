package wal

import (
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

// readLegacyLog is Read for a legacy log. With UnknownEnd it stops where the head does, or without a head at the first slot that holds no data.
//
// It passes over the versions that a reverted machine has written. Such a machine starts at most legacyWindow slots, so a
// slot is part of the log if that many successors are chained to it, or all up to the last.
func readLegacyLog(ctx context.Context, store objstore.Store, node, first, end uint64, options ReadOptions, visit func(*Slot) error) error {
	if end == UnknownEnd {
		if current, err := readHead(ctx, store, node); err != nil {
			return err
		} else if current.coversSlots(first) {
			end = current.SlotCount
		}
	}
	var chain []*Slot
	visitChain := func(keptCount int) (err error) {
		for ; len(chain) > keptCount && err == nil; chain = chain[1:] {
			err, chain[0] = visit(chain[0]), nil
		}
		return err
	}
	err := fetchLegacySlots(ctx, store, node, first, end, options, func(slot *Slot) error {
		chain = append(chain, slot)
		if len(chain) > 1 && !slot.canFollow(chain[len(chain)-2].checksum) {
			if err := repairChain(ctx, store, node, end, chain); err != nil {
				return err
			}
		}
		return visitChain(legacyWindow)
	})
	if err != nil {
		return err
	}
	return visitChain(0)
}

// repairChain replaces each slot of chain by the version that is part of the log.
func repairChain(ctx context.Context, store objstore.Store, node, end uint64, chain []*Slot) (err error) {
	for offset, fetched := range chain {
		switch chain[offset], err = resolveSlot(ctx, store, node, fetched.Index); {
		case err != nil:
			return err
		case chain[offset] == nil:
			return newMissingSlotError(ListObjectNames(node, fetched.Index), end)
		case offset > 0 && !chain[offset].canFollow(chain[offset-1].checksum):
			return newMissingSlotError(ListObjectNames(node, fetched.Index-1), end)
		}
	}
	return nil
}

// fetchLegacySlots is readLegacyLog, except that only the slot before end is certain to be the version that is part of the log.
func fetchLegacySlots(ctx context.Context, store objstore.Store, node, first, end uint64, options ReadOptions, visit func(*Slot) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	absentIndex, err := fetchSlots(ctx, first, end, options, func(index uint64) slotFetch {
		read := readSlot
		if index == end-1 {
			read = resolveSlot
		}
		return func(ctx context.Context, _ *slotReservation) (*Slot, error) { return read(ctx, store, node, index) }
	}, visit)
	switch {
	case err != nil || absentIndex == end:
		return err
	case end == UnknownEnd:
		return checkLegacyEnd(ctx, store, node, absentIndex)
	default:
		return newMissingSlotError(ListObjectNames(node, absentIndex), end)
	}
}

// readSlot returns nil if neither name of the slot holds data.
func readSlot(ctx context.Context, store objstore.Store, node, index uint64) (*Slot, error) {
	for _, name := range ListObjectNames(node, index) {
		if slot, err := readLegacyObject(ctx, store, node, index, name); slot != nil || err != nil {
			return slot, err
		}
	}
	return nil, nil
}

// resolveSlot is readSlot for a slot that the head counts. Of two versions, it returns the one whose checksum the head or
// the next slot holds.
func resolveSlot(ctx context.Context, store objstore.Store, node, index uint64) (*Slot, error) {
	var versions slotVersions
	var reads errgroup.Group
	for nameIndex, name := range ListObjectNames(node, index) {
		reads.Go(func() (err error) {
			versions[nameIndex], err = readLegacyObject(ctx, store, node, index, name)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if versions[0] == nil || versions[1] == nil || versions[0].checksum == versions[1].checksum {
		return cmp.Or(versions[:]...), nil
	}
	current, err := readHead(ctx, store, node)
	if err != nil {
		return nil, err
	}
	expected := current.LastChecksum
	if index+1 < current.SlotCount {
		next, err := resolveSlot(ctx, store, node, index+1)
		if next == nil {
			return nil, err
		}
		expected = next.previousChecksum
	}
	return versions.findVersion(func(slot *Slot) bool { return !slot.isChained || slot.checksum == expected }), nil
}

// readLegacyObject reads one of ListObjectNames. It returns nil if that object is absent or a seal.
func readLegacyObject(ctx context.Context, store objstore.Store, node, index uint64, name string) (*Slot, error) {
	object, _, err := store.Get(ctx, name)
	if errors.Is(err, objstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeLegacySlot(node, index, object)
}
