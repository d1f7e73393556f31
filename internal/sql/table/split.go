package table

import (
	"spate/internal/keys"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// GetSplitRoute returns the route for spate_split(table_name text, VARIADIC key_values text[]): that of
// the prefix keyValues, in text format, of the key of a table or index.
func GetSplitRoute(host Host, relationName string, keyValues []types.Value) ([]byte, error) {
	schema, err := host.LoadCatalog()
	if err != nil {
		return nil, err
	}
	names, err := types.SplitQualifiedName(relationName)
	if err != nil {
		return nil, err
	}
	schemaName, name := catalog.SplitName(names)
	relation, err := schema.ResolveRelation(host.GetSearchPath(), schemaName, name)
	if err != nil {
		return nil, err
	}
	index, _ := relation.(*catalog.Index)
	if table, ok := relation.(*catalog.Table); ok && table.HasPrimaryKey() {
		index = table.Primary
	}
	switch {
	case index == nil:
		return nil, sqlerr.New(sqlerr.WrongObjectType, `"%s" is neither an index nor a table with a primary key`, name)
	case schema.IsUncommitted():
		return nil, sqlerr.New(sqlerr.ActiveSQLTransaction, "spate_split cannot run in a transaction that has changed the schema")
	case len(keyValues) > len(index.Keys):
		return nil, sqlerr.New(sqlerr.InvalidParameterValue, `key_values has %d elements, but the key of "%s" has %d`, len(keyValues), name, len(index.Keys))
	}
	elements := make([]types.Value, len(keyValues))
	for position, text := range keyValues {
		if !text.IsNull() {
			if elements[position], err = index.Keys[position].Type.ParseText(text.Text(), host); err != nil {
				return nil, err
			}
		}
	}
	return keys.GetRoute(AppendKey(nil, index, elements)), nil
}
