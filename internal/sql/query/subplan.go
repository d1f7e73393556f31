package query

import (
	"cmp"
	"slices"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// subqueryPlan is the executable form of a subquery.
type subqueryPlan struct {
	run evaluator
	// chooseProbe is set for an IN that allows probes. It returns nil if the whole subquery must be read.
	chooseProbe func(f *frame) evaluator
}

func (c *compiler) planSubquery(s *tree.Subquery) subqueryPlan {
	switch s.Form {
	case tree.ExistsForm:
		return subqueryPlan{run: c.planExistenceTest(s.Query, s.Results)}
	case tree.SingleRowForm:
		return subqueryPlan{run: c.planSingleRow(s.Query, s.Results[0])}
	}
	collect, isListed := c.collectRows(s.Query, s.Results), c.AllocateSlots(1)
	result := subqueryPlan{run: func(f *frame) (types.Value, error) {
		values, err := collect(f)
		f.slots[isListed] = tree.TrueValue
		if err == nil && s.Form == tree.NestedArrayForm {
			return types.StackArrays(values)
		} else if s.Form == tree.ArrayForm {
			values = slices.Clone(values)
		}
		return types.NewArray(values), err
	}}
	if s.SemiJoin != nil && s.SemiJoin.AllowsProbes {
		result.chooseProbe = c.planProbes(s.SemiJoin, isListed)
	}
	return result
}

// planExistenceTest evaluates outputs for the first row of q.
func (c *compiler) planExistenceTest(q *tree.Query, outputs []*tree.Expression) evaluator {
	found, discard := newStopSignal(), c.newDiscardingStep(outputs)
	run := c.addSubplan(q, tree.GetInputs(outputs...).Union(tree.GetAssignedSlots(q.LockedValues)), newFixedDemand(1), func(f *frame) error {
		return cmp.Or(discard(f), found)
	})
	return func(f *frame) (types.Value, error) {
		err := run(f)
		return types.NewBool(err != nil), ignoreSignal(err, found)
	}
}

func (c *compiler) planSingleRow(q *tree.Query, result *tree.Expression) evaluator {
	valueSlot, foundSlot := c.AllocateSlots(1), c.AllocateSlots(1)
	run := c.addSubplan(q, result.Inputs, nil, func(f *frame) (err error) {
		if f.slots[foundSlot].Bool() {
			return sqlerr.New(sqlerr.CardinalityViolation, "more than one row returned by a subquery used as an expression")
		}
		f.slots[foundSlot] = tree.TrueValue
		f.slots[valueSlot], err = f.evaluate(result)
		return err
	})
	return func(f *frame) (types.Value, error) {
		f.slots[valueSlot], f.slots[foundSlot] = types.Null, tree.FalseValue
		err := run(f)
		return f.slots[valueSlot], err
	}
}

// addSubplan returns a step that runs q and calls consume for each row. q is planned later.
func (c *compiler) addSubplan(q *tree.Query, needed tree.SlotSet, demand demand, consume step) step {
	var run step
	c.deferred = append(c.deferred, func() {
		subplan := c.planQuery(q, needed, demand)
		c.subplans = append(c.subplans, subplan)
		run = c.build(subplan, consume)
	})
	return func(f *frame) error { return run(f) }
}

// collectRows returns a function that runs q and returns the concatenated values of results. They are
// valid until its next call.
func (c *compiler) collectRows(q *tree.Query, results []*tree.Expression) func(f *frame) ([]types.Value, error) {
	key := newState[rowBuffer](c)
	run := c.addSubplan(q, tree.GetInputs(results...), nil, func(f *frame) error { return key.get(f).addSlots(f, nil, results...) })
	return newCollector(key, run)
}

// newCollector returns a function that returns the values that run adds to the buffer at key.
func newCollector(key stateKey[rowBuffer], run step) func(f *frame) ([]types.Value, error) {
	return func(f *frame) ([]types.Value, error) {
		buffer := key.get(f)
		buffer.reset(f)
		err := run(f)
		return buffer.values, err
	}
}
