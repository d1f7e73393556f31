package txn

import (
	"cmp"
	"context"

	"spate/internal/kv"
)

const (
	// maxSpeculativeCount bounds the operations in flight, and maxSpeculativeKeys the size of each, so that
	// a failure wastes little work.
	maxSpeculativeCount = 16
	maxSpeculativeKeys  = 64
)

// speculation holds the operations that were sent to other nodes without waiting. Those for one node leave in
// one packet, so a transaction that inserts several rows there pays one round trip instead of one per statement.
type speculation struct {
	isAllowed, isDisabled bool
	sent                  []*speculativeOperation
}

type speculativeOperation struct {
	remote *remote
	result Result
	done   chan error
}

var _ kv.Speculator = (*Txn)(nil)

var errSpeculation = &kv.RetryError{Cause: kv.Conflict, Detail: "an operation on another node did not have its expected result"}

// Speculate implements kv.Speculator.
func (t *Txn) Speculate(isAllowed bool) {
	t.speculation.isAllowed = isAllowed && t.options.Priority == 0
}

// sendSpeculatively sends op to node and fills in its expected result, or returns false.
func (t *Txn) sendSpeculatively(ctx context.Context, node uint64, op *request, expected *Result) bool {
	s := &t.speculation
	if !s.isAllowed || s.isDisabled || len(s.sent) >= maxSpeculativeCount || op.expectedCount == 0 || op.expectedCount > maxSpeculativeKeys ||
		t.isFinished || cmp.Or(t.failure, t.conflict) != nil {
		return false
	}
	r := t.findRemote(ctx, node, op)
	if r == nil {
		return false
	}
	t.fillHeader(op)
	sent := &speculativeOperation{remote: r, done: make(chan error, 1)}
	r.conn.Go(methodOperate, op.Operation, &sent.result, func(err error) { sent.done <- err })
	s.sent, expected.DoneCount = append(s.sent, sent), uint32(op.expectedCount)
	for range op.Keys {
		expected.Values = append(expected.Values, []byte{})
	}
	return true
}

// settle waits for the speculative operations, and dooms the transaction unless each had its expected result.
func (t *Txn) settle(ctx context.Context) error {
	sent := t.speculation.sent
	if len(sent) == 0 {
		return nil
	}
	t.speculation.sent = nil
	defer t.calledNode.Store(0)
	advanceTo := t.snapshot
	for _, operation := range sent {
		t.calledNode.Store(operation.remote.node)
		var err error
		select {
		case err = <-operation.done:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			t.failure = errNodeLost
			return cmp.Or(context.Cause(ctx), t.failure)
		}
		result := &operation.result
		t.recordReply(operation.remote, true, result)
		t.addStatistics(result)
		if advanceTo = max(advanceTo, result.AdvanceTo); result.Status != Result_OK || len(result.Absent) > 0 {
			t.engine.Statistics.FailedSpeculations.Add(1)
			t.conflict, t.located = errSpeculation, nil
			if result.Hint != nil {
				t.engine.Cluster.Learn(result.Hint)
			}
		}
	}
	if t.conflict != nil {
		return t.conflict
	}
	return t.advance(ctx, advanceTo)
}
