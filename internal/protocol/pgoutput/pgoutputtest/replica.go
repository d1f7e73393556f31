// Package pgoutputtest replays a replication stream in memory.
package pgoutputtest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"spate/internal/base/collect"
	"spate/internal/protocol/pgoutput"
)

// Row has the text of each column that is not NULL.
type Row map[string]string

// NewRow pairs names with values, of which nil is NULL.
func NewRow(names []string, values [][]byte) Row {
	row := Row{}
	for index, value := range values {
		if value != nil {
			row[names[index]] = string(value)
		}
	}
	return row
}

// DecodeResult returns the rows of a query.
func DecodeResult(result *pgconn.Result) []Row {
	names := collect.Map(result.FieldDescriptions, func(field pgconn.FieldDescription) string { return field.Name })
	return collect.Map(result.Rows, func(values [][]byte) Row { return NewRow(names, values) })
}

// Format returns the values of columns, or of all if there are none.
func (r Row) Format(columns ...string) string {
	if len(columns) == 0 {
		columns = slices.Sorted(maps.Keys(r))
	}
	return strings.Join(collect.Map(columns, func(name string) string { return name + "=" + r[name] }), " ")
}

// Table holds rows by their identity.
type Table struct {
	// KeyColumns is empty for a table without a primary key.
	KeyColumns []string
	// UniqueColumn, unless it is empty, must be unique after each message.
	UniqueColumn string

	rows         map[string][]Row
	uniqueValues map[string]bool
}

// Insert fails if row has the key or the unique value of another.
func (t *Table) Insert(row Row) error {
	if t.rows == nil {
		t.rows, t.uniqueValues = map[string][]Row{}, map[string]bool{}
	}
	key := row.Format(t.KeyColumns...)
	unique, hasUnique := row[t.UniqueColumn]
	if len(t.KeyColumns) > 0 && len(t.rows[key]) > 0 || hasUnique && t.uniqueValues[unique] {
		return fmt.Errorf("row (%s) is a duplicate", row.Format())
	}
	t.rows[key], t.uniqueValues[unique] = append(t.rows[key], row), true
	return nil
}

func (t *Table) remove(row Row, mustBeEqual bool) error {
	key := row.Format(t.KeyColumns...)
	matches := t.rows[key]
	if len(matches) == 0 || mustBeEqual && !maps.Equal(matches[0], row) {
		return fmt.Errorf("row (%s) does not exist", row.Format())
	}
	delete(t.uniqueValues, matches[0][t.UniqueColumn])
	if t.rows[key] = matches[1:]; len(matches) == 1 {
		delete(t.rows, key)
	}
	return nil
}

// ListRows returns the rows in no particular order.
func (t *Table) ListRows() []Row { return slices.Concat(slices.Collect(maps.Values(t.rows))...) }

// FormatRows returns the sorted result of Row.Format for each row.
func FormatRows(rows []Row) []string {
	return slices.Sorted(slices.Values(collect.Map(rows, func(row Row) string { return row.Format() })))
}

// Replica is a consumer that refuses a message which does not fit its rows.
type Replica struct {
	Tables map[string]*Table
	// Position follows the transactions that have been applied.
	Position uint64
	// pending holds the messages of the open transaction.
	pending []pgoutput.Message
}

// Reset discards the open transaction of a lost connection.
func (r *Replica) Reset() { r.pending = nil }

// Apply applies a transaction at its Commit, and then returns its messages.
func (r *Replica) Apply(message pgoutput.Message) (transaction []pgoutput.Message, err error) {
	switch isOpen := len(r.pending) > 0; {
	case message.Kind == pgoutput.Keepalive && isOpen && message.Position > r.pending[0].Position:
		return nil, fmt.Errorf("a keepalive at %d has passed the open transaction at %d", message.Position, r.pending[0].Position)
	case message.Kind == pgoutput.Keepalive:
		r.Position = max(r.Position, message.Position)
		return nil, nil
	case isOpen == (message.Kind == pgoutput.Begin):
		return nil, fmt.Errorf("message %q follows %d messages of an open transaction", message.Kind, len(r.pending))
	case message.Kind == pgoutput.Begin && message.Position < r.Position:
		return nil, fmt.Errorf("the transaction at %d precedes position %d", message.Position, r.Position)
	}
	if r.pending = append(r.pending, message); message.Kind != pgoutput.Commit {
		return nil, nil
	}
	transaction, r.pending, r.Position = r.pending, nil, message.Position
	for _, change := range transaction {
		if err := r.applyChange(change); err != nil {
			return nil, fmt.Errorf("message %q for %s in the transaction at %d: %w", change.Kind, change.Relation.Name, transaction[0].Position, err)
		}
	}
	return transaction, nil
}

// DecodeRow returns nil if values is nil.
func DecodeRow(relation *pgoutput.Relation, values []pgoutput.Value) Row {
	if values == nil {
		return nil
	}
	return NewRow(collect.Map(relation.Columns, func(column pgoutput.Column) string { return column.Name }),
		collect.Map(values, func(value pgoutput.Value) []byte { return value.Text }))
}

func (r *Replica) applyChange(message pgoutput.Message) error {
	for _, relation := range message.Truncated {
		r.Tables[relation.Name].rows = nil
	}
	if message.Old == nil && message.New == nil {
		return nil
	}
	table, oldRow, newRow := r.Tables[message.Relation.Name], DecodeRow(message.Relation, message.Old), DecodeRow(message.Relation, message.New)
	switch {
	case table == nil:
		return fmt.Errorf("table %s is not published", message.Relation.Name)
	case message.Kind == pgoutput.Insert:
		return table.Insert(newRow)
	case oldRow == nil:
		oldRow = newRow
	}
	if err := table.remove(oldRow, message.Relation.HasFullIdentity); err != nil || newRow == nil {
		return err
	}
	return table.Insert(newRow)
}
