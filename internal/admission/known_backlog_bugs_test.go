package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// countStartedTasks submits 100 tasks, one every 20 ms, each of which has run for runTime at its first preemption. The
// processor is never idle, so none of them is resumed.
func countStartedTasks(t *testing.T, runTime time.Duration) (startedCount int64) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int64
		idle := make(chan struct{})
		s := NewScheduler(Config{WaitForIdle: func() { <-idle }, ReportOverload: func() {}})
		defer s.Close()
		for range 100 {
			job := &testJob{run: func(j *testJob) {
				count.Add(1)
				j.YieldAfter(runTime)
			}}
			job.Initialize(t.Context(), s, job)
			job.Submit(Ticket{Key: 1, Arrival: time.Now()})
			time.Sleep(20 * time.Millisecond)
		}
		startedCount = count.Load()
		close(idle)
		time.Sleep(time.Minute)
	})
	return startedCount
}

func TestKnownBugLongTasksAreAdmittedWithoutBound(t *testing.T) {
	assert.Less(t, countStartedTasks(t, backlogTaskTime/2), int64(50))
	assert.EqualValues(t, 100, countStartedTasks(t, backlogTaskTime))
}
