package wal

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

// probeCount is the number of slots that one round of SealLegacy tries to occupy.
const probeCount = 2 * legacyWindow

// SealLegacy is Seal for a legacy log, whose writer may only have been paused during the upgrade.
// The seals stop the writer, with which an update of the head could otherwise race forever.
func SealLegacy(ctx context.Context, store objstore.Store, node, first uint64) (end uint64, err error) {
	var current storedHead
	var tail legacyTail
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		current, err = readHead(groupCtx, store, node)
		return err
	})
	group.Go(func() (err error) {
		tail, err = sealSlots(groupCtx, store, node, first)
		return err
	})
	if err = group.Wait(); err == nil && current.SlotCount < tail.first {
		current, err = readHead(ctx, store, node) // A live writer has advanced meanwhile.
	}
	for err == nil && !current.IsSealed {
		if err = checkSealedTail(ctx, store, node, current, tail); err == nil {
			current, err = replaceHead(ctx, store, node, current, tail.newSealedHead(current.head))
		}
	}
	return current.SlotCount, err
}

// legacyTail holds the slots from first up to the lowest seal. Every slot below first was durable.
type legacyTail struct {
	first uint64
	slots []slotVersions
}

func (t legacyTail) getSealIndex() uint64 { return t.first + uint64(len(t.slots)) }

// newSealedHead extends current by the slots that continue it. They may be acknowledged, if storage has lost an update of the head.
func (t legacyTail) newSealedHead(current head) head {
	if current.SlotCount < t.first {
		return head{SlotCount: t.getSealIndex(), IsSealed: true}
	}
	for _, versions := range t.slots[current.SlotCount-t.first:] {
		next := versions.findVersion(func(slot *Slot) bool { return slot.canFollow(current.LastChecksum) })
		if next == nil {
			break
		}
		current = head{SlotCount: next.Index + 1, LastChecksum: next.checksum}
	}
	current.IsSealed = true
	return current
}

// sealSlots writes seals until it knows the lowest.
//
// A live writer can fill consecutive slots as fast as sealSlots finds them occupied. So after a round without a seal,
// the probes spread out until one lands ahead of the writer, and then close in again. See journal/decisions/sealing.md.
func sealSlots(ctx context.Context, store objstore.Store, node, first uint64) (legacyTail, error) {
	for stride := uint64(1); ; {
		versions, err := createSeals(ctx, store, node, first, stride)
		if err != nil {
			return legacyTail{}, err
		}
		var slots []*Slot
		for _, pair := range versions {
			slots = append(slots, cmp.Or(pair[:]...))
		}
		sealOffset := slices.Index(slots, nil)
		if sealOffset < 0 {
			first = max(first, slots[probeCount-1].durableCount)
			stride *= legacyWindow
			continue
		}
		end := first + uint64(sealOffset)*stride
		if err := checkNotDurable(node, end, slots); err != nil {
			return legacyTail{}, err
		}
		if stride == 1 || sealOffset == 0 {
			return legacyTail{first, versions[:sealOffset]}, nil
		}
		first = max(first, slots[sealOffset-1].durableCount)
		stride = (end - first + probeCount - 2) / (probeCount - 1) // The last probe is at or after end.
	}
}

// createSeals tries to seal probeCount slots that lie stride apart, and returns their data.
func createSeals(ctx context.Context, store objstore.Store, node, first, stride uint64) ([]slotVersions, error) {
	objects := make([]slotVersions, probeCount)
	group, ctx := errgroup.WithContext(ctx)
	for offset := range objects {
		index := first + uint64(offset)*stride
		names := ListObjectNames(node, index)
		for nameIndex, name := range names {
			group.Go(func() error {
				existing, err := objstore.Create(ctx, store, name, encodeSeal(names[0]))
				if existing != nil {
					objects[offset][nameIndex], err = decodeLegacySlot(node, index, existing)
				}
				return err
			})
		}
	}
	return objects, group.Wait()
}
