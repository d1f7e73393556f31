package locktable

import (
	"slices"

	"spate/internal/kv/row"
)

// The queue rule: a request yields to the conflicting waiters that precede it. A waiter precedes if it is older, so the oldest
// transaction finishes (I14), and a retry keeps its position. In the queue of a key, its holders come first, because the others
// wait for them anyway.

// IsOlderThan is the order of every queue: those of keys, those of ranges, and that of prepares against pending writes.
func (o *Owner) IsOlderThan(other *Owner) bool { return o.Priority < other.Priority }

// precedesWaiter reports whether a new request of owner belongs before waiter in the queue of e. System keys keep arrival order,
// because old transactions can take and release an advisory lock without end.
func (e *Entry) precedesWaiter(owner *Owner, hasLock bool, waiter *Owner, isHolder func(*Owner) bool) bool {
	isOlder := e.isOlderRequest(owner, waiter)
	if hasLock {
		return isOlder || !isHolder(waiter)
	}
	return isOlder && !isHolder(waiter)
}

func (e *Entry) isOlderRequest(owner, other *Owner) bool {
	return owner.IsOlderThan(other) && e.isUserKey()
}

// isBehindWaiter reports whether granting request could starve the first waiter. Requests of the waiter's own kind may
// overtake it, because what admits them also wakes it, unless it has used Table.SetOvertakingRefused.
func (e *Entry) isBehindWaiter(owner *Owner, request Request) bool {
	if len(e.waiters) == 0 || request.IsForExistence() || request.Preempts && e.isUserKey() || owner.FindLock(e) != nil {
		return false
	}
	for _, waiter := range e.waiters {
		ahead := waiter.request
		switch {
		case waiter == owner, owner.waitingAt != e && e.precedesWaiter(owner, false, waiter, e.hasLockOf):
			return false
		case request.Mode == Exclusive:
			return ahead.Mode != Exclusive || ahead.RankLimit == 0 && request.RankLimit != 0
		case ahead.Mode == Exclusive, (ahead.Mode != request.Mode || waiter.refusesOvertaking) && ahead.Columns&request.Columns != 0:
			return true
		}
	}
	return false
}

// ListBlockers returns the owners for which owner waits, directly or behind another waiter, if it is in the queue of an entry.
func (t *Table) ListBlockers(owner *Owner) (blockers []*Owner) {
	if owner.waitingAt == nil {
		return nil
	}
	t.latchShards(owner.waitingAt.shardSet)
	guardsKeys := slices.ContainsFunc(owner.waitingAt.locks, func(lock *Lock) bool { return lock.sharesKeys }) && owner.waitsForSharedKeys()
	usedColumns, changedColumns := owner.getAwaitedColumns()
	for _, other := range owner.waitingAt.locks {
		isAwaited := other.isExclusive || other.sharedColumns&changedColumns != 0 || other.reservations.GetColumns()&usedColumns != 0
		if other.owner != owner && isAwaited && other.conflictsWith(Request{Mode: Exclusive, GuardsKeys: guardsKeys}) {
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

// waitsForSharedKeys reports whether queued o, or a waiter ahead of it, has an exclusive request with GuardsKeys.
func (o *Owner) waitsForSharedKeys() bool {
	for _, waiter := range o.waitingAt.waiters {
		if excludesKeys := waiter.request.excludesKeys(); excludesKeys || waiter == o {
			return excludesKeys
		}
	}
	return false
}

// FindOlderKeyExcluder returns an open waiter of e that is older than owner and has an exclusive request with GuardsKeys, or nil.
// e must not be nil.
func (e *Entry) FindOlderKeyExcluder(owner *Owner) *Owner {
	for _, waiter := range e.waiters {
		if waiter.request.excludesKeys() && waiter.state == Open && e.isOlderRequest(waiter, owner) {
			return waiter
		}
	}
	return nil
}

// IsFirstWaiter reports whether o is at the head of the queue of an entry.
func (o *Owner) IsFirstWaiter() bool { return o.waitingAt != nil && o.waitingAt.waiters[0] == o }

// Enqueue moves owner to the queue of entry, or out of its queue if entry is nil.
func (t *Table) Enqueue(owner *Owner, entry *Entry, request Request) {
	previous := owner.waitingAt
	t.latchShards(previous.GetShardSet() | entry.GetShardSet())
	owner.waitingAt = entry
	owner.request = request
	owner.refusesOvertaking = false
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
	isHolder := func(other *Owner) bool { return other.FindLock(e) != nil }
	index, hasLock := len(e.waiters), isHolder(owner)
	for index > 0 && e.precedesWaiter(owner, hasLock, e.waiters[index-1], isHolder) {
		index--
	}
	e.waiters = slices.Insert(e.waiters, index, owner)
	if index < len(e.waiters)-1 && !e.IsBlocked(owner, owner.request) {
		owner.Transaction.Wake()
	}
}

// hasLockOf differs from Owner.FindLock in that the latch of e suffices for any owner.
func (e *Entry) hasLockOf(owner *Owner) bool {
	return slices.ContainsFunc(e.locks, func(lock *Lock) bool { return lock.owner == owner })
}

// SetOvertakingRefused says whether later requests for the same mode and columns must wait behind owner, which is in
// the queue of an entry.
func (t *Table) SetOvertakingRefused(owner *Owner, isRefused bool) {
	if owner.refusesOvertaking == isRefused {
		return
	}
	t.latchShards(owner.waitingAt.shardSet)
	owner.refusesOvertaking = isRefused
	if !isRefused {
		owner.waitingAt.wakeOrDelete()
	}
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
