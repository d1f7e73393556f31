package participant

import (
	"time"

	"spate/internal/base/hlc"
	"spate/internal/base/wakeup"
	"spate/internal/kv"
)

// GetOutcome returns the commit timestamp of l, which has been decided, or the cause of its abort.
func (l *Local) GetOutcome() (hlc.Timestamp, error) {
	if l.commit == 0 {
		return 0, l.failure
	}
	return l.commit, nil
}

// NotifyOutcome passes done to Coordinator.CompleteCommit once prepared l is decided, or else calls it with a kv.ErrInDoubt.
func (l *Local) NotifyOutcome(done func(error)) {
	e := l.engine
	e.mu.LockCentral()
	if !l.hasEnded() && e.Context.Err() == nil {
		l.completion = done
		e.mu.Unlock()
		return
	}
	hasEnded := l.hasEnded()
	e.mu.Unlock()
	if hasEnded {
		l.coordinator.CompleteCommit(done)
	} else {
		done(kv.ErrInDoubt)
	}
}

// queueCompletion hands the coordinator of p, which has been decided, to runCompletions if its caller has left.
func (p *participant) queueCompletion() {
	if e := p.engine; p.local != nil && p.local.completion != nil {
		e.decided = append(e.decided, completion{p.local.coordinator, p.local.completion})
		p.local.completion = nil
		wakeup.Send(e.hasDecided)
	}
}

// takeOverdueCompletion returns the callback of a commit that has had no outcome for VoteTimeout, or nil. The
// transaction stays prepared, and its outcome is still sent to the participants. It requires the central mutex.
func (p *participant) takeOverdueCompletion() func(error) {
	if p.local == nil || p.local.completion == nil || time.Since(p.preparedAt) < VoteTimeout {
		return nil
	}
	done := p.local.completion
	p.local.completion = func(error) {}
	return done
}

type completion struct {
	coordinator Coordinator
	done        func(error)
}

// runCompletions completes the deferred commits outside the central mutex, until the engine stops.
func (e *Engine) runCompletions() {
	var batch []completion
	for isStopped := false; !isStopped; clear(batch) {
		select {
		case <-e.hasDecided:
		case <-e.Context.Done():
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
			if l := p.local; l != nil && l.completion != nil {
				undecided = append(undecided, l.completion)
				l.completion = nil
			}
		}
		e.mu.Unlock()
		for _, decided := range batch {
			decided.coordinator.CompleteCommit(decided.done)
		}
		for _, done := range undecided {
			done(kv.ErrInDoubt)
		}
	}
}
