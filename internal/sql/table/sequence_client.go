package table

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"spate/internal/sql/catalog"
)

const (
	// maxSharedCount bounds the values that one call takes for later holders of a contended lock.
	maxSharedCount = 4096
	// maxIdleQueueCount bounds the queues that are kept only for such values.
	maxIdleQueueCount = 1024
)

// allocatorClient batches this node's requests to the allocator. One takeOperation is in flight at a time, and the next carries
// all requests that have arrived meanwhile, for every sequence. Methods need the mutex unless they take it.
type allocatorClient struct {
	owner *Sequences

	mutex sync.Mutex
	// queues is indexed by counter ID. unsent holds those for the next takeOperation.
	queues    map[int64]*requestQueue
	unsent    []*requestQueue
	isCalling bool
}

// requestQueue holds the requests for one counter. At most one call concerns it at a time, so the node hands out its values in order.
type requestQueue struct {
	sequence *catalog.Sequence
	// The call in flight stands for the first sentCount of waiters. The queue is unsent or in a call exactly if it has waiters.
	waiters   []*valueWaiter
	sentCount int

	// shared is the rest of the last grant, which was requested at sentAt. It spares the holders of a contended lock a round trip each.
	shared block
	sentAt uint64
	// isSharedShort is set if a transaction has found shared recent enough, but empty.
	isSharedShort bool
	// sharedCount is the size of shared that the call in flight requests.
	sharedCount int64
}

// valueWaiter is a call of nextval that needs the allocator.
type valueWaiter struct {
	surplusCount int64
	// horizon is kv.Txn.GetContentionHorizon. Unless it is 0, the waiter accepts a value of any call that was sent after it.
	horizon uint64

	// done is closed once values or err is set.
	done   chan struct{}
	values block
	err    error
}

// fetchValues takes the mutex, and returns from 1 to 1 + waiter.surplusCount values.
func (c *allocatorClient) fetchValues(ctx context.Context, sequence *catalog.Sequence, waiter valueWaiter) (block, error) {
	if values := c.takeSharedOrEnqueue(sequence, &waiter); !values.isEmpty() {
		return values, nil
	}
	select {
	case <-waiter.done:
		return waiter.values, copySharedError(waiter.err)
	case <-ctx.Done():
		return block{}, context.Cause(ctx)
	}
}

// takeSharedOrEnqueue takes the mutex.
func (c *allocatorClient) takeSharedOrEnqueue(sequence *catalog.Sequence, waiter *valueWaiter) block {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := c.queues[sequence.CounterID]
	if q == nil {
		q = &requestQueue{}
		c.queues[sequence.CounterID] = q
	}
	q.sequence = sequence
	if waiter.horizon != 0 && waiter.horizon < q.sentAt {
		if !q.shared.isEmpty() {
			return q.shared.takeValues(1+waiter.surplusCount, sequence.Increment)
		}
		q.isSharedShort = true
	}
	waiter.done = make(chan struct{})
	if q.waiters = append(q.waiters, waiter); len(q.waiters) == 1 {
		c.scheduleQueue(q)
	}
	return block{}
}

// discardShared takes the mutex. A call in flight then shares no value of the counter either.
func (c *allocatorClient) discardShared(counterID int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if q := c.queues[counterID]; q != nil {
		q.shared, q.sharedCount = block{}, 0
	}
}

func (c *allocatorClient) scheduleQueue(q *requestQueue) {
	if isSmall(q.sequence) {
		go c.allocateDirectly(q)
		return
	}
	c.unsent = append(c.unsent, q)
	if !c.isCalling {
		c.isCalling = true
		go c.runCalls()
	}
}

// runCalls takes the mutex.
func (c *allocatorClient) runCalls() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.unsent) > 0 {
		batch := c.unsent
		c.unsent = nil
		if err := c.callAllocator(takeOperation, batch); err != nil {
			for _, q := range c.unsent { // a second timeout would exceed the wait that I12 allows
				c.failQueue(q, err)
			}
			c.unsent = nil
		}
	}
	c.isCalling = false
}

// waitForReservation takes the mutex. It has a call of its own, so that a storage round delays no other sequence.
func (c *allocatorClient) waitForReservation(q *requestQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.callAllocator(waitOperation, []*requestQueue{q}) // the waiters have received the error
}

// callAllocator releases the mutex during the call.
func (c *allocatorClient) callAllocator(operation int64, batch []*requestQueue) error {
	arguments := []int64{operation}
	for _, q := range batch {
		arguments = append(arguments, q.buildRequest().listFields().encodeValues()...)
	}
	c.mutex.Unlock()
	results, sentAt, err := c.owner.db.CallInTenure(context.Background(), allocatorKey, arguments)
	c.mutex.Lock()
	var grant valueGrant
	grantFields := grant.listFields()
	for _, q := range batch {
		if err == nil {
			results, err = grantFields.decodeValues(results)
		}
		switch grantErr := grant.getError(q.sequence); {
		case err != nil:
			c.failQueue(q, err)
		case errors.Is(grantErr, errDefinitionLocked):
			q.completeWaiters(q.sentCount, grantErr)
			c.continueQueue(q, false)
		case grantErr != nil:
			c.failQueue(q, grantErr)
		case grant.isNearEnd:
			go c.allocateDirectly(q)
		case grant.count == 0:
			go c.waitForReservation(q)
		default:
			isContended := slices.ContainsFunc(q.waiters, func(waiter *valueWaiter) bool { return waiter.horizon != 0 })
			q.distributeGrant(grant, sentAt)
			c.continueQueue(q, isContended || !q.shared.isEmpty())
		}
	}
	return err
}

func (c *allocatorClient) failQueue(q *requestQueue, err error) {
	q.completeWaiters(len(q.waiters), err)
	c.continueQueue(q, false)
}

// continueQueue follows the end of a call for q.
func (c *allocatorClient) continueQueue(q *requestQueue, isContended bool) {
	switch {
	case len(q.waiters) > 0:
		c.scheduleQueue(q)
	case !isContended:
		delete(c.queues, q.sequence.CounterID)
	case len(c.queues) > maxIdleQueueCount:
		maps.DeleteFunc(c.queues, func(_ int64, other *requestQueue) bool { return len(other.waiters) == 0 })
	}
}

func (q *requestQueue) buildRequest() *valueRequest {
	q.sentCount, q.sharedCount = len(q.waiters), q.shared.usedCount
	if q.isSharedShort {
		q.sharedCount = min(2*q.sharedCount+1, maxSharedCount)
	}
	request := &valueRequest{sequence: *q.sequence, neededCount: int64(q.sentCount), surplusCount: q.sharedCount}
	for _, waiter := range q.waiters {
		request.surplusCount += waiter.surplusCount
	}
	return request
}

func (q *requestQueue) distributeGrant(grant valueGrant, sentAt uint64) {
	servedCount := min(int64(q.sentCount), grant.count)
	next, spareCount := grant.first, grant.count-servedCount
	for _, waiter := range q.waiters[:servedCount] {
		surplusCount := min(waiter.surplusCount, spareCount)
		waiter.values = newValueRange(next, 1+surplusCount)
		next, spareCount = next+(1+surplusCount)*q.sequence.Increment, spareCount-surplusCount
	}
	q.completeWaiters(int(servedCount), nil)
	q.shared, q.sentAt, q.isSharedShort = newValueRange(next, min(spareCount, q.sharedCount)), sentAt, false
}

func (q *requestQueue) completeWaiters(count int, err error) {
	for _, waiter := range q.waiters[:count] {
		waiter.err = err
		close(waiter.done)
	}
	q.waiters = slices.Delete(q.waiters, 0, count)
}
