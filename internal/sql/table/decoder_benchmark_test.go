package table_test

import (
	"testing"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

func BenchmarkDecodeRow(b *testing.B) {
	definition := &catalog.Table{Primary: &catalog.Index{Unique: true, Keys: []*catalog.IndexKey{{Column: 1}, {Column: 2}}}}
	for position, columnType := range []*types.Type{types.Int4, types.Int4, types.Int4, types.Text, types.Int8} {
		column := &catalog.Column{ID: row.ColumnID(position + 1)}
		column.Type = columnType
		definition.Columns = append(definition.Columns, column)
	}
	definition.Link()
	key := keys.AppendInteger(keys.AppendInteger(keys.AppendPrefix(nil, 100, 100), 7), 1234)
	value := row.AppendInteger(row.AppendBytes(row.AppendInteger(nil, 3, 1), 4, []byte("held")), 5, 1_000_000_007)
	decoder, values := table.NewFullDecoder(definition.Primary), make([]types.Value, len(definition.Columns))
	for b.Loop() {
		if err := decoder.Decode(key, value, values); err != nil {
			b.Fatal(err)
		}
	}
}
