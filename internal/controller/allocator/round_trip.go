package allocator

import (
	"time"

	"spate/internal/base/decay"
)

const (
	// A sample counts with at most maxDelaySample, so that one retransmission or collection does not raise the average much.
	maxDelaySample = 20 * time.Millisecond
	// The estimate rises with the time constant delayRiseTime, and falls with delayMemory.
	delayRiseTime = 4 * time.Second
	delayMemory   = 8 * time.Second
)

// delayEstimator measures how much the round trips of a node's heartbeats exceed their minimum. That is the time which packets
// wait for its machine. The distance to the controller does not count.
type delayEstimator struct {
	minRoundTrip time.Duration
	// recentSeconds is an average over delayRiseTime. seconds follows it upward at once, and downward over delayMemory.
	recentSeconds, seconds float64
}

func (e *delayEstimator) observeRoundTrip(roundTrip, interval time.Duration) {
	if roundTrip <= 0 {
		return
	}
	if e.minRoundTrip == 0 || roundTrip < e.minRoundTrip {
		e.minRoundTrip = roundTrip
	}
	decay.UpdateAverage(&e.recentSeconds, min(roundTrip-e.minRoundTrip, maxDelaySample).Seconds(), interval, delayRiseTime)
	decay.UpdateAverage(&e.seconds, e.recentSeconds, interval, delayMemory)
	e.seconds = max(e.seconds, e.recentSeconds)
}
