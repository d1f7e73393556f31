package locktable

import (
	"spate/internal/base/hlc"
	"spate/internal/kv/row"
)

// Prepare makes open owner Prepared. It must already follow the predecessors of its requests and the prepared readers
// of its writes, and have the highest proposal so far. Its exclusive locks block others until PassLocks.
func (t *Table) Prepare(owner *Owner, preparation Preparation) {
	owner.assertState(Open, "Prepare")
	t.latchShards(owner.ListShards())
	owner.state = Prepared
	owner.preparation = preparation
	for _, lock := range owner.locks {
		if len(lock.writes) > 0 {
			lock.entry.appendPreparedWrite(lock)
		}
		if lock.isUnrequestedExclusive() { // the owner has only read the row
			lock.downgradeExclusiveMode()
		} else if lock.isExclusive {
			lock.supersedePredecessors()
		}
	}
	for _, lock := range owner.rangeLocks {
		lock.moveTo(&lock.ranges.prepared)
		t.getRangeCounter(lock.ranges.index).openCount.Add(-1)
	}
}

// PassLocks lets requests follow prepared owner.
func (t *Table) PassLocks(owner *Owner) {
	owner.assertState(Prepared, "PassLocks")
	t.latchShards(owner.ListShards())
	for _, lock := range owner.locks {
		if lock.entry.exclusive == lock {
			lock.entry.exclusive = nil
		}
		lock.entry.wakeOrDelete()
	}
}

// supersedePredecessors hides the locks that prepared, exclusive l stands for, so that a long chain costs a request nothing.
func (l *Lock) supersedePredecessors() {
	entry, isComplete := l.entry, l.GetWrite().IsComplete()
	entry.barrier = l
	if isComplete {
		entry.base = l
		entry.counters.Exclude(&l.reservations) // the write includes the owner's deltas
		l.reservations.Reset()
	}
	l.sharedColumns = 0 // every later writer follows l
	for index := len(entry.locks) - 1; index >= 0; index-- {
		other := entry.locks[index]
		isSuperseded := other.isExclusive && len(other.writes) == 0 && !other.HasReservations()
		if isComplete {
			isSuperseded = other.isExclusive || other.HasReservations() && other.retainedColumns == 0 || len(other.writes) > 0 || other.sharedColumns&l.GetWrittenColumns() != 0
		}
		if isSuperseded && other != l && other.owner.state == Prepared {
			other.removeFromList()
			other.addToList(&l.superseded)
		}
	}
}

// removePrepared follows the detachment of prepared lock. After an abort, the locks that it superseded count again.
func removePrepared(lock *Lock) {
	entry := lock.entry
	for _, restored := range lock.superseded {
		restored.addToList(lock.list)
		entry.sharedColumns |= restored.sharedColumns
	}
	if entry.base == lock || entry.barrier == lock {
		entry.base = nil
		entry.barrier = nil
		for _, other := range entry.locks {
			if !other.isExclusive || other.owner.state != Prepared {
				continue
			}
			if entry.barrier == nil || other.owner.preparation.Proposal > entry.barrier.owner.preparation.Proposal {
				entry.barrier = other
			}
			if other.GetWrite().IsComplete() {
				entry.base = other
			}
		}
	}
	if len(lock.writes) > 0 {
		entry.removePreparedWrite(lock)
	}
}

func (e *Entry) appendPreparedWrite(lock *Lock) {
	e.preparedColumns |= lock.GetWrittenColumns()
	lock.earlierWrite = e.lastWrite
	if e.lastWrite == nil {
		e.firstWrite = lock
		e.shard.preparedKeys.add(e)
	} else {
		e.lastWrite.laterWrite = lock
	}
	e.lastWrite = lock
}

func (e *Entry) removePreparedWrite(lock *Lock) {
	if lock.earlierWrite == nil {
		e.firstWrite = lock.laterWrite
	} else {
		lock.earlierWrite.laterWrite = lock.laterWrite
	}
	if lock.laterWrite == nil {
		e.lastWrite = lock.earlierWrite
	} else {
		lock.laterWrite.earlierWrite = lock.earlierWrite
	}
	if e.firstWrite == nil {
		e.preparedColumns = 0
		e.shard.preparedKeys.remove(e)
	}
}

func (l *Lock) getProposal() hlc.Timestamp { return l.owner.preparation.Proposal }

// findLastWrite returns the latest prepared write with a proposal up to through, or nil. It searches from the nearer end.
func (e *Entry) findLastWrite(through hlc.Timestamp) *Lock {
	first, last := e.firstWrite, e.lastWrite
	switch {
	case last == nil || last.getProposal() <= through:
		return last
	case first.getProposal() > through:
		return nil
	case through-first.getProposal() < last.getProposal()-through:
		for first.laterWrite.getProposal() <= through {
			first = first.laterWrite
		}
		return first
	}
	for last.getProposal() > through {
		last = last.earlierWrite
	}
	return last
}

// ApplyBase returns the row after the latest prepared put or delete, given the committed row.
func (e *Entry) ApplyBase(stored []byte) []byte {
	if e == nil {
		return stored
	}
	return e.base.GetWrite().ApplyTo(stored)
}

// ApplyPrepared returns columns of the row after all prepared writes, given the committed row.
func (e *Entry) ApplyPrepared(stored []byte, columns row.Mask) []byte {
	if !e.HasPreparedWrite(columns) {
		return stored
	}
	value := e.ApplyBase(stored)
	var sum, spare []byte
	for _, lock := range e.locks {
		if lock != e.base && lock.isPreparedWrite(columns) {
			sum, spare = row.AppendSum(spare[:0], sum, lock.GetWrite().Value), sum
		}
	}
	if value == nil || sum == nil {
		return value
	}
	return row.AppendSum(nil, value, sum)
}

// VisitPreparedWriters calls visit for the owners on whose commit the result of ApplyPrepared depends, until it returns false.
func (e *Entry) VisitPreparedWriters(columns row.Mask, visit func(*Owner) bool) {
	if !e.HasPreparedWrite(columns) {
		return
	}
	for _, lock := range e.locks {
		if (lock == e.base || lock.isPreparedWrite(columns)) && !visit(lock.owner) {
			return
		}
	}
}

func (l *Lock) isPreparedWrite(columns row.Mask) bool {
	return l.GetWrittenColumns()&columns != 0 && l.owner.state == Prepared
}

// HasPreparedWrite reports whether a prepared owner changes one of columns.
func (e *Entry) HasPreparedWrite(columns row.Mask) bool {
	return e != nil && e.preparedColumns&columns != 0 && e.findPreparedWrite(&Read{Columns: columns}, 0, hlc.Max) != nil
}

// findPreparedWrite is Shard.FindPreparedWriter for one entry.
func (e *Entry) findPreparedWrite(read *Read, after, through hlc.Timestamp) *Lock {
	if e == nil || e.preparedColumns&read.Columns == 0 {
		return nil
	}
	var writtenColumns row.Mask
	lock := e.findLastWrite(through)
	isFromEnd := lock == e.lastWrite
	for ; lock != nil && lock.getProposal() > after; lock = lock.earlierWrite {
		if read.IsChangedBy(e.key, lock.GetWrite()) {
			return lock
		}
		writtenColumns |= lock.GetWrittenColumns()
	}
	if isFromEnd && lock == nil {
		e.preparedColumns = writtenColumns
	}
	return nil
}
