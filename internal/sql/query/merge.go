package query

import (
	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

type mergePlanner struct {
	*modificationPlanner
	*tree.Merge
}

func (m *mergePlanner) plan(needed tree.SlotSet) *plan {
	needed = needed.Union(m.Before.Slots, m.HasSource.Inputs)
	for _, action := range m.Actions {
		needed = needed.Union(tree.GetInputs(tree.SplitConjuncts(action.Condition)...), tree.GetAssignmentInputs(action.Assignments))
	}
	input := m.planFrom(tree.NewJoin(tree.InnerJoin, nil, m.Join), planRequest{needed: needed})
	return newPlan("Merge on "+m.writer.Table.Name, input.provides.Union(m.After.Slots, m.ActionName.Inputs), func(next step) step {
		actions, hasSource, hasTarget := m.Actions, m.HasSource, m.HasTarget
		changes := collect.Map(actions, func(action *tree.MergeAction) step {
			return m.newModificationPlanner(action.Modification).linkMergeAction(m.ActionName.Index, next)
		})
		return m.build(input, func(f *frame) error {
			match := tree.WhenMatched
			if source, _ := f.evaluate(hasSource); source.IsNull() {
				match = tree.WhenNotMatchedBySource
			} else if f.slots[hasTarget.Index].IsNull() {
				match = tree.WhenNotMatchedByTarget
			}
			for index, action := range actions {
				if isChosen, err := f.isActionChosen(action, match); err != nil {
					return err
				} else if isChosen {
					return changes[index](f)
				}
			}
			return nil
		})
	}, input)
}

func (f *frame) isActionChosen(action *tree.MergeAction, match tree.MergeMatch) (bool, error) {
	if action.Match != match || action.Condition == nil {
		return action.Match == match, nil
	}
	result, err := f.evaluate(action.Condition)
	return result.Bool(), err
}

func (m *modificationPlanner) linkMergeAction(nameSlot int, next step) step {
	m.mayRepeatRows, m.rejectsRepeatedRows = true, true
	name, before, after := types.NewText(m.Command), m.Before.Slots, m.After.Slots
	emit := func(f *frame) error {
		f.slots[nameSlot] = name
		return next(f)
	}
	switch m.Command {
	case "":
		return func(*frame) error { return nil }
	case "INSERT":
		inserter := (&insertionPlanner{m, &tree.Insertion{}}).newInserter(emit)
		return newAssigner(m.Assignments, m.withBeforeTriggers(catalog.OnInsert, m.After, inserter))
	case "UPDATE":
		return m.newUpdater(m.newChangeRecorder(m.Before, emit))
	}
	return m.newDeleter(m.newChangeRecorder(m.Before, func(f *frame) error {
		copy(f.getRange(after), f.getRange(before))
		return emit(f)
	}))
}
