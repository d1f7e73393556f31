package wal

import (
	"context"
	"fmt"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// ListUnarchivedSlots returns the durable slots from first on that are in no segment yet, and the index at which they start. The
// caller must not modify them.
func (l *Log) ListUnarchivedSlots(first uint64) (tailStart uint64, tail [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	addSlots := func(slots []encodedSlot) {
		for _, slot := range slots {
			if slot.getIndex() >= first {
				tail = append(tail, slot)
			}
		}
	}
	for _, segment := range l.segments {
		addSlots(segment.slots)
	}
	addSlots(l.unarchived)
	return l.durableSlot.Load() - uint64(len(tail)), tail
}

// ReadWithTail is Read up to the end of a result of ListUnarchivedSlots. It saves the scan of the ring, which takes three GETs per slot.
func ReadWithTail(ctx context.Context, store objstore.Store, node, first, tailStart uint64, tail [][]byte, options ReadOptions, visit func(*Slot) error) error {
	if first < tailStart {
		if err := Read(ctx, store, node, first, tailStart, options, visit); err != nil {
			return err
		}
	}
	reader := &logReader{store: store, node: node, end: tailStart + uint64(len(tail)), firstUndecided: UnknownEnd}
	_, err := fetchSlots(ctx, tailStart, reader.end, options, func(index uint64) slotFetch {
		return func(ctx context.Context, reservation *slotReservation) (*Slot, error) {
			encoded := encodedSlot(tail[index-tailStart])
			if len(encoded) < slotHeaderLength || encoded.getIndex() != index {
				return nil, fmt.Errorf("%w: node %d has sent an invalid slot %d", layout.ErrCorrupt, node, index)
			}
			return reader.decodeSlot(ctx, encoded, reservation)
		}
	}, visit)
	return err
}
