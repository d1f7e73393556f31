package query

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/exec"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// openCursors holds what the other statements of a transaction must know about its suspended cursors, and tell them.
type openCursors struct {
	programs []*Program
	// rowChanges holds the changes that were made while Runtime.tracksChanges.
	rowChanges
}

func (c *openCursors) addProgram(p *Program) (remove func()) {
	c.programs = append(c.programs, p)
	return func() {
		if index := slices.Index(c.programs, p); index >= 0 { // The commit removes all.
			c.programs = slices.Delete(c.programs, index, index+1)
		}
	}
}

// hasOpenCursor reports whether a cursor of the transaction reads target. readsTarget decides that for those on this node.
func (r *Runtime) hasOpenCursor(target *catalog.Table, readsTarget func(*Program) bool) bool {
	return r.session.Portals != nil && r.session.Portals.ReadsRelation(target.OID) || slices.ContainsFunc(r.heldPrograms, readsTarget) ||
		r.session.transaction != nil && slices.ContainsFunc(r.getTransactionState().cursors.programs, readsTarget)
}

// trackedTargets holds the tables whose rows a statement is changing. depth is the length of Runtime.running in that statement.
type trackedTargets struct {
	tables []*catalog.Table
	depth  int
}

// TrackRoutineChanges implements table.Host.
func (r *Runtime) TrackRoutineChanges(targets ...*catalog.Table) (stop func()) {
	r.trackedTargets = append(r.trackedTargets, trackedTargets{targets, len(r.running)})
	return func() {
		r.trackedTargets = r.trackedTargets[:len(r.trackedTargets)-1]
		if r.session.transaction != nil {
			r.discardTrackedChanges()
		}
	}
}

// IsChangedByRoutine implements table.Host. The statement's own changes have the savepoint r.before.
func (r *Runtime) IsChangedByRoutine(target *catalog.Table, values []types.Value) bool {
	return r.IsRowChangedSince(target, values, r.before+1)
}

// ForgetRoutineChanges implements table.Host.
func (r *Runtime) ForgetRoutineChanges(target *catalog.Table, values []types.Value) {
	cursors := &r.getTransactionState().cursors
	if !cursors.isEmpty() && !r.tracksChanges(target) &&
		!slices.ContainsFunc(r.running, func(p *Program) bool { return slices.Contains(p.trackedTables, target.OID) }) {
		cursors.removeUpdates(string(table.AppendPrimaryKey(nil, target, values)))
	}
}

// hasChangingCaller reports whether a statement that encloses the running one is updating or deleting rows of target.
func (r *Runtime) hasChangingCaller(target *catalog.Table) bool {
	return slices.ContainsFunc(r.trackedTargets, func(tracked trackedTargets) bool {
		return tracked.depth < len(r.running) && slices.ContainsFunc(tracked.tables, func(other *catalog.Table) bool { return other.OID == target.OID })
	})
}

// withChangeTracking returns run, during which the changes that routines make to existing rows of its targets are recorded.
func (c *compiler) withChangeTracking(run exec.Step) exec.Step {
	targets := c.ChangedTables
	if !c.CallsVolatileRoutine || targets == nil {
		return run
	}
	return func(f *exec.Frame) error {
		defer getRuntime(f).TrackRoutineChanges(targets...)()
		return run(f)
	}
}

// RecordRowChange implements table.Host.
func (r *Runtime) RecordRowChange(target *catalog.Table, oldValues []types.Value) error {
	if r.Txn.RecordRowWrites(target.GetObjectID(), kv.WritesOldRow); !r.tracksChanges(target) {
		return nil
	}
	return r.addRowUpdate(target, oldValues)
}

func (r *Runtime) addRowUpdate(target *catalog.Table, values []types.Value) error {
	return r.getTransactionState().cursors.addUpdate(table.AppendPrimaryKey(nil, target, values), r.before, r.GetSpillOptions())
}

// RecordNewRow implements table.Host.
func (r *Runtime) RecordNewRow(target *catalog.Table, values []types.Value) error {
	if r.Txn.RecordRowWrites(target.GetObjectID(), kv.WritesNewRow); !r.hasLockingCaller(target) {
		return nil
	}
	return r.addRowUpdate(target, values)
}

// tracksChanges reports whether an unfinished statement must be told which rows of target the running one changes.
func (r *Runtime) tracksChanges(target *catalog.Table) bool {
	return r.hasLockingCaller(target) || r.hasChangingCaller(target) || r.hasLockingCursor(target)
}

// hasLockingCaller reports whether a statement that encloses the running one has an upsert or a locking clause on target.
func (r *Runtime) hasLockingCaller(target *catalog.Table) bool {
	return len(r.running) > 1 && slices.ContainsFunc(r.running[:len(r.running)-1], func(p *Program) bool { return slices.Contains(p.trackedTables, target.OID) })
}

// IsRowChangedSince implements exec.Host.
func (r *Runtime) IsRowChangedSince(target *catalog.Table, values []types.Value, savepoint kv.Savepoint) bool {
	return !r.getTransactionState().cursors.isEmpty() && r.IsKeyChangedSince(table.AppendPrimaryKey(nil, target, values), savepoint)
}

// IsKeyChangedSince implements exec.Host.
func (r *Runtime) IsKeyChangedSince(key []byte, savepoint kv.Savepoint) bool {
	return r.getTransactionState().cursors.isUpdatedSince(key, savepoint)
}

// RecordKeyChange implements exec.Host.
func (r *Runtime) RecordKeyChange(target *catalog.Table, key []byte, savepoint kv.Savepoint) error {
	r.Txn.RecordRowWrites(target.GetObjectID(), kv.WritesOldRow|kv.WritesNewRow)
	if !r.tracksChanges(target) {
		return nil
	}
	return r.getTransactionState().cursors.addUpdate(key, savepoint, r.GetSpillOptions())
}

// discardTrackedChanges frees the recorded changes unless an unfinished statement can need them.
func (r *Runtime) discardTrackedChanges() {
	cursors := &r.getTransactionState().cursors
	if len(r.trackedTargets) == 0 && !slices.ContainsFunc(cursors.programs, func(p *Program) bool { return p.writeCommand != "" }) &&
		!slices.ContainsFunc(r.running, func(p *Program) bool { return len(p.trackedTables) > 0 }) {
		cursors.removeAll()
	}
}

func (r *Runtime) hasLockingCursor(target *catalog.Table) bool {
	return r.session.transaction != nil && slices.ContainsFunc(r.getTransactionState().cursors.programs, func(p *Program) bool {
		return p.writeCommand != "" && slices.Contains(p.usedRelations, target.OID)
	})
}
