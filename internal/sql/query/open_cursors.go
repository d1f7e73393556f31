package query

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// openCursors holds what the other statements of a transaction must know about its suspended cursors, and tell them.
type openCursors struct {
	programs []*Program
	// updates maps the key of a row to the savepoint of the last statement that has updated or deleted it under a locking cursor.
	updates map[string]kv.Savepoint
	undoLog []updateUndo
}

// updateUndo restores an entry of openCursors.updates. previous is 0 if it was absent.
type updateUndo struct {
	key      string
	previous kv.Savepoint
}

// heapCheckPeriod is the number of recorded updates between two checks of the node's free memory.
const heapCheckPeriod = 4096

func (c *openCursors) addProgram(p *Program) (remove func()) {
	c.programs = append(c.programs, p)
	return func() {
		if index := slices.Index(c.programs, p); index >= 0 { // The commit removes all.
			c.programs = slices.Delete(c.programs, index, index+1)
		}
	}
}

// hasOpenCursor reports whether a cursor of the transaction reads target.
func (r *Runtime) hasOpenCursor(target *catalog.Table) bool {
	return r.session.Portals != nil && r.session.Portals.ReadsRelation(target.OID) || r.session.transaction != nil &&
		slices.ContainsFunc(r.getTransactionState().cursors.programs, func(p *Program) bool { return slices.Contains(p.usedRelations, target.OID) })
}

// RecordRowChange implements table.Host.
func (r *Runtime) RecordRowChange(target *catalog.Table, oldValues []types.Value) error {
	if !r.hasLockingCursor(target) {
		return nil
	}
	return r.getTransactionState().cursors.addUpdate(table.AppendPrimaryKey(nil, target, oldValues), r.before)
}

func (r *Runtime) hasLockingCursor(target *catalog.Table) bool {
	return r.session.transaction != nil && slices.ContainsFunc(r.getTransactionState().cursors.programs, func(p *Program) bool {
		return p.writeCommand != "" && slices.Contains(p.usedRelations, target.OID)
	})
}

// addUpdate records that the statement with the savepoint position has changed the row with key.
func (c *openCursors) addUpdate(key []byte, position kv.Savepoint) error {
	if c.isUpdatedSince(key, position) {
		return nil
	}
	if c.updates == nil {
		c.updates = map[string]kv.Savepoint{}
	}
	entry := updateUndo{key: string(key), previous: c.updates[string(key)]}
	c.undoLog, c.updates[entry.key] = append(c.undoLog, entry), position
	if len(c.undoLog)%heapCheckPeriod == 0 {
		return types.CheckHeap(types.LargeValueSize)
	}
	return nil
}

func (c *openCursors) isUpdatedSince(key []byte, savepoint kv.Savepoint) bool {
	return c.updates[string(key)] >= savepoint
}

func (c *openCursors) rollBackTo(savepoint kv.Savepoint) {
	for index, entry := range slices.Backward(c.undoLog) {
		if c.updates[entry.key] < savepoint {
			return
		}
		c.undoLog, c.updates[entry.key] = c.undoLog[:index], entry.previous
		if entry.previous == 0 {
			delete(c.updates, entry.key)
		}
	}
}
