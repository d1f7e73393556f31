package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// longTaskScript has a processor that is idle only on request. Its long tasks end at their first resumption.
type longTaskScript struct {
	script
	idle chan struct{}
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
		test(t, longTaskScript{s, idle})
	})
}

// runStep submits a task, and starts those that may start. It returns their number after interval.
func (s longTaskScript) runStep(interval time.Duration, isLong bool) (startedCount int) {
	s.submit(1, 1)
	for started := s.start(1); len(started) > 0; started = s.start(1) {
		startedCount++
		go func() {
			if isLong {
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

func TestShortTasksPassTasksThatNeverEnd(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		s.offerLongTasks(2 * longBacklogWindow)
		assert.Equal(t, 5, s.offerLongTasks(5*longStartInterval))
		time.Sleep(2 * MaxDelay)
		s.startAll() // refuses those that have expired
		s.TakeLoad()
		for step := range 1000 {
			s.runStep(10*time.Millisecond, step%10 == 0)
		}
		assert.Zero(t, s.TakeLoad().RefusedCount, "a queue of mostly short tasks is not limited")
	})
}

// See journal/bugs/cluster/overload-of-long-statements-waits-10-seconds.md.
func TestKnownBugLongTasksAmongShortOnesAreAdmittedWithoutBound(t *testing.T) {
	runLongTaskScript(t, func(t *testing.T, s longTaskScript) {
		for step := range 1000 {
			s.runStep(10*time.Millisecond, step%4 == 0)
		}
		assert.Len(t, s.preempted.entries, 250)
	})
}
