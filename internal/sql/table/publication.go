package table

import (
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// CheckPublishedWrite precedes a statement that writes the table with id, and updates the catalog.EarlierWrites of that.
func CheckPublishedWrite(host Host, id kv.ObjectID) error {
	txn := host.GetTransaction()
	if !txn.GetCatalog().Uncommitted {
		return nil
	}
	schema, err := host.LoadCatalog()
	if err != nil || !schema.HasEarlierWrites() {
		return err
	}
	committed, err := catalog.DecodeCommittedAllocations(txn, schema)
	if err != nil {
		return err
	}
	allocations := schema.GetAllocations()
	allocations.EarlierWrites = schema.ListEarlierWrites(committed)
	for index, record := range allocations.EarlierWrites {
		target := schema.GetTable(record.Table)
		if target == nil || target.GetObjectID() != id || record.Definition == nil && maps.Equal(record.Operations, schema.MapOperations(target)) {
			continue
		} else if err := AdmitLaterWrite(host, schema, &allocations.EarlierWrites[index]); err != nil {
			return err
		}
		data, err := catalog.Encode(allocations)
		if err != nil {
			return err
		}
		return txn.WriteCatalog(host.GetContext(), catalog.GetAllocationsID(schema.GetDatabase().OID), data)
	}
	return nil
}

// AdmitLaterWrite changes record so that a stream sends all writes to its table as they are published in schema, since the log does
// not tell them apart. It fails if that would be wrong for the earlier ones.
func AdmitLaterWrite(host Host, schema *catalog.Catalog, record *catalog.EarlierWrites) error {
	target := schema.GetTable(record.Table)
	if record.FirstName != "" { // A stream has all rows of a new table.
		record.Operations = schema.MapOperations(target)
		return nil
	}
	refuse := func(change string) *sqlerr.Error {
		return sqlerr.NewUnsupported(`a write to table "%s" both before and after %s, in one transaction,`, target.Name, change)
	}
	if operations := schema.MapOperations(target); !maps.Equal(record.Operations, operations) {
		txn := host.GetTransaction()
		committed, err := DecodeCommittedCatalog(txn, schema)
		if err != nil {
			return err
		}
		for _, publication := range catalog.List[*catalog.Publication](committed) { // A new one may send the earlier writes too.
			if record.Operations[publication.Name] != operations[publication.Name] {
				return refuse("a change of its publications")
			}
		}
		if schema.NeedsKeyUpdateRecords(target) && hasUnrecordedKeyChange(txn, committed.GetTable(target.OID), target) {
			// Also for a new publication: a slot can follow its name already.
			return refuse("a change of its publications").
				WithDetail("The transaction has changed values of the primary key. A stream has that as a delete and an insert, and the option publish of a publication omits one of them.").
				WithHint("Publish both insert and delete, or commit the change of the primary key separately.")
		}
		record.Operations = operations
	}
	if record.Definition == nil {
		return nil
	}
	earlier, err := schema.DecodeTable(record.Definition)
	if earlier == nil {
		return err
	}
	for _, column := range target.Columns {
		if namesake := earlier.FindColumn(column.Name); namesake != nil && namesake.ID != column.ID && earlier.GetColumn(column.ID) != nil {
			// A change of the key columns resends the table anyway.
			record.ResendsRows = record.ResendsRows ||
				!slices.Equal(earlier.Primary.GetKeyColumns(), target.Primary.GetKeyColumns()) && canResendRows(record)
			if !record.ResendsRows {
				return refuse("a column has taken the name of another")
			}
		}
	}
	record.Definition, record.Enums, record.UsesDefinition = nil, nil, false
	record.KeepsDroppedColumns = record.KeepsDroppedColumns || earlier.HasPrimaryKey() && earlier.IsIdentifiedByAllColumns(true) && earlier.HasDroppedColumn(target)
	record.HasOtherColumns = record.HasOtherColumns || !record.ResendsRows && !earlier.HasPrimaryKey() && earlier.HasDroppedColumn(target)
	for _, operations := range record.Operations {
		if record.HasOtherColumns && operations&(catalog.PublishesUpdate|catalog.PublishesDelete) != 0 &&
			!operations.Contains(catalog.PublishesTruncate|catalog.PublishesInsert) {
			return refuse("DROP COLUMN, without a primary key and under a publication that lacks insert or truncate")
		}
	}
	return nil
}

// hasUnrecordedKeyChange reports whether txn has updated or converted a primary key of target without a record in KeyUpdateIndex.
// committed is target before txn. After TRUNCATE, a stream has only inserts.
func hasUnrecordedKeyChange(txn kv.Txn, committed, target *catalog.Table) bool {
	return committed != nil && committed.TruncationCount == target.TruncationCount &&
		(txn.GetRowWrites(target.GetObjectID())&kv.WritesUnrecordedKeyUpdate != 0 || committed.KeyConversionCount != target.KeyConversionCount)
}

// DecodeCommittedCatalog returns the database of schema without the changes of txn.
func DecodeCommittedCatalog(txn kv.Txn, schema *catalog.Catalog) (*catalog.Catalog, error) {
	committed, err := catalog.Decode(txn.GetCatalogBefore(0), nil)
	if err != nil {
		return nil, err
	}
	return committed.SelectDatabase(schema.GetDatabase().OID)
}

// canResendRows reports whether each publication of record has both truncate and insert.
func canResendRows(record *catalog.EarlierWrites) bool {
	for _, operations := range record.Operations {
		if !operations.Contains(catalog.PublishesTruncate | catalog.PublishesInsert) {
			return false
		}
	}
	return true
}

// checkPublishedUpdate returns the columns to write for an update that changes the stored values of changed. If that is empty, a
// stream still has the update, because the consumer's row may differ, as after ADD COLUMN with a default.
func (b *Batch) checkPublishedUpdate(w *Writer, oldValues, newValues []types.Value, changed row.Mask, assigned []row.ColumnID) (written row.Mask, err error) {
	if changed != 0 && changed&w.keyColumns == 0 || len(assigned) == 0 {
		return changed, nil
	} else if changed != 0 {
		return changed, b.RecordKeyUpdate(w, oldValues, newValues)
	}
	schema, err := b.host.LoadCatalog()
	if err != nil {
		return 0, err
	}
	for _, operations := range schema.MapOperations(w.Table) {
		if operations.Contains(catalog.PublishesUpdate) {
			b.host.GetTransaction().RecordRowWrites(w.Table.GetObjectID(), kv.WritesEqualRow)
			return row.GetMask(assigned[0]), nil
		}
	}
	return 0, nil
}

// NewKeyUpdateError refuses a rewrite beside a change of a primary key, under a publication for which catalog.Operations.SplitsKeyUpdates holds.
func NewKeyUpdateError(target *catalog.Table, publicationName string) *sqlerr.Error {
	return sqlerr.NewUnsupported(`changing primary keys in a transaction that rewrites table "%s" under publication "%s"`, target.Name, publicationName).
		WithDetail("A stream has such a change as a delete and an insert, and the publication omits one of them.")
}
