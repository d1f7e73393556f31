package table

import (
	"errors"
	"slices"
	"sync"
	"time"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
)

// From prefetchSize upward, the next block is allocated when half of the current one is left.
const prefetchSize = 32

// sequenceCache holds this node's blocks of one sequence with CACHE above 1. Methods need the mutex unless they take it.
type sequenceCache struct {
	owner        *Sequences
	increment    int64
	dependencies []kv.ObjectID

	mutex sync.Mutex
	// spare is used after current.
	current, spare block
	// size was requested at allocatedAt, and usedCount values have been handed out since.
	size, usedCount int64
	allocatedAt     time.Time
	// mayPrefetch is set by a successful allocation, unless the sequence is near its end.
	mayPrefetch bool
	// pending is closed when the running allocation ends. It is nil only if there is none, and so no waiter.
	pending chan struct{}
	waiters []*sequenceWaiter
	// last is the latest value handed out, if last.IsCalled.
	last catalog.SequenceState
}

// sequenceWaiter is a call of nextval that needs an allocation.
type sequenceWaiter struct {
	// previous is the session's last value.
	previous     catalog.SequenceState
	surplusCount int64

	// done is closed once value or err is set.
	done  chan struct{}
	value int64
	err   error
}

// tryAdvance takes the mutex and returns a value after previous, unless a block must be allocated first.
func (c *sequenceCache) tryAdvance(sequence *catalog.Sequence, previous catalog.SequenceState) (value int64, ok bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	value, ok = c.takeValue(previous, time.Now())
	isHalfUsed := c.current.count-c.current.usedCount <= c.size/2 && c.size >= prefetchSize
	if !c.current.isContiguous() {
		isHalfUsed = c.current.usedCount >= c.current.count/2
	}
	if ok && isHalfUsed && c.mayPrefetch && c.spare.isEmpty() {
		c.startAllocation(sequence)
	}
	return value, ok
}

func (c *sequenceCache) takeValue(previous catalog.SequenceState, now time.Time) (value int64, ok bool) {
	index := c.current.findIndex(previous, c.increment)
	if index == c.current.count || now.After(c.current.expiresAt) {
		index = c.spare.findIndex(previous, c.increment)
		if index == c.spare.count || now.After(c.spare.expiresAt) {
			return 0, false
		}
		c.current, c.spare = c.spare, block{}
	}
	c.current.usedCount = index + 1
	c.usedCount++
	c.last = catalog.SequenceState{Value: c.current.getValue(index, c.increment), IsCalled: true}
	return c.last.Value, true
}

// addWaiter takes the mutex.
func (c *sequenceCache) addWaiter(sequence *catalog.Sequence, waiter *sequenceWaiter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.serveWaiter(waiter, time.Now()) {
		return
	}
	c.waiters = append(c.waiters, waiter)
	if c.pending == nil {
		c.startAllocation(sequence)
	}
}

func (c *sequenceCache) serveWaiter(waiter *sequenceWaiter, now time.Time) (isServed bool) {
	waiter.value, isServed = c.takeValue(waiter.previous, now)
	if isServed {
		close(waiter.done)
	}
	return isServed
}

// startAllocation requests a block for the waiters, or the next block if there are none.
func (c *sequenceCache) startAllocation(sequence *catalog.Sequence) {
	request := blockRequest{neededCount: max(int64(len(c.waiters)), 1), latest: c.current, now: time.Now()}
	size := c.usedCount * int64(blockDuration) / max(int64(request.now.Sub(c.allocatedAt)), 1)
	request.size = min(max(min(size, c.size*blockGrowth), sequence.Cache, 1), maxBlockSize)
	if !c.spare.isEmpty() {
		request.latest = c.spare
	}
	if len(c.waiters) == 0 {
		request.latest.usedCount = request.latest.count // The node keeps these values.
	} else {
		request.isBlockSuperseded = !request.latest.isEmpty() && !request.now.After(request.latest.expiresAt)
		c.current, c.spare = block{}, block{}
	}
	for _, waiter := range c.waiters {
		request.surplusCount += waiter.surplusCount
		if waiter.previous.IsCalled {
			request.previousValues = append(request.previousValues, waiter.previous.Value)
		}
	}
	c.pending, c.mayPrefetch = make(chan struct{}), false
	go c.runAllocation(sequence, request, len(c.waiters))
}

// runAllocation takes the mutex. request stands for the first waiterCount waiters.
func (c *sequenceCache) runAllocation(sequence *catalog.Sequence, request blockRequest, waiterCount int) {
	completed := allocation{sequence: *sequence, request: request}
	err := c.owner.allocateAtOwner(&completed)
	before, allocated := completed.before, completed.allocated
	c.mutex.Lock()
	defer c.mutex.Unlock()
	close(c.pending)
	c.pending = nil
	if err != nil {
		c.failWaiters(err, completed.request.latest)
		return
	}
	c.size, c.usedCount, c.allocatedAt = max(request.size, request.neededCount), 0, request.now
	c.mayPrefetch = !isNearEnd(sequence, allocated.first)
	c.addBlock(allocated)
	for _, waiter := range c.waiters[:waiterCount] {
		waiter.previous.IsCalled = waiter.previous.IsCalled && before.hasIssued(waiter.previous.Value, c.increment)
	}
	// The waiters are served even if the allocation has outlasted blockLifetime.
	c.waiters = slices.DeleteFunc(c.waiters, func(waiter *sequenceWaiter) bool { return c.serveWaiter(waiter, request.now) })
	if len(c.waiters) > 0 {
		c.startAllocation(sequence)
	}
}

func (c *sequenceCache) failWaiters(err error, unused block) {
	if errors.Is(err, errDefinitionLocked) && !unused.isEmpty() {
		c.current = unused // kept to avoid a gap
	}
	for _, waiter := range c.waiters {
		waiter.err = err
		close(waiter.done)
	}
	c.waiters = nil
}

func (c *sequenceCache) addBlock(allocated block) {
	switch {
	case c.current.isEmpty():
		c.current = allocated
	case allocated.isContiguous() && c.current.endsAt(allocated.first-c.increment, c.increment):
		// No other node has later values, so the rest of the current block is as recent as the new one.
		c.current.count, c.current.expiresAt = c.current.count+allocated.count, allocated.expiresAt
	default:
		c.spare = allocated
	}
}

// takeUnusedValues takes the mutex and removes the values that directly follow last from c. end is the final one, or
// last.Value if there is none.
func (c *sequenceCache) takeUnusedValues() (last catalog.SequenceState, end int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if pending := c.pending; pending != nil {
		c.mutex.Unlock()
		<-pending // within allocationTimeout
		c.mutex.Lock()
	}
	if !c.current.isContiguous() {
		return catalog.SequenceState{}, 0
	}
	end = c.last.Value
	if c.last.IsCalled && !c.current.isEmpty() && c.current.getValue(c.current.usedCount, c.increment) == end+c.increment {
		end = c.current.getValue(c.current.count-1, c.increment)
		c.current = block{}
	}
	return c.last, end
}
