package table

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
)

// StatementChange describes one kind of change of a table to its statement-level triggers.
type StatementChange struct {
	Table *catalog.Table
	Event catalog.TriggerEvents
	// Assigned lists the targets of an update.
	Assigned []row.ColumnID
}

// startedChange is a StatementChange whose AFTER triggers have yet to run.
type startedChange struct {
	StatementChange
	// runsAsOwner is set for a referential action.
	runsAsOwner bool
}

func (c StatementChange) matchesTrigger(trigger *catalog.RowTrigger, isBefore bool) bool {
	if trigger.IsBefore != isBefore || trigger.Events&c.Event == 0 {
		return false
	}
	return c.Event != catalog.OnUpdate || trigger.UpdateColumns == nil || slices.ContainsFunc(trigger.UpdateColumns, func(id row.ColumnID) bool {
		column := c.Table.GetColumn(id)
		return isUpdated(column, c.Assigned) || column.Generated != nil &&
			slices.ContainsFunc(c.Table.Triggers, func(other *catalog.RowTrigger) bool { return isBeforeUpdate(other) && !other.IsPerStatement })
	})
}

// HasStatementTriggers reports whether the callers of a Batch must use StartChanges.
func (w *Writer) HasStatementTriggers() bool {
	return slices.ContainsFunc(w.triggers, func(trigger *catalog.RowTrigger) bool { return trigger.IsPerStatement })
}

// RunStatementTriggers runs the BEFORE or the AFTER triggers of change.
func RunStatementTriggers(host Host, change StatementChange, isBefore bool) error {
	for _, trigger := range change.Table.Triggers {
		if !trigger.IsPerStatement || trigger.IsDisabled || !change.matchesTrigger(trigger, isBefore) {
			continue
		}
		call := TriggerCall{Table: change.Table, Trigger: trigger, Event: change.Event}
		isMet, err := host.EvaluateTriggerCondition(call)
		if isMet && err == nil {
			_, err = host.RunTrigger(call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// StartChanges runs the BEFORE STATEMENT triggers for each of events, and makes Finish run the AFTER STATEMENT ones, in the opposite
// order of events. As in PostgreSQL, each runs once for all parts and referential actions of a statement.
func (b *Batch) StartChanges(w *Writer, assigned []row.ColumnID, events ...catalog.TriggerEvents) error {
	if !w.HasStatementTriggers() {
		return nil
	}
	b.useWriter(w)
	start := len(b.startedChanges)
	for _, event := range events {
		if index := slices.IndexFunc(b.startedChanges, func(started startedChange) bool { return started.Table == w.Table && started.Event == event }); index >= 0 {
			b.startedChanges[index].Assigned = collect.AppendMissing(slices.Clip(b.startedChanges[index].Assigned), assigned...)
			continue
		}
		change := StatementChange{w.Table, event, assigned}
		b.startedChanges = slices.Insert(b.startedChanges, start, startedChange{change, b.isInAction})
		if err := b.Flush(); err != nil {
			return err
		} else if err := RunStatementTriggers(b.host, change, true); err != nil {
			return err
		}
	}
	return nil
}

func (b *Batch) finishChanges() (err error) {
	for index := 0; err == nil && index < len(b.startedChanges); index++ {
		started := b.startedChanges[index]
		run := func() error { return RunStatementTriggers(b.host, started.StatementChange, false) }
		if started.runsAsOwner {
			err = b.host.RunAsOwner(started.Table, run)
		} else {
			err = run()
		}
	}
	b.startedChanges = nil
	return err
}
