package table

import (
	"bytes"
	"maps"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// CheckPublishedWrite refuses a write to a table that the transaction has already written under other publications. A stream could
// not tell the two apart.
func CheckPublishedWrite(host Host, id kv.ObjectID) error {
	if !host.GetTransaction().GetCatalog().Uncommitted {
		return nil
	}
	schema, err := host.LoadCatalog()
	if err != nil || !schema.HasEarlierWrites() {
		return err
	}
	committed, err := catalog.DecodeCommittedAllocations(host.GetTransaction())
	if err != nil {
		return err
	}
	for _, record := range schema.ListEarlierWrites(committed) {
		if target := schema.GetTable(record.Table); target != nil && target.GetObjectID() == id && !maps.Equal(record.Operations, schema.MapOperations(target)) {
			return sqlerr.NewUnsupported(`a write to table "%s" both before and after a change of its publications, in one transaction,`, target.Name)
		}
	}
	return nil
}

// checkPublishedUpdate returns the columns to write for an update that changes the stored values of changed. If that is empty, a
// stream still has the update, because the consumer's row may differ, as after ADD COLUMN with a default.
func (b *Batch) checkPublishedUpdate(w *Writer, oldValues, newValues []types.Value, changed row.Mask, assigned []row.ColumnID) (written row.Mask, err error) {
	if changed != 0 && changed&w.keyColumns == 0 || len(assigned) == 0 {
		return changed, nil
	}
	schema, err := b.host.LoadCatalog()
	if err != nil {
		return 0, err
	}
	for name, operations := range schema.MapOperations(w.Table) {
		switch {
		case changed == 0 && operations.Contains(catalog.PublishesUpdate):
			return row.GetMask(assigned[0]), nil
		case changed == 0 || operations == catalog.PublishesTruncate || operations.Contains(catalog.PublishesInsert|catalog.PublishesDelete):
		case !bytes.Equal(AppendPrimaryKey(nil, w.Table, oldValues), AppendPrimaryKey(nil, w.Table, newValues)):
			return 0, sqlerr.NewUnsupported(`an update of the primary key of table "%s" under publication "%s"`, w.Table.Name, name).
				WithDetail("A stream has such an update as a delete and an insert, and the publication omits one of them.").
				WithHint("Publish both insert and delete, or delete the row and insert another.")
		}
	}
	return changed, nil
}
