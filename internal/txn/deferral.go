package txn

import (
	"time"

	"spate/internal/base/wakeup"
	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
)

// deferral is the state of AllowDeferral and NotifyDeferred.
type deferral struct {
	isAllowed, canRetry bool
	barrier             wal.Barrier
	// needsOutcome is set if the deferred wait is for the outcome of a prepare. The central mutex guards done.
	needsOutcome bool
	done         func(error)
}

// AllowDeferral implements kv.Txn.
func (t *Txn) AllowDeferral(canRetry bool) {
	t.deferral.isAllowed = t.engine.Switches.IsEnabled(tuning.DeferredCommit)
	t.deferral.canRetry = canRetry && t.options.Priority == 0
}

// NotifyDeferred implements kv.Txn.
func (t *Txn) NotifyDeferred(done func(error)) {
	e := t.engine
	if !t.deferral.needsOutcome {
		e.Log.Notify(t.deferral.barrier, done)
		return
	}
	e.mu.LockCentral()
	if !t.local.hasEnded() && e.ctx.Err() == nil {
		t.deferral.done = done
		e.mu.Unlock()
		return
	}
	hasEnded := t.local.hasEnded()
	e.mu.Unlock()
	if hasEnded {
		t.completeCommit(done)
	} else {
		done(kv.ErrInDoubt)
	}
}

// queueCompletion hands the coordinator of p, which has been decided, to runCompletions if its caller has left.
func (p *participant) queueCompletion() {
	if e := p.engine; p.txn != nil && p.txn.deferral.done != nil {
		e.decided = append(e.decided, completion{p.txn, p.txn.deferral.done})
		p.txn.deferral.done = nil
		wakeup.Send(e.hasDecided)
	}
}

// takeOverdueCompletion returns the callback of a commit that has had no outcome for voteTimeout, or nil. The
// transaction stays prepared, and its outcome is still sent to the participants. It requires the central mutex.
func (p *participant) takeOverdueCompletion() func(error) {
	if p.txn == nil || p.txn.deferral.done == nil || time.Since(p.preparedAt) < voteTimeout {
		return nil
	}
	done := p.txn.deferral.done
	p.txn.deferral.done = func(error) {}
	return done
}

type completion struct {
	txn  *Txn
	done func(error)
}

// runCompletions completes the deferred commits outside the central mutex, until the engine stops.
func (e *Engine) runCompletions() {
	var batch []completion
	for isStopped := false; !isStopped; clear(batch) {
		select {
		case <-e.hasDecided:
		case <-e.ctx.Done():
			isStopped = true
		}
		var undecided []func(error)
		e.mu.LockCentral()
		batch, e.decided = e.decided, batch[:0]
		var stopped []*participant
		if isStopped {
			stopped = e.listActive()
		}
		for _, p := range stopped {
			if t := p.txn; t != nil && t.deferral.done != nil {
				undecided = append(undecided, t.deferral.done)
				t.deferral.done = nil
			}
		}
		e.mu.Unlock()
		for _, decided := range batch {
			decided.txn.completeCommit(decided.done)
		}
		for _, done := range undecided {
			done(kv.ErrInDoubt)
		}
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
	if t.engine.Log.IsSatisfied(barrier) {
		return nil
	}
	t.deferral.barrier = barrier
	return kv.ErrDeferred
}
