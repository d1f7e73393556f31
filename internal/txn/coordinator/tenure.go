package coordinator

// UseTenure implements kv.TenureUser. No announcement reaches a sealed node, and the proof of an interactive transaction may precede
// its later requests. So its commit needs a new proof even without writes.
func (t *Txn) UseTenure() { t.needsCommitProof = !t.options.IsRerunnable }

// GetLockRequestCount implements kv.TenureUser.
func (t *Txn) GetLockRequestCount() int { return t.lockRequestCount }

// GetContentionHorizon implements kv.TenureUser.
func (t *Txn) GetContentionHorizon() (horizon uint64) {
	if !t.isContended || !t.hasLocks || !t.options.IsRerunnable || len(t.remotes) > 0 || t.interceptors.UsesPredictions() {
		return 0
	}
	return t.local.GetContentionHorizon()
}
