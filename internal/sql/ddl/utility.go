package ddl

import (
	"cmp"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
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
	return c.store(&catalog.Schema{Header: catalog.Header{OID: c.allocateOIDs(1), Name: name, Owner: owner.OID}, Database: c.schema.GetDatabase().OID})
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

// lockTables accepts the modes that conflict only with schema changes and with the stronger modes. It does not delay a
// schema change, but makes this transaction depend on the tables.
func (c *change) lockTables(statement *ast.LockStmt) error {
	const accessShareMode, rowExclusiveMode = 1, 3
	if statement.Mode > rowExclusiveMode {
		return sqlerr.NewUnsupported("LOCK TABLE in a mode stronger than ROW EXCLUSIVE").WithHint("Every transaction is serializable. To exclude others, use pg_advisory_xact_lock.")
	}
	sufficient := catalog.Insert | catalog.Update | catalog.Delete | catalog.Truncate | catalog.Maintain
	if statement.Mode == accessShareMode {
		sufficient |= catalog.Select
	}
	for _, node := range statement.Relations {
		name := node.GetRangeVar()
		if pgcatalog.FindVisibleTable(c.schema, c.path, name.Schemaname, name.Relname) != nil && (statement.Mode == accessShareMode || c.access.IsSuperuser()) {
			continue
		}
		relation, err := c.resolveRelation(name)
		if err != nil {
			return err
		}
		if kind := relation.GetKind(); kind != "table" && kind != "view" {
			return sqlerr.New(sqlerr.WrongObjectType, `cannot lock relation "%s"`, name.Relname)
		}
		if err := c.checkLockPrivileges(c.access, relation, sufficient, map[*catalog.View]bool{}); err != nil {
			return err
		}
		c.host.GetTransaction().UseCatalog([]kv.ObjectID{relation.GetHeader().GetObjectID()})
	}
	return nil
}

// checkLockPrivileges requires one of sufficient from access on relation, and from the owner of a view on the tables and views that it reads.
func (c *change) checkLockPrivileges(access *catalog.Access, relation catalog.Object, sufficient catalog.Privileges, isVisited map[*catalog.View]bool) error {
	view, isView := relation.(*catalog.View)
	if err := access.Check(relation, sufficient); err != nil || !isView || isVisited[view] {
		return err
	}
	isVisited[view] = true
	definition := view.GetQuery()
	root, err := definition.ParseText()
	if err != nil {
		return err
	}
	return visitRelations(root, nil, func(node *ast.Node) error {
		name := node.GetRangeVar()
		switch source := c.schema.FindRelation(definition.GetSearchPath(), name.Schemaname, name.Relname); source.(type) {
		case *catalog.Table, *catalog.View:
			return c.checkLockPrivileges(c.schema.GetAccess(catalog.GetOwner(view)), source, sufficient, isVisited)
		}
		return nil
	})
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
