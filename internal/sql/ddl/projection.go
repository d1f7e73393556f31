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

// This file keeps the meaning of views and SQL-standard bodies when the columns of a relation change. See catalog.ProjectionAlias.

var errFound = errors.New("found")

// mayReadColumn reports whether a column called name can affect the meaning of node.
func mayReadColumn(node *ast.Node, name string) bool {
	names := []string{name, ""} // The empty name is a star.
	for _, join := range listNodes[*ast.JoinExpr](node) {
		if join.Alias != nil {
			names = append(names, join.Alias.Aliasname) // The whole row of a join keeps its columns.
		}
	}
	return visitTree(node, func(message proto.Message) error {
		var isFound bool
		switch message := message.(type) {
		case *ast.ColumnRef:
			isFound = slices.Contains(names, getLastName(message.Fields))
		case *ast.JoinExpr:
			isFound = message.IsNatural || len(message.Alias.GetColnames()) > 0 || slices.Contains(parser.GetNames(message.UsingClause), name)
		case *ast.RangeVar:
			isFound = len(message.Alias.GetColnames()) > 0
		case *ast.RangeFunction:
			isFound = len(message.Alias.GetColnames()) > 0
		case *ast.ResTarget:
			isFound = message.Name == name
		case *ast.InsertStmt, *ast.MergeStmt:
			isFound = true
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

// storedQuery is a view or an SQL-standard body whose syntax tree is being adapted to a change of relation.
type storedQuery struct {
	*change
	user       catalog.Object
	definition catalog.Definition
	root       *ast.Node
	relation   catalog.Object
}

// findQuery returns the query of a view or the standard body of a routine. Otherwise the result has no Expression.
func findQuery(object catalog.Object) catalog.Definition {
	switch object := object.(type) {
	case *catalog.View:
		return object.GetQuery()
	case *catalog.Function:
		return object.GetStandardBody()
	}
	return catalog.Definition{}
}

// visitQueriesOf calls visit for each stored query that relation's column called name can affect.
func (c *change) visitQueriesOf(relation catalog.Object, name string, visit func(q *storedQuery) error) error {
	for _, user := range catalog.List[catalog.Object](c.schema) {
		q := storedQuery{change: c, user: user, definition: findQuery(user), relation: relation}
		if q.definition.Expression == nil || !c.usesObject(user, relation) && !q.callsFunctionOfRowType() {
			continue
		}
		var err error
		if q.root, err = q.definition.ParseText(); err == nil && mayReadColumn(q.root, name) {
			err = visit(&q)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *storedQuery) isRelation(name *ast.RangeVar) bool {
	found := q.schema.FindRelation(q.definition.GetSearchPath(), name.GetSchemaname(), name.GetRelname())
	return found != nil && found.GetHeader().OID == q.relation.GetHeader().OID
}

// projectRelation replaces the relation throughout the query by a projection, where it is not in one already, and returns all of
// its projections.
func (q *storedQuery) projectRelation() []*ast.RangeSubselect {
	_ = visitRelations(q.root, nil, func(node *ast.Node) error {
		name := node.GetRangeVar()
		if !q.isRelation(name) || name.Alias.GetAliasname() == catalog.ProjectionAlias {
			return nil
		}
		var targets []*ast.Node
		for _, field := range catalog.GetDefinedType(q.relation).Fields {
			targets = append(targets, oliphant.MakeResTargetNodeWithVal(newColumnNode(field.Name), 0))
		}
		alias := cmp.Or(name.Alias, &ast.Alias{Aliasname: name.Relname})
		name.Alias = &ast.Alias{Aliasname: catalog.ProjectionAlias}
		subquery := catalog.NewSelect(targets, &ast.Node{Node: node.Node})
		node.Node = &ast.Node_RangeSubselect{RangeSubselect: &ast.RangeSubselect{Subquery: subquery, Alias: alias}}
		return nil
	})
	return q.listProjections()
}

func (q *storedQuery) listProjections() []*ast.RangeSubselect {
	return slices.DeleteFunc(listNodes[*ast.RangeSubselect](q.root), func(item *ast.RangeSubselect) bool {
		return !q.isRelation(catalog.GetProjectedRelation(item.Subquery.GetSelectStmt()))
	})
}

// unqualifyProjectedColumns gives the projections in root, as PostgreSQL prints them after a restore, their stored form.
func unqualifyProjectedColumns(root *ast.Node) {
	for _, item := range listNodes[*ast.RangeSubselect](root) {
		subquery := item.Subquery.GetSelectStmt()
		if catalog.GetProjectedRelation(subquery) == nil {
			continue
		}
		for _, target := range subquery.TargetList {
			if reference := target.GetResTarget().GetVal().GetColumnRef(); len(reference.GetFields()) == 2 && getLastName(reference.Fields[:1]) == catalog.ProjectionAlias {
				reference.Fields = reference.Fields[1:]
			}
		}
	}
}

// findProjectedColumn returns the select list of projection, and the index of the relation's column called name in it, or -1.
func findProjectedColumn(projection *ast.RangeSubselect, name string) (targets []*ast.Node, index int) {
	targets = projection.Subquery.GetSelectStmt().TargetList
	return targets, slices.IndexFunc(targets, func(node *ast.Node) bool {
		return getLastName(node.GetResTarget().Val.GetColumnRef().GetFields()) == name
	})
}

// callsFunctionOfRowType reports whether the query calls another function whose result contains the row type of the relation.
func (q *storedQuery) callsFunctionOfRowType() bool {
	return slices.ContainsFunc(q.definition.Dependencies, func(oid types.OID) bool {
		function, ok := q.schema.GetObject(oid).(*catalog.Function)
		return ok && oid != q.user.GetHeader().OID && q.returnsRowType(function)
	})
}

func (q *storedQuery) returnsRowType(function *catalog.Function) bool {
	oid := q.relation.GetHeader().OID
	return q.isDefinedBy(function.Result.Type, oid) ||
		slices.ContainsFunc(function.Arguments, func(argument *catalog.Argument) bool { return !argument.IsInput() && q.isDefinedBy(argument.Type, oid) })
}

// usesRowType reports whether the query has values of the relation's row type that no projection covers: those of a
// function or of a cast.
func (q *storedQuery) usesRowType() bool {
	return q.callsFunctionOfRowType() || slices.ContainsFunc(listNodes[*ast.TypeName](q.root), func(name *ast.TypeName) bool {
		named, err := q.schema.ResolveType(q.definition.GetSearchPath(), name)
		return err == nil && q.isDefinedBy(named, q.relation.GetHeader().OID)
	})
}

// usesColumn reports whether the query reads or assigns the relation's column called name. One that does not compile may.
func (q *storedQuery) usesColumn(name string) bool {
	bindings, err := q.host.BindDefinition(q.schema, q.definition, q.root)
	return err != nil || bindings.Columns[catalog.ColumnUse{Table: q.relation.GetHeader().OID, Name: name}]
}

// storeQuery stores the modified syntax tree.
func (q *storedQuery) storeQuery() error {
	text, err := q.definition.DeparseTree(q.root)
	if err != nil || text == q.definition.Text {
		return err
	}
	return updateObject(q.change, q.user.GetHeader().OID, func(user catalog.Object) error {
		findQuery(user).Text = text
		return nil
	})
}

// checkRowTypeUnused refuses to add or rename a column that a view could reach without a projection.
func (q *storedQuery) checkRowTypeUnused() error {
	if q.definition.Kind != catalog.QueryDefinition || !q.usesRowType() {
		return nil
	}
	return sqlerr.NewUnsupported(`adding or renaming a column of "%s" while view "%s" uses its row type`, q.relation.GetHeader().Name, q.user.GetHeader().Name).
		WithHint("Drop the view first, or list its columns in place of *.")
}

// hideNewColumn keeps a column that relation is about to gain out of the stored queries.
func (c *change) hideNewColumn(relation catalog.Object, name string) error {
	return c.hideColumnName(relation, "", name)
}

// hideColumnName keeps name, which the column oldName of relation is about to get, out of the stored queries. oldName is empty if
// the column is new.
func (c *change) hideColumnName(relation catalog.Object, oldName, name string) error {
	isAdded := oldName == ""
	return c.visitQueriesOf(relation, name, func(q *storedQuery) error {
		if err := q.checkRowTypeUnused(); err != nil {
			return err
		}
		if err := q.recordLaterColumns(); err != nil {
			return err
		}
		isNamed := slices.ContainsFunc(listNodes[*ast.ColumnRef](q.root), func(reference *ast.ColumnRef) bool {
			return len(reference.Fields) == 1 && getLastName(reference.Fields) == name
		})
		// A routine that returns the rows of the relation needs the stars of its result to include the column.
		function := q.definition.Function
		keepsTables := function != nil && q.returnsRowType(function) && !isNamed
		if keepsTables && (!isAdded || !q.hasInputStar()) {
			return nil
		}
		if !keepsTables {
			q.projectRelation()
		}
		if isAdded {
			q.expandInputStars(keepsTables)
		}
		return q.storeQuery()
	})
}

// recordLaterColumns keeps a body from depending on the columns that the relation gains from here on.
func (q *storedQuery) recordLaterColumns() error {
	owner, isTable := q.relation.(*catalog.Table)
	if function := q.definition.Function; !isTable || function == nil || function.FirstLaterColumns[owner.OID] != 0 {
		return nil
	}
	return updateObject(q.change, q.user.GetHeader().OID, func(function *catalog.Function) error {
		if function.FirstLaterColumns == nil {
			function.FirstLaterColumns = map[types.OID]row.ColumnID{}
		}
		function.FirstLaterColumns[owner.OID] = owner.NextColumnID
		return nil
	})
}

// isLaterColumn reports whether the query is a body that is older than column, which belongs to the relation.
func (q *storedQuery) isLaterColumn(column *catalog.Column) bool {
	if q.definition.Function == nil {
		return false
	}
	firstID, exists := q.definition.Function.FirstLaterColumns[q.relation.GetHeader().OID]
	return exists && column.ID >= firstID
}

// hideRenamedColumn lets the stored queries keep using oldName, before the column is renamed.
func (c *change) hideRenamedColumn(relation catalog.Object, oldName, newName string) error {
	if err := c.hideColumnName(relation, oldName, newName); err != nil {
		return err
	}
	return c.visitQueriesOf(relation, oldName, func(q *storedQuery) error {
		if err := q.checkRowTypeUnused(); err != nil {
			return err
		}
		isOldName := func(reference *ast.ColumnRef) bool { return getLastName(reference.Fields) == oldName }
		if q.callsFunctionOfRowType() && slices.ContainsFunc(listNodes[*ast.ColumnRef](q.root), isOldName) {
			q.expandInputStars(false) // A star over the function would pass on the new name.
		}
		bindings, err := q.host.BindDefinition(q.schema, q.definition, q.root)
		projections := q.projectRelation()
		if err == nil { // Otherwise every use of the query reports the error.
			q.renameFieldSelections(bindings, oldName, newName)
			q.renameUnprojectedReferences(bindings, oldName, newName)
			q.renameAssignedColumns(bindings, oldName, newName)
		}
		for _, projection := range projections {
			if targets, index := findProjectedColumn(projection, oldName); index >= 0 {
				target := targets[index].GetResTarget()
				target.Name, target.Val = cmp.Or(target.Name, oldName), newColumnNode(newName)
			}
		}
		return q.storeQuery()
	})
}

// renameUnprojectedReferences adapts the references to the column oldName in the target of a data change or in a function in FROM.
func (q *storedQuery) renameUnprojectedReferences(bindings *catalog.Bindings, oldName, newName string) {
	renamed := catalog.ColumnUse{Table: q.relation.GetHeader().OID, Name: oldName}
	isRenamed := func(reference *ast.ColumnRef) bool {
		return bindings.References[reference].RelationName != "" && bindings.References[reference].Origin == renamed
	}
	keepOutputNames(bindings, isRenamed)
	for reference, resolution := range bindings.References {
		if isRenamed(reference) {
			reference.Fields = newNameNodes(resolution.RelationName, newName)
		}
	}
}

// renameAssignedColumns adapts the column lists, SET clauses and conflict targets of the data changes of the relation.
func (q *storedQuery) renameAssignedColumns(bindings *catalog.Bindings, oldName, newName string) {
	rename := func(target *ast.RangeVar, nodes ...*ast.Node) {
		if changed := bindings.Relations[target]; changed == nil || changed.GetHeader().OID != q.relation.GetHeader().OID {
			return
		}
		for _, node := range nodes {
			if node.GetResTarget().GetName() == oldName {
				node.GetResTarget().Name = newName
			} else if node.GetIndexElem().GetName() == oldName {
				node.GetIndexElem().Name = newName
			}
		}
	}
	for _, insert := range listNodes[*ast.InsertStmt](q.root) {
		rename(insert.Relation, slices.Concat(insert.Cols, insert.OnConflictClause.GetTargetList(), insert.OnConflictClause.GetInfer().GetIndexElems())...)
	}
	for _, update := range listNodes[*ast.UpdateStmt](q.root) {
		rename(update.Relation, update.TargetList...)
	}
	for _, merge := range listNodes[*ast.MergeStmt](q.root) {
		for _, action := range merge.MergeWhenClauses {
			rename(merge.Relation, action.GetMergeWhenClause().GetTargetList()...)
		}
	}
}

// renameFieldSelections adapts each (row).oldName, because a whole row has the current columns of the relation.
func (q *storedQuery) renameFieldSelections(bindings *catalog.Bindings, oldName, newName string) {
	renamed := catalog.ColumnUse{Table: q.relation.GetHeader().OID, Name: oldName}
	isRenamed := func(field *ast.String) bool { return bindings.Fields[field] == renamed }
	keepOutputNames(bindings, isRenamed)
	for _, selection := range listNodes[*ast.A_Indirection](q.root) {
		// PostgreSQL would look up the field of a bare row among the names of the projection.
		if selection.Arg.GetColumnRef() != nil && isRenamed(selection.Indirection[0].GetString_()) {
			selection.Arg = newCoalesceNode(selection.Arg)
		}
	}
	for field := range bindings.Fields {
		if isRenamed(field) {
			field.Sval = newName
		}
	}
}

// keepOutputNames gives an explicit name to each entry of a select list that contains a node for which isChanged holds.
func keepOutputNames[T proto.Message](bindings *catalog.Bindings, isChanged func(T) bool) {
	for target, name := range bindings.OutputNames {
		if slices.ContainsFunc(listNodes[T](target), isChanged) {
			target.Name = name
		}
	}
}

// hideDroppedColumn removes a column that no stored query uses from the projections and the alias lists of owner.
func (c *change) hideDroppedColumn(owner *catalog.Table, column *catalog.Column) error {
	return c.visitQueriesOf(owner, column.Name, func(q *storedQuery) error {
		q.removeJoinAliases(column.Name)
		if slices.ContainsFunc(listNodes[*ast.RangeVar](q.root), func(name *ast.RangeVar) bool { return len(name.Alias.GetColnames()) > 0 }) {
			q.projectRelation()
		}
		for _, projection := range q.listProjections() {
			targets, index := findProjectedColumn(projection, column.Name)
			if index < 0 {
				continue
			}
			projection.Subquery.GetSelectStmt().TargetList = slices.Delete(targets, index, index+1)
			if index < len(projection.Alias.GetColnames()) {
				projection.Alias.Colnames = slices.Delete(projection.Alias.Colnames, index, index+1)
			}
		}
		return q.storeQuery()
	})
}

// removeJoinAliases removes the names that the alias lists of joins give to the relation's column called name.
func (q *storedQuery) removeJoinAliases(name string) {
	bindings, err := q.host.BindDefinition(q.schema, q.definition, q.root)
	if err != nil {
		return // Such a query prevents the drop, unless it is older than the column.
	}
	dropped := catalog.ColumnUse{Table: q.relation.GetHeader().OID, Name: name}
	for _, alias := range listNodes[*ast.Alias](q.root) {
		alias.Colnames = slices.DeleteFunc(alias.Colnames, func(node *ast.Node) bool { return bindings.JoinAliases[node] == dropped })
	}
}

// listQueriesUsing returns the views and the routines whose stored query depends on column.
func (c *change) listQueriesUsing(owner *catalog.Table, column *catalog.Column) (users []catalog.Object, err error) {
	err = c.visitQueriesOf(owner, column.Name, func(q *storedQuery) error {
		if !q.isLaterColumn(column) && q.usesColumn(column.Name) {
			users = append(users, q.user)
		}
		return nil
	})
	return users, err
}
