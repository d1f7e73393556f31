package participant

import (
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// protectBatch makes the batch that was just read from owned valid in the scan's mode.
func (s *scanner) protectBatch(owned *nodestate.Owned) blocker {
	p := s.p
	switch s.mode {
	case snapshotScan:
		return s.acceptSnapshotBatch(owned)
	case latestScan:
		return s.acceptLatestBatch(owned)
	case lockingScan:
		// The lock comes first, so that no further writer can prepare while this one waits.
		if next := s.lockRange(); !next.isZero() {
			return next
		}
		return s.acceptLatestBatch(owned)
	case claimingScan:
		if p.mustYieldRangeToRelease(s.read.Span) {
			return blocker{isStall: true}
		}
		if next := p.acceptSkippingRead(s.op, owned, s.read, s.result); !next.isZero() || s.result.Status != wire.Result_OK {
			return next
		}
		for _, key := range s.result.Keys {
			if p.findSpilledLock(key).isZero() {
				p.grantLock(p.shard.locks.Find(key), key, claimRequest)
			}
		}
	case unlockedScan:
		return p.acceptSkippingRead(s.op, owned, s.read, s.result)
	}
	return blocker{}
}

func (s *scanner) acceptSnapshotBatch(owned *nodestate.Owned) blocker {
	p := s.p
	writer := p.findPreparedWriter(&s.read, max(p.read.Snapshot, p.read.ObservedTimestamp))
	switch {
	case writer != nil && p.mustNotWaitForOutcomes():
		p.readsLatest = true
		return p.scanBatch(s.op, s.result)
	case writer != nil:
		return blocker{other: writer}
	case p.acceptSnapshotRead(owned, s.result):
		p.trackRead(owned, p.newTrackedRead(s.op, s.read, false))
	}
	return blocker{}
}

func (s *scanner) acceptLatestBatch(owned *nodestate.Owned) blocker {
	p := s.p
	writer := p.engine.findPreparedSpill(&s.read, hlc.Max)
	if !s.includesPreparedWrites() {
		writer = p.findPreparedWriter(&s.read, hlc.Max)
	}
	// In a queue, the last rows belong to the latest members of a chain, which imply the others.
	for _, prepared := range slices.Backward(s.preparedRows) {
		if writer == nil && s.read.Span.Contains(prepared.key) {
			writer = p.dependOnWriters(prepared.entry, s.read.Columns)
		}
	}
	if writer != nil {
		return blocker{other: writer}
	}
	p.acceptLatestRead(owned, s.result)
	if p.chooseLockOrigin(s.op).IsImplicit() {
		p.trackRead(owned, p.newTrackedRead(s.op, s.read, true))
	}
	return blocker{}
}

func (s *scanner) lockRange() blocker {
	p, locks := s.p, s.p.engine.locks
	if p.mustYieldRangeToRelease(s.read.Span) {
		return blocker{isStall: true}
	}
	lock := locktable.Range{Read: s.read, Mode: locktable.SharedRange, Origin: p.chooseLockOrigin(s.op)}
	if s.op.ImplicitLock == wire.Operation_UPDATE_LOCK {
		lock.Mode = locktable.UpdateRange
	}
	if other := locks.FindRangeBlocker(&p.owner, &lock); other != nil {
		locks.EnqueueRange(&p.owner, lock)
		return blocker{other: getParticipant(other), isRangeWait: true}
	}
	lock.Span = p.retainSpan(lock.Span)
	locks.GrantRange(&p.owner, lock)
	return blocker{}
}
