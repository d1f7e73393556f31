package coordinator

import (
	"spate/internal/base/delay"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/txn/participant"
)

// deferral is the state of AllowDeferral and NotifyDeferred.
type deferral struct {
	isAllowed, canRetry bool
	barrier             wal.Barrier
	// needsOutcome is set if the deferred wait is for the outcome of a prepare.
	needsOutcome bool
	// voteWait starts when the prepares are sent, whose replies votes counts.
	votes    *participant.VoteCounter
	voteWait delay.Span
}

// AllowDeferral implements kv.Txn.
func (t *Txn) AllowDeferral(canRetry bool) {
	t.deferral.isAllowed = t.db.Switches.IsEnabled(tuning.DeferredCommit)
	t.deferral.canRetry = canRetry && t.options.Priority == 0
}

// NotifyDeferred implements kv.Txn.
func (t *Txn) NotifyDeferred(done func(error)) {
	if t.deferral.needsOutcome {
		t.local.NotifyOutcome(done)
	} else {
		t.db.Log.Notify(t.deferral.barrier, done)
	}
}

// takeDeferralPermission reports whether AllowDeferral was called since the previous call.
func (t *Txn) takeDeferralPermission() bool {
	isAllowed := t.deferral.isAllowed
	t.deferral.isAllowed = false
	return isAllowed
}

// deferWait leaves the wait for barrier to NotifyDeferred.
func (t *Txn) deferWait(barrier wal.Barrier) error {
	if t.db.Log.IsSatisfied(barrier) {
		return nil
	}
	t.deferral.barrier = barrier
	return kv.ErrDeferred
}
