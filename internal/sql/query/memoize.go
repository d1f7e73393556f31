package query

import "spate/internal/sql/types"

// addRowNumber gives node a rowNumber slot if it is a leaf other than a table, and returns node.
func (c *compiler) addRowNumber(node *fromNode) *fromNode {
	if node.kind == noJoin && node.table == nil && node.rowNumber == nil {
		node.rowNumber = slotSet{c.allocateSlots(1)}
		node.provides = node.provides.union(node.rowNumber)
	}
	return node
}

// planNumberedLeaf is node.planLeaf that also sets node.rowNumber if request needs it.
func (c *compiler) planNumberedLeaf(node *fromNode, request planRequest) *plan {
	request.needed = request.needed.union(getInputs(request.conjuncts...))
	if !node.rowNumber.overlaps(request.needed) {
		return node.planLeaf(request)
	}
	// A row must have the same number in each scan, so no condition on another relation applies inside node.
	known := node.provides.union(node.requires)
	request.conjuncts = filterItems(request.conjuncts, func(e *expression) bool { return len(e.inputs.subtract(known)) == 0 })
	input, slot := node.planLeaf(request), node.rowNumber[0]
	result := newPlan("", input.provides.union(node.rowNumber), func(next step) step {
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

// getRowIdentity returns slots whose values differ between any two rows of n.
func (n *fromNode) getRowIdentity() slotSet {
	if n.table != nil {
		return n.table.getKeySlots()
	}
	return n.rowNumber.union(mapItems(n.children, (*fromNode).getRowIdentity)...)
}

// getPrefixIdentity is getRowIdentity for the relations of n up to the last one that provides one of slots, or for all if none does.
func (n *fromNode) getPrefixIdentity(slots slotSet) slotSet {
	for last := len(n.children) - 1; last >= 0 && n.kind != fullJoin && !n.presence.overlaps(slots); last-- {
		if slots.overlaps(n.children[last].provides) {
			earlier := filterItems(n.children[:last], func(child *fromNode) bool { return !child.isTarget || slots.overlaps(child.provides) })
			return n.children[last].getPrefixIdentity(slots).union(mapItems(earlier, (*fromNode).getRowIdentity)...)
		}
	}
	return n.getRowIdentity()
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
func newMemoizedStep(key stateKey[memoTable], identity, saved slotSet, link func(next step) step, next step) step {
	evaluators := mapItems(identity, func(slot int) evaluator { return func(f *frame) (types.Value, error) { return f.slots[slot], nil } })
	run := link(func(f *frame) error {
		if err := key.get(f).rows.addSlots(f, saved); err != nil {
			return err
		}
		return next(f)
	})
	return func(f *frame) error {
		memo := key.get(f)
		if _, err := memo.keys.evaluateKey(f, evaluators); err != nil {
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
