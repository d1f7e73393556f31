package table

import (
	"maps"
	"slices"
	"sort"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// DeferredChecks holds a transaction's deferred foreign-key checks. The zero value is empty. A check
// examines all rows with its key as they are when it runs, so one that was rolled back can fail only under a NOT VALID constraint.
type DeferredChecks struct {
	// checks follows the segments of file, and takes byteCount bytes.
	checks    []referenceCheck
	byteCount int64
	file      *eventFile
	// addedCount numbers the checks. groups divides them, in order, by the savepoint that precedes them.
	addedCount int
	groups     []checkGroup
	// pending holds the constraints whose checks have not run, each with the table whose change caused them, and the
	// position of the first such change. completed lists the entries that SetMode has removed, oldest first.
	pending   map[pendingCheck]kv.Savepoint
	completed []completedCheck
	// modes holds the results of SET CONSTRAINTS by constraint OID, with 0 for ALL. True is DEFERRED.
	modes map[types.OID]bool
	// history holds the earlier values of modes, oldest first.
	history []modeChange
}

// checkGroup holds the checks from firstNumber up to that of the next group.
type checkGroup struct {
	firstNumber int
	position    kv.Savepoint
	isUndone    bool
}

// isUndone reports whether a rollback has undone the change that caused the check with number.
func (d *DeferredChecks) isUndone(number int) bool {
	return d.groups[sort.Search(len(d.groups), func(index int) bool { return d.groups[index].firstNumber > number })-1].isUndone
}

// addToGroup gives the next check position. The savepoints above that have been released.
func (d *DeferredChecks) addToGroup(position kv.Savepoint) {
	for index := len(d.groups) - 1; index >= 0 && d.groups[index].position > position; index-- {
		d.groups[index].position = position
	}
	if last := len(d.groups) - 1; last < 0 || d.groups[last].position != position || d.groups[last].isUndone {
		d.groups = append(d.groups, checkGroup{firstNumber: d.addedCount, position: position})
	}
	d.addedCount++
}

type pendingCheck struct {
	foreignKey *catalog.ForeignKey
	table      types.OID
}

type completedCheck struct {
	check                         pendingCheck
	changePosition, checkPosition kv.Savepoint
}

// IsPending reports whether a change of the table with oid awaits a check.
func (d *DeferredChecks) IsPending(oid types.OID) bool {
	for check := range d.pending {
		if check.table == oid {
			return true
		}
	}
	return false
}

type modeChange struct {
	position kv.Savepoint
	previous map[types.OID]bool
}

// RollBackTo undoes the checks and the calls of SetMode since savepoint, and restores the result of IsPending.
func (d *DeferredChecks) RollBackTo(savepoint kv.Savepoint) {
	kept := len(d.groups)
	for kept > 0 && d.groups[kept-1].position >= savepoint {
		kept--
	}
	if kept < len(d.groups) {
		d.groups[kept].isUndone, d.groups = true, d.groups[:kept+1]
	}
	for last := len(d.completed) - 1; last >= 0 && d.completed[last].checkPosition >= savepoint; last-- {
		d.pending[d.completed[last].check], d.completed = d.completed[last].changePosition, d.completed[:last]
	}
	maps.DeleteFunc(d.pending, func(_ pendingCheck, position kv.Savepoint) bool { return position >= savepoint })
	for last := len(d.history) - 1; last >= 0 && d.history[last].position > savepoint; last-- {
		d.modes, d.history = d.history[last].previous, d.history[:last]
	}
}

// Reset prepares d for another transaction.
func (d *DeferredChecks) Reset() {
	d.file.close()
	*d = DeferredChecks{}
}

// IsEmpty reports whether Run has nothing to do.
func (d *DeferredChecks) IsEmpty() bool { return len(d.checks) == 0 && d.file.isEmpty() }

func (d *DeferredChecks) estimateSize() int64 { return d.byteCount + d.file.getMemoryBytes() }

// limitMemory must follow add.
func (d *DeferredChecks) limitMemory(host Host) error {
	options := host.GetSpillOptions()
	if options.Directories == nil || d.byteCount < options.ThresholdBytes {
		return nil
	}
	if d.file == nil {
		d.file = newEventFile(options)
	}
	d.file.appendSegment(eventSegment{checks: d.checks}, 0)
	d.checks, d.byteCount = nil, 0
	return reserveEventMemory(host, d.estimateSize())
}

// runChecks performs the checks, in their order, except those whose constraints isOmitted accepts.
func (d *DeferredChecks) runChecks(host Host, isOmitted func(*catalog.ForeignKey) bool) error {
	firstNumber := 0
	for index := 0; d.file != nil && index < len(d.file.headers); index++ {
		segment, err := d.file.readSegment(index)
		if err == nil {
			err = d.runSegment(host, segment.checks, firstNumber, isOmitted)
			firstNumber += len(segment.checks)
		}
		if err != nil {
			return err
		}
	}
	return d.runSegment(host, d.checks, firstNumber, isOmitted)
}

func (d *DeferredChecks) isDeferred(foreignKey *catalog.ForeignKey) bool {
	for _, oid := range [...]types.OID{foreignKey.OID, 0} {
		if isDeferred, isSet := d.modes[oid]; isSet {
			return isDeferred
		}
	}
	return foreignKey.InitiallyDeferred
}

// add keeps a copy of check if its constraint is deferred at present, and reports whether it is.
func (d *DeferredChecks) add(check referenceCheck, position kv.Savepoint) bool {
	if !d.isDeferred(check.reference.ForeignKey) {
		return false
	}
	d.addToGroup(position)
	check.tuple, check.parentKey = slices.Clone(check.tuple), nil
	d.checks, d.byteCount = append(d.checks, check), d.byteCount+eventBytes+estimateTupleSize(check.tuple)
	cause := pendingCheck{check.reference.ForeignKey, check.reference.Table.OID}
	if check.isParentChange {
		cause.table = check.reference.Parent
	}
	if d.pending == nil {
		d.pending = map[pendingCheck]kv.Savepoint{}
	}
	if _, isPending := d.pending[cause]; !isPending {
		d.pending[cause] = position
	}
	return true
}

// Run performs the checks. Call it before kv.Txn.Commit.
func (d *DeferredChecks) Run(host Host) error {
	if d.IsEmpty() {
		return nil
	}
	return d.runChecks(host, func(*catalog.ForeignKey) bool { return false })
}

// SetMode is SET CONSTRAINTS for the constraints with oids, or for all if oids is nil.
func (d *DeferredChecks) SetMode(host Host, oids []types.OID, isDeferred bool) error {
	updated := DeferredChecks{modes: map[types.OID]bool{0: isDeferred}}
	if oids != nil {
		clear(updated.modes)
		maps.Copy(updated.modes, d.modes)
		for _, oid := range oids {
			updated.modes[oid] = isDeferred
		}
	}
	// The checks that run now are kept, because a rollback to a savepoint can undo what satisfied them.
	if err := d.runChecks(host, updated.isDeferred); err != nil {
		return err
	}
	for check, position := range d.pending {
		if !updated.isDeferred(check.foreignKey) {
			d.completed = append(d.completed, completedCheck{check, position, host.GetTransaction().GetSavepoint()})
			delete(d.pending, check)
		}
	}
	if !maps.Equal(d.modes, updated.modes) {
		d.modes, d.history = updated.modes, append(d.history, modeChange{host.GetTransaction().CreateSavepoint(), d.modes})
	}
	return nil
}

// runSegment is runChecks for checks, whose numbers start with firstNumber.
func (d *DeferredChecks) runSegment(host Host, checks []referenceCheck, firstNumber int, isOmitted func(*catalog.ForeignKey) bool) error {
	schema, err := host.LoadCatalog()
	if err != nil {
		return err
	}
	var queue referenceQueue
	current := map[*reference]*reference{}
	for index, check := range checks {
		r, found := current[check.reference]
		if !found {
			r = findCurrentReference(schema, check.reference)
			current[check.reference] = r
		}
		if r != nil && !isOmitted(check.reference.ForeignKey) && (!r.NotValid || !d.isUndone(firstNumber+index)) {
			queue.checks = append(queue.checks, referenceCheck{r, check.tuple, r.appendParentKey(nil, check.tuple), check.isParentChange, 0})
		}
	}
	return queue.runChecks(host, true)
}

// findCurrentReference returns the form that r has in schema, or nil if the constraint is gone.
func findCurrentReference(schema *catalog.Catalog, r *reference) *reference {
	if r.schema == schema {
		return r
	}
	for _, foreignKey := range schema.ListReferences(r.Parent) {
		if foreignKey.OID == r.OID && len(foreignKey.Columns) == len(r.Columns) {
			return newReference(schema, foreignKey)
		}
	}
	return nil
}
