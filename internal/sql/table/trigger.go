package table

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// referentialTriggerName places the actions and checks of a row among its AFTER triggers, which run in the order of their
// names. PostgreSQL implements them as triggers whose names start so.
const referentialTriggerName = "RI_ConstraintTrigger"

// RowChange describes the change of one row to its triggers.
type RowChange struct {
	Writer *Writer
	Event  catalog.TriggerEvents
	// Old is nil for an insertion, and New for a deletion. The caller has locked Old.
	Old, New []types.Value
	// Assigned lists the targets of an update.
	Assigned []row.ColumnID
}

// TriggerCall is one call of a trigger. Old and New are records of the table's row type, or NULL.
type TriggerCall struct {
	Table    *catalog.Table
	Trigger  *catalog.RowTrigger
	Event    catalog.TriggerEvents
	Old, New types.Value
	// runsAsOwner is set if a referential action has queued the call.
	runsAsOwner bool
	// rowNumber is Batch.rowCount of the change that has queued an AFTER trigger.
	rowNumber int64
}

// getLastEnforcedRow returns the number of the last row whose referential actions and checks precede an AFTER trigger.
func (c *TriggerCall) getLastEnforcedRow() int64 {
	if c.Trigger.Name < referentialTriggerName {
		return c.rowNumber - 1
	}
	return c.rowNumber
}

func estimateCallSize(calls ...TriggerCall) (byteCount int64) {
	for index := range calls {
		byteCount += eventBytes + int64(calls[index].Old.GetSize()+calls[index].New.GetSize())
	}
	return byteCount
}

// HasTriggers reports whether the callers of a Batch must use RunBeforeTriggers and QueueAfterTriggers.
func (w *Writer) HasTriggers() bool { return len(w.triggers) > 0 }

func (c *RowChange) firesTrigger(trigger *catalog.RowTrigger, isBefore bool) bool {
	return !trigger.IsPerStatement && StatementChange{c.Writer.Table, c.Event, c.Assigned}.matchesTrigger(trigger, isBefore)
}

func (c *RowChange) newCall(trigger *catalog.RowTrigger) TriggerCall {
	target := c.Writer.Table
	return TriggerCall{Table: target, Trigger: trigger, Event: c.Event, Old: newRowRecord(target, c.Old), New: newRowRecord(target, c.New)}
}

// newRowRecord returns a copy of the visible columns of values, or NULL for nil.
func newRowRecord(target *catalog.Table, values []types.Value) types.Value {
	if values == nil {
		return types.Null
	}
	return types.NewRecord(target.RowType, slices.Clone(values[:len(target.RowType.Fields)]))
}

// RunBeforeTriggers lets the triggers modify change.New, and reports whether the change is to be made.
func (b *Batch) RunBeforeTriggers(change RowChange) (isKept bool, err error) {
	w, hasFired, isChecked := change.Writer, false, change.New == nil
	b.useWriter(w)
	b.triggerInput, b.triggerWriter = nil, nil
	for _, trigger := range w.triggers {
		if !change.firesTrigger(trigger, true) {
			continue
		}
		if err := b.Flush(); err != nil {
			return false, err
		}
		// A trigger must not act on an outdated row, even if it suppresses the change.
		if !hasFired && change.Old != nil && b.host.IsChangedByRoutine(w.Table, change.Old) {
			return false, newTriggeredChangeError()
		}
		for _, generated := range w.generated {
			// As in PostgreSQL, only an insertion passes one trigger's assignment on to the next.
			if change.Event == catalog.OnUpdate || change.New != nil && !hasFired {
				change.New[generated.position] = types.Null
			}
		}
		if !isChecked {
			if err := w.checkTriggerInput(b.host, change.Old, change.New); err != nil {
				return false, err
			}
			if isChecked = true; w.domains != nil {
				b.triggerInput, b.triggerWriter = slices.Clone(change.New), w
			}
		}
		call := change.newCall(trigger)
		if isMet, err := b.host.EvaluateTriggerCondition(call); err != nil {
			return false, err
		} else if !isMet {
			continue
		}
		result, err := b.host.RunTrigger(call)
		if err != nil || result.IsNull() {
			return false, err
		}
		copy(change.New, result.Elements())
		hasFired = true
	}
	if hasFired && change.Old != nil {
		err = b.CheckUnchanged(w, change.Old)
	}
	return err == nil, err
}

// CheckUnchanged fails if the transaction has changed a row since it read locked. Overwriting that change would
// leave the indexes inconsistent.
func (b *Batch) CheckUnchanged(w *Writer, locked []types.Value) error {
	if err := b.Flush(); err != nil {
		return err
	}
	key := AppendPrimaryKey(nil, w.Table, locked)
	stored, err := b.host.GetTransaction().Get(b.host.GetContext(), key, kv.ReadOptions{Mode: kv.Exclusive})
	var latest []types.Value
	if err == nil && stored != nil {
		latest, err = w.decodeEntry(w.indexes[0], key, stored)
	}
	if err == nil && (latest == nil || b.findChanges(w.Table, locked, latest) != 0 || b.host.IsChangedByRoutine(w.Table, locked)) {
		return newTriggeredChangeError()
	}
	return err
}

func newTriggeredChangeError() error {
	return sqlerr.New(sqlerr.TriggeredDataChangeViolation, "tuple to be updated was already modified by an operation triggered by the current command")
}

// QueueAfterTriggers records a change that has been made. Finish runs its triggers.
func (b *Batch) QueueAfterTriggers(change RowChange) error {
	for _, trigger := range change.Writer.triggers {
		if !change.firesTrigger(trigger, false) {
			continue
		}
		call := change.newCall(trigger)
		if isMet, err := b.host.EvaluateTriggerCondition(call); err != nil {
			return b.PreferEarlierError(err)
		} else if !isMet {
			continue
		}
		call.rowNumber, call.runsAsOwner = b.rowCount, b.isInAction
		byteCount := estimateCallSize(call)
		b.afterCalls, b.afterBytes, b.hasAfterCalls = append(b.afterCalls, call), b.afterBytes+byteCount, true
		b.references.addedBytes += byteCount
	}
	return b.limitEventMemory()
}

// runQueuedEvents runs referential actions, foreign-key checks and AFTER triggers, row by row as far as a trigger can tell.
func (b *Batch) runQueuedEvents() error {
	queue := &b.references
	defer queue.releaseChildCaches(b.host)
	for len(b.afterCalls) > 0 || !queue.isEmpty() || !b.spill.file.isEmpty() {
		lastRow, hasCall := b.findNextCallRow()
		if err := b.loadEventsUpTo(lastRow); err != nil {
			return err
		}
		var err error
		if hasCall {
			err = b.runNextCall()
		} else {
			err = b.enforceReferences(lastRow)
		}
		if err != nil {
			return err
		}
	}
	b.Close()
	b.hasAfterCalls = false
	queue.reset()
	return nil
}

// runNextCall runs the first of the AFTER triggers, and the actions and checks that precede it.
func (b *Batch) runNextCall() error {
	call := b.afterCalls[0]
	b.afterCalls[0] = TriggerCall{}
	b.afterCalls, b.afterBytes = b.afterCalls[1:], b.afterBytes-estimateCallSize(call)
	if err := b.enforceReferences(call.getLastEnforcedRow()); err != nil {
		return err
	}
	b.references.childrenMayHaveChanged = true
	return b.runAfterTrigger(call)
}

func (b *Batch) runAfterTrigger(call TriggerCall) error {
	run := func() error {
		if _, err := b.host.RunTrigger(call); err != nil {
			return err
		}
		return b.host.GetTransaction().Write(b.host.GetContext(), nil) // The statement may write nothing more itself.
	}
	if call.runsAsOwner {
		return b.host.RunAsOwner(call.Table, run)
	}
	return run()
}

// runAsOwner is Host.RunAsOwner for changes of the rows of target. It also covers the AFTER triggers that run queues.
func (b *Batch) runAsOwner(target *catalog.Table, run func() error) error {
	wasInAction := b.isInAction
	b.isInAction = true
	defer func() { b.isInAction = wasInAction }()
	return b.host.RunAsOwner(target, run)
}

// Apply makes a change, with its triggers. It reports false if a trigger has suppressed it.
func (b *Batch) Apply(change RowChange) (isKept bool, err error) {
	if isKept, err = b.RunBeforeTriggers(change); !isKept {
		return false, err
	}
	switch change.Event {
	case catalog.OnInsert:
		err = b.Insert(change.Writer, change.New)
	case catalog.OnDelete:
		err = b.Delete(change.Writer, change.Old)
	case catalog.OnUpdate:
		err = b.Update(change.Writer, change.Old, change.New, change.Assigned...)
	}
	if err != nil {
		return false, err
	}
	return true, b.QueueAfterTriggers(change)
}
