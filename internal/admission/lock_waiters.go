package admission

import (
	"context"
	"time"
)

const (
	// manyLockWaiters take a few milliseconds when they wake together.
	manyLockWaiters = 256
	// pollIntervalPerWaiter keeps the polls of all lock waiters below a twentieth of a core.
	pollIntervalPerWaiter = 200 * time.Microsecond
)

// ReportLockWait, called periodically during a wait for a lock, moves the task of ctx from the memory of its queue to the
// node's bound on lock waiters. It returns false if the task must fail, because that bound has had no room for MaxDelay.
func ReportLockWait(ctx context.Context) (mayWait bool) {
	t := findTask(ctx)
	if t == nil {
		return true
	}
	s := t.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case t.isLockWaiter || t.queue == nil:
		return true
	case s.lockWaiterCount*taskBytes >= s.config.LockWaiterBytes:
		return t.getDelay(time.Now()) < MaxDelay
	}
	t.isLockWaiter = true
	s.lockWaiterCount++
	s.setCharge(t, max(0, t.chargedBytes-taskBytes))
	s.wakeSpare()
	return true
}

// GetLockPollInterval returns the least time between two polls of a lock waiter that is also signaled.
func (s *Scheduler) GetLockPollInterval() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Duration(s.lockWaiterCount) * pollIntervalPerWaiter
}

// resumption is the job that lets a woken lock waiter continue.
type resumption chan struct{}

func (r resumption) Run()    { close(r) }
func (r resumption) Refuse() { close(r) }

// YieldAfterLockWait queues the task of ctx again if it is one of many lock waiters, which a move wakes all at once.
// Together they then get the share of one range. It has the rules of Yield.
func YieldAfterLockWait(ctx context.Context) {
	t := findTask(ctx)
	if t == nil {
		return
	}
	s := t.scheduler
	s.mu.Lock()
	if !t.isLockWaiter || s.lockWaiterCount < manyLockWaiters {
		s.mu.Unlock()
		return
	}
	resumed := make(resumption)
	s.pushTask(&s.woken, &Task{job: resumed, ticket: Ticket{Arrival: time.Now()}})
	s.mu.Unlock()
	<-resumed
}
