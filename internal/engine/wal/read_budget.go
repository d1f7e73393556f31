package wal

import (
	"context"
	"sync/atomic"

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
	// expectedBodyBytes is reserved for a body that is an object of its own, whose size is unknown until it arrives.
	expectedBodyBytes atomic.Int64
}

// minExpectedBodyBytes bounds the fetches that can exceed their reservations when the slots of a log grow suddenly.
const minExpectedBodyBytes = maxSlotBytes / 8

func newReadBudget(maxBytes int64) *readBudget {
	if maxBytes == 0 {
		return nil
	}
	b := &readBudget{maxBytes: maxBytes, available: semaphore.NewWeighted(maxBytes), lastGranted: make(chan struct{})}
	close(b.lastGranted)
	b.expectedBodyBytes.Store(maxSlotBytes)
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

// reserveBody waits for the earlier slots and then for the decoded size of body, which is empty if it is an object of its own.
func (r *slotReservation) reserveBody(ctx context.Context, body []byte) error {
	if r == nil {
		return nil
	}
	r.isGranted = true
	defer close(r.granted)
	<-r.previousGranted
	reserved := r.budget.expectedBodyBytes.Load()
	if len(body) > 0 {
		reserved = getDecodedLength(body)
	}
	reserved = min(reserved, r.budget.maxBytes)
	if err := r.budget.available.Acquire(ctx, reserved); err != nil {
		return err
	}
	r.byteCount = reserved
	return nil
}

// finishFetch lets later slots reserve, also if the fetch has not called reserveBody.
func (r *slotReservation) finishFetch() {
	if r != nil && !r.isGranted {
		<-r.previousGranted
		close(r.granted)
	}
}

// observeBody follows the arrival of a body that is an object of its own. The expected size rises at once, and falls by halves.
func (r *slotReservation) observeBody(body []byte) {
	if r != nil {
		length, expected := getDecodedLength(body), &r.budget.expectedBodyBytes
		expected.Store(max(length, expected.Load()/2, minExpectedBodyBytes))
		r.shrinkTo(length)
	}
}

// shrinkTo releases what r holds beyond byteCount.
func (r *slotReservation) shrinkTo(byteCount int64) {
	if r != nil && r.byteCount > byteCount {
		r.budget.available.Release(r.byteCount - byteCount)
		r.byteCount = byteCount
	}
}

func getDecodedLength(body []byte) int64 {
	length := len(body)
	if length > 0 && body[0] == compressedBody {
		length, _ = s2.DecodedLen(body[1:]) // Slot.decodeBody reports the error.
	}
	return int64(length)
}
