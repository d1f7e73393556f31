package bind

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// Namespace decides what every name means: it is a catalog version with a search path and a role. Equal
// namespaces have the same address.
type Namespace struct {
	Catalog *catalog.Catalog
	// Path holds the schemas of DeclaredPath that exist and that the role may use.
	Path, DeclaredPath catalog.SearchPath
	// Access is nil for stored text.
	Access *catalog.Access
	// Limits is nil unless a routine runs for the owner of a table.
	Limits *NameLimits
	// Routines is the cache of the Host for compiled routines and triggers.
	Routines sync.Map
}

type namespaceKey struct {
	path string
	// pathLength tells the separators in path from the prefix of a trusted role.
	pathLength int
	access     *catalog.Access
	limits     string
	// abbreviationConflict separates the plans of routines. See hasAmbiguousZone.
	abbreviationConflict types.AbbreviationConflict
}

func GetNamespace(version *catalog.Catalog, path catalog.SearchPath, access *catalog.Access, abbreviationConflict types.AbbreviationConflict) *Namespace {
	return GetLimitedNamespace(version, path, access, abbreviationConflict, nil)
}

// GetLimitedNamespace is GetNamespace with limits, which may be nil.
func GetLimitedNamespace(version *catalog.Catalog, path catalog.SearchPath, access *catalog.Access, abbreviationConflict types.AbbreviationConflict, limits *NameLimits) *Namespace {
	key := namespaceKey{path: strings.Join(path, "\x00"), pathLength: len(path), access: access, abbreviationConflict: abbreviationConflict}
	if limits != nil {
		key.limits = fmt.Sprint(*limits)
	}
	usablePath := collect.Filter(path, func(name string) bool {
		return name == "pg_catalog" || catalog.IsTrustedRole(name) || version.FindSchema(name) != nil && access.HasAny(version.FindSchema(name), catalog.Usage)
	})
	result, _ := catalog.Memoize(version, key, func() (*Namespace, error) {
		return &Namespace{Catalog: version, Path: usablePath, DeclaredPath: path, Access: access, Limits: limits}, nil
	})
	return result
}

func (n *Namespace) findFunctions(schema, name string) []*catalog.Function {
	return n.Catalog.FindFunctions(n.Path, schema, name)
}

func (n *Namespace) GetResolver() pgcatalog.Resolver {
	return pgcatalog.Resolver{Catalog: n.Catalog, Path: n.Path, Access: n.Access}
}

// listSearchedNames returns the name objects on which a lookup of name depends. schema is its qualifier, or empty. found is nil for
// a function, whose overloads come from every schema.
func (n *Namespace) listSearchedNames(schema, name string, found catalog.Object) (names []kv.ObjectID) {
	if n.Access == nil {
		return nil // stored text keeps its objects
	}
	schemas := n.DeclaredPath
	if schema != "" {
		schemas = catalog.SearchPath{schema}
	} else if found != nil {
		last := n.Catalog.GetSchemaName(found.GetHeader().Schema)
		if !slices.Contains(schemas, last) {
			return n.listSearchedNames(last, name, found)
		}
		schemas = schemas[:slices.Index(schemas, last)+1]
	}
	_, isFunction := found.(*catalog.Function)
	for _, searched := range schemas {
		if searched != "pg_catalog" && !catalog.IsTrustedRole(searched) {
			names = append(names, n.Catalog.GetNameObjectID(searched, name, isFunction || found == nil))
		}
		if schema == "" && !slices.Contains(n.Path, searched) && n.hasObject(searched, name) {
			names = append(names, n.Catalog.GetSchemaAccessObjectID(), catalog.RoleAccessObjectID)
		}
	}
	return names
}

// ListNamesOf is listSearchedNames for a lookup that has found object, which is nil if it is built in.
func (n *Namespace) ListNamesOf(schema string, object catalog.Object) []kv.ObjectID {
	if object == nil || object.GetHeader().Schema == 0 {
		return nil
	}
	return n.listSearchedNames(schema, object.GetHeader().Name, object)
}

// ListAliasDependencies returns the objects on which the conversion between oid and its name in aliasType depends.
func (n *Namespace) ListAliasDependencies(aliasType *types.Type, oid types.OID) []kv.ObjectID {
	object := n.Catalog.GetObject(oid)
	if named := n.Catalog.GetType(oid); named != nil && aliasType.Is(types.RegType) {
		object = n.Catalog.GetTypeOwner(named)
	}
	if object != nil && object.GetHeader().Schema == 0 {
		return []kv.ObjectID{object.GetHeader().GetObjectID()}
	}
	return n.ListNamesOf("", object)
}

func (n *Namespace) hasObject(schema, name string) bool {
	return n.Catalog.FindRelation(nil, schema, name) != nil || n.Catalog.FindType(nil, schema, name) != nil || len(n.Catalog.FindFunctions(nil, schema, name)) > 0
}
