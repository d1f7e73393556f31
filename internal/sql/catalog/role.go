package catalog

import (
	"slices"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// The superuser that every cluster has. Its password is not part of the catalog.
const (
	BootstrapRoleOID  types.OID = 10
	BootstrapRoleName           = "spate"
)

// PublicRoleOID stands for every role in a Grant.
const PublicRoleOID types.OID = 0

// Role is a user or a group.
type Role struct {
	Header
	IsSuperuser, CanLogin, Inherits, CanCreateRole, CanCreateDatabase, CanReplicate bool `json:",omitempty"`
	// Verifier is a result of scramverifier.New, or empty if the role has no password.
	Verifier string `json:",omitempty"`
	// ValidUntil is the timestamptz at which the password expires.
	ValidUntil  *int64       `json:",omitempty"`
	Memberships []Membership `json:",omitempty"`
	// Settings holds the parameters with which the role's sessions start.
	Settings          map[string]string   `json:",omitempty"`
	DefaultPrivileges []DefaultPrivileges `json:",omitempty"`
}

// GetKind implements Object.
func (*Role) GetKind() string { return "role" }

// Membership makes a role a member of Role.
type Membership struct {
	Role types.OID
	// The member may grant Role, has its privileges, and may name it in SET ROLE.
	IsAdmin, Inherits, CanSet bool
	// Grantors lists the roles that have granted it through their ADMIN option. It is empty if the membership depends on no such option.
	Grantors []types.OID `json:",omitempty"`
}

// DefaultPrivileges holds the grants of the objects of Kind that a role creates. Those for a schema are added to
// those for Schema 0, which replace the built-in ones.
type DefaultPrivileges struct {
	// Database is 0 for DatabaseOID.
	Database types.OID `json:",omitempty"`
	Schema   types.OID
	Kind     string
	Grants   Grants
}

// Database contains schemas. Roles belong to the cluster.
type Database struct{ Header }

// GetKind implements Object.
func (*Database) GetKind() string { return "database" }

// newPredefined returns the initial state of an object that needs no stored form, or nil.
func newPredefined(oid types.OID) Object {
	publicUsage := Grants{{BootstrapRoleOID, Usage | Create}, {PublicRoleOID, Usage}}
	switch oid {
	case SystemSchemaOID:
		return &Schema{Header: Header{OID: oid, Name: "pg_catalog", Comment: "system catalog schema", Grants: publicUsage}}
	case InformationSchemaOID:
		return &Schema{Header: Header{OID: oid, Name: "information_schema", Grants: publicUsage}}
	case PublicSchemaOID:
		return NewPublicSchema(oid, BootstrapRoleOID)
	case MaintenanceDatabaseOID:
		return &Database{Header{OID: oid, Name: "postgres"}}
	case DatabaseOID:
		return &Database{Header{OID: oid, Name: DefaultDatabaseName}}
	case BootstrapRoleOID:
		return &Role{
			Header: Header{OID: oid, Name: BootstrapRoleName}, IsSuperuser: true, CanLogin: true, Inherits: true, CanCreateRole: true, CanCreateDatabase: true,
		}
	}
	return nil
}

// GetRole returns the role with oid, or nil.
func (c *Catalog) GetRole(oid types.OID) *Role {
	role, _ := c.objects[oid].(*Role)
	return role
}

// FindRole returns the role called name, or nil.
func (c *Catalog) FindRole(name string) *Role { return c.roles[name] }

// ResolveRole is FindRole with PostgreSQL's error for an unknown name.
func (c *Catalog) ResolveRole(name string) (*Role, error) {
	if role := c.roles[name]; role != nil {
		return role, nil
	} else if strings.HasPrefix(name, "pg_") {
		return nil, sqlerr.NewUnsupported(`predefined role "%s"`, name)
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `role "%s" does not exist`, name)
}

// GetRoleName returns the name of the role with oid, or "".
func (c *Catalog) GetRoleName(oid types.OID) string {
	if role := c.GetRole(oid); role != nil {
		return role.Name
	}
	return ""
}

// ListReachableRoles returns member and the roles that it reaches through the memberships that isFollowed accepts.
func (c *Catalog) ListReachableRoles(member types.OID, isFollowed func(Membership) bool) []types.OID {
	reached := []types.OID{member}
	for index := 0; index < len(reached); index++ {
		if role := c.GetRole(reached[index]); role != nil {
			for _, membership := range role.Memberships {
				if isFollowed(membership) && !slices.Contains(reached, membership.Role) {
					reached = append(reached, membership.Role)
				}
			}
		}
	}
	return reached
}

// IsMember reports whether member is role, or a direct or indirect member of it.
func (c *Catalog) IsMember(member, role types.OID) bool {
	return slices.Contains(c.ListReachableRoles(member, func(Membership) bool { return true }), role)
}
