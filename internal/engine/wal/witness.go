package wal

import (
	"context"
	"sync/atomic"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/base/wakeup"
)

const (
	// witnessRetryInterval separates the checks that follow a failed one. No read waits for them.
	witnessRetryInterval = 100 * time.Millisecond
	// renewalAge is the age of the lease at which a read starts a slot, so that later reads need not wait for one.
	renewalAge = LeaseDuration / 3
)

// Witnesses prove without storage that the node is not fenced. One goroutine calls both methods.
type Witnesses interface {
	// WaitForRateLimit may delay a check, so that it serves more reads.
	WaitForRateLimit()
	// Confirm reports, within a bounded time, whether no successor had committed when the call began.
	// It may always return false.
	Confirm(ctx context.Context) bool
}

// witnessState is the part of a Log that waits for witnesses. Log.mu guards the checks.
type witnessState struct {
	// confirmedClock was issued before the last successful check began.
	confirmedClock atomic.Uint64
	// isUsable means that the last check succeeded; otherwise storage proves freshness.
	isUsable, hasReaders atomic.Bool
	// runningCheck and nextCheck hold only waiters and a clock. Each may be nil.
	runningCheck, nextCheck    *pendingSlot
	wake                       chan struct{}
	successCount, failureCount atomic.Int64
}

// StartRead returns a new timestamp for Barrier.Arrival. It starts no slot, which would delay the transaction's commit by the slot interval.
func (l *Log) StartRead() hlc.Timestamp { return l.clock.Now() }

// GetWitnessCounts returns how many checks succeeded, and how many failed or were not attempted.
func (l *Log) GetWitnessCounts() (successCount, failureCount int64) {
	return l.witness.successCount.Load(), l.witness.failureCount.Load()
}

// findCheck returns the first check that will cover arrival. It requires l.mu.
func (w *witnessState) findCheck(arrival hlc.Timestamp) *pendingSlot {
	if w.runningCheck != nil && w.runningCheck.clock >= arrival {
		return w.runningCheck
	}
	if w.nextCheck == nil {
		w.nextCheck = &pendingSlot{}
		wakeup.Send(w.wake)
	}
	return w.nextCheck
}

// RunWitnessChecks lets barriers use witnesses until ctx ends.
func (l *Log) RunWitnessChecks(ctx context.Context, witnesses Witnesses, hasWitnesses func() bool) {
	w := &l.witness
	ticker := time.NewTicker(witnessRetryInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.wake:
			witnesses.WaitForRateLimit()
			l.runCheck(func() bool { return witnesses.Confirm(ctx) })
		case <-ticker.C:
			if w.hasReaders.Swap(false) && !w.isUsable.Load() && hasWitnesses() {
				l.runCheck(func() bool { return witnesses.Confirm(ctx) })
			}
		case <-ctx.Done():
			l.runCheck(func() bool { return false })
			return
		}
	}
}

// observeReader renews an aging lease. It requires l.mu.
func (l *Log) observeReader(arrival hlc.Timestamp) {
	l.witness.hasReaders.Store(true)
	if len(l.pending) == 1 && arrival > l.durableClock.Load()+renewalAge {
		l.requestSlot()
	}
}

// runCheck wakes the waiters of the next check. If confirm fails, they go on to wait for storage.
func (l *Log) runCheck(confirm func() bool) {
	w := &l.witness
	l.mu.Lock()
	clock := l.clock.Now()
	if w.runningCheck, w.nextCheck = w.nextCheck, nil; w.runningCheck != nil {
		w.runningCheck.clock = clock
	}
	l.mu.Unlock()
	isConfirmed := confirm()
	l.mu.Lock()
	finished := []*pendingSlot{w.runningCheck, nil}
	if w.runningCheck = nil; isConfirmed {
		w.confirmedClock.Store(clock)
		w.successCount.Add(1)
	} else {
		w.failureCount.Add(1)
		finished[1], w.nextCheck = w.nextCheck, nil
	}
	w.isUsable.Store(isConfirmed)
	l.mu.Unlock()
	for _, check := range finished {
		if check != nil {
			check.finish(nil)
		}
	}
}
