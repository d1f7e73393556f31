package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/scramverifier"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func newDenial(format string, arguments ...any) *sqlerr.Error {
	return sqlerr.New(sqlerr.InsufficientPrivilege, format, arguments...)
}

// resolveRole returns the role that name denotes. PUBLIC is not one.
func (c *change) resolveRole(name *ast.RoleSpec) (*catalog.Role, error) {
	switch name.GetRoletype() {
	case ast.RoleSpecType_ROLESPEC_CURRENT_ROLE, ast.RoleSpecType_ROLESPEC_CURRENT_USER:
		return c.schema.ResolveRole(c.access.Role.Name)
	case ast.RoleSpecType_ROLESPEC_SESSION_USER:
		return c.schema.ResolveRole(c.schema.GetRoleName(c.host.GetSessionRole()))
	case ast.RoleSpecType_ROLESPEC_PUBLIC:
		return c.schema.ResolveRole("public")
	}
	return c.schema.ResolveRole(name.GetRolename())
}

// forEachRole calls visit for each of a list of RoleSpec nodes, in its state after the previous call.
func (c *change) forEachRole(names []*ast.Node, visit func(role *catalog.Role) error) error {
	for _, name := range names {
		role, err := c.resolveRole(name.GetRoleSpec())
		if err == nil {
			err = visit(role)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *change) checkRoleName(name string) error {
	switch {
	case strings.HasPrefix(name, "pg_"):
		return sqlerr.New(sqlerr.ReservedName, `role name "%s" is reserved`, name).WithDetail(`Role names starting with "pg_" are reserved.`)
	case c.schema.FindRole(name) != nil:
		return sqlerr.New(sqlerr.DuplicateObject, `role "%s" already exists`, name)
	}
	return nil
}

// checkCanManage fails unless the current role may alter or drop role. action is the verb of the message.
func (c *change) checkCanManage(role *catalog.Role, action string) error {
	if c.access.IsSuperuser() || c.access.Role.CanCreateRole && c.access.IsAdmin(role) {
		return nil
	}
	return newDenial("permission denied to %s role", action).
		WithDetail(`Only superusers, and roles with the CREATEROLE attribute and the ADMIN option on "%s", may %s it.`, role.Name, action)
}

func newBootstrapError() error {
	return sqlerr.NewUnsupported(`changing role "%s"`, catalog.BootstrapRoleName).
		WithHint("Its password is in the cluster's credentials. Create another superuser.")
}

func (c *change) createRole(statement *ast.CreateRoleStmt) error {
	c.isAdditive = true
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	if !c.access.IsSuperuser() && !c.access.Role.CanCreateRole {
		return newDenial("permission denied to create role").WithDetail("Only roles with the CREATEROLE attribute may create roles.")
	}
	role := &catalog.Role{
		Header: catalog.Header{OID: c.allocateOIDs(1), Name: statement.Role}, Inherits: true, CanLogin: statement.StmtType == ast.RoleStmtType_ROLESTMT_USER,
	}
	if err := cmp.Or(c.setRoleAttributes(role, options), c.checkRoleName(role.Name)); err != nil {
		return err
	}
	if err := c.storeObject(role); err != nil {
		return err
	}
	listRoles := func(option string) []*ast.Node { return options[option].GetArg().GetList().GetItems() }
	if !c.access.IsSuperuser() {
		err = c.addMember(role, c.access.Role, map[string]bool{"admin": true, "inherit": false, "set": false})
	}
	if err == nil {
		err = c.forEachRole(listRoles("addroleto"), func(group *catalog.Role) error {
			if err := c.checkAdmin(group); err != nil {
				return err
			}
			return c.addMember(group, role, nil)
		})
	}
	if err == nil {
		err = c.forEachRole(listRoles("rolemembers"), func(member *catalog.Role) error { return c.addMember(role, member, nil) })
	}
	if err != nil {
		return err
	}
	return c.forEachRole(listRoles("adminmembers"), func(member *catalog.Role) error {
		return c.addMember(role, member, map[string]bool{"admin": true})
	})
}

func (c *change) setRoleAttributes(role *catalog.Role, options map[string]*ast.DefElem) (err error) {
	for _, name := range slices.Sorted(maps.Keys(options)) {
		option := options[name]
		isOn := getOptionText(option) == "true"
		switch name {
		case "superuser":
			if role.IsSuperuser = isOn; isOn && !c.access.IsSuperuser() {
				err = newDenial("permission denied to set the SUPERUSER attribute")
			}
		case "createdb":
			if role.CanCreateDatabase = isOn; isOn && !c.access.IsSuperuser() && !c.access.Role.CanCreateDatabase {
				err = newDenial("permission denied to set the CREATEDB attribute")
			}
		case "createrole":
			role.CanCreateRole = isOn
		case "canlogin":
			role.CanLogin = isOn
		case "inherit":
			role.Inherits = isOn
		case "password":
			role.Verifier, err = c.newVerifier(option.Arg)
		case "validUntil":
			var expiry types.Value
			expiry, err = types.TimestampTZ.ParseText(getOptionText(option), c.host)
			role.ValidUntil = new(expiry.Int())
		case "connectionlimit":
			if getOptionText(option) != "-1" {
				err = sqlerr.NewUnsupported("CONNECTION LIMIT")
			}
		case "isreplication":
			if isOn != role.CanReplicate && !c.access.IsSuperuser() && !c.access.Role.CanReplicate {
				err = newDenial("permission denied to set the REPLICATION attribute")
			}
			role.CanReplicate = isOn
		case "bypassrls":
			// A dump of roles gives it to each superuser, for which it changes nothing.
			if isOn && (options["superuser"] == nil || getOptionText(options["superuser"]) != "true") {
				err = sqlerr.NewUnsupported("role attribute BYPASSRLS")
			}
		case "addroleto", "rolemembers", "adminmembers":
		default:
			err = sqlerr.NewUnsupported("role option %s", strings.ToUpper(name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// newVerifier returns the stored form of a password, which may already be a verifier. No error contains it.
func (c *change) newVerifier(argument *ast.Node) (string, error) {
	const md5Length = 35
	password := argument.GetString_().GetSval()
	credentials, parseErr := scramverifier.Parse(password)
	switch {
	case argument.GetNode() == nil:
		return "", nil
	case password == "", parseErr == nil && scramverifier.IsOfEmptyPassword(credentials):
		c.sendNotice("empty string is not a valid password, clearing password")
		return "", nil
	case parseErr == nil:
		return password, nil
	case len(password) == md5Length && strings.HasPrefix(password, "md5") && strings.Trim(password[3:], "0123456789abcdef") == "":
		return "", sqlerr.NewUnsupported("an MD5-encrypted password").WithHint("Pass the password or a SCRAM-SHA-256 verifier.")
	}
	return scramverifier.New(password)
}

func (c *change) alterRole(statement *ast.AlterRoleStmt) error {
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	role, err := c.resolveRole(statement.Role)
	switch {
	case err != nil:
		return err
	case options["rolemembers"] != nil:
		return sqlerr.NewUnsupported("ALTER GROUP").WithHint("Use GRANT and REVOKE.")
	case role.OID != c.access.Role.OID || len(options) != 1 || options["password"] == nil:
		if err := c.checkCanManage(role, "alter"); err != nil {
			return err
		}
	}
	if role.OID == catalog.BootstrapRoleOID {
		return newBootstrapError()
	}
	return updateObject(c, role.OID, func(role *catalog.Role) error { return c.setRoleAttributes(role, options) })
}

func (c *change) alterRoleSetting(statement *ast.AlterRoleSetStmt) error {
	if statement.Role == nil || statement.Database != "" {
		return sqlerr.NewUnsupported("ALTER ROLE with ALL or IN DATABASE")
	}
	role, err := c.resolveRole(statement.Role)
	if err == nil && role.OID != c.access.Role.OID {
		err = c.checkCanManage(role, "alter")
	}
	if err != nil {
		return err
	} else if role.OID == catalog.BootstrapRoleOID {
		return newBootstrapError()
	}
	return updateObject(c, role.OID, func(role *catalog.Role) (err error) {
		name := strings.ToLower(statement.Setstmt.Name)
		switch kind := statement.Setstmt.Kind; {
		case kind == ast.VariableSetKind_VAR_RESET_ALL:
			role.Settings = nil
		case kind == ast.VariableSetKind_VAR_RESET || kind == ast.VariableSetKind_VAR_SET_DEFAULT:
			delete(role.Settings, name)
		case kind != ast.VariableSetKind_VAR_SET_VALUE || name == "role" || name == "session_authorization" || strings.HasPrefix(name, "transaction_"):
			return sqlerr.NewUnsupported("this form of ALTER ROLE ... SET %s", name)
		default:
			if role.Settings == nil {
				role.Settings = map[string]string{}
			}
			role.Settings[name], err = c.formatSetting(name, statement.Setstmt.Args)
		}
		return err
	})
}

// formatSetting returns the value of a parameter, which it validates by setting it for a moment.
func (c *change) formatSetting(name string, arguments []*ast.Node) (string, error) {
	value, err := parser.FormatSetArguments(name, arguments)
	if err != nil {
		return "", err
	}
	defer c.host.SaveSettings()()
	return value, c.host.SetSetting(name, value, true)
}

func (c *change) isOwnRole(role *catalog.Role) bool {
	return role.OID == c.access.Role.OID || role.OID == c.host.GetSessionRole()
}

func (c *change) renameRole(oldName, newName string) error {
	role, err := c.schema.ResolveRole(oldName)
	switch {
	case err != nil:
		return err
	case c.isOwnRole(role):
		return sqlerr.New(sqlerr.FeatureNotSupported, "current user cannot be renamed")
	case role.OID == catalog.BootstrapRoleOID:
		return newBootstrapError()
	}
	if err := cmp.Or(c.checkRoleName(newName), c.checkCanManage(role, "rename")); err != nil {
		return err
	}
	return c.updateHeader(role, func(header *catalog.Header) { header.Name = newName })
}

func (c *change) dropRoles(statement *ast.DropRoleStmt) error {
	if !c.access.IsSuperuser() && !c.access.Role.CanCreateRole {
		return newDenial("permission denied to drop role").WithDetail("Only roles with the CREATEROLE attribute may drop roles.")
	}
	for _, name := range statement.Roles {
		if name.GetRoleSpec().Roletype != ast.RoleSpecType_ROLESPEC_CSTRING {
			return sqlerr.New(sqlerr.InvalidParameterValue, "cannot use special role specifier in DROP ROLE")
		}
		role, err := c.resolveRole(name.GetRoleSpec())
		if err == nil {
			err = c.dropRole(role)
		} else {
			err = c.skipMissing(statement.MissingOk, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *change) dropRole(role *catalog.Role) error {
	if c.isOwnRole(role) {
		return sqlerr.New(sqlerr.ObjectInUse, "current user cannot be dropped")
	} else if err := c.checkCanManage(role, "drop"); err != nil {
		return err
	}
	if dependents := c.describeRoleDependents(role); len(dependents) > 0 {
		return sqlerr.New(sqlerr.DependentObjectsStillExist, `role "%s" cannot be dropped because some objects depend on it`, role.Name).
			WithDetail("%s", strings.Join(dependents, "\n"))
	}
	for _, membership := range role.Memberships {
		if err := c.replaceGrantor(c.schema.GetRole(membership.Role), role); err != nil {
			return err
		}
	}
	for _, member := range catalog.List[*catalog.Role](c.schema) {
		if findMembership(member, role) >= 0 {
			if err := c.removeMember(role, member, nil); err != nil {
				return err
			}
		}
	}
	return c.writeObject(role, nil)
}

func (c *change) describeRoleDependents(role *catalog.Role) (dependents []string) {
	cluster := c.schema.GetCluster()
	for _, object := range catalog.List[catalog.Object](cluster) {
		other, isRole := object.(*catalog.Role)
		switch _, isIndex := object.(*catalog.Index); {
		case isIndex:
		case isRole:
			if slices.ContainsFunc(other.DefaultPrivileges, func(defaults catalog.DefaultPrivileges) bool {
				return (other == role || defaults.Grants.Get(role.OID) != 0) && cluster.GetObject(cmp.Or(defaults.Schema, defaults.Database, catalog.DatabaseOID)) != nil
			}) {
				dependents = append(dependents, "default privileges of role "+other.Name)
			}
		case catalog.GetOwner(object) == role.OID:
			dependents = append(dependents, "owner of "+c.describeObject(object))
		case object.GetHeader().Grants.Get(role.OID) != 0:
			dependents = append(dependents, "privileges for "+c.describeObject(object))
		}
	}
	return dependents
}
