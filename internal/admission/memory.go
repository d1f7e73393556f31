package admission

import "context"

const (
	// taskBytes estimates the stack and buffers of a task in progress, and queuedBytes a task that has not started.
	taskBytes   = 32 << 10
	queuedBytes = 2 << 10
	// minBudgetBytes lets a node with little memory keep its cores busy while commits wait for storage.
	minBudgetBytes = 256 * taskBytes
	// A queue may hold shareRatio times the memory that is free, so n stalled queues leave 1/(3n+1) to the others.
	shareRatio = 3
	// copyCount estimates the copies of a large value that a request holds at once.
	copyCount = 4
	// maxChargeDivisor bounds the part of the budget that one task takes.
	maxChargeDivisor = 8
	// minSmallTaskCount is the number of tasks without large values that a queue may run while large values exhaust its share.
	minSmallTaskCount = 4
)

// hasMemory reports whether q may start another task. It requires s.mu.
//
// A task's charge grows after its start, so a few tasks whose clients have stopped reading can exceed any share. Until the process
// itself is short of memory, they only slow down the other tasks, such as the one that terminates them.
func (s *Scheduler) hasMemory(q *queue) bool {
	if q.usedBytes < shareRatio*(s.config.MemoryBytes-s.usedBytes) {
		return true
	}
	return s.largeTaskCount > 0 && q.runningCount-q.largeTaskCount < minSmallTaskCount && s.config.HasFreeMemory != nil && s.config.HasFreeMemory()
}

// setCharge changes the memory of a task that has started. It requires s.mu.
func (s *Scheduler) setCharge(t *Task, byteCount int64) {
	if t.queue == &s.continuing {
		return // new transactions could not wait for these without waiting for their clients
	}
	q, change := t.queue, byteCount-t.chargedBytes
	if wasLarge, isLarge := t.chargedBytes > taskBytes, byteCount > taskBytes; isLarge && !wasLarge {
		q.largeTaskCount++
		s.largeTaskCount++
	} else if wasLarge && !isLarge {
		q.largeTaskCount--
		s.largeTaskCount--
	}
	// What one queue holds beyond the largest share is not taken from the others.
	maxShareBytes := s.config.MemoryBytes*shareRatio/(shareRatio+1) + taskBytes
	s.usedBytes += min(q.usedBytes+change, maxShareBytes) - min(q.usedBytes, maxShareBytes)
	q.usedBytes += change
	t.chargedBytes = byteCount
	if change < 0 {
		s.unblockQueues(min(s.blocked.Len(), maxUnblockCount))
	}
}

// ChargeBytes records that the task of ctx, if any, handles byteCount bytes at once. Until it finishes, its queue
// starts fewer tasks. Any goroutine may call it.
func ChargeBytes(ctx context.Context, byteCount int) {
	if byteCount < LargeBytes {
		return
	}
	t := findTask(ctx)
	if t == nil {
		return
	}
	s := t.scheduler
	s.mu.Lock()
	defer s.mu.Unlock()
	if t.chargedBytes > 0 {
		s.setCharge(t, max(t.chargedBytes, min(copyCount*int64(byteCount), s.config.MemoryBytes/maxChargeDivisor)))
	}
}
