package ddl

import (
	"bytes"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// A replication stream sends the values that a rewrite has changed. CheckPublishedRewrites relies on the counts that are kept here.

// rewriteCheck compares the old and new rows of one rewrite of a table.
type rewriteCheck struct {
	table *catalog.Table
	// sources has the old column for each column of table, or nil.
	sources      []*catalog.Column
	valueColumns []*catalog.Column
	// keyColumns lists the columns of the committed primary key.
	keyColumns []*catalog.Column
	// keyError, which may be nil, is the result of a changed key.
	keyError             error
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

// newRewriteCheck returns a check that accepts every row unless a consumer can have old rows of the table. It compares the keys of
// an unpublished table too, since the transaction can still publish that.
func (e *editor) newRewriteCheck(sources []*catalog.Column) *rewriteCheck {
	check, publications := &rewriteCheck{table: e.table, sources: sources}, e.schema.MapOperations(e.table)
	if e.isUpgrade {
		return check
	}
	committed := decodeCommittedTable(e.host.GetTransaction(), e.schema, e.table)
	if committed == nil || committed.TruncationCount != e.table.TruncationCount {
		return check
	}
	if len(publications) > 0 {
		check.valueColumns = e.table.ListPublishedColumns(false)
	}
	check.keyColumns = collect.Filter(e.table.GetVisibleColumns(), func(column *catalog.Column) bool {
		return slices.Contains(committed.Primary.GetKeyColumns(), column.ID)
	})
	for _, publication := range catalog.List[*catalog.Publication](e.schema) {
		if publications[publication.Name].SplitsKeyUpdates() {
			check.keyError = table.NewKeyUpdateError(e.table, publication.Name).WithHint("Publish both insert and delete.")
		}
	}
	return check
}

// compareRow increments the table's KeyConversionCount at the first changed key, and its ConversionCount at the first changed text.
func (r *rewriteCheck) compareRow(oldValues, newValues []types.Value) error {
	for _, column := range r.keyColumns {
		r.oldBuffer = types.AppendKey(r.oldBuffer[:0], oldValues[r.sources[column.Position].Position], false)
		if r.newBuffer = types.AppendKey(r.newBuffer[:0], newValues[column.Position], false); !bytes.Equal(r.oldBuffer, r.newBuffer) {
			if r.keyError != nil {
				return r.keyError
			}
			r.table.KeyConversionCount++
			r.keyColumns = nil
			break
		}
	}
	for _, column := range r.valueColumns {
		if source := r.sources[column.Position]; source == nil || !r.haveSameText(source.Type, column.Type, oldValues[source.Position], newValues[column.Position]) {
			r.table.ConversionCount++
			r.valueColumns = nil
			break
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
