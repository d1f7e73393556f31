package participant

import (
	"slices"
	"time"

	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/rpc"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// A Snapshot read takes a lock for one of two reasons. An adaptive lock (package interceptor) only saves retries, so it must not
// cause a long wait. A retry lock (kv.Options.LockReads) prevents starvation, so it lasts while its transaction is active.
// Neither changes a result (wait_policy.go).

// After idleTimeout without an operation, an interactive transaction loses its retry locks, and those of others stop waiting for
// any transaction. Adaptive locks stop waiting idleTimeout after its first lock, and end idleTimeout after its first adaptive one.
const idleTimeout = time.Second

// chooseLockOrigin returns the origin of the lock, if any, that the read op takes. A read with an implicit one must be tracked.
func (p *participant) chooseLockOrigin(op *request) locktable.Origin {
	switch {
	case kv.ReadMode(op.Mode) != kv.Snapshot:
		return locktable.Explicit
	case op.ImplicitLock == wire.Operation_NO_LOCK:
	case !op.LocksReads:
		p.hasAdaptiveLocks = true
		if op.ImplicitLock == wire.Operation_UPDATE_LOCK {
			return locktable.Adaptive
		}
	case p.summarizesReads(): // a summary also conflicts with keys that are not locked
		return locktable.Unvalidated
	}
	return locktable.Implicit
}

func (p *participant) isIdle() bool { return p.isOpen() && p.idleDuration >= idleTimeout }

func (p *participant) hasLastingLocks() bool { return p.isOpen() && p.lockedDuration >= idleTimeout }

// mustReadWithoutLock reports whether op must stop waiting for its implicit lock. A holder may have spent its time in the same queue,
// so a shared adaptive lock, which prevents a failure instead of a retry, waits idleTimeout in any case.
func (p *participant) mustReadWithoutLock(op *request, wait *waitState) bool {
	avoidsLastingLocks := !op.LocksReads && (op.ImplicitLock == wire.Operation_UPDATE_LOCK || time.Since(wait.startedAt) >= idleTimeout)
	return slices.ContainsFunc(p.listBlockers(), func(other *participant) bool {
		other.excludeLatchOnlySteps()
		return other.isIdle() || other.isStalled() || avoidsLastingLocks && other.hasLastingLocks() || p.blocker.isRangeWait && other.isBlockedByIdleReader()
	})
}

// isBlockedByIdleReader reports whether p.blockedWrite waits for an idle transaction. p itself is running, so it is never idle.
func (p *participant) isBlockedByIdleReader() bool {
	return p.isBlockedByReaders() && slices.ContainsFunc(p.listBlockingReaders(), func(reader *participant) bool {
		reader.excludeLatchOnlySteps()
		return reader.isIdle()
	})
}

// countIdleTime, reportIdleTime and countLockedTime must be called once per SweepInterval, at the exclusive level.
func (p *participant) countIdleTime() {
	isCalled := func(r *Peer) bool { return r.IsCalled.Load() }
	if p.hasOperatedElsewhere.Swap(false) || p.local != nil && slices.ContainsFunc(p.local.peers, isCalled) {
		p.idleDuration = 0
	}
	if !p.isOpen() || p.isRunning || p.isIdle() {
		return
	}
	p.idleDuration += wire.SweepInterval
	if p.isIdle() {
		p.idleSince = time.Now()
	}
	if p.isIdle() && !p.isOneRequest && !p.isRerunnable {
		p.releaseImplicitLocks()
	}
}

// reportIdleTime keeps the other participants of an active transaction from becoming idle.
func (p *participant) reportIdleTime() {
	if p.local == nil || !p.isOpen() {
		return
	}
	for _, r := range p.local.peers {
		r.reportedIdleDuration += wire.SweepInterval
		if r.reportedIdleDuration >= idleTimeout/2 && p.idleDuration < r.reportedIdleDuration && !p.isIdle() {
			r.reportedIdleDuration = p.idleDuration
			r.Conn.Send(wire.MethodReportIdle, &wire.IdleReport{Coordinator: p.id.Coordinator, Start: p.id.Start, IdleNanos: int64(p.idleDuration)})
		}
	}
}

func (e *Engine) handleIdleReport(_ rpc.Request, report *wire.IdleReport) {
	e.mu.LockCentral()
	defer e.mu.Unlock()
	if p := e.distributed[vote.TransactionID{Coordinator: report.Coordinator, Start: report.Start}]; p != nil && report.IsStalled {
		p.markStalled()
	} else if p != nil {
		p.idleDuration = min(p.idleDuration, time.Duration(report.IdleNanos))
	}
}

func (p *participant) countLockedTime() {
	if p.hasLocks() || p.blocker.isRangeWait && !p.hasAdaptiveLocks { // later requests for the range wait for p itself
		p.lockedDuration += wire.SweepInterval
	} else {
		p.lockedDuration = 0
	}
	if p.hasAdaptiveLocks && p.isOpen() && p.lockedDuration > 0 {
		if p.adaptiveLockDuration += wire.SweepInterval; p.adaptiveLockDuration >= idleTimeout {
			p.releaseImplicitLocks()
		}
	}
}

// releaseImplicitLocks leaves the reads under them to validation.
func (p *participant) releaseImplicitLocks() {
	p.excludeLatchOnlySteps()
	p.hasAdaptiveLocks = false
	p.engine.locks.ReleaseImplicitLocks(&p.owner)
	p.wakeWaiters()
}

func (p *participant) hasImplicitLocks() bool {
	p.excludeLatchOnlySteps()
	return p.owner.HasImplicitLocks()
}
