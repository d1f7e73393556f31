package lsm

import "sync/atomic"

const counterStripeCount = 32

// StripedCounter is a counter to which cores add without sharing a cache line.
type StripedCounter struct {
	stripes [counterStripeCount]struct {
		_     [56]byte
		value atomic.Int64
	}
	_ [56]byte
}

// add takes any stripe number that its caller keeps, such as workspace.stripe.
func (c *StripedCounter) add(stripe uint32, delta int64) {
	c.stripes[stripe%counterStripeCount].value.Add(delta)
}

// Load returns the sum.
func (c *StripedCounter) Load() (sum int64) {
	for index := range c.stripes {
		sum += c.stripes[index].value.Load()
	}
	return sum
}
