package bind

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Binder) newTableSource(definition *catalog.Table) *tree.TableSource {
	source := &tree.TableSource{Table: definition}
	source.Columns, source.Slots = b.newSlotColumns(collect.Map(definition.Columns, func(c *catalog.Column) types.Field {
		return types.Field{Name: c.Name, Type: c.Type}
	}))
	b.declareColumns(definition.RowType, source.Slots)
	b.tableSources = append(b.tableSources, source)
	return source
}

// GetResultFields is GetFields with the origin of each column that is read from a table.
func (b *Binder) GetResultFields(columns []tree.Column) []types.Field {
	fields := tree.GetFields(columns)
	for index, output := range columns {
		for _, source := range b.tableSources {
			if origin := source.GetColumn(output.Value); origin != nil && origin.Type.OID == fields[index].Type.OID {
				fields[index].OriginTable, fields[index].OriginColumn = source.Table.OID, uint16(origin.ID)
				break
			}
		}
	}
	return fields
}

// BindStored binds an expression from the catalog over the row of source.
func (b *Binder) BindStored(source *tree.TableSource, stored *catalog.Expression) (e *tree.Expression) {
	b.WithStoredNames(stored, func() {
		s := b.newRootScope().withRelations(b.newTableRelation(source))
		if s.isStored = true; b.hasStoredResults(catalog.Definition{Expression: stored, Table: source.Table}) {
			b.storedWithResults = stored
		}
		e = s.bind(failure.Must(parser.ParseExpression(stored.Text)))
	})
	return e
}

// BindIndex binds the keys and the predicate of index over the row of source.
func (b *Binder) BindIndex(source *tree.TableSource, index *catalog.Index) tree.IndexDefinition {
	bound, keys := tree.IndexDefinition{Index: index}, index.Keys
	if !index.Unique && !index.IsPrimary() {
		keys = slices.Concat(keys, table.ListSuffixKeys(index))
	}
	for _, key := range keys {
		element := tree.SortKey{IsDescending: key.Descending, NullsFirst: key.Descending}
		if key.Position >= 0 {
			element.Value = source.Columns[key.Position].Value
		} else {
			b.Template.fixLiteralsLike(key.Expression.Text)
			element.Value = b.resolveUnknown(b.BindStored(source, key.Expression))
		}
		bound.Elements = append(bound.Elements, element)
	}
	if index.Predicate != nil {
		b.Template.fixLiteralsLike(index.Predicate.Text)
		bound.Predicate = tree.SplitConjuncts(b.coerce(b.BindStored(source, index.Predicate), types.Bool, builtin.Assignment))
	}
	return bound
}
