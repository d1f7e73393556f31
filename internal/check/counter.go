package check

import (
	"cmp"
	"slices"
	"sort"
)

// CounterChange is a committed change of a counter that took effect between Start and End.
type CounterChange struct {
	Start, End int64
	Delta      int64
}

// Counter computes which values a counter can have had during a time interval. A query takes
// logarithmic time.
type Counter struct {
	initial        int64
	byStart, byEnd []CounterChange
	// started[i] and ended[i] sum the first i elements of byStart and byEnd.
	started, ended []deltaSums
}

type deltaSums struct{ negative, positive int64 }

// NewCounter indexes all committed changes of a counter. It reorders changes.
func NewCounter(initial int64, changes []CounterChange) *Counter {
	c := &Counter{initial: initial, byStart: changes, byEnd: slices.Clone(changes)}
	slices.SortFunc(c.byStart, func(a, b CounterChange) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(c.byEnd, func(a, b CounterChange) int { return cmp.Compare(a.End, b.End) })
	c.started, c.ended = computePrefixSums(c.byStart), computePrefixSums(c.byEnd)
	return c
}

func computePrefixSums(changes []CounterChange) []deltaSums {
	sums := make([]deltaSums, len(changes)+1)
	for i, change := range changes {
		sums[i+1] = deltaSums{sums[i].negative + min(change.Delta, 0), sums[i].positive + max(change.Delta, 0)}
	}
	return sums
}

// countChanges returns how many changes an observer between start and end may see and must see.
func (c *Counter) countChanges(start, end int64) (startedCount, endedCount int) {
	return sort.Search(len(c.byStart), func(i int) bool { return c.byStart[i].Start > end }),
		sort.Search(len(c.byEnd), func(i int) bool { return c.byEnd[i].End >= start })
}

// GetBounds returns the lowest and highest value that the counter can have had between start and end.
func (c *Counter) GetBounds(start, end int64) (lowest, highest int64) {
	return c.computeBounds(c.countChanges(start, end))
}

func (c *Counter) computeBounds(startedCount, endedCount int) (lowest, highest int64) {
	started, ended := c.started[startedCount], c.ended[endedCount]
	return c.initial + started.negative + ended.positive, c.initial + ended.negative + started.positive
}

// IsPossible reports whether value includes every change that ended before start and some subset
// of those concurrent with [start, end]. If the concurrent changes are too many to enumerate, it
// tests the bounds only.
func (c *Counter) IsPossible(start, end, value int64) bool {
	const maxScanLength = 64
	startedCount, endedCount := c.countChanges(start, end)
	lowest, highest := c.computeBounds(startedCount, endedCount)
	if value < lowest || value > highest {
		return false
	}
	if highest-lowest >= 64 {
		return true
	}
	// Bit i of reachable is set if lowest+i is possible. Omitting a decrement or including an
	// increment both add its magnitude.
	reachable := uint64(1)
	remaining := startedCount - endedCount
	for i := startedCount - 1; remaining > 0 && i >= max(0, startedCount-maxScanLength); i-- {
		if change := c.byStart[i]; change.End >= start {
			reachable |= reachable << max(change.Delta, -change.Delta)
			remaining--
		}
	}
	return remaining > 0 || reachable>>(value-lowest)&1 == 1
}
