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
)

// hasMemory reports whether q may start another task. It requires s.mu.
func (s *Scheduler) hasMemory(q *queue) bool {
	return q.usedBytes < shareRatio*(s.config.MemoryBytes-s.usedBytes)
}

// setCharge changes the memory of a task that has started. It requires s.mu.
func (s *Scheduler) setCharge(t *Task, byteCount int64) {
	if t.queue == &s.continuing {
		return // new transactions could not wait for these without waiting for their clients
	}
	change := byteCount - t.chargedBytes
	t.chargedBytes = byteCount
	t.queue.usedBytes += change
	s.usedBytes += change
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
