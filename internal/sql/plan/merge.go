package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

type mergePlanner struct {
	*modificationPlanner
	*tree.Merge
}

func (m *mergePlanner) planMerge(needed tree.SlotSet) *Node {
	needed = needed.Union(m.Before.Slots, m.HasSource.Inputs)
	for _, action := range m.Actions {
		needed = needed.Union(tree.GetInputs(tree.SplitConjuncts(action.Condition)...), tree.GetAssignmentInputs(action.Assignments))
	}
	input := m.planFrom(tree.NewJoin(tree.InnerJoin, nil, m.Join), planRequest{needed: needed})
	targets := collect.Map(m.Actions, func(action *tree.MergeAction) ChangeTarget {
		return m.newModificationPlanner(action.Modification).getTarget()
	})
	operator := &MergeOperator{Input: input, Merge: m.Merge, Targets: targets, Saved: input.Provides.Intersect(needed.Union(m.HasTarget.Inputs))}
	lock := &tree.RowLock{Source: m.Before, Strength: tree.UpdateLock}
	if slices.ContainsFunc(m.Actions, func(action *tree.MergeAction) bool { return action.Command == "UPDATE" }) {
		lock.Strength = tree.NoKeyUpdateLock
	}
	if operator.LockOptions = getLockOptions(lock, nil); m.CallsVolatileRoutine {
		operator.BatchSize = NewFixedDemand(1)
	}
	return newPlan("Merge on "+m.writer.Table.Name, input.Provides.Union(m.After.Slots, m.ActionName.Inputs), operator, input)
}
