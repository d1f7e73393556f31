package admission

import (
	"time"

	"spate/internal/base/fifo"
)

const (
	// maxUnblockCount bounds the blocked queues that the end of a task examines. Each sweep examines all.
	maxUnblockCount = 8
	sweepInterval   = 25 * time.Millisecond
)

type queueState uint8

const (
	queueEmpty   queueState = iota
	queueReady              // in Scheduler.ready or Scheduler.batches, unless it is Scheduler.remote
	queueBlocked            // in Scheduler.blocked
)

// queue holds the tasks of one key that have not started. Scheduler.mu guards it, and every function of this file
// except sweepBlocked requires that mutex.
type queue struct {
	key     Key
	state   queueState
	waiting fifo.Queue[*Task]
	// readyAt is when the queue last joined Scheduler.ready.
	readyAt      time.Time
	runningCount int
	usedBytes    int64
	startCount   int
	probeCount   int
	isPaused     bool
	// largeTaskCount is the part of runningCount whose charge ChargeBytes has raised.
	largeTaskCount int
	// preemptedCount counts the preempted tasks that have run for less than backlogTaskTime.
	preemptedCount int
	backlogSince   time.Duration
	isBacklogged   bool
}

func (s *Scheduler) getQueue(key Key) *queue {
	q := s.queues[key]
	if q != nil {
		return q
	}
	if last := len(s.freeQueues) - 1; last >= 0 {
		q, s.freeQueues = s.freeQueues[last], s.freeQueues[:last]
	} else {
		q = &queue{}
	}
	*q = queue{key: key, waiting: q.waiting}
	s.queues[key] = q
	return q
}

func (s *Scheduler) deleteIfUnused(q *queue) {
	if q.state == queueEmpty && q.runningCount == 0 && !q.isPaused && q.key < NodeKey {
		delete(s.queues, q.key)
		s.freeQueues = append(s.freeQueues, q)
	}
}

func (s *Scheduler) isStartable(q *queue) bool {
	return q == &s.woken || !q.isPaused && !q.isBacklogged && s.hasMemory(q)
}

// listQueue sets the state of q, which is in neither list.
func (s *Scheduler) listQueue(q *queue, now time.Time) {
	switch {
	case q.waiting.Len() == 0:
		q.state = queueEmpty
		s.deleteIfUnused(q)
	case s.isStartable(q):
		q.state, q.readyAt = queueReady, now
		if q != &s.remote {
			s.ready.Push(q)
		}
	default:
		q.state = queueBlocked
		s.blocked.Push(q)
		if !s.isSweepPending {
			s.isSweepPending = true
			time.AfterFunc(sweepInterval, s.sweepBlocked)
		}
	}
}

// unblockQueues lists the first count blocked queues again.
func (s *Scheduler) unblockQueues(count int) {
	for range count {
		q := s.blocked.Pop()
		if s.isStartable(q) {
			s.listQueue(q, time.Now())
		} else {
			s.blocked.Push(q)
		}
	}
}

// sweepBlocked refuses the expired tasks of the queues that no worker visits.
func (s *Scheduler) sweepBlocked() {
	var expired []*Task
	now := time.Now()
	s.mu.Lock()
	s.isSweepPending = false
	for range s.blocked.Len() {
		q := s.blocked.Pop()
		for q.waiting.Len() > 0 && q.waiting.Peek().hasExpired(now) {
			t, _ := s.popTask(q, now)
			expired = append(expired, t)
		}
		s.listQueue(q, now)
	}
	s.wakeSpare()
	s.mu.Unlock()
	for _, t := range expired {
		t.job.Refuse()
	}
}

// popTask removes the first task of q, and starts it unless it has expired or is a probe.
func (s *Scheduler) popTask(q *queue, now time.Time) (_ *Task, isAdmitted bool) {
	t := q.waiting.Pop()
	s.queuedCount--
	if q == &s.woken {
		return t, true
	}
	delay := t.getDelay(now)
	if t.probe != nil {
		s.measureProbe(t.probe, q, delay)
		return t, false
	}
	if t.hasExpired(now) {
		s.load.RefusedCount++
		t.queue = nil
		return t, false
	}
	s.load.recordDelay(delay, q == &s.remote)
	q.runningCount++
	q.startCount++
	s.startCount++
	if t.ticket.Credit != KeyCredit && q != &s.remote {
		s.nodeScopeStartCount++
	}
	s.setCharge(t, taskBytes)
	return t, true
}
