package session

import (
	"context"
	"time"

	"spate/internal/protocol"
)

// statementTimer enforces statement_timeout from the arrival of a request until its last reply. Each moment counts toward one
// statement, over all attempts. The confirmation and an implicit commit belong to the last step.
type statementTimer struct {
	// timer is nil while no timeout applies.
	timer     *time.Timer
	startedAt time.Time
	// index is that of the current step, or the number of steps for the COMMIT of a block.
	index         int
	usedDurations []time.Duration
}

func (s *statementTimer) stop() (wasRunning bool) {
	if s.timer == nil {
		return false
	}
	s.timer.Stop()
	s.timer = nil
	s.usedDurations[s.index] += time.Since(s.startedAt)
	return true
}

// reset stops the timer and discards the time used.
func (s *statementTimer) reset() {
	s.stop()
	s.usedDurations = nil
}

// startStatement makes the statement at index the one to which time and failures are attributed.
func (w *worker) startStatement(index int) {
	w.statementLocks, w.isBinding = w.session.Locks.Held, false
	w.timeout.stop()
	w.timeout.index = index
	w.resumeTimer()
}

func (w *worker) resumeTimer() {
	s, timeout := &w.timeout, w.state.Current.StatementTimeout
	if timeout == 0 {
		return
	}
	if s.usedDurations == nil {
		s.usedDurations = make([]time.Duration, len(w.request.Steps)+1)
		s.usedDurations[0] = time.Duration(max(0, w.request.WaitedNanos-w.request.RedirectedNanos))
	}
	t, l, ctx := w.transaction, w.link, w.ctx
	s.startedAt = time.Now()
	s.timer = time.AfterFunc(timeout-s.usedDurations[s.index], func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if t.ctx == ctx {
			t.interrupt(context.DeadlineExceeded)
		}
	})
}

// interrupt serves a cancellation or a timeout, as protocol.MethodCancel describes. It requires link.mu.
func (t *transaction) interrupt(cause error) {
	switch {
	case !t.isRunning || t.isAborted:
	case t.stopQuery == nil:
		t.cancel(cause)
		t.interruptDeferred()
	default:
		select {
		case pending := <-t.continuations:
			t.link.server.sendReply(pending.call, &protocol.Reply{State: protocol.Reply_PARTIAL, SideEffects: protocol.SideEffects_NONE})
		default:
		}
	}
}
