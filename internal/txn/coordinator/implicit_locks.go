package coordinator

import (
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/wire"
)

// AllowLearnedLocks implements kv.Txn.
func (t *Txn) AllowLearnedLocks(isAllowed bool) {
	t.mayWrite = isAllowed
	t.options.LockReads = t.options.LockReads && isAllowed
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
	case !t.options.LockReads:
		return wire.Operation_NO_LOCK
	case options.IsForUpdate, !isExistenceCheck && t.options.UpdateIndexes.Contains(keys.GetIndex(span.Start)):
		return wire.Operation_UPDATE_LOCK
	}
	return wire.Operation_SHARED_LOCK
}
