package wal

import (
	"fmt"
	"slices"

	"spate/internal/objstore"
)

// A clone of the writer can leave another version of a slot in one entry. If storage then loses a copy of the stored version,
// the entries alone no longer show which one that was. See spec/double_fault.pml.

// isContested reports whether several versions continue previous, with one copy each.
func (p *position) isContested(previous logPrefix) bool {
	_, hasQuorum := p.findSuccessor(previous)
	successors := slices.DeleteFunc(slices.Clone(p[:]), func(e entry) bool { return e.slot == nil || e.slot.getHeader().previous != previous })
	return !hasQuorum && len(successors) >= objstore.QuorumSize
}

// checkContests returns ErrLostSlot if a contested slot of tail must have had two copies. The slots below decidedCount were
// stored before the scan began, or, with acceptsSeals, were stored or sealed.
func (s *ringScan) checkContests(tail ringTail, decidedCount uint64, acceptsSeals bool) error {
	for _, slot := range tail.slots {
		index := slot.getIndex()
		entries := s.positions[index%RingSize]
		isDecided := index < decidedCount && (!acceptsSeals || !entries.isSealed())
		if (isDecided || entries.countCorruptEntries() > 0) && entries.isContested(slot.getHeader().previous) {
			return s.newForkError(index)
		}
	}
	return nil
}

// checkHistory returns ErrLostSlot if a header counts another version of a slot as stored than the sealed tail has.
func (s *ringScan) checkHistory(tail ringTail) error {
	headers := map[logPrefix]slotHeader{}
	for _, entries := range s.positions {
		for replica := 0; entries != nil && replica < len(entries); replica++ {
			if slot := entries[replica].slot; slot != nil {
				headers[slot.getPrefix()] = slot.getHeader()
			}
		}
	}
	for _, header := range headers {
		stored := header.previous
		for stored.count > header.storedCount {
			stored = headers[stored].previous // The zero value ends a chain whose predecessor is in no entry.
		}
		if tail.first < stored.count && stored.count <= tail.getEnd() && tail.slots[stored.count-1-tail.first].getPrefix() != stored {
			return s.newForkError(stored.count - 1)
		}
	}
	return nil
}

func (s *ringScan) newForkError(index uint64) error {
	return fmt.Errorf("%w: a copy of slot %d in %s is gone, and a clone of the node has written another version; %s",
		ErrLostSlot, index, getEntryName(s.node, index), describeRemedy(listEntryNames(s.node, index)))
}
