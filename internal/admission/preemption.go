package admission

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"
)

const (
	// quantum is the running time after which Yield preempts a task.
	quantum = time.Millisecond
	// maxCheckGap bounds the time between two calls of Yield that counts as running. A longer gap is usually a wait.
	maxCheckGap = quantum / 4
	// A preempted task is due after agingRatio times its total running time, so short ones go first and none starves.
	agingRatio = 16
	// A wait for an idle processor beyond maxIdleWait shows goroutines that use their whole time slices of 10 ms, as a
	// statement does that rarely calls Yield. No further task resumes then, for up to MaxDelay.
	maxIdleWait = 30 * time.Millisecond
)

// preemptedTasks holds the tasks that have used their quantum. Scheduler.mu guards it.
type preemptedTasks struct {
	// entries ascends by due.
	entries    []preemptedTask
	isResuming bool
}

type preemptedTask struct {
	due    time.Duration
	resume chan struct{}
}

// resumeFirst resumes the first task, if it is due by deadline.
func (p *preemptedTasks) resumeFirst(deadline time.Duration) {
	if len(p.entries) > 0 && p.entries[0].due <= deadline {
		close(p.entries[0].resume)
		p.entries = p.entries[1:]
	}
}

// Yield returns ctx.Err(). Once the task of ctx has used its quantum, it first waits until a processor is idle, so that
// long statements delay neither short ones nor the node's own goroutines. Call it after every few hundred rows, on the
// goroutine that runs the job and with no mutex held.
func Yield(ctx context.Context) error {
	if t := findTask(ctx); t != nil {
		now := time.Since(t.scheduler.createdAt)
		t.quantumTime += min(now-t.lastYieldCheck, maxCheckGap)
		t.lastYieldCheck = now
		if t.quantumTime >= quantum {
			t.waitForQuantum(ctx)
		}
	}
	return ctx.Err()
}

// YieldAfter is Yield for a job that continues work which has run for totalTime.
func (t *Task) YieldAfter(totalTime time.Duration) {
	if totalTime >= quantum {
		t.quantumTime, t.lastYieldCheck = totalTime, time.Since(t.scheduler.createdAt)
		t.waitForQuantum(t)
	}
}

func (t *Task) waitForQuantum(ctx context.Context) {
	s, preempted := t.scheduler, &t.scheduler.preempted
	t.totalTime += t.quantumTime
	entry := preemptedTask{due: t.lastYieldCheck + agingRatio*t.totalTime, resume: make(chan struct{})}
	s.mu.Lock()
	index, _ := slices.BinarySearchFunc(preempted.entries, entry.due+1, func(other preemptedTask, due time.Duration) int {
		return cmp.Compare(other.due, due)
	})
	preempted.entries = slices.Insert(preempted.entries, index, entry)
	if s.ready.Len() > 0 && s.ready.Peek() == t.queue {
		s.endBatch() // the next tasks of the queue are likely to be as long
	}
	if !preempted.isResuming {
		preempted.isResuming = true
		go s.resumePreempted()
	}
	s.mu.Unlock()
	select {
	case <-entry.resume:
	case <-ctx.Done():
	}
	t.quantumTime, t.lastYieldCheck = 0, time.Since(s.createdAt)
}

// resumePreempted resumes one task whenever a processor is idle, until none is left.
func (s *Scheduler) resumePreempted() {
	preempted := &s.preempted
	for resumedAt := time.Now(); ; {
		start := time.Now()
		s.config.WaitForIdle()
		now := time.Now()
		if now.Sub(start) > maxIdleWait && now.Sub(resumedAt) < MaxDelay {
			continue
		}
		resumedAt = now
		s.mu.Lock()
		preempted.resumeFirst(math.MaxInt64)
		isLast := len(preempted.entries) == 0
		preempted.isResuming = !isLast
		s.mu.Unlock()
		if isLast {
			return
		}
	}
}
