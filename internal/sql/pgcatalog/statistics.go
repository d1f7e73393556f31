package pgcatalog

import "spate/internal/sql/catalog"

// Tools use the statistics views to map names to OIDs. Their counters are NULL, because Spate keeps none.

func (b *builder) getNullColumns() columns {
	nulls := columns{}
	for _, column := range b.table.Columns {
		nulls[column.Name] = nil
	}
	return nulls
}

func (b *builder) getTableColumns(owner *catalog.Table) columns {
	return columns{"relid": owner.OID, "schemaname": b.Catalog.GetSchemaName(owner.Schema), "relname": owner.Name}
}

func (b *builder) fillTableStatistics() {
	for _, owner := range catalog.List[*catalog.Table](b.Catalog) {
		b.addRow(b.getNullColumns(), b.getTableColumns(owner))
	}
}

func (b *builder) fillIndexStatistics() {
	for _, index := range catalog.List[*catalog.Index](b.Catalog) {
		b.addRow(b.getNullColumns(), b.getTableColumns(index.Table), columns{"indexrelid": index.OID, "indexrelname": index.Name})
	}
}
