package pgcatalog

import (
	"strings"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// OIDs that PostgreSQL fixes.
const (
	// ownerOID owns the system objects.
	ownerOID                     = catalog.BootstrapRoleOID
	heapOID            types.OID = 2
	btreeOID           types.OID = 403
	arrayInputOID      types.OID = 750
	tablespaceOID      types.OID = 1663
	sqlLanguageOID     types.OID = 14
	plpgsqlLanguageOID types.OID = 13999
	utf8Encoding                 = 6
)

// Resolver implements types.ObjectResolver.
type Resolver struct {
	Catalog *catalog.Catalog
	Path    catalog.SearchPath
	Access  *catalog.Access
	// host is set within this package, where definitions are printed.
	host Host
}

func newResolver(host Host) (Resolver, error) {
	schema, err := host.LoadCatalog()
	return Resolver{schema, host.GetSearchPath(), host.GetAccess(), host}, err
}

// LookupObjectID implements types.ObjectResolver.
func (r Resolver) LookupObjectID(aliasType *types.Type, text string) (types.OID, error) {
	if aliasType.Is(types.RegType) {
		syntax, err := parser.ParseTypeName(text)
		if err != nil {
			return 0, err
		}
		t, err := r.Access.ResolveType(r.Catalog, r.Path, syntax)
		if err != nil {
			return 0, err
		}
		return t.GetDeclaredOID(), nil
	}
	if aliasType.Is(types.RegProcedure) && strings.HasPrefix(text, "array_in(") {
		return arrayInputOID, nil
	} else if aliasType.Is(types.RegProcedure) {
		return r.lookupSignature(text)
	}
	names, err := types.SplitQualifiedName(text)
	if err != nil {
		return 0, err
	}
	schema, name := catalog.SplitName(names)
	if err := r.Access.CheckSchemaName(r.Catalog, r.Path, schema); err != nil {
		return 0, err
	}
	switch {
	case aliasType.Is(types.RegClass):
		return r.lookupRelation(schema, name)
	case aliasType.Is(types.RegProc):
		return r.lookupFunction(schema, name)
	case aliasType.Is(types.RegNamespace):
		if found := r.Catalog.FindSchema(name); found != nil {
			return found.OID, nil
		}
		return 0, sqlerr.New(sqlerr.InvalidSchemaName, `schema "%s" does not exist`, name)
	}
	role, err := r.Catalog.ResolveRole(name)
	if err != nil {
		return 0, err
	}
	return role.OID, nil
}

func (r Resolver) lookupRelation(schema, name string) (types.OID, error) {
	if table := FindVisibleTable(r.Catalog, r.Path, schema, name); table != nil {
		return table.OID, nil
	}
	object, err := r.Catalog.ResolveRelation(r.Path, schema, name)
	if err != nil {
		return 0, err
	}
	return object.GetHeader().OID, nil
}

func (r Resolver) lookupFunction(schema, name string) (types.OID, error) {
	switch functions := r.Catalog.FindFunctions(r.Path, schema, name); {
	case name == "array_in":
		return arrayInputOID, nil
	case len(functions) == 1:
		return functions[0].OID, nil
	case len(functions) > 1:
		return 0, sqlerr.New(sqlerr.AmbiguousFunction, `more than one function named "%s"`, name)
	}
	return 0, sqlerr.New(sqlerr.UndefinedFunction, `function "%s" does not exist`, name)
}

// LookupObjectName implements types.ObjectResolver.
func (r Resolver) LookupObjectName(aliasType *types.Type, oid types.OID) string {
	switch {
	case aliasType.Is(types.RegType):
		if t := r.Catalog.GetType(oid); t != nil {
			return r.formatType(t)
		}
	case aliasType.Is(types.RegRole):
		if role := r.Catalog.GetRole(oid); role != nil {
			return types.QuoteIdentifier(role.Name)
		}
	case aliasType.Is(types.RegProc) && oid == arrayInputOID:
		return "array_in"
	case aliasType.Is(types.RegProcedure):
		return r.formatSignature(oid)
	case aliasType.Is(types.RegClass) && findTableByOID(oid) != nil:
		table := findTableByOID(oid)
		return strings.TrimPrefix(table.Schema+"."+table.Name, "pg_catalog.")
	case r.Catalog.GetObject(oid) != nil && r.Catalog.GetObject(oid).GetKind() != "database" && r.Catalog.GetRole(oid) == nil:
		return r.formatName(oid)
	}
	return ""
}

func (r Resolver) formatSignature(oid types.OID) string {
	function, isFunction := r.Catalog.GetObject(oid).(*catalog.Function)
	if !isFunction {
		return includeIf(oid == arrayInputOID, "array_in(cstring,oid,integer)")
	}
	var inputs []string
	for _, input := range function.GetInputTypes() {
		inputs = append(inputs, r.formatType(input))
	}
	return r.formatName(oid) + "(" + strings.Join(inputs, ",") + ")"
}

func (r Resolver) formatName(oid types.OID) string {
	object := r.Catalog.GetObject(oid)
	if header := object.GetHeader(); header.Schema != 0 && FindVisibleTable(r.Catalog, r.Path, "", header.Name) != nil {
		return r.formatQualifiedName(header)
	}
	return r.Catalog.FormatName(r.Path, object)
}

// formatType is format_type for a known type.
func (r Resolver) formatType(t *types.Type) string {
	owner := r.Catalog.GetTypeOwner(t)
	switch {
	case owner == nil:
		return t.String()
	case t.Element != nil && t.Domain == 0:
		return r.Catalog.FormatName(r.Path, owner) + "[]"
	}
	return r.Catalog.FormatName(r.Path, owner)
}
