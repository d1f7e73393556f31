package locktable

import (
	"fmt"

	"spate/internal/kv/row"
)

func (l *Lock) addSharedMode(request Request) {
	l.sharedColumns |= request.Columns
	l.entry.sharedColumns |= request.Columns
	l.sharesKeys = l.sharesKeys || request.GuardsKeys
	if !request.IsForExistence() {
		l.blockingColumns |= request.Columns &^ row.Existence
	}
	if !request.Origin.IsImplicit() {
		if l.explicitColumns == 0 {
			l.sharedPosition = l.owner.Position
		}
		l.explicitColumns |= request.Columns
		if request.IsForExistence() {
			l.keyColumns |= request.Columns
		} else if !l.blocksUpdates {
			l.blocksUpdates, l.blockingPosition = true, l.owner.Position
		}
	}
}

func (l *Lock) addExclusiveMode(request Request) {
	if l.entry.exclusive != nil && l.entry.exclusive != l {
		panic(fmt.Sprintf("locktable: second exclusive lock on key %x", l.entry.key))
	}
	if l.exclusiveOrigin.IsImplicit() {
		l.exclusivePosition = l.owner.Position
	}
	l.isExclusive = true
	l.readsAllColumns = l.readsAllColumns || !request.Origin.IsImplicit() && !request.IsDuplicateInsert
	if request.GuardsKeys && !l.excludesKeys {
		l.excludesKeys, l.keyExclusionPosition = true, l.owner.Position
	}
	l.exclusiveOrigin = max(l.exclusiveOrigin, request.Origin)
	l.entry.exclusive = l
}

// dropExclusiveMode requires that l is exclusive and open, and has no put or delete. It wakes no waiter.
func (l *Lock) dropExclusiveMode() {
	l.isExclusive = false
	l.readsAllColumns = false
	l.excludesKeys = false
	l.exclusiveOrigin = Implicit
	l.entry.exclusive = nil
}

// IsExclusiveSince reports whether l is explicit and exclusive, and its owner had at most an implicit lock before position.
func (l *Lock) IsExclusiveSince(position uint32) bool {
	return l.exclusiveOrigin == Explicit && l.exclusivePosition >= position && (l.explicitColumns == 0 || l.sharedPosition >= position) && l.undone == nil
}

// isLearned accepts a nil l.
func (l *Lock) isLearned() bool { return l != nil && l.exclusiveOrigin == Learned }

func (l *Lock) hasImplicitMode() bool {
	return l.origin.IsImplicit() || l.isExclusive && l.exclusiveOrigin.IsImplicit() || l.sharedColumns != l.explicitColumns
}

// narrowLocks calls narrow for each lock of open owner on a single key, and releases those that it leaves without a mode.
// narrow reports whether it has changed the lock.
func (t *Table) narrowLocks(owner *Owner, narrow func(*Lock) bool) {
	t.ReleaseKeys(owner, func(lock *Lock) bool {
		isChanged := narrow(lock)
		if isChanged {
			lock.entry.wakeOrDelete()
		}
		return !lock.isExclusive && lock.sharedColumns == 0 && !lock.HasReservations() && lock.undone == nil
	})
}

// ReleaseImplicitLocks releases what open owner holds only through implicit requests.
func (t *Table) ReleaseImplicitLocks(owner *Owner) {
	t.narrowLocks(owner, func(lock *Lock) bool {
		if !lock.hasImplicitMode() {
			return false
		}
		if lock.isExclusive && lock.exclusiveOrigin.IsImplicit() {
			lock.dropExclusiveMode()
		}
		lock.sharedColumns = lock.explicitColumns
		lock.blockingColumns &= lock.explicitColumns
		return true
	})
	t.ReleaseRanges(owner, (*Range).IsImplicit)
}

// ReleaseSince releases the modes that open owner has taken from position on, whose writes must be undone, on the keys for which
// isReleased returns true. It receives the columns that those modes protect. Implicit modes and reservations stay.
func (t *Table) ReleaseSince(owner *Owner, position uint32, isReleased func(key []byte, columns row.Mask) bool) {
	t.narrowLocks(owner, func(lock *Lock) bool {
		dropsExclusive := !lock.exclusiveOrigin.IsImplicit() && lock.exclusivePosition >= position
		dropsShared := lock.explicitColumns != 0 && lock.sharedPosition >= position || lock.blocksUpdates && lock.blockingPosition >= position
		columns := lock.explicitColumns
		if dropsExclusive && lock.exclusiveOrigin == Explicit {
			columns |= row.Existence
			if lock.readsAllColumns {
				columns = row.AllColumns
			}
		}
		dropsKeyExclusion := lock.excludesKeys && lock.keyExclusionPosition >= position
		if !dropsExclusive && !dropsShared && !dropsKeyExclusion || !isReleased(lock.GetKey(), columns) {
			return false
		}
		lock.excludesKeys = lock.excludesKeys && !dropsKeyExclusion
		if dropsExclusive {
			lock.dropExclusiveMode()
		}
		if dropsShared {
			if lock.sharedPosition >= position {
				lock.keyColumns, lock.sharesKeys = 0, false
			}
			lock.sharedColumns = lock.sharedColumns&^lock.explicitColumns | lock.keyColumns
			lock.blockingColumns &^= lock.explicitColumns
			lock.explicitColumns, lock.blocksUpdates = lock.keyColumns, false
		}
		return true
	})
}
