// Package admission decides when the work of a compute node starts, yields, waits at its sender or is refused (I12).
// It does no I/O: package credit carries its decisions between processes. See journal/decisions/admission.md.
package admission

import (
	"context"
	"math"
	"time"
)

const (
	// TargetDelay is the queue delay above which senders need credits, and the node reports overload.
	TargetDelay = 20 * time.Millisecond
	// MaxDelay is the wait, at the sender or in a queue, after which new work is refused. A connection has one
	// request at a time, so it also bounds how often a client can retry.
	MaxDelay = 500 * time.Millisecond
	// LargeBytes is the size from which a value counts against the memory budget.
	LargeBytes = 256 << 10
)

// Key names a queue: the ID of a range, 0 for requests without a route, or one of the following.
type Key = uint64

const (
	// ContinuingKey is for the later requests of open transactions. They start first, and are never refused.
	ContinuingKey Key = math.MaxUint64 - iota
	// RemoteKey is for the first operations of transactions that other nodes coordinate.
	RemoteKey
	// DescribeKey is for requests that only prepare statements. Clients do not expect their refusal, so they need no credit.
	DescribeKey
	// NodeKey stands for all ranges that have no credits of their own.
	NodeKey
)

// Scope says which kind of credit a sender has spent.
type Scope uint8

// Scopes, from the widest to the narrowest.
const (
	NoCredit Scope = iota
	NodeCredit
	KeyCredit
)

// Job is the work of a Task. The scheduler calls one of its methods once for each Submit, without holding a lock.
type Job interface {
	// Run may block. Task.Finish must follow, possibly after Run has returned.
	Run()
	// Refuse must not block.
	Refuse()
}

// Ticket describes one submission.
type Ticket struct {
	Key     Key
	Arrival time.Time
	// Credit and HeldDelay say what the sender has spent, and how long it has waited for that.
	Credit    Scope
	HeldDelay time.Duration
	// IsCounted excludes the submission from the arrivals, because it is a retry or its sender has reported it.
	IsCounted bool
	// Route, if set, lies in the range that Key names. It must not change until Finish.
	Route []byte
	// Statement, if not 0, is equal for the tasks that run the same statements. It lets an overload of long ones be refused.
	Statement uint64
}

// Task is the scheduler's record of a job. It can be submitted again once it has finished. As a context it lets Yield,
// ChargeBytes and ReportLockWait find the task.
type Task struct {
	context.Context
	scheduler *Scheduler
	job       Job

	// Scheduler.mu guards this group. queue is set from Submit until Finish.
	ticket       Ticket
	queue        *queue
	chargedBytes int64
	isLockWaiter bool
	probe        *probe
	// rangeKey is the last Ticket.Key that named a range, or 0.
	rangeKey Key
	// Scheduler.long sets these at a preemption, and clears them at Finish.
	longStatement *longStatement
	isLong        bool

	// Only the goroutine that runs the job uses this group.
	lastYieldCheck         time.Duration
	quantumTime, totalTime time.Duration
	// preemptedTime is the sum of the waits for a quantum.
	preemptedTime time.Duration
	// unreportedTime is the next addition to LongWork.RunTime.
	unreportedTime time.Duration
}

type taskKey struct{}

// Initialize must precede the first Submit.
func (t *Task) Initialize(parent context.Context, scheduler *Scheduler, job Job) {
	t.Context = parent
	t.scheduler = scheduler
	t.job = job
}

// Value implements context.Context.
func (t *Task) Value(key any) any {
	if key == (taskKey{}) {
		return t
	}
	return t.Context.Value(key)
}

func findTask(ctx context.Context) *Task {
	t, _ := ctx.Value(taskKey{}).(*Task)
	return t
}

func (t *Task) getDelay(now time.Time) time.Duration {
	return max(0, now.Sub(t.ticket.Arrival)) + t.ticket.HeldDelay
}

// hasExpired ignores HeldDelay: under overload every request is held for nearly MaxDelay before it gets a credit.
func (t *Task) hasExpired(now time.Time) bool { return now.Sub(t.ticket.Arrival) > MaxDelay }
