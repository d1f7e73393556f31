package ddl

import (
	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// QualifyNames returns stored text, an expression or a query, in a form that means the same with any search path.
// mapOperatorSchemas returns the schemas of the operators of a syntax tree that need one, by location.
func QualifyNames(schema *catalog.Catalog, text string, mapOperatorSchemas func(*ast.Node) map[int32]string) string {
	deparse := catalog.DeparseStatement
	node, err := parser.ParseOne(text)
	if node.GetSelectStmt() == nil {
		deparse = catalog.DeparseExpression
		node, err = parser.ParseExpression(text)
	}
	names := &binder{source: schema, target: schema, path: catalog.StoredSearchPath, qualifiesAll: true}
	if err != nil || names.bindNames(node) != nil {
		return text // A client has passed text of its own to pg_get_expr.
	}
	operatorSchemas := mapOperatorSchemas(node)
	_ = visitTree(node, func(message proto.Message) error {
		if operation, ok := message.(*ast.A_Expr); ok && operatorSchemas[operation.Location] != "" {
			qualifyOperator(operation, operatorSchemas[operation.Location])
		}
		return nil
	})
	qualified, err := deparse(node)
	if err != nil {
		return text
	}
	return qualified
}

// qualifyOperator leaves the constructs alone that have no syntax for a schema, as PostgreSQL does.
func qualifyOperator(operation *ast.A_Expr, schema string) {
	name := getLastName(operation.Name)
	switch operation.Kind {
	case ast.A_Expr_Kind_AEXPR_OP, ast.A_Expr_Kind_AEXPR_OP_ANY, ast.A_Expr_Kind_AEXPR_OP_ALL:
	case ast.A_Expr_Kind_AEXPR_LIKE, ast.A_Expr_Kind_AEXPR_ILIKE:
		operation.Kind = ast.A_Expr_Kind_AEXPR_OP
	case ast.A_Expr_Kind_AEXPR_IN:
		operation.Kind = ast.A_Expr_Kind_AEXPR_OP_ALL
		if name == "=" {
			operation.Kind = ast.A_Expr_Kind_AEXPR_OP_ANY
		}
		operation.Rexpr = &ast.Node{Node: &ast.Node_TypeCast{TypeCast: &ast.TypeCast{
			Arg:      &ast.Node{Node: &ast.Node_AArrayExpr{AArrayExpr: &ast.A_ArrayExpr{Elements: operation.Rexpr.GetList().GetItems()}}},
			TypeName: &ast.TypeName{Names: newNameNodes(schema, types.Citext.Name), Typemod: types.NoModifier, ArrayBounds: []*ast.Node{oliphant.MakeIntNode(-1)}},
		}}}
	default:
		return
	}
	operation.Name = newNameNodes(schema, name)
}
