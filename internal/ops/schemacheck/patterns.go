package schemacheck

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
)

// visitSyntax calls visit for message and its descendants.
func visitSyntax(message proto.Message, visit func(proto.Message)) {
	visit(message)
	_ = catalog.VisitChildren(message, func(child proto.Message) error { // it fails only if this function does
		visitSyntax(child, visit)
		return nil
	})
}

// checkPatterns applies each constant regular expression in root to an empty text, because only its use compiles it.
func (c *checker) checkPatterns(root *ast.Node) {
	visitSyntax(root, func(message proto.Message) {
		node, isNode := message.(*ast.Node)
		if !isNode || len(listMatchedTexts(node)) == 0 {
			return
		}
		node = proto.CloneOf(node)
		for _, text := range listMatchedTexts(node) {
			*text = &ast.Node{Node: &ast.Node_TypeCast{TypeCast: &ast.TypeCast{Arg: oliphant.MakeAConstStrNode("", 0), TypeName: newTextType()}}}
		}
		if isConstant(node) {
			c.reportUnsupported(c.executeNode(newSelect(node)))
		}
	})
}

func newSelect(value *ast.Node) *ast.Node {
	query := &ast.SelectStmt{TargetList: []*ast.Node{oliphant.MakeResTargetNodeWithVal(value, 0)}, Op: ast.SetOperation_SETOP_NONE}
	return &ast.Node{Node: &ast.Node_SelectStmt{SelectStmt: query}}
}

func getLastName(names []*ast.Node) string { return names[len(names)-1].GetString_().GetSval() }

// listMatchedTexts returns the searched text and the replacement of node, if it can apply a regular expression.
func listMatchedTexts(node *ast.Node) []**ast.Node {
	if operation := node.GetAExpr(); operation.GetLexpr() != nil && slices.Contains([]string{"~", "~*", "!~", "!~*"}, getLastName(operation.Name)) {
		return []**ast.Node{&operation.Lexpr}
	}
	call := node.GetFuncCall()
	if len(call.GetArgs()) < 2 {
		return nil
	}
	switch name := getLastName(call.Funcname); {
	case name == "regexp_replace" && len(call.Args) > 2:
		return []**ast.Node{&call.Args[0], &call.Args[2]}
	case name == "substring", strings.HasPrefix(name, "regexp_"):
		return []**ast.Node{&call.Args[0]}
	}
	return nil
}

// isConstant reports whether the operands of root need no row, parameter or routine.
func isConstant(root *ast.Node) bool {
	hasInput := false
	visitSyntax(root, func(message proto.Message) {
		switch node := message.(type) {
		case *ast.ColumnRef, *ast.ParamRef, *ast.SubLink:
			hasInput = true
		case *ast.FuncCall:
			hasInput = hasInput || node != root.GetFuncCall() && getLastName(node.Funcname) != "similar_to_escape"
		}
	})
	return !hasInput
}
