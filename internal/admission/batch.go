package admission

import (
	"slices"
	"time"
)

const (
	// minBatchLength is the least bound on the consecutive starts of one queue.
	minBatchLength = 8
	// remoteWeight is the number of remote operations that start for each new request. Their transactions hold locks already.
	remoteWeight = 7
	// The worker of a batch has probably blocked once each core has started staleStartsPerCore other tasks.
	staleStartsPerCore = 2
)

// batch is a series of starts from one queue. Scheduler.mu guards it, and every function of this file requires that mutex.
//
// Ranges are served round-robin. One batch covers a whole queue, so that busy and quiet ranges wait about equally long, but
// no more tasks than all others have waiting, so that one range takes at most about half of the starts from them. Up to one
// batch per core is in progress, and a worker stays with its own, so that cores do not compete for one range's data.
type batch struct {
	queue          *queue
	remainingCount int
	// lastStartNumber is Scheduler.startCount at lastStartAt, which is zero if the workers have yielded since.
	lastStartNumber int
	lastStartAt     time.Time
}

func (s *Scheduler) hasReadyTask() bool {
	return !s.isSimulatingWork && (s.continuing.waiting.Len() > 0 || s.remote.state == queueReady || s.findOldestReady() != nil)
}

// findOldestReady returns the queue of new requests that has been ready longest, or nil.
func (s *Scheduler) findOldestReady() *queue {
	switch {
	case len(s.batches) > 0:
		return s.batches[0].queue
	case s.ready.Len() > 0:
		return s.ready.Peek()
	}
	return nil
}

// workerState belongs to one worker.
type workerState struct {
	// lastQueue is that of the worker's last batch. It may have been reused for another key.
	lastQueue *queue
}

// takeNextTask requires hasReadyTask. It returns nil if it has only ended a batch.
func (s *Scheduler) takeNextTask(worker *workerState) (t *Task, isAdmitted bool) {
	if s.continuing.waiting.Len() > 0 {
		s.continuing.runningCount++
		return s.continuing.waiting.Pop(), true
	}
	now := time.Now()
	if s.remote.state == queueReady && (s.remoteStreak < remoteWeight || s.findOldestReady() == nil) {
		s.remoteStreak++
		t, isAdmitted = s.popTask(&s.remote, now)
		s.listQueue(&s.remote, now)
		return t, isAdmitted
	}
	index := s.selectBatch(worker.lastQueue)
	current := &s.batches[index]
	// The next tasks of the queue are likely to be as long as the last.
	wasLong := !current.lastStartAt.IsZero() && now.Sub(current.lastStartAt) > quantum
	if wasLong || !s.isStartable(current.queue) {
		s.endBatch(index, now)
		return nil, false
	}
	s.remoteStreak = 0
	worker.lastQueue = current.queue
	t, isAdmitted = s.popTask(current.queue, now)
	current.lastStartNumber, current.lastStartAt = s.startCount, now
	current.remainingCount--
	if current.remainingCount == 0 {
		s.endBatch(index, now)
	}
	return t, isAdmitted
}

// selectBatch returns the index of the batch of lastQueue, or else of one whose worker has blocked, of a new one, or of
// the one that has waited longest for a start. It requires a ready queue.
func (s *Scheduler) selectBatch(lastQueue *queue) int {
	oldest := 0
	for index := range s.batches {
		if s.batches[index].queue == lastQueue {
			return index
		} else if s.batches[index].lastStartNumber < s.batches[oldest].lastStartNumber {
			oldest = index
		}
	}
	isStale := len(s.batches) > 0 && s.startCount-s.batches[oldest].lastStartNumber >= staleStartsPerCore*s.coreCount
	if isStale || len(s.batches) == s.coreCount || s.ready.Len() == 0 {
		return oldest
	}
	q := s.ready.Pop()
	length := q.waiting.Len()
	s.batches = append(s.batches, batch{queue: q, remainingCount: min(length, max(minBatchLength, s.queuedCount-length))})
	return len(s.batches) - 1
}

func (s *Scheduler) endBatch(index int, now time.Time) {
	q := s.batches[index].queue
	s.batches = slices.Delete(s.batches, index, index+1)
	s.listQueue(q, now)
}
