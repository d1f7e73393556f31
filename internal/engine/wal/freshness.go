package wal

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/base/wakeup"
	"spate/internal/objstore"
)

const (
	// minCheckInterval allows one check between two slots of a lightly loaded node.
	minCheckInterval = 7 * time.Millisecond
	maxRunningChecks = 16
	// slowCheckDelay is when the readers of a check also start a slot.
	slowCheckDelay = 200 * time.Millisecond
)

// freshnessState is the part of a Log that proves the node current (I5). A proof shows that two entries of a slot's position were
// unused, and counts once all earlier slots are stored. A slot's successful PUTs are one. So is a check, which reads the
// entries of the first slot that has not started. Log.mu guards all but the atomic fields.
type freshnessState struct {
	// provenClock was issued before the last proof began.
	provenClock    atomic.Uint64
	ringCheckCount atomic.Int64
	// A proof is due while neededClock exceeds startedClock, which is that of the last slot or check.
	neededClock, startedClock hlc.Timestamp
	nextSlotAt, nextCheckAt   time.Time
	readers                   []waitingReader
	runningCheckCount         int
	// hasCheckFailed lets the next slot exceed the window, since only its PUTs show the cause.
	hasCheckFailed bool
	checkPacer     pacer
	checkNeeded    chan struct{}
}

type waitingReader struct {
	barrier  Barrier
	callback func(error)
}

// GetRingCheckCount returns how many checks have succeeded.
func (l *Log) GetRingCheckCount() int64 { return l.ringCheckCount.Load() }

// requestProof requires l.mu.
func (l *Log) requestProof(clock hlc.Timestamp) {
	if clock > l.startedClock && l.neededClock <= l.startedClock && !l.isSlotDue() {
		wakeup.Send(l.checkNeeded)
	}
	l.neededClock = max(l.neededClock, clock)
}

// isSlotDue reports whether a slot will start too soon for a check to be worth its requests. It requires l.mu.
func (l *Log) isSlotDue() bool {
	return l.isRequested && !l.pending[0].isStored && min(time.Until(l.nextSlotAt), l.nextSlotAt.Sub(l.nextCheckAt)) < l.checkPacer.Shortest/2
}

// recordProofStart requires l.mu.
func (l *Log) recordProofStart(clock hlc.Timestamp, now time.Time) {
	counters := l.store.GetCounters()
	l.startedClock = max(l.startedClock, clock)
	l.nextCheckAt = now.Add(l.checkPacer.closeSlot(now, counters[objstore.OpHead].Refusals+counters[objstore.OpGet].Refusals))
}

// runChecks starts checks for the proofs that no slot is about to give. They do not wait for each other.
func (l *Log) runChecks(ctx context.Context) {
	for {
		select {
		case <-l.checkNeeded:
		case <-ctx.Done():
			return
		}
		for delay := l.startCheck(ctx); delay > 0 && ctxtime.Sleep(ctx, delay); {
			delay = l.startCheck(ctx)
		}
	}
}

// startCheck returns the time until a needed check may start, or 0.
func (l *Log) startCheck(ctx context.Context) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.neededClock <= l.startedClock || l.isSlotDue() || l.runningCheckCount == maxRunningChecks {
		return 0
	}
	now := time.Now()
	if now.Before(l.nextCheckAt) {
		return l.nextCheckAt.Sub(now)
	}
	clock, index := l.clock.Now(), l.pending[l.startedCount].index
	l.recordProofStart(clock, now)
	l.runningCheckCount++
	check := l.ring[index%RingSize].NewCheck()
	go func() {
		defer time.AfterFunc(slowCheckDelay, func() { l.Notify(Barrier{Stamp: clock}, func(error) {}) }).Stop()
		l.finishCheck(clock, index, check(ctx))
	}()
	return 0
}

func (l *Log) finishCheck(clock hlc.Timestamp, index uint64, isUnused bool) {
	l.mu.Lock()
	if l.runningCheckCount--; l.runningCheckCount == maxRunningChecks-1 {
		wakeup.Send(l.checkNeeded)
	}
	if isUnused {
		l.ringCheckCount.Add(1)
	}
	switch {
	case !isUnused:
		l.hasCheckFailed = l.hasCheckFailed || index == l.pending[l.startedCount].index
		l.findSlot(clock)
	case index <= l.durableSlot.Load():
		l.provenClock.Store(max(clock, l.provenClock.Load()))
	default:
		previous := l.pending[index-1-l.pending[0].index]
		previous.provenClock = max(previous.provenClock, clock)
	}
	l.unlockAndRelease()
}

// takeProvenReaders requires l.mu.
func (l *Log) takeProvenReaders() (proven []waitingReader) {
	provenClock := l.provenClock.Load()
	l.readers = slices.DeleteFunc(l.readers, func(reader waitingReader) bool {
		if reader.barrier.Arrival <= provenClock {
			proven = append(proven, reader)
		}
		return reader.barrier.Arrival <= provenClock
	})
	return proven
}

// notifyReaders lets readers finish, or wait for their records.
func (l *Log) notifyReaders(readers []waitingReader) {
	for _, reader := range readers {
		if l.IsSatisfied(reader.barrier) {
			reader.callback(nil)
		} else {
			l.Notify(reader.barrier, reader.callback)
		}
	}
}
