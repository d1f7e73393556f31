package locktable

import (
	"cmp"
	"fmt"

	"spate/internal/kv/row"
)

func (l *Lock) addSharedMode(request Request) {
	l.sharedColumns |= request.Columns
	l.entry.sharedColumns |= request.Columns
	l.sharesKeys = l.sharesKeys || request.LocksKeys
	if !request.IsForExistence() {
		l.blockingColumns |= request.Columns &^ row.Existence
		if request.Origin.IsRequested() {
			l.requestedColumns |= request.Columns &^ row.Existence
		}
	}
	if !request.Origin.IsImplicit() {
		if l.explicitColumns == 0 {
			l.sharedPosition = l.recordUpgrade(request)
		}
		l.explicitColumns |= request.Columns
		if request.IsForExistence() {
			l.keyColumns |= request.Columns
		} else if !l.blocksUpdates {
			l.blocksUpdates, l.blockingPosition = true, l.recordUpgrade(request)
		}
	}
}

func (l *Lock) addExclusiveMode(request Request) {
	if l.entry.exclusive != nil && l.entry.exclusive != l {
		panic(fmt.Sprintf("locktable: second exclusive lock on key %x", l.entry.key))
	}
	if l.exclusiveOrigin.IsImplicit() {
		l.exclusivePosition = l.recordUpgrade(request)
	}
	l.isExclusive = true
	l.exclusiveColumns |= request.Columns
	if request.Origin == Explicit {
		l.exclusiveColumns = row.AllColumns
	}
	if request.LocksKeys && !l.excludesKeys {
		l.excludesKeys, l.keyExclusionPosition = true, l.recordUpgrade(request)
	}
	l.exclusiveOrigin = max(l.exclusiveOrigin, request.Origin)
	l.entry.exclusive = l
}

// lowerPosition makes a mode that l had before request survive the rollbacks that request does.
func (l *Lock) lowerPosition(request Request) {
	if request.Mode == Exclusive {
		l.exclusivePosition = min(l.exclusivePosition, request.Position)
	} else {
		l.sharedPosition, l.blockingPosition = min(l.sharedPosition, request.Position), min(l.blockingPosition, request.Position)
	}
}

// dropExclusiveMode requires that l is exclusive and open, and has no put or delete. It wakes no waiter.
func (l *Lock) dropExclusiveMode() {
	l.isExclusive = false
	l.exclusiveColumns = 0
	l.excludesKeys = false
	l.exclusiveOrigin = Implicit
	l.entry.exclusive = nil
}

// IsExclusiveSince reports whether l is exclusive with the origin Explicit or AbsentKey, and its owner had at most an implicit lock before position.
func (l *Lock) IsExclusiveSince(position uint32) bool {
	return (l.exclusiveOrigin == Explicit || l.exclusiveOrigin == AbsentKey) && l.exclusivePosition >= position &&
		(l.explicitColumns == 0 || l.sharedPosition >= position) && l.undone == nil
}

// recordUpgrade must precede each change of l that a rollback undoes. It returns the position of request.
func (l *Lock) recordUpgrade(request Request) uint32 {
	if owner := l.owner; owner.Position > l.firstPosition {
		owner.upgradePosition = max(owner.upgradePosition, owner.Position)
	}
	return cmp.Or(request.Position, l.owner.Position)
}

// hasImplicitMode is false after ReleaseImplicitLocks, also for a lock that remains with an implicit origin.
func (l *Lock) hasImplicitMode() bool {
	return l.isExclusive && l.exclusiveOrigin.IsImplicit() || l.sharedColumns != l.explicitColumns|l.retainedColumns
}

// narrowLocks calls narrow for each lock of open owner on a single key that has changed from position on, and releases those that it
// leaves without a mode. narrow reports whether it has changed the lock.
func (t *Table) narrowLocks(owner *Owner, position uint32, narrow func(*Lock) bool) {
	t.releaseKeysSince(owner, position, func(lock *Lock) bool {
		isChanged := narrow(lock)
		if isChanged {
			lock.entry.wakeOrDelete()
		}
		return !lock.isExclusive && lock.sharedColumns == 0 && !lock.HasReservations() && lock.undone == nil
	})
}

// ReleaseImplicitLocks releases what open owner holds only through implicit requests.
func (t *Table) ReleaseImplicitLocks(owner *Owner) {
	t.narrowLocks(owner, 0, func(lock *Lock) bool {
		if !lock.hasImplicitMode() {
			return false
		}
		if lock.isExclusive && lock.exclusiveOrigin.IsImplicit() {
			lock.dropExclusiveMode()
		}
		lock.sharedColumns = lock.explicitColumns | lock.retainedColumns
		lock.blockingColumns &= lock.explicitColumns
		return true
	})
	t.ReleaseRanges(owner, (*Range).IsImplicit)
}

// UndoAction says what a rollback does with the modes of a lock that are not implicit.
type UndoAction uint8

// Undo actions.
const (
	Keep UndoAction = iota
	// Demote makes the modes Implicit.
	Demote
	Release
)

// UndoSince undoes the modes that open owner has taken from position on, whose writes must be undone. chooseAction receives
// the columns that those modes protect. Implicit modes and reservations stay.
func (t *Table) UndoSince(owner *Owner, position uint32, chooseAction func(key []byte, columns row.Mask) UndoAction) {
	t.narrowLocks(owner, position, func(lock *Lock) bool { return lock.undoModesSince(position, chooseAction) })
}

// DemoteSingleRead makes l, which may be nil, Implicit if exactly one read has requested it. In a user index, it does that to the
// exclusive mode alone if the read isExclusiveRead, and only the latest has requested that. Otherwise it does
// that to the shared mode beyond the keys, if only the latest has requested it.
// It returns the columns that the owner must then validate, or 0.
func (l *Lock) DemoteSingleRead(isExclusiveRead bool) (readColumns row.Mask) {
	switch {
	case l == nil || len(l.writes) > 0:
	case l.explicitCount == 1 && !l.HasReservations():
		l.undoModesSince(0, func(_ []byte, columns row.Mask) UndoAction {
			readColumns = columns
			return Demote
		})
	case isExclusiveRead && l.isExclusiveWithdrawable && l.exclusiveOrigin == Explicit && l.entry.isUserKey():
		l.exclusiveOrigin, l.origin, l.excludesKeys, l.isExclusiveWithdrawable = Implicit, l.previousOrigin, false, false
		readColumns = l.exclusiveColumns
	case !isExclusiveRead && l.isBlockingWithdrawable && l.blocksUpdates && l.keyColumns != 0 && l.entry.isUserKey():
		readColumns = l.explicitColumns
		l.blockingColumns &^= l.keyColumns // ReleaseImplicitLocks would keep those
		l.explicitColumns, l.requestedColumns, l.blocksUpdates, l.isBlockingWithdrawable = l.keyColumns, 0, false, false
	}
	return readColumns
}

// undoModesSince reports whether it has changed l.
func (l *Lock) undoModesSince(position uint32, chooseAction func(key []byte, columns row.Mask) UndoAction) bool {
	undoesExclusive := !l.exclusiveOrigin.IsImplicit() && l.exclusivePosition >= position
	undoesShared := l.explicitColumns != 0 && l.sharedPosition >= position || l.blocksUpdates && l.blockingPosition >= position
	undoesKeyExclusion := l.excludesKeys && l.keyExclusionPosition >= position
	if !undoesExclusive && !undoesShared && !undoesKeyExclusion {
		return false
	}
	columns := l.explicitColumns
	if undoesExclusive {
		columns |= l.exclusiveColumns
	}
	action := chooseAction(l.GetKey(), columns)
	if action == Keep {
		return false
	}
	l.excludesKeys = l.excludesKeys && !undoesKeyExclusion
	if undoesExclusive && (action == Release || l.exclusiveOrigin == Claimed) {
		l.dropExclusiveMode()
	} else if undoesExclusive {
		l.exclusiveOrigin = Implicit
	}
	if undoesShared {
		if l.sharedPosition >= position {
			l.keyColumns, l.sharesKeys = 0, false
		}
		if action == Release {
			l.sharedColumns = l.sharedColumns&^l.explicitColumns | l.keyColumns | l.retainedColumns
			l.blockingColumns &^= l.explicitColumns
		}
		l.explicitColumns, l.requestedColumns, l.blocksUpdates = l.keyColumns, 0, false
	}
	if l.exclusiveOrigin.IsImplicit() && l.explicitColumns == 0 && !l.HasReservations() {
		l.origin, l.explicitCount = l.exclusiveOrigin, 0
	}
	return true
}
