package participant

import (
	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// startRead prepares p.read for the latest versions of owned. It keeps the pinned blocks.
func (p *participant) startRead(columns row.Mask) *lsm.Read {
	read := &p.read
	read.Snapshot = hlc.Max
	read.ObservedTimestamp = 0
	read.Columns = columns
	read.Filter = nil
	read.PrecedesGets = false
	read.Uncertain = 0
	read.NewestCommit = 0
	read.NewestProposal = 0
	return read
}

// startSnapshotRead is startRead for the transaction's snapshot. The observed timestamp covers a partition that
// arrived after first contact, whose commits may have been acknowledged by its previous owner (I10).
func (p *participant) startSnapshotRead(op *request, owned *nodestate.Owned, columns row.Mask) {
	read := p.startRead(columns)
	read.Snapshot = p.snapshot
	if !op.IsDeferrable {
		read.ObservedTimestamp = max(p.observedTimestamp, owned.AcquiredAt)
	}
}

// acceptSnapshotRead reports whether p.read is valid at the snapshot; otherwise it asks for a later one.
func (p *participant) acceptSnapshotRead(owned *nodestate.Owned, result *wire.Result) bool {
	if required := max(p.read.Uncertain, owned.OldestSnapshot(), p.dependencyCommit); required > p.snapshot {
		result.Status = wire.Result_SNAPSHOT_TOO_OLD
		result.AdvanceTo = max(result.AdvanceTo, required)
		return false
	}
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	return true
}

// acceptLatestRead makes the snapshot reach the versions in p.read, which a lock now keeps the latest.
func (p *participant) acceptLatestRead(owned *nodestate.Owned, result *wire.Result) {
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	result.AdvanceTo = max(result.AdvanceTo, p.read.NewestCommit, owned.OldestSnapshot())
}

// newTrackedRead returns the record of a read that op makes now.
func (p *participant) newTrackedRead(op *request, read locktable.Read, isLatest bool) trackedRead {
	tracked := trackedRead{Read: read, position: op.Position, site: op.Site}
	if isLatest {
		tracked.lastRecord = p.engine.Clock.GetLatest() // a commit takes its timestamp under its latches
	}
	return tracked
}

func (p *participant) getRows(op *request, result *wire.Result) blocker {
	byteCount := wire.SumLengths(result.Values)
	for int(result.DoneCount) < len(op.Keys) && (op.ReplyBytes == 0 || byteCount < int(op.ReplyBytes)) {
		if kv.ReadMode(op.Mode) == kv.Exclusive && p.isLockTableFull() && !p.prepareSpill(op.Position) {
			return blocker{isSpill: true}
		}
		value, next := p.getKey(op, op.Keys[result.DoneCount], result)
		if next.isMiss {
			for _, key := range op.Keys[result.DoneCount+1:] {
				p.collectMisses(key, op.GetReadColumns()&^op.UnusedColumns, kv.ReadMode(op.Mode) != kv.Snapshot || op.ImplicitLock != wire.Operation_NO_LOCK)
			}
		}
		if !next.isZero() || result.Status != wire.Result_OK {
			return next
		}
		if len(op.RowConditions) > 0 && kv.ReadMode(op.Mode) != kv.Exclusive && !row.Matches(value, op.RowConditions) {
			value = nil
		} else if value != nil && op.GetReadColumns() == row.Existence && kv.LockScope(op.Scope) != kv.LockedRows {
			value = []byte{}
		}
		byteCount += len(value)
		result.Values = append(result.Values, value)
		result.DoneCount++
	}
	return blocker{}
}

// collectMisses adds the blocks that key lacks to p.read, so that one fetch loads those of many keys of a batch.
// columns is 0 if the row is not read.
func (p *participant) collectMisses(key []byte, columns row.Mask, isLocked bool) {
	if p.engine.Files.IsFetchFull(&p.read) {
		return
	}
	if isLocked {
		p.findSpilledLock(key)
	}
	if owned := p.findPartition(keys.GetRoute(key)); owned != nil && columns != 0 {
		p.findOwnWrite(nil, key, 0)
		read := p.startRead(columns)
		if !isLocked && !p.readsLatest {
			read.Snapshot = p.snapshot
		}
		owned.Get(read, key)
	}
}

func (p *participant) getKey(op *request, key []byte, result *wire.Result) ([]byte, blocker) {
	owned, next := p.findOwned(key, result)
	if owned == nil {
		return nil, next
	}
	read := locktable.Read{Span: keys.Span{Start: key}, Columns: op.GetReadColumns()}
	target := keyRead{read, owned, p.shard.locks.Find(key)}
	if op.IsTrackingOnly {
		if op.LocksKeys {
			next = p.lockCopiedReference(op, &target, result)
		}
		if next.isZero() {
			p.trackRead(owned, trackedRead{Read: read, position: op.Before})
		}
		return nil, next
	}
	own, ok := p.findOwnWrite(target.entry, key, op.Before)
	if !ok {
		return nil, blocker{isMiss: true}
	}
	lockRequest, isLocking := p.getLockRequest(op, read.Columns)
	if isLocking && lockRequest.Origin == locktable.Implicit && p.hasPreemptedLock(&target) {
		isLocking = false // the write of the new holder waits for p
	}
	if isLocking && !own.IsComplete() {
		switch next := p.findDelayedOlderWaiter(op, target.entry, lockRequest); {
		case next.isZero():
		case next.needsCentral:
			return nil, next
		case kv.ReadMode(op.Mode) == kv.Snapshot:
			isLocking = false // validation replaces the implicit lock
		default:
			return nil, applyWaitPolicy(op, next, result)
		}
	}
	if lockRequest.Mode == locktable.Exclusive && op.LocksKeys && len(op.RowConditions) > 0 && (own != nil || p.holdsOrChangesRow(target.entry)) {
		if isMatch, next := p.matchOwnRow(op, &target, lockRequest, own, result); !isMatch {
			return nil, next
		}
	}
	var value []byte
	switch {
	case own.IsComplete() && own.Kind == lsm.Put && lockRequest.Mode == locktable.Exclusive && op.LocksKeys:
		return p.lockKeysOfOwnRow(op, &target, lockRequest, own.Value, result)
	case own.IsComplete():
	case isLocking && op.UnlockedColumns != 0:
		value, next = p.readPartlyLocked(op, &target, lockRequest, result)
	case isLocking && kv.LockScope(op.Scope) == kv.AbsentKey:
		value, next = p.lockIfAbsent(op, &target, lockRequest, result)
	case isLocking:
		value, next = p.readLocked(op, &target, lockRequest, result)
	case kv.ReadMode(op.Mode) == kv.Unlocked:
		value, next = p.readUnlocked(op, &target, own, result)
	case p.readsLatest || kv.LockScope(op.Scope) == kv.LatestRow:
		value, next = p.readLatest(op, &target, result)
	default:
		value, next = p.readSnapshot(op, &target, result)
	}
	return own.ApplyTo(value), next
}

// keyRead is the read of one key. entry may be nil.
type keyRead struct {
	locktable.Read
	owned *nodestate.Owned
	entry *locktable.Entry
}

// narrowRead returns r.Read, limited to the high columns of op. value is the row that was read.
func (r *keyRead) narrowRead(op *request, value []byte) locktable.Read {
	read := r.Read
	if len(op.HighColumns) > 0 && value != nil {
		read.SetHighColumns(op.HighColumns, op.RowConditions)
		read.Predicate.AddHighFields(read.Span.Start, value)
	}
	return read
}

func (p *participant) readSnapshot(op *request, target *keyRead, result *wire.Result) ([]byte, blocker) {
	p.startSnapshotRead(op, target.owned, target.Columns)
	read := &p.read
	if writer := p.findPreparedWriter(&target.Read, max(read.Snapshot, read.ObservedTimestamp)); writer != nil {
		if p.mustNotWaitForOutcomes() {
			p.readsLatest = true
			return p.readLatest(op, target, result)
		}
		return nil, blocker{other: writer}
	}
	stored, ok := target.owned.Get(read, target.Span.Start)
	if ok && p.acceptSnapshotRead(target.owned, result) {
		p.trackRead(target.owned, p.newTrackedRead(op, target.narrowRead(op, stored), false))
	}
	return stored, blocker{isMiss: !ok}
}

// findPreparedWriter returns a transaction that changes read, which lies in p.shard, and was prepared at or below through, or nil.
func (p *participant) findPreparedWriter(read *locktable.Read, through hlc.Timestamp) *participant {
	if writer, _ := p.shard.locks.FindPreparedWriter(read, 0, through); writer != nil {
		return getParticipant(writer)
	}
	return p.engine.findPreparedSpill(read, through)
}

// readLatest reads the row as the prepared transactions leave it, without a lock.
func (p *participant) readLatest(op *request, target *keyRead, result *wire.Result) ([]byte, blocker) {
	if writer := p.engine.findPreparedSpill(&target.Read, hlc.Max); writer != nil {
		return nil, blocker{other: writer}
	}
	stored, ok := target.owned.Get(p.startRead(target.Columns), target.Span.Start)
	if !ok {
		return nil, blocker{isMiss: true}
	}
	if writer := p.dependOnWriters(target.entry, target.Columns); writer != nil {
		return nil, blocker{other: writer}
	}
	p.acceptLatestRead(target.owned, result)
	value := target.entry.ApplyPrepared(stored, target.Columns)
	p.trackRead(target.owned, p.newTrackedRead(op, target.narrowRead(op, value), true))
	return value, blocker{}
}

// dependOnWriters makes p depend on the prepared writers of columns of entry, or returns one that it must wait for.
// A latch-only step cannot depend on any.
func (p *participant) dependOnWriters(entry *locktable.Entry, columns row.Mask) (blockingWriter *participant) {
	entry.VisitPreparedWriters(columns, func(writer *locktable.Owner) bool {
		if p.isLatchOnly || !writer.CanPrecede(p.rankLimit) {
			blockingWriter = getParticipant(writer)
			return false
		}
		return p.dependOn(writer)
	})
	return blockingWriter
}
