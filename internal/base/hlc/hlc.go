// Package hlc implements hybrid logical clocks.
package hlc

import (
	"math"
	"sync"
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
	isRelay       bool

	slewMutex sync.Mutex
	// slewed is the last result of advanceSlewedClock, and slewedAt the wall clock of that call.
	slewed   Timestamp
	slewedAt int64
}

// NewClock returns a clock that follows readWallClock, normally time.Now.
func NewClock(readWallClock func() time.Time) *Clock {
	return &Clock{readWallClock: readWallClock}
}

// NewRelayClock returns a clock that only waits while it is ahead of readWallClock, for a process that passes timestamps on and measures no ages.
func NewRelayClock(readWallClock func() time.Time) *Clock {
	return &Clock{readWallClock: readWallClock, isRelay: true}
}

// Now returns a timestamp above every timestamp issued or observed before the call.
func (c *Clock) Now() Timestamp {
	wall := Timestamp(max(c.readWallClock().UnixNano(), 0))
	for {
		last := c.last.Load()
		next := max(last+1, wall)
		if last > wall+maxWaitingLead && !c.isRelay {
			next = max(next, c.advanceSlewedClock(last))
		}
		if c.last.CompareAndSwap(last, next) {
			return next
		}
	}
}

// advanceSlewedClock returns a value of at least last that advances at half the rate of the wall clock. After a fast clock was corrected,
// ages and timeouts in timestamps therefore still elapse, and the lead still shrinks. An interval over maxWaitingLead may be a step, and is omitted.
func (c *Clock) advanceSlewedClock(last Timestamp) Timestamp {
	c.slewMutex.Lock()
	defer c.slewMutex.Unlock()
	wall := c.readWallClock().UnixNano()
	if elapsed := wall - c.slewedAt; elapsed > 0 && elapsed <= int64(maxWaitingLead) {
		c.slewed += Timestamp(elapsed / 2)
	}
	c.slewed, c.slewedAt = max(c.slewed, last), wall
	return c.slewed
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
