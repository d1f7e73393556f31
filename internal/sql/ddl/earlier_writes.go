package ddl

import (
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
)

// recordEarlierWrites updates the catalog.EarlierWrites of the transaction, at the end of a statement that has changed before.
func (c *change) recordEarlierWrites(before *catalog.Catalog) error {
	if !before.HasEarlierWrites() && len(catalog.List[*catalog.Publication](before))+len(catalog.List[*catalog.Publication](c.schema)) == 0 {
		return nil
	}
	txn := c.host.GetTransaction()
	committed, err := catalog.DecodeCommittedAllocations(txn)
	if err != nil {
		return err
	}
	records := before.ListEarlierWrites(committed)
	for _, old := range catalog.List[*catalog.Table](before) {
		current := c.schema.GetTable(old.OID)
		if current != nil && current.Primary.ID != old.Primary.ID { // TRUNCATE and a rewrite are writes.
			if err := table.CheckPublishedWrite(c.host, old.GetObjectID()); err != nil {
				return err
			}
		}
		// No consumer can have copied a table of this transaction, so it needs all rows.
		if old.OID >= committed.NextOID || old.Primary.ID < committed.NextIndexID && !txn.HasTableUse(old.GetObjectID(), kv.WritesRows) {
			continue
		}
		record := catalog.EarlierWrites{Table: old.OID, SchemaName: before.GetSchemaName(old.Schema), Name: old.Name, Operations: before.MapOperations(old)}
		hasOtherColumns := current != nil && changesRowIdentity(old, current)
		index := slices.IndexFunc(records, func(other catalog.EarlierWrites) bool { return other.Table == old.OID })
		if index < 0 && (hasOtherColumns && len(record.Operations) > 0 || !isPublishedAs(c.schema, current, record)) {
			record.OID, index = c.allocateOIDs(1), len(records)
			records = append(records, record)
		}
		if index >= 0 && hasOtherColumns {
			if records[index].HasOtherColumns = true; !canResendAllRows(records[index].Operations) {
				return sqlerr.NewUnsupported(`a change of the columns of published table "%s", which has no primary key, after a write to it in the same transaction`, old.Name).
					WithHint("Commit the write first, or publish insert and truncate.")
			}
		}
	}
	c.allocations.EarlierWrites = records
	return nil
}

// isPublishedAs reports whether a stream treats current, which may be nil, as record says.
func isPublishedAs(schema *catalog.Catalog, current *catalog.Table, record catalog.EarlierWrites) bool {
	if current == nil {
		return len(record.Operations) == 0
	}
	return maps.Equal(record.Operations, schema.MapOperations(current)) &&
		(len(record.Operations) == 0 || record.Name == current.Name && record.SchemaName == schema.GetSchemaName(current.Schema))
}

// changesRowIdentity reports whether the old rows of a table without a key lose a column, or gain a value that a consumer may lack.
func changesRowIdentity(old, current *catalog.Table) bool {
	isAbsent := func(column *catalog.Column, other *catalog.Table) bool {
		return !slices.ContainsFunc(other.ListPublishedColumns(), func(candidate *catalog.Column) bool { return candidate.ID == column.ID })
	}
	return old != current && !old.HasPublishedKey() &&
		(slices.ContainsFunc(old.ListPublishedColumns(), func(column *catalog.Column) bool { return isAbsent(column, current) }) ||
			slices.ContainsFunc(current.ListPublishedColumns(), func(column *catalog.Column) bool { return column.Missing != nil && isAbsent(column, old) }))
}

// canResendAllRows reports whether each publication that would send an old row can send TRUNCATE and inserts in its place.
func canResendAllRows(publications map[string]catalog.Operations) bool {
	for _, operations := range publications {
		if operations&(catalog.PublishesUpdate|catalog.PublishesDelete) != 0 && !operations.Contains(catalog.PublishesTruncate|catalog.PublishesInsert) {
			return false
		}
	}
	return true
}
