package ddl

import (
	"maps"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
)

// A replication stream has the net effect of a transaction, so only its commit can tell whether a consumer can follow a rewrite.

// publishedRewrite is the net effect of a transaction on a table that it has rewritten and not truncated.
type publishedRewrite struct {
	// before is the committed table, and after the one with which a stream sends the changes.
	before, after *catalog.Table
	// operations omits the new publications that can send any rewrite. A slot can follow the name of a new one.
	operations map[string]catalog.Operations
	writes     kv.RowWrites
}

// CheckPublishedRewrites must precede the commit of a schema change. It refuses the rewrites that a stream cannot send, and stores
// catalog.Allocations.Rewrites. hasCommittedRows must ignore the writes of the transaction.
func CheckPublishedRewrites(host Host, hasCommittedRows func(primary *catalog.Index) (bool, error)) error {
	txn := host.GetTransaction()
	schema, err := host.LoadCatalog()
	if err != nil || !schema.IsUncommitted() || !schema.HasEarlierWrites() && len(catalog.List[*catalog.Publication](schema)) == 0 {
		return err
	}
	allocations := schema.GetAllocations()
	if old, err := catalog.DecodeCommittedAllocations(txn, schema); err != nil || old.NextIndexID == allocations.NextIndexID {
		return err
	}
	committed, err := table.DecodeCommittedCatalog(txn, schema)
	if err != nil {
		return err
	}
	allocations.Rewrites = map[keys.IndexID]catalog.Rewrite{}
	records := schema.ListEarlierWrites(committed.GetAllocations())
	for _, before := range catalog.List[*catalog.Table](committed) {
		rewrite := findPublishedRewrite(committed, schema, before, records)
		if rewrite == nil {
			continue
		}
		rewrite.writes = txn.GetRowWrites(before.GetObjectID())
		if err := rewrite.checkName(committed, schema); err != nil {
			return err
		} else if err := rewrite.checkOperations(committed, hasCommittedRows); err != nil {
			return err
		}
		allocations.Rewrites[rewrite.after.Primary.ID] = catalog.Rewrite{KeepsRows: rewrite.keepsRows(), HasEqualUpdate: rewrite.writes&kv.WritesEqualRow != 0}
	}
	if len(allocations.Rewrites) == 0 {
		return nil
	}
	data, err := catalog.Encode(allocations)
	if err != nil {
		return err
	}
	return txn.WriteCatalog(host.GetContext(), catalog.GetAllocationsID(schema.GetDatabase().OID), data)
}

// findPublishedRewrite returns nil if no stream has a rewrite of before.
func findPublishedRewrite(committed, schema *catalog.Catalog, before *catalog.Table, records []catalog.EarlierWrites) *publishedRewrite {
	r := &publishedRewrite{before: before, after: schema.GetTable(before.OID)}
	if index := slices.IndexFunc(records, func(record catalog.EarlierWrites) bool { return record.Table == before.OID }); index >= 0 {
		if r.operations = maps.Clone(records[index].Operations); records[index].UsesDefinition {
			r.after, _ = schema.DecodeTable(records[index].Definition) // A missing type does not affect the IDs and counts.
		}
	} else if r.after != nil {
		r.operations = maps.Clone(schema.MapOperations(r.after))
	}
	maps.DeleteFunc(r.operations, func(name string, operations catalog.Operations) bool {
		return committed.FindPublication(name) == nil && operations.Contains(catalog.PublishesInsert|catalog.PublishesDelete|catalog.PublishesTruncate)
	})
	if len(r.operations) == 0 || r.after == nil || r.after.Primary.ID == before.Primary.ID || r.after.TruncationCount != before.TruncationCount {
		return nil
	}
	return r
}

func (r *publishedRewrite) hasConvertedValue() bool {
	return r.before.ConversionCount != r.after.ConversionCount
}

func (r *publishedRewrite) hasConvertedKey() bool {
	return r.before.KeyConversionCount != r.after.KeyConversionCount
}

func (r *publishedRewrite) keepsRows() bool { return r.writes == 0 && !r.hasConvertedValue() }

// checkName refuses the committed name of another table for one of which a stream has rows although no statement has written it.
// A consumer may rename before or after it gets those rows, so either name could mean that other table there.
func (r *publishedRewrite) checkName(committed, schema *catalog.Catalog) error {
	current := schema.GetTable(r.before.OID)
	if current == nil || r.writes != 0 || !r.hasConvertedValue() && !r.hasConvertedKey() && !r.after.PublishesNewColumn(r.before, true) {
		return nil
	}
	namesake, isTable := committed.FindRelation(nil, schema.GetSchemaName(current.Schema), current.Name).(*catalog.Table)
	if !isTable || namesake.OID == current.OID || schema.GetTable(namesake.OID) == nil {
		return nil
	}
	return sqlerr.NewUnsupported(`rewriting the values of a published table and giving it the name of table "%s", in one transaction,`, current.Name).
		WithHint("Commit the rewrite separately.")
}

func (r *publishedRewrite) checkOperations(committed *catalog.Catalog, hasCommittedRows func(*catalog.Index) (bool, error)) error {
	for _, name := range slices.Sorted(maps.Keys(r.operations)) {
		operations := r.operations[name]
		if r.writes&kv.WritesKeyUpdate != 0 && operations.SplitsKeyUpdates() && r.before.HasSameKeys(r.after) {
			return table.NewKeyUpdateError(r.after, name).WithHint("Publish both insert and delete, or commit the update separately.")
		}
		publication := committed.FindPublication(name)
		if publication == nil || operations.Contains(catalog.PublishesTruncate|catalog.PublishesInsert) || !r.needsAllRows(operations, publication.OmitsGeneratedKeys) {
			continue
		} else if hasRows, err := hasCommittedRows(r.before.Primary); err != nil || !hasRows {
			return err
		}
		return sqlerr.NewUnsupported(`this rewrite of table "%s" under publication "%s"`, r.after.Name, name).
			WithDetail("The transaction changes both rows and what identifies them. A stream has that as TRUNCATE and inserts, and the publication omits one of them.").
			WithHint("Publish both truncate and insert, or commit the changes of rows separately.")
	}
	return nil
}

// needsAllRows reports whether a stream with operations may have a change whose old row or key identifies no row of a consumer.
func (r *publishedRewrite) needsAllRows(operations catalog.Operations, omitsGeneratedKeys bool) bool {
	switch {
	case r.keepsRows():
		return false
	case !r.before.HasSameKeys(r.after):
		return true
	case !r.after.IsIdentifiedByAllColumns(omitsGeneratedKeys):
		return false
	}
	const update = kv.WritesOldRow | kv.WritesNewRow
	mayUpdate := r.writes&update == update || r.hasConvertedValue() || r.after.PublishesNewColumn(r.before, omitsGeneratedKeys)
	mayDelete := r.writes&kv.WritesOldRow != 0 || r.hasConvertedKey()
	return mayUpdate && operations.Contains(catalog.PublishesUpdate) || mayDelete && operations.Contains(catalog.PublishesDelete)
}
