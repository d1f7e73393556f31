package txn

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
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
	operations []*Operation
}

// precedingOperation is a buffered operation at its participant.
type precedingOperation struct {
	request
	result Result
}

var errSpeculation = &kv.RetryError{Cause: kv.Conflict, Detail: "an operation on another node did not have its expected result", Reason: kv.FailedSpeculation}

var errMisroutedSpeculation = &kv.RetryError{Cause: kv.Conflict, Detail: "a partition moved before a buffered operation reached it", Reason: kv.NewOwner}

// Speculate implements kv.Txn.
func (t *Txn) Speculate(isAllowed bool) {
	t.speculation.isAllowed = isAllowed && (t.options.Priority == 0 || t.options.MaySpeculate) && t.engine.Switches.IsEnabled(tuning.Speculation)
}

func (t *Txn) maySpeculate() bool {
	return t.speculation.isAllowed && !t.speculation.isDisabled && !t.isFinished && t.failure == nil && t.conflict == nil
}

func (s *speculation) findNode(node uint64) int {
	return slices.IndexFunc(s.buffered, func(buffered bufferedOperations) bool { return buffered.node == node })
}

func (s *speculation) hasBufferedRead(key []byte) bool {
	for _, buffered := range s.buffered {
		for _, op := range buffered.operations {
			if slices.ContainsFunc(op.Keys, func(other []byte) bool { return bytes.Equal(other, key) }) {
				return true
			}
		}
	}
	return false
}

// bufferOperation keeps op for the next request to node and fills in its expected result, or returns false.
func (t *Txn) bufferOperation(node uint64, op *request, expected *Result) bool {
	if op.expectedCount == 0 || op.expectedCount > maxSpeculativeKeys || !t.maySpeculate() {
		return false
	}
	kept := &Operation{Kind: op.Kind, Mode: op.Mode, Wait: op.Wait, Columns: op.Columns, Before: op.Before, Writes: op.Writes}
	if !t.addBuffered(node, kept) {
		return false
	}
	if op.Kind == Operation_ADD {
		op.encode()
		kept.Deltas = op.Deltas
		expected.Count = int64(kv.Applied)
	}
	for _, key := range op.Keys {
		kept.Keys = append(kept.Keys, bytes.Clone(key))
		expected.Values = append(expected.Values, []byte{})
	}
	expected.DoneCount = uint32(op.expectedCount)
	return true
}

// addBuffered retains op for the next request to node, or returns false.
func (t *Txn) addBuffered(node uint64, op *Operation) bool {
	s := &t.speculation
	index := s.findNode(node)
	if index < 0 {
		if !t.engine.isVoteExpected(node) {
			return false
		}
		index = len(s.buffered)
		s.buffered = append(s.buffered, bufferedOperations{node: node})
	} else if len(s.buffered[index].operations) >= t.engine.Switches.GetThreshold(tuning.SpeculativeOperations, maxSpeculativeCount) {
		return false
	}
	if s.bufferedSince == 0 {
		s.bufferedSince = t.engine.Clock.Now()
	}
	op.Position = t.position
	s.buffered[index].operations = append(s.buffered[index].operations, op)
	return true
}

// isVoteExpected reports whether a prepare, which cannot time out (I9), may be the first message to node. If node has
// stopped, a running controller seals it, and its log then supplies the vote. Otherwise node itself must have been heard.
func (e *Engine) isVoteExpected(node uint64) bool {
	peer, err := e.Cluster.GetView().FindLivePeer(node)
	if err != nil || e.hasOutage(node) {
		return false
	}
	isSupervised := e.Cluster.GetControllerSilence() < unavailableTimeout
	conn := e.Pool.FindConn(peer)
	if conn == nil {
		return isSupervised
	}
	return !conn.IsSilent() && (isSupervised || conn.HasReceivedWithin(unavailableTimeout))
}

// takeBuffered removes and returns the operations for node.
func (s *speculation) takeBuffered(node uint64) (operations []*Operation) {
	if index := s.findNode(node); index >= 0 {
		operations = s.buffered[index].operations
		s.buffered = slices.Delete(s.buffered, index, index+1)
	}
	return operations
}

// dropSince forgets the operations made since savepoint.
func (s *speculation) dropSince(savepoint uint32) {
	for index := range s.buffered {
		buffered := &s.buffered[index]
		buffered.operations = slices.DeleteFunc(buffered.operations, func(op *Operation) bool { return op.Position >= savepoint })
	}
	s.buffered = slices.DeleteFunc(s.buffered, func(buffered bufferedOperations) bool { return len(buffered.operations) == 0 })
}

// addBufferedRemotes makes the node of each buffered operation a participant.
func (t *Txn) addBufferedRemotes(ctx context.Context) error {
	if err := cmp.Or(t.failure, t.conflict); err != nil {
		return err
	}
	for _, buffered := range t.speculation.buffered {
		r := t.findRemote(ctx, buffered.node)
		if r == nil {
			t.conflict = errSpeculation
			t.located = nil
			return cmp.Or(context.Cause(ctx), t.conflict)
		}
		if err := t.acquireCredit(ctx, r); err != nil {
			return err
		}
	}
	return nil
}

// flushBufferedOperations runs the buffered operations, on all their nodes at once, and dooms the transaction unless each has
// its expected result.
func (t *Txn) flushBufferedOperations(ctx context.Context) error {
	if len(t.speculation.buffered) == 0 {
		return nil
	} else if t.isFinished {
		return errFinished
	} else if err := t.addBufferedRemotes(ctx); err != nil {
		return err
	}
	var calls []*nodeCall
	for _, r := range t.remotes {
		if buffered := t.speculation.takeBuffered(r.node); buffered != nil {
			calls = append(calls, &nodeCall{node: r.node, op: request{Operation: &Operation{Kind: Operation_JOIN, Preceding: buffered}}})
			r.hasServed = true
			r.needsConfirm = true
		}
	}
	err := t.callAll(ctx, calls)
	advanceTo := t.snapshot
	for _, call := range calls {
		if t.failure != nil {
			return err // replies may be missing
		}
		advanceTo = max(advanceTo, call.result.AdvanceTo)
		switch call.result.Status {
		case Result_OK:
		case Result_CANCELLED:
			t.requireRollback(call.op.Preceding)
		case Result_RETRY:
			t.conflict = t.convertStatus(&call.result)
		default:
			t.conflict = errSpeculation
		}
	}
	return cmp.Or(err, t.conflict, t.advanceSnapshot(ctx, advanceTo))
}

// stepPreceding runs the buffered operations that op carries. With a prepare they wait for no transaction and no
// release, because the coordinator is prepared already.
func (p *participant) stepPreceding(op *request, result *Result) blocker {
	if result.Status != Result_OK { // waitFor has ended the operation
		return blocker{}
	}
	if next := p.waitForPredecessor(op); !next.isZero() {
		return next
	}
	for ; len(op.preceding) > 0 && result.Status == Result_OK; op.preceding = op.preceding[1:] {
		current := &op.preceding[0]
		next := p.runStep(&current.request, &current.result)
		if !next.isZero() && (op.Kind != Operation_PREPARE || p.isLatchOnly || next.isMiss || next.isSpill) {
			return next
		}
		result.PartitionCount += current.result.PartitionCount
		result.AdvanceTo = max(result.AdvanceTo, current.result.AdvanceTo)
		// While a partition was elsewhere, a read there may have missed the buffered write.
		hasMovedPartition := p.lastAcquiredAt > op.BufferedSince
		if !next.isZero() || hasMovedPartition || !current.hasExpectedResult() {
			p.engine.Statistics.FailedSpeculations.Add(1)
			result.Hint = current.result.Hint
			if current.result.Status == Result_RETRY {
				return result.failOnKey(current.result.getRetryError(), current.result.ConflictKey, current.result.ConflictColumns)
			}
			if current.result.Status == Result_NOT_OWNER || hasMovedPartition {
				return result.fail(errMisroutedSpeculation)
			}
			return result.fail(errSpeculation)
		}
	}
	return p.runStep(op, result)
}

func (o *precedingOperation) hasExpectedResult() bool {
	if len(o.ExpectedResult) > 0 {
		return o.result.Status == Result_OK && bytes.Equal(encodeReadResult(&o.request, &o.result), o.ExpectedResult)
	}
	return o.result.Status == Result_OK && !slices.ContainsFunc(o.result.Values, isAbsent) &&
		(o.Kind != Operation_ADD || kv.AddResult(o.result.Count) == kv.Applied)
}

func isAbsent(value []byte) bool { return value == nil }

// getRunning returns the operation that r is running: a buffered one that it carries, or itself.
func (r *request) getRunning() *request {
	if len(r.preceding) > 0 {
		return &r.preceding[0].request
	}
	return r
}
