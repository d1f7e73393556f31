package wal

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
)

// Seal fences the log of node and returns its end (I2). The node must be marked as sealing first, and every slot below
// first must have been durable. Slots become durable in order, so the seal of a dead writer takes one position.
func Seal(ctx context.Context, store objstore.Store, node, first uint64) (end uint64, err error) {
	headCount, err := readHeadCount(ctx, store, node)
	if err != nil {
		return 0, err
	}
	end, err = sealRing(ctx, store, node, max(first, headCount))
	if errors.Is(err, ErrLostSlot) && first > headCount { // The next controller must stop too.
		_, writeErr := overwriteHead(ctx, store, node, first)
		err = errors.Join(err, writeErr)
	}
	return end, err
}

func sealRing(ctx context.Context, store objstore.Store, node, first uint64) (end uint64, err error) {
	scan := &ringScan{store: store, node: node}
	tail, err := scan.readTail(ctx, first, UnknownEnd)
	for lostRaceCount := 0; err == nil && len(tail.undecided) > 0; {
		var hasLostRace bool
		if hasLostRace, err = scan.writeSeals(ctx, tail, lostRaceCount); hasLostRace && err == nil {
			lostRaceCount++
			clear(scan.positions[:])
		}
		if err == nil {
			tail, err = scan.readTail(ctx, first, UnknownEnd)
		}
	}
	if err != nil {
		return 0, err
	}
	if err = cmp.Or(scan.checkEnd(tail.getEnd(), max(first, tail.storedCount)), scan.checkHistory(tail)); err == nil {
		err = scan.copySingleSlots(ctx, tail)
	}
	return tail.getEnd(), err
}

// copySingleSlots adds copies of each slot that reached one entry after the others were sealed. tail must have no undecided
// position, so that every sealer copies the same slots. A failed condition means that another one has, or that the entry is lost.
func (s *ringScan) copySingleSlots(ctx context.Context, tail ringTail) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, slot := range tail.slots {
		index := slot.getIndex() % RingSize
		_, hasQuorum := s.positions[index].findSuccessor(slot.getHeader().previous)
		for replica, current := range s.positions[index] {
			if hasQuorum || !current.precedes(slot) {
				continue
			}
			group.Go(func() error {
				if err := s.replaceEntry(ctx, index, replica, entry{state: sealedEntry, slot: slot}); !errors.Is(err, objstore.ErrPreconditionFailed) {
					return err
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// writeSeals tries to seal the undecided positions of tail.
//
// A live writer fills those first, so after a lost race the seals also go ahead of it. If a lap of the writer is shorter than
// a GET and a PUT, no ETag ever matches. A segment can be sealed without one, at a distance that grows until it is ahead of the writer.
func (s *ringScan) writeSeals(ctx context.Context, tail ringTail, lostRaceCount int) (bool, error) {
	const maxDistanceExponent = 16
	var isSelected [RingSize]bool
	var singleCopies [RingSize]encodedSlot
	for _, index := range tail.undecided {
		isSelected[index%RingSize] = true
		if index < tail.getEnd() {
			singleCopies[index%RingSize] = tail.slots[index-tail.first]
		}
	}
	for distance := uint64(window / 2); lostRaceCount > 0 && distance < RingSize; distance += window / 2 {
		isSelected[(tail.getEnd()+distance)%RingSize] = true
	}
	var hasLostRace atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	for index := range uint64(RingSize) {
		for replica := 0; isSelected[index] && replica < objstore.ReplicaCount; replica++ {
			group.Go(func() error {
				err := s.sealEntry(ctx, index, replica, singleCopies[index])
				if errors.Is(err, objstore.ErrPreconditionFailed) {
					hasLostRace.Store(true)
					return nil
				}
				return err
			})
		}
	}
	if lostRaceCount > 1 {
		names := ListObjectNames(s.node, tail.getEnd()/SlotsPerSegment+1<<min(2*lostRaceCount, maxDistanceExponent))
		for _, name := range names {
			group.Go(func() error {
				_, err := objstore.Create(ctx, s.store, name, encodeSeal(names[0]))
				return err
			})
		}
	}
	err := group.Wait()
	return hasLostRace.Load(), err
}

// sealEntry keeps the entry's slot, which may not be archived. singleCopy, unless it is nil, replaces an earlier slot as its
// writer would have, so that the sealed log survives the loss of one entry.
func (s *ringScan) sealEntry(ctx context.Context, index uint64, replica int, singleCopy encodedSlot) error {
	current := s.positions[index][replica]
	if current.state != openEntry {
		return nil
	}
	sealed := entry{state: sealedEntry, slot: current.slot}
	if singleCopy != nil && current.precedes(singleCopy) {
		sealed.slot = singleCopy
	} else if current.slot == nil {
		sealed.state = emptySeal
	}
	return s.replaceEntry(ctx, index, replica, sealed)
}

// replaceEntry writes next if storage still holds the entry that the scan has.
func (s *ringScan) replaceEntry(ctx context.Context, index uint64, replica int, next entry) (err error) {
	current := &s.positions[index][replica]
	next.etag, err = s.store.Put(ctx, ListEntryNames(s.node, index)[replica], next.encode(s.node, index), objstore.NewMatchCondition(current.etag))
	if err == nil {
		*current = next
	}
	return err
}

// precedes reports whether e holds no slot, or one with a lower index than slot.
func (e entry) precedes(slot encodedSlot) bool {
	return e.slot == nil || e.slot.getIndex() < slot.getIndex()
}
