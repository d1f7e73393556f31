package admission

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/delay"
)

const (
	// quantum is the running time after which Yield preempts a task.
	quantum = time.Millisecond
	// maxCheckGap bounds the time between two calls of Yield that counts as running. A longer gap is usually a wait.
	// It does not apply to a task that is known to be long, or many of those would run at once after their waits.
	maxCheckGap = quantum / 4
	// maxLongTaskGap is the bound for such a task. Without it, a wait would postpone the task by agingRatio times its length.
	maxLongTaskGap = 10 * quantum
	// A preempted task is due after agingRatio times its total running time, so short ones go first and none starves.
	agingRatio = 16
	// busyResumeInterval gives long tasks a share of a processor that is never idle, because they may hold locks.
	busyResumeInterval = 8 * quantum
	// Statements of a few quanta can overload a node while no queue forms, because each starts at once. A queue that has kept
	// backlogCount tasks of less than backlogTaskTime preempted for backlogDuration starts none until they are fewer.
	backlogCount    = 16
	backlogTaskTime = 8 * quantum
	backlogDuration = MaxDelay
	// A wait for an idle processor beyond maxIdleWait shows goroutines that use their whole time slices of 10 ms, as a
	// statement does that rarely calls Yield. No further task resumes then, for up to MaxDelay.
	maxIdleWait = 30 * time.Millisecond
)

// preemptedTasks holds the tasks that have used their quantum. Scheduler.mu guards it.
type preemptedTasks struct {
	// entries ascends by due.
	entries []preemptedTask
	// isResuming may be read without the mutex.
	isResuming atomic.Bool
	resumedAt  time.Time
}

type preemptedTask struct {
	due    time.Duration
	resume chan struct{}
}

// resumeFirst resumes the task that is due first, unless one was resumed within minInterval.
func (p *preemptedTasks) resumeFirst(now time.Time, minInterval time.Duration) {
	if len(p.entries) > 0 && (minInterval == 0 || now.Sub(p.resumedAt) >= minInterval) {
		close(p.entries[0].resume)
		p.entries, p.resumedAt = p.entries[1:], now
	}
}

// HasPreemptedTasks reports whether a long task waits for a processor. It takes no lock.
func (s *Scheduler) HasPreemptedTasks() bool { return s.preempted.isResuming.Load() }

// Yield returns ctx.Err(). Once the task of ctx has used its quantum, it first waits until a processor is idle, so that
// long statements delay neither short ones nor the node's own goroutines. Call it after every few hundred rows, on the
// goroutine that runs the job and with no mutex held.
func Yield(ctx context.Context) error {
	if t := findTask(ctx); t != nil {
		now := time.Since(t.scheduler.createdAt)
		gap := min(now-t.lastYieldCheck, maxLongTaskGap)
		if t.totalTime == 0 {
			gap = min(gap, maxCheckGap)
		}
		t.quantumTime += gap
		t.unreportedTime += min(gap, maxCheckGap)
		t.lastYieldCheck = now
		if t.quantumTime >= quantum {
			t.waitForQuantum(ctx)
		}
	}
	return ctx.Err()
}

// GetRunTime returns the running time of the task of ctx up to its last preemption, or 0. It has the rules of Yield.
func GetRunTime(ctx context.Context) time.Duration {
	if t := findTask(ctx); t != nil {
		return t.totalTime
	}
	return 0
}

// YieldAfter is Yield for a job that continues work which has run for totalTime.
func (t *Task) YieldAfter(totalTime time.Duration) {
	if totalTime >= quantum {
		t.quantumTime = totalTime
		t.lastYieldCheck = time.Since(t.scheduler.createdAt)
		t.waitForQuantum(t)
	}
}

func (t *Task) waitForQuantum(ctx context.Context) {
	s, preempted := t.scheduler, &t.scheduler.preempted
	isFirst := t.totalTime == 0
	t.totalTime += t.quantumTime
	entry := preemptedTask{due: t.lastYieldCheck + agingRatio*t.totalTime, resume: make(chan struct{})}
	s.mu.Lock()
	index, _ := slices.BinarySearchFunc(preempted.entries, entry.due+1, func(other preemptedTask, due time.Duration) int {
		return cmp.Compare(other.due, due)
	})
	preempted.entries = slices.Insert(preempted.entries, index, entry)
	s.recordLongWork(t, isFirst)
	isBacklog := t.totalTime < backlogTaskTime && t.queue != nil // a cursor is closed after its request
	if isBacklog {
		t.queue.addBacklog(t.lastYieldCheck, isFirst)
	}
	var statement *longStatement
	key := t.ticket.Key
	if t.queue != nil {
		statement = s.long.recordPreemption(t)
	}
	if !preempted.isResuming.Load() {
		preempted.isResuming.Store(true)
		go s.resumePreempted()
	}
	s.mu.Unlock()
	wait, preemptedAt := delay.StartSpan(ctx), time.Now()
	select {
	case <-entry.resume:
	case <-ctx.Done():
	}
	// A resumption takes a fraction of a quantum on an idle node too, so only a task that waits longer than it runs is delayed by others.
	if t.preemptedTime += time.Since(preemptedAt); t.preemptedTime > t.totalTime {
		wait.End(delay.Admission)
	}
	if isBacklog {
		s.removeBacklog(t)
	}
	if statement != nil {
		s.mu.Lock()
		s.long.addPreempted(statement, key, -1)
		s.mu.Unlock()
	}
	t.quantumTime = 0
	t.lastYieldCheck = time.Since(s.createdAt)
}

// addBacklog requires Scheduler.mu. isNewTask is false for a task that was preempted before.
func (q *queue) addBacklog(now time.Duration, isNewTask bool) {
	q.preemptedCount++
	if q.preemptedCount <= backlogCount/4 {
		q.backlogSince = now
	} else if isNewTask && q.preemptedCount >= backlogCount && now-q.backlogSince >= backlogDuration {
		q.isBacklogged = true
	}
}

func (s *Scheduler) removeBacklog(t *Task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	q := t.queue
	q.preemptedCount--
	if q.isBacklogged && q.preemptedCount < backlogCount {
		q.isBacklogged = false
		s.unblockQueues(s.blocked.Len())
		s.wakeSpare()
	}
}

// resumePreempted resumes one task whenever a processor is idle, until none is left.
func (s *Scheduler) resumePreempted() {
	preempted := &s.preempted
	for {
		start := time.Now()
		s.config.WaitForIdle()
		now := time.Now()
		var minInterval time.Duration
		if now.Sub(start) > maxIdleWait {
			minInterval = MaxDelay
		}
		s.mu.Lock()
		preempted.resumeFirst(now, minInterval)
		isLast := len(preempted.entries) == 0
		preempted.isResuming.Store(!isLast)
		s.mu.Unlock()
		if isLast {
			return
		}
	}
}
