package table

import (
	"context"
	"sync/atomic"
	"time"

	"spate/internal/sql/catalog"
)

// A statement's unused values go back to the allocator only after a log write of its node. A memory snapshot of the node could
// otherwise continue the statement differently, and commit values that another node has received meanwhile.

// returnSlotDelay lets the commit of the statement supply that log write. One that started earlier would delay the commit's.
const returnSlotDelay = 10 * time.Millisecond

// pendingReturn holds values that wait for the log write. Whoever sets isClaimed owns them, and calls endReturn.
type pendingReturn struct {
	values    block
	isClaimed atomic.Bool
	done      chan struct{}
}

// returnValues gives the allocator the values that a statement has not used. It waits only near the end of the sequence, where a
// gap could exhaust it.
func (s *Sequences) returnValues(ctx context.Context, taken *statementValues) {
	if taken.values.isEmpty() {
		return
	} else if isNearEnd(taken.sequence, taken.values.first) {
		s.returnDirectly(ctx, taken)
		return
	}
	pending, counterID := &pendingReturn{values: taken.values, done: make(chan struct{})}, taken.sequence.CounterID
	last := pending.values.getValue(pending.values.count-1, taken.sequence.Increment)
	s.pendingReturns.Store(counterID, pending)
	waitForFence := s.db.PrepareSnapshotFence()
	time.AfterFunc(returnSlotDelay, func() {
		err := waitForFence()
		if pending.isClaimed.Swap(true) {
			return
		} else if err == nil {
			_, _ = s.db.CallOwner(context.Background(), allocatorKey, []int64{returnOperation, counterID, last, pending.values.countUnused()})
		}
		s.endReturn(counterID, pending)
	})
}

// reclaimValues takes over the values of this node's pending return, if the allocator has handed out none after them.
func (s *Sequences) reclaimValues(ctx context.Context, sequence *catalog.Sequence) block {
	pending := s.findPendingReturn(sequence.CounterID)
	if pending == nil {
		return block{}
	} else if pending.isClaimed.Swap(true) {
		s.waitForReturn(ctx, sequence.CounterID)
		return block{}
	}
	s.endReturn(sequence.CounterID, pending)
	var state catalog.SequenceState
	err := s.readAllocatorState(ctx, sequence, &state)
	if err != nil || state != (catalog.SequenceState{Value: pending.values.getValue(pending.values.count-1, sequence.Increment), IsCalled: true}) {
		return block{}
	}
	return pending.values
}

func (s *Sequences) endReturn(counterID int64, pending *pendingReturn) {
	s.pendingReturns.CompareAndDelete(counterID, pending)
	close(pending.done)
}

func (s *Sequences) findPendingReturn(counterID int64) *pendingReturn {
	stored, _ := s.pendingReturns.Load(counterID)
	pending, _ := stored.(*pendingReturn)
	return pending
}

// waitForReturn waits until the allocator has received this node's pending return for a counter, or ctx ends.
func (s *Sequences) waitForReturn(ctx context.Context, counterID int64) {
	if pending := s.findPendingReturn(counterID); pending != nil {
		select {
		case <-pending.done:
		case <-ctx.Done():
		}
	}
}
