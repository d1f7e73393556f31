package participant

import (
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// kv.NoWait, kv.Skip and the lock timeout report only the locks that a client has requested (I16). They preempt the others, whose
// owners then delay only the write, or wait for an owner that ends by itself. See journal/decisions/requested-locks.md.

var errUnrequestedLock = &kv.RetryError{Cause: kv.Move, Detail: "an internal lock outlasted lock_timeout", Reason: kv.OwnerTimeout}

func (r *request) isNonblocking() bool {
	return kv.WaitPolicy(r.Wait) == kv.NoWait || kv.WaitPolicy(r.Wait) == kv.Skip
}

// applyReadWaitPolicy is applyWaitPolicy, except that it waits for internal and abandoned transactions, and for commits that may have been acknowledged.
func (p *participant) applyReadWaitPolicy(op *request, next blocker, result *wire.Result) blocker {
	if !op.isNonblocking() || p.rank != 0 || p.owner.IsInternal {
		return applyWaitPolicy(op, next, result)
	}
	holder := next.other
	isNewMatch := hasPreparedInsert(next.entry) || hasPreparedMatch(op, next.entry)
	isAwaited := func() bool {
		return holder != nil && (holder.owner.IsInternal || holder.mayBeAcknowledged() || p.isAbandoned(holder) || isNewMatch && holder.isPrepared())
	}
	next.entry.VisitConflicts(&p.owner, next.request, func(owner *locktable.Owner) bool {
		holder = getParticipant(owner)
		return isAwaited()
	})
	if !isAwaited() {
		return applyWaitPolicy(op, next, result)
	}
	holder.stopEarlyReplies()
	return waitForEnd(holder, result)
}

// hasPreparedInsert accepts a nil entry. A reader can find such a row through an index entry that has committed on another node.
func hasPreparedInsert(entry *locktable.Entry) bool {
	return entry.HasPreparedWrite(row.Existence) && entry.ApplyBase(nil) != nil
}

// hasPreparedMatch reports whether op has scope kv.DecidedRow, and the row of entry may satisfy its conditions after the prepared writes.
func hasPreparedMatch(op *request, entry *locktable.Entry) bool {
	if kv.LockScope(op.Scope) != kv.DecidedRow {
		return false
	} else if value := entry.ApplyBase(nil); value != nil {
		return row.Matches(value, op.RowConditions)
	}
	return !entry.HasPreparedWrite(row.Existence)
}

// waitForEnd waits for the outcome of a prepared holder as for an unavailable partition.
func waitForEnd(holder *participant, result *wire.Result) blocker {
	if holder.isPrepared() && time.Since(holder.preparedAt) >= wire.UnavailableTimeout {
		return failOperation(result, wire.ErrUnavailable)
	}
	return blocker{other: holder}
}

// mayBeAcknowledged reports whether the coordinator of p can have replied to its client before p has the outcome. The latch of
// any lock of p suffices.
func (p *participant) mayBeAcknowledged() bool {
	return p.isPrepared() && p.conn != nil && (p.allowsEarlyReply || time.Since(p.preparedAt) >= wire.ReleaseTimeout || p.conn.Context().Err() != nil)
}

// isAbandoned reports whether no client can use the locks of holder any more, because its session has gone on to p or its
// coordinator is lost. The latch of any lock of holder suffices.
func (p *participant) isAbandoned(holder *participant) bool {
	return holder != p && p.sessionID != 0 && holder.sessionID == p.sessionID || holder.isOrphan()
}

// mustAwaitInsteadOfSkipping is isAbandoned for a scan. A prepared holder of another session may still commit the row that its client has requested.
func (p *participant) mustAwaitInsteadOfSkipping(holder *participant) bool {
	return p.isAbandoned(holder) && (holder.isOpen() || holder.sessionID == p.sessionID)
}

// applyWaitPolicy returns next if op waits for locks.
func applyWaitPolicy(op *request, next blocker, result *wire.Result) blocker {
	switch kv.WaitPolicy(op.Wait) {
	case kv.NoWait, wire.TryLock:
		result.Status = wire.Result_LOCK_UNAVAILABLE
	case kv.Skip:
	default:
		return next
	}
	return blocker{}
}

// handleLockTimeout fails op if it waits for a requested lock. Otherwise it removes what it can, and gives the rest UnavailableTimeout to end.
func (p *participant) handleLockTimeout(op *request, result *wire.Result, wait *waitState) {
	if p.isBlockedByClient() {
		result.Status = wire.Result_LOCK_UNAVAILABLE
		return
	} else if p.awaitsCopyOfSealedNode() || op.preempts && time.Since(wait.timeoutStartedAt) >= time.Duration(op.LockTimeoutNanos)+wire.UnavailableTimeout {
		failOperation(result, errUnrequestedLock)
		return
	}
	op.preempts = true
	for _, other := range p.listBlockers() {
		if p.blocker.entry == nil && !p.blocker.isUnrequested && other.hasImplicitLocks() && other.isOpen() &&
			(!other.keepsReadLocks || p.owner.IsOlderThan(&other.owner)) {
			other.releaseImplicitLocks()
		}
	}
}

// awaitsCopyOfSealedNode reports whether p waits for a read lease that only the recovery of its holder ends.
func (p *participant) awaitsCopyOfSealedNode() bool {
	lease := p.blocker.other
	return lease != nil && lease.readLease != nil && p.engine.Cluster.GetView().IsFenced(lease.id.Coordinator)
}

// isBlockedOnlyByEndingHolders requires the latches of all shards.
func (p *participant) isBlockedOnlyByEndingHolders() bool {
	blockers := p.listBlockers()
	return len(blockers) > 0 && !slices.ContainsFunc(blockers, func(other *participant) bool { return !other.allowsEarlyReply && !p.isAbandoned(other) })
}

// isBlockedByClient reports whether p.blocker is a lock that a client has requested.
func (p *participant) isBlockedByClient() bool {
	p.engine.mu.latchAllShards()
	switch next := p.blocker; {
	case p.isBlockedOnlyByEndingHolders():
		return false
	case next.entry != nil:
		return next.entry.IsBlockedByClient(&p.owner, next.request)
	case next.awaitsReaders:
		key, columns := p.blockedWrite.key, p.blockedWrite.write.Columns
		return slices.ContainsFunc(p.listBlockingReaders(), func(reader *participant) bool {
			return reader.owner.HasClientReadLock(p.engine.findEntry(key), key, columns)
		})
	case next.other != nil && next.catalogWait == nil && p.spill != nil: // other can be a reader of a spilled key
		return !next.other.isOpen() || !next.other.hasImplicitLocks()
	}
	return !p.blocker.isUnrequested
}
