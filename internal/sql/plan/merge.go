package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/tree"
)

type mergePlanner struct {
	*modificationPlanner
	*tree.Merge
}

// mustActOnEachRow reports whether it would be observable that the conditions of later rows precede the action of a row.
func (m *mergePlanner) mustActOnEachRow() bool {
	hasSideEffects := m.CallsSetConfig || slices.ContainsFunc(m.Actions, func(action *tree.MergeAction) bool {
		return slices.ContainsFunc(action.Assignments, func(a tree.Assignment) bool { return a.Value.HasSideEffects() })
	})
	return m.CallsVolatileRoutine || m.Join.GetEffects().HasSideEffects() || slices.ContainsFunc(m.Actions, func(action *tree.MergeAction) bool {
		condition := action.Condition
		return condition != nil && (condition.IsVolatile() || hasSideEffects && condition.Volatility != builtin.Immutable)
	})
}

// getJoinDemand returns a demand for one row if an action could observe the side effects of later source rows, and otherwise nil.
func (m *mergePlanner) getJoinDemand() *Demand {
	observes := func(e *tree.Expression) bool {
		return e != nil && (e.HasSideEffects() || e.MayReadSequenceValue() || e.Kind == tree.DefaultKind && m.writer.DefaultMayUseSequence(e.Index))
	}
	if m.Join.GetEffects().HasSideEffects() && (m.CallsVolatileRoutine || m.CallsSetConfig || m.Effects.MayReadSequenceValue() || m.writer.CheckMayUseSequence() ||
		slices.ContainsFunc(m.Actions, func(action *tree.MergeAction) bool {
			return observes(action.Condition) || slices.ContainsFunc(tree.GetAssignedValues(action.Assignments), observes)
		})) {
		return NewFixedDemand(1)
	}
	return nil
}

func (m *mergePlanner) planMerge(needed tree.SlotSet) *Node {
	needed = needed.Union(m.HasTarget.Inputs, m.HasSource.Inputs)
	for _, action := range m.Actions {
		if action.ChangesRow() {
			needed = needed.Union(m.Before.GetKeySlots())
		}
		needed = needed.Union(tree.GetInputs(tree.SplitConjuncts(action.Condition)...), tree.GetAssignmentInputs(action.Assignments))
	}
	input := m.planFrom(tree.NewJoin(tree.InnerJoin, nil, m.Join), planRequest{needed: needed, demand: m.getJoinDemand()})
	targets := collect.Map(m.Actions, func(action *tree.MergeAction) ChangeTarget {
		return m.newModificationPlanner(action.Modification).getTarget()
	})
	operator := &MergeOperator{
		Input: input, Merge: m.Merge, Targets: targets, Decoder: newValueDecoder(m.Before, m.Before.Slots),
		Saved: input.Provides.Intersect(needed.Union(m.Before.Slots)), // Decoder overwrites slots that the running join still needs.
	}
	lock := &tree.RowLock{Source: m.Before, Strength: tree.UpdateLock}
	if slices.ContainsFunc(m.Actions, func(action *tree.MergeAction) bool { return action.Command == "UPDATE" }) {
		lock.Strength = tree.NoKeyUpdateLock
	}
	if operator.LockOptions = getLockOptions(lock, nil); m.mustActOnEachRow() {
		operator.BatchSize = NewFixedDemand(1)
	}
	return newPlan("Merge on "+m.writer.Table.Name, input.Provides.Union(m.After.Slots, m.ActionName.Inputs), operator, input)
}
