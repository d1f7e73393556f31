package exec

import (
	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Builder) linkMerge(o *plan.MergeOperator, next Step) Step {
	actions, hasSource, hasTarget := o.Merge.Actions, o.Merge.HasSource, o.Merge.HasTarget
	changes := collect.Map(o.Targets, func(target plan.ChangeTarget) Step {
		return b.newChangeBuilder(target).linkMergeAction(o.Merge.ActionName.Index, next)
	})
	return b.Build(o.Input, func(f *Frame) error {
		match := tree.WhenMatched
		if source, _ := f.Evaluate(hasSource); source.IsNull() {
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
}

func (m *changeBuilder) linkMergeAction(nameSlot int, next Step) Step {
	m.mayRepeatRows, m.rejectsRepeatedRows = true, true
	name, before, after := types.NewText(m.Command), m.Before.Slots, m.After.Slots
	emit := func(f *Frame) error {
		f.slots[nameSlot] = name
		return next(f)
	}
	switch m.Command {
	case "":
		return func(*Frame) error { return nil }
	case "INSERT":
		inserter := (&insertionBuilder{m, &tree.Insertion{}}).newInserter(emit)
		return newAssigner(m.Assignments, m.withBeforeTriggers(catalog.OnInsert, m.After, inserter))
	case "UPDATE":
		return m.newUpdater(m.newChangeRecorder(m.Before, emit))
	}
	return m.newDeleter(m.newChangeRecorder(m.Before, func(f *Frame) error {
		copy(f.GetRange(after), f.GetRange(before))
		return emit(f)
	}))
}

func (f *Frame) isActionChosen(action *tree.MergeAction, match tree.MergeMatch) (bool, error) {
	if action.Match != match || action.Condition == nil {
		return action.Match == match, nil
	}
	result, err := f.Evaluate(action.Condition)
	return result.Bool(), err
}
