package participant

import (
	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/txn/escrow"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// maxDeltaBytes bounds the keys and values that a participant changes by deltas, because those are always in its log record. Its
// further updates lock their rows, and can commit by reference to files.
const maxDeltaBytes = maxLoggedBytes / 2

// addDelta decides a conditional change by escrow, or waits until a pending transaction has ended.
func (p *participant) addDelta(op *request, result *wire.Result) blocker {
	if p.mustWaitForFlush() {
		return blocker{isStall: true}
	}
	key := op.Keys[0]
	owned, next := p.findOwned(key, result)
	if owned == nil {
		return next
	}
	entry := p.shard.locks.Find(key)
	lockRequest := locktable.Request{Mode: locktable.Escrow, RankLimit: p.rankLimit, Origin: locktable.Explicit, Preempts: op.preempts}
	for _, delta := range op.ColumnDeltas {
		lockRequest.Columns |= row.GetMask(delta.Column)
	}
	switch {
	case p.mustYieldToRelease(key):
		return blocker{isStall: true}
	case entry.IsBlocked(&p.owner, lockRequest):
		return blocker{entry: entry, request: lockRequest}
	case p.needsCentralToLock(entry, lockRequest):
		return blocker{needsCentral: true}
	case entry.GetExclusiveOwner() == &p.owner, p.spill.findBound(key) != nil, p.deltaBytes > maxDeltaBytes && p.owner.FindLock(entry).GetWrite() == nil:
		return finishAdd(result, kv.NeedsLock)
	}
	if next := p.findSpilledLock(key); !next.isZero() {
		return next
	}
	usedColumns := lockRequest.Columns | kv.GetConstraintColumns(op.SumConstraints)
	stored, ok := owned.Get(p.startRead(usedColumns|row.Existence), key)
	if !ok {
		return blocker{isMiss: true}
	}
	if entry.ApplyBase(stored) == nil {
		p.protectExistence(op, owned, entry, key, true)
		p.acceptLatestRead(owned, result)
		return finishAdd(result, kv.NotMatched)
	}
	var buffer [8]escrow.Reservation
	decision, reservations := entry.DecideDeltas(&p.owner, stored, op.ColumnDeltas, buffer[:0], op.SumConstraints...)
	write := locktable.Write{Columns: lockRequest.Columns, Position: op.Position, Kind: lsm.Delta}
	switch {
	case decision == escrow.Unsupported, decision == escrow.Undecided && p.mustNotWaitForOutcomes():
		return finishAdd(result, kv.NeedsLock)
	case decision == escrow.Undecided:
		lockRequest.Columns = usedColumns | entry.GetLinkedColumns(usedColumns)
		return blocker{entry: entry, request: lockRequest}
	case decision == escrow.Applied:
		if next := p.findBlockingReader(entry, key, &write); !next.isZero() {
			return next
		}
	}
	lock := p.grantLock(entry, key, lockRequest)
	lock.Reserve(stored, reservations)
	p.acceptLatestRead(owned, result)
	if decision == escrow.NotMatched {
		return finishAdd(result, kv.NotMatched)
	}
	write.Value = p.encodeDeltas(op.ColumnDeltas, lock.GetWrite())
	if previous := lock.GetWrite(); previous == nil {
		p.deltaBytes += len(key) + len(write.Value)
	} else {
		p.deltaBytes += max(len(write.Value)-len(previous.Value), 0)
	}
	p.pushWrite(lock, write)
	return finishAdd(result, kv.Applied)
}

// encodeDeltas returns the sum of deltas and previous, which may be nil.
func (p *participant) encodeDeltas(deltas []kv.Delta, previous *locktable.Write) []byte {
	var buffer [32]byte
	encoded := buffer[:0]
	for _, delta := range deltas {
		encoded = row.AppendInteger(encoded, delta.Column, delta.Amount)
	}
	if previous != nil {
		encoded = row.AppendSum(nil, previous.Value, encoded)
	}
	return p.retainBytes(encoded)
}

func finishAdd(result *wire.Result, outcome kv.AddResult) blocker {
	result.Count = int64(outcome)
	result.DoneCount = 1
	return blocker{}
}
