package catalog

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Access decides what one role may do in one catalog version. Equal ones have the same address. A nil *Access
// allows everything, for the names in stored text, which were checked when it was stored.
type Access struct {
	Role *Role
	// Dependencies lists the roles whose change can withdraw a privilege.
	Dependencies []kv.ObjectID
	// SetRoleDependencies lists the roles whose change can withdraw the permission for SET ROLE.
	SetRoleDependencies []kv.ObjectID

	catalog *Catalog
	// inherited lists the roles whose privileges Role has, itself included.
	inherited []types.OID
	// settable lists the roles as which Role may act, itself included.
	settable []types.OID
}

type accessKey types.OID

// NoAccess allows only what everyone may do.
var NoAccess = &Access{Role: &Role{}}

// GetAccess returns the access of the role with oid, or NoAccess if it does not exist.
func (c *Catalog) GetAccess(oid types.OID) *Access {
	role := c.GetRole(oid)
	if role == nil {
		return NoAccess
	}
	access, _ := Memoize(c, accessKey(oid), func() (*Access, error) {
		access := &Access{Role: role, catalog: c, inherited: c.ListReachableRoles(oid, func(m Membership) bool { return m.Inherits })}
		access.settable = c.ListReachableRoles(oid, func(m Membership) bool { return m.CanSet })
		access.Dependencies, access.SetRoleDependencies = listRoleDependencies(access.inherited), listRoleDependencies(access.settable)
		return access, nil
	})
	return access
}

func listRoleDependencies(roles []types.OID) (dependencies []kv.ObjectID) {
	for _, role := range roles {
		if role != BootstrapRoleOID {
			dependencies = append(dependencies, kv.ObjectID(role))
		}
	}
	return dependencies
}

// IsSuperuser reports whether a passes every check.
func (a *Access) IsSuperuser() bool { return a == nil || a.Role.IsSuperuser }

// Inherits reports whether a has the privileges of role.
func (a *Access) Inherits(role types.OID) bool {
	return a.IsSuperuser() || slices.Contains(a.inherited, role)
}

// CanSetRole reports whether a may act as role.
func (a *Access) CanSetRole(role types.OID) bool {
	return a.IsSuperuser() || slices.Contains(a.settable, role)
}

// IsAdmin reports whether a may change the members of role.
func (a *Access) IsAdmin(role *Role) bool {
	if a.IsSuperuser() || role.IsSuperuser {
		return a.IsSuperuser()
	}
	return a.FindGrantor(role) != 0
}

// FindGrantor returns the role through whose ADMIN option a can grant role, or 0 if a needs none or has none.
func (a *Access) FindGrantor(role *Role) types.OID {
	if a.IsSuperuser() {
		return 0
	}
	for _, member := range a.inherited {
		if slices.ContainsFunc(a.catalog.GetRole(member).Memberships, func(m Membership) bool { return m.Role == role.OID && m.IsAdmin }) {
			return member
		}
	}
	return 0
}

// HasAny reports whether a has one of privileges on object.
func (a *Access) HasAny(object Object, privileges Privileges) bool {
	if a.IsSuperuser() {
		return true
	}
	grants := object.GetHeader().Grants
	if grants == nil {
		return a.Inherits(GetOwner(object)) || publicPrivileges[GetPrivilegeKind(object)]&privileges != 0
	}
	return slices.ContainsFunc(grants, func(grant Grant) bool {
		return grant.Privileges&privileges != 0 && (grant.Role == PublicRoleOID || a.Inherits(grant.Role))
	})
}

// Check is HasAny with PostgreSQL's error.
func (a *Access) Check(object Object, privileges Privileges) error {
	if a.HasAny(object, privileges) {
		return nil
	}
	return newDenial(object)
}

// CheckRowSecurity fails if row security limits the rows of object that a may use. No table has a policy, so there would be none.
func (a *Access) CheckRowSecurity(object Object) error {
	table, isTable := object.(*Table)
	if !isTable || !table.HasRowSecurity || a.IsSuperuser() || !table.ForcesRowSecurity && a.Inherits(GetOwner(table)) {
		return nil
	}
	return sqlerr.NewUnsupported(`use of table "%s" by a role to which its row security applies`, table.Name)
}

// CanReadRows reports whether an error or a system view may show values of the rows of object to a.
func (a *Access) CanReadRows(object Object) bool {
	return a.HasAny(object, Select) && a.CheckRowSecurity(object) == nil
}

func newDenial(object Object) error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, "permission denied for %s %s", object.GetKind(), object.GetHeader().Name)
}

// CheckOwner fails unless a has the privileges of the owner of object.
func (a *Access) CheckOwner(object Object) error {
	if a.Inherits(GetOwner(object)) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "must be owner of %s %s", object.GetKind(), object.GetHeader().Name)
}

// CheckSchemaName fails if name, which qualifies another name and may be empty, is a schema that a may not use. Only a
// superuser may use a temporary schema other than that of path.
func (a *Access) CheckSchemaName(c *Catalog, path SearchPath, name string) error {
	switch schema := c.FindSchema(name); {
	case schema == nil:
		return nil
	case schema.Session != nil && schema != c.FindTemporarySchema(path) && !a.IsSuperuser():
		return newDenial(schema)
	default:
		return a.Check(schema, Usage)
	}
}

// ResolveType is Catalog.ResolveType for a name whose schema a must be allowed to use.
func (a *Access) ResolveType(c *Catalog, path SearchPath, syntax *ast.TypeName) (*types.Type, error) {
	names := parser.GetNames(syntax.Names)
	if syntax.PctType {
		names = names[:len(names)-1]
	}
	schema, _ := SplitName(names)
	if err := a.CheckSchemaName(c, path, schema); err != nil {
		return nil, err
	}
	return c.ResolveType(path, syntax)
}
