package table

import (
	"cmp"
	"slices"
	"sort"

	"spate/internal/sql/catalog"
)

// As in PostgreSQL, referential actions and NO ACTION checks run by parent row, and for one row in the order in which the foreign
// keys were created. Those of the rows that an action changes come last.

// takeParentChecks removes and returns the checks that are not deferred, of the parent rows up to lastRow.
func (q *referenceQueue) takeParentChecks(host Host, lastRow int64) (taken []referenceCheck) {
	takeCheck := func(check referenceCheck) bool {
		isDue := check.isParentChange && check.rowNumber <= lastRow &&
			(!check.reference.Deferrable || !host.GetDeferredChecks().isDeferred(check.reference.ForeignKey))
		if isDue {
			taken = append(taken, check)
		}
		return isDue
	}
	dueCount := sort.Search(len(q.postponed), func(index int) bool { return q.postponed[index].rowNumber > lastRow })
	kept := slices.DeleteFunc(q.postponed[:dueCount], takeCheck)
	q.postponed = q.postponed[dueCount-len(kept):]
	copy(q.postponed, kept)
	q.checks = slices.DeleteFunc(q.checks, takeCheck)
	return taken
}

// keepViolated returns those of checks, which it overwrites, that would fail at present.
func (q *referenceQueue) keepViolated(host Host, checks []referenceCheck) (violated []referenceCheck, _ error) {
	orphans := referenceQueue{checks: checks}
	if err := orphans.keepOrphans(host); err != nil {
		return nil, err
	}
	isReferenced := make([]bool, len(orphans.checks))
	err := q.findReferenced(host, orphans.checks, func(index int) { isReferenced[index] = true })
	for index, check := range orphans.checks {
		if isReferenced[index] {
			violated = append(violated, check)
		}
	}
	return violated, err
}

// runParentEvents runs the actions of changes, and each of checks in its turn. A check that holds before all actions need not
// interrupt them, because an action that violates it queues its own check.
func (b *Batch) runParentEvents(changes []parentChange, checks []referenceCheck) (err error) {
	queue, start := &b.references, 0
	if queue.dueChecks, err = queue.keepViolated(b.host, checks); err != nil {
		return err
	}
	for len(queue.dueChecks) > 0 {
		check := queue.dueChecks[0]
		end := sort.Search(len(changes), func(index int) bool {
			return cmp.Or(cmp.Compare(changes[index].rowNumber, check.rowNumber), cmp.Compare(changes[index].reference.OID, check.reference.OID)) > 0
		})
		if err := b.runActionRange(changes, start, end); err != nil {
			return err
		}
		start, queue.dueChecks = end, queue.dueChecks[1:]
		if violated, err := queue.keepViolated(b.host, []referenceCheck{check}); err != nil {
			return err
		} else if violated != nil {
			return check.reference.newReferencedError(b.host, check.tuple)
		}
	}
	return b.runActionRange(changes, start, len(changes))
}

// requiresRowOrder reports whether the order of changes can matter to a trigger, or to a table that they reach by several foreign keys.
func requiresRowOrder(changes []parentChange) bool {
	var reached []*catalog.ForeignKey
	hasDeletions, hasUpdates := false, false
	for _, change := range changes {
		hasDeletions, hasUpdates = hasDeletions || change.newTuple == nil, hasUpdates || change.newTuple != nil
		if !slices.Contains(reached, change.reference.ForeignKey) {
			reached = append(reached, change.reference.ForeignKey)
		}
	}
	for index := 0; index < len(reached); index++ {
		key := reached[index]
		if slices.ContainsFunc(key.Table.Triggers, observesActions) || slices.ContainsFunc(reached[:index], func(other *catalog.ForeignKey) bool {
			bothDelete := key.OnDelete == catalog.Cascade && other.OnDelete == catalog.Cascade
			return other.Table == key.Table && (hasDeletions && !bothDelete && !canCommute(key, other, key.OnDelete, other.OnDelete) ||
				hasUpdates && !canCommute(key, other, key.OnUpdate, other.OnUpdate))
		}) {
			return true
		}
		if hasDeletions && key.OnDelete == catalog.Cascade || hasUpdates && key.OnUpdate == catalog.Cascade {
			for _, next := range changes[0].reference.schema.ListReferences(key.Table.OID) {
				if !slices.Contains(reached, next) {
					reached = append(reached, next)
				}
			}
		}
	}
	return false
}

func observesActions(trigger *catalog.RowTrigger) bool {
	return !trigger.IsDisabled && trigger.Events&(catalog.OnUpdate|catalog.OnDelete) != 0
}

// canCommute reports whether the actions of two foreign keys of one table have the same result in either order.
func canCommute(left, right *catalog.ForeignKey, leftAction, rightAction catalog.Action) bool {
	neverFails := func(action catalog.Action) bool {
		return action == catalog.Cascade || action == catalog.SetNull && len(left.Table.Checks) == 0
	}
	areDisjoint := getMask(left.Columns)&getMask(right.Columns) == 0
	return areDisjoint && (leftAction == rightAction || neverFails(leftAction) && neverFails(rightAction))
}

// runActionRange runs the actions of changes[start:end]. Those of one foreign key run together unless their order matters.
func (b *Batch) runActionRange(changes []parentChange, start, end int) error {
	type groupKey struct {
		reference *reference
		rowNumber int64
	}
	isByRow := end > start && changes[start].rowNumber != changes[end-1].rowNumber && requiresRowOrder(changes[start:end])
	for _, group := range groupIndexes(changes[start:end], func(change parentChange) groupKey {
		if isByRow {
			return groupKey{change.reference, change.rowNumber}
		}
		return groupKey{reference: change.reference}
	}) {
		for member := range group {
			group[member] += start
		}
		if err := b.runAsOwner(changes[group[0]].reference.Table, func() error { return b.runActions(changes, group) }); err != nil {
			return err
		}
	}
	return nil
}
