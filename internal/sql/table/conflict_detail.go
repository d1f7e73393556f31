package table

import (
	"fmt"
	"strings"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// DescribeConflict adds the table, the key and the columns of conflict to report. Only a role that may read the rows sees the key.
func DescribeConflict(host Host, conflict *kv.RetryError, report *sqlerr.Error) {
	schema, err := host.LoadCatalog()
	if err != nil || len(conflict.Key) < keys.PrefixLength {
		return
	}
	for _, owner := range catalog.List[*catalog.Table](schema) {
		for _, index := range owner.ListIndexes() {
			if index.ID == keys.GetIndex(conflict.Key) {
				report.Schema, report.Table = schema.GetSchemaName(owner.Schema), owner.Name
				describeIndexConflict(host, index, conflict, report)
				return
			}
		}
	}
}

func describeIndexConflict(host Host, index *catalog.Index, conflict *kv.RetryError, report *sqlerr.Error) {
	report.Detail += fmt.Sprintf(`; table "%s"`, index.Table.Name)
	if !index.IsPrimary() {
		report.Detail += fmt.Sprintf(`, index "%s"`, index.Name)
	}
	if positions, tuple := decodeKeyPrefix(index, conflict.Key); len(tuple) > 0 && host.GetAccess().CanReadRows(index.Table) {
		report.Detail += ", key " + formatTuple(host, index.Table, positions, tuple)
	}
	var names []string
	for _, column := range index.Table.GetVisibleColumns() {
		// An insertion or a deletion changes every column.
		if conflict.Columns&row.Existence == 0 && conflict.Columns&row.GetMask(column.ID) != 0 {
			names = append(names, column.Name)
		}
	}
	if len(names) > 0 {
		report.Column = names[0]
		report.Detail += `, column "` + strings.Join(names, `", "`) + `"`
	}
}

// decodeKeyPrefix returns the columns that key, which may be a bound of a span, can restore.
func decodeKeyPrefix(index *catalog.Index, key []byte) (positions []int, tuple []types.Value) {
	elements, _ := keys.SplitTuple(key[keys.PrefixLength:])
	for number, element := range elements[:min(len(elements), len(index.Keys))] {
		declared := index.Keys[number]
		if declared.Position < 0 || declared.Column == catalog.RowIDColumn || !declared.Type.IsKeyDecodable() {
			continue
		}
		if value, _, err := declared.Type.DecodeKey(element); err == nil {
			positions, tuple = append(positions, declared.Position), append(tuple, value)
		}
	}
	return positions, tuple
}
