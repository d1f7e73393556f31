package txn

import (
	"time"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
)

func getReadColumns(op *request) row.Mask {
	if op.Columns == 0 || kv.ReadMode(op.Mode) == kv.Exclusive {
		return row.AllColumns
	}
	return op.Columns | getConditionColumns(op)
}

func getConditionColumns(op *request) row.Mask {
	columns := row.Existence
	for index := range op.conditions {
		columns |= row.GetMask(op.conditions[index].Operand.Column)
	}
	return columns
}

// startRead prepares p.read for the latest versions of owned. It keeps the pinned blocks.
func (p *participant) startRead(columns row.Mask) *lsm.Read {
	read := &p.read
	read.Snapshot = hlc.Max
	read.ObservedTimestamp = 0
	read.Columns = columns
	read.Filter = nil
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
func (p *participant) acceptSnapshotRead(owned *nodestate.Owned, result *Result) bool {
	if required := max(p.read.Uncertain, owned.OldestSnapshot(), p.dependencyCommit); required > p.snapshot {
		result.Status = Result_SNAPSHOT_TOO_OLD
		result.AdvanceTo = max(result.AdvanceTo, required)
		return false
	}
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	return true
}

// acceptLatestRead makes the snapshot reach the versions in p.read, which a lock now keeps the latest.
func (p *participant) acceptLatestRead(owned *nodestate.Owned, result *Result) {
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

func (p *participant) getRows(op *request, result *Result) blocker {
	byteCount := sumLengths(result.Values)
	for int(result.DoneCount) < len(op.Keys) && (op.ReplyBytes == 0 || byteCount < int(op.ReplyBytes)) {
		if kv.ReadMode(op.Mode) == kv.Exclusive && p.isLockTableFull() && !p.prepareSpill(op.Position) {
			return blocker{isSpill: true}
		}
		value, next := p.getKey(op, op.Keys[result.DoneCount], result)
		if next.isMiss {
			for _, key := range op.Keys[result.DoneCount+1:] {
				p.collectMisses(key, true, kv.ReadMode(op.Mode) != kv.Snapshot || op.ImplicitLock != Operation_NO_LOCK)
			}
		}
		if !next.isZero() || result.Status != Result_OK {
			return next
		}
		if len(op.conditions) > 0 && kv.ReadMode(op.Mode) != kv.Exclusive && !row.Matches(value, op.conditions) {
			value = nil
		} else if value != nil && getReadColumns(op) == row.Existence {
			value = []byte{}
		}
		byteCount += len(value)
		result.Values = append(result.Values, value)
		result.DoneCount++
	}
	return blocker{}
}

func sumLengths(values [][]byte) (byteCount int) {
	for _, value := range values {
		byteCount += len(value)
	}
	return byteCount
}

// collectMisses adds the blocks that key lacks to p.read, so that one fetch loads those of many keys of a batch.
func (p *participant) collectMisses(key []byte, isRead, isLocked bool) {
	if p.engine.Files.IsFetchFull(&p.read) {
		return
	}
	if isLocked {
		p.findSpilledLock(key)
	}
	if owned := p.findPartition(keys.GetRoute(key)); owned != nil && isRead {
		p.findOwnWrite(nil, key, 0)
		read := p.startRead(row.AllColumns)
		if !isLocked && !p.readsLatest {
			read.Snapshot = p.snapshot
		}
		owned.Get(read, key)
	}
}

func (p *participant) getKey(op *request, key []byte, result *Result) ([]byte, blocker) {
	owned, next := p.findOwned(key, result)
	if owned == nil {
		return nil, next
	}
	read := locktable.Read{Span: keys.Span{Start: key}, Columns: getReadColumns(op)}
	if op.IsTrackingOnly {
		p.trackRead(owned, trackedRead{Read: read, position: op.Before})
		return nil, blocker{}
	}
	target := keyRead{read, owned, p.shard.locks.Find(key)}
	own, ok := p.findOwnWrite(target.entry, key, op.Before)
	if !ok {
		return nil, blocker{isMiss: true}
	}
	lockRequest, isLocking := p.getLockRequest(op, read.Columns)
	if isLocking && !own.IsComplete() {
		switch next := p.findDelayedOlderWaiter(op, target.entry, lockRequest); {
		case next.isZero():
		case next.needsCentral:
			return nil, next
		case kv.ReadMode(op.Mode) == kv.Snapshot:
			isLocking = false // validation replaces the implicit lock, so a foreign key check does not wait
		default:
			return nil, applyWaitPolicy(op, next, result)
		}
	}
	var value []byte
	switch {
	case own.IsComplete() && own.Kind == lsm.Put && lockRequest.Mode == locktable.Exclusive && op.GuardsKeys:
		return p.guardKeysOfOwnRow(op, &target, lockRequest, own.Value, result)
	case own.IsComplete():
	case isLocking:
		value, next = p.readLocked(op, &target, lockRequest, result)
		if value != nil && op.UnlockedColumns != 0 {
			value, next = p.readLatest(op, &target, result)
		}
	case kv.ReadMode(op.Mode) == kv.Unlocked:
		value, next = p.readUnlocked(&target)
	case p.readsLatest:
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
		read.SetHighColumns(op.HighColumns, op.conditions)
		read.Predicate.AddHighFields(read.Span.Start, value)
	}
	return read
}

func (p *participant) readSnapshot(op *request, target *keyRead, result *Result) ([]byte, blocker) {
	p.startSnapshotRead(op, target.owned, target.Columns)
	read := &p.read
	if writer := p.findPreparedWriter(&target.Read, max(read.Snapshot, read.ObservedTimestamp)); writer != nil {
		if p.mustNotWaitForOutcomes() {
			p.readsLatest = true
			return p.readLatest(op, target, result)
		}
		return nil, blocker{other: writer}
	}
	stored, ok := p.readRow(target.owned, read, target.Span.Start)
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
func (p *participant) readLatest(op *request, target *keyRead, result *Result) ([]byte, blocker) {
	if writer := p.engine.findPreparedSpill(&target.Read, hlc.Max); writer != nil {
		return nil, blocker{other: writer}
	}
	stored, ok := p.readRow(target.owned, p.startRead(target.Columns), target.Span.Start)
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

func (p *participant) readUnlocked(target *keyRead) ([]byte, blocker) {
	next := p.findSpilledLock(target.Span.Start)
	if next.other != nil || target.entry.IsLockedByOther(&p.owner) {
		return nil, blocker{}
	} else if !next.isZero() {
		return nil, next
	}
	stored, ok := p.readRow(target.owned, p.startRead(target.Columns), target.Span.Start)
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	return target.entry.ApplyBase(stored), blocker{isMiss: !ok}
}

func (p *participant) readLocked(op *request, target *keyRead, lockRequest locktable.Request, result *Result) ([]byte, blocker) {
	key, entry := target.Span.Start, target.entry
	next := p.findSpilledConflict(key, lockRequest)
	switch {
	case next.isMiss:
		return nil, next
	case next.other != nil:
		return nil, p.applyReadWaitPolicy(op, next, result)
	case p.mustYieldToRelease(key):
		return nil, blocker{isStall: true}
	case op.InheritsLock && p.isLatchOnly:
		return nil, blocker{needsCentral: true}
	}
	isBlocked := entry.IsBlocked(&p.owner, lockRequest)
	if op.InheritsLock && p.releaseInheritedLock(entry) {
		entry = p.shard.locks.Find(key)
		isBlocked = entry.HasConflict(&p.owner, lockRequest)
	}
	if !isBlocked && p.needsCentralToLock(entry, lockRequest) {
		return nil, blocker{needsCentral: true}
	}
	hasFilter := len(op.conditions) > 0 && p.owner.FindLock(entry) == nil && !entry.HasPreparedWrite(getConditionColumns(op))
	var stored []byte
	if !isBlocked || hasFilter {
		var ok bool
		stored, ok = p.readRow(target.owned, p.startRead(target.Columns), key)
		if !ok {
			return nil, blocker{isMiss: true}
		}
	}
	if hasFilter && stored != nil && !row.Matches(stored, op.conditions) {
		p.acceptRejectedRow(op, target, result)
		return nil, blocker{}
	} else if isBlocked {
		return nil, p.applyReadWaitPolicy(op, blocker{entry: entry, request: lockRequest}, result)
	}
	if lockRequest.Mode == locktable.Exclusive && !p.owner.FindLock(entry).IsExclusive() {
		p.history.addLockedRow(stored)
	}
	lock := p.grantLock(entry, key, lockRequest)
	p.acceptLatestRead(target.owned, result)
	if lockRequest.Origin.IsImplicit() {
		p.trackRead(target.owned, p.newTrackedRead(op, target.Read, true))
	}
	if op.IsPinned {
		p.pinnedKeys = append(p.pinnedKeys, lock.GetKey())
		p.memoryBytes += readOverheadBytes
	}
	return entry.ApplyPrepared(stored, target.Columns), blocker{}
}

// guardKeysOfOwnRow strengthens the lock under which p has written value, and returns value unless op skips the row.
func (p *participant) guardKeysOfOwnRow(op *request, target *keyRead, lockRequest locktable.Request, value []byte, result *Result) ([]byte, blocker) {
	key, entry := target.Span.Start, target.entry
	isSpilled := !p.owner.FindLock(entry).IsExclusive()
	switch {
	case p.needsCentralToLock(entry, lockRequest) || isSpilled && p.isLatchOnly:
		return nil, blocker{needsCentral: true}
	case entry.HasConflict(&p.owner, lockRequest) && entry.IsBlocked(&p.owner, lockRequest):
		return nil, p.applyReadWaitPolicy(op, blocker{entry: entry, request: lockRequest}, result)
	case !isSpilled:
		p.grantLock(entry, key, lockRequest)
	case !p.spill.findBound(key).excludesKeys:
		p.engine.mu.latchAllShards()
		p.spill.findBound(key).excludeKeys(op.Position)
	}
	return value, blocker{}
}

// acceptRejectedRow records that the latest version of a row fails the conditions of op, in place of locking it.
func (p *participant) acceptRejectedRow(op *request, target *keyRead, result *Result) {
	p.acceptLatestRead(target.owned, result)
	if kv.WaitPolicy(op.Wait) != kv.Skip {
		read := locktable.Read{Span: target.Span, Columns: getConditionColumns(op), Predicate: locktable.NewPredicate(op.conditions, nil)}
		p.trackRead(target.owned, p.newTrackedRead(op, read, true))
	}
}

// tryLock is kv.NoWait for a caller that repeats the read with kv.Block.
const tryLock = kv.Skip + 1

// applyReadWaitPolicy is applyWaitPolicy, except that kv.NoWait does not report the locks of commits that may have been
// acknowledged. It waits for their outcomes as for an unavailable partition.
func (p *participant) applyReadWaitPolicy(op *request, next blocker, result *Result) blocker {
	if kv.WaitPolicy(op.Wait) != kv.NoWait || p.rank != 0 {
		return applyWaitPolicy(op, next, result)
	} else if p.isLatchOnly {
		return blocker{needsCentral: true}
	}
	holder := next.other
	next.entry.VisitConflicts(&p.owner, next.request, func(owner *locktable.Owner) bool {
		holder = getParticipant(owner)
		return holder.mayBeAcknowledged()
	})
	switch {
	case holder == nil || !holder.mayBeAcknowledged():
		return applyWaitPolicy(op, next, result)
	case time.Since(holder.preparedAt) >= unavailableTimeout:
		return result.fail(errUnavailable)
	}
	return blocker{other: holder}
}

// mayBeAcknowledged reports whether the coordinator of p can have given up waiting for the reply to its outcome.
func (p *participant) mayBeAcknowledged() bool {
	return p.isPrepared() && p.conn != nil && (time.Since(p.preparedAt) >= releaseTimeout || p.conn.Context().Err() != nil)
}

// applyWaitPolicy returns next if op waits for locks.
func applyWaitPolicy(op *request, next blocker, result *Result) blocker {
	switch kv.WaitPolicy(op.Wait) {
	case kv.NoWait, tryLock:
		result.Status = Result_LOCK_UNAVAILABLE
	case kv.Skip:
	default:
		return next
	}
	return blocker{}
}
