package locktable

import (
	"slices"

	"spate/internal/kv/row"
	"spate/internal/txn/escrow"
)

// A reservation that a rollback has undone blocks nobody. But its owner has seen the result of its condition, so the invariant stays,
// and a change of another owner that could alter that result marks it as violated.

// maxSavedReservations bounds Lock.savedReservations. Without an element, a rollback keeps more than it must.
const maxSavedReservations = 8

// savedReservations holds the reservations of a lock before the first Reserve at position.
type savedReservations struct {
	position uint32
	holder   escrow.Holder
}

// undoneReservations belongs to one lock.
type undoneReservations struct {
	invariants escrow.Holder
	isViolated bool
}

// Reserve adds the reservations that Entry.DecideDeltas returned for the committed version stored.
func (l *Lock) Reserve(stored []byte, reservations []escrow.Reservation) {
	entry, position := l.entry, l.recordUpgrade(Request{})
	if count := len(l.savedReservations); !l.HasReservations() {
		l.reservationPosition = position
	} else if position > l.reservationPosition && (count == 0 || position > l.savedReservations[count-1].position) {
		kept := l.savedReservations[max(count+1-maxSavedReservations, 0):]
		l.savedReservations = slices.Insert(kept, len(kept), savedReservations{position, l.reservations.Clone()})
	}
	entry.counters.Reserve(&l.reservations, reservations)
	l.markViolatedInvariants(func(other *Lock) bool {
		return !entry.counters.SatisfiesInvariants(&other.undone.invariants, &other.reservations, entry.ApplyBase(stored))
	})
}

// GetLinkedColumns is escrow.Row.GetLinkedColumns. e must not be nil.
func (e *Entry) GetLinkedColumns(columns row.Mask) row.Mask {
	return e.counters.GetLinkedColumns(columns)
}

// markViolatedInvariants calls isViolated for the other locks on the key of l that have undone reservations.
func (l *Lock) markViolatedInvariants(isViolated func(other *Lock) bool) {
	if l.entry.undoneCount == 0 {
		return
	}
	for _, other := range l.entry.locks {
		if other != l && other.undone != nil && isViolated(other) {
			other.undone.isViolated = true
		}
	}
}

// UndoReservations withdraws the reservations that open owner has made from position on, whose writes must be undone, and reports
// whether there were any. The owner must then validate Lock.GetUndoneInvariants, and lock those columns when it prepares.
func (t *Table) UndoReservations(owner *Owner, position uint32) (hasUndone bool) {
	t.narrowLocks(owner, position, func(lock *Lock) bool {
		var kept escrow.Holder
		index := slices.IndexFunc(lock.savedReservations, func(saved savedReservations) bool { return saved.position >= position })
		switch {
		case lock.HasReservations() && lock.reservationPosition >= position:
			lock.savedReservations = nil
		case index >= 0:
			kept, lock.savedReservations = lock.savedReservations[index].holder, lock.savedReservations[:index]
		default:
			return false
		}
		if lock.undone == nil {
			lock.undone = &undoneReservations{}
			lock.entry.undoneCount++
		}
		lock.undone.invariants.Merge(&lock.reservations)
		lock.entry.counters.Exclude(&lock.reservations)
		lock.reservations = kept
		lock.entry.counters.Include(&lock.reservations)
		hasUndone = true
		return true
	})
	return hasUndone
}

// GetUndoneInvariants returns the columns of the undone reservations of l, and whether the result of one may have changed.
func (l *Lock) GetUndoneInvariants() (columns row.Mask, isViolated bool) {
	if l.undone == nil {
		return 0, false
	}
	return l.undone.invariants.GetColumns(), l.undone.isViolated
}
