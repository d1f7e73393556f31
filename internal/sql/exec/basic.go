package exec

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Builder) linkReset(o *plan.ResetOperator, next Step) Step {
	run := b.Build(o.Input, next)
	return func(f *Frame) error {
		for _, id := range o.StateIDs {
			if state, exists := f.states[id].(resettable); exists {
				state.reset(f)
			}
		}
		return run(f)
	}
}

func (b *Builder) linkFilter(o *plan.FilterOperator, next Step) Step {
	return b.Build(o.Input, newFilter(o.Conjuncts, next))
}

func (b *Builder) linkOneTimeFilter(o *plan.OneTimeFilterOperator, next Step) Step {
	return newFilter(o.Conditions, b.Build(o.Input, next))
}

func (b *Builder) linkAssign(o *plan.AssignOperator, next Step) Step {
	return b.Build(o.Input, newAssigner(o.Assignments, next))
}

func (b *Builder) linkDistinct(o *plan.DistinctOperator, next Step) Step {
	seen := newState[keySet](b)
	run := b.Build(o.Input, newDuplicateFilter(seen, o.Keys, next))
	return func(f *Frame) error {
		seen.get(f).reset(f)
		return run(f)
	}
}

// newDuplicateFilter returns a step that calls next for the first row with each value of keys.
func newDuplicateFilter(seen stateKey[keySet], keys []*tree.Expression, next Step) Step {
	return func(f *Frame) error {
		table := seen.get(f)
		if _, err := table.evaluateKey(f, keys); err != nil {
			return err
		}
		if isNew, err := table.addKey(f); err != nil || !isNew {
			return err
		}
		return next(f)
	}
}

// newDiscardingStep returns a step that evaluates values for their side effects.
func (b *Builder) newDiscardingStep(values []*tree.Expression) Step {
	scratch := tree.NewSlotRange(b.AllocateSlots(len(values)), len(values))
	return func(f *Frame) error { return f.EvaluateAll(values, f.GetRange(scratch)) }
}

// newAssigner returns a step that performs assignments in order and calls next.
func newAssigner(assignments []tree.Assignment, next Step) Step {
	if len(assignments) == 0 {
		return next
	}
	return func(f *Frame) (err error) {
		for _, a := range assignments {
			if f.slots[a.Slot], err = f.Evaluate(a.Value); err != nil {
				return err
			}
		}
		return next(f)
	}
}

// newFilter returns a step that calls next if every conjunct is true. Costly conjuncts come late, and those with side effects last.
func newFilter(conjuncts []*tree.Expression, next Step) Step {
	if len(conjuncts) == 0 {
		return next
	}
	costly, cheap := collect.Partition(conjuncts, func(e *tree.Expression) bool { return e.IsCostly })
	last, first := collect.Partition(append(cheap, costly...), (*tree.Expression).HasSideEffects)
	ordered := slices.Concat(first, last)
	return func(f *Frame) error {
		for _, e := range ordered {
			if value, err := f.Evaluate(e); err != nil || !value.Bool() {
				return err
			}
		}
		return next(f)
	}
}

func (b *Builder) linkRowNumber(o *plan.RowNumberOperator, next Step) Step {
	rowCount := newState[int64](b)
	run := b.Build(o.Input, func(f *Frame) error {
		*rowCount.get(f)++
		f.slots[o.Slot] = types.NewInt(*rowCount.get(f))
		return next(f)
	})
	return func(f *Frame) error {
		*rowCount.get(f) = 0
		return run(f)
	}
}
