package wal

import (
	"context"
	"time"
)

// headCheckTimeout is when reads stop waiting for a read of the head, and wait for a slot.
const headCheckTimeout = 200 * time.Millisecond

// HeadWitness implements Witnesses by reading the head of Log, which takes one storage round where a slot takes two. A successor
// commits only after the head is sealed, and another history of a reverted machine only after it has replaced the head.
type HeadWitness struct {
	Log       *Log
	checkedAt time.Time
}

// WaitForRateLimit allows as many checks as slots.
func (w *HeadWitness) WaitForRateLimit() {
	w.Log.mu.Lock()
	interval := w.Log.pacer.Shortest
	w.Log.mu.Unlock()
	time.Sleep(interval - time.Since(w.checkedAt))
}

// Confirm reports whether the head is unsealed, current, and ends at a slot of this process.
func (w *HeadWitness) Confirm(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, headCheckTimeout)
	defer cancel()
	w.checkedAt = time.Now()
	durableCount := w.Log.GetDurableSlot()
	current, err := readHead(ctx, w.Log.store, w.Log.node)
	return err == nil && current.coversSlots(durableCount) && !current.IsSealed && w.Log.hasWrittenHead(current.head)
}
