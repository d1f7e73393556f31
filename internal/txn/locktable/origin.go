package locktable

import (
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// Origin says why a lock was taken. A lock that is taken again keeps the greater origin.
type Origin uint8

// Origins.
const (
	// Implicit locks only avoid conflicts. Their reads are validated too, so they may be released at any time.
	Implicit Origin = iota
	// Adaptive locks are implicit exclusive locks, of which a request with Preempts leaves nothing.
	Adaptive
	// Unvalidated locks are the only protection of a read that requested no lock.
	Unvalidated
	// AbsentKey locks are Unvalidated ones on keys without a row.
	AbsentKey
	// Claimed locks last until their transaction gives them up.
	Claimed
	// Explicit locks last until their transaction ends.
	Explicit
)

// IsImplicit reports whether o is Implicit or Adaptive.
func (o Origin) IsImplicit() bool { return o <= Adaptive }

// IsRequested reports whether the statement asked for the lock. Any other lock may delay a request, but must not fail it (I16).
func (o Origin) IsRequested() bool { return o >= Claimed }

// isUnrequestedExclusive accepts a nil l.
func (l *Lock) isUnrequestedExclusive() bool {
	return l.IsExclusive() && !l.exclusiveOrigin.IsRequested()
}

func (e *Entry) isUserKey() bool { return keys.GetIndex(e.key) >= keys.FirstUserID }

// FindRequestedHolder returns the latest holder of a requested exclusive lock, unless that is owner or owner follows it.
func (e *Entry) FindRequestedHolder(owner *Owner) *Owner {
	holder := e.GetExclusiveOwner()
	switch {
	case holder == nil || holder == owner:
		return nil
	case !e.exclusive.isUnrequestedExclusive():
		return holder
	case e.barrier != nil:
		return e.barrier.owner
	}
	return nil
}

// IsBlockedByClient reports whether request of owner waits for a lock that a client has requested. e must not be nil.
func (e *Entry) IsBlockedByClient(owner *Owner, request Request) bool {
	request.Preempts = true
	isBlocked := e.isBehindWaiter(owner, request) || request.Mode == Escrow &&
		slices.ContainsFunc(e.locks, func(other *Lock) bool { return other.owner != owner && other.GetWrittenColumns()&request.Columns != 0 })
	e.VisitConflicts(owner, request, func(other *Owner) bool {
		isBlocked = isBlocked || !other.IsInternal || !e.isUserKey()
		return !isBlocked
	})
	return isBlocked
}

// HasClientReadLock reports whether a client has requested a lock of o on one of columns of key. entry is that of key, or nil.
func (o *Owner) HasClientReadLock(entry *Entry, key []byte, columns row.Mask) bool {
	isOnKey := func(lock *Lock) bool {
		return lock.owner == o && lock.origin.IsRequested() && lock.explicitColumns&columns != 0
	}
	isOnRange := func(lock *rangeLock) bool { return lock.Origin.IsRequested() && lock.Contains(key) }
	return !o.IsInternal && (entry != nil && slices.ContainsFunc(entry.locks, isOnKey) || slices.ContainsFunc(o.rangeLocks, isOnRange))
}

// preemptLocks downgrades the unrequested locks that exclude request of owner. What they have read stays locked against writes.
func (e *Entry) preemptLocks(owner *Owner, request Request) {
	if e.exclusive.isUnrequestedExclusive() && e.exclusive.owner != owner && !request.IsForExistence() {
		e.exclusive.downgradeExclusiveMode()
	}
	if request.Mode != Exclusive {
		return
	}
	for _, other := range e.locks {
		if other.owner != owner && other.HasReservations() && len(other.writes) == 0 {
			other.retainColumns(other.reservations.GetColumns())
		}
	}
}

// downgradeExclusiveMode requires isUnrequestedExclusive.
func (l *Lock) downgradeExclusiveMode() {
	switch l.exclusiveOrigin {
	case Unvalidated, AbsentKey:
		l.retainColumns(l.exclusiveColumns)
	case Implicit:
		l.sharedColumns |= l.exclusiveColumns
		l.entry.sharedColumns |= l.exclusiveColumns
	default:
	}
	l.dropExclusiveMode()
}

func (l *Lock) retainColumns(columns row.Mask) {
	l.retainedColumns |= columns
	l.sharedColumns |= columns
	l.entry.sharedColumns |= columns
}
