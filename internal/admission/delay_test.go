package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"spate/internal/base/delay"
)

func TestWaitForNextQuantumCountsAsAdmissionDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const busyDuration = 20 * time.Millisecond
		s := NewScheduler(Config{WaitForIdle: func() { time.Sleep(busyDuration) }})
		defer s.Close()
		recorder, task := &delay.Recorder{Context: t.Context()}, &Task{}
		task.Initialize(recorder, s, nil)
		task.YieldAfter(quantum)
		assert.Equal(t, delay.Durations{delay.Admission: busyDuration}, recorder.GetBreakdown(busyDuration).Durations)
	})
}

func TestResumptionOnIdleNodeIsNoAdmissionDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(Config{WaitForIdle: func() { time.Sleep(quantum / 2) }})
		defer s.Close()
		recorder, task := &delay.Recorder{Context: t.Context()}, &Task{}
		task.Initialize(recorder, s, nil)
		for range 100 {
			task.YieldAfter(quantum)
		}
		assert.Equal(t, delay.Durations{delay.CPU: time.Second}, recorder.GetBreakdown(time.Second).Durations)
	})
}
