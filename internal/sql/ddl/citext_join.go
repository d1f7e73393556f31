package ddl

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/pgcatalog"
)

// bindWithExplicitJoins is bindText with ON in place of USING and NATURAL, if one of those compares citext and the meaning can be kept.
// They have no syntax for the schema of their operator.
func bindWithExplicitJoins(host Host, schema *catalog.Catalog, definition catalog.Definition) (*ast.Node, *catalog.Bindings, error) {
	root, bindings, err := bindText(host, schema, definition)
	if err != nil || checkCitextJoins(bindings) == nil {
		return root, bindings, err
	}
	rebind := func() bool {
		bindings, err = host.BindDefinition(schema, definition, root)
		return err == nil
	}
	if nameOperands(root, bindings); encloseAliasedJoins(root, bindings) && rebind() {
		if expandStars(root, bindings); rebind() && canRewriteJoins(root, bindings) && rewriteJoins(schema, root, bindings) && rebind() {
			return root, bindings, nil
		}
	}
	return bindText(host, schema, definition)
}

// nameOperands gives an alias to each subquery and function that is an operand of a join and has none.
func nameOperands(root *ast.Node, bindings *catalog.Bindings) {
	var names []string
	for _, alias := range listNodes[*ast.Alias](root) {
		names = append(names, alias.Aliasname)
	}
	for name := range bindings.Relations {
		names = append(names, name.Relname)
	}
	for _, join := range listNodes[*ast.JoinExpr](root) {
		for _, operand := range []*ast.Node{join.Larg, join.Rarg} {
			if subquery := operand.GetRangeSubselect(); subquery != nil && subquery.Alias == nil {
				subquery.Alias = &ast.Alias{Aliasname: chooseName("unnamed", nil, "subquery", func(name string) bool { return slices.Contains(names, name) })}
				names = append(names, subquery.Alias.Aliasname)
			} else if item := operand.GetRangeFunction(); item != nil && item.Alias == nil && len(item.Coldeflist) == 0 {
				if call := item.Functions[0].GetList().Items[0].GetFuncCall(); call != nil {
					item.Alias = &ast.Alias{Aliasname: getLastName(call.Funcname)}
				}
			}
		}
	}
}

// encloseAliasedJoins moves the alias of each join that contains merged columns to a subquery around it. It returns false if that
// could hide a primary key from GROUP BY.
func encloseAliasedJoins(root *ast.Node, bindings *catalog.Bindings) bool {
	hasMerged := func(join *ast.JoinExpr) bool { return len(bindings.Joins[join].Merged) > 0 }
	hasGroupingKey := func(name *ast.RangeVar) bool {
		return slices.ContainsFunc(bindings.GroupingKeys, func(key *catalog.Index) bool { return catalog.Object(key.Table) == bindings.Relations[name] })
	}
	for _, node := range listNodes[*ast.Node](root) {
		join := node.GetJoinExpr()
		if join.GetAlias() == nil || !slices.ContainsFunc(listNodes[*ast.JoinExpr](join), hasMerged) {
			continue
		} else if slices.ContainsFunc(listNodes[*ast.RangeVar](join), hasGroupingKey) {
			return false
		}
		star := oliphant.MakeResTargetNodeWithVal(oliphant.MakeColumnRefNode([]*ast.Node{oliphant.MakeAStarNode()}, 0), 0)
		subquery := &ast.RangeSubselect{Subquery: catalog.NewSelect([]*ast.Node{star}, &ast.Node{Node: node.Node}), Alias: join.Alias}
		subquery.Lateral = len(listNodes[*ast.RangeFunction](join)) > 0 || slices.ContainsFunc(listNodes[*ast.RangeSubselect](join), (*ast.RangeSubselect).GetLateral)
		node.Node, join.Alias = &ast.Node_RangeSubselect{RangeSubselect: subquery}, nil
	}
	return true
}

// canRewriteJoins reports whether root has no star for all columns, and names each table unambiguously.
func canRewriteJoins(root *ast.Node, bindings *catalog.Bindings) bool {
	unaliased := map[string]catalog.Object{}
	for name, relation := range bindings.Relations {
		if name.Alias != nil {
			continue
		} else if sameName, exists := unaliased[name.Relname]; exists && sameName != relation {
			return false
		}
		unaliased[name.Relname] = relation
	}
	return !slices.ContainsFunc(listNodes[*ast.ColumnRef](root), func(reference *ast.ColumnRef) bool { return reference.Fields[0].GetAStar() != nil })
}

// joinRewriter builds qualified references to the columns of joins.
type joinRewriter struct {
	schema *catalog.Catalog
	joins  map[*ast.JoinExpr]catalog.Join
	// hasFailed is set once the relation of a column has no usable name.
	hasFailed bool
}

// rewriteJoins replaces the merged columns of root by those of the operands. If it returns false, root is unusable.
func rewriteJoins(schema *catalog.Catalog, root *ast.Node, bindings *catalog.Bindings) bool {
	r := joinRewriter{schema: schema, joins: bindings.Joins}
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
		syntax.UsingClause, syntax.JoinUsingAlias, syntax.IsNatural = nil, nil, syntax.IsNatural && comparisons == nil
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
	value, target := r.newUnconvertedColumn(syntax, name, hiddenNames), r.joins[syntax].ConvertedTypes[name]
	if target == nil {
		return value
	}
	typeName, err := parser.ParseTypeName(pgcatalog.Resolver{Catalog: r.schema}.FormatLiteralType(target))
	r.hasFailed = r.hasFailed || err != nil
	return newCastNode(value, typeName)
}

func (r *joinRewriter) newUnconvertedColumn(syntax *ast.JoinExpr, name string, hiddenNames []string) *ast.Node {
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
