package table

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// runActions applies the changes at the indexes in group, which share a foreign key, to the children. The result is that of
// one statement per change, in their order.
func (b *Batch) runActions(changes []parentChange, group []int) error {
	r := changes[group[0]].reference
	for _, position := range r.childPositions {
		if column := r.Table.Columns[position]; column.Identity == catalog.IdentityAlways && slices.ContainsFunc(group, func(index int) bool {
			return changes[index].getEvent() == catalog.OnUpdate && (changes[index].action == catalog.Cascade || changes[index].action == catalog.SetNull)
		}) {
			return sqlerr.New(sqlerr.GeneratedAlways, `column "%s" can only be updated to DEFAULT`, column.Name)
		}
	}
	w, err := GetWriter(b.host, r.schema, r.Table)
	if err == nil && slices.ContainsFunc(group, func(index int) bool { return changes[index].action != catalog.Restrict }) {
		err = useTable(b.host, r.Table, kv.WritesRows)
	}
	for index := 0; err == nil && index < len(group) && w.HasStatementTriggers(); index++ {
		if change := changes[group[index]]; change.action != catalog.Restrict {
			err = b.StartChanges(w, r.Columns, change.getEvent())
		}
	}
	for err == nil && len(group) > 0 {
		count := countIndependentChanges(w, changes, group)
		err, group = b.runIndependentActions(w, changes, group[:count]), group[count:]
	}
	return err
}

// getEvent returns what the action of c does to the children.
func (c parentChange) getEvent() catalog.TriggerEvents {
	if c.action == catalog.Cascade && c.newTuple == nil {
		return catalog.OnDelete
	}
	return catalog.OnUpdate
}

// runsRoutines reports whether the action of change can run a routine that changes other rows of the child table.
func (w *Writer) runsRoutines(change parentChange) bool {
	event := change.getEvent()
	return change.action != catalog.Restrict && (event == catalog.OnUpdate && w.HasVolatileAccess ||
		change.action == catalog.SetDefault && w.volatileDefaults != nil ||
		slices.ContainsFunc(w.triggers, func(trigger *catalog.RowTrigger) bool { return trigger.IsBefore && trigger.Events&event != 0 }))
}

// countIndependentChanges returns how many leading changes of group can find their children together, at one savepoint and
// in any order.
func countIndependentChanges(w *Writer, changes []parentChange, group []int) int {
	r := changes[group[0]].reference
	isUnique := slices.ContainsFunc(w.indexes[1:], func(index *indexEncoder) bool { return index.IsDeclaredUnique() && index.inputs&r.childMask != 0 }) ||
		w.keyColumns&r.childMask != 0
	hasUpdates := false
	oldKeys, newKeys := map[string]bool{}, map[string]bool{}
	for count, index := range group {
		change := changes[index]
		if w.runsRoutines(change) {
			return max(count, 1)
		}
		if count > 0 && hasUpdates != (change.newTuple != nil) {
			return count
		}
		if hasUpdates = change.newTuple != nil; !hasUpdates {
			continue
		}
		oldKey, newKey := string(r.appendParentKey(nil, change.oldTuple)), string(r.appendParentKey(nil, change.newTuple))
		// The change moves children that an earlier one moves, or needs a unique key that an earlier one frees.
		if newKeys[oldKey] || isUnique && oldKeys[newKey] {
			return count
		}
		oldKeys[oldKey], newKeys[newKey] = true, true
	}
	return len(group)
}

func (b *Batch) runIndependentActions(w *Writer, changes []parentChange, group []int) error {
	r, transaction := changes[group[0]].reference, b.host.GetTransaction()
	tuples := make([][]types.Value, len(group))
	for member, index := range group {
		tuples[member] = changes[index].oldTuple
	}
	enclosing := transaction.GetSavepoint()
	before, end := b.host.StartNestedStatement()
	defer end()
	runsRoutines := w.runsRoutines(changes[group[0]])
	if runsRoutines {
		defer b.host.TrackRoutineChanges(r.Table)()
	}
	b.references.dueChanges = changes[group[len(group)-1]+1:]
	hasChild := make([]bool, len(group))
	err := b.references.findChildren(b.host, r, tuples, before, func(match int, values []types.Value) error {
		change := changes[group[match]]
		if change.action == catalog.Restrict {
			return r.newRestrictError(b.host, change.oldTuple)
		}
		// The scan is validated, so the locked row still references the tuple if the transaction commits.
		key := AppendPrimaryKey(nil, r.Table, values)
		stored, err := transaction.Get(b.host.GetContext(), key, kv.ReadOptions{Mode: kv.Exclusive, Before: before, LocksKeys: change.getEvent() == catalog.OnDelete})
		if stored == nil || err != nil {
			return err
		}
		oldValues, err := w.decodeEntry(w.indexes[0], key, stored)
		if err == nil && runsRoutines {
			defer b.host.ForgetRoutineChanges(r.Table, oldValues)
			err = b.CheckUnchanged(w, oldValues)
		}
		if err != nil {
			return err
		}
		hasChild[match] = true
		return b.runAction(w, change, oldValues)
	})
	// The last write then belongs to the enclosing statement, and can move the writes of earlier actions to files.
	if transaction.ReleaseSavepoints(enclosing); err != nil {
		return err
	} else if err := b.Flush(); err != nil {
		return err
	}
	// The default can be the key that was removed. No later action may repair that, even if the constraint is deferred.
	var checks []referenceCheck
	for member, index := range group {
		if change := changes[index]; hasChild[member] && change.action == catalog.SetDefault {
			checks = append(checks, referenceCheck{r, change.oldTuple, r.appendParentKey(nil, change.oldTuple), true, change.rowNumber})
		}
	}
	if checks == nil {
		return nil
	}
	violated, err := b.references.keepViolated(b.host, checks)
	if err == nil && violated != nil {
		return r.newReferencedError(b.host, violated[0].tuple)
	}
	return err
}

func (b *Batch) runAction(w *Writer, change parentChange, oldValues []types.Value) (err error) {
	if change.action == catalog.Cascade && change.newTuple == nil {
		_, err = b.Apply(RowChange{Writer: w, Event: catalog.OnDelete, Old: oldValues})
		return err
	}
	newValues := slices.Clone(oldValues)
	for index, position := range change.reference.childPositions {
		switch change.action {
		case catalog.Cascade:
			newValues[position], err = fitValue(w.Table.Columns[position].Type, change.newTuple[index])
		case catalog.SetDefault:
			newValues[position], err = b.EvaluateDefault(w, position)
		default:
			newValues[position] = types.Null
		}
		if err != nil {
			return err
		}
	}
	if change.action == catalog.SetDefault && w.volatileDefaults != nil {
		if err := b.CheckUnchanged(w, oldValues); err != nil {
			return err
		}
	}
	_, err = b.Apply(RowChange{Writer: w, Event: catalog.OnUpdate, Old: oldValues, New: newValues, Assigned: change.reference.Columns})
	return err
}

// fitValue assigns value to a type of the same kind.
func fitValue(t *types.Type, value types.Value) (types.Value, error) {
	if value.IsNull() {
		return value, nil
	}
	if t.IsInteger() {
		if minimum, maximum := t.GetIntegerRange(); value.Int() < minimum || value.Int() > maximum {
			return value, newRangeError(t)
		}
	}
	if t.Modifier == types.NoModifier {
		return value, nil
	}
	return t.ApplyModifier(value, false)
}
