package table

import (
	"context"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxSplitCount bounds the boundaries that one statement sets.
const maxSplitCount = 1 << 16

// Splitter makes each of routes the start of a partition.
type Splitter func(ctx context.Context, routes [][]byte) error

// SplitRoutes collects the boundaries that one statement passes to spate_split. The zero value is empty.
type SplitRoutes struct {
	routes    [][]byte
	byteCount int
}

// SplitHost is a Host that can run spate_split. It calls Flush on the routes when the statement has succeeded.
type SplitHost interface {
	Host
	GetSplitRoutes() *SplitRoutes
}

// Flush passes the routes, if there are any, to split. split is nil where there are no partitions. No rollback
// undoes a split, so the operations that txn has speculated must succeed first.
func (s *SplitRoutes) Flush(ctx context.Context, txn kv.Txn, split Splitter) error {
	routes := s.routes
	if *s = (SplitRoutes{}); routes == nil || split == nil {
		return nil
	}
	if err := txn.Confirm(ctx); err != nil {
		return err
	}
	return split(ctx, routes)
}

// SplitFunction is spate_split(table_name text, VARIADIC key_values text[]).
var SplitFunction = &builtin.Function{
	Name: "spate_split", Arguments: []*types.Type{types.Text, types.Text}, Variadic: true, Result: types.Void, Strict: true,
	Volatility: builtin.Volatile, Call: addSplitRoute,
}

func addSplitRoute(session builtin.Session, arguments []types.Value) (types.Value, error) {
	host, ok := session.(SplitHost)
	if !ok {
		return types.Null, sqlerr.NewUnsupported("spate_split on a host that does not implement table.SplitHost")
	}
	collected := host.GetSplitRoutes()
	if len(collected.routes) == maxSplitCount {
		return types.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "a statement can call spate_split at most %d times", maxSplitCount)
	}
	route, err := GetSplitRoute(host, arguments[0].Text(), arguments[1:])
	if err != nil {
		return types.Null, err
	}
	if collected.byteCount += len(route); collected.byteCount > types.GetMaxValueSize() {
		return types.Null, sqlerr.New(sqlerr.ProgramLimitExceeded, "the boundaries of a statement exceed the limit of %d bytes", types.GetMaxValueSize())
	}
	collected.routes = append(collected.routes, route)
	return types.NewText(""), nil
}

// GetSplitRoute returns the route of the prefix keyValues, in text format, of the key of a table or index.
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
	if access := host.GetAccess(); err == nil {
		if err = access.CheckOwner(relation); err == nil && access.Role.OID != catalog.BootstrapRoleOID {
			// No rollback undoes a split, so SplitRoutes.Flush must find the ownership unchanged.
			owner := relation
			if index, isIndex := relation.(*catalog.Index); isIndex {
				owner = index.Table
			}
			host.GetTransaction().UseCatalog(access.Dependencies)
			host.GetTransaction().UseCatalog([]kv.ObjectID{owner.GetHeader().GetObjectID()})
			host.GetTransaction().RequireLatestCatalog()
		}
	}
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
	case index.Method == catalog.GIN:
		return nil, sqlerr.NewUnsupported("spate_split of a GIN index")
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
	key := AppendKey(nil, index, elements)
	if len(key) > MaxKeySize {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "key_values encode to %d bytes, which exceeds the key limit of %d bytes", len(key), MaxKeySize)
	}
	return keys.GetRoute(key), nil
}
