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
	// updates maps the key of a row to the savepoints of the statements that have updated it to the same values, which writes
	// nothing. The locks on those rows bound the number of keys.
	updates map[string][]kv.Savepoint
}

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

// recordUpdate lets cursors detect the update of a row of target, also if it changes no value.
func (f *frame) recordUpdate(target *catalog.Table, oldValues, newValues []types.Value) {
	if !f.runtime.hasOpenCursor(target) || slices.CompareFunc(oldValues, newValues, types.Compare) != 0 {
		return
	}
	cursors, key := &f.runtime.getTransactionState().cursors, string(table.AppendPrimaryKey(nil, target, oldValues))
	if cursors.updates == nil {
		cursors.updates = map[string][]kv.Savepoint{}
	}
	cursors.updates[key] = append(cursors.updates[key], f.before)
}

func (c *openCursors) isUpdatedSince(key []byte, savepoint kv.Savepoint) bool {
	return slices.ContainsFunc(c.updates[string(key)], func(position kv.Savepoint) bool { return position >= savepoint })
}

func (c *openCursors) rollBackTo(savepoint kv.Savepoint) {
	for key, positions := range c.updates {
		c.updates[key] = slices.DeleteFunc(positions, func(position kv.Savepoint) bool { return position >= savepoint })
	}
}
