package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
)

// replaceGroupedProjections replaces each projection among items, which are in the FROM clause of query, by its table with column
// aliases, if the query groups by its primary key. To PostgreSQL a projection is a subquery, whose key determines no other column.
func replaceGroupedProjections(query *ast.SelectStmt, bindings *catalog.Bindings, items ...*ast.Node) {
	isGrouped := func(projection *ast.RangeSubselect) bool {
		return slices.Contains(bindings.GroupedProjections, projection)
	}
	for _, item := range items {
		if !slices.ContainsFunc(listNodes[*ast.RangeSubselect](item), isGrouped) {
			continue
		}
		expandStars(query, bindings)
		join := item.GetJoinExpr()
		if exposesAllColumns(query, join.GetAlias()) {
			continue
		} else if join != nil {
			replaceGroupedProjections(query, bindings, join.Larg, join.Rarg)
		}
		projection := item.GetRangeSubselect()
		if !isGrouped(projection) {
			continue
		}
		relation := catalog.GetProjectedRelation(projection.Subquery.GetSelectStmt())
		relation.Alias = &ast.Alias{Aliasname: projection.Alias.Aliasname}
		for _, column := range bindings.Relations[relation].(*catalog.Table).GetVisibleColumns() {
			// The location keeps NATURAL JOIN from matching the later columns of two tables.
			name := fmt.Sprintf("unused_%d_%d", relation.Location, column.ID)
			if targets, index := findProjectedColumn(projection, column.Name); index >= len(projection.Alias.Colnames) {
				name = cmp.Or(targets[index].GetResTarget().Name, column.Name)
			} else if index >= 0 {
				name = projection.Alias.Colnames[index].GetString_().GetSval()
			}
			relation.Alias.Colnames = append(relation.Alias.Colnames, oliphant.MakeStrNode(name))
		}
		item.Node = &ast.Node_RangeVar{RangeVar: relation}
	}
}

// exposesAllColumns reports whether a further column in the join called alias, which may be nil, could change the result of query.
func exposesAllColumns(query *ast.SelectStmt, alias *ast.Alias) bool {
	return len(alias.GetColnames()) > 0 || slices.ContainsFunc(listNodes[*ast.ColumnRef](query), func(reference *ast.ColumnRef) bool {
		first := reference.Fields[0].GetString_().GetSval()
		return (len(reference.Fields) == 1 || getLastName(reference.Fields) == "") && first == alias.GetAliasname()
	})
}

// expandStars replaces the stars in the select lists, rows and VALUES lists of root by their columns.
func expandStars(root proto.Message, bindings *catalog.Bindings) {
	expandList := func(nodes []*ast.Node) (expanded []*ast.Node) {
		for _, node := range nodes {
			columns, isStar := bindings.Stars[cmp.Or(node.GetResTarget().GetVal(), node).GetColumnRef()]
			if !isStar {
				expanded = append(expanded, node)
			}
			for _, column := range columns {
				value := oliphant.MakeColumnRefNode(newNameNodes(column.Relation, column.Name), 0)
				if node.GetResTarget() != nil {
					value = oliphant.MakeResTargetNodeWithVal(value, 0)
				}
				expanded = append(expanded, value)
			}
		}
		return expanded
	}
	_ = visitTree(root, func(message proto.Message) error {
		switch message := message.(type) {
		case *ast.SelectStmt:
			message.TargetList = expandList(message.TargetList)
		case *ast.RowExpr:
			message.Args = expandList(message.Args)
		case *ast.List:
			message.Items = expandList(message.Items)
		}
		return nil
	})
}
