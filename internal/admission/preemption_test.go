package admission

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestWaitOfPreemptedTaskAddsLittleRunTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(Config{WaitForIdle: func() {}})
		defer s.Close()
		increase := make(chan time.Duration)
		job := &testJob{run: func(j *testJob) {
			for GetRunTime(j) == 0 {
				time.Sleep(maxCheckGap)
				assert.NoError(t, Yield(j))
			}
			before := GetRunTime(j)
			time.Sleep(time.Second)
			assert.NoError(t, Yield(j))
			increase <- GetRunTime(j) - before
		}}
		job.Initialize(t.Context(), s, job)
		job.Submit(Ticket{Key: 1, Arrival: time.Now()})
		actual := <-increase
		assert.Positive(t, actual, "the task must be preempted after its wait")
		assert.Less(t, agingRatio*actual, MaxDelay)
	})
}

func TestLongWorkIsChargedToRangeOfFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(Config{WaitForIdle: func() {}})
		defer s.Close()
		job := &testJob{run: func(j *testJob) {
			for range 40 {
				time.Sleep(maxCheckGap)
				assert.NoError(t, Yield(j))
			}
			time.Sleep(time.Second)
			assert.NoError(t, Yield(j))
			j.Finish(true)
		}}
		job.Initialize(t.Context(), s, job)
		route, runTime := []byte("route"), 41*maxCheckGap
		job.Submit(Ticket{Key: 7, Route: route, Arrival: time.Now()})
		time.Sleep(time.Minute)
		assert.Equal(t, map[Key]LongWork{7: {runTime, [][]byte{route}}}, s.TakeLongWork())
		job.Submit(Ticket{Key: ContinuingKey, Arrival: time.Now()})
		time.Sleep(time.Minute)
		assert.Equal(t, map[Key]LongWork{7: {RunTime: runTime}}, s.TakeLongWork())
	})
}

// The processor is never idle, so no task is resumed.
func TestBacklogOfTasksOfFewQuantaIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		idle := make(chan struct{})
		s := NewScheduler(Config{WaitForIdle: func() { <-idle }, ReportOverload: func() {}})
		defer s.Close()
		for range 100 {
			job := &testJob{run: func(j *testJob) {
				startedCount.Add(1)
				j.YieldAfter(backlogTaskTime / 2)
			}}
			job.Initialize(t.Context(), s, job)
			job.Submit(Ticket{Key: 1, Arrival: time.Now()})
			time.Sleep(20 * time.Millisecond)
		}
		assert.Less(t, startedCount.Load(), int64(50))
		close(idle)
		time.Sleep(time.Minute)
	})
}
