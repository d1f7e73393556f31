package participant

import (
	"slices"
	"sync"

	"spate/internal/kv"
	"spate/internal/txn/wire"
)

// A transaction records its kv.TableUse only at its coordinator, and an exclusion goes to every node. Both only order transactions:
// validation and row locks keep them serializable. See journal/decisions/lock-table.md.

// tableLock is a use of table, or in a tableExclusion the lowest excluded one. position is that of its request.
type tableLock struct {
	table    kv.ObjectID
	position uint32
	use      kv.TableUse
}

type tableExclusion struct {
	tableLock
	holder *participant
}

// tableUses belongs to one transaction, which changes it under mutex and reads it without.
type tableUses struct {
	mutex  sync.Mutex
	locks  []tableLock
	buffer [6]tableLock
	// rowWrites has the first write of each kind to each table. Only the transaction reads it.
	rowWrites       []rowWrite
	rowWritesBuffer [8]rowWrite
}

type rowWrite struct {
	table    kv.ObjectID
	position uint32
	writes   kv.RowWrites
}

func (u *tableUses) contains(table kv.ObjectID, lowest kv.TableUse) bool {
	for _, lock := range u.locks {
		if lock.table == table && lock.use >= lowest {
			return true
		}
	}
	return false
}

// isExcludedBy reports whether exclusion has to wait for the transaction of p. Any goroutine may call it.
func (p *participant) isExcludedBy(exclusion tableExclusion) bool {
	if p.local == nil || p.isParentOrChildOf(exclusion.holder) {
		return false
	}
	uses := &p.local.tableUses
	uses.mutex.Lock()
	defer uses.mutex.Unlock()
	return uses.contains(exclusion.table, exclusion.use)
}

func (e *Engine) listTableExclusions() []tableExclusion {
	if exclusions := e.tableExclusions.Load(); exclusions != nil {
		return *exclusions
	}
	return nil
}

// TryUseTable records use, unless another transaction excludes it. It reads the exclusions under the mutex that their holders
// take after publishing them, so one of the two sees the other.
func (l *Local) TryUseTable(table kv.ObjectID, use kv.TableUse, position uint32) bool {
	uses := &l.tableUses
	if uses.contains(table, use) {
		return true
	}
	uses.mutex.Lock()
	isGranted := l.engine.tableExclusions.Load() == nil || len(l.listTableExcluders(table, use)) == 0
	if isGranted {
		if uses.locks == nil {
			uses.locks = uses.buffer[:0]
		}
		uses.locks = append(uses.locks, tableLock{table: table, position: position, use: use})
	}
	uses.mutex.Unlock()
	return isGranted
}

// HasTableUse reports whether TryUseTable has recorded lowest or a higher use of table.
func (l *Local) HasTableUse(table kv.ObjectID, lowest kv.TableUse) bool {
	return l.tableUses.contains(table, lowest)
}

// RecordRowWrites implements kv.Txn.RecordRowWrites at position.
func (l *Local) RecordRowWrites(table kv.ObjectID, writes kv.RowWrites, position uint32) {
	if uses := &l.tableUses; l.GetRowWrites(table)&writes != writes {
		if uses.rowWrites == nil {
			uses.rowWrites = uses.rowWritesBuffer[:0]
		}
		uses.rowWrites = append(uses.rowWrites, rowWrite{table: table, position: position, writes: writes})
	}
}

// GetRowWrites implements kv.Txn.GetRowWrites.
func (l *Local) GetRowWrites(table kv.ObjectID) (writes kv.RowWrites) {
	for _, write := range l.tableUses.rowWrites {
		if write.table == table {
			writes |= write.writes
		}
	}
	return writes
}

// listTableExcluders omits an exclusion that still waits for an earlier use by l.
func (l *Local) listTableExcluders(table kv.ObjectID, use kv.TableUse) (holders []*participant) {
	for _, exclusion := range l.engine.listTableExclusions() {
		if exclusion.table == table && use >= exclusion.use && !l.isParentOrChildOf(exclusion.holder) && !l.tableUses.contains(table, exclusion.use) {
			holders = append(holders, exclusion.holder)
		}
	}
	return holders
}

// listTableLockBlockers returns the transactions that wait, which has a TableUse, conflicts with.
func (p *participant) listTableLockBlockers(wait *wire.CatalogChange) []*participant {
	lock := tableLock{table: kv.ObjectID(wait.Entry), use: kv.TableUse(wait.TableUse)}
	if wait.WaitStart != 0 {
		return p.engine.listEarlierExcluders(wait)
	} else if !wait.ExcludesTableUse {
		return p.local.listTableExcluders(lock.table, lock.use)
	}
	return p.engine.filterActive(func(other *participant) bool { return other.isExcludedBy(tableExclusion{lock, p}) })
}

// lockTable is the step of kv.Txn.UseTable and ExcludeTableUses. kv.NoWait waits for prepared and abandoned transactions, which end by themselves.
func (p *participant) lockTable(op *request, wait *wire.CatalogChange, result *wire.Result) blocker {
	lock := tableLock{table: kv.ObjectID(wait.Entry), position: op.Position, use: kv.TableUse(wait.TableUse)}
	if !wait.ExcludesTableUse && wait.WaitStart == 0 && p.local.TryUseTable(lock.table, lock.use, lock.position) {
		return blocker{}
	}
	if exclusions, added := p.engine.listTableExclusions(), (tableExclusion{lock, p}); wait.ExcludesTableUse && !slices.Contains(exclusions, added) {
		p.hasTableExclusions, p.mayBeReferenced = true, true
		p.engine.tableExclusions.Store(new(append(slices.Clip(exclusions), added)))
	}
	blockers := p.listTableLockBlockers(wait)
	if index := slices.IndexFunc(blockers, func(other *participant) bool { return other.isOpen() && !p.isAbandoned(other) }); index >= 0 {
		return applyWaitPolicy(op, blocker{other: blockers[index], catalogWait: wait}, result)
	} else if len(blockers) > 0 {
		return blocker{other: blockers[0], catalogWait: wait}
	}
	return blocker{}
}

// releaseTableExclusions removes those that p has requested since savepoint. It requires the central mutex if there are any.
func (p *participant) releaseTableExclusions(savepoint uint32) {
	if !p.hasTableExclusions {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(p.engine.listTableExclusions()), func(exclusion tableExclusion) bool {
		return exclusion.holder == p && exclusion.position >= savepoint
	})
	p.hasTableExclusions = slices.ContainsFunc(kept, func(exclusion tableExclusion) bool { return exclusion.holder == p })
	if len(kept) == 0 {
		p.engine.tableExclusions.Store(nil)
	} else {
		p.engine.tableExclusions.Store(&kept)
	}
}

// rollBackTableLocks keeps the uses of a statement that restarts, like its row locks.
func (p *participant) rollBackTableLocks(op *request) {
	p.releaseTableExclusions(op.Before)
	if p.local != nil {
		uses := &p.local.tableUses
		uses.mutex.Lock()
		uses.rowWrites = slices.DeleteFunc(uses.rowWrites, func(write rowWrite) bool { return write.position >= op.Before })
		if !op.DiscardsReads {
			uses.locks = slices.DeleteFunc(uses.locks, func(lock tableLock) bool { return lock.position >= op.Before })
		}
		uses.mutex.Unlock()
	}
	p.wakeWaiters()
}
