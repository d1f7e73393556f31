package admission

import (
	"slices"
	"time"
)

// A task is long once it has run for backlogTaskTime. Long tasks form no queue, because each starts at once and then shares the
// processor with all others. Each preempted one gets about the same run time, so their counts divide that time among statements
// and ranges. See journal/bugs/cluster/overload-of-long-statements-waits-10-seconds.md.
const (
	// longTasksPerCore is the number of preempted long tasks from which further ones wait. It exceeds an ordinary connection pool.
	longTasksPerCore = 32
	// minStatementShare is the number of preempted long tasks that every statement may have.
	minStatementShare = 2
	// longBacklogDuration outlasts a burst of reports, which is admitted whole.
	longBacklogDuration = 2 * time.Second
	// These bound longStatement.longBalance. The lower one outlasts the long tasks of a pool, which tend to start together.
	minLongBalance = -256
	maxLongBalance = 16
	// shortTaskWeight lets one short task exempt its statement, because few of a held statement's short tasks get to run.
	shortTaskWeight = maxLongBalance
	// sampleInterval is the mean time between the tasks of a node that start although they exceed their share.
	sampleInterval = 2 * time.Second
)

// longStatement describes the tasks of one Ticket.Statement from when one proves long, until none is counted or held.
type longStatement struct {
	// unfinishedCount counts the tasks that were preempted. preemptedCount is the part that waits for a processor, and preemptedByKey divides that by Ticket.Key.
	unfinishedCount, preemptedCount int
	preemptedByKey                  map[Key]int
	// longBalance is the number of recent tasks that were long, minus shortTaskWeight for each other one.
	longBalance int
	heldCount   int
	// sampledAt is the arrival of the last task that started although it would have been held.
	sampledAt time.Time
}

// longBacklog holds up the statements that have more than their share of a lasting backlog of long tasks. Unlike a blocked
// queue, that leaves the senders unthrottled, and so the other statements of the range. Scheduler.mu guards it.
type longBacklog struct {
	maxCount   int
	statements map[uint64]*longStatement
	// preemptedCount is the sum over statements, and statementCount the number of those that contribute to it.
	preemptedCount, statementCount int
	// since and observedAt span the time in which preemptedCount has been at least half of maxCount. Tasks that share a
	// processor tend to end together, so gaps of less than longBacklogDuration count too.
	since, observedAt time.Time
	// held ascends by arrival.
	held           []*Task
	isSweepPending bool
}

// recordPreemption returns the statement among whose tasks t counts, or nil. That is so from its first preemption if the statement has
// a long task already, because a backlog also delays the time at which t proves long.
func (b *longBacklog) recordPreemption(t *Task) *longStatement {
	isLong := t.totalTime >= backlogTaskTime
	if t.longStatement == nil {
		if t.longStatement = b.statements[t.ticket.Statement]; t.longStatement == nil {
			if !isLong || t.ticket.Statement == 0 {
				return nil
			}
			t.longStatement = &longStatement{preemptedByKey: map[Key]int{}}
			b.statements[t.ticket.Statement] = t.longStatement
		}
		t.longStatement.unfinishedCount++
	}
	if isLong && !t.isLong {
		t.isLong = true
		t.longStatement.longBalance = min(t.longStatement.longBalance+1, maxLongBalance)
	}
	b.addPreempted(t.longStatement, t.ticket.Key, 1)
	return t.longStatement
}

// addPreempted changes the preempted tasks of statement and key by delta, which is 1 or -1.
func (b *longBacklog) addPreempted(statement *longStatement, key Key, delta int) {
	if b.preemptedCount += delta; b.preemptedCount >= b.maxCount/2 {
		now := time.Now()
		if now.Sub(b.observedAt) >= longBacklogDuration {
			b.since = now
		}
		b.observedAt = now
	}
	if statement.preemptedCount == 0 || statement.preemptedCount+delta == 0 {
		b.statementCount += delta
	}
	statement.preemptedCount += delta
	if statement.preemptedByKey[key] += delta; statement.preemptedByKey[key] == 0 {
		delete(statement.preemptedByKey, key)
	}
}

func (b *longBacklog) recordFinish(t *Task, isCompleted bool) {
	statement := b.statements[t.ticket.Statement]
	if statement == nil {
		return
	}
	if isCompleted && !t.isLong {
		statement.longBalance = max(statement.longBalance-shortTaskWeight, minLongBalance)
	}
	if t.longStatement != nil {
		statement.unfinishedCount--
		b.deleteIfUnused(t.ticket.Statement)
	}
	t.longStatement, t.isLong = nil, false
}

func (b *longBacklog) deleteIfUnused(hash uint64) {
	if statement := b.statements[hash]; statement.unfinishedCount == 0 && statement.heldCount == 0 {
		delete(b.statements, hash)
	}
}

// exceedsShare reports whether statement is nearly always long, has its share of a lasting backlog, and key has its part of that share.
func (b *longBacklog) exceedsShare(statement *longStatement, key Key, now time.Time) bool {
	if b.preemptedCount < b.maxCount || now.Sub(b.since) < longBacklogDuration || statement.longBalance <= 0 {
		return false
	}
	share := max(minStatementShare, b.maxCount/b.statementCount)
	return statement.preemptedCount >= share && statement.preemptedByKey[key] >= share/len(statement.preemptedByKey)
}

// holdIfLong reports whether t waits in s.long instead of its queue. It requires s.mu.
func (s *Scheduler) holdIfLong(t *Task) bool {
	b := &s.long
	statement := b.statements[t.ticket.Statement]
	if statement == nil || statement.heldCount == 0 && !b.exceedsShare(statement, t.ticket.Key, t.ticket.Arrival) {
		return false
	}
	// Only a task that runs can prove short, and no other one starts until the long ones end.
	if t.ticket.Arrival.Sub(statement.sampledAt) >= sampleInterval*time.Duration(b.statementCount) {
		statement.sampledAt = t.ticket.Arrival
		return false
	}
	statement.heldCount++
	b.held = append(b.held, t)
	if !b.isSweepPending {
		b.isSweepPending = true
		time.AfterFunc(sweepInterval, s.sweepHeld)
	}
	return true
}

// sweepHeld queues the held tasks that fit their share, and refuses those that have waited for MaxDelay.
func (s *Scheduler) sweepHeld() {
	var released, expired []*Task
	b, now := &s.long, time.Now()
	s.mu.Lock()
	// A released task counts as preempted until the end of this sweep, and has been by the next.
	b.held = slices.DeleteFunc(b.held, func(t *Task) bool {
		statement := b.statements[t.ticket.Statement]
		switch {
		case !b.exceedsShare(statement, t.ticket.Key, now):
			b.addPreempted(statement, t.ticket.Key, 1)
			released = append(released, t)
		case t.hasExpired(now):
			expired = append(expired, t)
		default:
			return false
		}
		return true
	})
	for _, t := range released {
		b.addPreempted(b.statements[t.ticket.Statement], t.ticket.Key, -1)
		t.ticket.HeldDelay, t.ticket.Arrival = t.getDelay(now), now
		s.pushTask(s.getQueue(t.ticket.Key), t)
	}
	for _, t := range slices.Concat(released, expired) {
		b.statements[t.ticket.Statement].heldCount--
		b.deleteIfUnused(t.ticket.Statement)
	}
	s.load.RefusedCount += uint64(len(expired))
	if b.isSweepPending = len(b.held) > 0; b.isSweepPending {
		time.AfterFunc(sweepInterval, s.sweepHeld)
	}
	s.mu.Unlock()
	for _, t := range expired {
		t.job.Refuse()
	}
}
