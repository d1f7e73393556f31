package interceptor

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

const (
	// maxSpeculativeCount bounds the operations buffered for one node, and maxSpeculativeKeys the size of each,
	// so that a failure wastes little work.
	maxSpeculativeCount = 16
	maxSpeculativeKeys  = 64
)

// speculation holds the operations for other nodes whose results the transaction has assumed. They travel with
// the next request to their node, usually the prepare, so inserting rows there costs no round trip of its own.
type speculation struct {
	isAllowed, isDisabled bool
	buffered              []bufferedOperations
	bufferedSince         hlc.Timestamp
}

// bufferedOperations is never empty.
type bufferedOperations struct {
	node       uint64
	operations []*wire.Operation
}

// AllowSpeculation is kv.Txn.Speculate. The locked rows and the predictions depend on it too.
func (c *Chain) AllowSpeculation(isAllowed bool) {
	c.speculation.isAllowed = isAllowed && c.shared.Switches.IsEnabled(tuning.Speculation)
}

// DisableSpeculation overrides every call of AllowSpeculation.
func (c *Chain) DisableSpeculation() { c.speculation.isDisabled = true }

func (c *Chain) maySpeculate() bool { return c.speculation.isAllowed && !c.speculation.isDisabled }

// MayBuffer reports whether an operation with an expected result on keyCount keys is normally buffered.
func (c *Chain) MayBuffer(keyCount int) bool {
	return c.maySpeculate() && keyCount <= maxSpeculativeKeys
}

// HasBuffered reports whether any operation is buffered.
func (c *Chain) HasBuffered() bool { return len(c.speculation.buffered) > 0 }

// HasBufferedLock reports whether a delta, or a locking read other than the check of a foreign key, is buffered. A put or delete follows
// such a read, unless it is an insert, which its participant refuses after a concurrent holder.
func (c *Chain) HasBufferedLock() bool {
	return slices.ContainsFunc(c.speculation.buffered, func(buffered bufferedOperations) bool {
		return slices.ContainsFunc(buffered.operations, func(op *wire.Operation) bool {
			return op.Kind == wire.Operation_ADD || op.Kind == wire.Operation_GET && kv.ReadMode(op.Mode) != kv.Snapshot && !op.IsReferenceCheck()
		})
	})
}

// HasBufferedFor reports whether an operation for node is buffered.
func (c *Chain) HasBufferedFor(node uint64) bool { return c.speculation.findNode(node) >= 0 }

// ListBufferedNodes yields each node for which an operation is buffered.
func (c *Chain) ListBufferedNodes(yield func(uint64) bool) {
	for _, buffered := range c.speculation.buffered {
		if !yield(buffered.node) {
			return
		}
	}
}

func (*speculation) getOptimization() tuning.Optimization { return tuning.Speculation }

func (s *speculation) findNode(node uint64) int {
	return slices.IndexFunc(s.buffered, func(buffered bufferedOperations) bool { return buffered.node == node })
}

func (s *speculation) prepareUnlock(key []byte) bool {
	for _, buffered := range s.buffered {
		for _, op := range buffered.operations {
			if slices.ContainsFunc(op.Keys, func(other []byte) bool { return bytes.Equal(other, key) }) {
				return false
			}
		}
	}
	return true
}

func (*speculation) interceptOperation(_ context.Context, c *Chain, node uint64, op *wire.Request, expected *wire.Result) (bool, error) {
	keyCount := op.ExpectedCount
	if op.Kind == wire.Operation_ADD && c.isAddExpected(op.Keys[0]) {
		keyCount = 1
	}
	if keyCount == 0 || !c.MayBuffer(keyCount) || !c.addBuffered(node, op.CloneForBuffer()) {
		return false, nil
	}
	if op.Kind == wire.Operation_ADD {
		expected.Count = int64(kv.Applied)
	}
	for range op.Keys {
		expected.Values = append(expected.Values, []byte{})
	}
	expected.DoneCount = uint32(keyCount)
	return true, nil
}

// addBuffered retains op for the next request to node, or returns false.
func (c *Chain) addBuffered(node uint64, op *wire.Operation) bool {
	s := &c.speculation
	index := s.findNode(node)
	if index < 0 {
		if !c.shared.IsVoteExpected(node) {
			return false
		}
		index = len(s.buffered)
		s.buffered = append(s.buffered, bufferedOperations{node: node})
	} else if len(s.buffered[index].operations) >= c.shared.Switches.GetThreshold(tuning.SpeculativeOperations, maxSpeculativeCount) {
		return false
	}
	if s.bufferedSince == 0 {
		s.bufferedSince = c.shared.Clock.Now()
	}
	op.Position = c.transaction.GetState().Position
	s.buffered[index].operations = append(s.buffered[index].operations, op)
	return true
}

// TakeBuffered removes and returns the operations for node.
func (c *Chain) TakeBuffered(node uint64) (operations []*wire.Operation) {
	s := &c.speculation
	if index := s.findNode(node); index >= 0 {
		operations = s.buffered[index].operations
		s.buffered = slices.Delete(s.buffered, index, index+1)
	}
	return operations
}

// DropBufferedSince forgets the operations made since savepoint.
func (c *Chain) DropBufferedSince(savepoint uint32) {
	s := &c.speculation
	for index := range s.buffered {
		buffered := &s.buffered[index]
		buffered.operations = slices.DeleteFunc(buffered.operations, func(op *wire.Operation) bool { return op.Position >= savepoint })
	}
	s.buffered = slices.DeleteFunc(s.buffered, func(buffered bufferedOperations) bool { return len(buffered.operations) == 0 })
}
