package query

import (
	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// planArm applies the volatile conjuncts of request.
func (c *compiler) planArm(arm tree.SetArm, request planRequest) *plan {
	input := c.planAssignedQuery(arm.Query, arm.Assignments, tree.GetAssignedSlots(arm.Assignments), request)
	return c.planRemainingFilter(input, collect.Filter(request.conjuncts, (*tree.Expression).IsVolatile))
}

func (c *compiler) planAppend(slots tree.SlotSet, inputs ...*plan) *plan {
	return newPlan("Append", slots, func(next step) step {
		runs := collect.Map(inputs, func(input *plan) step { return c.build(input, next) })
		return func(f *frame) (err error) {
			for index := 0; err == nil && index < len(runs); index++ {
				err = runs[index](f)
			}
			return err
		}
	}, inputs...)
}

type keyCounts struct {
	keyTable
	counts []int
}

func (k *keyCounts) reset(f *frame) {
	k.keyTable.reset(f)
	k.counts = recycleBuffer(k.counts)
}

// planSetDifference runs INTERSECT or EXCEPT. It leaves duplicates for the caller to remove.
func (c *compiler) planSetDifference(left, right *plan, source *tree.SetOperation) *plan {
	keys, isIntersect, isAll, label := source.Outputs, source.Operator == tree.IntersectOperator, source.KeepsDuplicates, "HashSetOp Except"
	if isIntersect {
		label = "HashSetOp Intersect"
	}
	return newPlan(label, tree.GetInputs(keys...), func(next step) step {
		key := newState[keyCounts](c)
		runRight := c.build(right, func(f *frame) error {
			state := key.get(f)
			if _, err := state.evaluateKey(f, keys); err != nil {
				return err
			}
			number, isNew, err := state.add(f)
			if isNew {
				state.counts = append(state.counts, 0)
			}
			state.counts[number]++
			return err
		})
		runLeft := c.build(left, func(f *frame) error {
			state := key.get(f)
			if _, err := state.evaluateKey(f, keys); err != nil {
				return err
			}
			number, isMatched := state.find()
			if isMatched = isMatched && state.counts[number] > 0; isMatched && isAll {
				state.counts[number]--
			}
			if isMatched == isIntersect {
				return next(f)
			}
			return nil
		})
		return func(f *frame) error {
			key.get(f).reset(f)
			if err := runRight(f); err != nil {
				return err
			}
			return runLeft(f)
		}
	}, left, right)
}

func (c *compiler) planSetOperation(source *tree.SetOperation, request planRequest) *plan {
	volatile, others := collect.Partition(request.conjuncts, (*tree.Expression).IsVolatile)
	if source.Operator != tree.UnionOperator || !source.KeepsDuplicates {
		volatile, request.conjuncts = nil, others
	}
	var result *plan
	if source.Operator == tree.UnionOperator {
		result = c.planAppend(tree.GetInputs(source.Outputs...), c.planArm(source.Left, request), c.planArm(source.Right, request))
	} else {
		request.demand = nil
		result = c.planSetDifference(c.planArm(source.Left, request), c.planArm(source.Right, request), source)
	}
	if !source.KeepsDuplicates {
		result = c.planDistinct(result, source.Outputs)
	}
	result.applied = volatile
	return result
}
