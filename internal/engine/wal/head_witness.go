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
	time.Sleep(w.Log.getShortestInterval() - time.Since(w.checkedAt))
}

// Confirm reports whether two replicas of the head are unsealed, current, and end at a slot of this process.
func (w *HeadWitness) Confirm(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, headCheckTimeout)
	defer cancel()
	w.checkedAt = time.Now()
	majority, durableCount := w.Log.getHeadMajority()
	results := make(chan bool, len(majority))
	for _, index := range majority {
		go func() {
			current, err := readHeadReplica(ctx, w.Log.store, getHeadName(w.Log.node, index))
			results <- err == nil && current.coversSlots(durableCount) && !current.IsSealed && w.Log.hasWrittenHead(current.head)
		}()
	}
	isConfirmed := true
	for range majority {
		isConfirmed = <-results && isConfirmed
	}
	return isConfirmed
}
