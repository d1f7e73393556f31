package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// longTaskScript has a processor that is idle only on request. Its long tasks end at their first resumption.
type longTaskScript struct {
	script
	idle chan struct{}
	// histories has one statement for the long tasks, and one for the others.
	histories map[bool]*RunHistory
}

func runLongTaskScript(t *testing.T, test func(*testing.T, longTaskScript)) {
	runScript(t, func(t *testing.T, s script) {
		idle := make(chan struct{})
		s.config.WaitForIdle = func() { <-idle }
		s.config.MemoryBytes = 1 << 30
		defer func() {
			close(idle)
			time.Sleep(time.Minute)
		}()
		test(t, longTaskScript{s, idle, map[bool]*RunHistory{true: {minLongRunCount}, false: {}}})
	})
}

// runStep submits a task, and starts those that may start. It returns their number after interval.
func (s longTaskScript) runStep(interval time.Duration, isLong bool) (startedCount int) {
	job := &testJob{}
	job.Initialize(context.Background(), s.Scheduler, job)
	if job.Submit(Ticket{Key: 1, Arrival: time.Now(), History: s.histories[isLong]}) != NoCredit {
		panic("a credit would also delay the short tasks")
	}
	for started := s.start(1); len(started) > 0; started = s.start(1) {
		startedCount++
		go func() {
			if started[0].ticket.History != s.histories[false] {
				started[0].YieldAfter(backlogTaskTime)
			}
			started[0].Finish(true)
		}()
		synctest.Wait()
	}
	time.Sleep(interval)
	return startedCount
}

// offerLongTasks submits one every 20 ms for duration.
func (s longTaskScript) offerLongTasks(duration time.Duration) (startedCount int) {
	const interval = 20 * time.Millisecond
	for range duration / interval {
		startedCount += s.runStep(interval, true)
	}
	return startedCount
}

func TestOverloadOfLongTasksIsRefusedAndKeepsProcessorBusy(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		for step := range 2000 { // tasks of 20 ms at twice the capacity
			s.runStep(10*time.Millisecond, true)
			if step%2 == 1 {
				s.idle <- struct{}{}
				synctest.Wait()
			}
			if step == 1500 {
				s.TakeLoad()
			}
		}
		load := s.TakeLoad()
		assert.InDelta(t, 250, load.CompletedCount, 2)
		assert.InDelta(t, 250, load.RefusedCount, 10)
		assert.InDelta(t, backlogCount, len(s.preempted.entries), 2)
	})
}

func TestBurstOfLongTasksIsAdmitted(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		assert.Equal(t, 100, s.offerLongTasks(longBacklogWindow))
	})
}

func TestShortTasksPassOverloadOfLongOnes(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		s.offerLongTasks(2 * longBacklogWindow)
		for range 5 {
			assert.Equal(t, 1, s.offerLongTasks(longStartInterval))
			completedCount := s.load.CompletedCount
			s.runStep(0, false)
			assert.Equal(t, completedCount+1, s.load.CompletedCount)
		}
	})
}

func TestOnlyStatementThatIsAlwaysLongIsPredictedLong(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		history := &RunHistory{}
		s.histories[true] = history
		for range minLongRunCount {
			assert.False(t, history.predictsLongRun())
			s.runStep(0, true)
			s.idle <- struct{}{}
			synctest.Wait()
		}
		assert.True(t, history.predictsLongRun())
		s.histories[false] = history
		s.runStep(0, false)
		assert.False(t, history.predictsLongRun())
	})
}

// See journal/bugs/cluster/overload-of-long-statements-waits-10-seconds.md.
func TestKnownBugUnpredictedLongTasksAreAdmittedWithoutBound(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		s.histories[true] = nil
		assert.Equal(t, 500, s.offerLongTasks(10*time.Second))
	})
}

// One task in ten is long. Only those that are predicted to be long may be refused.
func TestNoShortTaskIsRefusedBesideTasksThatNeverEnd(t *testing.T) {
	for _, isPredicted := range []bool{false, true} {
		runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
			if !isPredicted {
				s.histories[true] = nil
			}
			s.offerLongTasks(2 * longBacklogWindow)
			s.TakeLoad()
			for step := range 1000 {
				s.runStep(10*time.Millisecond, step%10 == 0)
			}
			load := s.TakeLoad()
			assert.EqualValues(t, 900, load.CompletedCount, "every short task completes")
			assert.Equal(t, isPredicted, load.RefusedCount > 0)
		})
	}
}
