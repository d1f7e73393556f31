package ddl

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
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

// listConvertedOperands returns the nodes that node converts to its own type if that is a string type.
func listConvertedOperands(node *ast.Node, bindings *catalog.Bindings) []*ast.Node {
	operation, call := node.GetAExpr(), node.GetFuncCall()
	switch {
	case node.GetTypeCast() != nil:
		return []*ast.Node{node.GetTypeCast().Arg}
	case getLastName(operation.GetName()) == "||":
		return []*ast.Node{operation.Lexpr, operation.Rexpr}
	case call != nil && bindings.Calls[call] == nil && types.LookupName(getLastName(call.Funcname)) != nil:
		return call.Args
	}
	return nil
}

// expandEnumCasts makes the casts from enums to strings immutable, as formats up to 3 took them to be. Each gets a CASE over the
// present labels, which fails for any other. root is assigned to target, which may be nil.
func expandEnumCasts(root *ast.Node, target *types.Type, bindings *catalog.Bindings) error {
	isString := func(t *types.Type) bool { return t != nil && t.Category == types.CategoryString }
	nodes, converted := listNodes[*ast.Node](root), map[*ast.Node]bool{root: isString(target)}
	for _, node := range nodes {
		for _, operand := range listConvertedOperands(node, bindings) {
			converted[operand] = isString(bindings.ValueTypes[node])
		}
	}
	for _, operand := range slices.Backward(nodes) {
		enum := bindings.ValueTypes[operand]
		if !converted[operand] || enum == nil || enum.Category != types.CategoryEnum || enum.Domain != 0 || len(enum.Members) == 0 {
			continue
		}
		text := "CASE $1"
		for _, member := range enum.Members {
			text += " WHEN " + types.QuoteLiteral(member.Label) + " THEN " + types.QuoteLiteral(member.Label)
		}
		labels, err := parser.ParseExpression(text + " ELSE (CASE WHEN $1 IS NOT NULL THEN 'this expression lacks a label of its enum' END)::int::text END")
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
