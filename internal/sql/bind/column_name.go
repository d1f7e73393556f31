package bind

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
)

// getColumnName returns the name that PostgreSQL gives to an entry of a select list without an alias.
// isStrong is false for a name that an enclosing cast or CASE replaces.
func getColumnName(node *ast.Node) (name string, isStrong bool) {
	switch node := node.GetNode().(type) {
	case *ast.Node_MergeSupportFunc:
		return "merge_action", true
	case *ast.Node_ColumnRef:
		return getLastName(node.ColumnRef.Fields), true
	case *ast.Node_AIndirection:
		if name = getLastName(node.AIndirection.Indirection); name != "" {
			return name, true
		}
		return getColumnName(node.AIndirection.Arg)
	case *ast.Node_FuncCall:
		return getLastName(node.FuncCall.Funcname), true
	case *ast.Node_AExpr:
		if node.AExpr.Kind == ast.A_Expr_Kind_AEXPR_NULLIF {
			return "nullif", true
		}
	case *ast.Node_TypeCast:
		if name, isStrong = getColumnName(node.TypeCast.Arg); isStrong {
			return name, true
		}
		return getLastName(node.TypeCast.TypeName.Names), false
	case *ast.Node_CollateClause:
		return getColumnName(node.CollateClause.Arg)
	case *ast.Node_CaseExpr:
		if name, isStrong = getColumnName(node.CaseExpr.Defresult); isStrong {
			return name, true
		}
		return "case", false
	case *ast.Node_SubLink:
		return getSubqueryName(node.SubLink)
	case *ast.Node_AArrayExpr:
		return "array", true
	case *ast.Node_RowExpr:
		return "row", true
	case *ast.Node_CoalesceExpr:
		return "coalesce", true
	case *ast.Node_MinMaxExpr:
		return strings.ToLower(strings.TrimPrefix(node.MinMaxExpr.Op.String(), "IS_")), true
	case *ast.Node_SqlvalueFunction:
		return getValueFunctionName(node.SqlvalueFunction), true
	}
	return "?column?", false
}

func getSubqueryName(link *ast.SubLink) (name string, isStrong bool) {
	switch link.SubLinkType {
	case ast.SubLinkType_EXISTS_SUBLINK:
		return "exists", true
	case ast.SubLinkType_ARRAY_SUBLINK:
		return "array", true
	case ast.SubLinkType_EXPR_SUBLINK:
		statement := link.Subselect.GetSelectStmt()
		for statement.GetLarg() != nil {
			statement = statement.Larg
		}
		if len(statement.GetTargetList()) == 0 {
			return "column1", true
		}
		return getTargetName(statement.TargetList[0].GetResTarget()), true
	}
	return "?column?", false
}

func getTargetName(target *ast.ResTarget) string {
	if target.Name != "" {
		return target.Name
	}
	if name, _ := getColumnName(target.Val); name != "" {
		return name
	}
	return "?column?"
}

// getLastName returns the last String node of nodes, or "".
func getLastName(nodes []*ast.Node) string {
	for _, node := range slices.Backward(nodes) {
		if name := node.GetString_(); name != nil {
			return name.Sval
		}
	}
	return ""
}
