package participant

import (
	"bytes"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// orderOperation makes op, which has just arrived for p, wait for the previous ordered prepare of its coordinator. Otherwise
// the scheduler could run it before the writes that it has predicted. It requires the central mutex.
func (p *participant) orderOperation(op *request) {
	if !op.IsOrdered {
		return
	}
	e := p.engine
	op.predecessor = e.distributed[vote.TransactionID{Coordinator: op.Coordinator, Start: e.lastOrderedStarts[op.Coordinator]}]
	if op.Kind == wire.Operation_PREPARE {
		e.lastOrderedStarts[op.Coordinator] = op.Start
	}
}

// waitForPredecessor may run latch-only. A prepare waits only for admission and storage, so the wait cannot be part of a deadlock.
func (p *participant) waitForPredecessor(op *request) blocker {
	switch {
	case op.predecessor == nil:
	case p.isLatchOnly:
		return blocker{needsCentral: true}
	case op.predecessor.isOpen() && p.isOpen():
		return blocker{other: op.predecessor}
	}
	op.predecessor = nil
	return blocker{}
}

// precedingOperation is a buffered operation at its participant.
type precedingOperation struct {
	request
	result wire.Result
}

var errMisroutedSpeculation = &kv.RetryError{Cause: kv.Conflict, Detail: "a partition moved before a buffered operation reached it", Reason: kv.NewOwner}

// stepPreceding runs the buffered operations that op carries. With a prepare they wait for no transaction and no
// release, because the coordinator is prepared already.
func (p *participant) stepPreceding(op *request, result *wire.Result) blocker {
	if result.Status != wire.Result_OK { // waitFor has ended the operation
		return blocker{}
	}
	if next := p.waitForPredecessor(op); !next.isZero() {
		return next
	}
	for ; len(op.preceding) > 0 && result.Status == wire.Result_OK; op.preceding = op.preceding[1:] {
		current := &op.preceding[0]
		next := p.runStep(&current.request, &current.result)
		if next.isMiss {
			p.collectBufferedMisses(op, result)
		}
		if !next.isZero() && (op.Kind != wire.Operation_PREPARE || p.isLatchOnly || next.isMiss || next.isSpill) {
			return next
		}
		result.PartitionCount += current.result.PartitionCount
		result.AdvanceTo = max(result.AdvanceTo, current.result.AdvanceTo)
		// While a partition was elsewhere, a read there may have missed the buffered write.
		hasMovedPartition := p.lastAcquiredAt > op.BufferedSince
		if !next.isZero() || hasMovedPartition || !current.hasExpectedResult() || current.followsDeletion(op.Start) {
			p.engine.Statistics.FailedSpeculations.Add(1)
			result.Hint = current.result.Hint
			if current.result.Status == wire.Result_RETRY {
				return failOnKey(result, current.result.GetRetryError(), current.result.ConflictKey, current.result.ConflictColumns)
			}
			if current.result.Status == wire.Result_NOT_OWNER || hasMovedPartition {
				return failOperation(result, errMisroutedSpeculation)
			}
			return failOperation(result, wire.ErrSpeculation)
		}
	}
	return p.runStep(op, result)
}

func (o *precedingOperation) hasExpectedResult() bool {
	if len(o.ExpectedResult) > 0 {
		return o.result.Status == wire.Result_OK && bytes.Equal(o.EncodeReadResult(&o.result), o.ExpectedResult)
	}
	return o.result.Status == wire.Result_OK && !slices.ContainsFunc(o.result.Values, isAbsent) &&
		(o.Kind != wire.Operation_ADD || kv.AddResult(o.result.Count) == kv.Applied)
}

// followsDeletion reports whether o has inserted a key that another transaction has deleted since start. The coordinator may have
// taken a sequence value meanwhile, which would precede those of that holder.
func (o *precedingOperation) followsDeletion(start hlc.Timestamp) bool {
	return o.Kind == wire.Operation_WRITE && (o.result.AdvanceTo > start || o.followsPreparedDeletion)
}

func isAbsent(value []byte) bool { return value == nil }

// getRunning returns the operation that r is running: a buffered one that it carries, or itself.
func (r *request) getRunning() *request {
	if len(r.preceding) > 0 {
		return &r.preceding[0].request
	}
	return r
}
