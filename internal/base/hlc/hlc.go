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

// maxWaitingLead is the lead over the wall clock up to which a Clock waits for it. It exceeds the leads that leases and ordinary skew cause.
const maxWaitingLead = Timestamp(time.Second)

// Clock issues strictly increasing timestamps. Correctness never depends on the wall clock.
type Clock struct {
	readWallClock func() time.Time
	last          atomic.Uint64
	createdAt     time.Time
	// slewOrigin is the value that the slewed clock would have had at createdAt. It only rises.
	slewOrigin atomic.Uint64
}

// NewClock returns a clock that follows readWallClock, normally time.Now.
func NewClock(readWallClock func() time.Time) *Clock {
	return &Clock{readWallClock: readWallClock, createdAt: time.Now()}
}

// Now returns a timestamp above every timestamp issued or observed before the call.
func (c *Clock) Now() Timestamp {
	wall := Timestamp(max(c.readWallClock().UnixNano(), 0))
	for {
		last := c.last.Load()
		next := max(last+1, wall)
		if last > wall+maxWaitingLead {
			next = max(next, c.readSlewedClock(last))
		}
		if c.last.CompareAndSwap(last, next) {
			return next
		}
	}
}

// readSlewedClock returns a value of at least last that advances at half the rate of the monotonic clock. After a wall clock was
// corrected backward, ages and timeouts in timestamps therefore still elapse, and the lead still shrinks. The caller must read last
// before the call: a later value would count the same interval twice.
func (c *Clock) readSlewedClock(last Timestamp) Timestamp {
	elapsed := min(Timestamp(time.Since(c.createdAt)/2), last)
	for {
		origin := c.slewOrigin.Load()
		if origin >= last-elapsed {
			return origin + elapsed
		} else if c.slewOrigin.CompareAndSwap(origin, last-elapsed) {
			return last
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
