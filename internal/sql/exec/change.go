package exec

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// changeBuilder links the steps of one modification.
type changeBuilder struct {
	*Builder
	*tree.Modification
	writer *table.Writer
	// mayRepeatRows is set if the statement can reach one row of the target several times.
	mayRepeatRows bool
	// rejectsRepeatedRows is set for an action of MERGE.
	rejectsRepeatedRows bool
}

func (b *Builder) newChangeBuilder(target plan.ChangeTarget) *changeBuilder {
	return &changeBuilder{Builder: b, Modification: target.Change, writer: target.Writer}
}

func (b *Builder) linkChange(o *plan.ChangeOperator, next Step) Step {
	m := b.newChangeBuilder(o.Target)
	linkChange := m.newUpdater
	if m.Command == "DELETE" {
		linkChange = m.newDeleter
	}
	source, _ := m.Selection.From.GetOnlyTable()
	m.mayRepeatRows = source == nil || len(m.TargetTables) > 1 || m.LocksAfterChange
	if m.mayRepeatRows {
		next = m.newChangeRecorder(m.Before, next)
	}
	return m.Build(o.Input, m.withChangeForgetting(linkChange(next)))
}

// newUnchangedFilter returns a step that calls next unless the statement has changed the row in m.before.
func (m *changeBuilder) newUnchangedFilter(next Step) Step {
	if !m.mayRepeatRows {
		return next
	}
	getChanges, rejectsRepeatedRows := m.newChangeSet(m.Before), m.rejectsRepeatedRows
	return func(f *Frame) error {
		if _, isChanged := getChanges(f).find(); isChanged && rejectsRepeatedRows {
			return sqlerr.New(sqlerr.CardinalityViolation, "MERGE command cannot affect row a second time").
				WithHint("Ensure that not more than one source row matches any one target row.")
		} else if isChanged {
			return nil
		}
		return next(f)
	}
}

// withNewRowRecorder returns next, preceded by recording the row in m.after if an upsert elsewhere in the statement can find it.
func (m *changeBuilder) withNewRowRecorder(next Step) Step {
	isTarget := func(target *catalog.Table) bool { return target == m.writer.Table }
	if len(collect.Filter(m.TargetTables, isTarget)) > 1 && slices.ContainsFunc(m.UpsertTables, isTarget) {
		return m.newChangeRecorder(m.After, next)
	}
	return next
}

// newUpdater returns the step that replaces the locked row in m.before and calls next.
func (m *changeBuilder) newUpdater(next Step) Step {
	writer, before, after := m.writer, m.Before.Slots, m.After.Slots
	next = m.withAfterTriggers(catalog.OnUpdate, m.newFlusher(m.withNewRowRecorder(next)))
	write := func(f *Frame) error {
		if err := f.Batch.Update(writer, f.GetRange(before), f.GetRange(after), m.Assigned...); err != nil {
			return err
		}
		return next(f)
	}
	if m.CallsVolatileRoutine {
		write = m.newConflictCheck(write)
	}
	// As in PostgreSQL, the assignments run for every match of a row. They may also run a WITH query that changes it.
	assign := newAssigner(m.Assignments, m.newUnchangedFilter(m.withBeforeTriggers(catalog.OnUpdate, m.After, write)))
	return func(f *Frame) error {
		copy(f.GetRange(after), f.GetRange(before))
		return assign(f)
	}
}

// newConflictCheck returns a step that calls next unless a routine has changed the row
// in m.before since it was locked.
func (m *changeBuilder) newConflictCheck(next Step) Step {
	writer, before := m.writer, m.Before.Slots
	return func(f *Frame) error {
		if err := f.Batch.CheckUnchanged(writer, f.GetRange(before)); err != nil {
			return err
		}
		return next(f)
	}
}

func (m *changeBuilder) newDeleter(next Step) Step {
	writer, before := m.writer, m.Before.Slots
	next = m.withAfterTriggers(catalog.OnDelete, m.newFlusher(next))
	write := func(f *Frame) error {
		if err := f.Batch.Delete(writer, f.GetRange(before)); err != nil {
			return err
		}
		return next(f)
	}
	if m.CallsVolatileRoutine {
		write = m.newConflictCheck(write)
	}
	return m.newUnchangedFilter(m.withBeforeTriggers(catalog.OnDelete, nil, write))
}

// withChangeForgetting returns change, followed by ForgetRoutineChanges for the row in m.before if the statement cannot reach it again.
func (m *changeBuilder) withChangeForgetting(change Step) Step {
	if !m.CallsVolatileRoutine || m.mayRepeatRows {
		return change
	}
	target, before := m.writer.Table, m.Before.Slots
	return func(f *Frame) error {
		err := change(f)
		f.Execution.Host.ForgetRoutineChanges(target, f.GetRange(before))
		return err
	}
}

// newRowChange returns a function that describes the change of the current row.
func (m *changeBuilder) newRowChange(event catalog.TriggerEvents, after *tree.TableSource) func(f *Frame) table.RowChange {
	return func(f *Frame) table.RowChange {
		change := table.RowChange{Writer: m.writer, Event: event, Assigned: m.Assigned}
		if event != catalog.OnInsert {
			change.Old = f.GetRange(m.Before.Slots)
		}
		if event != catalog.OnDelete {
			change.New = f.GetRange(after.Slots)
		}
		return change
	}
}

// withBeforeTriggers returns a step that runs the triggers on the row in after, and then next unless they suppress the change.
func (m *changeBuilder) withBeforeTriggers(event catalog.TriggerEvents, after *tree.TableSource, next Step) Step {
	if !m.writer.HasTriggers() {
		return next
	}
	getChange := m.newRowChange(event, after)
	return func(f *Frame) error {
		if isKept, err := f.Batch.RunBeforeTriggers(getChange(f)); !isKept {
			return err
		}
		return next(f)
	}
}

// withAfterTriggers returns next, preceded by queueing the triggers of the change that has just been made.
func (m *changeBuilder) withAfterTriggers(event catalog.TriggerEvents, next Step) Step {
	if !m.writer.HasTriggers() {
		return next
	}
	getChange := m.newRowChange(event, m.After)
	return func(f *Frame) error {
		if err := f.Batch.QueueAfterTriggers(getChange(f)); err != nil {
			return err
		}
		return next(f)
	}
}

// newChangeRecorder returns a step that records that the statement has changed the row in source, and calls next.
func (b *Builder) newChangeRecorder(source *tree.TableSource, next Step) Step {
	getChanges := b.newChangeSet(source)
	return func(f *Frame) error {
		if _, _, err := getChanges(f).add(f); err != nil {
			return err
		}
		return next(f)
	}
}

// newChangeSet returns a function that returns the rows that the statement has changed, with the key
// of the row in source as the operand.
func (b *Builder) newChangeSet(source *tree.TableSource) func(f *Frame) *keyTable {
	if b.changedRows == nil {
		b.changedRows = new(newState[keyTable](b))
	}
	key := *b.changedRows
	return func(f *Frame) *keyTable {
		changed := key.get(f)
		changed.key = table.AppendPrimaryKey(changed.key[:0], source.Table, f.GetRange(source.Slots))
		return changed
	}
}

// newFlusher returns next, preceded by a flush if a routine that the statement calls may read its writes.
func (b *Builder) newFlusher(next Step) Step {
	if !b.CallsVolatileRoutine {
		return next
	}
	return func(f *Frame) error {
		if err := f.Batch.Flush(); err != nil {
			return err
		}
		return next(f)
	}
}
