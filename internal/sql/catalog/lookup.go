package catalog

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// SearchPath lists the schemas in which an unqualified name is looked up. Unknown schemas are ignored.
// System tables are not part of a Catalog: ask package pgcatalog first.
type SearchPath []string

// StoredSearchPath resolves the names in every Expression.
var StoredSearchPath = SearchPath{"public"}

// userAlias stands for the name of the current role.
const userAlias = "$user"

// ParseSearchPath parses the search_path setting, replacing $user with user.
func ParseSearchPath(setting, user string) SearchPath {
	var path SearchPath
	isQuoted := false
	items := strings.FieldsFunc(setting, func(character rune) bool {
		isQuoted = isQuoted != (character == '"')
		return character == ',' && !isQuoted
	})
	for _, item := range items {
		name := strings.ToLower(strings.TrimSpace(item))
		if parts, err := types.SplitQualifiedName(item); err == nil && len(parts) == 1 {
			name = parts[0]
		}
		if name == userAlias {
			name = user
		}
		path = append(path, name)
	}
	return path
}

// ParseRoutinePath parses the search_path setting for the SET clause of a routine. The result keeps $user, and is not empty.
func ParseRoutinePath(setting string) SearchPath {
	if path := ParseSearchPath(setting, userAlias); path != nil {
		return path
	}
	return SearchPath{""}
}

// WithUser returns p with user in place of $user.
func (p SearchPath) WithUser(user string) SearchPath {
	if index := slices.Index(p, userAlias); index >= 0 {
		return slices.Replace(slices.Clone(p), index, index+1, user)
	}
	return p
}

// BeforeSystemSchema returns the schemas whose objects hide built-in ones. There are none unless p lists pg_catalog.
func (p SearchPath) BeforeSystemSchema() SearchPath {
	before := p[:max(slices.Index(p, "pg_catalog"), 0)].WithoutTemporarySchema()
	if first := slices.IndexFunc(p, IsTrustedRole); first >= 0 {
		return append(before, p[first:]...)
	}
	return before
}

// String returns p as the value of the search_path setting.
func (p SearchPath) String() string {
	names := make([]string, len(p))
	for index, name := range p {
		names[index] = types.QuoteIdentifier(name)
	}
	return strings.Join(names, ", ")
}

// FindSchema returns the schema called name, or nil.
func (c *Catalog) FindSchema(name string) *Schema { return c.schemas[name] }

// ResolveSchema returns the schema called name, or if name is empty the first one of path that exists.
func (c *Catalog) ResolveSchema(path SearchPath, name string) (*Schema, error) {
	if name == "" {
		path = path.WithoutTemporarySchema()
	}
	if schemas := c.listSchemas(path, name); len(schemas) > 0 {
		return schemas[0], nil
	}
	if name == "" {
		return nil, sqlerr.New(sqlerr.InvalidSchemaName, "no schema has been selected to create in")
	}
	return nil, sqlerr.New(sqlerr.InvalidSchemaName, `schema "%s" does not exist`, name)
}

func (c *Catalog) listSchemas(path SearchPath, explicit string) []*Schema {
	if own := c.FindTemporarySchema(path); own != nil && explicit == TemporarySchemaAlias {
		return []*Schema{own}
	} else if explicit != "" {
		path = SearchPath{explicit}
	}
	var schemas []*Schema
	for _, name := range path {
		if schema := c.schemas[name]; schema != nil && !slices.Contains(schemas, schema) {
			schemas = append(schemas, schema)
		}
	}
	return schemas
}

func (c *Catalog) findObject(objects map[qualifiedName]Object, path SearchPath, schemaName, name string) Object {
	for _, schema := range c.listSchemas(path, schemaName) {
		if object := objects[qualifiedName{schema.OID, name}]; object != nil && (schemaName != "" || c.isTrusted(path, object)) {
			return object
		}
	}
	return nil
}

// FindRelation returns the *Table, *View, *Index or *Sequence called name, or nil. schema may be empty.
func (c *Catalog) FindRelation(path SearchPath, schema, name string) Object {
	return c.findObject(c.relations, path, schema, name)
}

// ResolveRelation is FindRelation with PostgreSQL's error for an unknown name.
func (c *Catalog) ResolveRelation(path SearchPath, schema, name string) (Object, error) {
	if relation := c.FindRelation(path, schema, name); relation != nil {
		return relation, nil
	}
	if schema == "pg_catalog" || schema == "information_schema" || schema == "" && strings.HasPrefix(name, "pg_") {
		return nil, sqlerr.NewUnsupported(`this use of system relation "%s"`, JoinName(schema, name))
	}
	return nil, sqlerr.New(sqlerr.UndefinedTable, `relation "%s" does not exist`, JoinName(schema, name))
}

// ResolveTable is ResolveRelation for a name that must be a table.
func (c *Catalog) ResolveTable(path SearchPath, schema, name string) (*Table, error) {
	relation, err := c.ResolveRelation(path, schema, name)
	if table, ok := relation.(*Table); ok || err != nil {
		return table, err
	}
	return nil, sqlerr.New(sqlerr.WrongObjectType, `"%s" is not a table`, name)
}

// FindFunctions returns the user-defined overloads of name, without those that one with the same input
// types earlier in path hides. schema may be empty.
func (c *Catalog) FindFunctions(path SearchPath, schemaName, name string) []*Function {
	var functions []*Function
	for _, function := range c.ListFunctions(path, schemaName, name) {
		if FindOverload(functions, function.GetInputTypes()) == nil {
			functions = append(functions, function)
		}
	}
	return functions
}

// ListFunctions is FindFunctions with the hidden overloads, in the order of path.
func (c *Catalog) ListFunctions(path SearchPath, schemaName, name string) (functions []*Function) {
	if schemaName == "" {
		path = path.WithoutTemporarySchema()
	}
	for _, schema := range c.listSchemas(path, schemaName) {
		for _, function := range c.functions[qualifiedName{schema.OID, name}] {
			if (schemaName != "" || c.isTrusted(path, function)) && !slices.Contains(functions, function) {
				functions = append(functions, function)
			}
		}
	}
	return functions
}

// FindOverload returns the function whose input types are inputs, or nil.
func FindOverload(functions []*Function, inputs []*types.Type) *Function {
	for _, function := range functions {
		if slices.EqualFunc(function.GetInputTypes(), inputs, (*types.Type).Is) {
			return function
		}
	}
	return nil
}

// FindType returns the built-in or user-defined type whose pg_type.typname is name, or nil.
func (c *Catalog) FindType(path SearchPath, schema, name string) *types.Type {
	if schema == "" || schema == "pg_catalog" {
		if builtinType := types.LookupName(name); builtinType != nil && !IsExtensionType(builtinType) &&
			(schema != "" || c.findObject(c.typeOwners, path.BeforeSystemSchema(), "", name) == nil) {
			return builtinType
		}
	}
	if owner := c.findObject(c.typeOwners, path, schema, name); owner != nil {
		return GetDefinedType(owner)
	}
	if element, isArray := strings.CutPrefix(name, "_"); isArray {
		if owner := c.findObject(c.typeOwners, path, schema, element); owner != nil {
			return GetDefinedType(owner).GetArrayType()
		}
	}
	return nil
}

// isTypeHidden reports whether PostgreSQL resolves the unqualified name to a built-in type that package types lacks.
func (c *Catalog) isTypeHidden(path SearchPath, name string) bool {
	return types.IsUnimplementedName(name) && c.FindType(path.BeforeSystemSchema(), "", name) == nil
}

// ResolveType resolves type syntax, with its modifiers, array bounds and %TYPE.
func (c *Catalog) ResolveType(path SearchPath, syntax *ast.TypeName) (*types.Type, error) {
	names := parser.GetNames(syntax.Names)
	if syntax.PctType {
		return c.resolveColumnType(path, names)
	}
	schema, name := SplitName(names)
	resolved := c.FindType(path, schema, name)
	switch {
	case resolved != nil:
	case types.IsUnimplemented(schema, name):
		return nil, sqlerr.NewUnsupported("type %s", name)
	case schema != "" && c.FindSchema(schema) == nil:
		return nil, sqlerr.New(sqlerr.InvalidSchemaName, `schema "%s" does not exist`, schema)
	default:
		return nil, sqlerr.New(sqlerr.UndefinedObject, `type "%s" does not exist`, JoinName(schema, name))
	}
	if len(syntax.Typmods) > 0 {
		arguments := make([]int32, len(syntax.Typmods))
		for index, node := range syntax.Typmods {
			argument, err := strconv.ParseInt(node.GetAConst().GetSval().GetSval(), 10, 32)
			if integer := node.GetAConst().GetIval(); integer != nil {
				argument = int64(integer.Ival)
			} else if err != nil {
				return nil, sqlerr.New(sqlerr.SyntaxError, "type modifiers must be simple constants or identifiers")
			}
			arguments[index] = int32(argument)
		}
		var err error
		if resolved, err = resolved.WithModifierArguments(arguments); err != nil {
			return nil, err
		}
	}
	if len(syntax.ArrayBounds) > 0 {
		if resolved.Domain != 0 && resolved.GetArrayType() == nil {
			return nil, sqlerr.NewUnsupported("an array of domain %s, whose base type is an array,", name)
		}
		if resolved = resolved.GetArrayType(); resolved == nil {
			return nil, sqlerr.New(sqlerr.UndefinedObject, `type "%s[]" does not exist`, name)
		}
	}
	return resolved, nil
}

func (c *Catalog) resolveColumnType(path SearchPath, names []string) (*types.Type, error) {
	schema, name := SplitName(names[:len(names)-1])
	relation, err := c.ResolveRelation(path, schema, name)
	if err != nil {
		return nil, err
	}
	column := names[len(names)-1]
	if rowType := GetDefinedType(relation); rowType != nil && rowType.FindField(column) >= 0 {
		return rowType.Fields[rowType.FindField(column)].Type, nil
	}
	return nil, sqlerr.New(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, column, name)
}

// IsVisible reports whether the unqualified name of object resolves to it.
func (c *Catalog) IsVisible(path SearchPath, object Object) bool {
	name := object.GetHeader().Name
	switch object := object.(type) {
	case *Schema, *Role, *Database:
		return true
	case *Enum, *Domain, *Composite, *Extension:
		return GetDefinedType(object) == nil || c.FindType(path, "", name) == GetDefinedType(object) && !c.isTypeHidden(path, name)
	case *Function:
		return slices.Contains(c.FindFunctions(path, "", name), object)
	}
	return c.FindRelation(path, "", name) == object
}

// FormatName returns the quoted name of object, with its schema unless it is visible in path.
func (c *Catalog) FormatName(path SearchPath, object Object) string {
	header := object.GetHeader()
	if c.IsVisible(path, object) {
		return types.QuoteIdentifier(header.Name)
	}
	return types.QuoteIdentifier(c.GetSchemaName(header.Schema)) + "." + types.QuoteIdentifier(header.Name)
}

// SplitName returns the last two parts of a dotted name. schema is empty if there is only one.
func SplitName(names []string) (schema, name string) {
	switch len(names) {
	case 0:
		return "", ""
	case 1:
		return "", names[0]
	}
	return names[len(names)-2], names[len(names)-1]
}

// JoinName returns a name as error messages print it. schema may be empty.
func JoinName(schema, name string) string {
	if schema == "" {
		return name
	}
	return schema + "." + name
}
