package query

import (
	"cmp"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// planNumberedLeaf is planLeaf that also sets node.RowNumber if request needs it.
func (c *compiler) planNumberedLeaf(node *tree.FromNode, request planRequest) *plan {
	request.needed = request.needed.Union(tree.GetInputs(request.conjuncts...))
	if !node.RowNumber.Overlaps(request.needed) {
		return c.planLeaf(node, request)
	}
	// A row must have the same number in each scan, so no condition on another relation applies inside node.
	known := node.Provides.Union(node.Requires)
	request.conjuncts = collect.Filter(request.conjuncts, func(e *tree.Expression) bool { return len(e.Inputs.Subtract(known)) == 0 })
	input, slot := c.planLeaf(node, request), node.RowNumber[0]
	result := newPlan("", input.provides.Union(node.RowNumber), func(next step) step {
		rowCount := newState[int64](c)
		run := c.build(input, func(f *frame) error {
			*rowCount.get(f)++
			f.slots[slot] = types.NewInt(*rowCount.get(f))
			return next(f)
		})
		return func(f *frame) error {
			*rowCount.get(f) = 0
			return run(f)
		}
	}, input)
	result.applied, result.isOrdered = input.applied, input.isOrdered
	return result
}

// memoTable holds the rows that a step has yielded for each value of its key.
type memoTable struct {
	keys keyTable
	rows rowBuffer
	// starts holds the index of the first row of each key.
	starts []int
}

func (m *memoTable) reset(f *frame) {
	m.keys.reset(f)
	m.rows.reset(f)
	m.starts = recycleBuffer(m.starts)
}

// newMemoizedStep returns a step that runs the result of link once for each value of identity. For a repeated value, it restores
// the saved slots of the same rows.
func newMemoizedStep(key stateKey[memoTable], identity, saved tree.SlotSet, link func(next step) step, next step) step {
	expressions := newUntypedSlots(identity)
	run := link(func(f *frame) error {
		if err := key.get(f).rows.addSlots(f, saved); err != nil {
			return err
		}
		return next(f)
	})
	return func(f *frame) error {
		memo := key.get(f)
		if _, err := memo.keys.evaluateKey(f, expressions); err != nil {
			return err
		}
		number, isNew, err := memo.keys.add(f)
		if err != nil {
			return err
		}
		end := memo.rows.rowCount
		if isNew {
			memo.starts = append(memo.starts, end)
			return run(f)
		}
		if number+1 < len(memo.starts) {
			end = memo.starts[number+1]
		}
		for index := memo.starts[number]; err == nil && index < end; index++ {
			f.restoreSlots(saved, memo.rows.getRow(index))
			err = f.emit(next)
		}
		return err
	}
}

// newUntypedSlots returns expressions that serve only to compare or encode the values of slots.
func newUntypedSlots(slots tree.SlotSet) []*tree.Expression {
	return collect.Map(slots, func(slot int) *tree.Expression { return tree.NewSlot(slot, types.Unknown) })
}

func (f *frame) evaluateOncePerRow(e *tree.Expression) (types.Value, error) {
	memo := stateKey[memoTable](e.ID).get(f)
	if _, err := memo.keys.evaluateKey(f, e.Arguments[1:]); err != nil {
		return types.Null, err
	}
	if number, found := memo.keys.find(); found {
		return memo.rows.getRow(number)[0], nil
	}
	value, err := f.evaluate(e.Arguments[0])
	if err != nil {
		return types.Null, err
	}
	_, _, err = memo.keys.add(f)
	return value, cmp.Or(err, memo.rows.addRow(f, []types.Value{value}))
}
