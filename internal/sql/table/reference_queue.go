package table

import (
	"bytes"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

const (
	// linearSearchLimit is the number of checks up to which duplicates are found without a map.
	linearSearchLimit = 8
	// lookupBatchSize bounds the parent keys of one read.
	lookupBatchSize = 4096
)

// referenceCheck demands that the parent row of tuple exists, or that no child references it.
type referenceCheck struct {
	reference *reference
	tuple     []types.Value
	parentKey []byte
	// isParentChange is set if a change to the parent, not to a child, caused the check.
	isParentChange bool
}

// parentChange is a deleted or changed key whose referential action has yet to run.
type parentChange struct {
	reference *reference
	action    catalog.Action
	// newTuple is nil for a deletion.
	oldTuple, newTuple []types.Value
}

type checkIdentity struct {
	reference *reference
	parentKey string
}

// referenceQueue holds the foreign-key work that a statement has caused.
type referenceQueue struct {
	checks  []referenceCheck
	changes []parentChange
	// queued indexes the checks caused by children, once there are more than linearSearchLimit checks.
	queued map[checkIdentity]struct{}
	// unsatisfiedCount is the number of checks that discardSatisfied left.
	unsatisfiedCount int
	// tuples, keyBuffer and lookups are reused storage.
	tuples    []types.Value
	keyBuffer []byte
	lookups   [][]byte
}

func (q *referenceQueue) reset() {
	*q = referenceQueue{checks: q.checks[:0], tuples: q.tuples[:0], keyBuffer: q.keyBuffer[:0], lookups: q.lookups}
}

func (q *referenceQueue) isEmpty() bool { return len(q.checks) == 0 && len(q.changes) == 0 }

func (q *referenceQueue) addChildRow(r *reference, values []types.Value) error {
	tupleStart, keyStart := len(q.tuples), len(q.keyBuffer)
	tuples, nullCount := appendTuple(q.tuples, values, r.childPositions)
	if r.MatchFull && nullCount > 0 && nullCount < len(r.Columns) {
		return r.newChildError().WithDetail("MATCH FULL does not allow mixing of null and nonnull key values.")
	}
	if nullCount > 0 {
		return nil
	}
	keyBuffer := r.appendParentKey(q.keyBuffer, tuples[tupleStart:])
	check := referenceCheck{reference: r, tuple: tuples[tupleStart:], parentKey: slices.Clip(keyBuffer[keyStart:])}
	if q.markQueued(&check) {
		q.tuples, q.keyBuffer, q.checks = tuples, keyBuffer, append(q.checks, check)
	} else {
		q.tuples, q.keyBuffer = tuples[:tupleStart], keyBuffer[:keyStart]
	}
	return nil
}

// markQueued reports whether check is new. It may take a duplicate for new.
func (q *referenceQueue) markQueued(check *referenceCheck) bool {
	for index := max(0, len(q.checks)-linearSearchLimit); index < len(q.checks); index++ {
		if other := &q.checks[index]; other.reference == check.reference && !other.isParentChange && bytes.Equal(other.parentKey, check.parentKey) {
			return false
		}
	}
	if len(q.checks) < linearSearchLimit {
		return true
	}
	if q.queued == nil {
		q.queued = map[checkIdentity]struct{}{}
	}
	count := len(q.queued)
	q.queued[checkIdentity{check.reference, string(check.parentKey)}] = struct{}{}
	return len(q.queued) > count
}

// addParentRow queues the consequences of deleting a referenced row, or of updating it if newValues is not nil.
func (q *referenceQueue) addParentRow(r *reference, oldValues, newValues []types.Value) {
	change := parentChange{reference: r, action: r.OnDelete}
	var nullCount int
	if change.oldTuple, nullCount = appendTuple(nil, oldValues, r.parentPositions); nullCount > 0 {
		return
	}
	if newValues != nil {
		change.action = r.OnUpdate
		change.newTuple, _ = appendTuple(nil, newValues, r.parentPositions)
		// Columns from 63 upward share a mask bit, so the key may be unchanged.
		if r.parentMask&row.GetMask(63) != 0 && slices.CompareFunc(change.oldTuple, change.newTuple, types.Compare) == 0 {
			return
		}
	}
	if change.action != catalog.NoAction {
		q.changes = append(q.changes, change)
	}
	if change.action == catalog.NoAction || change.action == catalog.SetDefault {
		q.checks = append(q.checks, referenceCheck{r, change.oldTuple, r.appendParentKey(nil, change.oldTuple), true})
	}
}

// discardSatisfied bounds the memory of a large statement by dropping the checks whose parent exists
// already. A later change to that parent queues its own check.
func (q *referenceQueue) discardSatisfied(host Host) error {
	if len(q.checks) < 2*q.unsatisfiedCount+lookupBatchSize {
		return nil
	}
	err := q.keepOrphans(host)
	q.queued, q.unsatisfiedCount, q.tuples, q.keyBuffer = nil, len(q.checks), nil, nil
	return err
}

// keepOrphans removes the checks whose parent exists. The reads depend only on its existence.
func (q *referenceQueue) keepOrphans(host Host) error {
	orphans := q.checks[:0]
	for remaining := q.checks; len(remaining) > 0; {
		chunk := remaining[:min(len(remaining), lookupBatchSize)]
		remaining = remaining[len(chunk):]
		q.lookups = q.lookups[:0]
		options := kv.ReadOptions{Columns: row.Existence, IsExpected: true}
		for index := range chunk {
			q.lookups = append(q.lookups, chunk[index].parentKey)
			// A parent that was deleted or changed is normally absent.
			options.IsExpected = options.IsExpected && !chunk[index].isParentChange
		}
		parents, err := host.GetTransaction().GetBatch(host.GetContext(), q.lookups, options)
		if err != nil {
			return err
		}
		for index, parent := range parents {
			if parent == nil {
				orphans = append(orphans, chunk[index])
			}
		}
	}
	q.checks = orphans
	return nil
}

// runChecks returns the violation that was queued first. Unless childrenMayHaveChanged, the child that
// caused a check is known to exist.
func (q *referenceQueue) runChecks(host Host, childrenMayHaveChanged bool) error {
	if err := q.keepOrphans(host); err != nil || len(q.checks) == 0 {
		return err
	}
	first := len(q.checks)
	if !childrenMayHaveChanged {
		if index := slices.IndexFunc(q.checks, func(check referenceCheck) bool { return !check.isParentChange }); index >= 0 {
			first = index
		}
	}
	for _, group := range groupIndexes(q.checks[:first], func(check referenceCheck) *reference { return check.reference }) {
		tuples := make([][]types.Value, len(group))
		for member, index := range group {
			tuples[member] = q.checks[index].tuple
		}
		err := q.checks[group[0]].reference.findChildren(host, tuples, func(match int, _ []types.Value) error {
			first = min(first, group[match])
			return nil
		})
		if err != nil {
			return err
		}
	}
	if first == len(q.checks) {
		return nil
	}
	check := q.checks[first]
	if check.isParentChange {
		return check.reference.newReferencedError(host, check.tuple)
	}
	return check.reference.newMissingParentError(host, check.tuple)
}

// groupIndexes returns the indexes of items, grouped by key in the order of first appearance.
func groupIndexes[T any, K comparable](items []T, getKey func(T) K) [][]int {
	var groups [][]int
	groupOf := map[K]int{}
	for index, item := range items {
		group, found := groupOf[getKey(item)]
		if !found {
			group, groups = len(groups), append(groups, nil)
			groupOf[getKey(item)] = group
		}
		groups[group] = append(groups[group], index)
	}
	return groups
}

// enforceReferences runs referential actions until they cause no more, and then the checks.
func (b *Batch) enforceReferences() error {
	queue := &b.references
	hasActions := len(queue.changes) > 0
	for len(queue.changes) > 0 {
		changes := queue.changes
		queue.changes = nil
		for _, group := range groupIndexes(changes, func(change parentChange) *reference { return change.reference }) {
			if err := b.runAsOwner(changes[group[0]].reference.Table, func() error { return b.runActions(changes, group) }); err != nil {
				return err
			}
		}
	}
	immediate := queue.checks[:0]
	for _, check := range queue.checks {
		if !check.reference.Deferrable || !b.host.GetDeferredChecks().add(check) {
			immediate = append(immediate, check)
		}
	}
	queue.checks = immediate
	err := queue.runChecks(b.host, hasActions)
	queue.reset()
	return err
}

// runActions applies the changes at the indexes in group, which share a foreign key, to the children.
func (b *Batch) runActions(changes []parentChange, group []int) error {
	r := changes[group[0]].reference
	w, err := GetWriter(b.host, r.schema, r.Table)
	if err != nil {
		return err
	}
	tuples := make([][]types.Value, len(group))
	for member, index := range group {
		tuples[member] = changes[index].oldTuple
	}
	err = r.findChildren(b.host, tuples, func(match int, values []types.Value) error {
		change := changes[group[match]]
		if change.action == catalog.Restrict {
			return r.newRestrictError(b.host, change.oldTuple)
		}
		// The scan is validated, so the locked row still references the tuple if the transaction commits.
		key := AppendPrimaryKey(nil, r.Table, values)
		stored, err := b.host.GetTransaction().Get(b.host.GetContext(), key, kv.ReadOptions{Mode: kv.Exclusive})
		if stored == nil || err != nil {
			return err
		}
		oldValues, err := w.decodeEntry(w.indexes[0], key, stored)
		if err != nil {
			return err
		}
		return b.runAction(w, change, oldValues)
	})
	if err != nil {
		return err
	}
	return b.Flush()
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
			newValues[position], err = w.EvaluateDefault(b.host, position)
		default:
			newValues[position] = types.Null
		}
		if err != nil {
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
