package admission

import "time"

const (
	// longKey names the queue of the tasks that are predicted to be long, while those overload the node. Its senders need no
	// credits, which would hold up their short requests too.
	longKey = NodeKey - 1
	// A statement is predicted to be long after minLongRunCount consecutive runs of backlogTaskTime or more.
	minLongRunCount = 8
	// longBacklogWindow outlasts a burst of reports, which is admitted whole.
	longBacklogWindow = 2 * time.Second
	// longStartInterval is below MaxDelay, so that a task still passes those that run for minutes.
	longStartInterval = 4 * MaxDelay / 5
)

// RunHistory predicts the length of the runs of one statement. Scheduler.mu guards it.
type RunHistory struct{ longRunCount int }

func (h *RunHistory) recordRun(runTime time.Duration) {
	if runTime < backlogTaskTime {
		h.longRunCount = 0
	} else {
		h.longRunCount = min(h.longRunCount+1, minLongRunCount)
	}
}

func (h *RunHistory) predictsLongRun() bool { return h != nil && h.longRunCount == minLongRunCount }

// longBacklog describes the preempted tasks that were predicted to be long, and limits the starts of longKey.
// Scheduler.mu guards it, and its times are relative to Scheduler.createdAt.
type longBacklog struct {
	count        int
	windowStart  time.Duration
	isOverloaded bool
	// blockedUntil is 0, or the time of the next start unless count falls below backlogCount before.
	blockedUntil time.Duration
}

// addTask records a preemption. isNewTask is false for a task that was preempted before.
func (b *longBacklog) addTask(now time.Duration, isNewTask bool) {
	b.count++
	if b.count <= backlogCount/4 {
		*b = longBacklog{count: b.count, windowStart: now}
		return
	}
	if !isNewTask {
		return
	}
	isFull := b.count >= backlogCount
	if now-b.windowStart >= longBacklogWindow {
		b.windowStart, b.isOverloaded = now, b.isOverloaded || isFull
	}
	if b.isOverloaded && isFull {
		b.blockedUntil = now + longStartInterval
	}
}

// removeTask reports whether the queue of longKey has become startable.
func (b *longBacklog) removeTask() (isUnblocked bool) {
	b.count--
	if b.blockedUntil == 0 || b.count >= backlogCount {
		return false
	}
	b.blockedUntil = 0
	return true
}

func (b *longBacklog) isBlocking(createdAt time.Time) bool {
	return b.blockedUntil != 0 && time.Since(createdAt) < b.blockedUntil
}
