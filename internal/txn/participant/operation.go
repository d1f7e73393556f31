package participant

import (
	"cmp"
	"context"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// beginOperation, step and finishOperation may run latch-only.
func (p *participant) beginOperation(op *request) {
	if latest := max(op.Snapshot, op.Rank); latest > p.snapshot { // the clock has passed p.snapshot
		p.engine.Clock.Observe(latest)
	}
	p.snapshot = op.Snapshot
	p.observedStamp = max(p.observedStamp, op.ObservedStamp)
	p.isRunning = true
	p.isCancelled = false
	p.isParallel = op.IsParallel
	p.idleDuration = 0
	p.isRerunnable = op.IsRerunnable
	p.moveProtection = time.Duration(op.MoveProtectionNanos)
	p.yieldsLocks, p.keepsReadLocks = op.YieldsLocks, op.KeepsReadLocks
	p.lastAcquiredAt = 0
	p.isOneRequest = op.MayTakeOver && !op.IsInteractive
	p.hasLocksElsewhere = op.HasLocks
	p.readsLatest = op.ReadsLatest
	p.isProvisional = op.IsProvisional
	if op.Kind != wire.Operation_CONFIRM { // a lock holder's commit confirms all participants again
		p.isProvisional = op.IsInteractive && op.HasLocks && !op.ConfirmsResult && p.local == nil
	}
	p.defersProof = p.isProvisional && op.HasLocks && !op.ProvesLocks // others would wait for it too, and the commit has its own
	p.enterLockEpoch(op)
	if op.ObservedTimestamp != 0 {
		p.observedTimestamp = min(p.observedTimestamp, op.ObservedTimestamp)
		p.hasFixedSnapshot = true
	}
	if op.Kind == wire.Operation_PREPARE && p.local == nil {
		p.rank = max(op.Rank, op.Snapshot)
		p.coordinatorChainID = op.ChainId
	}
	p.rankLimit = 0
	if op.MayTakeOver {
		p.rankLimit = cmp.Or(p.rank, hlc.Max)
	}
}

func (p *participant) finishOperation(result *wire.Result) {
	p.isRunning = false
	p.read = lsm.Read{}
	wasQueued := p.engine.locks.DequeueRange(&p.owner)
	if wasQueued {
		p.wakeWaiters()
	}
	p.hadReads = len(p.reads) > 0 || p.hasUndoneReservations
	p.hadEnded = p.hasEnded()
	result.HasMovedPartition = p.lastAcquiredAt > p.id.Start
	result.HasLocks = p.hasLocks()
	result.IsContended = p.isContended
	result.HasReads = p.hadReads
	result.HasDependencies = p.pendingCount > 0 || p.dependencyCommit > p.snapshot
	result.HasPartialDependency = p.local == nil && p.pendingCount > 0 && p.isOpen() && p.findPartialDependency() != nil
}

// runOperation repeats step until the operation is complete. next is the result of its latch-only steps. It releases the central
// mutex while it waits. It returns an error if ctx ends or storage fails.
func (p *participant) runOperation(ctx context.Context, op *request, result *wire.Result, next blocker) (err error) {
	p.mayRunLatchOnly = false
	p.mayBeReferenced = true
	var wait waitState
	for err == nil {
		if next.needsCentral || next.isMiss && p.hasEnded() {
			next = p.stepPreceding(op, result)
		}
		if next.isZero() {
			break
		}
		err = p.waitAndRecordDelay(ctx, next, op.getRunning(), result, &wait)
		if next.isMiss && err == nil {
			next = p.stepOutsideCentral(op, result)
		} else {
			next = blocker{needsCentral: true}
		}
	}
	p.stopWaiting(&wait)
	if isLongLockWait(result) {
		delete(p.engine.longWaiters, p)
	}
	return err
}

// runStep makes as much progress as it can without waiting, and returns what it must wait for.
func (p *participant) runStep(op *request, result *wire.Result) blocker {
	switch {
	case result.Status != wire.Result_OK:
		return blocker{}
	case p.hasEnded():
		return failOperation(result, p.failure)
	case p.isLatchOnly && op.IsLarge:
		return blocker{needsCentral: true}
	case op.IsLarge && p.spill == nil:
		p.ensureSpill()
		return p.runStep(op, result)
	case wire.IsAccess(op.Kind):
		if exceeded := p.checkMemory(); exceeded != nil {
			result.Status, result.Detail, result.Count = wire.Result_TOO_LARGE, exceeded.Name, exceeded.Limit
			return blocker{}
		}
	}
	if p.isLatchOnly && !wire.IsAccess(op.Kind) {
		isLatched := p.isSelfContained(op) && p.latchWholeTransaction(op)
		if !isLatched {
			return blocker{needsCentral: true}
		}
	}
	if op.MayLock {
		p.engine.failedRows.lockIfFailedRow(op, result)
	}
	p.owner.Position = op.Position
	switch op.Kind {
	case wire.Operation_GET:
		return p.getRows(op, result)
	case wire.Operation_SCAN:
		return p.scanSpans(op, result)
	case wire.Operation_WRITE:
		return p.applyWrites(op, result)
	case wire.Operation_ADD:
		return p.addDelta(op, result)
	case wire.Operation_VALIDATE:
		if op.IsProvisional {
			return p.validateReads(hlc.Max-1, result) // hlc.Max would also wait for open schema changes
		}
		p.engine.Clock.Observe(op.Target)
		return p.validateReads(op.Target, result)
	case wire.Operation_ROLLBACK_TO:
		p.rollBackTo(op)
		p.rollBackLocks(op)
		p.rollBackTableLocks(op)
	case wire.Operation_TRACK_SKIPPING_SCAN:
		return p.trackSkippingScan(op, result)
	case wire.Operation_CONFIRM:
		return p.confirmResults(op, result)
	case wire.Operation_CLAIM:
		return p.claimKeys(op, result)
	case wire.Operation_UNLOCK:
		p.unlockKeys(op, result)
	case wire.Operation_WAIT_FOR_DEPENDENCIES:
		return p.waitForDependencies(op, result)
	case wire.Operation_JOIN:
	case wire.Operation_CHANGE_CATALOG:
		if len(op.CatalogChanges) == 1 && op.CatalogChanges[0].TableUse != 0 {
			return p.lockTable(op, op.CatalogChanges[0], result)
		}
		return p.announceCatalogChanges(op.CatalogChanges, result)
	case wire.Operation_READ_CATALOG:
		return p.readCatalog(op, result)
	case wire.Operation_PREPARE, wire.Operation_COMMIT:
		next := p.logWrites(op, result)
		if op.ReportsPrepare && p.isPrepared() {
			p.startPrepareNotices()
		}
		return next
	}
	return blocker{}
}

// confirmResults leaves the wait for getBarrier to its caller.
func (p *participant) confirmResults(op *request, result *wire.Result) blocker {
	if next := p.confirmCatalog(op, result); !next.isZero() {
		return next
	}
	if op.ProvesLocks {
		p.startLockProof()
	}
	if op.ReleasesLocks {
		p.release(nil)
	}
	return blocker{}
}

// startLockProof makes getBarrier prove that the node is unfenced, so that no successor can have granted a lock that p holds.
func (p *participant) startLockProof() {
	if p.hasLocks() {
		p.proofStart = p.engine.Log.StartRead()
	}
}

// failOnKey is failOperation for a conflict on columns of key.
func failOnKey(result *wire.Result, err *kv.RetryError, key []byte, columns row.Mask) blocker {
	result.ConflictKey = key
	result.ConflictColumns = columns
	return failOperation(result, err)
}

// failOperation completes an operation with err, or with ErrEnded if that is nil.
func failOperation(result *wire.Result, err *kv.RetryError) blocker {
	result.SetRetryError(cmp.Or(err, wire.ErrEnded))
	return blocker{}
}

// findOwned returns the partition of key and enters its shard. If that is nil, the step must return next: either the operation
// is complete with NOT_OWNER, or the step must start again. It may run latch-only.
func (p *participant) findOwned(key []byte, result *wire.Result) (owned *nodestate.Owned, next blocker) {
	route := keys.GetRoute(key)
	return p.useOwned(p.findPartition(route), route, result)
}

func (p *participant) useOwned(owned *nodestate.Owned, route []byte, result *wire.Result) (*nodestate.Owned, blocker) {
	if owned == nil {
		result.Status = wire.Result_NOT_OWNER
		result.Hint = p.engine.Cluster.Locate(route)
		return nil, blocker{}
	}
	isUninterrupted := p.enterShard(owned)
	if !isUninterrupted {
		return nil, blocker{hasChangedLatch: true}
	}
	p.observedStamp = max(p.observedStamp, owned.AcquiredAt)
	p.lastAcquiredAt = max(p.lastAcquiredAt, owned.AcquiredAt)
	p.countUse(owned, route, result)
	return owned, blocker{}
}
