package query

import "spate/internal/sql/tree"

type recursionState struct{ previous, current rowBuffer }

func (r *recursionState) reset(f *frame) {
	r.previous.reset(f)
	r.current.reset(f)
}

func (c *compiler) planRecursion(source *tree.RecursiveUnion) *plan {
	left, right := c.planArm(source.Left, planRequest{}), c.planArm(source.Right, planRequest{})
	slots, work := tree.GetInputs(source.Outputs...), stateKey[recursionState](source.WorkTableID)
	return newPlan("Recursive Union", slots, func(next step) step {
		consume := func(f *frame) error {
			if err := work.get(f).current.addSlots(f, slots); err != nil {
				return err
			}
			return next(f)
		}
		seen := newState[keyTable](c)
		if !source.KeepsDuplicates {
			consume = newDuplicateFilter(seen, source.Outputs, consume)
		}
		runLeft, runRight := c.build(left, consume), c.build(right, consume)
		return func(f *frame) error {
			state := work.get(f)
			state.reset(f)
			seen.get(f).reset(f)
			err := runLeft(f)
			for err == nil && state.current.rowCount > 0 {
				state.previous, state.current = state.current, state.previous
				state.current.reset(f)
				err = f.emit(runRight)
			}
			return err
		}
	}, left, right)
}

func planWorkTableScan(source *tree.WorkTableSource) *plan {
	return newPlan("WorkTable Scan on "+source.Name, source.Slots, func(next step) step {
		return func(f *frame) error {
			return stateKey[recursionState](source.ID).get(f).previous.emitRows(f, source.Slots, next)
		}
	})
}
