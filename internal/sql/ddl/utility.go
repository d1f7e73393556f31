package ddl

import (
	"cmp"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
)

func (c *change) createSchema(statement *ast.CreateSchemaStmt) error {
	if len(statement.SchemaElts) > 0 {
		return sqlerr.NewUnsupported("CREATE SCHEMA with nested statements")
	}
	owner := c.access.Role
	if statement.Authrole != nil {
		var err error
		if owner, err = c.resolveNewOwner(statement.Authrole); err != nil {
			return err
		}
	}
	name := cmp.Or(statement.Schemaname, owner.Name)
	if err := cmp.Or(c.access.Check(c.schema.GetDatabase(), catalog.Create), c.checkSchemaName(name)); err != nil {
		return c.skipIf(statement.IfNotExists, err, sqlerr.DuplicateSchema)
	}
	return c.storeObject(&catalog.Schema{Header: catalog.Header{OID: c.allocateOIDs(1), Name: name, Owner: owner.OID}, Database: c.schema.GetDatabase().OID})
}

func (c *change) checkSchemaName(name string) error {
	switch {
	case strings.HasPrefix(name, "pg_"):
		return sqlerr.New(sqlerr.ReservedName, `unacceptable schema name "%s"`, name).WithDetail(`The prefix "pg_" is reserved for system schemas.`)
	case c.schema.FindSchema(name) != nil:
		return sqlerr.New(sqlerr.DuplicateSchema, `schema "%s" already exists`, name)
	}
	return nil
}

// vacuum only resolves names: compaction is automatic, and the host samples the tables of ANALYZE.
func (c *change) vacuum(statement *ast.VacuumStmt) error {
	for _, node := range statement.Rels {
		name := node.GetVacuumRelation().Relation
		relation, err := c.resolveRelation(name)
		if err != nil {
			return err
		}
		for _, column := range parser.GetNames(node.GetVacuumRelation().VaCols) {
			if findRelationColumn(relation, column) == nil {
				return newUndefinedColumnError(column, name.Relname)
			}
		}
	}
	return nil
}

func (c *change) setComment(statement *ast.CommentStmt) error {
	c.isAdditive = true
	if statement.Objtype == ast.ObjectType_OBJECT_EXTENSION && statement.Object.GetString_().GetSval() == "plpgsql" {
		c.sendNotice("the comment of extension plpgsql is not stored") // older dumps set one
		return nil
	}
	if statement.Objtype != ast.ObjectType_OBJECT_COLUMN && statement.Objtype != ast.ObjectType_OBJECT_TABCONSTRAINT {
		object, err := c.resolveAltered(statement.Objtype, nil, statement.Object)
		if err != nil {
			return err
		}
		return c.updateHeader(object, func(header *catalog.Header) { header.Comment = statement.Comment })
	}
	names := parser.GetNames(statement.Object.GetList().GetItems())
	if len(names) < 2 {
		return sqlerr.New(sqlerr.SyntaxError, "column name must be qualified")
	}
	relation, err := c.resolveAltered(ast.ObjectType_OBJECT_TABLE, newRangeVar(names[:len(names)-1]), nil)
	if err != nil {
		return err
	}
	if catalog.GetDefinedType(relation) == nil {
		return checkKind(relation, "table")
	}
	return updateObject(c, relation.GetHeader().OID, func(relation catalog.Object) error {
		comment, err := findPartComment(relation, statement.Objtype, names[len(names)-1])
		if err == nil {
			*comment = statement.Comment
		}
		return err
	})
}

// findPartComment returns the comment of a column or constraint of relation.
func findPartComment(relation catalog.Object, kind ast.ObjectType, name string) (*string, error) {
	if kind == ast.ObjectType_OBJECT_COLUMN {
		if column := findRelationColumn(relation, name); column != nil {
			return &column.Comment, nil
		}
		return nil, newUndefinedColumnError(name, relation.GetHeader().Name)
	}
	if owner, ok := relation.(*catalog.Table); ok {
		switch constraint := findConstraint(owner, name).(type) {
		case *catalog.Check:
			return &constraint.Comment, nil
		case *catalog.ForeignKey:
			return &constraint.Comment, nil
		case *catalog.Index:
			return &constraint.ConstraintComment, nil
		case *catalog.Column:
			return nil, sqlerr.NewUnsupported("a comment on a NOT NULL constraint")
		}
	}
	return nil, sqlerr.New(sqlerr.UndefinedObject, `constraint "%s" for table "%s" does not exist`, name, relation.GetHeader().Name)
}
