package coordinator

import "context"

// RequireLogWrite implements kv.TenureUser.
func (t *Txn) RequireLogWrite() { t.needsLogWrite = true }

// GetLockRequestCount implements kv.TenureUser.
func (t *Txn) GetLockRequestCount() int { return t.lockRequestCount }

// GetContentionHorizon implements kv.TenureUser.
func (t *Txn) GetContentionHorizon() (horizon uint64) {
	if !t.isContended || !t.hasLocks || !t.options.IsRerunnable || len(t.remotes) > 0 || t.interceptors.UsesPredictions() {
		return 0
	}
	return t.local.GetContentionHorizon()
}

// AcquireBufferedLocks implements kv.TenureUser.
func (t *Txn) AcquireBufferedLocks(ctx context.Context) error {
	if !t.interceptors.HasBufferedLock() {
		return nil
	}
	return t.flushBufferedOperations(ctx)
}
