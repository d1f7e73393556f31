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
	return tail.getEnd(), cmp.Or(scan.checkEnd(tail.getEnd(), max(first, tail.storedCount)), scan.checkHistory(tail))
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
	current := &s.positions[index][replica]
	if current.state != openEntry {
		return nil
	}
	sealed := entry{state: sealedEntry, slot: current.slot}
	if singleCopy != nil && (current.slot == nil || current.slot.getIndex() < singleCopy.getIndex()) {
		sealed.slot = singleCopy
	} else if current.slot == nil {
		sealed.state = emptySeal
	}
	_, err := s.store.Put(ctx, ListEntryNames(s.node, index)[replica], sealed.encode(s.node, index), objstore.NewMatchCondition(current.etag))
	if err == nil {
		*current = sealed
	}
	return err
}
