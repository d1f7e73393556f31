package wal

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

// probeCount is the number of slots that one round of Seal tries to occupy.
const probeCount = 2 * window

// Seal fences the log of node and returns its end (I2). The node must be marked as sealing first, and every slot below
// first must have been durable. The seals stop the writer, with which an update of the head could otherwise race forever.
func Seal(ctx context.Context, store objstore.Store, node, first uint64) (end uint64, err error) {
	var replicas headReplicas
	var tail logTail
	names := ListHeadNames(node)
	group, groupCtx := errgroup.WithContext(ctx)
	for index, name := range names {
		group.Go(func() (err error) {
			replicas[index], err = readHeadReplica(groupCtx, store, name)
			for index > 0 && err == nil && !replicas[index].IsSealed {
				sealed := replicas[index].head
				sealed.IsSealed = true
				replicas[index], err = replaceHead(groupCtx, store, name, replicas[index], sealed)
			}
			return err
		})
	}
	group.Go(func() (err error) {
		tail, err = sealSlots(groupCtx, store, node, first)
		return err
	})
	if err = group.Wait(); err == nil && replicas.resolveHead().SlotCount < tail.first {
		replicas[0], err = readHeadReplica(ctx, store, names[0]) // A live writer has advanced meanwhile.
	}
	for err == nil && !replicas[0].IsSealed {
		current := replicas.resolveHead()
		if err = checkSealedTail(ctx, store, node, current, tail); err == nil {
			replicas[0], err = replaceHead(ctx, store, names[0], replicas[0], tail.newSealedHead(current.logPosition))
		}
	}
	return replicas[0].SlotCount, err
}

// logTail holds the slots from first up to the lowest seal. Every slot below first was durable.
type logTail struct {
	first uint64
	slots []slotVersions
}

func (t logTail) getSealIndex() uint64 { return t.first + uint64(len(t.slots)) }

// newSealedHead extends current by the slots that continue it. They may be acknowledged, if storage has lost an update of the head.
func (t logTail) newSealedHead(current logPosition) head {
	if current.SlotCount < t.first {
		return head{logPosition: logPosition{SlotCount: t.getSealIndex()}, IsSealed: true}
	}
	for _, versions := range t.slots[current.SlotCount-t.first:] {
		next := versions.findVersion(func(slot *Slot) bool { return slot.canFollow(current.LastChecksum) })
		if next == nil {
			break
		}
		current = logPosition{SlotCount: next.Index + 1, LastChecksum: next.checksum}
	}
	return head{logPosition: current, IsSealed: true}
}

// sealSlots writes seals until it knows the lowest.
//
// A live writer can fill consecutive slots as fast as sealSlots finds them occupied. So after a round without a seal,
// the probes spread out until one lands ahead of the writer, and then close in again. See journal/sealing.md.
func sealSlots(ctx context.Context, store objstore.Store, node, first uint64) (logTail, error) {
	for stride := uint64(1); ; {
		versions, err := createSeals(ctx, store, node, first, stride)
		if err != nil {
			return logTail{}, err
		}
		var slots []*Slot
		for _, pair := range versions {
			slots = append(slots, cmp.Or(pair[:]...))
		}
		sealOffset := slices.Index(slots, nil)
		if sealOffset < 0 {
			first = max(first, slots[probeCount-1].DurableCount)
			stride *= window
			continue
		}
		end := first + uint64(sealOffset)*stride
		if err := checkNotDurable(node, end, slots); err != nil {
			return logTail{}, err
		}
		if stride == 1 || sealOffset == 0 {
			return logTail{first, versions[:sealOffset]}, nil
		}
		first = max(first, slots[sealOffset-1].DurableCount)
		stride = (end - first + probeCount - 2) / (probeCount - 1) // The last probe is at or after end.
	}
}

// createSeals tries to seal probeCount slots that lie stride apart, and returns their data.
func createSeals(ctx context.Context, store objstore.Store, node, first, stride uint64) ([]slotVersions, error) {
	objects := make([]slotVersions, probeCount)
	group, ctx := errgroup.WithContext(ctx)
	for offset := range objects {
		index := first + uint64(offset)*stride
		names := ListNames(node, index)
		for nameIndex, name := range names {
			group.Go(func() error {
				existing, err := objstore.Create(ctx, store, name, encodeSeal(names[0]))
				if existing != nil {
					objects[offset][nameIndex], err = decodeSlot(node, index, existing)
				}
				return err
			})
		}
	}
	return objects, group.Wait()
}
