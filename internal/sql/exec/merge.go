package exec

import (
	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Builder) linkMerge(o *plan.MergeOperator, next Step) Step {
	actions := o.Merge.Actions
	changes := collect.Map(o.Targets, func(target plan.ChangeTarget) Step {
		return b.newChangeBuilder(target).linkMergeAction(o.Merge.ActionName.Index, next)
	})
	// The join reads the snapshot, so a later change of the columns that it uses is a conflict. The lock reads the others.
	actionSlot, target := b.AllocateSlots(1), actions[0].Before
	lookup := &batchLookup{
		saved: o.Saved.Union(tree.SlotSet{actionSlot}), options: o.LockOptions, demand: o.BatchSize, state: newState[lookupState](b),
		appendKey: func(f *Frame, buffer []byte) ([]byte, error) {
			index, err := f.chooseAction(o.Merge)
			if f.slots[actionSlot] = types.NewInt(int64(index)); err != nil || index < 0 || !actions[index].ChangesRow() {
				return buffer, err
			}
			return table.AppendPrimaryKey(buffer, target.Table, f.GetRange(target.Slots)), nil
		},
	}
	for index, action := range actions {
		if action.ChangesRow() {
			changes[index] = lookup.newDecoder(target, o.Decoder, false, changes[index])
		}
	}
	return lookup.buildStep(b, o.Input, func(f *Frame) error {
		if index := f.slots[actionSlot].Int(); index >= 0 {
			return changes[index](f)
		}
		return nil
	})
}

// chooseAction returns the index of the action for the current row, or -1.
func (f *Frame) chooseAction(merge *tree.Merge) (int, error) {
	match := tree.WhenMatched
	if source, _ := f.Evaluate(merge.HasSource); source.IsNull() {
		match = tree.WhenNotMatchedBySource
	} else if f.slots[merge.HasTarget.Index].IsNull() {
		match = tree.WhenNotMatchedByTarget
	}
	for index, action := range merge.Actions {
		if isChosen, err := f.isActionChosen(action, match); isChosen || err != nil {
			return index, err
		}
	}
	return -1, nil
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
