package query

import (
	"cmp"

	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

type insertionPlanner struct {
	*modificationPlanner
	*tree.Insertion
}

// planValues evaluates each of n.rows into n.candidate.
func (n *insertionPlanner) planValues() *plan {
	if n.EvaluationOrder == nil {
		return planValues(n.Rows, n.Candidate.Slots)
	}
	slots := tree.NewSlotRange(n.AllocateSlots(len(n.EvaluationOrder)), len(n.EvaluationOrder))
	rows := collect.Map(n.Rows, func(row []*tree.Expression) []*tree.Expression {
		return collect.Map(n.EvaluationOrder, func(position int) *tree.Expression { return row[position] })
	})
	assignments := make([]tree.Assignment, len(slots))
	for index, position := range n.EvaluationOrder {
		assignments[index] = tree.Assignment{Slot: n.Candidate.Slots[position], Value: tree.NewSlot(slots[index], n.writer.Table.Columns[position].Type)}
	}
	return n.planAssignments(planValues(rows, slots), assignments)
}

func (n *insertionPlanner) plan() *plan {
	input := n.planValues()
	if n.Source != nil {
		values := input
		source := n.planQuery(n.Source, tree.GetInputs(n.Rows[0]...), nil)
		input = newPlan("", nil, func(next step) step { return n.build(source, values.link(next)) }, source)
	}
	input = n.withSequenceDemand(input)
	return newPlan("Insert on "+n.writer.Table.Name, n.Before.Slots.Union(n.After.Slots), func(next step) step {
		if !n.HasConflictClause {
			return n.build(input, n.withBeforeTriggers(catalog.OnInsert, n.Candidate, n.newInserter(next)))
		}
		if n.Source == nil && len(n.Rows) == 1 || n.IsVolatileAfterSource || n.CallsVolatileRoutine || len(n.TargetTables) > 1 {
			return n.withArbiterInference(n.build(input, n.withBeforeTriggers(catalog.OnInsert, n.Candidate, n.newUpserter(next))))
		}
		return n.withArbiterInference(n.buildStaged(input, n.newUpserter(next)))
	}, input)
}

// buildStaged runs upsert for the rows of input in batches, whose keys are locked together.
func (n *insertionPlanner) buildStaged(input *plan, upsert step) step {
	writer, getArbiters, candidate := n.writer, n.newArbiterGetter(), n.Candidate.Slots
	processStaged := func(f *frame) error {
		return f.batch.ProcessStaged(writer, n.newConflictTarget(getArbiters(f)), func(values []types.Value) error {
			copy(f.getRange(candidate), values)
			return upsert(f)
		})
	}
	stageAll := n.build(input, func(f *frame) error {
		if f.batch.Stage(f.getRange(candidate)) {
			return processStaged(f)
		}
		return nil
	})
	return func(f *frame) error {
		err := stageAll(f)
		if err != nil && !isDataError(err) {
			return err
		}
		// The error of an earlier row comes first.
		return cmp.Or(processStaged(f), err)
	}
}

func (n *insertionPlanner) newInserter(next step) step {
	writer, after := n.writer, n.After.Slots
	next = n.withAfterTriggers(catalog.OnInsert, n.newFlusher(n.withNewRowRecorder(next)))
	insert := (*table.Batch).Insert
	if n.HasConflictClause {
		insert = (*table.Batch).InsertCompleted
	}
	return func(f *frame) error {
		if err := insert(f.batch, writer, f.getRange(after)); err != nil {
			return err
		}
		return next(f)
	}
}

func (n *insertionPlanner) newConflictTarget(arbiters []*catalog.Index) table.ConflictTarget {
	return table.ConflictTarget{Arbiters: arbiters, IsUpdate: n.Candidate != n.After}
}

func (n *insertionPlanner) newUpserter(next step) step {
	resolve := func(*frame) error { return nil }
	if n.Candidate != n.After {
		if n.Source != nil || len(n.Rows) > 1 || len(n.TargetTables) > 1 || n.LocksAfterChange {
			resolve, next = n.newRepeatedUpdater(next)
		} else {
			resolve = newFilter(tree.SplitConjuncts(n.Condition), n.newUpdater(next))
		}
		if n.CallsVolatileRoutine {
			resolve = newRoutineChangeFilter([]*tree.RowLock{{Source: n.Before}}, rejectSecondChange, resolve)
		}
	}
	writer, getArbiters, insert := n.writer, n.newArbiterGetter(), n.newInserter(next)
	before, candidate, after := n.Before.Slots, n.Candidate.Slots, n.After.Slots
	return func(f *frame) error {
		existing, err := f.batch.FindConflict(writer, f.getRange(candidate), n.newConflictTarget(getArbiters(f)))
		switch {
		case err != nil:
			return err
		case existing != nil:
			copy(f.getRange(before), existing)
			return resolve(f)
		}
		f.clearSlots(before)
		copy(f.getRange(after), f.getRange(candidate))
		return insert(f)
	}
}

// newRepeatedUpdater returns the DO UPDATE of a statement with several rows, which must not change a row
// twice, and the step that must follow each of its writes.
func (n *insertionPlanner) newRepeatedUpdater(next step) (resolve, afterWrite step) {
	n.mayRepeatRows = true
	getBefore := n.newChangeSet(n.Before)
	afterWrite = n.newChangeRecorder(n.After, next)
	update := newFilter(tree.SplitConjuncts(n.Condition), n.newUpdater(n.newChangeRecorder(n.Before, afterWrite)))
	return func(f *frame) error {
		if _, isChanged := getBefore(f).find(); isChanged {
			return rejectSecondChange(f)
		}
		return update(f)
	}, afterWrite
}

func rejectSecondChange(*frame) error {
	return sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
		WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
}
