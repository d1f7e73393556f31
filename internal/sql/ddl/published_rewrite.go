package ddl

import (
	"bytes"
	"cmp"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// A replication stream sends the values that a rewrite has changed. A statement fails if a consumer would then get other rows.

// rewriteCheck compares the old and new rows of one rewrite of a published table.
type rewriteCheck struct {
	table *catalog.Table
	// sources has the old column for each column of table, or nil.
	sources      []*catalog.Column
	valueColumns []*catalog.Column
	// keyColumns lists the columns of the committed primary key.
	keyColumns []*catalog.Column
	// keyError and valueError are the results of a changed key and of any changed value. Each may be nil.
	keyError, valueError error
	oldBuffer, newBuffer []byte
}

// decodeCommittedTable returns the names, IDs and counts of target before txn, or nil if txn has created it. It may lack the types.
func decodeCommittedTable(txn kv.Txn, schema *catalog.Catalog, target *catalog.Table) *catalog.Table {
	data := txn.GetCatalogBefore(0).Objects[target.GetObjectID()]
	if data == nil {
		return nil
	}
	committed, _ := schema.DecodeTable(data)
	return committed
}

// newRewriteCheck returns a check that accepts every row unless a consumer can have old rows of the table.
func (e *editor) newRewriteCheck(sources []*catalog.Column) *rewriteCheck {
	check, publications := &rewriteCheck{table: e.table, sources: sources}, e.schema.MapOperations(e.table)
	if len(publications) == 0 || e.isUpgrade {
		return check
	}
	committed := decodeCommittedTable(e.host.GetTransaction(), e.schema, e.table)
	if committed == nil || committed.TruncationCount != e.table.TruncationCount {
		return check
	}
	check.valueColumns = e.table.ListPublishedColumns(true)
	check.keyColumns = collect.Filter(e.table.GetVisibleColumns(), func(column *catalog.Column) bool {
		return slices.Contains(committed.Primary.GetKeyColumns(), column.ID)
	})
	for _, publication := range catalog.List[*catalog.Publication](e.schema) {
		operations, omitsGeneratedKeys := publications[publication.Name], publication.OmitsGeneratedKeys
		if operations.SplitsKeyUpdates() {
			check.keyError = table.NewKeyUpdateError(e.table, publication.Name).WithHint("Publish both insert and delete.")
		}
		if committed.IsIdentifiedByAllColumns(omitsGeneratedKeys) && e.table.IsIdentifiedByAllColumns(omitsGeneratedKeys) &&
			operations.Contains(catalog.PublishesUpdate) && !operations.Contains(catalog.PublishesTruncate|catalog.PublishesInsert) {
			check.valueError = sqlerr.NewUnsupported(`a rewrite that changes values of table "%s" under publication "%s"`, e.table.Name, publication.Name).
				WithDetail("All columns identify its rows, so a stream has such a rewrite as TRUNCATE and inserts, and the publication omits one of them.").
				WithHint("Publish both truncate and insert.")
		}
	}
	return check
}

// compareRow increments the table's ConversionCount at the first changed key and at the first changed value.
func (r *rewriteCheck) compareRow(oldValues, newValues []types.Value) error {
	for _, column := range r.keyColumns {
		r.oldBuffer = types.AppendKey(r.oldBuffer[:0], oldValues[r.sources[column.Position].Position], false)
		if r.newBuffer = types.AppendKey(r.newBuffer[:0], newValues[column.Position], false); !bytes.Equal(r.oldBuffer, r.newBuffer) {
			r.table.ConversionCount++
			r.keyColumns, r.valueColumns = nil, nil
			return cmp.Or(r.keyError, r.valueError)
		}
	}
	for _, column := range r.valueColumns {
		if source := r.sources[column.Position]; source == nil || !r.haveSameText(source.Type, column.Type, oldValues[source.Position], newValues[column.Position]) {
			r.table.ConversionCount++
			r.valueColumns = nil
			return r.valueError
		}
	}
	return nil
}

func (r *rewriteCheck) haveSameText(oldType, newType *types.Type, oldValue, newValue types.Value) bool {
	if oldValue.IsNull() || newValue.IsNull() {
		return oldValue.IsNull() == newValue.IsNull()
	}
	r.oldBuffer, r.newBuffer = oldType.AppendText(r.oldBuffer[:0], oldValue, nil), newType.AppendText(r.newBuffer[:0], newValue, nil)
	return bytes.Equal(r.oldBuffer, r.newBuffer)
}

// checkRenameAfterRewrite refuses to give renamed, whose values the transaction has converted, the committed name of another table.
// A consumer may rename before or after it gets those values, so either name could mean that other table there.
func (c *change) checkRenameAfterRewrite(renamed *catalog.Table) error {
	txn := c.host.GetTransaction()
	old := decodeCommittedTable(txn, c.schema, renamed)
	if old == nil || old.Primary.ID == renamed.Primary.ID || old.TruncationCount != renamed.TruncationCount {
		return nil
	}
	hasAddedColumn := slices.ContainsFunc(renamed.ListPublishedColumns(true), func(column *catalog.Column) bool { return old.GetColumn(column.ID) == nil })
	if old.ConversionCount == renamed.ConversionCount && !hasAddedColumn {
		return nil
	}
	committed, err := table.DecodeCommittedCatalog(txn, c.schema)
	if err != nil {
		return err
	}
	namesake, isTable := committed.FindRelation(nil, c.schema.GetSchemaName(renamed.Schema), renamed.Name).(*catalog.Table)
	if !isTable || namesake.OID == renamed.OID || c.schema.GetTable(namesake.OID) == nil {
		return nil
	}
	return sqlerr.NewUnsupported(`giving a published table the name of table "%s" after a rewrite of its values, in one transaction,`, renamed.Name).
		WithHint("Commit the rewrite first.")
}
