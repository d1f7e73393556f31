package participant

import (
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// The check of a foreign key locks the referenced row as FOR KEY SHARE does. A read copy can stand for that lock while no client has seen
// the check: FOR UPDATE revokes the copy, and its users then take the lock or run again. See journal/decisions/foreign-key-locks.md.

// The reference locks of a participant cannot spill, so they take at most MaxTransactionBytes / referenceLockDivisor.
const (
	maxReferenceLockCount = 16_384
	referenceLockDivisor  = 32
)

func (p *participant) mayLockReference() bool {
	return int64(p.referenceLockCount) < min(maxReferenceLockCount, p.engine.MaxTransactionBytes/referenceLockDivisor/LockOverheadBytes)
}

// grantReferenceLock takes a lock that is not blocked, or beyond the limit leaves the row to validation. A retry has no limit, because
// validation can summarize the reads, and then fails at every insert between them.
func (p *participant) grantReferenceLock(op *request, target *keyRead, lockRequest locktable.Request) {
	if p.owner.FindLock(target.entry) == nil {
		if !op.LocksReads && !p.mayLockReference() {
			target.entry.VisitConflicts(&p.owner, lockRequest, p.dependOn)
			p.trackRead(target.owned, p.newTrackedRead(op, target.Read, true))
			return
		}
		p.referenceLockCount++
	}
	p.grantLock(target.entry, target.Span.Start, lockRequest)
}

// lockCopiedReference takes the lock for which a read copy has stood. It does not wait, because the transaction has taken other locks since.
func (p *participant) lockCopiedReference(op *request, target *keyRead, result *wire.Result) blocker {
	key := target.Span.Start
	lockRequest := locktable.Request{
		Mode: locktable.Shared, Columns: target.Columns, Origin: locktable.Explicit, LocksKeys: true, RankLimit: p.rankLimit, Position: op.Before,
	}
	switch spilled := p.findSpilledConflict(key, lockRequest); {
	case spilled.isMiss:
		return spilled
	case p.mustYieldToRelease(key):
		return blocker{isStall: true}
	case spilled.other != nil || target.entry.IsBlocked(&p.owner, lockRequest):
		return failOperation(result, wire.ErrSpeculation)
	case p.needsCentralToLock(target.entry, lockRequest):
		return blocker{needsCentral: true}
	}
	p.grantReferenceLock(op, target, lockRequest)
	return blocker{}
}

// hasPreparedInteractiveHolder reports whether a check must await the outcome of the holder of entry instead of following it. The child is
// written already, so its prepare could overtake that of the holder on another node, and fail the holder's read of the children there.
func hasPreparedInteractiveHolder(entry *locktable.Entry) bool {
	holder := entry.GetExclusiveOwner()
	return holder != nil && holder.GetState() == locktable.Prepared && !getParticipant(holder).isRerunnable
}

// isAbsentReference reports whether op checks a foreign key, and no committed or prepared row exists. stored is the committed row.
func isAbsentReference(op *request, entry *locktable.Entry, stored []byte) bool {
	return op.IsReferenceCheck() && stored == nil && !entry.HasPreparedWrite(row.Existence)
}

// revokeKeyLeases must precede the grant of lockRequest. It returns the wait for the read copies whose users it excludes, if there are any.
func (p *participant) revokeKeyLeases(entry *locktable.Entry, lockRequest locktable.Request) (next blocker) {
	if lockRequest.Mode != locktable.Exclusive || !lockRequest.LocksKeys {
		return blocker{}
	}
	for owner := range entry.ListOwners {
		if owner.GetState() != locktable.Leased || !getParticipant(owner).readLease.sharesKeys {
			continue
		} else if p.isLatchOnly {
			return blocker{needsCentral: true}
		}
		next = blocker{other: getParticipant(owner), isUnrequested: true}
		next.other.readLease.revoke()
		next.other.readLease.isAwaited = true
	}
	return next
}

// hasAwaitedKeyLease reports whether revokeKeyLeases waits for a read lease of entry. New leases would prolong that wait.
func hasAwaitedKeyLease(entry *locktable.Entry) bool {
	for owner := range entry.ListOwners {
		if owner.GetState() == locktable.Leased && getParticipant(owner).readLease.isAwaited {
			return true
		}
	}
	return false
}
