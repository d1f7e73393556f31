package catalog

import (
	"cmp"
	"slices"
	"strings"

	"spate/internal/sql/types"
)

// Privileges is a set of privileges.
type Privileges uint16

// Privileges, in the order of privilegeNames and privilegeLetters.
const (
	Insert Privileges = 1 << iota
	Select
	Update
	Delete
	Truncate
	References
	Trigger
	Execute
	Usage
	Create
	Temporary
	Connect
	Maintain
)

const privilegeLetters = "arwdDxtXUCTcm"

var privilegeNames = strings.Fields("INSERT SELECT UPDATE DELETE TRUNCATE REFERENCES TRIGGER EXECUTE USAGE CREATE TEMPORARY CONNECT MAINTAIN")

// ParsePrivilege returns the privilege called name, or 0.
func ParsePrivilege(name string) Privileges {
	if name = strings.ToUpper(strings.TrimSpace(name)); name == "TEMP" {
		return Temporary
	} else if index := slices.Index(privilegeNames, name); index >= 0 {
		return 1 << index
	}
	return 0
}

// ListNames returns the SQL name of each privilege.
func (p Privileges) ListNames() (names []string) {
	for index, name := range privilegeNames {
		if p&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// FormatLetters returns p as in an aclitem.
func (p Privileges) FormatLetters() (letters string) {
	for index, letter := range privilegeLetters {
		if p&(1<<index) != 0 {
			letters += string(letter)
		}
	}
	return letters
}

// GetPrivilegeKind returns the kind whose privileges object has: a view counts as a table, and a procedure as a function.
func GetPrivilegeKind(object Object) string {
	switch object.(type) {
	case *View:
		return "table"
	case *Function:
		return "function"
	}
	return object.GetKind()
}

var (
	allPrivileges = map[string]Privileges{
		"table": Insert | Select | Update | Delete | Truncate | References | Trigger | Maintain, "sequence": Select | Update | Usage,
		"function": Execute, "schema": Usage | Create, "database": Create | Temporary | Connect, "type": Usage,
	}
	publicPrivileges = map[string]Privileges{"function": Execute, "database": Temporary | Connect, "type": Usage}
)

// GetAllPrivileges returns the privileges that exist for a result of GetPrivilegeKind.
func GetAllPrivileges(kind string) Privileges { return allPrivileges[kind] }

// Grant gives privileges to a role, or to PublicRoleOID. The grantor is always the owner of the object.
type Grant struct {
	Role       types.OID
	Privileges Privileges
}

// Grants has at most one entry per role.
type Grants []Grant

// NewDefaultGrants returns the grants of a new object of kind.
func NewDefaultGrants(kind string, owner types.OID) Grants {
	return Grants{}.Add(PublicRoleOID, publicPrivileges[kind]).Add(owner, allPrivileges[kind])
}

// Get returns the privileges that name role directly.
func (g Grants) Get(role types.OID) Privileges {
	for _, grant := range g {
		if grant.Role == role {
			return grant.Privileges
		}
	}
	return 0
}

// Add returns a copy of g in which role also has privileges.
func (g Grants) Add(role types.OID, privileges Privileges) Grants {
	return g.replace(role, g.Get(role)|privileges)
}

// Remove returns a copy of g in which role lacks privileges.
func (g Grants) Remove(role types.OID, privileges Privileges) Grants {
	return g.replace(role, g.Get(role)&^privileges)
}

func (g Grants) replace(role types.OID, privileges Privileges) Grants {
	result := append(Grants{}, g...)
	if index := slices.IndexFunc(result, func(grant Grant) bool { return grant.Role == role }); index >= 0 {
		result[index].Privileges = privileges
	} else {
		result = append(result, Grant{role, privileges})
	}
	return slices.DeleteFunc(result, func(grant Grant) bool { return grant.Privileges == 0 })
}

// GetOwner returns the role that owns object. An index belongs to the owner of its table.
func GetOwner(object Object) types.OID {
	if index, ok := object.(*Index); ok {
		object = index.Table
	}
	return cmp.Or(object.GetHeader().Owner, BootstrapRoleOID)
}

// GetGrants returns the grants that are in effect for object.
func GetGrants(object Object) Grants {
	if grants := object.GetHeader().Grants; grants != nil {
		return grants
	}
	return NewDefaultGrants(GetPrivilegeKind(object), GetOwner(object))
}
