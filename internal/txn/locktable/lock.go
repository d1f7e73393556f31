package locktable

import (
	"fmt"
	"slices"

	"spate/internal/engine/lsm"
	"spate/internal/kv/row"
	"spate/internal/txn/escrow"
)

// Write is the effect of a transaction's uncommitted writes on one key.
type Write struct {
	Value   []byte
	Columns row.Mask
	// Position is the latest savepoint before the write.
	Position uint32
	Kind     lsm.Kind
}

// IsComplete reports whether w, which may be nil, determines the row without its previous version.
func (w *Write) IsComplete() bool { return w != nil && w.Kind != lsm.Delta }

// ApplyTo returns the row after w, which may be nil.
func (w *Write) ApplyTo(previous []byte) []byte {
	switch {
	case w == nil:
		return previous
	case w.Kind == lsm.Put:
		return w.Value
	case w.Kind == lsm.Delete || previous == nil:
		return nil
	}
	return row.AppendSum(nil, previous, w.Value)
}

// Lock is what one owner has on one key.
type Lock struct {
	owner *Owner
	entry *Entry
	// list is entry.locks, or the superseded locks of another one. index is the position in it.
	list  *[]*Lock
	index int
	// sharedColumns holds the columns that the owner has read, and explicitColumns those of explicit requests.
	sharedColumns, explicitColumns row.Mask
	// blockingColumns is the part of sharedColumns that conflicts with an exclusive lock as such, and requestedColumns the requested part of that.
	blockingColumns, requestedColumns row.Mask
	// retainedColumns is the part of sharedColumns that replaces preempted modes whose reads are not validated.
	retainedColumns row.Mask
	// exclusiveColumns holds the columns that the requests in mode Exclusive have read.
	exclusiveColumns row.Mask
	isExclusive      bool
	// explicitCount counts the grants that were not implicit, up to 2.
	explicitCount uint8
	// isExclusiveWithdrawable is set if the latest of those grants is the only one in mode Exclusive. previousOrigin preceded it.
	isExclusiveWithdrawable bool
	previousOrigin          Origin
	// isBlockingWithdrawable is set if the latest of those grants is the one that has set blocksUpdates.
	isBlockingWithdrawable bool
	// keyColumns holds the explicit requests for existence or keys. blocksUpdates is set by any other, first at blockingPosition.
	keyColumns       row.Mask
	blocksUpdates    bool
	blockingPosition uint32
	// sharesKeys and excludesKeys are set by a request with LocksKeys in mode Shared and Exclusive.
	sharesKeys, excludesKeys bool
	// refusesKeySharers is the argument of Table.SetKeySharersRefused.
	refusesKeySharers bool
	// keyExclusionPosition is Owner.Position at the request that set excludesKeys.
	keyExclusionPosition uint32
	// firstPosition is Owner.Position at the first request.
	firstPosition uint32
	// origin is the greatest of all requests, and exclusiveOrigin of those in mode Exclusive.
	origin, exclusiveOrigin Origin
	// The positions are Owner.Position at the first request in each mode that was not implicit.
	sharedPosition, exclusivePosition uint32
	// writes holds deltas, then puts and deletes. Each element is the sum of those before it and itself.
	writes       []Write
	reservations escrow.Holder
	// reservationPosition is Owner.Position at the first of reservations, and savedReservations ascends by position.
	reservationPosition uint32
	savedReservations   []savedReservations
	// undone is nil unless Table.UndoReservations has changed the lock.
	undone *undoneReservations
	// superseded holds prepared locks that this prepared one follows. Whoever follows this one need not know them.
	superseded []*Lock
	// earlierWrite and laterWrite link the list of Entry.firstWrite.
	earlierWrite, laterWrite *Lock
}

// GetKey returns the locked key.
func (l *Lock) GetKey() []byte { return l.entry.key }

// GetEntry returns the entry of the locked key.
func (l *Lock) GetEntry() *Entry { return l.entry }

// GetOrigin returns why l was taken.
func (l *Lock) GetOrigin() Origin { return l.origin }

// IsOnlyClaimed reports whether l, which may be nil, has the origin Claimed and protects no other read.
func (l *Lock) IsOnlyClaimed() bool {
	return l != nil && l.origin == Claimed && l.explicitCount == 1 && l.retainedColumns == 0
}

// IsRequestedExclusive reports whether a statement has asked for l, which may be nil, in mode Exclusive.
func (l *Lock) IsRequestedExclusive() bool { return l.IsExclusive() && l.exclusiveOrigin.IsRequested() }

// GetSharedColumns returns the columns that were locked in mode Shared.
func (l *Lock) GetSharedColumns() row.Mask { return l.sharedColumns }

// IsExclusive reports whether l, which may be nil, was granted in mode Exclusive.
func (l *Lock) IsExclusive() bool { return l != nil && l.isExclusive }

// ExcludesKeys reports whether l was granted to an exclusive request with LocksKeys.
func (l *Lock) ExcludesKeys() bool { return l.excludesKeys }

// HasReservations reports whether l, which may be nil, holds part of a counter in escrow.
func (l *Lock) HasReservations() bool { return l != nil && !l.reservations.IsEmpty() }

// GetWriteCount returns the number of writes that PopWrite can undo.
func (l *Lock) GetWriteCount() int { return len(l.writes) }

// GetWrite returns the effect of all writes, or nil. l may be nil.
func (l *Lock) GetWrite() *Write {
	if l == nil || len(l.writes) == 0 {
		return nil
	}
	return &l.writes[len(l.writes)-1]
}

// GetWriteBefore is GetWrite for the writes made before savepoint, or for all if that is 0.
func (l *Lock) GetWriteBefore(savepoint uint32) *Write {
	if l == nil {
		return nil
	}
	for index := len(l.writes) - 1; index >= 0; index-- {
		if savepoint == 0 || l.writes[index].Position < savepoint {
			return &l.writes[index]
		}
	}
	return nil
}

// GetWrittenColumns returns the columns that the writes change. l may be nil.
func (l *Lock) GetWrittenColumns() row.Mask {
	if write := l.GetWrite(); write != nil {
		return write.Columns
	}
	return 0
}

// PushWrite adds a write. A delta must include the earlier ones.
func (l *Lock) PushWrite(write Write) {
	l.owner.assertState(Open, "PushWrite")
	if !l.isExclusive && (write.IsComplete() || !l.HasReservations()) {
		panic(fmt.Sprintf("locktable: write of kind %d to key %x without a sufficient lock", write.Kind, l.entry.key))
	}
	write.Columns |= l.GetWrittenColumns()
	l.writes = append(l.writes, write)
	l.entry.writtenColumns |= write.Columns
	if write.IsComplete() {
		l.markViolatedInvariants(func(other *Lock) bool { return other.undone.invariants.GetColumns()&write.Columns != 0 })
	}
}

// PopWrite undoes the latest write.
func (l *Lock) PopWrite() {
	l.owner.assertState(Open, "PopWrite")
	*l.GetWrite() = Write{} // frees the value
	l.writes = l.writes[:len(l.writes)-1]
}

// GetFirstDelete returns the oldest write of l if that is a delete, and the only write at its position. Otherwise it returns nil.
func (l *Lock) GetFirstDelete() *Write {
	if len(l.writes) == 0 || l.writes[0].Kind != lsm.Delete || len(l.writes) > 1 && l.writes[1].Position <= l.writes[0].Position {
		return nil
	}
	return &l.writes[0]
}

// RemoveFirstDelete removes the result of GetFirstDelete, which the owner must keep elsewhere.
func (l *Lock) RemoveFirstDelete() {
	l.owner.assertState(Open, "RemoveFirstDelete")
	l.writes = slices.Delete(l.writes, 0, 1)
}

// addToList adds l to list. Only the reservations of locks that are not superseded count.
func (l *Lock) addToList(list *[]*Lock) {
	l.list = list
	l.index = len(*list)
	*list = append(*list, l)
	if list == &l.entry.locks {
		l.entry.counters.Include(&l.reservations)
	}
}

func (l *Lock) removeFromList() {
	locks := *l.list
	last := len(locks) - 1
	locks[last].index = l.index
	locks[l.index] = locks[last]
	locks[last] = nil
	*l.list = locks[:last]
	if l.list == &l.entry.locks {
		l.entry.counters.Exclude(&l.reservations)
	}
}

// Grant gives owner the lock of request on key, whose entry may be nil. The request must not be blocked. Without an
// entry, Grant retains key.
func (s *Shard) Grant(owner *Owner, entry *Entry, key []byte, request Request) *Lock {
	owner.assertState(Open, "Grant")
	lock := owner.FindLock(entry)
	if entry == nil {
		entry = entryPool.Get().(*Entry)
		entry.key = key
		s.insertEntry(entry)
	}
	if lock == nil {
		lock = lockPool.Get().(*Lock)
		lock.owner = owner
		lock.entry = entry
		lock.firstPosition = owner.Position
		lock.addToList(&entry.locks)
		owner.locks = append(owner.locks, lock)
	}
	if request.Preempts {
		entry.preemptLocks(owner, request)
	}
	if !request.Origin.IsImplicit() && (!request.IsRepeated || lock.explicitCount == 0) {
		lock.explicitCount = min(lock.explicitCount+1, 2)
		lock.isExclusiveWithdrawable, lock.previousOrigin = request.Mode == Exclusive && lock.exclusiveOrigin.IsImplicit(), lock.origin
		lock.isBlockingWithdrawable = request.Mode == Shared && !request.IsForExistence() && !lock.blocksUpdates
	}
	lock.origin = max(lock.origin, request.Origin)
	switch request.Mode {
	case Shared:
		lock.addSharedMode(request)
	case Exclusive:
		lock.addExclusiveMode(request)
	case Escrow:
	}
	if request.Position != 0 {
		lock.lowerPosition(request)
	}
	return lock
}

// FindLock returns the lock of o on entry, which may be nil.
func (o *Owner) FindLock(entry *Entry) *Lock {
	if entry == nil {
		return nil
	}
	candidates := entry.locks
	if len(o.locks) < len(candidates) {
		candidates = o.locks
	}
	for _, candidate := range candidates {
		if candidate.owner == o && candidate.entry == entry {
			return candidate
		}
	}
	return nil
}

// maxPooledCapacity bounds the slices that a pooled Lock keeps.
const maxPooledCapacity = 8

// remove removes l from its entry. The caller removes it from its owner.
func (l *Lock) remove() {
	entry := l.entry
	l.removeFromList()
	if entry.exclusive == l {
		entry.exclusive = nil
	}
	if l.undone != nil {
		entry.undoneCount--
	}
	if l.owner.state == Prepared {
		removePrepared(l)
	}
	entry.wakeOrDelete()
	if cap(l.writes) <= maxPooledCapacity && cap(l.superseded) <= maxPooledCapacity {
		clear(l.writes[:cap(l.writes)])
		clear(l.superseded)
		l.reservations.Reset()
		*l = Lock{writes: l.writes[:0], reservations: l.reservations, superseded: l.superseded[:0]}
		lockPool.Put(l)
	}
}
