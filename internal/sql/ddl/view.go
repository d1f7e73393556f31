package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *change) createView(statement *ast.ViewStmt) error {
	if statement.WithCheckOption > ast.ViewCheckOption_NO_CHECK_OPTION || len(statement.Options) > 0 {
		return sqlerr.NewUnsupported("a view with options")
	}
	query, bindings, err := c.defineQuery(statement.Query)
	if err != nil {
		return err
	}
	fields := deriveColumns(bindings.Outputs, statement.Aliases)
	if len(statement.Aliases) > len(fields) {
		return sqlerr.New(sqlerr.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	view := &catalog.View{Query: *query}
	if view.Columns, err = newViewColumns(fields); err != nil {
		return err
	}
	if slices.ContainsFunc(view.Query.Dependencies, func(oid types.OID) bool { return c.schema.IsTemporary(c.schema.GetObject(oid).GetHeader().Schema) }) {
		statement.View.Relpersistence = "t"
	}
	view.Header, err = c.newRelationHeader(statement.View)
	if statement.Replace && sqlerr.GetCode(err) == sqlerr.DuplicateTable {
		err = c.prepareReplacement(view, c.schema.FindRelation(nil, c.schema.GetSchemaName(view.Schema), view.Name))
	}
	if err != nil {
		return err
	}
	return c.storeObject(view)
}

func newViewColumns(fields []types.Field) ([]*catalog.Column, error) {
	var columns []*catalog.Column
	for position, field := range fields {
		if slices.ContainsFunc(columns, func(column *catalog.Column) bool { return column.Name == field.Name }) {
			return nil, sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, field.Name)
		}
		if err := checkColumnType(field.Name, field.Type); err != nil {
			return nil, err
		}
		columns = append(columns, &catalog.Column{ID: row.ColumnID(position + 1), Name: field.Name, Typed: catalog.Typed{Type: field.Type}})
	}
	return columns, nil
}

func (c *change) defineQuery(query *ast.Node) (*catalog.Expression, *catalog.Bindings, error) {
	if err := visitTree(query, func(message proto.Message) error {
		switch message.(type) {
		case *ast.InsertStmt, *ast.UpdateStmt, *ast.DeleteStmt, *ast.MergeStmt, *ast.IntoClause:
			return sqlerr.New(sqlerr.FeatureNotSupported, "views must not contain data-modifying statements")
		}
		return nil
	}); err != nil {
		return nil, nil, err
	}
	return c.defineText(catalog.Definition{Kind: catalog.QueryDefinition}, query)
}

// prepareReplacement checks that view can replace existing, and gives it that identity.
func (c *change) prepareReplacement(view *catalog.View, existing catalog.Object) error {
	if err := cmp.Or(checkKind(existing, "view"), c.access.CheckOwner(existing)); err != nil {
		return err
	}
	old := existing.(*catalog.View)
	if len(view.Columns) < len(old.Columns) {
		return sqlerr.New(sqlerr.InvalidTableDefinition, "cannot drop columns from view")
	}
	if c.reachesObject(&view.Query, old.OID) {
		return sqlerr.New(sqlerr.InvalidObjectDefinition, `infinite recursion detected in rules for relation "%s"`, old.Name)
	}
	view.Header = old.Header
	if hasOnlyOldTypes(old, view) {
		view.Query, view.Columns = old.Query, old.Columns
		return nil
	}
	if err := c.keepOldBinding(old, view); err != nil {
		return err
	}
	for position, column := range view.Columns {
		if position >= len(old.Columns) {
			if err := c.hideNewColumn(old, column.Name); err != nil {
				return err
			}
		} else if before := old.Columns[position]; before.Name != column.Name {
			return sqlerr.New(sqlerr.InvalidTableDefinition, `cannot change name of view column "%s" to "%s"`, before.Name, column.Name)
		} else if old.Query.BindingVersion == 0 && hasDroppedDomain(before, column) {
			column.Type = before.Type
		} else if !haveSameColumnType(before, column) {
			return sqlerr.New(sqlerr.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`, column.Name, before.Type, column.Type)
		} else if from, to := before.Type.Collation.GetDefinition().Name, column.Type.Collation.GetDefinition().Name; from != to {
			return sqlerr.New(sqlerr.InvalidTableDefinition, `cannot change collation of view column "%s" from "%s" to "%s"`, column.Name, from, to)
		}
	}
	return nil
}

// hasOnlyOldTypes reports whether old differs from replacement only in column types, because an earlier release has bound the same
// query. A migration that runs again then keeps old.
func hasOnlyOldTypes(old, replacement *catalog.View) bool {
	hasSameName := func(a, b *catalog.Column) bool { return a.Name == b.Name }
	return old.Query.BindingVersion == 0 && !old.Query.IsUncertain && old.Query.Text == replacement.Query.Text &&
		slices.EqualFunc(old.Columns, replacement.Columns, hasSameName) && !slices.EqualFunc(old.Columns, replacement.Columns, haveSameColumnType)
}

func haveSameColumnType(a, b *catalog.Column) bool {
	return a.Type.GetDeclaredOID() == b.Type.GetDeclaredOID() && a.Type.Modifier == b.Type.Modifier
}

// hasDroppedDomain reports whether old has the base type of the domain of column, as releases up to 0.5.0 gave a computed column.
func hasDroppedDomain(old, column *catalog.Column) bool {
	return column.Type.HasDomain() && !old.Type.HasDomain() && old.Type.Is(column.Type) &&
		old.Type.Modifier == column.Type.Modifier && old.Type.Collation == column.Type.Collation
}

// keepOldBinding gives replacement the binding rules of releases up to 0.5.0 if old has them, and only they preserve its column types.
func (c *change) keepOldBinding(old, replacement *catalog.View) error {
	if old.Query.BindingVersion != 0 || slices.EqualFunc(old.Columns, replacement.Columns[:len(old.Columns)], haveSameColumnType) {
		return nil
	}
	query := replacement.Query
	query.BindingVersion = 0
	query.Dependencies = slices.Compact(slices.Sorted(slices.Values(slices.Concat(query.Dependencies, old.Query.Dependencies)))) // The old rules can select other overloads.
	_, bindings, err := bindText(c.host, c.schema, catalog.Definition{Expression: &query, Kind: catalog.QueryDefinition})
	if isTemporaryFailure(err) {
		return err
	} else if err != nil || len(bindings.Outputs) != len(replacement.Columns) {
		return nil //nolint:nilerr // The caller compares the types of the current rules.
	}
	fields := deriveColumns(bindings.Outputs, nil)
	for position, column := range replacement.Columns {
		fields[position].Name = column.Name
	}
	columns, err := newViewColumns(fields)
	if err == nil && slices.EqualFunc(old.Columns, columns[:len(old.Columns)], func(before, column *catalog.Column) bool {
		return haveSameColumnType(before, column) || hasDroppedDomain(before, column)
	}) {
		query.Dependencies = listDependencies(c.schema, bindings)
		replacement.Query, replacement.Columns = query, columns
	}
	return nil
}

// reachesObject reports whether query names the object with oid, directly or through views.
func (c *change) reachesObject(query *catalog.Expression, oid types.OID) bool {
	pending := slices.Clone(query.Dependencies)
	for next := 0; next < len(pending); next++ {
		if view, ok := c.schema.GetObject(pending[next]).(*catalog.View); ok && !slices.Contains(pending[:next], view.OID) {
			pending = append(pending, view.Query.Dependencies...)
		}
	}
	return slices.Contains(pending, oid)
}
