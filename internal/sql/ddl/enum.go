package ddl

import (
	"cmp"
	"slices"
	"strings"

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
	return c.store(enum)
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
	existing := cmp.Or(statement.OldVal, statement.NewValNeighbor)
	position := findMember(target, existing)
	if existing != "" && position < 0 {
		return sqlerr.New(sqlerr.InvalidParameterValue, `"%s" is not an existing enum label`, existing)
	}
	if findMember(target, statement.NewVal) >= 0 {
		err := sqlerr.New(sqlerr.DuplicateObject, `enum label "%s" already exists`, statement.NewVal)
		return c.skipIf(statement.SkipIfNewValExists, err, sqlerr.DuplicateObject)
	}
	err = updateObject(c, target.OID, func(enum *catalog.Enum) error {
		switch {
		case statement.OldVal != "":
			enum.Members[position].Label = statement.NewVal
			return cmp.Or(checkLabel(statement.NewVal), c.checkLabelUnused(enum, statement.OldVal))
		case existing == "":
			position = len(enum.Members)
		case statement.NewValIsAfter:
			position++
		}
		return insertMember(enum, position, statement.NewVal)
	})
	if err != nil {
		return err
	}
	// A transaction that does not know the new member must not read a row that holds it.
	for _, user := range catalog.List[*catalog.Table](c.schema) {
		if c.usesObject(user, target.OID) {
			if err := c.invalidateTable(user.OID); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkLabelUnused refuses to rename a label that a stored expression may spell out.
func (c *change) checkLabelUnused(enum *catalog.Enum, label string) error {
	for _, object := range catalog.List[catalog.Object](c.schema) {
		_, isView := object.(*catalog.View)
		for _, expression := range listExpressions(object) {
			if strings.Contains(expression.Text, strings.ReplaceAll(label, "'", "''")) && (isView || c.usesObject(object, enum.OID)) {
				return sqlerr.NewUnsupported("renaming an enum label that an expression of %s mentions", c.describeObject(object))
			}
		}
	}
	return nil
}
