package schemacheck

import (
	"cmp"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/types"
)

// createSubstitute creates something like the object that statement failed to create. That reveals its further
// problems, and keeps the statements that use it from failing only because it is absent.
func (c *checker) createSubstitute(statement *ast.Node) {
	switch node := statement.Node.(type) {
	case *ast.Node_CreateStmt:
		c.createTableByElement(node.CreateStmt)
	case *ast.Node_CreateTableAsStmt:
		node.CreateTableAsStmt.Objtype = ast.ObjectType_OBJECT_TABLE
		c.reportError(c.executeNode(statement))
	case *ast.Node_CreateDomainStmt:
		c.createSubstituteType(node.CreateDomainStmt.Domainname...)
	case *ast.Node_CreateRangeStmt:
		c.createSubstituteType(node.CreateRangeStmt.TypeName...)
	case *ast.Node_CompositeTypeStmt:
		name := node.CompositeTypeStmt.Typevar
		c.createSubstituteType(oliphant.MakeStrNode(cmp.Or(name.Schemaname, "public")), oliphant.MakeStrNode(name.Relname))
	}
}

func newTextType() *ast.TypeName {
	return &ast.TypeName{Names: []*ast.Node{oliphant.MakeStrNode("text")}, Typemod: types.NoModifier}
}

func (c *checker) createSubstituteType(names ...*ast.Node) {
	c.reportError(c.executeNode(&ast.Node{Node: &ast.Node_CreateDomainStmt{CreateDomainStmt: &ast.CreateDomainStmt{Domainname: names, TypeName: newTextType()}}}))
}

func (c *checker) createTableByElement(statement *ast.CreateStmt) {
	if c.executeNode(&ast.Node{Node: &ast.Node_CreateStmt{CreateStmt: &ast.CreateStmt{Relation: statement.Relation, Oncommit: statement.Oncommit}}}) != nil {
		return
	}
	add := func(kind ast.AlterTableType, element *ast.Node) error {
		command := &ast.Node{Node: &ast.Node_AlterTableCmd{AlterTableCmd: &ast.AlterTableCmd{Subtype: kind, Def: element}}}
		return c.executeNode(&ast.Node{Node: &ast.Node_AlterTableStmt{AlterTableStmt: &ast.AlterTableStmt{
			Relation: statement.Relation, Objtype: ast.ObjectType_OBJECT_TABLE, Cmds: []*ast.Node{command},
		}}})
	}
	for _, element := range statement.TableElts {
		if column := element.GetColumnDef(); column != nil {
			if err := add(ast.AlterTableType_AT_AddColumn, element); err != nil {
				c.reportError(err)
				column.TypeName, column.Constraints, column.CollClause = newTextType(), nil, nil
				c.reportError(add(ast.AlterTableType_AT_AddColumn, element))
			}
		}
	}
	for _, element := range statement.TableElts {
		if element.GetConstraint() != nil {
			c.reportError(add(ast.AlterTableType_AT_AddConstraint, element))
		}
	}
}
