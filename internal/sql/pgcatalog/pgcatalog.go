// Package pgcatalog presents the catalog as the tables and functions of pg_catalog and information_schema.
package pgcatalog

import (
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/types"
)

// Host is the SQL engine, as seen by one running statement. The builtin.Session passed to the functions
// of this package must implement it.
type Host interface {
	builtin.Session
	LoadCatalog() (*catalog.Catalog, error)
	GetSearchPath() catalog.SearchPath
}

// Table is a read-only system table whose rows derive from the catalog.
type Table struct {
	OID          types.OID
	Schema, Name string
	Columns      []types.Field
}

// FindTable returns the system table called name, or nil. schema may be empty. Ask it before the catalog.
func FindTable(path catalog.SearchPath, schema, name string) *Table { return nil }

// ListRows returns every row of t. The rows are cached and must not be modified.
func (t *Table) ListRows(host Host) ([][]types.Value, error) { return nil, nil }

// FindFunctions returns the overloads of a catalog function, such as format_type, as further candidates
// for builtin.ResolveFunction. schema may be empty.
func FindFunctions(schema, name string) []*builtin.Function { return nil }

// Resolver implements types.ObjectResolver.
type Resolver struct {
	Catalog *catalog.Catalog
	Path    catalog.SearchPath
	User    string
}

// LookupObjectID implements types.ObjectResolver.
func (r Resolver) LookupObjectID(aliasType *types.Type, name string) (types.OID, error) {
	return 0, nil
}

// LookupObjectName implements types.ObjectResolver.
func (r Resolver) LookupObjectName(aliasType *types.Type, oid types.OID) string { return "" }
