package table

import (
	"context"
	"errors"
	"time"

	"spate/internal/sql/catalog"
)

// Nothing is reserved ahead near the end of an ordered sequence, so the allocator would only pass on committed values, and lose them with its
// tenure. The calling node therefore updates the counter itself. For the order of the values, it does so only once the allocator has reported
// that it has none left. See journal/bugs/sequences/failure-of-other-node-leaves-gap-in-gapless-sequence.md.

var errWrongAllocationPath = errors.New("blockRequest.isDirect does not match the next value of the sequence")

// isSmall reports whether every value of sequence is near its end.
func isSmall(sequence *catalog.Sequence) bool {
	return isNearEnd(sequence, sequence.Minimum) && isNearEnd(sequence, sequence.Maximum)
}

// allocateDirectly replaces a call to the allocator for q, whose sequence is near its end. It takes the mutex.
func (c *allocatorClient) allocateDirectly(q *requestQueue) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q.shared, q.isSharedShort = block{}, false // an unused shared value would be a gap
	demand := q.buildRequest()
	update := &allocation{sequence: demand.sequence, request: blockRequest{
		neededCount: demand.neededCount, surplusCount: demand.surplusCount, isDirect: true, now: time.Now(),
	}}
	c.mutex.Unlock()
	err := c.owner.commitAllocation(context.Background(), update)
	c.mutex.Lock()
	switch {
	case errors.Is(err, errWrongAllocationPath): // the sequence has cycled
		go c.waitForReservation(q)
		return
	case errors.Is(err, errDefinitionLocked):
		q.completeWaiters(q.sentCount, err)
	case err != nil:
		q.completeWaiters(len(q.waiters), err)
	default:
		q.distributeGrant(valueGrant{first: update.allocated.first, count: update.allocated.count}, 0)
	}
	c.continueQueue(q, false)
}

// returnDirectly is returnValues near the end of a sequence. Its commit is the log write that must precede a return. A failure only leaves a gap.
func (s *Sequences) returnDirectly(ctx context.Context, taken *statementValues) {
	values, increment := taken.values, taken.sequence.Increment
	if values.usedCount == 0 { // nextval failed after its allocation, and the earlier state of the counter is unknown
		return
	}
	last := catalog.SequenceState{Value: values.getValue(values.usedCount-1, increment), IsCalled: true}
	_, _, _ = s.rewindCounter(ctx, taken.sequence, last, values.getValue(values.count-1, increment))
}
