package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// modificationPlanner plans a modification.
type modificationPlanner struct {
	*compiler
	*tree.Modification
	writer *table.Writer
	// mayRepeatRows is set if the statement can reach one row of the target several times.
	mayRepeatRows bool
	// rejectsRepeatedRows is set for an action of MERGE.
	rejectsRepeatedRows bool
}

func (c *compiler) newModificationPlanner(change *tree.Modification) *modificationPlanner {
	m := &modificationPlanner{compiler: c, Modification: change, writer: c.program.writers[change.TargetNumber]}
	for _, unchecked := range change.UncheckedColumns {
		m.writer = m.writer.WithoutDomainCheck(unchecked)
	}
	return m
}

// planModification plans change for a RETURNING list that reads needed.
func (c *compiler) planModification(change *tree.Modification, needed tree.SlotSet) *plan {
	m := c.newModificationPlanner(change)
	switch change.Command {
	case "INSERT":
		return (&insertionPlanner{m, change.Insertion}).plan()
	case "UPDATE":
		return m.planEscrow(m.planChange(m.Selection, needed.Union(tree.GetAssignmentInputs(m.Assignments)), "Update", m.newUpdater), needed)
	case "DELETE":
		return m.planChange(m.Selection, needed, "Delete", m.newDeleter)
	}
	return (&mergePlanner{m, change.Merge}).plan(needed)
}

// planChange locks the rows of selection and passes each to the step that linkChange returns.
func (m *modificationPlanner) planChange(selection *tree.Query, needed tree.SlotSet, label string, linkChange func(next step) step) *plan {
	input := m.planLockedRows(selection, planRequest{needed: needed.Union(m.Before.Slots)}, nil)
	return newPlan(label+" on "+m.writer.Table.Name, input.provides.Union(m.After.Slots), func(next step) step {
		source, _ := selection.From.GetOnlyTable()
		m.mayRepeatRows = source == nil || len(m.TargetTables) > 1 || m.LocksAfterChange
		if m.mayRepeatRows {
			next = m.newChangeRecorder(m.Before, next)
		}
		return m.build(input, m.withChangeForgetting(linkChange(next)))
	}, input)
}

// newUnchangedFilter returns a step that calls next unless the statement has changed the row in m.before.
func (m *modificationPlanner) newUnchangedFilter(next step) step {
	if !m.mayRepeatRows {
		return next
	}
	getChanges, rejectsRepeatedRows := m.newChangeSet(m.Before), m.rejectsRepeatedRows
	return func(f *frame) error {
		if _, isChanged := getChanges(f).find(); isChanged && rejectsRepeatedRows {
			return sqlerr.New(sqlerr.CardinalityViolation, "MERGE command cannot affect row a second time").
				WithHint("Ensure that not more than one source row matches any one target row.")
		} else if isChanged {
			return nil
		}
		return next(f)
	}
}

// newChangeRecorder returns a step that records that the statement has changed the row in source, and calls next.
func (c *compiler) newChangeRecorder(source *tree.TableSource, next step) step {
	getChanges := c.newChangeSet(source)
	return func(f *frame) error {
		if _, _, err := getChanges(f).add(f); err != nil {
			return err
		}
		return next(f)
	}
}

// withNewRowRecorder returns next, preceded by recording the row in m.after if an upsert elsewhere in the statement can find it.
func (m *modificationPlanner) withNewRowRecorder(next step) step {
	isTarget := func(target *catalog.Table) bool { return target == m.writer.Table }
	if len(collect.Filter(m.TargetTables, isTarget)) > 1 && slices.ContainsFunc(m.UpsertTables, isTarget) {
		return m.newChangeRecorder(m.After, next)
	}
	return next
}

// newChangeSet returns a function that returns the rows that the statement has changed, with the key
// of the row in source as the operand.
func (c *compiler) newChangeSet(source *tree.TableSource) func(f *frame) *keyTable {
	if c.changedRows == nil {
		c.changedRows = new(newState[keyTable](c))
	}
	key := *c.changedRows
	return func(f *frame) *keyTable {
		changed := key.get(f)
		changed.key = table.AppendPrimaryKey(changed.key[:0], source.Table, f.getRange(source.Slots))
		return changed
	}
}

// newFlusher returns next, preceded by a flush if a routine that the statement calls may read its writes.
func (c *compiler) newFlusher(next step) step {
	if !c.CallsVolatileRoutine {
		return next
	}
	return func(f *frame) error {
		if err := f.batch.Flush(); err != nil {
			return err
		}
		return next(f)
	}
}

// newUpdater returns the step that replaces the locked row in m.before and calls next.
func (m *modificationPlanner) newUpdater(next step) step {
	writer, before, after := m.writer, m.Before.Slots, m.After.Slots
	next = m.withAfterTriggers(catalog.OnUpdate, m.newFlusher(m.withNewRowRecorder(next)))
	write := func(f *frame) error {
		if err := f.batch.Update(writer, f.getRange(before), f.getRange(after), m.Assigned...); err != nil {
			return err
		}
		return next(f)
	}
	if m.CallsVolatileRoutine {
		write = m.newConflictCheck(write)
	}
	// As in PostgreSQL, the assignments run for every match of a row. They may also run a WITH query that changes it.
	assign := newAssigner(m.Assignments, m.newUnchangedFilter(m.withBeforeTriggers(catalog.OnUpdate, m.After, write)))
	return func(f *frame) error {
		copy(f.getRange(after), f.getRange(before))
		return assign(f)
	}
}

// newConflictCheck returns a step that calls next unless a routine has changed the row
// in m.before since it was locked.
func (m *modificationPlanner) newConflictCheck(next step) step {
	writer, before := m.writer, m.Before.Slots
	return func(f *frame) error {
		if err := f.batch.CheckUnchanged(writer, f.getRange(before)); err != nil {
			return err
		}
		return next(f)
	}
}

func (m *modificationPlanner) newDeleter(next step) step {
	writer, before := m.writer, m.Before.Slots
	next = m.withAfterTriggers(catalog.OnDelete, m.newFlusher(next))
	write := func(f *frame) error {
		if err := f.batch.Delete(writer, f.getRange(before)); err != nil {
			return err
		}
		return next(f)
	}
	if m.CallsVolatileRoutine {
		write = m.newConflictCheck(write)
	}
	return m.newUnchangedFilter(m.withBeforeTriggers(catalog.OnDelete, nil, write))
}
