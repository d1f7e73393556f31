package ddl

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// getRenamedKind returns the kind of object that follows ALTER in statement.
func getRenamedKind(statement *ast.RenameStmt) ast.ObjectType {
	switch statement.RenameType {
	case ast.ObjectType_OBJECT_COLUMN, ast.ObjectType_OBJECT_ATTRIBUTE:
		return statement.RelationType
	case ast.ObjectType_OBJECT_TABCONSTRAINT:
		return ast.ObjectType_OBJECT_TABLE
	}
	return statement.RenameType
}

func (c *change) rename(statement *ast.RenameStmt) error {
	c.allowsPendingChecks = true
	if statement.RenameType == ast.ObjectType_OBJECT_ROLE {
		return c.renameRole(statement.Subname, statement.Newname)
	}
	if statement.RenameType == ast.ObjectType_OBJECT_DATABASE {
		return sqlerr.NewUnsupported("ALTER DATABASE ... RENAME")
	}
	if statement.RenameType == ast.ObjectType_OBJECT_SCHEMA {
		statement.Object = oliphant.MakeStrNode(statement.Subname)
	}
	if statement.RenameType == ast.ObjectType_OBJECT_TRIGGER || statement.RenameType == ast.ObjectType_OBJECT_POLICY || statement.RenameType == ast.ObjectType_OBJECT_RULE {
		return sqlerr.NewUnsupported("object type %s", GetKeyword(statement.RenameType))
	}
	object, err := c.resolveAltered(getRenamedKind(statement), statement.Relation, statement.Object)
	if err != nil {
		return c.skipMissing(statement.MissingOk, err)
	}
	switch statement.RenameType {
	case ast.ObjectType_OBJECT_COLUMN, ast.ObjectType_OBJECT_ATTRIBUTE:
		return c.renameColumn(object, statement.Subname, statement.Newname)
	case ast.ObjectType_OBJECT_TABCONSTRAINT:
		if err := checkKind(object, "table"); err != nil {
			return err
		}
		index, isIndex := c.schema.FindRelation(nil, c.schema.GetSchemaName(object.GetHeader().Schema), statement.Subname).(*catalog.Index)
		return c.renameInDefinitions(func(definition catalog.Definition) bool { return isIndex && c.dependsOn(definition, index) }, func() error {
			return c.editTable(object.GetHeader().OID, func(e *editor) error { return e.renameConstraint(statement.Subname, statement.Newname) })
		})
	}
	if err := c.access.Check(c.schema.GetObject(cmp.Or(object.GetHeader().Schema, c.schema.GetDatabase().OID)), catalog.Create); err != nil {
		return err
	}
	return c.moveObject(object, object.GetHeader().Schema, statement.Newname)
}

func (c *change) setSchema(statement *ast.AlterObjectSchemaStmt) error {
	c.allowsPendingChecks = true
	object, err := c.resolveAltered(statement.ObjectType, statement.Relation, statement.Object)
	if err != nil {
		return c.skipMissing(statement.MissingOk, err)
	}
	header := object.GetHeader()
	schema, err := c.resolveCreationSchema(statement.Newschema)
	if err != nil || schema.OID == header.Schema {
		return err
	}
	if schema.Session != nil || c.schema.IsTemporary(header.Schema) {
		return sqlerr.New(sqlerr.FeatureNotSupported, "cannot move objects into or out of temporary schemas")
	}
	switch object := object.(type) {
	case *catalog.Index:
		return sqlerr.New(sqlerr.WrongObjectType, `cannot change schema of index "%s"`, object.Name)
	case *catalog.Sequence:
		if object.OwnerTable != 0 {
			return sqlerr.New(sqlerr.FeatureNotSupported, "cannot move an owned sequence into another schema")
		}
	case *catalog.Table:
		for _, index := range object.ListDeclaredIndexes() {
			if err := c.checkRelationName(schema.OID, index.Name); err != nil {
				return err
			}
		}
		for _, sequence := range c.listOwnedSequences(object.OID, 0) {
			if err := c.moveObject(sequence, schema.OID, sequence.Name); err != nil {
				return err
			}
		}
	}
	return c.moveObject(object, schema.OID, header.Name)
}

// moveObject gives object a new schema and name, also in the stored definitions that mention it.
func (c *change) moveObject(object catalog.Object, schema types.OID, name string) error {
	if err := c.checkNewName(object, schema, name); err != nil {
		return err
	}
	oid := object.GetHeader().OID
	moved := slices.DeleteFunc(catalog.List[catalog.Object](c.schema), func(other catalog.Object) bool {
		index, isIndex := other.(*catalog.Index)
		return other.GetHeader().OID != oid && other.GetHeader().Schema != oid && (!isIndex || index.Table.OID != oid)
	})
	isAffected := func(definition catalog.Definition) bool {
		return slices.ContainsFunc(moved, func(target catalog.Object) bool { return c.dependsOn(definition, target) })
	}
	return c.renameInDefinitions(isAffected, func() error {
		if renamed, isSchema := object.(*catalog.Schema); isSchema {
			if err := c.renameInCreationPaths(renamed.Name, name); err != nil {
				return err
			}
		}
		return c.updateHeader(object, func(header *catalog.Header) { header.Schema, header.Name = schema, name })
	})
}

// renameInCreationPaths replaces the schema oldName in the search path of each routine that has HasCreationPath set.
func (c *change) renameInCreationPaths(oldName, newName string) error {
	for _, function := range catalog.List[*catalog.Function](c.schema) {
		if index := slices.Index(function.SearchPath, oldName); function.HasCreationPath && index >= 0 {
			if err := updateObject(c, function.OID, func(stored *catalog.Function) error {
				stored.SearchPath[index] = newName
				return nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *change) checkNewName(object catalog.Object, schema types.OID, name string) error {
	switch object := object.(type) {
	case *catalog.Schema:
		return c.checkSchemaName(name)
	case *catalog.Publication:
		return c.checkPublicationName(name)
	case *catalog.Subscription:
		return sqlerr.NewUnsupported("ALTER SUBSCRIPTION ... RENAME")
	case *catalog.Extension:
		return sqlerr.NewUnsupported("ALTER EXTENSION")
	case *catalog.Enum, *catalog.Domain:
		return c.checkTypeName(schema, name)
	case *catalog.Function:
		if catalog.FindOverload(c.schema.FindFunctions(nil, c.schema.GetSchemaName(schema), name), object.GetInputTypes()) != nil {
			return sqlerr.New(sqlerr.DuplicateFunction, `function %s already exists in schema "%s"`,
				formatSignature(name, object.GetInputTypes()), c.schema.GetSchemaName(schema))
		}
		return nil
	case *catalog.Index:
		if err := c.checkRelationName(schema, name); err != nil || object.ConstraintOID == 0 {
			return err
		}
		_, err := (&editor{change: c, table: object.Table}).nameConstraint(name, nil, "")
		return err
	}
	return cmp.Or(c.checkRelationName(schema, name), c.checkTypeName(schema, name))
}

// findRelationColumn returns the column called name of a table, view or composite type, or nil.
func findRelationColumn(relation catalog.Object, name string) *catalog.Column {
	switch relation := relation.(type) {
	case *catalog.Table:
		return relation.FindColumn(name)
	case *catalog.Composite:
		return relation.FindColumn(name)
	case *catalog.View:
		if position := relation.RowType.FindField(name); position >= 0 {
			return relation.Columns[position]
		}
	}
	return nil
}

func (c *change) renameColumn(relation catalog.Object, oldName, newName string) error {
	switch header := relation.GetHeader(); {
	case findRelationColumn(relation, oldName) == nil:
		return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" does not exist`, oldName)
	case findRelationColumn(relation, newName) != nil:
		return newDuplicateColumnError(newName, header.Name)
	}
	if composite, isComposite := relation.(*catalog.Composite); isComposite {
		return c.renameAttribute(composite, oldName, newName)
	}
	if err := cmp.Or(checkColumnName(newName), c.hideRenamedColumn(relation, oldName, newName)); err != nil {
		return err
	}
	if err := c.renameFieldInExpressions(catalog.ColumnUse{Table: relation.GetHeader().OID, Name: oldName}, newName); err != nil {
		return err
	}
	renameReferences := func(node *ast.Node) error {
		return visitTree(node, func(message proto.Message) error {
			if reference, ok := message.(*ast.ColumnRef); ok && getLastName(reference.Fields) == oldName {
				reference.Fields = newNameNodes(newName)
			}
			return nil
		})
	}
	return updateObject(c, relation.GetHeader().OID, func(relation catalog.Object) error {
		findRelationColumn(relation, oldName).Name = newName
		if owner, ok := relation.(*catalog.Table); ok {
			for _, expression := range owner.ListExpressions() {
				if err := rewriteExpression(expression, renameReferences); err != nil {
					return err
				}
			}
			return c.renameInTriggerConditions(owner, oldName, newName)
		}
		return nil
	})
}

// renameFieldInExpressions adapts each (row).name in the scalar definitions to the rename of a column, which must follow at once.
func (c *change) renameFieldInExpressions(renamed catalog.ColumnUse, newName string) error {
	before := c.schema
	for _, user := range catalog.List[catalog.Object](before) {
		for index, definition := range catalog.ListDefinitions(user) {
			if definition.Kind != catalog.ScalarDefinition || len(definition.Dependencies) == 0 || !strings.Contains(definition.Text, "."+types.QuoteIdentifier(renamed.Name)) {
				continue
			}
			root, bindings, err := bindText(c.host, before, definition)
			if err != nil || !slices.Contains(slices.Collect(maps.Values(bindings.Fields)), renamed) {
				continue
			}
			for field, use := range bindings.Fields {
				if use == renamed {
					field.Sval = newName
				}
			}
			if err := updateObject(c, user.GetHeader().OID, func(user catalog.Object) (err error) {
				catalog.ListDefinitions(user)[index].Text, err = definition.DeparseTree(root)
				return err
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *editor) renameConstraint(oldName, newName string) error {
	constraint, err := e.resolveConstraint(oldName)
	if err != nil {
		return err
	}
	if _, isIndex := constraint.(*catalog.Index); isIndex && e.isRelationNameUsed(newName) {
		return newDuplicateRelationError(newName)
	}
	if _, err := e.nameConstraint(newName, nil, ""); err != nil {
		return err
	}
	switch constraint := constraint.(type) {
	case *catalog.Check:
		constraint.Name = newName
	case *catalog.ForeignKey:
		constraint.Name = newName
	case *catalog.Index:
		constraint.Name = newName
	case *catalog.Column:
		constraint.NotNullName = newName
	}
	return nil
}
