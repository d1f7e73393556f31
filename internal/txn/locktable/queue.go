package locktable

import (
	"cmp"
	"slices"

	"spate/internal/kv/row"
)

// The queue rule: a request yields to the conflicting waiters that precede it. Of two requests for a key, one precedes if only the
// other waits for a lock of its owner. Otherwise the older precedes, so the oldest transaction finishes (I14), and a retry keeps
// its position. Some requests may bypass a waiter, but only until that has used Table.SetBypassRefused.

// IsOlderThan is the order of every queue: those of keys, those of ranges, and that of prepares against pending writes.
func (o *Owner) IsOlderThan(other *Owner) bool { return o.Priority < other.Priority }

// precedesWaiter reports whether request of owner, whose lock on e is own or nil, belongs before waiter.
func (e *Entry) precedesWaiter(owner *Owner, own *Lock, request Request, waiter *Owner, waiterLock *Lock) bool {
	if isAwaited := own.isAwaitedBy(waiter.request); isAwaited != waiterLock.isAwaitedBy(request) {
		return isAwaited
	}
	return e.isOlderRequest(owner, waiter)
}

// isAwaitedBy reports whether request, or the write after it, may wait for l, which may be nil.
func (l *Lock) isAwaitedBy(request Request) bool {
	return l != nil && (request.excludesKeys() || l.isExclusive || l.HasReservations() || l.undone != nil ||
		l.blockingColumns != 0 || l.sharedColumns&^(l.keyColumns|row.Existence) != 0)
}

// isOlderRequest is false for system keys, which keep arrival order, because old transactions can take and release an advisory
// lock without end.
func (e *Entry) isOlderRequest(owner, other *Owner) bool {
	return owner.IsOlderThan(other) && e.isUserKey()
}

// isBehindWaiter reports whether request must yield to a waiter. It may bypass one of its own kind, because what admits it also
// wakes that one. As in PostgreSQL, a lock on a row's existence or keys may bypass any.
func (e *Entry) isBehindWaiter(owner *Owner, request Request) bool {
	if len(e.waiters) == 0 || request.IsForExistence() && !request.LocksKeys || request.Preempts && e.isUserKey() {
		return false
	}
	if request.IsForExistence() && !e.HasWaitingKeyExcluder() { // this spares each check of a foreign key the search below
		return false
	}
	own := owner.FindLock(e)
	if own != nil && slices.ContainsFunc(e.waiters, func(waiter *Owner) bool { return own.isAwaitedBy(waiter.request) }) {
		return false
	}
	for _, waiter := range e.waiters {
		ahead := waiter.request
		switch {
		case waiter == owner, owner.waitingAt != e && e.precedesWaiter(owner, own, request, waiter, e.findLockOf(waiter)):
			return false
		case request.IsForExistence():
			if ahead.excludesKeys() && waiter.refusesBypass {
				return true
			}
		case request.Mode == Exclusive:
			return ahead.Mode != Exclusive || ahead.RankLimit == 0 && request.RankLimit != 0 ||
				waiter.refusesBypass && !e.hasBlockingLock(waiter, ahead)
		case ahead.Mode == Exclusive, (ahead.Mode != request.Mode || waiter.refusesBypass) && ahead.Columns&request.Columns != 0:
			return true
		}
	}
	return false
}

// HasWaitingKeyExcluder reports whether a waiter of e has an exclusive request with LocksKeys.
func (e *Entry) HasWaitingKeyExcluder() bool {
	return e != nil && slices.ContainsFunc(e.waiters, func(waiter *Owner) bool { return waiter.request.excludesKeys() })
}

// ListBlockers returns the owners for which owner waits, directly or behind another waiter, if it is in the queue of an entry.
func (t *Table) ListBlockers(owner *Owner) (blockers []*Owner) {
	if owner.waitingAt == nil {
		return nil
	}
	t.latchShards(owner.waitingAt.shardSet)
	locksKeys := slices.ContainsFunc(owner.waitingAt.locks, func(lock *Lock) bool { return lock.sharesKeys }) && owner.waitsForSharedKeys()
	usedColumns, changedColumns := owner.getAwaitedColumns()
	for _, other := range owner.waitingAt.locks {
		isAwaited := other.isExclusive || other.sharedColumns&changedColumns != 0 || other.reservations.GetColumns()&usedColumns != 0
		if other.owner != owner && isAwaited && other.conflictsWith(Request{Mode: Exclusive, LocksKeys: locksKeys}) {
			blockers = append(blockers, other.owner)
		}
	}
	return blockers
}

// getAwaitedColumns returns the columns that queued o and the waiters ahead of it request, and those of them that they may change.
func (o *Owner) getAwaitedColumns() (used, changed row.Mask) {
	for _, waiter := range o.waitingAt.waiters {
		used |= waiter.request.Columns
		switch waiter.request.Mode {
		case Exclusive:
			return row.AllColumns, row.AllColumns
		case Escrow:
			changed |= waiter.request.Columns
		case Shared:
		}
		if waiter == o {
			break
		}
	}
	return used, changed
}

// waitsForSharedKeys reports whether queued o, or a waiter ahead of it, has an exclusive request with LocksKeys.
func (o *Owner) waitsForSharedKeys() bool {
	for _, waiter := range o.waitingAt.waiters {
		if excludesKeys := waiter.request.excludesKeys(); excludesKeys || waiter == o {
			return excludesKeys
		}
	}
	return false
}

// FindOlderKeyExcluder returns an open waiter of e that is older than owner and has an exclusive request with LocksKeys, or nil.
// e must not be nil.
func (e *Entry) FindOlderKeyExcluder(owner *Owner) *Owner {
	for _, waiter := range e.waiters {
		if waiter.request.excludesKeys() && waiter.state == Open && e.isOlderRequest(waiter, owner) {
			return waiter
		}
	}
	return nil
}

// GetOldestKeySharerPriority returns the lowest priority among the other holders of keys for which owner waits, or 0.
func (t *Table) GetOldestKeySharerPriority(owner *Owner) (oldest uint64) {
	if owner.waitingAt == nil || !owner.request.excludesKeys() {
		return 0
	}
	t.latchShards(owner.waitingAt.shardSet)
	owner.waitingAt.visitKeySharers(owner, func(sharer *Owner) bool {
		oldest = min(cmp.Or(oldest, sharer.Priority), sharer.Priority)
		return true
	})
	return oldest
}

// IsFirstWaiter reports whether o is at the head of the queue of an entry.
func (o *Owner) IsFirstWaiter() bool { return o.waitingAt != nil && o.waitingAt.waiters[0] == o }

// Enqueue moves owner to the queue of entry, or out of its queue if entry is nil.
func (t *Table) Enqueue(owner *Owner, entry *Entry, request Request) {
	previous := owner.waitingAt
	t.latchShards(previous.GetShardSet() | entry.GetShardSet())
	owner.waitingAt = entry
	owner.request = request
	owner.refusesBypass = false
	if previous != nil {
		if index := slices.Index(previous.waiters, owner); index == 0 {
			previous.waiters[0] = nil
			previous.waiters = previous.waiters[1:]
		} else {
			previous.waiters = slices.Delete(previous.waiters, index, index+1)
		}
	}
	if entry != nil {
		entry.insertWaiter(owner)
	}
	if previous != nil {
		previous.wakeOrDelete()
	}
}

func (e *Entry) insertWaiter(owner *Owner) {
	own, index := owner.FindLock(e), len(e.waiters)
	precedes := func(waiter *Owner) bool {
		return e.precedesWaiter(owner, own, owner.request, waiter, waiter.FindLock(e))
	}
	if own == nil {
		for index > 0 && precedes(e.waiters[index-1]) {
			index--
		}
	} else if first := slices.IndexFunc(e.waiters, precedes); first >= 0 { // the later waiters wait for that one
		index = first
	}
	e.waiters = slices.Insert(e.waiters, index, owner)
	if index < len(e.waiters)-1 && !e.IsBlocked(owner, owner.request) {
		owner.Transaction.Wake()
	}
}

// findLockOf differs from Owner.FindLock in that the latch of e suffices for any owner.
func (e *Entry) findLockOf(owner *Owner) *Lock {
	if index := slices.IndexFunc(e.locks, func(lock *Lock) bool { return lock.owner == owner }); index >= 0 {
		return e.locks[index]
	}
	return nil
}

// SetBypassRefused says whether the requests that may bypass owner, which is in the queue of an entry, must wait behind it.
func (t *Table) SetBypassRefused(owner *Owner, isRefused bool) {
	if owner.refusesBypass == isRefused {
		return
	}
	t.latchShards(owner.waitingAt.shardSet)
	owner.refusesBypass = isRefused
	if !isRefused {
		owner.waitingAt.wakeOrDelete()
	}
}

// SetKeySharersRefused is SetBypassRefused for an owner that holds entry exclusively, and whose write waits for its readers. entry may be nil.
func (t *Table) SetKeySharersRefused(owner *Owner, entry *Entry, isRefused bool) {
	if t.latchShards(entry.GetShardSet()); entry != nil && entry.exclusive != nil && entry.exclusive.owner == owner {
		entry.exclusive.refusesKeySharers = isRefused
	}
}

// RefusesKeySharers returns the latest argument of Table.SetKeySharersRefused for the holder of e, whose wait may have ended since.
func (e *Entry) RefusesKeySharers() bool {
	return e != nil && e.exclusive != nil && e.exclusive.refusesKeySharers
}

// Dequeue removes owner from the queue of an entry, if it is in one.
func (t *Table) Dequeue(owner *Owner) { t.Enqueue(owner, nil, Request{}) }

// wakeOrDelete wakes the waiters of e that may now proceed, or deletes e if it is unused.
func (e *Entry) wakeOrDelete() {
	if len(e.locks) == 0 && len(e.waiters) == 0 {
		e.shard.deleteEntry(e)
		e.counters.Reset()
		*e = Entry{locks: e.locks, counters: e.counters}
		entryPool.Put(e)
		return
	}
	var granted Request
	for index, waiter := range e.waiters {
		if (index == 0 || waiter.request != granted) && e.IsBlocked(waiter, waiter.request) {
			return
		}
		waiter.Transaction.Wake()
		granted = waiter.request
		if granted.Mode == Exclusive {
			return
		}
	}
}
