package query

import (
	"slices"
	"strings"
	"sync"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// namespace decides what every name means: it is a catalog version with a search path and a role. Equal
// namespaces have the same address.
type namespace struct {
	catalog *catalog.Catalog
	// path holds the schemas of declaredPath that exist and that the role may use.
	path, declaredPath catalog.SearchPath
	// access is nil for stored text.
	access *catalog.Access
	// routines maps the OID of a function, or a *catalog.RowTrigger, to its *routine.
	routines sync.Map
}

type namespaceKey struct {
	path   string
	access *catalog.Access
	// abbreviationConflict separates the plans of routines. See hasAmbiguousZone.
	abbreviationConflict types.AbbreviationConflict
}

func getNamespace(version *catalog.Catalog, path catalog.SearchPath, access *catalog.Access, abbreviationConflict types.AbbreviationConflict) *namespace {
	usablePath := filterItems(path, func(name string) bool {
		return name == "pg_catalog" || version.FindSchema(name) != nil && access.HasAny(version.FindSchema(name), catalog.Usage)
	})
	result, _ := catalog.Memoize(version, namespaceKey{strings.Join(path, "\x00"), access, abbreviationConflict}, func() (*namespace, error) {
		return &namespace{catalog: version, path: usablePath, declaredPath: path, access: access}, nil
	})
	return result
}

func (n *namespace) findFunctions(schema, name string) []*catalog.Function {
	return n.catalog.FindFunctions(n.path, schema, name)
}

func (n *namespace) getResolver() pgcatalog.Resolver {
	return pgcatalog.Resolver{Catalog: n.catalog, Path: n.path, Access: n.access}
}

// listSearchedNames returns the name objects on which a lookup of name depends. schema is its qualifier, or empty. found is nil for
// a function, whose overloads come from every schema.
func (n *namespace) listSearchedNames(schema, name string, found catalog.Object) (names []kv.ObjectID) {
	if n.access == nil {
		return nil // stored text keeps its objects
	}
	schemas := n.declaredPath
	if schema != "" {
		schemas = catalog.SearchPath{schema}
	} else if found != nil {
		last := n.catalog.GetSchemaName(found.GetHeader().Schema)
		if !slices.Contains(schemas, last) {
			return n.listSearchedNames(last, name, found)
		}
		schemas = schemas[:slices.Index(schemas, last)+1]
	}
	_, isFunction := found.(*catalog.Function)
	for _, searched := range schemas {
		if searched != "pg_catalog" {
			names = append(names, n.catalog.GetNameObjectID(searched, name, isFunction || found == nil))
		}
		if schema == "" && !slices.Contains(n.path, searched) && n.hasObject(searched, name) {
			names = append(names, catalog.SchemaAccessObjectID)
		}
	}
	return names
}

// listNamesOf is listSearchedNames for a lookup that has found object, which is nil if it is built in.
func (n *namespace) listNamesOf(schema string, object catalog.Object) []kv.ObjectID {
	if object == nil || object.GetHeader().Schema == 0 {
		return nil
	}
	return n.listSearchedNames(schema, object.GetHeader().Name, object)
}

// listAliasDependencies returns the objects on which the conversion between oid and its name in aliasType depends.
func (n *namespace) listAliasDependencies(aliasType *types.Type, oid types.OID) []kv.ObjectID {
	object := n.catalog.GetObject(oid)
	if named := n.catalog.GetType(oid); named != nil && aliasType.Is(types.RegType) {
		object = n.catalog.GetTypeOwner(named)
	}
	if object != nil && object.GetHeader().Schema == 0 {
		return []kv.ObjectID{object.GetHeader().GetObjectID()}
	}
	return n.listNamesOf("", object)
}

func (n *namespace) hasObject(schema, name string) bool {
	return n.catalog.FindRelation(nil, schema, name) != nil || n.catalog.FindType(nil, schema, name) != nil || len(n.catalog.FindFunctions(nil, schema, name)) > 0
}
