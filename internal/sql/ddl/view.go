package ddl

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/kv/row"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func (c *change) createView(statement *ast.ViewStmt) error {
	if statement.WithCheckOption > ast.ViewCheckOption_NO_CHECK_OPTION || len(statement.Options) > 0 {
		return sqlerr.NewUnsupported("a view with options")
	}
	fields, err := c.describeQuery(statement.Query, c.path, statement.Aliases)
	if err != nil {
		return err
	}
	if len(statement.Aliases) > len(fields) {
		return sqlerr.New(sqlerr.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	view := &catalog.View{}
	if view.Columns, err = newViewColumns(fields); err != nil {
		return err
	}
	if view.Query, err = c.defineQuery(statement.Query); err != nil {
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
	return c.store(view)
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

func (c *change) defineQuery(query *ast.Node) (stored catalog.Expression, err error) {
	err = visitTree(query, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.ColumnRef:
			// A schema would stop matching if the relation were renamed or projected.
			message.Fields = message.Fields[max(len(message.Fields)-2, 0):]
		case *ast.InsertStmt, *ast.UpdateStmt, *ast.DeleteStmt, *ast.MergeStmt, *ast.IntoClause:
			return sqlerr.New(sqlerr.FeatureNotSupported, "views must not contain data-modifying statements")
		}
		return nil
	})
	if err != nil {
		return stored, err
	}
	names := c.newBinder()
	if err := names.bindNames(query); err != nil {
		return stored, err
	}
	if err := c.host.PinLiterals(query, catalog.StoredSearchPath); err != nil {
		return stored, sqlerr.NewUnsupported("storing this query").WithDetail("%v", err).WithHint("Give each relation a distinct alias.")
	}
	stored.Dependencies = names.dependencies
	stored.Text, err = catalog.DeparseStatement(query)
	return stored, err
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
	for position, column := range view.Columns {
		if position >= len(old.Columns) {
			if err := c.hideNewColumn(old, column.Name); err != nil {
				return err
			}
		} else if before := old.Columns[position]; before.Name != column.Name {
			return sqlerr.New(sqlerr.InvalidTableDefinition, `cannot change name of view column "%s" to "%s"`, before.Name, column.Name)
		} else if before.Type.String() != column.Type.String() {
			return sqlerr.New(sqlerr.InvalidTableDefinition, `cannot change data type of view column "%s" from %s to %s`, column.Name, before.Type, column.Type)
		}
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

var errFound = errors.New("found")

// mayReadColumn reports whether a column called name can affect the meaning of node.
func mayReadColumn(node *ast.Node, name string) bool {
	names := []string{name, ""} // The empty name is a star.
	return visitTree(node, func(message proto.Message) error {
		var isFound bool
		switch message := message.(type) {
		case *ast.ColumnRef:
			isFound = slices.Contains(names, getLastName(message.Fields))
		case *ast.JoinExpr:
			isFound = message.IsNatural || slices.Contains(parser.GetNames(message.UsingClause), name)
		case *ast.RangeVar:
			isFound = len(message.Alias.GetColnames()) > 0
		case *ast.RangeFunction:
			isFound = len(message.Alias.GetColnames()) > 0
		case *ast.A_Indirection:
			isFound = slices.ContainsFunc(message.Indirection, func(step *ast.Node) bool {
				return step.GetAStar() != nil || step.GetString_().GetSval() == name
			})
		}
		if isFound {
			return errFound
		}
		return nil
	}) != nil
}

// projectRelation replaces relation throughout query by a projection, where it is not in one already.
func (c *change) projectRelation(query *ast.Node, relation catalog.Object) error {
	return visitRelations(query, nil, func(node *ast.Node) error {
		name := node.GetRangeVar()
		if !c.isRelation(name, relation) || name.Alias.GetAliasname() == catalog.ProjectionAlias {
			return nil
		}
		var targets []*ast.Node
		for _, field := range catalog.GetDefinedType(relation).Fields {
			targets = append(targets, oliphant.MakeResTargetNodeWithVal(newColumnNode(field.Name), 0))
		}
		alias := cmp.Or(name.Alias, &ast.Alias{Aliasname: name.Relname})
		name.Alias = &ast.Alias{Aliasname: catalog.ProjectionAlias}
		subquery := catalog.NewSelect(targets, &ast.Node{Node: node.Node})
		node.Node = &ast.Node_RangeSubselect{RangeSubselect: &ast.RangeSubselect{Subquery: subquery, Alias: alias}}
		return nil
	})
}

// visitViewsOf calls visit with the parsed query of each view that relation's column called name can affect.
func (c *change) visitViewsOf(relation catalog.Object, name string, visit func(view *catalog.View, query *ast.Node) error) error {
	for _, view := range catalog.List[*catalog.View](c.schema) {
		if !dependsOn(&view.Query, relation.GetHeader().OID) && !c.callsFunctionOfRowType(view, relation) {
			continue
		}
		query, err := parser.ParseOne(view.Query.Text)
		if err == nil && mayReadColumn(query, name) {
			err = visit(view, query)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// callsFunctionOfRowType reports whether view calls a function whose result contains the row type of relation.
func (c *change) callsFunctionOfRowType(view *catalog.View, relation catalog.Object) bool {
	return slices.ContainsFunc(view.Query.Dependencies, func(oid types.OID) bool {
		function, ok := c.schema.GetObject(oid).(*catalog.Function)
		return ok && (c.isDefinedBy(function.Result.Type, relation.GetHeader().OID) || slices.ContainsFunc(function.Arguments, func(argument *catalog.Argument) bool {
			return !argument.IsInput() && c.isDefinedBy(argument.Type, relation.GetHeader().OID)
		}))
	})
}

// usesRowType reports whether view has values of relation's row type that no projection covers: those of a
// function or of a cast.
func (c *change) usesRowType(view *catalog.View, query *ast.Node, relation catalog.Object) bool {
	return c.callsFunctionOfRowType(view, relation) || visitTree(query, func(message proto.Message) error {
		if name, ok := message.(*ast.TypeName); ok {
			if named, err := c.schema.ResolveType(catalog.StoredSearchPath, name); err == nil && c.isDefinedBy(named, relation.GetHeader().OID) {
				return errFound
			}
		}
		return nil
	}) != nil
}

// projectInView is projectRelation for a view that is to keep its meaning when a column is added or renamed.
func (c *change) projectInView(view *catalog.View, query *ast.Node, relation catalog.Object) error {
	if c.usesRowType(view, query, relation) {
		return sqlerr.NewUnsupported(`adding or renaming a column of "%s" while view "%s" uses its row type`, relation.GetHeader().Name, view.Name).
			WithHint("Drop the view first, or list its columns in place of *.")
	}
	return c.projectRelation(query, relation)
}

func (c *change) storeViewQuery(oid types.OID, query *ast.Node) error {
	return updateObject(c, oid, func(view *catalog.View) (err error) {
		view.Query.Text, err = catalog.DeparseStatement(query)
		return err
	})
}

// hideNewColumn keeps a column that relation is about to gain out of its views.
func (c *change) hideNewColumn(relation catalog.Object, name string) error {
	return c.visitViewsOf(relation, name, func(view *catalog.View, query *ast.Node) error {
		if err := c.projectInView(view, query, relation); err != nil {
			return err
		}
		return c.storeViewQuery(view.OID, query)
	})
}

// hideRenamedColumn lets the views of relation keep using oldName, before the column is renamed.
func (c *change) hideRenamedColumn(relation catalog.Object, oldName, newName string) error {
	if err := c.hideNewColumn(relation, newName); err != nil {
		return err
	}
	return c.visitViewsOf(relation, oldName, func(view *catalog.View, query *ast.Node) error {
		if err := c.projectInView(view, query, relation); err != nil {
			return err
		}
		c.visitProjections(query, relation, func(subquery *ast.SelectStmt) {
			for _, node := range subquery.TargetList {
				if target := node.GetResTarget(); getLastName(target.Val.GetColumnRef().GetFields()) == oldName {
					target.Name, target.Val = cmp.Or(target.Name, oldName), newColumnNode(newName)
				}
			}
		})
		return c.storeViewQuery(view.OID, query)
	})
}

// visitProjections calls visit for each projection of relation in query.
func (c *change) visitProjections(query *ast.Node, relation catalog.Object, visit func(subquery *ast.SelectStmt)) {
	_ = visitTree(query, func(message proto.Message) error {
		if subquery, ok := message.(*ast.SelectStmt); ok {
			if name := catalog.GetProjectedRelation(subquery); name != nil && c.isRelation(name, relation) {
				visit(subquery)
			}
		}
		return nil
	})
}

func (c *change) isRelation(name *ast.RangeVar, relation catalog.Object) bool {
	found := c.schema.FindRelation(catalog.StoredSearchPath, name.Schemaname, name.Relname)
	return found != nil && found.GetHeader().OID == relation.GetHeader().OID
}

// removeProjectedColumn removes the column called name from the projections of relation in query.
func (c *change) removeProjectedColumn(query *ast.Node, relation catalog.Object, name string) {
	c.visitProjections(query, relation, func(subquery *ast.SelectStmt) {
		subquery.TargetList = slices.DeleteFunc(subquery.TargetList, func(node *ast.Node) bool {
			return getLastName(node.GetResTarget().Val.GetColumnRef().GetFields()) == name
		})
	})
}

// hideDroppedColumn removes a column that no view reads from the projections of owner.
func (c *change) hideDroppedColumn(owner *catalog.Table, column *catalog.Column) error {
	return c.visitViewsOf(owner, column.Name, func(view *catalog.View, query *ast.Node) error {
		c.removeProjectedColumn(query, owner, column.Name)
		return c.storeViewQuery(view.OID, query)
	})
}

// listViewsReading returns the views whose query fails or loses a column without column.
func (c *change) listViewsReading(owner *catalog.Table, column *catalog.Column) (views []*catalog.View, err error) {
	err = c.visitViewsOf(owner, column.Name, func(view *catalog.View, query *ast.Node) error {
		if err := c.projectRelation(query, owner); err != nil {
			return err
		}
		c.removeProjectedColumn(query, owner, column.Name)
		if fields, err := c.host.DescribeQuery(query, catalog.StoredSearchPath); err != nil || len(fields) != len(view.Columns) ||
			dependsOnPositions(query) || c.usesRowType(view, query, owner) {
			views = append(views, view)
		}
		return nil
	})
	return views, err
}

// dependsOnPositions reports whether query can change its meaning, and stay valid, when a column disappears.
func dependsOnPositions(query *ast.Node) bool {
	return visitTree(query, func(message proto.Message) error {
		join, _ := message.(*ast.JoinExpr)
		subquery, _ := message.(*ast.RangeSubselect)
		if join.GetIsNatural() || len(subquery.GetAlias().GetColnames()) > 0 {
			return errFound
		}
		return nil
	}) != nil
}
