package txn

import (
	"slices"
	"time"

	"spate/internal/engine/lsm"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/txn/escrow"
	"spate/internal/txn/locktable"
)

// maxOvertakingDuration is how long other deltas may overtake one that cannot be decided.
const maxOvertakingDuration = 100 * time.Millisecond

// addDelta decides a conditional change by escrow, or waits until a pending transaction has ended.
func (p *participant) addDelta(op *request, result *Result) blocker {
	key := op.Keys[0]
	owned, next := p.findOwned(key, result)
	if owned == nil {
		return next
	}
	entry := p.shard.locks.Find(key)
	lockRequest := locktable.Request{Mode: locktable.Escrow, RankLimit: p.rankLimit, Origin: locktable.Explicit}
	for _, delta := range op.deltas {
		lockRequest.Columns |= row.GetMask(delta.Column)
	}
	switch {
	case p.mustYieldToRelease(key):
		return blocker{isStall: true}
	case entry.IsBlocked(&p.owner, lockRequest):
		return blocker{entry: entry, request: lockRequest}
	case p.needsCentralToLock(entry, lockRequest):
		return blocker{needsCentral: true}
	case entry.GetExclusiveOwner() == &p.owner, p.spill.findBound(key) != nil:
		return result.finishAdd(kv.NeedsLock)
	}
	if next := p.findSpilledLock(key); !next.isZero() {
		return next
	}
	stored, ok := p.readRow(owned, p.startRead(row.AllColumns), key)
	if !ok {
		return blocker{isMiss: true}
	}
	if entry.ApplyBase(stored) == nil {
		p.grantLock(entry, key, locktable.Request{Mode: locktable.Shared, Columns: row.Existence, Origin: locktable.Explicit})
		p.acceptLatestRead(owned, result)
		return result.finishAdd(kv.NotMatched)
	}
	var buffer [4]escrow.Reservation
	decision, reservations := entry.DecideDeltas(&p.owner, stored, op.deltas, buffer[:0])
	write := locktable.Write{Columns: lockRequest.Columns, Position: op.Position, Kind: lsm.Delta}
	switch {
	case decision == escrow.Unsupported, decision == escrow.Undecided && p.mustNotWaitForOutcomes():
		return result.finishAdd(kv.NeedsLock)
	case decision == escrow.Undecided:
		return blocker{entry: entry, request: lockRequest}
	case decision == escrow.Applied:
		if next := p.findBlockingReader(entry, key, &write); !next.isZero() {
			return next
		}
	}
	lock := p.grantLock(entry, key, lockRequest)
	lock.Reserve(reservations)
	p.acceptLatestRead(owned, result)
	if decision == escrow.NotMatched {
		return result.finishAdd(kv.NotMatched)
	}
	write.Value = p.encodeDeltas(op.deltas, lock.GetWrite())
	p.pushWrite(lock, write)
	return result.finishAdd(kv.Applied)
}

// limitOvertaking makes later deltas queue behind that of p once it has been undecided for waitDuration, because each adds a
// reservation that can keep it undecided. They continue while an older holder is idle, which would otherwise block them all.
// Older transactions are finite in number, so p does not starve.
func (p *participant) limitOvertaking(waitDuration time.Duration) {
	isOlderAndIdle := func(other *participant) bool {
		other.excludeLatchOnlySteps()
		return other.owner.Priority < p.owner.Priority && other.isIdle()
	}
	if waitDuration >= maxOvertakingDuration && !p.blocker.entry.IsBlocked(&p.owner, p.blocker.request) {
		p.engine.locks.SetOvertakingRefused(&p.owner, !slices.ContainsFunc(p.listBlockers(), isOlderAndIdle))
	}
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

func (r *Result) finishAdd(outcome kv.AddResult) blocker {
	r.Count = int64(outcome)
	r.DoneCount = 1
	return blocker{}
}
