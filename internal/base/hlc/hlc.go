// Package hlc implements hybrid logical clocks.
package hlc

import (
	"math"
	"sync/atomic"
	"time"
)

// Timestamp counts nanoseconds since the Unix epoch. A logical tick adds one nanosecond.
type Timestamp = uint64

// Max is later than every timestamp that a clock issues.
const Max Timestamp = math.MaxInt64

// Clock issues strictly increasing timestamps. Correctness never depends on the wall clock.
type Clock struct {
	readWallClock func() time.Time
	last          atomic.Uint64
}

// NewClock returns a clock that follows readWallClock, normally time.Now.
func NewClock(readWallClock func() time.Time) *Clock {
	return &Clock{readWallClock: readWallClock}
}

// Now returns a timestamp above every timestamp issued or observed before the call.
func (c *Clock) Now() Timestamp {
	wall := Timestamp(max(c.readWallClock().UnixNano(), 0))
	for {
		last := c.last.Load()
		next := max(last+1, wall)
		if c.last.CompareAndSwap(last, next) {
			return next
		}
	}
}

// Observe raises the clock to at least timestamp.
func (c *Clock) Observe(timestamp Timestamp) {
	for {
		last := c.last.Load()
		if timestamp <= last || c.last.CompareAndSwap(last, timestamp) {
			return
		}
	}
}

// GetLatest returns the highest timestamp issued or observed so far. Unlike Now it changes nothing.
func (c *Clock) GetLatest() Timestamp { return c.last.Load() }
