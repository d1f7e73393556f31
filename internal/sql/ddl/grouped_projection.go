package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// replaceGroupedProjections replaces each projection in item, which is in the FROM clause of query, by its relation with column
// aliases, if the query groups by its primary key or uses its whole row. To PostgreSQL a projection is a subquery, whose key
// determines no other column, and whose row lacks the later ones.
// If it changes item, it returns the names of all its columns, and those among them that it has added.
func replaceGroupedProjections(query *ast.SelectStmt, bindings *catalog.Bindings, item *ast.Node) (names, addedNames []string) {
	if !slices.ContainsFunc(listNodes[*ast.RangeSubselect](item), bindings.NeedsRelation) {
		return nil, nil
	}
	expandStars(query, bindings)
	join, projection := item.GetJoinExpr(), item.GetRangeSubselect()
	switch {
	case exposesAllColumns(query, bindings, join), join != nil && selectsFromJoinRow(query, bindings, join):
		return nil, nil
	case join != nil:
		replaceJoinRows(query, bindings, join)
		return replaceProjectionsOfJoin(query, bindings, join)
	case !bindings.NeedsRelation(projection) || hasListStar(query, bindings, projection.Alias.Aliasname):
		return nil, nil
	}
	relation := catalog.GetProjectedRelation(projection.Subquery.GetSelectStmt())
	rowType := catalog.GetDefinedType(bindings.Relations[relation])
	if rowType == nil {
		return nil, nil
	}
	for position, column := range rowType.Fields {
		// The location keeps NATURAL JOIN from matching the later columns of two tables.
		name := fmt.Sprintf("unused_%d_%d", relation.Location, position+1)
		switch targets, index := findProjectedColumn(projection, column.Name); {
		case index >= len(projection.Alias.Colnames):
			name = cmp.Or(targets[index].GetResTarget().Name, column.Name)
		case index >= 0:
			name = projection.Alias.Colnames[index].GetString_().GetSval()
		default:
			addedNames = append(addedNames, name)
		}
		names = append(names, name)
	}
	relation.Alias = &ast.Alias{Aliasname: projection.Alias.Aliasname, Colnames: newNameNodes(names...)}
	item.Node = &ast.Node_RangeVar{RangeVar: relation}
	return names, addedNames
}

// replaceProjectionsOfJoin is replaceGroupedProjections for a join, whose column aliases must skip the added columns.
func replaceProjectionsOfJoin(query *ast.SelectStmt, bindings *catalog.Bindings, syntax *ast.JoinExpr) (names, addedNames []string) {
	join := bindings.Joins[syntax]
	if changed, added := replaceGroupedProjections(query, bindings, syntax.Larg); changed != nil {
		join.Left, addedNames = changed, added
	}
	if changed, added := replaceGroupedProjections(query, bindings, syntax.Rarg); changed != nil {
		join.Right, addedNames = changed, append(addedNames, added...)
	}
	isMerged := func(name string) bool { return slices.Contains(join.Merged, name) }
	names = slices.Concat(join.Merged, slices.DeleteFunc(slices.Concat(join.Left, join.Right), isMerged))
	if aliases := syntax.Alias.GetColnames(); len(aliases) > 0 {
		for index, name := range names {
			if len(aliases) > 0 && !slices.Contains(addedNames, name) {
				names[index], aliases = aliases[0].GetString_().GetSval(), aliases[1:]
			}
		}
		syntax.Alias.Colnames = newNameNodes(names...)
	}
	return names, addedNames
}

// exposesAllColumns reports whether a further column in join, which may be nil, could change the result of query, even after replaceJoinRows.
func exposesAllColumns(query *ast.SelectStmt, bindings *catalog.Bindings, join *ast.JoinExpr) bool {
	return slices.ContainsFunc(listNodes[*ast.ColumnRef](query), func(reference *ast.ColumnRef) bool {
		first := reference.Fields[0].GetString_().GetSval()
		row := bindings.JoinRows[reference]
		return (len(reference.Fields) == 1 || getLastName(reference.Fields) == "") && first == join.GetAlias().GetAliasname() &&
			(join == nil || row.Join != join || !slices.Equal(listDistinctNames(query, bindings, row), row.ColumnNames) && exposesAllColumns(query, bindings, nil))
	})
}

// hasListStar reports whether query has a relationName.* that expandStars has kept because of repeated column names.
func hasListStar(query *ast.SelectStmt, bindings *catalog.Bindings, relationName string) bool {
	return slices.ContainsFunc(listNodes[*ast.ColumnRef](query), func(reference *ast.ColumnRef) bool {
		_, isWholeRow := bindings.References[reference]
		return !isWholeRow && slices.Equal(parser.GetNames(reference.Fields), []string{relationName, ""})
	})
}

// selectsFromJoinRow reports whether query has (j).* or (j).name for join. PostgreSQL does not know the fields of the row that
// replaceJoinRows would write.
func selectsFromJoinRow(query *ast.SelectStmt, bindings *catalog.Bindings, join *ast.JoinExpr) bool {
	return slices.ContainsFunc(listNodes[*ast.A_Indirection](query), func(selection *ast.A_Indirection) bool {
		return bindings.JoinRows[selection.Arg.GetColumnRef()].Join == join
	})
}

// listDistinctNames returns row.ColumnNames with a new name for each repeated one, which no column reference can use.
// No new name occurs in query or among the columns of a join.
func listDistinctNames(query *ast.SelectStmt, bindings *catalog.Bindings, row catalog.JoinRow) []string {
	usedNames := map[string]bool{}
	for _, name := range listNodes[*ast.String](query) {
		usedNames[name.Sval] = true
	}
	for _, join := range bindings.Joins {
		for _, name := range slices.Concat(join.Left, join.Right) {
			usedNames[name] = true
		}
	}
	names := slices.Clone(row.ColumnNames)
	for index, name := range row.ColumnNames {
		if slices.Contains(row.ColumnNames[:index], name) || slices.Contains(row.ColumnNames[index+1:], name) {
			for number := 1; names[index] == name || usedNames[names[index]]; number++ {
				names[index] = fmt.Sprintf("repeated_%d", number)
			}
			usedNames[names[index]] = true
		}
	}
	return names
}

// replaceJoinRows replaces each whole row of join in query by a row of the present columns.
func replaceJoinRows(query *ast.SelectStmt, bindings *catalog.Bindings, join *ast.JoinExpr) {
	keepOutputNames(bindings, func(reference *ast.ColumnRef) bool { return bindings.JoinRows[reference].Join == join })
	var names []string
	for _, node := range listNodes[*ast.Node](query) {
		row := bindings.JoinRows[node.GetColumnRef()]
		if row.Join != join {
			continue
		} else if names == nil {
			names = listDistinctNames(query, bindings, row)
		}
		relation, alias := types.QuoteIdentifier(join.Alias.Aliasname), "whole_row"
		for slices.Contains(row.ColumnNames, alias) || alias == join.Alias.Aliasname {
			alias += "_"
		}
		var columns []string
		for index, name := range names {
			columns = append(columns, relation+"."+types.QuoteIdentifier(name))
			if name != row.ColumnNames[index] {
				columns[index] += " AS " + types.QuoteIdentifier(row.ColumnNames[index])
				join.Alias.Colnames = newNameNodes(names...)
			}
		}
		text := fmt.Sprintf("(SELECT %[1]s FROM (SELECT %s) %[1]s)", alias, strings.Join(columns, ", "))
		if row.IsNullable {
			text = fmt.Sprintf("CASE WHEN %s.* IS DISTINCT FROM NULL THEN %s END", relation, text)
		}
		if value, err := parser.ParseExpression(text); err == nil {
			node.Node = value.Node
		}
	}
}

// expandStars replaces the stars in the select lists, rows and VALUES lists of root by their columns.
func expandStars(root proto.Message, bindings *catalog.Bindings) {
	expandItem := func(node *ast.Node) (expanded []*ast.Node) {
		columns, isStar := bindings.Stars[cmp.Or(node.GetResTarget().GetVal(), node).GetColumnRef()]
		if !isStar {
			return []*ast.Node{node}
		}
		for _, column := range columns {
			value := oliphant.MakeColumnRefNode(newNameNodes(column.Relation, column.Name), 0)
			if node.GetResTarget() != nil {
				value = oliphant.MakeResTargetNodeWithVal(value, 0)
			}
			expanded = append(expanded, value)
		}
		return expanded
	}
	_ = visitTree(root, func(message proto.Message) error {
		expandListItems(message, expandItem)
		return nil
	})
}

// expandListItems replaces each item by the result of expandItem, if message has a select list, or is a row or a VALUES list.
func expandListItems(message proto.Message, expandItem func(node *ast.Node) []*ast.Node) {
	expandList := func(nodes []*ast.Node) (expanded []*ast.Node) {
		for _, node := range nodes {
			expanded = append(expanded, expandItem(node)...)
		}
		return expanded
	}
	switch message := message.(type) {
	case *ast.SelectStmt:
		message.TargetList = expandList(message.TargetList)
	case *ast.RowExpr:
		message.Args = expandList(message.Args)
	case *ast.List:
		message.Items = expandList(message.Items)
	case *ast.MergeWhenClause:
		message.Values = expandList(message.Values)
	}
}
