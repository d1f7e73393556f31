package txn

import (
	"spate/internal/kv"
	"spate/internal/wal"
)

// deferral is the state of kv.Deferrer.
type deferral struct {
	isAllowed bool
	barrier   wal.Barrier
}

var _ kv.Deferrer = (*Txn)(nil)

// AllowDeferral implements kv.Deferrer.
func (t *Txn) AllowDeferral() { t.deferral.isAllowed = true }

// NotifyDeferred implements kv.Deferrer.
func (t *Txn) NotifyDeferred(done func(error)) { t.engine.Log.Notify(t.deferral.barrier, done) }

// takeDeferralPermission reports whether AllowDeferral was called since the previous call.
func (t *Txn) takeDeferralPermission() bool {
	isAllowed := t.deferral.isAllowed
	t.deferral.isAllowed = false
	return isAllowed
}

// deferWait leaves the wait for barrier to NotifyDeferred.
func (t *Txn) deferWait(barrier wal.Barrier) error {
	if t.engine.Log.IsSatisfied(barrier) {
		return nil
	}
	t.deferral.barrier = barrier
	return kv.ErrDeferred
}
