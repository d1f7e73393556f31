package pgcatalog

import (
	"maps"
	"slices"
	"strings"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const hiddenPassword = "********"

func (r Resolver) getOwnerName(object catalog.Object) string {
	return r.Catalog.GetRoleName(catalog.GetOwner(object))
}

// formatGrants returns an array of aclitem texts, or nil for the default grants.
func (r Resolver) formatGrants(grants catalog.Grants, owner types.OID) any {
	if grants == nil {
		return nil
	}
	formatRole := func(oid types.OID) string {
		name := r.Catalog.GetRoleName(oid)
		if strings.ContainsAny(name, `"=/,- `) {
			return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
		}
		return name
	}
	items := make([]types.Value, len(grants))
	for index, grant := range grants {
		items[index] = types.NewText(formatRole(grant.Role) + "=" + grant.Privileges.FormatLetters() + "/" + formatRole(owner))
	}
	return types.NewArray(items)
}

// getAccessColumns returns the columns prefixowner and prefixacl.
func (r Resolver) getAccessColumns(prefix string, object catalog.Object) columns {
	owner := catalog.GetOwner(object)
	return columns{prefix + "owner": owner, prefix + "acl": r.formatGrants(object.GetHeader().Grants, owner)}
}

// isAccessible reports whether information_schema lists object, which is nil for a system table.
func (r Resolver) isAccessible(object catalog.Object) bool {
	if object != nil && r.isOtherTemporarySchema(object.GetHeader().Schema) {
		return false
	}
	return object == nil || r.Access.CheckOwner(object) == nil || r.Access.HasAny(object, ^catalog.Privileges(0))
}

func getRoleDetails(role *catalog.Role) (validUntil any, config []string) {
	if role.ValidUntil != nil {
		validUntil = *role.ValidUntil
	}
	for _, name := range slices.Sorted(maps.Keys(role.Settings)) {
		config = append(config, name+"="+role.Settings[name])
	}
	return validUntil, config
}

func (b *builder) fillRoles() {
	for _, role := range catalog.List[*catalog.Role](b.Catalog) {
		validUntil, config := getRoleDetails(role)
		b.addRow(columns{
			"oid": role.OID, "rolname": role.Name, "rolsuper": role.IsSuperuser, "rolinherit": role.Inherits, "rolcanlogin": role.CanLogin,
			"rolcreaterole": role.CanCreateRole, "rolcreatedb": role.CanCreateDatabase, "rolconnlimit": -1, "rolpassword": hiddenPassword,
			"rolreplication": role.CanReplicate, "rolvaliduntil": validUntil, "rolconfig": config,
		})
	}
}

func (b *builder) fillRoleSettings() {
	for _, role := range catalog.List[*catalog.Role](b.Catalog) {
		if _, config := getRoleDetails(role); config != nil {
			b.addRow(columns{"setrole": role.OID, "setconfig": config})
		}
	}
}

func (b *builder) fillUsers() {
	for _, role := range catalog.List[*catalog.Role](b.Catalog) {
		if validUntil, config := getRoleDetails(role); role.CanLogin {
			b.addRow(columns{
				"usename": role.Name, "usesysid": role.OID, "usesuper": role.IsSuperuser, "usecreatedb": role.CanCreateDatabase,
				"userepl": role.CanReplicate, "passwd": hiddenPassword, "valuntil": validUntil, "useconfig": config,
			})
		}
	}
}

func (b *builder) fillMemberships() {
	for _, role := range catalog.List[*catalog.Role](b.Catalog) {
		for _, m := range role.Memberships {
			b.addRow(columns{
				"oid": firstDerivedOID + types.OID(len(b.rows)), "roleid": m.Role, "member": role.OID, "grantor": ownerOID,
				"admin_option": m.IsAdmin, "inherit_option": m.Inherits, "set_option": m.CanSet,
			})
		}
	}
}

func (b *builder) fillDefaultPrivileges() {
	kinds := map[string]string{"table": "r", "sequence": "S", "function": "f", "schema": "n"}
	for _, role := range catalog.List[*catalog.Role](b.Catalog) {
		for _, defaults := range role.DefaultPrivileges {
			if b.Catalog.IsSelected(defaults.Database) && (defaults.Schema == 0 || b.Catalog.GetObject(defaults.Schema) != nil) {
				b.addRow(columns{
					"oid": firstDerivedOID + types.OID(len(b.rows)), "defaclrole": role.OID, "defaclnamespace": defaults.Schema,
					"defaclobjtype": kinds[defaults.Kind], "defaclacl": b.formatGrants(defaults.Grants, role.OID),
				})
			}
		}
	}
}

func (r registry) defineRoleFunctions() {
	for _, name := range strings.Fields("current_user current_role user") {
		r.define(name, types.Name, func(c call) any { return c.Access.Role.Name }, "")
	}
	r.define("session_user", types.Name, func(c call) any { return c.Catalog.GetRoleName(c.sessionRole) }, "")
	for _, kind := range strings.Fields("table sequence any_column schema database function type") {
		r.definePrivilegeTest("has_"+kind+"_privilege", func(c call, access *catalog.Access, isNamed bool) any {
			return c.testPrivileges(access, strings.TrimPrefix(kind, "any_"), isNamed)
		}, "text text", "oid text")
	}
	r.definePrivilegeTest("has_column_privilege", func(c call, access *catalog.Access, isNamed bool) any {
		name := c.arguments[1].Text()
		return c.testColumnPrivileges(access, isNamed, slices.Contains(catalog.SystemColumnNames, name),
			func(column *catalog.Column) bool { return column.Name == name })
	}, "text text text", "oid text text")
	r.definePrivilegeTest("has_column_privilege", func(c call, access *catalog.Access, isNamed bool) any {
		number := int(c.arguments[1].Int())
		return c.testColumnPrivileges(access, isNamed, number < 0 && -number <= len(catalog.SystemColumnNames),
			func(column *catalog.Column) bool { return int(column.ID) == number })
	}, "text int2 text", "oid int2 text")
	r.definePrivilegeTest("pg_has_role", call.testRole, "name text", "oid text")
	r.define("row_security_active", types.Bool, func(c call) any { return c.testRowSecurity(false) }, "oid")
	r.define("row_security_active", types.Bool, func(c call) any { return c.testRowSecurity(true) }, "text")
}

func (c call) testRowSecurity(isNamed bool) any {
	oid, err := c.resolvePrivilegeTarget("table", isNamed)
	if err != nil {
		return err
	}
	return c.Access.CheckRowSecurity(c.Catalog.GetObject(oid)) != nil
}

// definePrivilegeTest also defines each signature with a role as the first argument, which test does not receive.
// isNamed is set if the object is given by its name.
func (r registry) definePrivilegeTest(name string, test func(c call, access *catalog.Access, isNamed bool) any, signatures ...string) {
	for _, signature := range signatures {
		isNamed := !strings.HasPrefix(signature, "oid")
		r.define(name, types.Bool, func(c call) any { return test(c, c.Access, isNamed) }, signature)
		testAs := func(c call, role types.OID) any {
			c.arguments = c.arguments[1:]
			return test(c, c.Catalog.GetAccess(role), isNamed)
		}
		r.define(name, types.Bool, func(c call) any { return testAs(c, c.getOID(0)) }, "oid "+signature)
		r.define(name, types.Bool, func(c call) any {
			if c.arguments[0].Text() == "public" {
				return testAs(c, catalog.PublicRoleOID)
			}
			role, err := c.Catalog.ResolveRole(c.arguments[0].Text())
			if err != nil {
				return err
			}
			return testAs(c, role.OID)
		}, "name "+signature)
	}
}

func newPrivilegeNameError(name string) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `unrecognized privilege type: "%s"`, strings.TrimSpace(name))
}

func (c call) testPrivileges(access *catalog.Access, kind string, isNamed bool) any {
	oid, err := c.resolvePrivilegeTarget(kind, isNamed)
	if err != nil {
		return err
	}
	applicable := catalog.Select | catalog.Insert | catalog.Update | catalog.References
	if kind != "column" {
		applicable = catalog.GetAllPrivileges(kind)
	}
	object, isGranted := c.Catalog.GetObject(oid), false
	for name := range strings.SplitSeq(strings.ToUpper(c.arguments[len(c.arguments)-1].Text()), ",") {
		name, needsOwner := strings.CutSuffix(strings.TrimSpace(name), " WITH GRANT OPTION")
		switch privilege := catalog.ParsePrivilege(name) & applicable; {
		case privilege == 0:
			return newPrivilegeNameError(name)
		case object == nil:
			isGranted = isGranted || access.IsSuperuser() || !needsOwner && privilege&(catalog.Select|catalog.Usage) != 0
		case needsOwner:
			isGranted = isGranted || access.CheckOwner(object) == nil
		default:
			isGranted = isGranted || access.HasAny(object, privilege)
		}
	}
	return chooseValue(object != nil || findTableByOID(oid) != nil || kind == "type" && c.Catalog.GetType(oid) != nil, isGranted, nil)
}

// testColumnPrivileges returns NULL for a user's table or view in which no column matches. PostgreSQL's error for an unknown
// name would fail queries that rely on its planner to filter the catalog's rows by table first.
func (c call) testColumnPrivileges(access *catalog.Access, isNamed, isSystemColumn bool, matches func(*catalog.Column) bool) any {
	oid, err := c.resolvePrivilegeTarget("table", isNamed)
	if err != nil {
		return err
	}
	hasColumn := true
	switch object := c.Catalog.GetObject(oid).(type) {
	case *catalog.Table:
		hasColumn = isSystemColumn || slices.ContainsFunc(object.GetVisibleColumns(), matches)
	case *catalog.View:
		hasColumn = slices.ContainsFunc(object.Columns, matches)
	}
	result := c.testPrivileges(access, "column", isNamed)
	_, isError := result.(error)
	return chooseValue(hasColumn || isError, result, nil)
}

func (c call) resolvePrivilegeTarget(kind string, isNamed bool) (types.OID, error) {
	switch {
	case !isNamed:
		return c.getOID(0), nil
	case kind == "database":
		database, err := c.Catalog.ResolveDatabase(c.arguments[0].Text())
		if err != nil {
			return 0, err
		}
		return database.OID, nil
	case kind == "schema":
		return c.LookupObjectID(types.RegNamespace, types.QuoteIdentifier(c.arguments[0].Text()))
	case kind == "type":
		return c.LookupObjectID(types.RegType, c.arguments[0].Text())
	case kind == "function":
		return c.lookupSignature(c.arguments[0].Text())
	}
	return c.LookupObjectID(types.RegClass, c.arguments[0].Text())
}

// lookupSignature returns the user-defined function that a text such as "f(int, text)" names.
func (r Resolver) lookupSignature(text string) (types.OID, error) {
	node, err := parser.ParseOne("DROP FUNCTION " + text)
	if err != nil || len(node.GetDropStmt().GetObjects()) != 1 || !strings.Contains(text, "(") {
		return 0, sqlerr.New(sqlerr.InvalidTextRepresentation, `invalid function signature "%s"`, text)
	}
	signature := node.GetDropStmt().Objects[0].GetObjectWithArgs()
	inputs := make([]*types.Type, len(signature.Objargs))
	for index, argument := range signature.Objargs {
		if inputs[index], err = r.Catalog.ResolveType(r.Path, argument.GetTypeName()); err != nil {
			return 0, err
		}
	}
	schema, name := catalog.SplitName(parser.GetNames(signature.Objname))
	if function := catalog.FindOverload(r.Catalog.FindFunctions(r.Path, schema, name), inputs); function != nil {
		return function.OID, nil
	}
	return 0, sqlerr.New(sqlerr.UndefinedFunction, `function "%s" does not exist`, text)
}

func (c call) testRole(access *catalog.Access, isNamed bool) any {
	var role *catalog.Role
	var err error
	if !isNamed {
		role = c.Catalog.GetRole(c.getOID(0))
	} else if role, err = c.Catalog.ResolveRole(c.arguments[0].Text()); err != nil {
		return err
	}
	if role == nil {
		return access.IsSuperuser()
	}
	isGranted := false
	for name := range strings.SplitSeq(strings.ToUpper(c.arguments[1].Text()), ",") {
		switch name = strings.TrimSpace(name); {
		case name == "USAGE":
			isGranted = isGranted || access.Inherits(role.OID)
		case name == "MEMBER":
			isGranted = isGranted || access.IsSuperuser() || c.Catalog.IsMember(access.Role.OID, role.OID)
		case name == "SET":
			isGranted = isGranted || access.CanSetRole(role.OID)
		case strings.HasSuffix(name, " WITH ADMIN OPTION") || strings.HasSuffix(name, " WITH GRANT OPTION"):
			isGranted = isGranted || access.IsAdmin(role)
		default:
			return newPrivilegeNameError(name)
		}
	}
	return isGranted
}
