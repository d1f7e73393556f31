package query

import (
	"strings"
	"sync"

	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
)

// namespace decides what every name means: it is a catalog version with a search path and a role. Equal
// namespaces have the same address.
type namespace struct {
	catalog *catalog.Catalog
	path    catalog.SearchPath
	// access is nil for stored text.
	access *catalog.Access
	// routines maps the OID of a function, or a *catalog.RowTrigger, to its *routine.
	routines sync.Map
}

type namespaceKey struct {
	path   string
	access *catalog.Access
	// redefinesAbbreviation separates the plans of routines. See hasAmbiguousZone.
	redefinesAbbreviation bool
}

func getNamespace(version *catalog.Catalog, path catalog.SearchPath, access *catalog.Access, redefinesAbbreviation bool) *namespace {
	path = filterItems(path, func(name string) bool {
		return name == "pg_catalog" || version.FindSchema(name) != nil && access.HasAny(version.FindSchema(name), catalog.Usage)
	})
	result, _ := catalog.Memoize(version, namespaceKey{strings.Join(path, "\x00"), access, redefinesAbbreviation}, func() (*namespace, error) {
		return &namespace{catalog: version, path: path, access: access}, nil
	})
	return result
}

func (n *namespace) findFunctions(schema, name string) []*catalog.Function {
	return n.catalog.FindFunctions(n.path, schema, name)
}

func (n *namespace) getResolver() pgcatalog.Resolver {
	return pgcatalog.Resolver{Catalog: n.catalog, Path: n.path, Access: n.access}
}
