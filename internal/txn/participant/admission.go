package participant

import (
	"time"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

var errTooManyWaiters = &kv.RetryError{Cause: kv.Overload, Detail: "too many transactions are waiting for locks on the node"}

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
	return r.Kind == wire.Operation_SCAN || len(r.Writes) > maxInlineWriteBytes || len(r.Keys) > maxInlineKeys ||
		r.IsFirst && (len(r.Preceding) > 0 || len(r.Keys) > 0 || len(r.Writes) > 0)
}

// submit must be called without the central mutex. The participant exists already, so an outcome or a vote query may arrive before the task.
func (r *remoteTask) submit() {
	op, conn := r.op, r.call.Conn
	ticket := admission.Ticket{Key: admission.ContinuingKey, Arrival: time.Now()}
	if op.IsFirst && op.Kind == wire.Operation_SCAN && op.RunNanos > 0 {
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
	if r.op.Kind == wire.Operation_SCAN {
		r.task.YieldAfter(time.Duration(p.scanNanos.Load()))
		r.result = scanResultPool.Get().(*wire.Result)
	}
	start := time.Now()
	r.result.Node, r.result.AdmissionNanos = p.engine.Node, int64(start.Sub(r.arrival))
	next := p.stepAndLock(&r.op.request, r.result)
	if err := p.runOperation(&r.task, &r.op.request, r.result, next); err != nil {
		setResultError(r.result, err)
	}
	if r.op.Kind == wire.Operation_SCAN && r.result.StorageReads == 0 {
		p.scanNanos.Add(int64(time.Since(start)))
	}
	p.replyAndUnlock(r.remoteOperation)
}

// Refuse implements admission.Job.
func (r *remoteTask) Refuse() {
	p := r.participant
	p.engine.mu.LockCentral()
	p.mayRunLatchOnly = false
	r.result.AdmissionNanos = r.getUnassignedNanos()
	failOperation(r.result, wire.ErrOverloaded)
	p.end(wire.ErrOverloaded) // it has dropped the buffered operations
	p.replyAndUnlock(r.remoteOperation)
}
