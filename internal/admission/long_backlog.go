package admission

import "time"

const (
	// longBacklogWindow outlasts a burst of reports, which is admitted whole.
	longBacklogWindow = 2 * time.Second
	// longStartInterval is below MaxDelay, so that a short request still passes a queue whose tasks run for minutes.
	longStartInterval = 4 * MaxDelay / 5
)

// longBacklog limits the starts of a queue that long tasks overload. The length of a task is unknown before its start, so the
// limit applies only while most starts are long: reports must not hold up the short requests that share their queue.
// Scheduler.mu guards it, and its times are relative to Scheduler.createdAt.
type longBacklog struct {
	// count is that of the queue's preempted tasks, however long they have run.
	count int
	// windowStartCount is queue.startCount at windowStart, and newCount the number of first preemptions since.
	windowStart                time.Duration
	windowStartCount, newCount int
	isOverloaded               bool
	// blockedUntil is 0, or the time of the next start unless count falls below backlogCount before.
	blockedUntil time.Duration
}

// addTask records a preemption. startCount is queue.startCount.
func (b *longBacklog) addTask(now time.Duration, startCount int, isNewTask bool) {
	b.count++
	if b.count <= backlogCount/4 {
		*b = longBacklog{count: b.count, windowStart: now, windowStartCount: startCount}
		return
	}
	if !isNewTask {
		return
	}
	b.newCount++
	isMostlyLong, isFull := 2*b.newCount >= startCount-b.windowStartCount, b.count >= backlogCount
	if now-b.windowStart >= longBacklogWindow {
		b.isOverloaded = isMostlyLong && (isFull || b.isOverloaded)
		b.windowStart, b.windowStartCount, b.newCount = now, startCount, 0
	}
	if b.isOverloaded && isMostlyLong && isFull {
		b.blockedUntil = now + longStartInterval
	}
}

// removeTask reports whether the queue has become startable.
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
