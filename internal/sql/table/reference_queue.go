package table

import (
	"bytes"
	"slices"
	"sort"

	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

const (
	// linearSearchLimit is the number of checks up to which duplicates are found without a map.
	linearSearchLimit = 8
	// lookupBatchSize bounds the parent keys of one read.
	lookupBatchSize = 4096
	// eventBytes is the memory of a check, an action or a trigger call, without its values.
	eventBytes = 112
)

// referenceCheck demands that the parent row of tuple exists, or that no child references it. A tuple with a NULL, which
// only MATCH FULL checks, has no parent.
type referenceCheck struct {
	reference *reference
	tuple     []types.Value
	parentKey []byte
	// isParentChange is set if a change to the parent, not to a child, caused the check.
	isParentChange bool
	// rowNumber is Batch.rowCount of the change that caused the check.
	rowNumber int64
}

// parentChange is a deleted or changed key whose referential action has yet to run.
type parentChange struct {
	reference *reference
	action    catalog.Action
	// newTuple is nil for a deletion.
	oldTuple, newTuple []types.Value
	// rowNumber is Batch.rowCount of the change.
	rowNumber int64
}

type checkIdentity struct {
	reference *reference
	parentKey string
}

// referenceQueue holds the foreign-key work that a statement has caused.
type referenceQueue struct {
	checks  []referenceCheck
	changes []parentChange
	// dueChanges holds the changes that have left changes, and follow those whose actions are running.
	dueChanges []parentChange
	// dueChecks holds the violated checks that await the running actions.
	dueChecks []referenceCheck
	// queued indexes the checks caused by children, once there are more than linearSearchLimit checks.
	queued map[checkIdentity]struct{}
	// unsatisfiedCount is the number of checks that discardSatisfied left.
	unsatisfiedCount int
	// postponed holds the checks whose parent was missing before their turn.
	postponed []referenceCheck
	// childrenMayHaveChanged is set once an action or an AFTER trigger has run.
	childrenMayHaveChanged bool
	// isValidation is set for the rows that a new foreign key finds. As in PostgreSQL, their parents are not locked.
	isValidation bool
	// childCaches holds the caches that the queue has registered with the transaction.
	childCaches map[*reference]*childCache
	rounds      referenceRounds
	// firstParent is the foreign key of the first addParentRow.
	firstParent *reference
	// tupleCount counts the entries that were ever queued, and tupleBytes their values.
	tupleCount, tupleBytes int64
	// addedBytes is the size of the events, trigger calls included, that were queued since the last spill and not discarded.
	addedBytes int64
	// tuples, keyBuffer and lookups are reused storage.
	tuples    []types.Value
	keyBuffer []byte
	lookups   [][]byte
}

func (q *referenceQueue) reset() {
	*q = referenceQueue{checks: q.checks[:0], tuples: q.tuples[:0], keyBuffer: q.keyBuffer[:0], lookups: q.lookups, childCaches: q.childCaches, isValidation: q.isValidation}
}

func (q *referenceQueue) isEmpty() bool { return len(q.checks)+len(q.changes)+len(q.postponed) == 0 }

// estimateSize returns the bytes of the pending work in memory.
func (q *referenceQueue) estimateSize() int64 {
	return int64(len(q.checks)+len(q.changes)+len(q.postponed)) * q.getAverageEntrySize()
}

func (q *referenceQueue) getAverageEntrySize() int64 {
	return eventBytes + q.tupleBytes/max(1, q.tupleCount)
}

func estimateTupleSize(tuple []types.Value) (byteCount int64) {
	for _, value := range tuple {
		byteCount += int64(value.GetSize())
	}
	return byteCount
}

// retainTuples detaches the values of a new entry from their row, and counts them. newTuple may be nil.
func (q *referenceQueue) retainTuples(tuple, newTuple []types.Value) {
	types.CloneValues(tuple)
	types.CloneValues(newTuple)
	byteCount := estimateTupleSize(tuple) + estimateTupleSize(newTuple)
	q.tupleCount, q.tupleBytes, q.addedBytes = q.tupleCount+1, q.tupleBytes+byteCount, q.addedBytes+eventBytes+byteCount
}

func (q *referenceQueue) addChildRow(r *reference, values []types.Value, rowNumber int64) {
	tupleStart, keyStart := len(q.tuples), len(q.keyBuffer)
	tuples, nullCount := appendTuple(q.tuples, values, r.childPositions)
	if nullCount > 0 && (!r.MatchFull || nullCount == len(r.Columns)) {
		return
	}
	keyBuffer := r.appendParentKey(q.keyBuffer, tuples[tupleStart:])
	check := referenceCheck{reference: r, tuple: tuples[tupleStart:], parentKey: slices.Clip(keyBuffer[keyStart:]), rowNumber: rowNumber}
	if q.markQueued(&check) {
		q.retainTuples(check.tuple, nil)
		q.tuples, q.keyBuffer, q.checks = tuples, keyBuffer, append(q.checks, check)
	} else {
		q.tuples, q.keyBuffer = tuples[:tupleStart], keyBuffer[:keyStart]
	}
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
func (q *referenceQueue) addParentRow(r *reference, oldValues, newValues []types.Value, rowNumber int64) {
	if q.firstParent == nil {
		q.firstParent = r
	}
	change := parentChange{reference: r, action: r.OnDelete, rowNumber: rowNumber}
	var nullCount int
	if change.oldTuple, nullCount = appendTuple(nil, oldValues, r.parentPositions); nullCount > 0 {
		return
	}
	if newValues != nil {
		change.action = r.OnUpdate
		change.newTuple, _ = appendTuple(nil, newValues, r.parentPositions)
	}
	q.retainTuples(change.oldTuple, change.newTuple)
	if change.action != catalog.NoAction {
		q.changes = append(q.changes, change)
	}
	if change.action == catalog.NoAction || change.action == catalog.SetDefault {
		q.checks = append(q.checks, referenceCheck{r, change.oldTuple, r.appendParentKey(nil, change.oldTuple), true, rowNumber})
	}
}

// discardSatisfied bounds the memory of a large statement by dropping the checks whose parent exists
// already. A later change to that parent queues its own check.
func (q *referenceQueue) discardSatisfied(host Host) error {
	if err := q.runRoundIfDue(); err != nil {
		return err
	}
	if len(q.checks) < 2*q.unsatisfiedCount+host.GetSwitches().GetThreshold(tuning.ParentLookups, lookupBatchSize) {
		return nil
	}
	checkCount := len(q.checks)
	err := q.keepOrphans(host)
	q.addedBytes = max(0, q.addedBytes-int64(checkCount-len(q.checks))*q.getAverageEntrySize())
	q.queued, q.unsatisfiedCount, q.tuples, q.keyBuffer = nil, len(q.checks), nil, nil
	return err
}

// keepOrphans removes the checks whose parent exists. The reads depend only on its existence.
func (q *referenceQueue) keepOrphans(host Host) error {
	orphans := q.checks[:0]
	for remaining := q.checks; len(remaining) > 0; {
		chunk := remaining[:min(len(remaining), host.GetSwitches().GetThreshold(tuning.ParentLookups, lookupBatchSize))]
		remaining = remaining[len(chunk):]
		parents, err := q.readParents(host, chunk)
		if err != nil {
			return err
		}
		for index, parent := range parents {
			if parent == nil || slices.ContainsFunc(chunk[index].tuple, types.Value.IsNull) {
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
	if err := q.findReferenced(host, q.checks[:first], func(index int) { first = min(first, index) }); err != nil {
		return err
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

// findReferenced calls visit with the index of each of checks whose tuple has a child, once per child.
func (q *referenceQueue) findReferenced(host Host, checks []referenceCheck, visit func(index int)) error {
	for _, group := range groupIndexes(checks, func(check referenceCheck) *reference { return check.reference }) {
		tuples := make([][]types.Value, len(group))
		for member, index := range group {
			tuples[member] = checks[index].tuple
		}
		transaction := host.GetTransaction()
		enclosing := transaction.GetSavepoint()
		err := q.findChildren(host, checks[group[0]].reference, tuples, transaction.CreateSavepoint(), func(match int, _ []types.Value) error {
			visit(group[match])
			return nil
		})
		if transaction.ReleaseSavepoints(enclosing); err != nil {
			return err
		}
	}
	return nil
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

// deferChecks passes the checks of deferred constraints to the transaction.
func (q *referenceQueue) deferChecks(host Host) error {
	checkCount := len(q.checks)
	q.checks = slices.DeleteFunc(q.checks, func(check referenceCheck) bool {
		return check.reference.Deferrable && host.GetDeferredChecks().add(check, host.GetTransaction().GetSavepoint())
	})
	if len(q.checks) == checkCount {
		return nil
	}
	return host.GetDeferredChecks().limitMemory(host)
}

func (b *Batch) hasPendingActions() bool {
	return len(b.references.changes) > 0 || b.spill.file.hasChanges()
}

// runDueActions runs the actions of the rows up to lastRow. Their NO ACTION checks run too, if there is an action or precedesAction is set.
func (b *Batch) runDueActions(lastRow int64, precedesAction bool) (err error) {
	queue := &b.references
	changes := queue.changes[:sort.Search(len(queue.changes), func(index int) bool { return queue.changes[index].rowNumber > lastRow })]
	if len(changes) > 0 || precedesAction {
		queue.changes, queue.childrenMayHaveChanged = queue.changes[len(changes):], true
		err = b.runParentEvents(changes, queue.takeParentChecks(b.host, lastRow))
	}
	queue.dueChanges = nil
	return err
}

// enforceReferences runs the referential actions and NO ACTION checks of the rows up to lastRow. The checks of child rows precede
// the next AFTER trigger. Without triggers, they follow once no action is left, which could still remove a child.
func (b *Batch) enforceReferences(lastRow int64) error {
	queue := &b.references
	if err := b.runDueActions(lastRow, false); err != nil {
		return err
	}
	if !b.hasAfterCalls && b.hasPendingActions() {
		return nil
	}
	if err := b.runDueSegments(); err != nil {
		return err
	}
	if err := queue.deferChecks(b.host); err != nil {
		return err
	}
	if b.hasAfterCalls {
		// Most checks end here, in one read. A later change to their parent queues its own check.
		if err := queue.keepOrphans(b.host); err != nil {
			return err
		}
		if err := b.filterSpilledChecks(); err != nil {
			return err
		}
		queue.postponed = append(queue.postponed, queue.checks...)
		pending := queue.postponed
		dueCount := sort.Search(len(pending), func(index int) bool { return pending[index].rowNumber > lastRow })
		queue.checks, queue.postponed = append(queue.checks[:0], pending[:dueCount]...), pending[dueCount:]
	}
	err := queue.runChecks(b.host, queue.childrenMayHaveChanged)
	queue.checks, queue.queued, queue.unsatisfiedCount = queue.checks[:0], nil, 0
	return err
}
