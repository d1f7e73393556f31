package participant

import (
	"bytes"
	"slices"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

type keyWrite struct {
	key   []byte
	write locktable.Write
}

func getParticipant(owner *locktable.Owner) *participant { return owner.Transaction.(*participant) }

// mustNotWaitForOutcomes reports whether p can follow prepared transactions, and would delay others by waiting instead (I13).
func (p *participant) mustNotWaitForOutcomes() bool { return p.rankLimit != 0 && p.mayBlockOthers() }

// mayBlockOthers reports whether the transaction holds, on any node, something for which an older one can wait.
func (p *participant) mayBlockOthers() bool {
	return p.hasLocksElsewhere || p.hasLocks() || p.catalogChanges != nil || p.local != nil && len(p.local.catalog.ListHeld()) > 0 ||
		slices.ContainsFunc(p.engine.listTableExclusions(), p.isExcludedBy)
}

func (p *participant) hasLocks() bool {
	return p.owner.HasLocks() || p.spill != nil || p.hasTableExclusions
}

// getLockRequest returns the lock that a GET takes on each key, if any.
func (p *participant) getLockRequest(op *request, columns row.Mask) (lockRequest locktable.Request, isLocking bool) {
	mode := kv.ReadMode(op.Mode)
	lockRequest = locktable.Request{
		Mode: locktable.Shared, Columns: columns &^ op.UnlockedColumns, Origin: p.chooseLockOrigin(op), LocksKeys: op.LocksKeys,
		Preempts: op.preempts || op.isNonblocking(), IsRepeated: kv.LockScope(op.Scope) == kv.RepeatedRow,
	}
	if kv.WaitPolicy(op.Wait) == kv.Block {
		lockRequest.RankLimit = p.rankLimit
	}
	if op.IsPinned {
		lockRequest.Position = op.Before
	}
	if mode == kv.Exclusive || op.ImplicitLock == wire.Operation_UPDATE_LOCK {
		lockRequest.Mode = locktable.Exclusive
	}
	if mode == kv.Snapshot {
		return lockRequest, op.ImplicitLock != wire.Operation_NO_LOCK
	}
	return lockRequest, mode != kv.Unlocked
}

// needsCentralToLock reports whether a latch-only step cannot take a lock that is not blocked, because it has predecessors.
func (p *participant) needsCentralToLock(entry *locktable.Entry, lockRequest locktable.Request) bool {
	return p.isLatchOnly && entry != nil && entry.HasConflict(&p.owner, lockRequest)
}

// grantLock takes a lock in p.shard that is not blocked, and makes p depend on its predecessors. entry is that of key, or nil.
func (p *participant) grantLock(entry *locktable.Entry, key []byte, lockRequest locktable.Request) *locktable.Lock {
	if entry == nil {
		key = p.retainBytes(key)
	}
	return p.grantRetainedLock(entry, key, lockRequest)
}

// grantRetainedLock is grantLock for a key that never changes.
func (p *participant) grantRetainedLock(entry *locktable.Entry, key []byte, lockRequest locktable.Request) *locktable.Lock {
	entry.VisitConflicts(&p.owner, lockRequest, p.dependOn)
	previousCount := len(p.owner.ListLocks())
	lock := p.shard.locks.Grant(&p.owner, entry, key, lockRequest)
	p.memoryBytes += int64(len(p.owner.ListLocks())-previousCount) * LockOverheadBytes
	return lock
}

// findBlockingReader returns the transaction, if any, whose read lock p must wait for before it makes write to key. A
// prepared reader does not delay a write: logWrites orders the commit after it.
func (p *participant) findBlockingReader(entry *locktable.Entry, key []byte, write *locktable.Write) blocker {
	e, hasPreparedReader := p.engine, false
	needsPriority := p.local == nil && p.rank == 0 && (p.rankLimit == 0 || p.owner.Priority != p.id.Start)
	if !e.locks.MayHaveReaders(&p.owner, entry, key, write, needsPriority) {
		return blocker{}
	}
	if p.isLatchOnly {
		return blocker{needsCentral: true}
	}
	var reader *participant
	e.locks.VisitReaders(&p.owner, entry, key, write, needsPriority, func(other *locktable.Owner) bool {
		if other.CanPrecede(hlc.Max) {
			hasPreparedReader = true
		} else if !p.mayBypass(getParticipant(other)) {
			reader = getParticipant(other)
		}
		return reader == nil
	})
	if reader != nil {
		reader.revokeReadLeases(write.Columns)
		p.enqueueWrite(key, write)
	} else if hasPreparedReader && needsPriority && len(e.priorityWrites) < maxPriorityWrites {
		e.priorityWrites = append(e.priorityWrites, priorityWrite{p, bytes.Clone(key), *write, time.Now().Add(writerPriorityDuration)})
	}
	return blocker{other: reader, awaitsReaders: reader != nil}
}

// listBlockingReaders returns the transactions whose locks delay p.blockedWrite.
func (p *participant) listBlockingReaders() (readers []*participant) {
	e, blocked, isListed := p.engine, p.blockedWrite, map[*participant]bool{}
	e.locks.VisitReaders(&p.owner, e.findEntry(blocked.key), blocked.key, &blocked.write, true, func(owner *locktable.Owner) bool {
		reader := getParticipant(owner)
		if (reader.isOpen() || reader == p.blocker.other) && !isListed[reader] && !p.mayBypass(reader) {
			isListed[reader] = true
			readers = append(readers, reader)
		}
		return true
	})
	return readers
}

// isBlockedByReaders reports whether p.blockedWrite must still wait for its readers. A delta has no lock during that wait, so it can
// also be queued behind a later holder of its row.
func (p *participant) isBlockedByReaders() bool {
	isQueuedDelta := p.blocker.entry != nil && p.blocker.request.Mode == locktable.Escrow
	return p.blocker.awaitsReaders || isQueuedDelta && p.blockedWrite != nil && bytes.Equal(p.blockedWrite.key, p.blocker.entry.GetKey())
}

// rollBackLocks follows rollBackTo. In system indexes it undoes only pinned locks and those of sequences, so the catalog stays locked.
// A statement that restarts, and a retry that locks its reads, keep implicit locks so that they do not conflict again.
func (p *participant) rollBackLocks(op *request) {
	e, isRestart, isPinned := p.engine, op.DiscardsReads, map[string]bool{}
	for _, key := range p.pinnedKeys {
		isPinned[string(key)] = true
	}
	// Writes that never commit can violate an undone reservation. Only a retry that keeps its reservations ends such a livelock.
	mayUndoReservations := !isRestart && !op.LocksReads && e.Switches.IsEnabled(tuning.RetryLocks)
	if mayUndoReservations && e.locks.UndoReservations(&p.owner, op.Before) {
		p.hasUndoneReservations = true
	}
	p.undoLocksSince(op.Before, func(key []byte, columns row.Mask) locktable.UndoAction {
		index := keys.GetIndex(key)
		switch isRow := index >= keys.FirstUserID; {
		case !isRow && !isPinned[string(key)] && (isRestart || index != keys.SequenceLockIndex):
			return locktable.Keep
		case isRestart:
			return locktable.Demote
		case !isRow:
			return locktable.Release
		}
		p.trackFormerLock(key, columns, 0)
		if op.LocksReads {
			return locktable.Demote
		}
		return locktable.Release
	})
	p.removeUnlockedPins()
}

func (p *participant) removeUnlockedPins() {
	p.pinnedKeys = slices.DeleteFunc(p.pinnedKeys, func(key []byte) bool {
		lock := p.owner.FindLock(p.engine.findEntry(key))
		return lock == nil || lock.GetOrigin().IsImplicit()
	})
}

// trackFormerLock leaves columns of key, which a lock has protected until now, to validation.
func (p *participant) trackFormerLock(key []byte, columns row.Mask, position uint32) {
	read := locktable.Read{Span: keys.Span{Start: key}, Columns: columns}
	p.trackRead(p.findPartition(keys.GetRoute(key)), trackedRead{Read: read, lastRecord: p.engine.Clock.GetLatest(), position: position})
}

// undoLocksSince is locktable.Table.UndoSince for p.
func (p *participant) undoLocksSince(savepoint uint32, chooseAction func(key []byte, columns row.Mask) locktable.UndoAction) {
	previousCount := len(p.owner.ListLocks())
	p.engine.locks.UndoSince(&p.owner, savepoint, chooseAction)
	p.memoryBytes -= int64(previousCount-len(p.owner.ListLocks())) * LockOverheadBytes
	p.wakeWaiters()
}

// releaseInheritedLock releases the lock on entry of a parent or child of p, and reports whether it has. That may delete entry.
func (p *participant) releaseInheritedLock(entry *locktable.Entry) bool {
	for owner := range entry.ListOwners {
		other := getParticipant(owner)
		if other == p || !p.isParentOrChildOf(other) {
			continue
		}
		other.excludeLatchOnlySteps()
		inheritedKey := entry.GetKey()
		isInherited := func(key []byte) bool { return bytes.Equal(key, inheritedKey) }
		remainingKeys := slices.DeleteFunc(slices.Clone(other.pinnedKeys), isInherited)
		if !other.isOpen() || len(remainingKeys) < len(other.pinnedKeys)-1 {
			return false
		}
		other.pinnedKeys = remainingKeys
		other.undoLocksSince(0, func(key []byte, _ row.Mask) locktable.UndoAction {
			if isInherited(key) {
				return locktable.Release
			}
			return locktable.Keep
		})
		return true
	}
	return false
}

// replaceLocksByReads discards the writes of a transaction that will not commit them, and leaves what it read under
// its locks to validation.
func (p *participant) replaceLocksByReads() {
	if p.spill != nil || p.hasUndoneReservations {
		return
	}
	e := p.engine
	p.undo = nil
	p.ordered = nil
	e.locks.ReleaseKeys(&p.owner, func(lock *locktable.Lock) bool {
		read := locktable.Read{Span: keys.Span{Start: lock.GetKey()}, Columns: lock.GetSharedColumns()}
		if lock.IsExclusive() || lock.HasReservations() {
			read.Columns = row.AllColumns
		}
		if !lock.GetOrigin().IsImplicit() && !lock.IsOnlyClaimed() {
			p.reads = append(p.reads, trackedRead{Read: read, lastRecord: e.Clock.GetLatest()})
		}
		return true
	})
	e.locks.ReleaseRanges(&p.owner, func(lock *locktable.Range) bool {
		if !lock.IsImplicit() {
			p.reads = append(p.reads, trackedRead{Read: lock.Read, lastRecord: e.Clock.GetLatest()})
		}
		return true
	})
	p.wakeWaiters()
}
