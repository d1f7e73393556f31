package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// NameLimits keeps the objects of less privileged roles out of a routine that runs as the owner of a table. They never change what a
// name means, since an index key must not depend on who writes the row. They refuse the name instead.
type NameLimits struct {
	// TrustedRoles lists the roles that can replace the running code. Their objects are permitted, like those of their members.
	TrustedRoles []types.OID
	// PathAuthor is the role that has chosen the search path, or 0 if that is unknown.
	PathAuthor    types.OID
	RoutineSchema types.OID
	// IsExpression is set for a stored expression, which must not even read such a table. Otherwise the code is that of a trigger.
	IsExpression bool
}

// checkLimits fails if n.Limits refuse object, to which a name with the qualifier schema has resolved. runsCode is set if the use can
// run a definition of the object's owner.
func (n *Namespace) checkLimits(schema string, object catalog.Object, runsCode bool) error {
	limits := n.Limits
	if limits == nil || object == nil {
		return nil
	}
	header, version := object.GetHeader(), n.Catalog
	isTemporary, isPathTrusted := version.IsTemporary(header.Schema), version.HasPrivilegesOfAny(limits.PathAuthor, limits.TrustedRoles)
	if version.IsTrusted(object, limits.TrustedRoles) {
		// The author of the path must not select an object in a schema that it may not use. $user is the owner's own choice.
		if schema != "" || limits.PathAuthor == 0 || isPathTrusted || isTemporary || header.Schema == limits.RoutineSchema ||
			version.GetSchemaName(header.Schema) == n.Access.Role.Name || version.GetAccess(limits.PathAuthor).HasAny(version.GetObject(header.Schema), catalog.Usage) {
			return nil
		}
	} else if isChosen := !isTemporary && (schema != "" || isPathTrusted); !limits.IsExpression && (isChosen || !runsCode) || isChosen && !n.displacesTrusted(schema, object) {
		return nil
	}
	hint := "Make the calling routine's owner the owner of that object. If no other object has its name, qualifying it is enough."
	if isTemporary {
		hint = "Drop the temporary object, and create it in the calling routine."
	}
	return n.newLimitError(object, "by this name", hint)
}

// CheckTruncateCascadeLimits fails if the limits of n refuse the TRUNCATE triggers of child, a table that only CASCADE has selected.
func (n *Namespace) CheckTruncateCascadeLimits(child *catalog.Table) error {
	if n.Limits == nil || n.Catalog.IsTrusted(child, n.Limits.TrustedRoles) ||
		!slices.ContainsFunc(child.Triggers, func(trigger *catalog.RowTrigger) bool { return trigger.Events&catalog.OnTruncate != 0 }) {
		return nil
	}
	return n.newLimitError(child, "by TRUNCATE ... CASCADE", "The table has a TRUNCATE trigger. List its qualified name in the statement.")
}

func (n *Namespace) newLimitError(object catalog.Object, use, hint string) error {
	denial := sqlerr.New(sqlerr.InsufficientPrivilege, `%s %s of role "%s" cannot be used %s in code that runs as role "%s"`,
		object.GetKind(), n.Catalog.FormatName(nil, object), n.Catalog.GetRoleName(catalog.GetOwner(object)), use, n.Access.Role.Name).WithHint("%s", hint)
	denial.Routine = sqlerr.NameLimitRoutine
	return denial
}

// displacesTrusted reports whether the name of object would mean a built-in or trusted one without it.
func (n *Namespace) displacesTrusted(schema string, object catalog.Object) bool {
	name, path := object.GetHeader().Name, n.Path.WithTrustedRoles(n.Limits.TrustedRoles...)
	if _, isFunction := object.(*catalog.Function); !isFunction {
		return schema == "" && (n.Catalog.FindRelation(path, "", name) != nil || n.Catalog.FindType(path, "", name) != nil)
	}
	return schema == "" && ddl.IsSystemFunctionName(name) ||
		slices.ContainsFunc(n.Catalog.ListFunctions(path, schema, name), func(other *catalog.Function) bool { return n.Catalog.IsTrusted(other, n.Limits.TrustedRoles) })
}

// checkReadLimits is checkLimits for a read of relation. The domain of a column follows its values into records and new tables.
func (n *Namespace) checkReadLimits(schema string, relation catalog.Object) error {
	if n.Limits == nil {
		return nil
	}
	_, isView := relation.(*catalog.View)
	return n.checkLimits(schema, relation, isView || slices.ContainsFunc(catalog.ListTyped(relation), func(typed *catalog.Typed) bool {
		return typed.Type.HasDomain() && !n.Catalog.IsTrusted(n.Catalog.GetTypeOwner(typed.Type), n.Limits.TrustedRoles)
	}))
}

// hasCode reports whether a call of object, a write to it, or a conversion to its type can run a definition.
func hasCode(object catalog.Object) bool {
	owner, isTable := object.(*catalog.Table)
	_, isFunction := object.(*catalog.Function)
	return isFunction || len(catalog.ListDefinitions(object)) > 0 || isTable && len(owner.Triggers) > 0 ||
		slices.ContainsFunc(catalog.ListTyped(object), func(typed *catalog.Typed) bool { return typed.Type.HasDomain() })
}

// ResolveType resolves syntax with the privileges and the limits of n.
func (n *Namespace) ResolveType(syntax *ast.TypeName) (*types.Type, error) {
	resolved, err := n.Access.ResolveType(n.Catalog, n.Path, syntax)
	if err != nil || n.Limits == nil {
		return resolved, err
	}
	return resolved, n.CheckTypeLimits(ddl.FindTypeSource(n.Catalog, n.Path, syntax, resolved))
}

// CheckStatementLimits fails if the limits of n refuse object, which may be nil, in a schema statement. schema is its qualifier.
// usesDefinitions is false if the statement neither runs nor copies the definitions of object.
func (n *Namespace) CheckStatementLimits(schema string, object catalog.Object, usesDefinitions bool) error {
	return n.checkLimits(schema, object, usesDefinitions && n.Limits != nil && hasCode(object))
}

// CheckTypeLimits fails if the limits of n refuse the type that owner defines. owner may be nil, and schema is its qualifier.
func (n *Namespace) CheckTypeLimits(schema string, owner catalog.Object) error {
	return n.CheckStatementLimits(schema, owner, true)
}
