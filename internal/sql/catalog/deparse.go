package catalog

import (
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/sqlerr"
)

// DeparseStatement returns the SQL text of statement.
func DeparseStatement(statement *ast.Node) (string, error) {
	text, err := oliphant.Deparse(&ast.ParseResult{Stmts: []*ast.RawStmt{{Stmt: statement}}})
	if err != nil {
		return "", sqlerr.NewUnsupported("storing this expression").WithDetail("%v", err)
	}
	return text, nil
}

// DeparseExpression returns the SQL text of a scalar expression.
func DeparseExpression(expression *ast.Node) (string, error) {
	text, err := DeparseStatement(NewSelect([]*ast.Node{oliphant.MakeResTargetNodeWithVal(expression, 0)}))
	return strings.TrimPrefix(text, "SELECT "), err
}

// NewSelect returns the syntax tree of SELECT targets FROM from.
func NewSelect(targets []*ast.Node, from ...*ast.Node) *ast.Node {
	return &ast.Node{Node: &ast.Node_SelectStmt{SelectStmt: &ast.SelectStmt{
		TargetList: targets, FromClause: from, Op: ast.SetOperation_SETOP_NONE, LimitOption: ast.LimitOption_LIMIT_OPTION_DEFAULT,
	}}}
}
