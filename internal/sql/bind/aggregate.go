package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
)

func (s *scope) bindAggregateFilter(syntax *ast.FuncCall, resolved tree.Call) *tree.Expression {
	if len(resolved.Arguments) == 0 && !syntax.AggStar {
		panic(failure.New(sqlerr.WrongObjectType, "%s(*) must be used to call a parameterless aggregate function", resolved.Function.Name))
	}
	if syntax.AggFilter == nil {
		return tree.TrueConstant
	}
	return s.bindCondition(syntax.AggFilter, "FILTER", 0)
}

// bindAggregate binds a call whose arguments are bound. before holds the counts that preceded them.
func (s *scope) bindAggregate(syntax *ast.FuncCall, resolved tree.Call, before referenceCounts) *tree.Expression {
	added := &tree.AggregateCall{
		Call: resolved, IsDistinct: syntax.AggDistinct, Filter: s.bindAggregateFilter(syntax, resolved),
		Order: s.inClause("aggregate function calls", 0).bindSortExpressions(syntax.AggOrder),
	}
	if after := s.level.references; after.own == before.own && after.outer > before.outer {
		panic(failure.NewUnsupported("an aggregate over only the columns of an outer query"))
	}
	if s.features&allowsAggregates == 0 {
		panic(failure.New(sqlerr.GroupingError, "aggregate functions are not allowed in %s", s.clause))
	}
	if added.IsDistinct {
		s.addDistinctOrder(added)
	}
	for _, earlier := range s.level.Aggregates {
		if earlier.HasEqualSyntax(resolved) && earlier.IsDistinct == added.IsDistinct && earlier.Filter.IsEqual(added.Filter) &&
			slices.EqualFunc(earlier.Order, added.Order, tree.SortKey.IsEqual) && s.canShare(resolved, append(tree.GetSortValues(added.Order), added.Filter)...) {
			return earlier.Result
		}
	}
	added.Result = s.addDerivedSlot(resolved.Function.Result, nil)
	s.level.Aggregates = append(s.level.Aggregates, added)
	return added.Result
}

// addDistinctOrder sorts by every argument, which makes duplicates adjacent, as PostgreSQL does.
func (b *Binder) addDistinctOrder(a *tree.AggregateCall) {
	for _, key := range a.Order {
		if !slices.ContainsFunc(a.Arguments, key.Value.IsEqual) {
			panic(failure.New(sqlerr.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"))
		}
	}
	for _, argument := range a.Arguments {
		a.Order = append(a.Order, tree.SortKey{Value: b.requireOrdered(argument, "equality")})
	}
}
