package replication

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// droppedColumns completes the old rows of a table with a full identity that a transaction has written both before and after DROP
// COLUMN. A consumer drops a column after the publisher, and without the primary key it compares that column too.
type droppedColumns struct {
	// before is the table before the transaction, and sources lists its dropped columns.
	before  *relation
	sources []*catalog.Column
	// extended has the final columns, and then the dropped ones.
	extended *relation
}

// newDroppedColumns returns nil if after has all columns of before, or reuses the name of a dropped one. A consumer must then
// change its table first, since it could not store the new column otherwise.
func newDroppedColumns(schema *catalog.Catalog, before, after *relation) *droppedColumns {
	d := &droppedColumns{before: before, extended: new(*after)}
	for _, source := range before.columns {
		if after.table.GetColumn(source.ID) != nil {
			continue
		} else if after.table.FindColumn(source.Name) != nil {
			return nil
		}
		column := new(*source)
		column.Position = len(after.table.Columns) + len(d.sources)
		d.sources, d.extended.columns = append(d.sources, source), append(slices.Clip(d.extended.columns), column)
	}
	if d.sources == nil {
		return nil
	}
	d.extended.identityColumns = d.extended.columns
	d.extended.description = encodeDescription(schema, d.extended)
	return d
}

// extendChange appends the values of the dropped columns in oldValue to both rows of change.
func (d *droppedColumns) extendChange(change *rowChange, key, oldValue []byte) error {
	var values []types.Value
	oldRow, err := d.before.decodeRow(key, oldValue)
	if err != nil {
		return err
	}
	for _, source := range d.sources {
		values = append(values, oldRow[source.Position])
	}
	if change.oldRow = append(change.oldRow, values...); change.newRow != nil {
		change.newRow = append(change.newRow, values...)
	}
	return nil
}
