// Package copy runs COPY FROM STDIN and COPY TO STDOUT in the text, CSV and binary formats.
package copy

import (
	"io"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Host is the SQL engine, as seen by one COPY. The query methods are those of ddl.Host.
type Host interface {
	table.Host
	DescribeQuery(query *ast.Node) ([]types.Field, error)
	RunQuery(query *ast.Node, emit func(row []types.Value) error) error
}

// Description holds the contents of CopyInResponse or CopyOutResponse.
type Description struct {
	IsInput     bool
	IsBinary    bool
	ColumnCount int
	// IsQuery is set for the export of a table, or of a SELECT without data-modifying WITH queries.
	IsQuery bool
}

// plan is a validated statement.
type plan struct {
	options
	fields []types.Field
	schema *catalog.Catalog
	// table and positions, which has one entry per field, are unset if the statement has a query.
	table     *catalog.Table
	positions []int
}

// Describe validates statement. It reads no key.
func Describe(host Host, statement *ast.CopyStmt) (Description, error) {
	p, err := newPlan(host, statement)
	if err != nil {
		return Description{}, err
	}
	query := statement.Query.GetSelectStmt()
	isQuery := !statement.IsFrom && (statement.Query == nil || query != nil) &&
		!slices.ContainsFunc(query.GetWithClause().GetCtes(), func(node *ast.Node) bool { return node.GetCommonTableExpr().Ctequery.GetSelectStmt() == nil })
	return Description{IsInput: statement.IsFrom, IsBinary: p.format == binaryFormat, ColumnCount: len(p.fields), IsQuery: isQuery}, nil
}

// Execute runs statement and returns the number of rows. COPY FROM reads input up to io.EOF unless it
// fails; COPY TO calls output.Write once per CopyData message.
func Execute(host Host, statement *ast.CopyStmt, input io.Reader, output io.Writer) (int64, error) {
	p, err := newPlan(host, statement)
	switch {
	case err != nil:
		return 0, err
	case statement.IsFrom && input != nil:
		return p.loadRows(host, input)
	case !statement.IsFrom && output != nil:
		return p.unloadRows(host, statement.Query, output)
	}
	return 0, sqlerr.New(sqlerr.FeatureNotSupported, "cannot COPY to or from the client in this context")
}

func newPlan(host Host, statement *ast.CopyStmt) (p *plan, err error) {
	switch {
	case statement.IsProgram || statement.Filename != "":
		return nil, sqlerr.NewUnsupported("COPY with a server file or program").WithHint(`Use STDIN or STDOUT, as psql's \copy does.`)
	case statement.WhereClause != nil:
		return nil, sqlerr.NewUnsupported("COPY with WHERE")
	}
	p = &plan{}
	if statement.Query != nil {
		if p.fields, err = host.DescribeQuery(statement.Query); err == nil && p.fields == nil {
			err = sqlerr.New(sqlerr.FeatureNotSupported, "COPY query must have a RETURNING clause")
		}
	} else {
		err = p.resolveColumns(host, statement)
	}
	if err != nil {
		return nil, err
	}
	return p, p.parseOptions(statement)
}

func (p *plan) resolveColumns(host Host, statement *ast.CopyStmt) (err error) {
	if p.schema, err = host.LoadCatalog(); err != nil {
		return err
	}
	if p.table, err = p.schema.ResolveTable(host.GetSearchPath(), statement.Relation.Schemaname, statement.Relation.Relname); err != nil {
		return err
	}
	var columns []*catalog.Column
	if len(statement.Attlist) == 0 {
		columns = slices.DeleteFunc(slices.Clone(p.table.GetVisibleColumns()), func(column *catalog.Column) bool { return column.Generated != nil })
	}
	for _, name := range parser.GetNames(statement.Attlist) {
		column := p.table.FindColumn(name)
		switch {
		case column == nil:
			return sqlerr.New(sqlerr.UndefinedColumn, `column "%s" of relation "%s" does not exist`, name, p.table.Name)
		case column.Generated != nil:
			return sqlerr.New(sqlerr.InvalidColumnReference, `column "%s" is a generated column`, name).
				WithDetail("Generated columns cannot be used in COPY.")
		case slices.Contains(columns, column):
			return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, name)
		}
		columns = append(columns, column)
	}
	for _, column := range columns {
		p.fields = append(p.fields, types.Field{Name: column.Name, Type: column.Type})
		p.positions = append(p.positions, column.Position)
	}
	return nil
}
