package participant

import (
	"cmp"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// A SKIP LOCKED query that has enough rows in any order depends only on those, which it has locked. One that is exhausted also says
// that no other row matches, apart from those that it has skipped. An ordered one that has skipped nothing says so of the rows
// before its last. So a participant keeps the query's reads apart, and validates them only in those cases.
// See journal/bugs/locks/skip-locked-write-skew.md.

// skippingScan holds what a SKIP LOCKED query has read at a participant. Its methods accept a nil receiver.
type skippingScan struct {
	number, slot uint32
	reads        []trackedRead
	sizeBytes    int64
	summaries    map[summaryKey]int
	// excludedHashes stands for the keys that were skipped or locked.
	excludedHashes []uint64
	newestCommit   hlc.Timestamp
	// missedWriter is a runningRead.decidedHolder, or a prepared transaction whose matching row a read has missed.
	missedWriter *participant
	// hasUntrackedMiss is set unless the validation of reads would meet the rows of every missed writer.
	hasUntrackedMiss bool
	// lockedRows, which may be nil, has a read for each locked row that scope kv.LockedRows has returned. It excludes only the keys that
	// the query has then tried to lock.
	lockedRows *skippingScan
	running    runningRead

	readBuffer [1]trackedRead
	hashBuffer [8]uint64
}

// runningRead holds the locked rows that one attempt of a read has met. They count only if acceptSkippingRead accepts that attempt.
type runningRead struct {
	skippedHashes []uint64
	// lockedKeys holds the rows that scope kv.LockedRows has returned.
	lockedKeys [][]byte
	// decidedHolder is a holder whose commit may be visible elsewhere. The read must be repeated after the end of abandonedHolder.
	decidedHolder, abandonedHolder *participant
}

// ensureSkippingScan returns nil if op is not part of a SKIP LOCKED query, or is never validated.
func (p *participant) ensureSkippingScan(op *request) *skippingScan {
	if op.SkippingScan == 0 || kv.LockScope(op.Scope) == kv.Unvalidated {
		return nil
	}
	index := slices.IndexFunc(p.skippingScans, func(scan *skippingScan) bool { return scan.slot == op.SkippingScanSlot })
	if index < 0 {
		index, p.skippingScans = len(p.skippingScans), append(p.skippingScans, nil)
	} else if p.skippingScans[index].number == op.SkippingScan {
		return p.skippingScans[index]
	}
	scan := &skippingScan{number: op.SkippingScan, slot: op.SkippingScanSlot}
	scan.reads, scan.excludedHashes = scan.readBuffer[:0], scan.hashBuffer[:0]
	p.skippingScans[index] = scan
	return scan
}

// startSkippingRead precedes each attempt of an Unlocked or claiming read. It returns the predicate for acceptSkippingRead.
func (p *participant) startSkippingRead(op *request) *locktable.Predicate {
	scan := p.ensureSkippingScan(op)
	if scan == nil {
		return nil
	}
	scan.running = runningRead{}
	return locktable.NewPhantomPredicate(op.RowConditions, op.ElementConditions)
}

func (s *skippingScan) excludeKey(key []byte) {
	if s != nil {
		s.excludedHashes = append(s.excludedHashes, locktable.HashKey(key))
	}
}

// recordLockAttempt follows a Get with wait policy kv.Skip, so the row of key has passed the conditions of the query.
func (s *skippingScan) recordLockAttempt(key []byte) {
	if s != nil {
		s.excludeKey(key)
		s.lockedRows.excludeKey(key)
	}
}

// listReads returns the reads of s and of s.lockedRows.
func (s *skippingScan) listReads() []trackedRead {
	if s.lockedRows == nil {
		return s.reads
	}
	return slices.Concat(s.reads, s.lockedRows.reads)
}

// recordSkippedRow records that the running read of p has passed key, which holder has locked.
func (s *skippingScan) recordSkippedRow(p *participant, key []byte, holder *participant, isInserted bool) {
	if s == nil {
		return
	}
	s.running.skippedHashes = append(s.running.skippedHashes, locktable.HashKey(key))
	if p.mustAwaitInsteadOfSkipping(holder) {
		s.running.abandonedHolder = holder
	} else if holder.mayBeAcknowledged() || isInserted && holder.isPrepared() {
		s.running.decidedHolder = holder
	}
}

// skipLockedRow returns the value that op returns for a row that holder has locked, or nil.
func (p *participant) skipLockedRow(op *request, key, value []byte, holder *participant, isInserted bool) []byte {
	if kv.LockScope(op.Scope) == kv.UnskippedRows {
		return value
	}
	scan := p.ensureSkippingScan(op)
	scan.recordSkippedRow(p, key, holder, isInserted)
	switch scope := kv.LockScope(op.Scope); {
	case scope == kv.LockedRows && scan != nil && value != nil:
		scan.running.lockedKeys = append(scan.running.lockedKeys, slices.Clone(key))
		if holder.isOpen() {
			return kv.AddLockStamp(value, p.engine.Clock.GetLatest())
		}
		return kv.AddLockStamp(value, max(holder.proposal, 1)-1)
	case scope == kv.LockedRows || scope == kv.LockedEntries || scope == kv.Unvalidated:
		return value
	}
	return nil
}

// skipIfLocked returns the value that an Unlocked or claiming read returns for the row of entry, or nil. entry may be nil.
func (p *participant) skipIfLocked(op *request, entry *locktable.Entry, value []byte, isClaim bool) []byte {
	if holder := entry.FindRequestedHolder(&p.owner); holder != nil {
		return p.skipLockedRow(op, entry.GetKey(), value, getParticipant(holder), hasPreparedInsert(entry))
	} else if isClaim && entry.IsBlocked(&p.owner, claimRequest) {
		if scan := p.ensureSkippingScan(op); scan != nil {
			scan.running.skippedHashes = append(scan.running.skippedHashes, locktable.HashKey(entry.GetKey()))
		}
		return nil
	}
	return value
}

// readUnlocked returns the row without own, which is the participant's delta or nil.
func (p *participant) readUnlocked(op *request, target *keyRead, own *locktable.Write, result *wire.Result) ([]byte, blocker) {
	key := target.Span.Start
	if target.Predicate = p.startSkippingRead(op); changesColumns(own, target.Columns) {
		target.Predicate.AddRowWithOwnDelta(key)
	}
	spilled := p.findSpilledLock(key)
	stored, ok := target.owned.Get(p.startRead(target.Columns), key)
	isLocked := spilled.other != nil || target.entry.FindRequestedHolder(&p.owner) != nil
	var value []byte
	switch {
	case !ok || spilled.isMiss:
		return nil, blocker{isMiss: true}
	case kv.LockScope(op.Scope) == kv.Unvalidated:
		value = stored
	case isLocked && !op.MatchesRow(key, own.ApplyTo(stored)): // it is rejected or absent, not skipped, so it stays validated
	case spilled.other != nil:
		value = p.skipLockedRow(op, key, stored, spilled.other, true) // a spilled write can be an insert
	case isLocked:
		value = p.skipIfLocked(op, target.entry, stored, false)
	default:
		value = p.skipIfLocked(op, target.entry, target.entry.ApplyBase(stored), op.Kind == wire.Operation_CLAIM)
	}
	return value, p.acceptSkippingRead(op, target.owned, target.Read, result)
}

// acceptSkippingRead follows an Unlocked or claiming read of owned. It may run latch-only.
func (p *participant) acceptSkippingRead(op *request, owned *nodestate.Owned, read locktable.Read, result *wire.Result) blocker {
	if holder := p.findEarlyReplier(read.Span); holder != nil && p.isLatchOnly {
		return blocker{needsCentral: true}
	} else if holder != nil {
		holder.stopEarlyReplies()
		return blocker{other: holder}
	}
	p.observedStamp = max(p.observedStamp, p.read.NewestProposal)
	scan := p.ensureSkippingScan(op)
	if kv.LockScope(op.Scope) == kv.Unvalidated {
		p.acceptLatestRead(owned, result)
	}
	if scan == nil {
		return blocker{}
	}
	running, undecided := &scan.running, scan.running.decidedHolder
	if p.isLatchOnly && (op.LocksSkippingScan || running.abandonedHolder != nil) {
		return blocker{needsCentral: true}
	} else if running.abandonedHolder != nil {
		return waitForEnd(running.abandonedHolder, result)
	}
	slices.Sort(running.skippedHashes)
	read.Predicate.ExcludeKeys(running.skippedHashes)
	tracked := p.newTrackedRead(op, read, true)
	hasUntrackedMiss := undecided != nil || p.engine.findPreparedSpill(&read, hlc.Max) != nil
	undecided = cmp.Or(undecided, p.rewindBeforePreparedWriters(&read, &tracked))
	if op.LocksSkippingScan {
		p.tryLockRead(read) // the lock comes first, so that no further writer can prepare while p waits
		if undecided != nil && undecided.isPrepared() {
			return waitForEnd(undecided, result)
		}
	}
	scan.missedWriter = cmp.Or(undecided, scan.missedWriter)
	scan.hasUntrackedMiss = scan.hasUntrackedMiss || hasUntrackedMiss
	scan.newestCommit = max(scan.newestCommit, p.read.NewestCommit, owned.OldestSnapshot())
	p.addSkippingRead(scan, owned, tracked)
	scan.excludedHashes = append(scan.excludedHashes, running.skippedHashes...)
	for _, key := range running.lockedKeys {
		p.addLockedRowRead(op, scan, owned, read, key)
	}
	scan.running = runningRead{}
	return blocker{}
}

// addLockedRowRead adds the part of read that covers key to scan.lockedRows.
func (p *participant) addLockedRowRead(op *request, scan *skippingScan, owned *nodestate.Owned, read locktable.Read, key []byte) {
	if scan.lockedRows == nil {
		scan.lockedRows = &skippingScan{}
	}
	read.Span, read.Predicate = keys.Span{Start: key}, locktable.NewPhantomPredicate(op.RowConditions, op.ElementConditions)
	tracked := p.newTrackedRead(op, read, true)
	scan.lockedRows.missedWriter = cmp.Or(p.rewindBeforePreparedWriters(&read, &tracked), scan.lockedRows.missedWriter)
	p.addSkippingRead(scan.lockedRows, owned, tracked)
}

// rewindBeforePreparedWriters makes the validation of tracked cover the prepared writers of read. It returns one of them, or nil.
func (p *participant) rewindBeforePreparedWriters(read *locktable.Read, tracked *trackedRead) (first *participant) {
	for writer := p.findPreparedWriter(read, hlc.Max); writer != nil; writer = p.findPreparedWriter(read, tracked.lastRecord) {
		first, tracked.lastRecord = cmp.Or(first, writer), writer.proposal-1
	}
	return first
}

// addSkippingRead copies the span of added to s, or summarizes it once s is large.
func (p *participant) addSkippingRead(s *skippingScan, owned *nodestate.Owned, added trackedRead) {
	if s.sizeBytes > p.engine.getExactReadBytes() {
		if s.summaries == nil {
			s.summaries = map[summaryKey]int{}
		}
		s.reads = summarizeRead(s.reads, s.summaries, owned, added)
		return
	}
	added.Span = keys.Span{Start: p.slab.Clone(added.Span.Start), End: p.slab.Clone(added.Span.End)}
	s.sizeBytes += int64(readOverheadBytes + len(added.Span.Start) + len(added.Span.End) + added.Predicate.GetSizeBytes())
	s.reads = append(s.reads, added)
}

// tryLockRead takes an implicit lock on read, which lies in p.shard, unless it would have to wait.
func (p *participant) tryLockRead(read locktable.Read) {
	if key := read.Span.Start; read.Span.End == nil {
		entry, lockRequest := p.shard.locks.Find(key), locktable.Request{Mode: locktable.Shared, Columns: read.Columns}
		if !p.isLockTableFull() && !p.mustYieldToRelease(key) && !entry.IsBlocked(&p.owner, lockRequest) {
			p.grantLock(entry, key, lockRequest)
		}
	} else if lock := (locktable.Range{Read: read}); !p.mustYieldRangeToRelease(read.Span) && p.engine.locks.FindRangeBlocker(&p.owner, &lock) == nil {
		lock.Span = p.retainSpan(lock.Span)
		p.engine.locks.GrantRange(&p.owner, lock)
	}
}

// trackSkippingScan first validates the reads from their own time, because the snapshot may have advanced without them.
func (p *participant) trackSkippingScan(op *request, result *wire.Result) blocker {
	scan := p.ensureSkippingScan(op)
	switch writer := scan.missedWriter; {
	case writer == nil:
	case p.isLatchOnly:
		return blocker{needsCentral: true}
	case op.OrderBound != nil && !scan.hasUntrackedMiss:
	case writer.isPrepared(): // an earlier retry would miss it again
		return waitForEnd(writer, result)
	default:
		p.engine.Statistics.Conflicts.Add(1)
		return failOperation(result, wire.ErrPrepareConflict)
	}
	for _, key := range op.Keys {
		scan.lockedRows.excludeKey(key)
	}
	needed, next := p.validateSkippingReads(op, scan, make([]trackedRead, 0, 1), result)
	if scan.lockedRows != nil && next.isZero() && result.Status == wire.Result_OK {
		needed, next = p.validateSkippingReads(op, scan.lockedRows, needed, result)
	}
	if !next.isZero() || result.Status != wire.Result_OK {
		return next
	}
	for _, tracked := range needed {
		p.trackRead(p.findPartition(keys.GetRoute(tracked.Span.Start)), tracked)
	}
	result.AdvanceTo = scan.newestCommit
	scan.reads, scan.summaries, scan.sizeBytes, scan.lockedRows = nil, nil, 0, nil
	return blocker{}
}

// validateSkippingReads appends to needed the reads of scan that the transaction must track.
func (p *participant) validateSkippingReads(op *request, scan *skippingScan, needed []trackedRead, result *wire.Result) ([]trackedRead, blocker) {
	excluded := slices.Clone(scan.excludedHashes)
	slices.Sort(excluded)
	for _, index := range scan.summaries {
		scan.reads[index].Predicate = locktable.NewPhantomPredicate(nil, nil)
	}
	for _, tracked := range scan.reads {
		tracked.Predicate.ExcludeKeys(excluded)
		tracked.Predicate.SetBound(op.OrderBound)
		if tracked.Span.End == nil && tracked.Predicate.IsExcluded(tracked.Span.Start) {
			continue
		}
		p.latchShards(p.findShards(tracked.Span))
		if ok := p.validateRead(&tracked, tracked.lastRecord, hlc.Max, result); !ok || result.Status != wire.Result_OK {
			return nil, blocker{isMiss: result.Status == wire.Result_OK}
		} else if writer, lock := p.findPreparedChange(&tracked, hlc.Max); writer != nil && scan.missedWriter != nil {
			return nil, waitForEnd(getParticipant(writer), result)
		} else if writer != nil {
			p.failRead(&tracked, wire.ErrPrepareConflict, slices.Clone(lock.GetKey()), lock.GetWrittenColumns(), result)
			return nil, blocker{}
		}
		needed = append(needed, tracked)
	}
	return needed, blocker{}
}
