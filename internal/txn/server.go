package txn

import (
	"bytes"
	"errors"
	"slices"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/kv"
	"spate/internal/row"
	"spate/internal/rpc"
	"spate/internal/vote"
	"spate/internal/wal"
)

// Register adds the handlers through which other nodes reach this node's participants.
func (e *Engine) Register(handlers *rpc.Handlers) {
	rpc.HandleInline(handlers, methodOperate, e.handleOperation)
	rpc.HandleInline(handlers, methodOutcome, e.handleOutcome)
	rpc.HandleInline(handlers, methodProbe, e.handleProbe)
	rpc.HandleInline(handlers, methodDeclareWaiters, e.handleWaitDeclaration)
	rpc.HandleInline(handlers, vote.MethodQuery, e.handleVoteQuery)
	rpc.HandleInline(handlers, methodBorrow, e.handleBorrow)
	rpc.HandleInline(handlers, vote.MethodRevoke, e.handleRevocation)
}

var errInvalidOperation = errors.New("invalid transaction operation")

// encode completes the Operation of r for the wire.
func (r *request) encode() {
	r.Conditions, r.Deltas = nil, nil
	for _, condition := range r.conditions {
		operand := condition.Operand
		r.Conditions = append(r.Conditions, &Condition{Column: operand.Column, Accepted: uint32(condition.Accepted), Integer: operand.Integer, Bytes: operand.Bytes})
	}
	for _, delta := range r.deltas {
		r.Deltas = append(r.Deltas, &Delta{
			Column: delta.Column, Amount: delta.Amount, ConditionMin: delta.Condition.Min, ConditionMax: delta.Condition.Max,
			BoundsMin: delta.Bounds.Min, BoundsMax: delta.Bounds.Max,
		})
	}
}

func isValidSpan(span keys.Span) bool {
	return len(span.Start) >= keys.PrefixLength && len(span.End) >= keys.PrefixLength &&
		keys.GetIndex(span.Start) == keys.GetIndex(span.End) && bytes.Compare(span.Start, span.End) < 0
}

func isValidOperation(op *Operation, node uint64) bool {
	switch {
	case op.Kind < 0 || op.Kind > Operation_PREPARE || op.Mode > uint32(kv.Unlocked) || max(op.Snapshot, op.Target) >= hlc.Max,
		slices.ContainsFunc(op.Keys, func(key []byte) bool { return len(key) < keys.PrefixLength }),
		op.Kind == Operation_ADD && len(op.Keys) != 1,
		op.Kind == Operation_SCAN && !isValidSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}),
		op.Kind == Operation_PREPARE && !slices.Contains(op.Participants, node):
		return false
	}
	return true
}

func decodeRequest(op *Operation, node uint64) (*request, error) {
	if !isValidOperation(op, node) {
		return nil, errInvalidOperation
	}
	decoded := &request{Operation: op, preceding: make([]precedingOperation, len(op.Preceding))}
	for index, buffered := range op.Preceding {
		if buffered.Kind != Operation_GET && buffered.Kind != Operation_WRITE || !isValidOperation(buffered, node) || buffered.MayTakeOver {
			return nil, errInvalidOperation
		}
		decoded.preceding[index].Operation = buffered
	}
	for _, condition := range op.Conditions {
		decoded.conditions = append(decoded.conditions, row.Condition{
			Operand: row.Field{Column: condition.Column, Integer: condition.Integer, Bytes: condition.Bytes}, Accepted: row.Ordering(condition.Accepted),
		})
	}
	for _, delta := range op.Deltas {
		decoded.deltas = append(decoded.deltas, kv.Delta{
			Column: delta.Column, Amount: delta.Amount,
			Condition: kv.Interval{Min: delta.ConditionMin, Max: delta.ConditionMax}, Bounds: kv.Interval{Min: delta.BoundsMin, Max: delta.BoundsMax},
		})
	}
	return decoded, nil
}

// remoteOperation is an operation from a coordinator on another node.
type remoteOperation struct {
	call   rpc.Request
	op     *request
	result *Result
}

// handleOperation runs on the connection's reader, and starts a goroutine only if the operation must wait.
func (e *Engine) handleOperation(call rpc.Request, operation *Operation) {
	op, err := decodeRequest(operation, e.Node)
	if err != nil {
		call.Fail(err)
		return
	}
	id, next := vote.TransactionID{Coordinator: op.Coordinator, Start: op.Start}, remoteOperation{call, op, &Result{}}
	e.mu.Lock()
	defer e.mu.Unlock()
	p := e.distributed[id]
	if p == nil && op.IsFirst && op.Kind == Operation_PREPARE && op.Start <= e.refusedThrough {
		next.result.fail(errSpeculation)
		call.Reply(next.result)
		return
	} else if p == nil && op.IsFirst {
		p = &participant{engine: e, id: id, priority: op.Priority, conn: call.Conn}
		e.distributed[id] = p
		e.Clock.Observe(op.Snapshot)
		p.start()
	}
	switch {
	case p == nil:
		next.result.fail(errEnded)
		call.Reply(next.result)
	case p.conn != call.Conn || p.proposal != 0 || p.isRunning:
		call.Fail(errInvalidOperation)
	default:
		if p.beginOperation(op); p.stepPreceding(op, next.result) == (blocker{}) {
			p.reply(next)
		} else {
			go p.completeOperation(next)
		}
	}
}

// completeOperation runs the rest of an operation that must wait.
func (p *participant) completeOperation(current remoteOperation) {
	p.engine.mu.Lock()
	defer p.engine.mu.Unlock()
	if err := p.runOperation(current.call.Conn.Context(), current.op, current.result); err != nil {
		current.result.Status, current.result.Detail = Result_FAILED, err.Error()
	}
	p.reply(current)
}

func (p *participant) reply(finished remoteOperation) {
	e, call, op, result := p.engine, finished.call, finished.op, finished.result
	p.finishOperation(result)
	barrier, isPrepare := p.getBarrier(), op.Kind == Operation_PREPARE
	if isPrepare && result.Status != Result_OK {
		e.Statistics.RefusedPrepares.Add(1)
		p.end(errEnded)
	}
	if op.Kind == Operation_GET {
		for index, value := range result.Values {
			if value == nil {
				result.Absent = append(result.Absent, uint32(index))
			}
		}
	}
	if !isPrepare {
		result.Timestamp = e.Clock.Now()
	}
	switch {
	case result.Status == Result_OK && isPrepare:
		p.notifyVote(func(timestamp hlc.Timestamp) {
			if result.Timestamp = timestamp; timestamp == 0 {
				result.fail(p.failure)
				call.Reply(result)
			} else {
				e.replyWhenDurable(call, wal.Barrier{Stamp: p.proposal}, result)
			}
		})
	case result.Status == Result_OK && op.Kind == Operation_CONFIRM:
		e.replyWhenDurable(call, barrier, result)
	default:
		result.IsConfirmed = e.Log.IsSatisfied(barrier)
		call.Reply(result)
	}
}

func (e *Engine) handleOutcome(call rpc.Request, outcome *Outcome) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if p := e.distributed[vote.TransactionID{Coordinator: outcome.Coordinator, Start: outcome.Start}]; p != nil && p.conn == call.Conn {
		p.decide(outcome.CommitTimestamp, errEnded)
	}
}
