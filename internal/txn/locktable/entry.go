package locktable

import (
	"cmp"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/txn/escrow"
)

// Mode is the mode of a lock on one key.
type Mode uint8

// Modes.
const (
	// Shared keeps others from changing some columns. A lock on nothing but the row's existence conflicts only with
	// an insert or a delete, not with an exclusive lock as such.
	Shared Mode = iota
	// Escrow permits deltas beside those of others.
	Escrow
	// Exclusive permits puts and deletes.
	Exclusive
)

// Request asks for a lock on one key.
type Request struct {
	// Columns holds the columns that the request reads, or that mode Escrow changes. A requested exclusive lock covers all.
	Columns row.Mask
	// RankLimit lets the request follow the prepared owners of lower rank. With 0 it waits for their outcomes.
	RankLimit hlc.Timestamp
	Mode      Mode
	Origin    Origin
	// Preempts makes the request conflict only with requested locks. See Entry.preemptLocks.
	Preempts bool
	// LocksKeys makes a request in mode Shared conflict only with writes of its columns, and with exclusive locks that have it too.
	// An open delta meets such a lock when it commits.
	LocksKeys bool
	// IsRepeated makes the request count as the same read as the previous one. See Lock.DemoteSingleRead.
	IsRepeated bool
	// Position, unless it is 0, is an earlier savepoint than Owner.Position to which the lock belongs.
	Position uint32
}

// IsForExistence reports whether r keeps only the row, or the row under its keys, in existence.
func (r Request) IsForExistence() bool {
	return r.Mode == Shared && (r.Columns == row.Existence || r.LocksKeys)
}

func (r Request) excludesKeys() bool { return r.Mode == Exclusive && r.LocksKeys }

// Entry exists for each key that is locked or waited for. The methods that only read accept a nil receiver.
type Entry struct {
	key  []byte
	hash uint64
	// next is the following entry of a bucket of shard.
	next  *Entry
	shard *Shard
	// locks holds those that are not superseded.
	locks []*Lock
	// exclusive is the exclusive lock that has not been passed on, or nil.
	exclusive *Lock
	// barrier is the latest exclusive lock that is prepared, and base the latest of those with a put or delete.
	barrier, base *Lock
	// waiters is in the order of insertWaiter. Those with a lock come first.
	waiters []*Owner
	// firstWrite and lastWrite are the ends of the list of all prepared locks with a write, which ascends by proposal.
	firstWrite, lastWrite *Lock
	// These two locate an entry with a prepared write in Shard.preparedKeys.
	isSorted      bool
	unsortedIndex int32
	// undoneCount is the number of locks with undone reservations.
	undoneCount int32
	// shardSet is a copy of shard.set, whose cache line other cores change.
	shardSet ShardSet
	// sharedColumns is a superset of what locks read, writtenColumns of what they write, and preparedColumns of what prepared ones
	// write. With counters they keep the cost of an operation on a hot row independent of the number of locks.
	sharedColumns, writtenColumns, preparedColumns row.Mask
	counters                                       escrow.Row
}

// GetKey returns the key of e, which must not be nil.
func (e *Entry) GetKey() []byte { return e.key }

// GetShardSet returns the set that contains only the shard of e, or no shard if e is nil. It needs no latch.
func (e *Entry) GetShardSet() ShardSet {
	if e == nil {
		return 0
	}
	return e.shardSet
}

// CountWaiters returns the length of the queue of e, which must not be nil.
func (e *Entry) CountWaiters() int { return len(e.waiters) }

// GetExclusiveOwner returns the latest owner of an exclusive lock, or nil.
func (e *Entry) GetExclusiveOwner() *Owner {
	switch {
	case e != nil && e.exclusive != nil:
		return e.exclusive.owner
	case e != nil && e.barrier != nil:
		return e.barrier.owner
	}
	return nil
}

// ListOwners yields the owners of the locks that are not superseded.
func (e *Entry) ListOwners(yield func(*Owner) bool) {
	for index := 0; e != nil && index < len(e.locks); index++ {
		if !yield(e.locks[index].owner) {
			return
		}
	}
}

// conflictsWith reports whether another owner's request must wait for l or follow it. Readers that are not open conflict
// only with the write itself (see Table.VisitReaders), unless they are prepared and have asked for the lock.
func (l *Lock) conflictsWith(request Request) bool {
	isExclusive, readColumns, hasReservations := l.isExclusive, l.blockingColumns, l.HasReservations()
	if request.Preempts {
		isExclusive, readColumns, hasReservations = l.exclusiveOrigin.IsRequested(), l.requestedColumns, hasReservations && len(l.writes) > 0
	}
	if l.owner.state == Prepared && request.Mode == Exclusive {
		readColumns = l.requestedColumns
	} else if l.owner.state != Open {
		readColumns = 0
	}
	switch request.Mode {
	case Shared:
		return isExclusive && !request.IsForExistence() || l.GetWrittenColumns()&request.Columns != 0
	case Escrow:
		return isExclusive || readColumns&request.Columns != 0
	default:
		return isExclusive || readColumns != 0 || hasReservations || l.sharesKeys && request.LocksKeys
	}
}

// VisitConflicts calls visit for the owners whose locks conflict with request of owner, until it returns false. If the
// request is not blocked, they are its predecessors. It leaves out those that a visited owner follows.
func (e *Entry) VisitConflicts(owner *Owner, request Request, visit func(*Owner) bool) {
	if e == nil {
		return
	}
	if e.exclusive != nil && e.exclusive.owner == owner {
		if request.Mode == Exclusive && request.LocksKeys && !e.exclusive.excludesKeys {
			e.visitKeySharers(owner, visit)
		}
		return
	}
	if request.Mode == Escrow && !request.Preempts && e.sharedColumns&request.Columns == 0 {
		if latest := e.GetExclusiveOwner(); latest != nil {
			visit(latest)
		}
		return
	}
	if request.Mode == Shared && e.writtenColumns&request.Columns == 0 && e.GetExclusiveOwner() == nil {
		return
	}
	if request.IsForExistence() {
		e.visitExistenceConflicts(request, visit)
		return
	}
	var sharedColumns row.Mask
	for _, other := range slices.Backward(e.locks) {
		if other.owner != owner && other.conflictsWith(request) && !visit(other.owner) {
			return
		}
		sharedColumns |= other.sharedColumns
	}
	e.sharedColumns = sharedColumns
}

func (e *Entry) visitKeySharers(owner *Owner, visit func(*Owner) bool) {
	for _, other := range e.locks {
		if other.owner != owner && other.sharesKeys && !visit(other.owner) {
			return
		}
	}
}

func (e *Entry) visitExistenceConflicts(request Request, visit func(*Owner) bool) {
	latest := cmp.Or(e.exclusive, e.barrier)
	hasKeyConflict := latest != nil && latest.excludesKeys && request.LocksKeys
	if (hasKeyConflict || e.exclusive.GetWrittenColumns()&request.Columns != 0) && !visit(latest.owner) {
		return
	}
	e.VisitPreparedWriters(request.Columns, visit)
}

// HasConflict reports whether VisitConflicts would visit an owner.
func (e *Entry) HasConflict(owner *Owner, request Request) (hasConflict bool) {
	e.VisitConflicts(owner, request, func(*Owner) bool {
		hasConflict = true
		return false
	})
	return hasConflict
}

// IsBlocked reports whether request of owner must wait.
func (e *Entry) IsBlocked(owner *Owner, request Request) bool {
	return e != nil && (e.isBehindWaiter(owner, request) || e.hasBlockingLock(owner, request))
}

func (e *Entry) hasBlockingLock(owner *Owner, request Request) (isBlocked bool) {
	e.VisitConflicts(owner, request, func(other *Owner) bool {
		isBlocked = !other.CanPrecede(request.RankLimit) || e.exclusive != nil && e.exclusive.owner == other
		return !isBlocked
	})
	return isBlocked
}

// DecideDeltas evaluates deltas of owner on the row whose committed version is stored.
func (e *Entry) DecideDeltas(owner *Owner, stored []byte, deltas []kv.Delta, buffer []escrow.Reservation, constraints ...kv.Constraint) (escrow.Decision, []escrow.Reservation) {
	request := escrow.Request{Deltas: deltas, Constraints: constraints, Base: e.ApplyBase(stored)}
	if e == nil {
		return (*escrow.Row)(nil).Decide(request, nil, buffer)
	}
	if own := owner.FindLock(e); own != nil {
		request.Holder = &own.reservations
		if write := own.GetWrite(); write != nil {
			request.OwnDeltas = write.Value
		}
	}
	return e.counters.Decide(request, e.listHolders, buffer)
}

func (e *Entry) listHolders(yield func(*escrow.Holder) bool) {
	for _, lock := range e.locks {
		if !yield(&lock.reservations) {
			return
		}
	}
}
