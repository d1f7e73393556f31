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

// expandEnumCasts makes the casts from enums to strings immutable, as formats up to 3 took them to be. Each gets a CASE over the
// present labels, which fails for any other.
func expandEnumCasts(root *ast.Node, bindings *catalog.Bindings) error {
	for _, cast := range slices.Backward(listNodes[*ast.TypeCast](root)) {
		enum := bindings.EnumCasts[cast]
		if enum == nil || len(enum.Members) == 0 {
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
				node.Node = proto.CloneOf(cast.Arg).Node
			}
		}
		cast.Arg = labels
	}
	return nil
}
