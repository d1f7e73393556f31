package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

var privilegeKinds = map[ast.ObjectType]string{
	ast.ObjectType_OBJECT_TABLE: "table", ast.ObjectType_OBJECT_SEQUENCE: "sequence", ast.ObjectType_OBJECT_SCHEMA: "schema",
	ast.ObjectType_OBJECT_FUNCTION: "function", ast.ObjectType_OBJECT_PROCEDURE: "function", ast.ObjectType_OBJECT_ROUTINE: "function",
	ast.ObjectType_OBJECT_DATABASE: "database",
}

// privilegeChange is GRANT or REVOKE without its objects.
type privilegeChange struct {
	isGrant bool
	kind    string
	// privileges is 0 for ALL.
	privileges catalog.Privileges
	grantees   []types.OID
}

func (c *change) resolvePrivilegeChange(statement *ast.GrantStmt) (*privilegeChange, error) {
	p := &privilegeChange{isGrant: statement.IsGrant, kind: privilegeKinds[statement.Objtype]}
	switch {
	case p.kind == "":
		return nil, sqlerr.NewUnsupported("a privilege on object type %s", GetKeyword(statement.Objtype))
	case statement.GrantOption || statement.Grantor != nil:
		return nil, sqlerr.NewUnsupported("GRANT OPTION or GRANTED BY").WithHint("Make the role a member of the object's owner.")
	}
	for _, name := range statement.Grantees {
		if name.GetRoleSpec().Roletype == ast.RoleSpecType_ROLESPEC_PUBLIC {
			p.grantees = append(p.grantees, catalog.PublicRoleOID)
		} else if role, err := c.resolveRole(name.GetRoleSpec()); err == nil {
			p.grantees = append(p.grantees, role.OID)
		} else {
			return nil, err
		}
	}
	for _, node := range statement.Privileges {
		privilege := catalog.ParsePrivilege(node.GetAccessPriv().PrivName)
		if len(node.GetAccessPriv().Cols) > 0 {
			return nil, sqlerr.NewUnsupported("a privilege on columns").WithHint("Grant privileges on a view of the columns.")
		} else if privilege == 0 {
			return nil, sqlerr.New(sqlerr.SyntaxError, `unrecognized privilege type "%s"`, node.GetAccessPriv().PrivName)
		}
		p.privileges |= privilege
	}
	return p, nil
}

// applyToGrants returns the changed grants of an object of kind. ON TABLE may name a sequence.
func (p *privilegeChange) applyToGrants(grants catalog.Grants, kind string) (catalog.Grants, error) {
	privileges := catalog.GetAllPrivileges(kind)
	if invalid := p.privileges &^ privileges &^ catalog.GetAllPrivileges(p.kind); invalid != 0 {
		return nil, sqlerr.New(sqlerr.InvalidGrantOperation, "invalid privilege type %s for %s", invalid.ListNames()[0], kind)
	} else if p.privileges != 0 {
		privileges &= p.privileges
	}
	for _, grantee := range p.grantees {
		if p.isGrant {
			grants = grants.Add(grantee, privileges)
		} else {
			grants = grants.Remove(grantee, privileges)
		}
	}
	return grants, nil
}

func (c *change) grantPrivileges(statement *ast.GrantStmt) error {
	c.isAdditive = statement.IsGrant
	p, err := c.resolvePrivilegeChange(statement)
	if err != nil {
		return err
	}
	for _, name := range statement.Objects {
		objects, err := c.resolveGrantTargets(statement, name)
		for index := 0; err == nil && index < len(objects); index++ {
			err = c.changePrivileges(objects[index], p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *change) namesSystemObject(name *ast.Node) bool {
	if relation := name.GetRangeVar(); relation != nil {
		return pgcatalog.FindVisibleTable(c.schema, c.path, relation.Schemaname, relation.Relname) != nil
	} else if function := name.GetObjectWithArgs(); function != nil {
		schema, functionName := catalog.SplitName(parser.GetNames(function.Objname))
		return len(c.schema.FindFunctions(c.path, schema, functionName)) == 0 && builtin.IsPostgresFunction(functionName)
	}
	schema := c.schema.FindSchema(name.GetString_().GetSval())
	return schema != nil && isSystemSchema(schema.OID)
}

func (c *change) resolveGrantTargets(statement *ast.GrantStmt, name *ast.Node) ([]catalog.Object, error) {
	if c.namesSystemObject(name) {
		return nil, sqlerr.NewUnsupported("a privilege on a system object")
	}
	var object catalog.Object
	var err error
	switch kind := statement.Objtype; {
	case statement.Targtype == ast.GrantTargetType_ACL_TARGET_ALL_IN_SCHEMA:
		return c.listSchemaMembers(name.GetString_().GetSval(), kind)
	case name.GetRangeVar() == nil:
		object, err = c.resolveObject(kind, name)
	default:
		if object, err = c.resolveRelation(name.GetRangeVar()); err == nil && (kind == ast.ObjectType_OBJECT_SEQUENCE || object.GetKind() == "index") {
			err = checkKind(object, privilegeKinds[kind])
		}
	}
	return []catalog.Object{object}, err
}

func (c *change) listSchemaMembers(name string, kind ast.ObjectType) ([]catalog.Object, error) {
	schema, err := c.schema.ResolveSchema(nil, name)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(catalog.List[catalog.Object](c.schema), func(object catalog.Object) bool {
		isOtherRoutine := privilegeKinds[kind] == "function" && kind != ast.ObjectType_OBJECT_ROUTINE && object.GetKind() != strings.ToLower(GetKeyword(kind))
		return object.GetHeader().Schema != schema.OID || catalog.GetPrivilegeKind(object) != privilegeKinds[kind] || isOtherRoutine
	}), c.access.Check(schema, catalog.Usage)
}

func (c *change) changePrivileges(object catalog.Object, p *privilegeChange) error {
	kind := catalog.GetPrivilegeKind(object)
	grants, err := p.applyToGrants(catalog.GetGrants(c.schema.GetObject(object.GetHeader().OID)), kind)
	switch {
	case err != nil:
		return err
	case c.access.CheckOwner(object) == nil:
		return c.updateHeader(object, func(header *catalog.Header) { header.Grants = grants })
	case !c.access.HasAny(object, catalog.GetAllPrivileges(kind)):
		return c.access.Check(object, catalog.GetAllPrivileges(kind))
	case p.isGrant:
		c.sendWarning(sqlerr.WarningPrivilegeNotGranted, `no privileges were granted for "%s"`, object.GetHeader().Name)
	default:
		c.sendWarning(sqlerr.WarningPrivilegeNotRevoked, `no privileges could be revoked for "%s"`, object.GetHeader().Name)
	}
	return nil
}

func (c *change) alterDefaultPrivileges(statement *ast.AlterDefaultPrivilegesStmt) error {
	c.isAdditive = true
	options, err := mapOptions(statement.Options)
	if err != nil {
		return err
	}
	p, err := c.resolvePrivilegeChange(statement.Action)
	if err != nil {
		return err
	}
	schemas := []types.OID{0}
	for index, name := range parser.GetNames(options["schemas"].GetArg().GetList().GetItems()) {
		schema, err := c.schema.ResolveSchema(nil, name)
		if err != nil {
			return err
		} else if p.kind == "schema" {
			return sqlerr.New(sqlerr.InvalidGrantOperation, "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS")
		}
		schemas = append(schemas[:index], schema.OID)
	}
	alter := func(creator *catalog.Role) error {
		if !c.access.Inherits(creator.OID) {
			return newDenial("permission denied to change default privileges")
		}
		return updateObject(c, creator.OID, func(creator *catalog.Role) error {
			for _, schema := range schemas {
				grants, err := p.applyToGrants(c.getDefaultGrants(creator, schema, p.kind), p.kind)
				if err != nil {
					return err
				}
				c.setDefaultGrants(creator, catalog.DefaultPrivileges{Database: c.schema.GetDatabase().OID, Schema: schema, Kind: p.kind, Grants: grants})
			}
			return nil
		})
	}
	if options["roles"] == nil {
		return alter(c.access.Role)
	}
	return c.forEachRole(options["roles"].Arg.GetList().GetItems(), alter)
}

func (c *change) getDefaultGrants(creator *catalog.Role, schema types.OID, kind string) catalog.Grants {
	for _, defaults := range creator.DefaultPrivileges {
		if c.schema.IsSelected(defaults.Database) && defaults.Schema == schema && defaults.Kind == kind {
			return defaults.Grants
		}
	}
	if schema != 0 {
		return nil
	}
	return catalog.NewDefaultGrants(kind, creator.OID)
}

// setDefaultGrants stores no entry that equals the initial state.
func (c *change) setDefaultGrants(creator *catalog.Role, changed catalog.DefaultPrivileges) {
	creator.DefaultPrivileges = slices.DeleteFunc(creator.DefaultPrivileges, func(other catalog.DefaultPrivileges) bool {
		return c.schema.IsSelected(other.Database) && other.Schema == changed.Schema && other.Kind == changed.Kind
	})
	if !haveSameGrants(changed.Grants, c.getDefaultGrants(creator, changed.Schema, changed.Kind)) {
		creator.DefaultPrivileges = append(creator.DefaultPrivileges, changed)
	}
}

func haveSameGrants(a, b catalog.Grants) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(grant catalog.Grant) bool { return !slices.Contains(b, grant) })
}
