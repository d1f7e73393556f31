package exec

import (
	"cmp"

	"spate/internal/sql/catalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

type insertionBuilder struct {
	*changeBuilder
	*tree.Insertion
}

func (b *Builder) linkInsert(o *plan.InsertOperator, next Step) Step {
	n := &insertionBuilder{b.newChangeBuilder(o.Target), o.Target.Change.Insertion}
	if !n.HasConflictClause {
		return n.Build(o.Input, n.withBeforeTriggers(catalog.OnInsert, n.Candidate, n.newInserter(next)))
	}
	if o.Update != nil {
		return n.Build(o.Input, n.newEscrowUpserter(o.Update, next, n.newUpserter(next)))
	}
	if n.Source == nil && len(n.Rows) == 1 || n.IsVolatileAfterSource || n.CallsVolatileRoutine || len(n.TargetTables) > 1 {
		return n.withArbiterInference(n.Build(o.Input, n.withBeforeTriggers(catalog.OnInsert, n.Candidate, n.newUpserter(next))))
	}
	return n.withArbiterInference(n.buildStaged(o.Input, n.newUpserter(next)))
}

func (b *Builder) linkSequenceDemand(o *plan.SequenceDemandOperator, next Step) Step {
	run := b.Build(o.Input, next)
	return func(f *Frame) error {
		for position, count := range o.Counts {
			if count > 0 {
				f.Execution.SequenceUsage.ExpectValues(o.Columns[position].Sequence, count*o.RepeatCount)
			}
		}
		return run(f)
	}
}

// buildStaged runs upsert for the rows of input in batches, whose keys are locked together.
func (n *insertionBuilder) buildStaged(input *plan.Node, upsert Step) Step {
	writer, getArbiters, candidate := n.writer, n.newArbiterGetter(), n.Candidate.Slots
	processStaged := func(f *Frame) error {
		return f.Batch.ProcessStaged(writer, n.newConflictTarget(getArbiters(f)), func(values []types.Value) error {
			copy(f.GetRange(candidate), values)
			return upsert(f)
		})
	}
	stageAll := n.Build(input, func(f *Frame) error {
		if f.Batch.Stage(f.GetRange(candidate)) {
			return processStaged(f)
		}
		return nil
	})
	return func(f *Frame) error {
		err := stageAll(f)
		if err != nil && !IsDataError(err) {
			return err
		}
		// The error of an earlier row comes first.
		return cmp.Or(processStaged(f), err)
	}
}

func (n *insertionBuilder) newInserter(next Step) Step {
	writer, after := n.writer, n.After.Slots
	next = n.withAfterTriggers(catalog.OnInsert, n.newFlusher(n.withNewRowRecorder(next)))
	insert := (*table.Batch).Insert
	if n.HasConflictClause {
		insert = (*table.Batch).InsertCompleted
	}
	return func(f *Frame) error {
		if err := insert(f.Batch, writer, f.GetRange(after)); err != nil {
			return err
		}
		return next(f)
	}
}

func (n *insertionBuilder) newConflictTarget(arbiters []*catalog.Index) table.ConflictTarget {
	return table.ConflictTarget{Arbiters: arbiters, IsUpdate: n.Candidate != n.After}
}

func (n *insertionBuilder) newUpserter(next Step) Step {
	resolve := func(*Frame) error { return nil }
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
	writer, getArbiters, insert := n.writer, n.newArbiterGetter(), n.newCandidateInserter(next)
	before, candidate := n.Before.Slots, n.Candidate.Slots
	return func(f *Frame) error {
		existing, err := f.Batch.FindConflict(writer, f.GetRange(candidate), n.newConflictTarget(getArbiters(f)))
		switch {
		case err != nil:
			return err
		case existing != nil:
			copy(f.GetRange(before), existing)
			return resolve(f)
		}
		return insert(f)
	}
}

// newCandidateInserter returns the step that inserts a candidate without a conflict.
func (n *insertionBuilder) newCandidateInserter(next Step) Step {
	insert := n.newInserter(next)
	return func(f *Frame) error {
		f.clearSlots(n.Before.Slots)
		copy(f.GetRange(n.After.Slots), f.GetRange(n.Candidate.Slots))
		return insert(f)
	}
}

// newRepeatedUpdater returns the DO UPDATE of a statement with several rows, which must not change a row
// twice, and the step that must follow each of its writes.
func (n *insertionBuilder) newRepeatedUpdater(next Step) (resolve, afterWrite Step) {
	n.mayRepeatRows = true
	getBefore := n.newChangeSet(n.Before)
	afterWrite = n.newChangeRecorder(n.After, next)
	update := newFilter(tree.SplitConjuncts(n.Condition), n.newUpdater(n.newChangeRecorder(n.Before, afterWrite)))
	return func(f *Frame) error {
		if _, isChanged := getBefore(f).find(); isChanged {
			return rejectSecondChange(f)
		}
		return update(f)
	}, afterWrite
}

func rejectSecondChange(*Frame) error {
	return sqlerr.New(sqlerr.CardinalityViolation, "ON CONFLICT DO UPDATE command cannot affect row a second time").
		WithHint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values.")
}

// IsDataError reports whether err is a cardinality violation or a data exception.
func IsDataError(err error) bool {
	class := sqlerr.GetCode(err)[:2]
	return class == "21" || class == "22"
}
