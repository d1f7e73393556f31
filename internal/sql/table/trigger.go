package table

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxAfterTriggerBytes bounds the rows that wait for the AFTER triggers of one statement.
const maxAfterTriggerBytes = 32 << 20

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
	// lastEnforcedRow is the number of the last row whose referential actions and checks precede an AFTER trigger.
	lastEnforcedRow int64
}

// HasTriggers reports whether the callers of a Batch must use RunBeforeTriggers and QueueAfterTriggers.
func (w *Writer) HasTriggers() bool { return len(w.triggers) > 0 }

func (c *RowChange) firesTrigger(trigger *catalog.RowTrigger, isBefore bool) bool {
	if trigger.IsBefore != isBefore || trigger.Events&c.Event == 0 {
		return false
	}
	return c.Event != catalog.OnUpdate || trigger.UpdateColumns == nil || slices.ContainsFunc(trigger.UpdateColumns, func(id row.ColumnID) bool {
		return isUpdated(c.Writer.Table.GetColumn(id), c.Assigned)
	})
}

func (c *RowChange) newCall(trigger *catalog.RowTrigger) TriggerCall {
	rowType := c.Writer.Table.RowType
	newRecord := func(values []types.Value) types.Value {
		if values == nil {
			return types.Null
		}
		return types.NewRecord(rowType, slices.Clone(values[:len(rowType.Fields)]))
	}
	return TriggerCall{Table: c.Writer.Table, Trigger: trigger, Event: c.Event, Old: newRecord(c.Old), New: newRecord(c.New)}
}

// RunBeforeTriggers lets the triggers modify change.New, and reports whether the change is to be made.
func (b *Batch) RunBeforeTriggers(change RowChange) (isKept bool, err error) {
	w, hasFired := change.Writer, false
	b.useWriter(w)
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
		if call.lastEnforcedRow = b.rowCount; trigger.Name < referentialTriggerName {
			call.lastEnforcedRow--
		}
		b.afterCalls = append(b.afterCalls, call)
		if b.afterBytes += int64(call.Old.GetSize() + call.New.GetSize()); b.afterBytes > maxAfterTriggerBytes {
			return sqlerr.New(sqlerr.ProgramLimitExceeded, "the rows for the AFTER triggers of a statement exceed the limit of %d bytes", maxAfterTriggerBytes).
				WithHint("Change fewer rows per statement, or disable the trigger.")
		}
	}
	return nil
}

// runQueuedEvents runs referential actions, foreign-key checks and AFTER triggers, row by row as far as a trigger can tell.
func (b *Batch) runQueuedEvents() error {
	queue := &b.references
	defer queue.releaseChildCaches(b.host)
	for callCount := 0; callCount < len(b.afterCalls) || !queue.isEmpty(); {
		hasCall, lastRow := callCount < len(b.afterCalls), b.rowCount
		if hasCall {
			lastRow = b.afterCalls[callCount].lastEnforcedRow
		}
		if err := b.enforceReferences(lastRow); err != nil {
			return err
		}
		if hasCall {
			queue.childrenMayHaveChanged = true
			if err := b.runAfterTrigger(b.afterCalls[callCount]); err != nil {
				return err
			}
			callCount++
		}
	}
	b.afterCalls = nil
	queue.reset()
	return nil
}

func (b *Batch) runAfterTrigger(call TriggerCall) error {
	run := func() error {
		_, err := b.host.RunTrigger(call)
		return err
	}
	if call.runsAsOwner {
		return b.host.RunAsOwner(call.Table, run)
	}
	return run()
}

// runAsOwner is Host.RunAsOwner for changes of the rows of target. It also covers the AFTER triggers that run queues.
func (b *Batch) runAsOwner(target *catalog.Table, run func() error) error {
	first := len(b.afterCalls)
	err := b.host.RunAsOwner(target, run)
	for index := first; index < len(b.afterCalls); index++ {
		b.afterCalls[index].runsAsOwner = true
	}
	return err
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
