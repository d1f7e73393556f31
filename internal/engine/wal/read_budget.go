package wal

import (
	"context"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/semaphore"
)

// readBudget bounds the decoded slots that wait to be visited. Slots reserve in log order, so none waits for a later one.
// A nil readBudget has no bound.
type readBudget struct {
	maxBytes  int64
	available *semaphore.Weighted
	// lastGranted is slotReservation.granted of the latest slot.
	lastGranted chan struct{}
}

func newReadBudget(maxBytes int64) *readBudget {
	if maxBytes == 0 {
		return nil
	}
	b := &readBudget{maxBytes: maxBytes, available: semaphore.NewWeighted(maxBytes), lastGranted: make(chan struct{})}
	close(b.lastGranted)
	return b
}

// slotReservation is the share of one slot in a readBudget. Its methods accept a nil receiver.
type slotReservation struct {
	budget                   *readBudget
	previousGranted, granted chan struct{}
	isGranted                bool
	byteCount                int64
}

// newReservation must be called in log order.
func (b *readBudget) newReservation() *slotReservation {
	if b == nil {
		return nil
	}
	r := &slotReservation{budget: b, previousGranted: b.lastGranted, granted: make(chan struct{})}
	b.lastGranted = r.granted
	return r
}

// reserveBytes waits for the earlier slots and then for byteCount bytes. Only the first call has an effect.
func (r *slotReservation) reserveBytes(ctx context.Context, byteCount int) error {
	if r == nil || r.isGranted {
		return nil
	}
	r.isGranted = true
	defer close(r.granted)
	<-r.previousGranted
	reserved := min(int64(byteCount), r.budget.maxBytes)
	if err := r.budget.available.Acquire(ctx, reserved); err != nil {
		return err
	}
	r.byteCount = reserved
	return nil
}

// shrinkTo releases what r holds beyond byteCount.
func (r *slotReservation) shrinkTo(byteCount int) {
	if r != nil && r.byteCount > int64(byteCount) {
		r.budget.available.Release(r.byteCount - int64(byteCount))
		r.byteCount = int64(byteCount)
	}
}

// estimateDecodedBytes returns the size of a decoded body. The size of an empty body, which is an object of its own, is unknown.
func estimateDecodedBytes(body []byte) int {
	if len(body) == 0 {
		return maxSlotBytes
	} else if body[0] != compressedBody {
		return len(body)
	}
	length, _ := s2.DecodedLen(body[1:]) // Slot.decodeBody reports the error.
	return length
}
