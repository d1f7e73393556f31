package exec

import (
	"cmp"
	"slices"

	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// linkedSubquery is the executable form of a subquery.
type linkedSubquery struct {
	run evaluator
	// chooseProbe is set for an IN that has a probe. It returns nil if the whole subquery must be read.
	chooseProbe func(f *Frame) evaluator
}

func (b *Builder) buildSubquery(s *plan.SubqueryPlan) linkedSubquery {
	switch s.Form {
	case tree.ExistsForm:
		return linkedSubquery{run: b.buildExistenceTest(s.Root, s.Results)}
	case tree.SingleRowForm:
		return linkedSubquery{run: b.buildSingleRow(s.Root, s.Results[0])}
	}
	collect, isListed := b.collectRows(s.Root, s.Results), b.AllocateSlots(1)
	result := linkedSubquery{run: func(f *Frame) (types.Value, error) {
		values, err := collect(f)
		f.slots[isListed] = tree.TrueValue
		if err == nil && s.Form == tree.NestedArrayForm {
			return types.StackArrays(values)
		} else if s.Form == tree.ArrayForm {
			values = slices.Clone(values)
		}
		return types.NewArray(values), err
	}}
	if s.Probe == nil {
		return result
	}
	probe, probeCount := b.buildExistenceTest(s.Probe, nil), b.AllocateSlots(1)
	result.chooseProbe = func(f *Frame) evaluator {
		f.slots[probeCount] = types.NewInt(f.slots[probeCount].Int() + 1)
		// The statement asks for the whole subquery, so reading it needs no minimum of probes.
		if f.slots[isListed].Bool() || f.hasBrokenEven(s.BreakEven, f.slots[probeCount].Int(), 0) {
			return nil
		}
		return probe
	}
	return result
}

// buildExistenceTest evaluates outputs for the first row of root.
func (b *Builder) buildExistenceTest(root *plan.Node, outputs []*tree.Expression) evaluator {
	found, discard := NewStopSignal(), b.newDiscardingStep(outputs)
	run := b.Build(root, func(f *Frame) error {
		return cmp.Or(discard(f), found)
	})
	return func(f *Frame) (types.Value, error) {
		err := run(f)
		return types.NewBool(err != nil), IgnoreSignal(err, found)
	}
}

func (b *Builder) buildSingleRow(root *plan.Node, result *tree.Expression) evaluator {
	valueSlot, foundSlot := b.AllocateSlots(1), b.AllocateSlots(1)
	run := b.Build(root, func(f *Frame) (err error) {
		if f.slots[foundSlot].Bool() {
			return sqlerr.New(sqlerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")
		}
		f.slots[foundSlot] = tree.TrueValue
		f.slots[valueSlot], err = f.Evaluate(result)
		return err
	})
	return func(f *Frame) (types.Value, error) {
		f.slots[valueSlot], f.slots[foundSlot] = types.Null, tree.FalseValue
		err := run(f)
		return f.slots[valueSlot], err
	}
}

// collectRows returns a function that runs root and returns the concatenated values of results. They are
// valid until its next call.
func (b *Builder) collectRows(root *plan.Node, results []*tree.Expression) func(f *Frame) ([]types.Value, error) {
	key := newState[RowBuffer](b)
	run := b.Build(root, func(f *Frame) error { return key.get(f).addSlots(f, nil, results...) })
	return newCollector(key, run)
}

// newCollector returns a function that returns the values that run adds to the buffer at key.
func newCollector(key stateKey[RowBuffer], run Step) func(f *Frame) ([]types.Value, error) {
	return func(f *Frame) ([]types.Value, error) {
		buffer := key.get(f)
		buffer.reset(f)
		err := run(f)
		return buffer.values, err
	}
}
