package ddl

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func newRangeVar(names []string) *ast.RangeVar {
	schema, name := catalog.SplitName(names)
	return &ast.RangeVar{Schemaname: schema, Relname: name}
}

func (c *change) resolveRelation(name *ast.RangeVar) (catalog.Object, error) {
	if pgcatalog.FindVisibleTable(c.schema, c.path, name.Schemaname, name.Relname) != nil {
		return nil, sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied: "%s" is a system catalog`, name.Relname)
	}
	if name.Schemaname != "" {
		if _, err := c.schema.ResolveSchema(c.path, name.Schemaname); err != nil {
			return nil, err
		}
	}
	if err := c.access.CheckSchemaName(c.schema, c.path, name.Schemaname); err != nil {
		return nil, err
	}
	relation, err := c.schema.ResolveRelation(c.path, name.Schemaname, name.Relname)
	if err != nil {
		return nil, err
	}
	return relation, c.host.CheckNameLimits(name.Schemaname, relation, !c.ignoresDefinitions)
}

// resolveTable requires one of privileges on the table, or its ownership if that is 0.
func (c *change) resolveTable(name *ast.RangeVar, privileges catalog.Privileges) (*catalog.Table, error) {
	relation, err := c.resolveRelation(name)
	if err == nil {
		err = checkKind(relation, "table")
	}
	if err == nil && privileges == 0 {
		err = c.access.CheckOwner(relation)
	} else if err == nil {
		err = c.access.Check(relation, privileges)
	}
	target, _ := relation.(*catalog.Table)
	return target, err
}

func checkKind(object catalog.Object, kind string) error {
	if object.GetKind() == kind {
		return nil
	}
	article := "a"
	if kind == "index" {
		article = "an"
	}
	return sqlerr.New(sqlerr.WrongObjectType, `"%s" is not %s %s`, object.GetHeader().Name, article, kind)
}

// resolveAltered returns the object of an ALTER statement, which names it in relation or in name, if the current
// role owns it. ALTER TABLE accepts any relation.
func (c *change) resolveAltered(kind ast.ObjectType, relation *ast.RangeVar, name *ast.Node) (object catalog.Object, err error) {
	if relation == nil {
		object, err = c.resolveObject(kind, name)
	} else if object, err = c.resolveRelation(relation); err == nil && kind != ast.ObjectType_OBJECT_TABLE {
		err = checkKind(object, strings.ToLower(GetKeyword(kind)))
	}
	if err != nil {
		return nil, err
	}
	return object, c.access.CheckOwner(object)
}

// resolveObject returns the object that name denotes in DROP, COMMENT or ALTER.
func (c *change) resolveObject(kind ast.ObjectType, name *ast.Node) (catalog.Object, error) {
	keyword := strings.ToLower(GetKeyword(kind))
	switch kind {
	case ast.ObjectType_OBJECT_TABLE, ast.ObjectType_OBJECT_VIEW, ast.ObjectType_OBJECT_INDEX, ast.ObjectType_OBJECT_SEQUENCE:
		relation := newRangeVar(parser.GetNames(name.GetList().GetItems()))
		object, err := c.resolveRelation(relation)
		if code := sqlerr.GetCode(err); code == sqlerr.UndefinedTable {
			if kind == ast.ObjectType_OBJECT_INDEX {
				code = sqlerr.UndefinedObject
			}
			return nil, sqlerr.New(code, `%s "%s" does not exist`, keyword, relation.Relname)
		} else if err != nil {
			return nil, err
		}
		return object, checkKind(object, keyword)
	case ast.ObjectType_OBJECT_SCHEMA:
		schema, err := c.schema.ResolveSchema(nil, name.GetString_().GetSval())
		if err == nil && isSystemSchema(schema.OID) {
			err = sqlerr.New(sqlerr.InsufficientPrivilege, `permission denied: "%s" is a system schema`, schema.Name)
		}
		return schema, err
	case ast.ObjectType_OBJECT_TYPE, ast.ObjectType_OBJECT_DOMAIN:
		return c.resolveDefinedType(kind, cmp.Or(name.GetTypeName(), &ast.TypeName{Names: name.GetList().GetItems()}))
	case ast.ObjectType_OBJECT_DATABASE:
		return c.schema.ResolveDatabase(name.GetString_().GetSval())
	case ast.ObjectType_OBJECT_PUBLICATION:
		return c.resolvePublication(name.GetString_().GetSval())
	case ast.ObjectType_OBJECT_SUBSCRIPTION:
		return c.resolveSubscription(name.GetString_().GetSval())
	case ast.ObjectType_OBJECT_EXTENSION:
		return c.resolveExtension(name.GetString_().GetSval())
	case ast.ObjectType_OBJECT_FUNCTION, ast.ObjectType_OBJECT_PROCEDURE, ast.ObjectType_OBJECT_ROUTINE:
		return c.resolveFunction(keyword, name.GetObjectWithArgs())
	}
	return nil, sqlerr.NewUnsupported("object type %s", GetKeyword(kind))
}

func (c *change) resolveType(name *ast.TypeName) (*types.Type, error) {
	resolved, err := c.access.ResolveType(c.schema, c.path, name)
	if err != nil {
		return nil, err
	}
	schema, source := FindTypeSource(c.schema, c.path, name, resolved)
	return resolved, c.host.CheckNameLimits(schema, source, !c.ignoresDefinitions)
}

// FindTypeSource returns the qualifier in syntax and the object that it names: the relation of %TYPE, or else the object that defines
// resolved, the type of syntax. The object is nil for a built-in one.
func FindTypeSource(version *catalog.Catalog, path catalog.SearchPath, syntax *ast.TypeName, resolved *types.Type) (string, catalog.Object) {
	names := parser.GetNames(syntax.Names)
	if syntax.PctType {
		schema, name := catalog.SplitName(names[:len(names)-1])
		return schema, version.FindRelation(path, schema, name)
	}
	schema, _ := catalog.SplitName(names)
	return schema, version.GetTypeOwner(resolved)
}

// resolveDefinedType returns a domain, or else an enum or a composite type if kind allows it.
func (c *change) resolveDefinedType(kind ast.ObjectType, name *ast.TypeName) (catalog.Object, error) {
	t, err := c.resolveType(name)
	switch {
	case err != nil:
		return nil, err
	case t.Domain != 0:
		return c.schema.GetObject(t.Domain), nil
	case kind == ast.ObjectType_OBJECT_DOMAIN:
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%s is not a domain", t.GetSQLName())
	}
	if composite, isComposite := c.schema.GetTypeOwner(t).(*catalog.Composite); isComposite && t.Element == nil {
		return composite, nil
	}
	return c.resolveEnum(name)
}

func (c *change) resolveEnum(name *ast.TypeName) (*catalog.Enum, error) {
	t, err := c.resolveType(name)
	if err != nil {
		return nil, err
	}
	if enum, ok := c.schema.GetObject(t.GetDeclaredOID()).(*catalog.Enum); ok {
		return enum, nil
	}
	return nil, sqlerr.New(sqlerr.WrongObjectType, "%s is not an enum", t.GetSQLName())
}

// CheckSchemaExists returns 3F000 if the qualifier name, which may be empty, means no schema of version.
func CheckSchemaExists(version *catalog.Catalog, name string) error {
	if slices.Contains([]string{"", "pg_catalog", "pg_temp", "information_schema"}, name) || version.FindSchema(name) != nil {
		return nil
	}
	return sqlerr.New(sqlerr.InvalidSchemaName, `schema "%s" does not exist`, name)
}

// resolveFunction returns the routine called name. kind is "function", "procedure" or "routine".
func (c *change) resolveFunction(kind string, name *ast.ObjectWithArgs) (*catalog.Function, error) {
	schema, functionName := catalog.SplitName(parser.GetNames(name.Objname))
	if err := c.access.CheckSchemaName(c.schema, c.path, schema); err != nil {
		return nil, err
	}
	functions := c.schema.FindFunctions(c.path, schema, functionName)
	if err := CheckSchemaExists(c.schema, schema); err != nil && len(functions) == 0 {
		return nil, err
	}
	if name.ArgsUnspecified {
		functions = slices.DeleteFunc(functions, func(function *catalog.Function) bool { return kind != "routine" && function.GetKind() != kind })
		switch len(functions) {
		case 0:
			return nil, sqlerr.New(sqlerr.UndefinedFunction, `could not find a %s named "%s"`, kind, functionName)
		case 1:
			return functions[0], c.host.CheckNameLimits(schema, functions[0], !c.ignoresDefinitions)
		}
		return nil, sqlerr.New(sqlerr.AmbiguousFunction, `%s name "%s" is not unique`, kind, functionName).
			WithHint("Specify the argument list to select the %s unambiguously.", kind)
	}
	inputs := make([]*types.Type, len(name.Objargs))
	for index, argument := range name.Objargs {
		var err error
		if inputs[index], err = c.resolveType(argument.GetTypeName()); err != nil {
			return nil, err
		}
	}
	function := catalog.FindOverload(functions, inputs)
	switch {
	case function == nil || !haveSameDomains(function.GetInputTypes(), inputs):
		return nil, sqlerr.New(sqlerr.UndefinedFunction, "%s %s does not exist", kind, formatSignature(functionName, inputs))
	case kind != "routine" && function.GetKind() != kind:
		return nil, sqlerr.New(sqlerr.WrongObjectType, "%s is not a %s", formatSignature(functionName, inputs), kind)
	}
	return function, c.host.CheckNameLimits(schema, function, !c.ignoresDefinitions)
}

func formatSignature(name string, inputs []*types.Type) string {
	names := make([]string, len(inputs))
	for index, input := range inputs {
		names[index] = input.GetSQLName()
	}
	return name + "(" + strings.Join(names, ",") + ")"
}

// describeObject names object as the messages about dependencies do.
func (c *change) describeObject(object catalog.Object) string {
	name := c.schema.FormatName(c.path, object)
	if function, ok := object.(*catalog.Function); ok {
		return "function " + formatSignature(name, function.GetInputTypes())
	}
	return object.GetKind() + " " + name
}
