package ddl

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/types"
)

// mustBeImmutable reports whether definition belongs to a generated column or an index.
func mustBeImmutable(definition catalog.Definition) bool {
	isGenerated := func(column *catalog.Column) bool { return column.Generated == definition.Expression }
	isIndexed := func(index *catalog.Index) bool {
		return slices.Contains(index.ListExpressions(), definition.Expression)
	}
	owner := definition.Table
	return owner != nil && (slices.ContainsFunc(owner.Columns, isGenerated) || slices.ContainsFunc(owner.Indexes, isIndexed))
}

// listConvertedOperands returns the nodes that node converts to its own type.
func listConvertedOperands(node *ast.Node, bindings *catalog.Bindings) []*ast.Node {
	operation, call := node.GetAExpr(), node.GetFuncCall()
	switch {
	case node.GetTypeCast() != nil:
		return []*ast.Node{node.GetTypeCast().Arg}
	case getLastName(operation.GetName()) == "||":
		return []*ast.Node{operation.Lexpr, operation.Rexpr}
	case call != nil && bindings.Calls[call] == nil && bindings.ValueTypes[node] != nil && getLastName(call.Funcname) == bindings.ValueTypes[node].Name:
		return call.Args
	}
	return nil
}

// expandEnumCasts makes the casts between enums and strings immutable, as formats up to 3 took them to be. root is assigned to target,
// which may be nil.
func expandEnumCasts(schema *catalog.Catalog, root *ast.Node, target *types.Type, bindings *catalog.Bindings) error {
	nodes, targets := listNodes[*ast.Node](root), map[*ast.Node]*types.Type{root: target}
	for _, node := range nodes {
		for _, operand := range listConvertedOperands(node, bindings) {
			targets[operand] = bindings.ValueTypes[node]
		}
	}
	for _, operand := range slices.Backward(nodes) {
		text := formatEnumCast(schema, bindings.ValueTypes[operand], targets[operand])
		if text == "" {
			continue
		}
		labels, err := parser.ParseExpression(text)
		if err != nil {
			return err
		}
		for _, node := range listNodes[*ast.Node](labels) {
			if node.GetParamRef() != nil {
				node.Node = proto.CloneOf(operand).Node
			}
		}
		operand.Node = labels.Node
	}
	return nil
}

// missingLabelText is in the ELSE branch of each result of formatEnumCast.
const missingLabelText = "this expression lacks a label of its enum"

// CollapseEnumCasts undoes expandEnumCasts in the text of a restored expression.
func CollapseEnumCasts(text string) string {
	if !strings.Contains(text, missingLabelText) {
		return text
	}
	isMarker := func(constant *ast.A_Const) bool { return constant.GetSval().GetSval() == missingLabelText }
	collapsed := &catalog.Expression{Text: text}
	_ = rewriteExpression(collapsed, func(root *ast.Node) error { // After an error, the text is unchanged or matches nothing.
		for _, node := range slices.Backward(listNodes[*ast.Node](root)) {
			if labels := node.GetCaseExpr(); labels.GetArg() != nil && labels.Defresult != nil && slices.ContainsFunc(listNodes[*ast.A_Const](labels.Defresult), isMarker) {
				node.Node = labels.Arg.Node
			}
		}
		return nil
	})
	return collapsed.Text
}

// formatEnumCast returns a CASE over the present labels that converts $1 from source to target, and fails for any other label. It
// returns "" unless one of the types, which may be nil, is an enum and the other a string type.
func formatEnumCast(schema *catalog.Catalog, source, target *types.Type) string {
	enum, other := source, target
	if target != nil && target.Category == types.CategoryEnum {
		enum, other = target, source
	}
	if enum == nil || other == nil || enum.Category != types.CategoryEnum || other.Category != types.CategoryString || len(enum.Members) == 0 {
		return ""
	}
	const failure = "(CASE WHEN $1 IS NOT NULL THEN '" + missingLabelText + "' END)::int"
	enumCast := "::" + pgcatalog.Resolver{Catalog: schema}.FormatLiteralType(enum)
	operandCast, resultCast, otherwise := "", "", failure+"::text"
	if enum == target {
		operandCast, resultCast, otherwise = "::text", enumCast, "CASE WHEN "+failure+" = 0 THEN "+types.QuoteLiteral(enum.Members[0].Label)+enumCast+" END"
	} else if enum.Domain != 0 {
		operandCast = enumCast
	}
	text := "CASE $1" + operandCast
	for _, member := range enum.Members {
		text += " WHEN " + types.QuoteLiteral(member.Label) + " THEN " + types.QuoteLiteral(member.Label) + resultCast
	}
	return text + " ELSE " + otherwise + " END"
}
