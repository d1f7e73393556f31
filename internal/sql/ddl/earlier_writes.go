package ddl

import (
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
)

// recordEarlierWrites updates the catalog.EarlierWrites of the transaction, at the end of a statement that has changed before.
func (c *change) recordEarlierWrites(before *catalog.Catalog) error {
	if !before.HasEarlierWrites() && len(catalog.List[*catalog.Publication](before))+len(catalog.List[*catalog.Publication](c.schema)) == 0 {
		return nil
	}
	txn := c.host.GetTransaction()
	committed, err := catalog.DecodeCommittedAllocations(txn, before)
	if err != nil {
		return err
	}
	c.allocations.EarlierWrites, c.allocations.RecordsEarlierWrites = before.ListEarlierWrites(committed), true
	relabeledEnums := listRelabeledEnums(before, c.schema)
	for _, old := range catalog.List[*catalog.Table](before) {
		current, records := c.schema.GetTable(old.OID), c.allocations.EarlierWrites
		isWritten := txn.GetRowWrites(old.GetObjectID()) != 0
		if old.OID < committed.NextOID && old.Primary.ID < committed.NextIndexID && !txn.HasTableUse(old.GetObjectID(), kv.WritesRows) {
			continue
		}
		operations := before.MapOperations(old)
		index := slices.IndexFunc(records, func(record catalog.EarlierWrites) bool { return record.Table == old.OID })
		if old.OID >= committed.NextOID { // No consumer can have copied a table of this transaction, so it needs all rows.
			if index < 0 && isWritten && current != nil && before.IsPublishable(old) && changesName(old, current, before, c.schema) {
				c.allocations.EarlierWrites = append(c.allocations.EarlierWrites, catalog.EarlierWrites{
					OID: c.allocateOIDs(1), Table: old.OID, Operations: operations, FirstName: old.Name, SchemaName: before.GetSchemaName(old.Schema),
				})
			}
			continue
		}
		renamesTruncatedTable := !isWritten && current != nil && changesName(old, current, before, c.schema) && isTruncated(txn, before, old)
		usesDefinition := len(operations) > 0 && (current == nil || renamesTruncatedTable ||
			isWritten && (len(relabeledEnums) > 0 || changesMessages(old, current, before, c.schema)))
		// Another column may take the name of a dropped one, and a new one may be dropped again.
		needsDefinition := usesDefinition || len(operations) > 0 && isWritten &&
			(old.HasDroppedColumn(current) || old.IsIdentifiedByAllColumns(true) && current.PublishesNewColumn(old, true))
		if index < 0 && (needsDefinition || current != nil && !maps.Equal(operations, c.schema.MapOperations(current))) {
			records, index = append(records, catalog.EarlierWrites{OID: c.allocateOIDs(1), Table: old.OID, Operations: operations}), len(records)
		}
		if needsDefinition && records[index].Definition == nil {
			records[index].Definition, records[index].SchemaName = before.GetStoredForm(old), before.GetSchemaName(old.Schema)
		}
		if usesDefinition {
			records[index].UsesDefinition, records[index].ResendsRows = true, records[index].ResendsRows || renamesTruncatedTable
			enums := maps.Clone(relabeledEnums)
			maps.Copy(enums, records[index].Enums)
			records[index].Enums = enums
		}
		if index >= 0 && current != nil && current.Primary.ID != old.Primary.ID { // TRUNCATE and a rewrite are writes.
			if err := table.AdmitLaterWrite(c.host, c.schema, &records[index]); err != nil {
				return err
			}
		}
		c.allocations.EarlierWrites = records
	}
	return nil
}

// listRelabeledEnums returns the stored form in before of each enum of which after has renamed a label.
func listRelabeledEnums(before, after *catalog.Catalog) map[kv.ObjectID][]byte {
	enums := map[kv.ObjectID][]byte{}
	for _, old := range catalog.List[*catalog.Enum](before) {
		if current, exists := after.GetObject(old.OID).(*catalog.Enum); exists && len(current.Members) == len(old.Members) && !slices.Equal(current.Members, old.Members) {
			enums[old.GetObjectID()] = before.GetStoredForm(old)
		}
	}
	return enums
}

// isTruncated reports whether txn has truncated target, which is part of schema and older than txn.
func isTruncated(txn kv.Txn, schema *catalog.Catalog, target *catalog.Table) bool {
	committed := decodeCommittedTable(txn, schema, target)
	return committed != nil && committed.TruncationCount != target.TruncationCount
}

func changesName(old, current *catalog.Table, before, after *catalog.Catalog) bool {
	return old.Name != current.Name || before.GetSchemaName(old.Schema) != after.GetSchemaName(current.Schema)
}

// changesMessages reports whether a consumer could apply a change of old to another row or column if it were sent as one of current.
func changesMessages(old, current *catalog.Table, before, after *catalog.Catalog) bool {
	return changesName(old, current, before, after) ||
		old.IsIdentifiedByAllColumns(true) && old.HasDroppedColumn(current) ||
		slices.ContainsFunc(old.Columns, func(column *catalog.Column) bool {
			renamed := current.GetColumn(column.ID)
			return renamed != nil && (renamed.Name != column.Name || column.Generated != nil && renamed.Generated == nil)
		})
}
