package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// newTypeHeader reserves the name of a type, with an OID for its array type.
func (c *change) newTypeHeader(names []*ast.Node) (catalog.Header, error) {
	schemaName, name := catalog.SplitName(parser.GetNames(names))
	schema, err := c.resolveCreationSchema(schemaName)
	if err != nil {
		return catalog.Header{}, err
	}
	return catalog.Header{OID: c.allocateOIDs(2), Schema: schema.OID, Name: name}, c.checkTypeName(schema.OID, name)
}

func (c *change) createEnum(statement *ast.CreateEnumStmt) error {
	header, err := c.newTypeHeader(statement.TypeName)
	if err != nil {
		return err
	}
	enum := &catalog.Enum{Header: header}
	for _, label := range parser.GetNames(statement.Vals) {
		if findMember(enum, label) >= 0 {
			return sqlerr.New(sqlerr.UniqueViolation, `enum label "%s" is specified more than once`, label)
		}
		if err := insertMember(enum, len(enum.Members), label); err != nil {
			return err
		}
	}
	return c.storeObject(enum)
}

func findMember(enum *catalog.Enum, label string) int {
	return slices.IndexFunc(enum.Members, func(member types.EnumMember) bool { return member.Label == label })
}

func checkLabel(label string) error {
	if len(label) > maxNameLength {
		return sqlerr.New(sqlerr.NameTooLong, `invalid enum label "%s"`, label).WithDetail("Labels must be %d bytes or less.", maxNameLength)
	}
	return nil
}

func insertMember(enum *catalog.Enum, position int, label string) error {
	var order int64
	switch members := enum.Members; {
	case len(members) == 0:
	case position == len(members):
		order = members[position-1].Order + catalog.EnumOrderGap
	case position == 0:
		order = members[0].Order - catalog.EnumOrderGap
	default:
		gap := members[position].Order - members[position-1].Order
		if order = members[position-1].Order + gap/2; gap < 2 {
			return sqlerr.New(sqlerr.ProgramLimitExceeded, `no more labels fit before "%s" in enum "%s"`, members[position].Label, enum.Name)
		}
	}
	enum.Members = slices.Insert(enum.Members, position, types.EnumMember{Label: label, Order: order})
	return checkLabel(label)
}

func (c *change) alterEnum(statement *ast.AlterEnumStmt) error {
	target, err := c.resolveEnum(&ast.TypeName{Names: statement.TypeName})
	if err == nil {
		err = c.access.CheckOwner(target)
	}
	if err != nil {
		return err
	}
	isRename, existing := parser.GetEnumChange(statement)
	position := len(target.Members)
	if existing != nil {
		if position = findMember(target, *existing); position < 0 {
			return sqlerr.New(sqlerr.InvalidParameterValue, `"%s" is not an existing enum label`, *existing)
		}
	}
	if findMember(target, statement.NewVal) >= 0 {
		err := sqlerr.New(sqlerr.DuplicateObject, `enum label "%s" already exists`, statement.NewVal)
		return c.skipIf(statement.SkipIfNewValExists, err, sqlerr.DuplicateObject)
	}
	if isRename {
		err = c.renameLabel(target, position, statement.NewVal)
	} else {
		if existing != nil && statement.NewValIsAfter {
			position++
		}
		err = updateObject(c, target.OID, func(enum *catalog.Enum) error { return insertMember(enum, position, statement.NewVal) })
	}
	if err != nil {
		return err
	}
	// A transaction that does not know the new member must not read a row that holds it.
	for _, user := range c.listTablesUsingEnum(target) {
		if err := c.invalidateTable(user.OID); err != nil {
			return err
		}
	}
	return nil
}

func (c *change) listTablesUsingEnum(enum *catalog.Enum) []*catalog.Table {
	// A domain has the OID and the element type of its base type.
	holdsEnum := func(typed *catalog.Typed) bool { return cmp.Or(typed.Type.Element, typed.Type).OID == enum.OID }
	return slices.DeleteFunc(catalog.List[*catalog.Table](c.schema), func(user *catalog.Table) bool {
		return !slices.ContainsFunc(catalog.ListTyped(user), holdsEnum) && !c.usesObject(user, enum)
	})
}

func (c *change) renameLabel(enum *catalog.Enum, position int, label string) error {
	if err := cmp.Or(checkLabel(label), c.checkLabelsNotStored(enum)); err != nil {
		return err
	}
	isAffected := func(definition catalog.Definition) bool {
		if definition.HasExactDependencies {
			return c.dependsOn(definition, enum)
		}
		_, bindings, err := bindText(c.host, c.schema, definition)
		return err == nil && slices.Contains(listDependencies(c.schema, bindings), enum.OID)
	}
	return c.renameInDefinitions(isAffected, func() error {
		return updateObject(c, enum.OID, func(enum *catalog.Enum) error {
			enum.Members[position].Label = label
			return nil
		})
	})
}

// checkLabelsNotStored fails if an index or a generated column may convert between enum and text, as formats up to 3 allow.
func (c *change) checkLabelsNotStored(enum *catalog.Enum) error {
	for _, user := range c.listTablesUsingEnum(enum) {
		var expressions []*catalog.Expression
		for _, index := range user.Indexes {
			expressions = append(expressions, index.ListExpressions()...)
		}
		for _, column := range user.Columns {
			if column.Generated != nil {
				expressions = append(expressions, column.Generated)
			}
		}
		for _, expression := range expressions {
			if _, err := c.compileExpression(expression, keyExpression, user, nil); err != nil {
				return sqlerr.NewUnsupported("renaming an enum label while %s stores the result of %s", c.describeObject(user), expression.Text).
					WithHint("Drop that index or generated column first.")
			}
		}
	}
	return nil
}
