package query

import (
	"strings"
	"sync"

	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
)

// namespace decides what every name means: it is a catalog version with a search path. Equal
// namespaces have the same address.
type namespace struct {
	catalog *catalog.Catalog
	path    catalog.SearchPath
	// routines maps the OID of a function to its *routine.
	routines sync.Map
}

type namespaceKey string

func getNamespace(version *catalog.Catalog, path catalog.SearchPath) *namespace {
	path = filterItems(path, func(name string) bool { return version.FindSchema(name) != nil })
	result, _ := catalog.Memoize(version, namespaceKey(strings.Join(path, "\x00")), func() (*namespace, error) {
		return &namespace{catalog: version, path: path}, nil
	})
	return result
}

func (n *namespace) findFunctions(schema, name string) []*catalog.Function {
	return n.catalog.FindFunctions(n.path, schema, name)
}

func (n *namespace) getResolver(session *Session) pgcatalog.Resolver {
	return pgcatalog.Resolver{Catalog: n.catalog, Path: n.path, User: session.User}
}
