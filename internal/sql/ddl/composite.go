package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

func (c *change) createComposite(statement *ast.CompositeTypeStmt) error {
	header, err := c.newRelationHeader(statement.Typevar)
	if sqlerr.GetCode(err) == sqlerr.DuplicateTable {
		return cmp.Or(c.checkTypeName(header.Schema, header.Name), err)
	}
	composite := &catalog.Composite{Header: header, NextColumnID: 1}
	for index := 0; err == nil && index < len(statement.Coldeflist); index++ {
		err = c.addAttribute(composite, statement.Coldeflist[index].GetColumnDef())
	}
	if err != nil {
		return err
	}
	return c.storeObject(composite)
}

func (c *change) addAttribute(composite *catalog.Composite, definition *ast.ColumnDef) error {
	switch {
	case composite.FindColumn(definition.Colname) != nil:
		return newDuplicateColumnError(definition.Colname, composite.Name)
	case composite.NextColumnID > maxColumnCount:
		return sqlerr.New(sqlerr.TooManyColumns, "types can have at most %d attributes", maxColumnCount)
	}
	column := &catalog.Column{ID: composite.NextColumnID, Name: definition.Colname}
	composite.Columns, composite.NextColumnID = append(composite.Columns, column), column.ID+1
	return c.setAttributeType(column, definition)
}

func (c *change) setAttributeType(column *catalog.Column, definition *ast.ColumnDef) (err error) {
	if column.Type, err = c.resolveType(definition.TypeName); err != nil {
		return err
	} else if column.Type, err = applyCollation(column.Type, definition.CollClause); err != nil {
		return err
	}
	return checkColumnType(column.Name, column.Type)
}

// alterAttributes runs modify on a copy of composite. No stored text may use the type, because nothing adapts it.
func (c *change) alterAttributes(composite *catalog.Composite, modify func(*catalog.Composite) error) error {
	c.isAdditive = false
	sources := []catalog.Object{composite}
	for _, function := range catalog.List[*catalog.Function](c.schema) {
		if c.usesObject(function, composite) {
			sources = append(sources, function)
		}
	}
	for _, user := range catalog.List[catalog.Object](c.schema) {
		function, isFunction := user.(*catalog.Function)
		if isFunction && function.StandardBody != nil && slices.Contains(sources, user) ||
			slices.ContainsFunc(sources, func(source catalog.Object) bool { return len(c.listExpressionsUsing(user, source)) > 0 }) {
			return sqlerr.NewUnsupported("changing the attributes of %s while the definition of %s uses it", c.describeObject(composite), c.describeObject(user))
		}
	}
	return updateObject(c, composite.OID, modify)
}

// alterComposite runs ALTER TYPE ... ADD, DROP and ALTER ATTRIBUTE.
func (c *change) alterComposite(composite *catalog.Composite, commands []*ast.Node) error {
	return c.alterAttributes(composite, func(composite *catalog.Composite) (err error) {
		for index := 0; err == nil && index < len(commands); index++ {
			command := commands[index].GetAlterTableCmd()
			switch column := composite.FindColumn(command.Name); {
			case command.Subtype == ast.AlterTableType_AT_AddColumn:
				err = c.addAttribute(composite, command.Def.GetColumnDef())
			case column == nil:
				err = c.skipMissing(command.MissingOk, newUndefinedColumnError(command.Name, composite.Name))
			case command.Subtype == ast.AlterTableType_AT_DropColumn:
				removeAttribute(composite, command.Name)
			default:
				err = c.setAttributeType(column, command.Def.GetColumnDef())
			}
		}
		return err
	})
}

func removeAttribute(composite *catalog.Composite, name string) {
	composite.Columns = slices.DeleteFunc(composite.Columns, func(column *catalog.Column) bool { return column.Name == name })
}

func (c *change) renameAttribute(composite *catalog.Composite, oldName, newName string) error {
	return c.alterAttributes(composite, func(composite *catalog.Composite) error {
		composite.FindColumn(oldName).Name = newName
		return nil
	})
}

// listDependentAttributes returns the attributes of composite whose type target defines.
func (d *dropper) listDependentAttributes(composite *catalog.Composite, target catalog.Object) (dependents []dependent) {
	for _, column := range composite.Columns {
		if !d.isDefinedBy(column.Type, target.GetHeader().OID) {
			continue
		}
		dependents = append(dependents, dependent{"column " + column.Name + " of " + d.describeObject(composite), composite.OID, func() error {
			if d.targets[composite.OID] || d.targets[composite.Schema] {
				return d.dropObject(composite.OID)
			}
			return d.alterAttributes(composite, func(current *catalog.Composite) error {
				removeAttribute(current, column.Name)
				return nil
			})
		}})
	}
	return dependents
}
