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
	rpc.HandleInline(handlers, vote.MethodQuery, e.handleVoteQuery)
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

func decodeRequest(op *Operation, node uint64) (*request, error) {
	switch {
	case op.Kind < 0 || op.Kind > Operation_PREPARE || op.Mode > uint32(kv.Unlocked) || max(op.Snapshot, op.Target) >= hlc.Max,
		slices.ContainsFunc(op.Keys, func(key []byte) bool { return len(key) < keys.PrefixLength }),
		op.Kind == Operation_ADD && len(op.Keys) != 1,
		op.Kind == Operation_SCAN && !isValidSpan(keys.Span{Start: op.SpanStart, End: op.SpanEnd}),
		op.Kind == Operation_PREPARE && (op.IsFirst || !slices.Contains(op.Participants, node)):
		return nil, errInvalidOperation
	}
	decoded := &request{Operation: op}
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

// handleOperation runs on the connection's reader, and starts a goroutine only if the operation must wait.
func (e *Engine) handleOperation(call rpc.Request, operation *Operation) {
	op, err := decodeRequest(operation, e.Node)
	if err != nil {
		call.Fail(err)
		return
	}
	id, result := vote.TransactionID{Coordinator: op.Coordinator, Start: op.Start}, &Result{}
	e.mu.Lock()
	p := e.distributed[id]
	if p == nil && op.IsFirst {
		p = &participant{engine: e, id: id, priority: op.Priority, conn: call.Conn}
		e.distributed[id] = p
		e.Clock.Observe(op.Snapshot)
		p.start()
	}
	switch {
	case p == nil:
		e.mu.Unlock()
		result.fail(errEnded)
		call.Reply(result)
	case p.conn != call.Conn || p.isRunning || p.proposal != 0:
		e.mu.Unlock()
		call.Fail(errInvalidOperation)
	default:
		if p.beginOperation(op); p.step(op, result) == (blocker{}) {
			p.replyAndUnlock(call, op, result)
			return
		}
		e.mu.Unlock()
		go func() {
			e.mu.Lock()
			if err := p.runOperation(call.Conn.Context(), op, result); err != nil {
				result.Status, result.Detail = Result_FAILED, err.Error()
			}
			p.replyAndUnlock(call, op, result)
		}()
	}
}

func (p *participant) replyAndUnlock(call rpc.Request, op *request, result *Result) {
	e := p.engine
	p.finishOperation(result)
	barrier, isPrepare := p.getBarrier(), op.Kind == Operation_PREPARE
	if isPrepare && result.Status != Result_OK {
		e.Statistics.RefusedPrepares.Add(1)
		p.end(errEnded)
	}
	e.mu.Unlock()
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
		e.replyWhenDurable(call, wal.Barrier{Stamp: result.Timestamp}, result)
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
