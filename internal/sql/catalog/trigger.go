package catalog

import (
	"slices"

	"spate/internal/kv/row"
	"spate/internal/sql/types"
)

// TriggerEvents is a set of changes, with the bits of pg_trigger.tgtype.
type TriggerEvents int16

// Trigger events.
const (
	OnInsert TriggerEvents = 4 << iota
	OnDelete
	OnUpdate
	OnTruncate
)

// ListNames returns the SQL name of each event.
func (e TriggerEvents) ListNames() (names []string) {
	for index, name := range []string{"INSERT", "DELETE", "UPDATE", "TRUNCATE"} {
		if e&(OnInsert<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// RowTrigger calls a function for each changed row of a table, or with IsPerStatement for each statement that changes it.
type RowTrigger struct {
	OID            types.OID
	Name           string
	Events         TriggerEvents
	IsBefore       bool `json:",omitempty"`
	IsDisabled     bool `json:",omitempty"`
	IsPerStatement bool `json:",omitempty"`
	// UpdateColumns is the list of UPDATE OF.
	UpdateColumns []row.ColumnID `json:",omitempty"`
	// Condition is the WHEN clause, over old and new.
	Condition *Expression `json:",omitempty"`
	Function  types.OID
	Arguments []string `json:",omitempty"`
}

// GetTiming returns BEFORE or AFTER.
func (t *RowTrigger) GetTiming() string {
	if t.IsBefore {
		return "BEFORE"
	}
	return "AFTER"
}

// GetLevel returns ROW or STATEMENT.
func (t *RowTrigger) GetLevel() string {
	if t.IsPerStatement {
		return "STATEMENT"
	}
	return "ROW"
}

// UsesColumn reports whether the definition of t names the column with id.
func (t *RowTrigger) UsesColumn(id row.ColumnID) bool {
	return slices.Contains(t.UpdateColumns, id) || t.Condition != nil && slices.Contains(t.Condition.Columns, id)
}

// FindTrigger returns the trigger called name, or nil.
func (t *Table) FindTrigger(name string) *RowTrigger {
	if index := slices.IndexFunc(t.Triggers, func(trigger *RowTrigger) bool { return trigger.Name == name }); index >= 0 {
		return t.Triggers[index]
	}
	return nil
}
