package txn

import (
	"context"
	"errors"
	"time"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/kv"
)

var errOverloaded = &kv.RetryError{Cause: kv.Overload, Detail: "too many transactions are waiting for another node that this one needs"}

var errTooManyWaiters = &kv.RetryError{Cause: kv.Overload, Detail: "too many transactions are waiting for locks on the node"}

// acquireCredit waits until the node of r accepts a new participant (I12). It must precede the coordinator's own prepare,
// or an overloaded node would keep transactions prepared on all others.
func (t *Txn) acquireCredit(ctx context.Context, r *remote) error {
	if r.isContacted || r.credit != nil {
		return nil
	}
	r.runTime = admission.GetRunTime(ctx)
	sender := t.engine.senders.GetSender(r.conn)
	if !sender.NeedsCredit(0) {
		return nil
	}
	result := make(chan error, 1)
	r.credit = &admission.Waiter{Key: admission.RemoteKey, IsRetry: t.options.Priority != 0, Done: func(err error) { result <- err }}
	sender.Admit(r.credit)
	waiter := r.credit
	defer context.AfterFunc(ctx, func() { sender.Cancel(waiter, ctx.Err()) })()
	switch err := <-result; {
	case err == nil, t.isReader() && r.conn.Context().Err() != nil: // the call then fails at once, in handleLostCall
		return nil
	case errors.Is(err, credit.ErrOverloaded):
		t.failure = errOverloaded
	default:
		t.failure = errNodeLost
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return t.failure
}

// markContacted fills in the fields of op that depend on whether it is the first operation at r.
func (r *remote) markContacted(op *request) {
	op.IsFirst = !r.isContacted
	r.isContacted = true
	r.lockEpoch, r.skippingScan = op.LockEpoch, op.SkippingScan
	r.isCalled.Store(true)
	op.RunNanos = int64(r.runTime)
	op.HasCredit = r.credit != nil && r.credit.Credit != admission.NoCredit
	if op.HasCredit {
		op.HeldNanos = int64(r.credit.HeldDelay)
		op.IsReported = r.credit.IsReported
	}
}

// remoteTask is an operation of another node in the scheduler.
type remoteTask struct {
	remoteOperation
	participant *participant
	task        admission.Task
}

// Larger operations would delay the outcomes that follow them on the connection.
const (
	maxInlineWriteBytes = 32 << 10
	maxInlineKeys       = 512
)

// needsAdmission reports whether op is new work, is large, or may be one batch of a long scan. Other operations run on the
// connection's reader.
func (r *request) needsAdmission() bool {
	return r.Kind == Operation_SCAN || len(r.Writes) > maxInlineWriteBytes || len(r.Keys) > maxInlineKeys ||
		r.IsFirst && (len(r.Preceding) > 0 || len(r.Keys) > 0 || len(r.Writes) > 0)
}

// submit must be called without the central mutex. The participant exists already, so an outcome or a vote query may overtake the task.
func (r *remoteTask) submit() {
	op, conn := r.op, r.call.Conn
	ticket := admission.Ticket{Key: admission.ContinuingKey, Arrival: time.Now()}
	if op.IsFirst && op.Kind == Operation_SCAN && op.RunNanos > 0 {
		r.participant.scanNanos.Store(op.RunNanos) // a long statement stays behind short work, as on its own node
	} else if op.IsFirst {
		ticket.Key = admission.RemoteKey
	}
	if op.IsFirst && op.HasCredit {
		ticket.Credit = admission.KeyCredit
		ticket.HeldDelay = time.Duration(op.HeldNanos)
		ticket.IsCounted = op.IsReported
	}
	r.task.Initialize(conn.Context(), r.participant.engine.Scheduler, r)
	credit.SubmitTask(conn, &r.task, ticket)
}

// Run implements admission.Job.
func (r *remoteTask) Run() {
	p := r.participant
	defer r.task.Finish(true)
	if r.op.Kind == Operation_SCAN {
		r.task.YieldAfter(time.Duration(p.scanNanos.Load()))
		r.result = scanResultPool.Get().(*Result)
	}
	start := time.Now()
	next := p.stepAndLock(r.op, r.result)
	if err := p.runOperation(&r.task, r.op, r.result, next); err != nil {
		r.result.Status = Result_FAILED
		r.result.Detail = err.Error()
	}
	if r.op.Kind == Operation_SCAN && r.result.StorageReads == 0 {
		p.scanNanos.Add(int64(time.Since(start)))
	}
	p.replyAndUnlock(r.remoteOperation)
}

// Refuse implements admission.Job.
func (r *remoteTask) Refuse() {
	p := r.participant
	p.engine.mu.LockCentral()
	p.mayRunLatchOnly = false
	r.result.fail(errOverloaded)
	p.end(errOverloaded) // it has dropped the buffered operations
	p.replyAndUnlock(r.remoteOperation)
}
