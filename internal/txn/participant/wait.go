package participant

import (
	"context"
	"errors"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/base/wakeup"
	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/objstore"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

const (
	// A waiter looks for a deadlock after firstProbeDelay, then at doubling intervals up to maxProbeDelay.
	firstProbeDelay = 4 * time.Millisecond
	maxProbeDelay   = 64 * time.Millisecond
	// maxProbeInterval bounds the delay that isProbeDue adds.
	maxProbeInterval = time.Second
	// queuedProbeDelay replaces the first two for a transaction that has nothing locked, and awaits an outcome or is not first in its queue.
	// Shorter timers would take most of the CPU time of a node with thousands of waiters for one row.
	// The wait must still be reported before the requests that are queued behind it expire.
	queuedProbeDelay = admission.MaxDelay / 2
	// pollDelayPerWaiter is several times the CPU time of one poll.
	pollDelayPerWaiter = 25 * time.Microsecond
	// maxMissingFileRetries covers a file that was compacted and collected while its block was fetched.
	maxMissingFileRetries = 3
)

// blocker is what a step waits for. The zero value means that the operation is complete.
type blocker struct {
	// entry is a key on which request is blocked.
	entry   *locktable.Entry
	request locktable.Request
	// other is a transaction that must prepare or end first. With isRangeWait, it holds or waits for a range lock.
	other       *participant
	isRangeWait bool
	// With isUnrequested, no client has requested a conflicting lock of other. With isUnwritten, other has spilled a lock without a write.
	isUnrequested, isUnwritten bool
	// With awaitsReaders, other is one of the readers of participant.blockedWrite. With catalogWait, it is one of those that this awaits.
	awaitsReaders bool
	catalogWait   *wire.CatalogChange
	// isStall waits for Engine.wakeStalled.
	isStall bool
	// isMiss waits for the blocks that participant.read lacks.
	isMiss bool
	// isSpill writes part of the write set to files.
	isSpill bool
	// Only a latch-only step returns these two. It is repeated under the central mutex, or under the latch that it holds now.
	needsCentral, hasChangedLatch bool
}

func (b blocker) isZero() bool { return b == blocker{} }

func (b blocker) isTransactionWait() bool { return b.entry != nil || b.other != nil }

// isLockWait is false for a stall, for a read that waits for no requested lock, and if op asks for no lock and awaits the outcome of a prepared transaction.
func (b blocker) isLockWait(op *request) bool {
	requestsLock := op.Kind == wire.Operation_WRITE || op.Kind == wire.Operation_ADD || kv.ReadMode(op.Mode) != kv.Snapshot
	mayWait := !op.isNonblocking() && kv.ReadMode(op.Mode) != kv.Unlocked
	return !b.isStall && mayWait && (requestsLock || b.other == nil || !b.other.isPrepared())
}

// waitState belongs to one operation.
type waitState struct {
	timer               *time.Timer
	probeDelay          time.Duration
	startedAt, probedAt time.Time
	// timeoutStartedAt is startedAt, or the later end of the oldest awaited reader: as in PostgreSQL, the lock timeout applies to each.
	timeoutStartedAt time.Time
	// keySharerPriority is the last result of locktable.Table.GetOldestKeySharerPriority.
	keySharerPriority uint64
	// request and doneCount identify the key whose wait began at startedAt.
	request          *request
	doneCount        uint32
	missingFileCount int
	bypass           bypassState
	// firstHolders are the remaining blockers of those that an exclusive request had at holdersListedAt.
	firstHolders    []vote.TransactionID
	holdersListedAt time.Time
}

// Wake implements locktable.Transaction.
func (p *participant) Wake() { wakeup.Send(p.wake) }

func (p *participant) wakeWaiters() {
	for _, waiter := range p.waiters {
		if waiter.blocker.other == p {
			waiter.Wake()
		}
	}
}

func (e *Engine) wakeStalled() {
	for _, stalled := range e.stalled {
		if stalled.blocker.isStall {
			stalled.blocker = blocker{}
			stalled.Wake()
		}
	}
	e.stalled = nil
}

// setBlocker moves p from the queue of its current blocker to that of next.
func (p *participant) setBlocker(next blocker) {
	p.assertCentral()
	p.blocker = next
	p.engine.locks.Enqueue(&p.owner, next.entry, next.request)
	switch {
	case next.other != nil:
		next.other.waiters = append(next.other.waiters, p)
	case next.isStall:
		p.engine.stalled = append(p.engine.stalled, p)
	}
}

func (p *participant) stopWaiting(wait *waitState) {
	if !p.blocker.isZero() {
		p.setBlocker(blocker{})
		p.waitNumber++
	}
	p.blockedWrite = nil
	if wait.timer != nil {
		wait.timer.Stop()
	}
}

func (p *participant) isQueuedWithoutLocks() bool {
	isQueued := p.blocker.isRangeWait || p.blocker.request.Mode == locktable.Exclusive && !p.owner.IsFirstWaiter()
	awaitsOutcome := p.blocker.other != nil && p.blocker.other.isPrepared()
	return (isQueued || awaitsOutcome) && !p.mayBlockOthers()
}

// ScalePollDelay lengthens delay for a wait that is also signaled. Thousands of waiters that poll every few milliseconds
// would starve the log, for whose release they wait, and the heartbeats.
func ScalePollDelay(delay time.Duration, waiterCount int) time.Duration {
	return max(delay, min(time.Duration(waiterCount)*pollDelayPerWaiter, queuedProbeDelay))
}

// hasOldestReaderEnded reports whether the reader that p awaited before next has ended or prepared, and no older one remains.
func (p *participant) hasOldestReaderEnded(next blocker) bool {
	reader := p.blocker.other
	if !p.blocker.awaitsReaders || !reader.hasEnded() && !reader.isPrepared() {
		return false
	}
	return !next.awaitsReaders || !slices.ContainsFunc(p.listBlockingReaders(), func(other *participant) bool { return other.id.Start < reader.id.Start })
}

// restartTimeoutAfterKeySharer does for the holders of FOR KEY SHARE what hasOldestReaderEnded does for the readers of a write.
func (p *participant) restartTimeoutAfterKeySharer(wait *waitState) {
	priority := p.engine.locks.GetOldestKeySharerPriority(&p.owner)
	if wait.keySharerPriority != 0 && (priority == 0 || priority > wait.keySharerPriority) {
		wait.timeoutStartedAt = time.Now()
	}
	wait.keySharerPriority = priority
}

// waitFor releases the central mutex until next may have changed.
func (p *participant) waitFor(ctx context.Context, next blocker, op *request, result *wire.Result, wait *waitState) error {
	e := p.engine
	if p.isCancelled {
		result.Status = wire.Result_CANCELLED
		return nil
	}
	if next != p.blocker {
		// A wait for one key continues while its blockers change, or they could postpone the timeout and invalidate every probe.
		if !p.blocker.isTransactionWait() || !next.isTransactionWait() || wait.request != op || wait.doneCount != result.DoneCount {
			wait.startedAt, wait.request, wait.doneCount = time.Now(), op, result.DoneCount
			wait.timeoutStartedAt, wait.keySharerPriority = wait.startedAt, 0
			p.waitNumber++
		} else if op.LockTimeoutNanos != 0 && p.hasOldestReaderEnded(next) {
			wait.timeoutStartedAt = time.Now()
		}
		p.setBlocker(next)
		wait.probeDelay = firstProbeDelay
		if op.LockTimeoutNanos == 0 && p.isQueuedWithoutLocks() {
			wait.probeDelay = queuedProbeDelay
		} else if next.isStall {
			wait.probeDelay = ScalePollDelay(firstProbeDelay, len(e.stalled))
		}
		if next.isTransactionWait() {
			p.isContended = true
			e.Statistics.LockWaits.Add(1)
		}
	}
	if next.isMiss || next.isSpill {
		return p.waitForStorage(ctx, op, result, wait)
	}
	if op.ImplicitLock != wire.Operation_NO_LOCK && p.mustReadWithoutLock(op, wait) {
		op.ImplicitLock, result.HasAbandonedLock = wire.Operation_NO_LOCK, time.Since(wait.startedAt) >= idleTimeout
		return nil
	}
	if next.request.Mode == locktable.Escrow {
		p.limitQueueBypass(wait)
	} else if next.request.Mode == locktable.Exclusive || next.awaitsReaders {
		p.refuseBypassOnceStarved(wait)
	}
	if p.wake == nil {
		p.wake = make(chan struct{}, 1)
	}
	if wait.isProbeOverdue() {
		wait.probedAt = time.Now()
		p.startProbe()
	}
	if wait.timer == nil {
		wait.timer = time.NewTimer(wait.probeDelay)
	} else {
		wait.timer.Reset(wait.probeDelay)
	}
	hasTimeout := op.LockTimeoutNanos > 0 && next.isLockWait(op)
	e.mu.Unlock()
	var err error
	isTimerDue := false
	select {
	case <-p.wake:
		admission.YieldAfterLockWait(ctx)
	case <-wait.timer.C:
		isTimerDue = true
		e.Statistics.WaitPolls.Add(1)
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	e.mu.LockCentral()
	if hasTimeout {
		p.restartTimeoutAfterKeySharer(wait)
	}
	hasTimedOut := hasTimeout && time.Since(wait.timeoutStartedAt) >= time.Duration(op.LockTimeoutNanos)
	switch {
	case err != nil:
		return err
	case e.Context.Err() != nil:
		failOperation(result, wire.ErrNodeLost)
	case hasTimedOut && op.ImplicitLock != wire.Operation_NO_LOCK:
		op.ImplicitLock = wire.Operation_NO_LOCK
	case hasTimedOut:
		p.handleLockTimeout(op, result, wait)
	case isTimerDue && p.hasBlockerInDoubt():
		failOperation(result, wire.ErrOutage)
	case isTimerDue && !next.isStall && !admission.ReportLockWait(ctx):
		failOperation(result, errTooManyWaiters)
	case isTimerDue:
		wait.probeDelay = max(wait.probeDelay, min(2*wait.probeDelay, maxProbeDelay))
		if op.LockTimeoutNanos == 0 && op.ImplicitLock == wire.Operation_NO_LOCK && p.isQueuedWithoutLocks() {
			wait.probeDelay = max(queuedProbeDelay, e.Scheduler.GetLockPollInterval())
		}
		if wait.isProbeDue() {
			wait.probedAt = time.Now()
			p.startProbe()
		}
	}
	return nil
}

// isProbeDue spaces out the probes of a long wait, which behind an idle transaction would otherwise keep every node busy.
func (w *waitState) isProbeDue() bool {
	return time.Since(w.probedAt) >= min(time.Since(w.startedAt)/4, maxProbeInterval)
}

// isProbeOverdue is true if the waiter has always been woken before its timer.
func (w *waitState) isProbeOverdue() bool {
	return min(time.Since(w.probedAt), time.Since(w.startedAt)) >= 2*maxProbeInterval
}

// waitForStorage fetches or spills. Storage requests are retried until their context ends, so it ends with the engine.
func (p *participant) waitForStorage(ctx context.Context, op *request, result *wire.Result, wait *waitState) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.engine.Context, cancel)()
	if p.blocker.isMiss {
		p.collectRelatedMisses(op)
		p.cancelFetch = cancel
		err = p.fetchBlocks(ctx, result, wait)
		p.cancelFetch = nil
		if p.hasEnded() {
			err = nil // The operation reports why it ended.
		}
	} else {
		err = p.spillWrites(ctx, op)
	}
	if p.engine.Context.Err() != nil {
		failOperation(result, wire.ErrNodeLost)
		return nil
	}
	return err
}

func (p *participant) fetchBlocks(ctx context.Context, result *wire.Result, wait *waitState) error {
	e := p.engine
	e.mu.Unlock()
	count, err := e.Files.Fetch(ctx, &p.read)
	e.mu.LockCentral()
	result.StorageReads += uint32(count)
	e.Statistics.StorageReads.Add(uint64(count))
	if errors.Is(err, objstore.ErrNotFound) && wait.missingFileCount < maxMissingFileRetries {
		wait.missingFileCount++
		return nil
	}
	return err
}
