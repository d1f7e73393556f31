package txn

import (
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/objstore"
	"spate/internal/wakeup"
)

const (
	// A waiter looks for a deadlock after firstProbeDelay, then at doubling intervals up to maxProbeDelay.
	firstProbeDelay = 4 * time.Millisecond
	maxProbeDelay   = 64 * time.Millisecond
	// queuedProbeDelay replaces them for a transaction that has nothing locked and is not first in its queue.
	// Shorter timers would take most of the CPU time of a node with thousands of waiters for one row.
	queuedProbeDelay = 512 * time.Millisecond
	// maxMissingFileRetries covers a file that was compacted and collected while its block was fetched.
	maxMissingFileRetries = 3
)

// blocker is what a step waits for. The zero value means that the operation is complete.
type blocker struct {
	// entry is a key whose holders conflict; isExclusive is the mode that the waiter asks for.
	entry *lockEntry
	// other is a transaction that must end first.
	other       *participant
	isExclusive bool
	// mayTakeOver is set if the holder's prepare ends the wait for entry.
	mayTakeOver bool
	// isStall waits for Engine.wakeStalled.
	isStall bool
	// isMiss waits for the blocks that participant.read lacks.
	isMiss bool
	// isSpill writes part of the write set to files.
	isSpill bool
}

// waitState belongs to one operation.
type waitState struct {
	timer            *time.Timer
	probeDelay       time.Duration
	startedAt        time.Time
	missingFileCount int
}

func (p *participant) signal() {
	wakeup.Send(p.wake)
}

func (e *Engine) wakeStalled() {
	for _, stalled := range e.stalled {
		if stalled.blocker.isStall {
			stalled.blocker = blocker{}
			stalled.signal()
		}
	}
	e.stalled = nil
}

// setBlocker moves p from the queue of its current blocker to that of next.
func (p *participant) setBlocker(next blocker) {
	previous := p.blocker
	p.blocker = next
	p.waitNumber++
	if entry := previous.entry; entry != nil {
		if index := slices.Index(entry.waiters, p); index == 0 {
			entry.waiters = entry.waiters[1:]
		} else {
			entry.waiters = slices.Delete(entry.waiters, index, index+1)
		}
	}
	switch {
	case next.entry != nil && p.findHold(next.entry) != nil:
		next.entry.waiters = slices.Insert(next.entry.waiters, 0, p)
	case next.entry != nil:
		next.entry.waiters = append(next.entry.waiters, p)
	case next.other != nil:
		next.other.waiters = append(next.other.waiters, p)
	case next.isStall:
		p.engine.stalled = append(p.engine.stalled, p)
	}
	if previous.entry != nil {
		p.engine.wakeOrDelete(previous.entry)
	}
}

func (p *participant) stopWaiting(wait *waitState) {
	if p.blocker != (blocker{}) {
		p.setBlocker(blocker{})
	}
	if wait.timer != nil {
		wait.timer.Stop()
	}
}

func (p *participant) isQueuedWithoutLocks() bool {
	return p.blocker.isExclusive && p.blocker.entry.waiters[0] != p && p.txn != nil && len(p.txn.remotes) == 0 && len(p.holds) == 0 && len(p.rangeLocks) == 0
}

// waitFor releases Engine.mu until next may have changed.
func (p *participant) waitFor(ctx context.Context, next blocker, op *request, result *Result, wait *waitState) error {
	e := p.engine
	if next != p.blocker {
		p.setBlocker(next)
		if wait.probeDelay, wait.startedAt = firstProbeDelay, time.Now(); op.LockTimeoutNanos == 0 && p.isQueuedWithoutLocks() {
			wait.probeDelay = queuedProbeDelay
		}
		if next.entry != nil || next.other != nil {
			e.Statistics.LockWaits.Add(1)
		}
	}
	if next.isMiss || next.isSpill {
		return p.waitForStorage(ctx, op, result, wait)
	}
	if p.wake == nil {
		p.wake = make(chan struct{}, 1)
	}
	if wait.timer == nil {
		wait.timer = time.NewTimer(wait.probeDelay)
	} else {
		wait.timer.Reset(wait.probeDelay)
	}
	e.mu.Unlock()
	var err error
	isTimerDue := false
	select {
	case <-p.wake:
	case <-wait.timer.C:
		isTimerDue = true
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	e.mu.Lock()
	switch {
	case err != nil:
		return err
	case e.ctx.Err() != nil:
		result.fail(errNodeLost)
	case op.LockTimeoutNanos > 0 && !next.isStall && time.Since(wait.startedAt) >= time.Duration(op.LockTimeoutNanos):
		result.Status = Result_LOCK_UNAVAILABLE
	case isTimerDue && !next.isStall && !admission.ReportLockWait(ctx):
		result.fail(errTooManyWaiters)
	case isTimerDue:
		wait.probeDelay = max(wait.probeDelay, min(2*wait.probeDelay, maxProbeDelay))
		p.startProbe()
	}
	return nil
}

// waitForStorage fetches or spills. Storage requests are retried until their context ends, so it ends with the engine.
func (p *participant) waitForStorage(ctx context.Context, op *request, result *Result, wait *waitState) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.engine.ctx, cancel)()
	if p.blocker.isMiss {
		err = p.fetchBlocks(ctx, result, wait)
	} else {
		err = p.spillWrites(ctx, op)
	}
	if p.engine.ctx.Err() != nil {
		result.fail(errNodeLost)
		return nil
	}
	return err
}

func (p *participant) fetchBlocks(ctx context.Context, result *Result, wait *waitState) error {
	e := p.engine
	e.mu.Unlock()
	count, err := e.Files.Fetch(ctx, &p.read)
	e.mu.Lock()
	result.StorageReads += uint32(count)
	e.Statistics.StorageReads.Add(uint64(count))
	if errors.Is(err, objstore.ErrNotFound) && wait.missingFileCount < maxMissingFileRetries {
		wait.missingFileCount++
		return nil
	}
	return err
}
