package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// editor changes a private copy of one table.
type editor struct {
	*change
	table *catalog.Table
	// isNew is set until a new table is stored. It has no rows, and its indexes have no IDs yet.
	isNew bool
	// reservedNames holds the explicit names of the constraints being added, which a chosen name avoids.
	reservedNames []string
}

// editTable runs modify on the table with oid, unless it is gone, and stores the result.
func (c *change) editTable(oid types.OID, modify func(e *editor) error) error {
	return updateObject(c, oid, func(table *catalog.Table) error {
		c.host.GetProgress().EditedTable = table
		return modify(&editor{change: c, table: table})
	})
}

func (c *change) newTable(relation *ast.RangeVar, options []*ast.Node, onCommit ast.OnCommitAction, accessMethod string) (*editor, error) {
	header, err := c.newRelationHeader(relation)
	switch {
	case err != nil:
		return nil, err
	case onCommit > ast.OnCommitAction_ONCOMMIT_NOOP && !c.schema.IsTemporary(header.Schema):
		return nil, sqlerr.New(sqlerr.InvalidTableDefinition, "ON COMMIT can only be used on temporary tables")
	case accessMethod != "" && accessMethod != "heap":
		return nil, sqlerr.NewUnsupported(`table access method "%s"`, accessMethod)
	}
	e := &editor{change: c, table: &catalog.Table{Header: header, NextColumnID: 1, IsUnlogged: relation.Relpersistence == "u"}, isNew: true}
	e.table.OnCommit = commitActions[onCommit]
	e.useRowID()
	return e, e.setOptions(options)
}

// useRowID gives the table a hidden key.
func (e *editor) useRowID() {
	e.table.Columns = append(e.table.Columns, &catalog.Column{ID: catalog.RowIDColumn, Typed: catalog.Typed{Type: types.UUID}})
	e.table.Primary = &catalog.Index{
		Header: catalog.Header{OID: e.allocateOIDs(1), Name: e.table.Name}, Keys: []*catalog.IndexKey{{Column: catalog.RowIDColumn}}, Unique: true,
	}
	e.table.Link()
}

func (c *change) createTable(statement *ast.CreateStmt) error {
	switch {
	case statement.Partspec != nil || statement.Partbound != nil:
		return sqlerr.NewUnsupported("declarative partitioning").WithHint("Every table is partitioned by its primary key automatically.")
	case len(statement.InhRelations) > 0:
		return sqlerr.NewUnsupported("table inheritance")
	case statement.OfTypename != nil:
		return sqlerr.NewUnsupported("CREATE TABLE OF")
	}
	e, err := c.newTable(statement.Relation, statement.Options, statement.Oncommit, statement.AccessMethod)
	if err != nil {
		return c.skipIf(statement.IfNotExists, err, sqlerr.DuplicateTable)
	}
	var constraints []declaredConstraint
	for _, element := range statement.TableElts {
		var declared []declaredConstraint
		switch element := element.Node.(type) {
		case *ast.Node_ColumnDef:
			_, declared, err = e.defineColumn(element.ColumnDef)
		case *ast.Node_Constraint:
			declared = []declaredConstraint{{Constraint: element.Constraint}}
		case *ast.Node_TableLikeClause:
			err = e.copyColumns(element.TableLikeClause)
		}
		if err != nil {
			return err
		}
		constraints = append(constraints, declared...)
	}
	if err := e.addConstraints(constraints); err != nil {
		return err
	}
	if err := e.allocateStorage(); err != nil {
		return err
	}
	return e.storeNewTable()
}

func (e *editor) storeNewTable() error {
	if err := e.storeObject(e.table); err != nil {
		return err
	}
	for _, foreignKey := range e.table.ForeignKeys {
		if err := e.invalidateTable(foreignKey.Parent); err != nil {
			return err
		}
	}
	return nil
}

// copyColumns implements LIKE.
func (e *editor) copyColumns(clause *ast.TableLikeClause) error {
	const includingDefaults = 1 << 3
	if clause.Options&^includingDefaults != 0 {
		return sqlerr.NewUnsupported("LIKE with an option other than INCLUDING DEFAULTS")
	}
	source, err := e.resolveTable(clause.Relation, catalog.Select)
	if err != nil {
		return err
	}
	for _, original := range source.GetVisibleColumns() {
		column, err := e.appendColumn(original.Name, original.Type)
		if err != nil {
			return err
		}
		column.NotNull, column.NotNullName = original.NotNull, original.NotNullName
		if clause.Options == includingDefaults && original.Identity == catalog.NoIdentity {
			column.Default, column.Sequence = original.Default, original.Sequence
		}
	}
	return nil
}

func (c *change) selectInto(query *ast.Node) error {
	into := query.GetSelectStmt().IntoClause
	query.GetSelectStmt().IntoClause = nil
	return c.createTableAs(&ast.CreateTableAsStmt{Query: query, Into: into, Objtype: ast.ObjectType_OBJECT_TABLE})
}

func (c *change) createTableAs(statement *ast.CreateTableAsStmt) error {
	into := statement.Into
	if statement.Objtype != ast.ObjectType_OBJECT_TABLE {
		return sqlerr.NewUnsupported("CREATE %s", GetKeyword(statement.Objtype))
	}
	fields, err := c.host.DescribeQuery(statement.Query)
	if err != nil {
		return err
	}
	fields = deriveColumns(fields, into.ColNames)
	if len(into.ColNames) > len(fields) {
		return sqlerr.New(sqlerr.SyntaxError, "too many column names were specified")
	}
	e, err := c.newTable(into.Rel, into.Options, into.OnCommit, into.AccessMethod)
	if err != nil {
		return c.skipIf(statement.IfNotExists, err, sqlerr.DuplicateTable)
	}
	for _, field := range fields {
		if _, err := e.appendColumn(field.Name, field.Type); err != nil {
			return err
		}
	}
	if err := e.allocateStorage(); err != nil {
		return err
	}
	if !into.SkipData {
		// The table is stored afterwards, so that its name cannot hide one in the query.
		if err := e.insertQueryRows(statement.Query); err != nil {
			return err
		}
	}
	return e.storeNewTable()
}

func (e *editor) insertQueryRows(query *ast.Node) error {
	writer, err := table.CompileRowWriter(e.host, e.schema, e.table)
	if err != nil {
		return err
	}
	var batch table.Batch
	batch.Start(e.host)
	values := make([]types.Value, len(e.table.Columns))
	e.result.Command = "SELECT"
	err = e.host.RunQuery(query, func(row []types.Value) error {
		copy(values, row)
		e.result.RowCount++
		// As in PostgreSQL, a value that has a domain is not checked again. An outer join can have made it NULL.
		return e.host.RunWithoutDomainChecks(func() error { return batch.Insert(writer, values) })
	})
	if err != nil {
		return err
	}
	return batch.Finish()
}

// deriveColumns returns the columns that a table or view takes from the fields of a query, the first ones renamed to names.
func deriveColumns(fields []types.Field, names []*ast.Node) []types.Field {
	fields = slices.Clone(fields)
	for index := range fields {
		if index < len(names) {
			fields[index].Name = names[index].GetString_().GetSval()
		}
		if fields[index].Type.Is(types.Unknown) {
			fields[index].Type = types.Text
		}
	}
	return fields
}
