package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// archiveLag is about the number of slots that start before the segment of their predecessors is stored.
const archiveLag = 4

// position holds the entries that a scan has read at one position of the ring.
type position [objstore.ReplicaCount]entry

// findSuccessor returns the slot that continues previous, or nil. A clone of the writer can leave another version in one entry.
// A slot with one copy may be durable too, if storage has lost the other.
func (p *position) findSuccessor(previous logPrefix) (slot encodedSlot, hasQuorum bool) {
	var versions []logPrefix
	for _, current := range p {
		if current.slot == nil || current.slot.getHeader().previous != previous {
			continue
		}
		if slices.Contains(versions, current.slot.getPrefix()) {
			return current.slot, true
		}
		if versions = append(versions, current.slot.getPrefix()); slot == nil {
			slot = current.slot
		}
	}
	return slot, false
}

func (p *position) countCorruptEntries() int {
	return len(slices.DeleteFunc(slices.Clone(p[:]), func(e entry) bool { return !e.isCorrupt }))
}

func (p *position) isSealed() bool {
	return !slices.ContainsFunc(p[:], func(e entry) bool { return e.state == openEntry })
}

// ringTail holds the slots of a log from the first that is not known to be archived.
type ringTail struct {
	first uint64
	slots []encodedSlot
	// storedCount slots are known to have been stored.
	storedCount uint64
	// undecided holds the indexes, up to and including the end, at which a writer can still store another slot than the tail has.
	undecided []uint64
}

func (t ringTail) getEnd() uint64 { return t.first + uint64(len(t.slots)) }

// findFirstUndecided returns the first slot that a seal may still omit, or UnknownEnd. A slot that a successor counts was stored,
// although storage may have lost one of its copies.
func (t ringTail) findFirstUndecided() uint64 {
	for _, index := range t.undecided {
		if len(t.slots) == 0 || index >= t.slots[len(t.slots)-1].getHeader().storedCount {
			return index
		}
	}
	return UnknownEnd
}

// ringScan reads the positions of a ring that its tail needs. The reads need no order, because a slot that has replaced
// another shows that one to be archived.
type ringScan struct {
	store objstore.Store
	node  uint64
	// positions holds nil for those that are unread.
	positions [RingSize]*position
}

// readPositions reads the unread positions of the slots from first up to end.
func (s *ringScan) readPositions(ctx context.Context, first, end uint64) error {
	group, ctx := errgroup.WithContext(ctx)
	for index := first; index < min(end, first+RingSize); index++ {
		if s.positions[index%RingSize] != nil {
			continue
		}
		entries := &position{}
		s.positions[index%RingSize] = entries
		for replica, name := range ListEntryNames(s.node, index) {
			group.Go(func() (err error) {
				entries[replica], err = readEntry(ctx, s.store, s.node, index, name)
				return err
			})
		}
	}
	return group.Wait()
}

func readEntry(ctx context.Context, store objstore.Store, node, index uint64, name string) (entry, error) {
	object, etag, err := store.Get(ctx, name)
	if errors.Is(err, objstore.ErrNotFound) {
		return entry{}, nil
	}
	var result entry
	if err == nil {
		result, err = decodeEntry(node, index, object)
	}
	if errors.Is(err, layout.ErrCorrupt) {
		return entry{etag: etag, isCorrupt: true}, nil
	}
	if result.etag = etag; result.state == tombstone {
		err = fmt.Errorf("%w: the log has been collected", ErrMissingSlot)
	}
	if err != nil {
		return entry{}, fmt.Errorf("read log entry %s: %w", name, err)
	}
	return result, nil
}

// followChain returns the tail up to the first position that is unread or has no successor.
func (s *ringScan) followChain() (tail ringTail) {
	var prefix logPrefix
	for _, entries := range s.positions {
		for replica := 0; entries != nil && replica < len(entries); replica++ {
			if slot := entries[replica].slot; slot != nil {
				header := slot.getHeader()
				if tail.storedCount = max(tail.storedCount, header.storedCount); header.archived.count > prefix.count {
					prefix = header.archived
				}
			}
		}
	}
	for tail.first = prefix.count; s.positions[prefix.count%RingSize] != nil; {
		entries := s.positions[prefix.count%RingSize]
		slot, hasQuorum := entries.findSuccessor(prefix)
		if !hasQuorum && !entries.isSealed() {
			tail.undecided = append(tail.undecided, prefix.count)
		}
		if slot == nil {
			break
		}
		tail.slots, prefix = append(tail.slots, slot), slot.getPrefix()
	}
	return tail
}

// readTail returns a tail that reaches maxEnd, or has every slot that was stored before the scan began. The log has at least
// expectedEnd slots.
func (s *ringScan) readTail(ctx context.Context, expectedEnd, maxEnd uint64) (ringTail, error) {
	tail, err := s.extendTail(ctx, expectedEnd, maxEnd)
	if end := tail.getEnd(); err == nil && end < maxEnd && s.positions[end%RingSize].countCorruptEntries() >= objstore.QuorumSize {
		err = fmt.Errorf("%w: several copies of log slot %d in %s", layout.ErrCorrupt, end, strings.Join(listEntryNames(s.node, end), ", "))
	}
	return tail, cmp.Or(err, s.checkContests(tail, expectedEnd, maxEnd != UnknownEnd))
}

// extendTail reads the whole ring if maxEnd is UnknownEnd, because any later header may be the only one that counts a lost slot.
func (s *ringScan) extendTail(ctx context.Context, expectedEnd, maxEnd uint64) (ringTail, error) {
	if maxEnd == UnknownEnd {
		err := s.readPositions(ctx, 0, RingSize)
		return s.followChain(), err
	}
	first := (max(expectedEnd, archiveLag) - archiveLag) / SlotsPerSegment * SlotsPerSegment
	for end := maxEnd; ; end = first + window {
		if err := s.readPositions(ctx, first, min(end, maxEnd)); err != nil {
			return ringTail{}, err
		}
		tail := s.followChain()
		if first = tail.getEnd(); first >= maxEnd || s.positions[first%RingSize] != nil {
			return tail, nil
		}
	}
}

// checkEnd returns ErrLostSlot if the log cannot end at end, whose position was read or sealed after storedCount slots were stored.
func (s *ringScan) checkEnd(end, storedCount uint64) error {
	if end < storedCount {
		return newLostSlotError(listEntryNames(s.node, end), fmt.Sprint("the count of ", storedCount, " slots"))
	}
	holdsPreviousLap := func(e entry) bool { return e.slot != nil && e.slot.getIndex()+RingSize >= end }
	if end >= RingSize && end-RingSize < storedCount && !slices.ContainsFunc(s.positions[end%RingSize][:], holdsPreviousLap) {
		return newLostSlotError(listEntryNames(s.node, end), fmt.Sprint("slot ", end-1))
	}
	return nil
}
