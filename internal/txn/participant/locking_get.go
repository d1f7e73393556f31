package participant

import (
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// maxImplicitAbsentKeys keeps a bulk insert from validating a read for each row.
const maxImplicitAbsentKeys = 1024

var existenceRequest = locktable.Request{Mode: locktable.Shared, Columns: row.Existence}

func (p *participant) readLocked(op *request, target *keyRead, lockRequest locktable.Request, result *wire.Result) ([]byte, blocker) {
	key, entry := target.Span.Start, target.entry
	next := p.findSpilledConflict(key, lockRequest)
	switch {
	case next.isMiss:
		return nil, next
	case next.other != nil:
		return nil, p.handleSpilledConflict(op, target, lockRequest, next, result)
	case p.mustYieldToRelease(key):
		return nil, blocker{isStall: true}
	case op.InheritsLock && p.isLatchOnly:
		return nil, blocker{needsCentral: true}
	}
	if op.IsReferenceCheck() && hasPreparedInteractiveHolder(entry) {
		lockRequest.RankLimit = 0
	}
	isBlocked := entry.IsBlocked(&p.owner, lockRequest)
	if op.InheritsLock && p.releaseInheritedLock(entry) {
		entry = p.shard.locks.Find(key)
		isBlocked = entry.HasConflict(&p.owner, lockRequest)
	}
	if !isBlocked && p.needsCentralToLock(entry, lockRequest) {
		return nil, blocker{needsCentral: true}
	}
	hasFilter := len(op.RowConditions) > 0 && !p.holdsOrChangesRow(entry) && !entry.HasPreparedWrite(op.GetConditionColumns())
	needsRow := kv.LockScope(op.Scope).RequiresRow()
	var stored []byte
	if !isBlocked || hasFilter || needsRow && lockRequest.Preempts || op.IsReferenceCheck() {
		var ok bool
		stored, ok = target.owned.Get(p.startRead(target.Columns&^op.UnusedColumns), key)
		if !ok {
			return nil, blocker{isMiss: true}
		}
	}
	isRejected := hasFilter && stored != nil && !row.Matches(stored, op.RowConditions)
	isAbsent := needsRow && entry.ApplyBase(stored) == nil
	if isRejected && (!op.LocksReads || p.isLockTableFull()) || isAbsentReference(op, entry, stored) && (isBlocked || !op.LocksReads || !p.mayLockReference()) ||
		isBlocked && lockRequest.Preempts && (isRejected || isAbsent && !entry.HasPreparedWrite(row.Existence)) {
		p.acceptRejectedRow(op, target, result)
		return nil, blocker{}
	}
	if kv.WaitPolicy(op.Wait) == kv.Skip {
		p.ensureSkippingScan(op).recordLockAttempt(key)
	}
	if isRejected && isBlocked && lockRequest.Mode == locktable.Exclusive && lockRequest.LocksKeys && !p.isLatchOnly {
		lockRequest.LocksKeys = false // the implicit lock of a retry need not wait for the holders of the row's keys
		isBlocked = entry.IsBlocked(&p.owner, lockRequest)
	}
	if own := p.owner.FindLock(entry); isBlocked && !p.isLatchOnly && !op.LocksReads && own.IsExclusive() && own.GetOrigin().IsImplicit() {
		p.releaseImplicitLocks() // p waits for the holders of the row's keys, who may go on to update it
	}
	if isBlocked {
		return nil, p.applyReadWaitPolicy(op, blocker{entry: entry, request: lockRequest}, result)
	} else if isRejected || isAbsent {
		if lockRequest.IsForExistence() { // without LocksKeys, its columns would conflict with an exclusive lock
			lockRequest.Columns = row.Existence
		}
		lockRequest.Origin, lockRequest.LocksKeys = min(lockRequest.Origin, p.chooseUnrequestedOrigin(isAbsent)), false
	} else if op.IsReferenceCheck() {
		p.grantReferenceLock(op, target, lockRequest)
		p.acceptLatestRead(target.owned, result)
		return entry.ApplyPrepared(stored, target.Columns), blocker{}
	} else if next := p.revokeKeyLeases(entry, lockRequest); !next.isZero() {
		return nil, next
	}
	if lockRequest.Mode == locktable.Exclusive && !p.owner.FindLock(entry).IsExclusive() {
		p.history.addLockedRow(stored)
	}
	lock := p.grantLock(entry, key, lockRequest)
	p.acceptLatestRead(target.owned, result)
	if lockRequest.Origin.IsImplicit() {
		read := target.Read
		if kv.ReadMode(op.Mode) == kv.Snapshot {
			read = target.narrowRead(op, entry.ApplyPrepared(stored, target.Columns))
		}
		p.trackRead(target.owned, p.newTrackedRead(op, read, true))
	}
	if op.IsPinned {
		p.pinnedKeys = append(p.pinnedKeys, lock.GetKey())
		p.memoryBytes += readOverheadBytes
	}
	if isRejected {
		return nil, blocker{}
	}
	return entry.ApplyPrepared(stored, target.Columns), blocker{}
}

// chooseUnrequestedOrigin returns the origin of a lock on a key whose row is absent or rejected.
func (p *participant) chooseUnrequestedOrigin(isAbsent bool) locktable.Origin {
	switch {
	case !p.summarizesReads():
		return locktable.Implicit
	case isAbsent:
		return locktable.AbsentKey
	}
	return locktable.Unvalidated
}

// handleSpilledConflict is applyReadWaitPolicy for a key that next.other has spilled. As in the lock table, an absent row fails no read.
func (p *participant) handleSpilledConflict(op *request, target *keyRead, lockRequest locktable.Request, next blocker, result *wire.Result) blocker {
	next.isUnrequested = next.isUnwritten && kv.LockScope(op.Scope) == kv.AbsentKey
	if kv.LockScope(op.Scope).RequiresRow() && next.other.isOpen() {
		if stored, ok := target.owned.Get(p.startRead(target.Columns), target.Span.Start); !ok {
			return blocker{isMiss: true}
		} else if stored == nil && (lockRequest.Preempts || op.LockTimeoutNanos > 0 || op.IsReferenceCheck()) {
			p.acceptRejectedRow(op, target, result)
			return blocker{}
		}
	}
	if kv.WaitPolicy(op.Wait) == kv.Skip {
		p.ensureSkippingScan(op).recordLockAttempt(target.Span.Start)
	}
	return p.applyReadWaitPolicy(op, next, result)
}

// lockKeysOfOwnRow strengthens the lock under which p has written value, and returns value unless op skips the row.
func (p *participant) lockKeysOfOwnRow(op *request, target *keyRead, lockRequest locktable.Request, value []byte, result *wire.Result) ([]byte, blocker) {
	key, entry := target.Span.Start, target.entry
	if next := p.revokeKeyLeases(entry, lockRequest); !next.isZero() {
		return nil, next
	}
	switch {
	case p.needsCentralToLock(entry, lockRequest):
		return nil, blocker{needsCentral: true}
	case entry.HasConflict(&p.owner, lockRequest) && entry.IsBlocked(&p.owner, lockRequest):
		return nil, p.applyReadWaitPolicy(op, blocker{entry: entry, request: lockRequest}, result)
	}
	p.grantLock(entry, key, lockRequest) // also if the write is in files, which may lack this mode
	return value, blocker{}
}

// matchOwnRow reports whether a row that p has locked or changed satisfies the conditions of op. own may be nil. It takes lockRequest without
// LocksKeys, so that a rejected row excludes no check of a foreign key.
func (p *participant) matchOwnRow(op *request, target *keyRead, lockRequest locktable.Request, own *locktable.Write, result *wire.Result) (bool, blocker) {
	var value []byte
	if !own.IsComplete() {
		var next blocker
		lockRequest.LocksKeys = false
		if value, next = p.readLocked(op, target, lockRequest, result); value == nil {
			return false, next
		}
	}
	value = own.ApplyTo(value)
	return value != nil && row.Matches(value, op.RowConditions), blocker{}
}

// acceptRejectedRow records that the latest version of a row fails the conditions of op, in place of locking it.
func (p *participant) acceptRejectedRow(op *request, target *keyRead, result *wire.Result) {
	p.acceptLatestRead(target.owned, result)
	read := locktable.Read{Span: target.Span, Columns: op.GetConditionColumns(), Predicate: locktable.NewPredicate(op.RowConditions, nil)}
	p.trackRead(target.owned, p.newTrackedRead(op, read, true))
}

// holdsOrChangesRow reports whether p has requested an exclusive lock on entry, or has a write that the stored row lacks.
func (p *participant) holdsOrChangesRow(entry *locktable.Entry) bool {
	lock := p.owner.FindLock(entry)
	return lock.IsRequestedExclusive() || lock.GetWrite() != nil
}

// hasPreemptedLock reports whether p has a read lock on target although another transaction holds its row.
func (p *participant) hasPreemptedLock(target *keyRead) bool {
	lock := p.owner.FindLock(target.entry)
	return lock != nil && target.Columns&^lock.GetSharedColumns() == 0 && target.entry.FindRequestedHolder(&p.owner) != nil
}

// readPartlyLocked is readLocked with op.UnlockedColumns. Their implicit lock comes first, so that p holds nothing while it waits.
func (p *participant) readPartlyLocked(op *request, target *keyRead, lockRequest locktable.Request, result *wire.Result) ([]byte, blocker) {
	if op.ImplicitLock != wire.Operation_NO_LOCK {
		implicit := locktable.Request{Mode: locktable.Shared, Columns: target.Columns, RankLimit: lockRequest.RankLimit}
		if _, next := p.readLocked(op, target, implicit, result); !next.isZero() {
			return nil, next
		}
		target.entry = p.shard.locks.Find(target.Span.Start)
	}
	if value, next := p.readLocked(op, target, lockRequest, result); value == nil {
		return nil, next
	}
	return p.readLatest(op, target, result)
}

// lockIfAbsent is readLocked for kv.AbsentKey. It waits for an open transaction that inserts or deletes the row.
func (p *participant) lockIfAbsent(op *request, target *keyRead, lockRequest locktable.Request, result *wire.Result) ([]byte, blocker) {
	key, entry, existence := target.Span.Start, target.entry, existenceRequest
	existence.RankLimit = lockRequest.RankLimit
	spilled := p.findSpilledConflict(key, existence) // it resets p.read, so it must precede the read of the row
	stored, ok := target.owned.Get(p.startRead(row.AllColumns), key)
	if !ok || spilled.isMiss {
		return nil, blocker{isMiss: true}
	} else if entry.ApplyBase(stored) == nil {
		lockRequest.Origin = locktable.AbsentKey // a conflict in another index can prevent the insert
		if len(p.reads) < maxImplicitAbsentKeys {
			lockRequest.Origin = locktable.Implicit
		}
		return p.readLocked(op, target, lockRequest, result)
	}
	delayed := p.findDelayedOlderWaiter(op, entry, existence)
	switch {
	case spilled.other != nil:
		return nil, applyWaitPolicy(op, spilled, result)
	case op.LocksReads && p.mustYieldToRelease(key):
		return nil, blocker{isStall: true}
	case entry.IsBlocked(&p.owner, existence):
		return nil, applyWaitPolicy(op, blocker{entry: entry, request: existence}, result)
	case delayed.needsCentral || p.needsCentralToLock(entry, existence):
		return nil, blocker{needsCentral: true}
	}
	entry.VisitConflicts(&p.owner, existence, p.dependOn)
	p.acceptLatestRead(target.owned, result)
	p.protectExistence(op, target.owned, entry, key, op.LocksReads && delayed.isZero())
	return entry.ApplyBase(stored), blocker{}
}

// protectExistence follows a read of whether the latest version of key exists. isLocked adds an implicit lock, which must not be blocked.
func (p *participant) protectExistence(op *request, owned *nodestate.Owned, entry *locktable.Entry, key []byte, isLocked bool) {
	if isLocked {
		p.grantLock(entry, key, existenceRequest)
	}
	p.trackRead(owned, p.newTrackedRead(op, locktable.Read{Span: keys.Span{Start: key}, Columns: row.Existence}, true))
}
