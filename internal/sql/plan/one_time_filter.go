package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// A one-time filter is a condition of a join that reads none of its columns, and is tested once before the join starts.

// splitOneTimeFilters returns the one-time filters of the inner join n, and those of its conditions that remain.
func splitOneTimeFilters(n *tree.FromNode, conditions []*tree.Expression) (oneTimeFilters, others []*tree.Expression) {
	oneTimeFilters, others = collect.Partition(conditions, n.IsOneTimeFilter)
	if n.ContainsSideEffects() {
		own, nested := listRequiredConditions(n)
		return collect.Filter(slices.Concat(own, nested), n.IsOneTimeFilter), others
	}
	// Without side effects, a one-time filter only keeps a function or a subquery from failing. In NOT EXISTS and outer joins, PostgreSQL tests a condition
	// on the outer row only for matches, and it may fail for other rows. So it is a one-time filter only if an operand reads that row too.
	readsOuterRow := n.ContainsNode(func(node *tree.FromNode) bool { return len(node.Requires.Subtract(n.Provides)) > 0 })
	if n.HasOnlyTables() {
		// A filter can fail itself, or guard a subquery that the scan evaluates before its first row.
		if !slices.ContainsFunc(conditions, func(e *tree.Expression) bool { return e.IsCostly }) {
			return nil, conditions
		}
		return collect.Partition(conditions, func(e *tree.Expression) bool { return n.IsOneTimeFilter(e) && len(e.Inputs) == 0 })
	} else if !readsOuterRow && len(tree.GetInputs(oneTimeFilters...)) > 0 {
		return nil, conditions
	}
	if len(oneTimeFilters) > 0 {
		own, _ := listRequiredConditions(n)
		oneTimeFilters = collect.Filter(own, func(e *tree.Expression) bool { return n.IsOneTimeFilter(e) && (readsOuterRow || len(e.Inputs) == 0) })
	}
	return oneTimeFilters, others
}

// listRequiredConditions returns conditions without which n has no rows: those of its joins, and the one-time filters without side effects of
// the subqueries that run on their own.
func listRequiredConditions(n *tree.FromNode) (own, nested []*tree.Expression) {
	switch inner := n.GetSubquery(); {
	case n.Kind == tree.LeftJoin:
		return listRequiredConditions(n.Children[0])
	case n.Kind == tree.InnerJoin:
		for _, child := range n.Children {
			childOwn, childNested := listRequiredConditions(child)
			own, nested = append(own, childOwn...), append(nested, childNested...)
		}
		return append(own, n.Conditions...), nested
	case inner != nil && (!inner.IsGrouped || len(inner.GroupKeys) > 0) && len(inner.CorrelatedWith) == 0:
		own, nested = listRequiredConditions(inner.From)
		return nil, collect.Filter(slices.Concat(own, nested), func(e *tree.Expression) bool {
			return inner.From.IsOneTimeFilter(e) && !e.HasSideEffects() && (len(e.Inputs) == 0 || len(inner.Level.CachedValues) == 0)
		})
	}
	return nil, nil
}

// planOneTimeFilters runs input only if oneTimeFilters, which read none of its slots, are true.
func (p *planner) planOneTimeFilters(input *Node, oneTimeFilters []*tree.Expression) *Node {
	if len(oneTimeFilters) == 0 {
		return input
	}
	return input.wrap("One-Time Filter", &OneTimeFilterOperator{Input: input, Conditions: oneTimeFilters})
}
