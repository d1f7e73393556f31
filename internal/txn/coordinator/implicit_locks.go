package coordinator

import (
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// AllowAdaptiveLocks implements kv.Txn.
func (t *Txn) AllowAdaptiveLocks(isAllowed bool) {
	t.mayWrite = isAllowed
	t.options.LockReads = t.options.LockReads && isAllowed
}

// scoreConflict must follow every result. isVisible is Txn.isConflictVisible.
func (db *DB) scoreConflict(result *wire.Result, isVisible bool) {
	db.interceptors.ScoreConflict(result)
	if isVisible {
		db.interceptors.ScoreVisibleConflict(result)
	}
}

// isConflictVisible reports whether a conflict now would reach the client of a transaction that writes or tries to.
func (t *Txn) isConflictVisible() bool {
	return t.hasConfirmed && (t.statistics.HasWrites || t.statistics.UpdatedIndexes != 0)
}

// mayLockInteractively reports whether ChooseInteractiveLock applies. A locking read advances the snapshot and can deadlock, which must
// not fail a transaction that may never write, unless its client has asked for that.
func (t *Txn) mayLockInteractively() bool {
	return t.options.IsInteractive && t.mayWrite && !t.hasAbandonedLock &&
		(t.options.LocksAllSites || !t.hasConfirmed || t.statistics.HoldsLocks() || t.hasNothingToValidate())
}

// mayOwnerLock returns MayLock for a read without a lock. Its condition is stricter, because any statement can meet the row.
func (t *Txn) mayOwnerLock(options *kv.ReadOptions) bool {
	return t.mayLockInteractively() && options.Mode == kv.Snapshot && t.interceptors.IsUnscoredSite(options.Site) &&
		(t.statistics.HasWrites || t.hasNothingToValidate())
}

// chooseImplicitLock returns the lock that a read of span takes although it asks for none. span.End is nil for one key.
func (t *Txn) chooseImplicitLock(options *kv.ReadOptions, span keys.Span) wire.Operation_ImplicitLock {
	isExistenceCheck := span.End == nil && options.Columns == row.Existence
	switch {
	case options.UnlockedColumns != 0 && options.Wait == kv.Block && t.options.LockReads:
		return wire.Operation_SHARED_LOCK
	case options.Mode != kv.Snapshot:
		return wire.Operation_NO_LOCK
	case t.mayWrite && t.interceptors.IsLockingSite(options.Site):
		return wire.Operation_UPDATE_LOCK
	case !t.options.LockReads && t.mayLockInteractively():
		lock := t.interceptors.ChooseInteractiveLock(options.Site, t.options.LocksAllSites)
		if isExistenceCheck {
			lock = min(lock, wire.Operation_SHARED_LOCK)
		}
		return lock
	case !t.options.LockReads:
		return wire.Operation_NO_LOCK
	case options.IsForUpdate, !isExistenceCheck && t.options.UpdateIndexes.Contains(keys.GetIndex(span.Start)):
		return wire.Operation_UPDATE_LOCK
	}
	return wire.Operation_SHARED_LOCK
}
