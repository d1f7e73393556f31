package ddl

import (
	"cmp"
	"maps"
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
)

// bindWithExplicitJoins is bindText with ON in place of USING and NATURAL, if one of those compares citext and the meaning can be kept.
// They have no syntax for the schema of their operator.
func bindWithExplicitJoins(host Host, schema *catalog.Catalog, definition catalog.Definition) (*ast.Node, *catalog.Bindings, error) {
	root, bindings, err := bindText(host, schema, definition)
	if err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(bindings.Joins)), func(join catalog.Join) bool { return join.ComparesCitext }) {
		return root, bindings, err
	}
	expandStars(root, bindings)
	if bindings, err = host.BindDefinition(schema, definition, root); err == nil && canRewriteJoins(root, bindings) && rewriteJoins(root, bindings) {
		if bindings, err = host.BindDefinition(schema, definition, root); err == nil {
			return root, bindings, nil
		}
	}
	return bindText(host, schema, definition)
}

// canRewriteJoins reports whether root reaches its merged columns only by their unqualified names, and names each table unambiguously.
func canRewriteJoins(root *ast.Node, bindings *catalog.Bindings) bool {
	hasMerged := func(join *ast.JoinExpr) bool { return len(bindings.Joins[join].Merged) > 0 }
	for syntax, join := range bindings.Joins {
		if join.HasConversion || syntax.JoinUsingAlias != nil || syntax.Alias != nil && (hasMerged(syntax) || slices.ContainsFunc(listNodes[*ast.JoinExpr](syntax), hasMerged)) {
			return false
		}
	}
	unaliased := map[string]catalog.Object{}
	for name, relation := range bindings.Relations {
		if name.Alias != nil {
			continue
		} else if namesake, exists := unaliased[name.Relname]; exists && namesake != relation {
			return false
		}
		unaliased[name.Relname] = relation
	}
	return !slices.ContainsFunc(listNodes[*ast.ColumnRef](root), func(reference *ast.ColumnRef) bool { return reference.Fields[0].GetAStar() != nil })
}

// joinRewriter builds qualified references to the columns of joins.
type joinRewriter struct {
	joins map[*ast.JoinExpr]catalog.Join
	// hasFailed is set once the relation of a column has no usable name.
	hasFailed bool
}

// rewriteJoins replaces the merged columns of root by those of the operands. If it returns false, root is unusable.
func rewriteJoins(root *ast.Node, bindings *catalog.Bindings) bool {
	r := joinRewriter{joins: bindings.Joins}
	keepOutputNames(bindings, func(reference *ast.ColumnRef) bool { return bindings.JoinReferences[reference].Join != nil })
	for _, node := range listNodes[*ast.Node](root) {
		if reference := bindings.JoinReferences[node.GetColumnRef()]; reference.Join != nil && reference.Join.Alias == nil {
			node.Node = r.newJoinColumn(reference.Join, getLastName(node.GetColumnRef().Fields), reference.InnerNames).Node
		}
	}
	location := int32(-1) // catalog.Bindings.CitextOperators needs a distinct one for each comparison
	for syntax, join := range bindings.Joins {
		var comparisons []*ast.Node
		for _, name := range join.Merged {
			location--
			comparisons = append(comparisons, &ast.Node{Node: &ast.Node_AExpr{AExpr: &ast.A_Expr{
				Kind: ast.A_Expr_Kind_AEXPR_OP, Name: newNameNodes("="), Location: location,
				Lexpr: r.newColumn(syntax.Larg, name, nil), Rexpr: r.newColumn(syntax.Rarg, name, nil),
			}}})
		}
		if len(comparisons) == 1 {
			syntax.Quals = comparisons[0]
		} else if len(comparisons) > 1 {
			syntax.Quals = newBooleanNode(ast.BoolExprType_AND_EXPR, comparisons...)
		}
		syntax.UsingClause, syntax.IsNatural = nil, syntax.IsNatural && comparisons == nil
	}
	return !r.hasFailed
}

// newColumn returns the column called name of item, an entry of FROM, for a position at which hiddenNames mean other relations.
func (r *joinRewriter) newColumn(item *ast.Node, name string, hiddenNames []string) *ast.Node {
	join := item.GetJoinExpr()
	if join != nil && join.Alias == nil {
		return r.newJoinColumn(join, name, hiddenNames)
	}
	alias := cmp.Or(join.GetAlias(), item.GetRangeVar().GetAlias(), item.GetRangeSubselect().GetAlias(), item.GetRangeFunction().GetAlias())
	relation := cmp.Or(alias.GetAliasname(), item.GetRangeVar().GetRelname())
	r.hasFailed = r.hasFailed || relation == "" || slices.Contains(hiddenNames, relation)
	return oliphant.MakeColumnRefNode(newNameNodes(relation, name), 0)
}

func (r *joinRewriter) newJoinColumn(syntax *ast.JoinExpr, name string, hiddenNames []string) *ast.Node {
	join := r.joins[syntax]
	switch isMerged := slices.Contains(join.Merged, name); {
	case isMerged && syntax.Jointype == ast.JoinType_JOIN_FULL:
		operands := []*ast.Node{r.newColumn(syntax.Larg, name, hiddenNames), r.newColumn(syntax.Rarg, name, hiddenNames)}
		return &ast.Node{Node: &ast.Node_CoalesceExpr{CoalesceExpr: &ast.CoalesceExpr{Args: operands}}}
	case isMerged && syntax.Jointype == ast.JoinType_JOIN_RIGHT, !slices.Contains(join.Left, name):
		return r.newColumn(syntax.Rarg, name, hiddenNames)
	}
	return r.newColumn(syntax.Larg, name, hiddenNames)
}
