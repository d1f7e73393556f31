package plan

import (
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
	return newPlan("Merge on "+m.writer.Table.Name, input.Provides.Union(m.After.Slots, m.ActionName.Inputs), &MergeOperator{Input: input, Merge: m.Merge, Targets: targets}, input)
}
