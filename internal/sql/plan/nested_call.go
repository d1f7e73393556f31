package plan

import (
	"cmp"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// repeatedSide is the nullable side of an outer join that has calls inside. It runs once for each row of the other side, so that
// the ON clause precedes those calls. They are memoized by the rows of the side alone, for the whole run of owner.
type repeatedSide struct {
	node  *tree.FromNode
	owner *conservativeJoin
}

// filtersNestedCall reports whether the nullable side of the left join has side effects for each of its own rows, and the ON
// clause selects among those by the other side. No condition precedes a full join.
func filtersNestedCall(join *tree.FromNode) bool {
	nullable := join.Children[1]
	isCall := func(node *tree.FromNode) bool {
		return node.HasSideEffects() && node.Requires.Overlaps(nullable.Provides) || slices.ContainsFunc(node.Conditions, tree.RepeatsSideEffects)
	}
	return nullable.ContainsNode(isCall) && tree.GetInputs(join.Conditions...).Overlaps(join.Children[0].Provides) &&
		!nullable.ContainsNode(func(node *tree.FromNode) bool { return node.Kind == tree.FullJoin && node.ContainsSideEffects() })
}

// joinsCall reports whether the ON clause or the nullable side of the left join has side effects for each row of the other side.
func joinsCall(join *tree.FromNode) bool {
	nullable := join.Children[1]
	return slices.ContainsFunc(join.Conditions, tree.RepeatsSideEffects) || nullable.ContainsSideEffects() && nullable.GetRequires().Overlaps(join.Provides)
}

// findRepeatedSide returns the side that is being planned if node is part of it, and otherwise nil.
func (p *planner) findRepeatedSide(node *tree.FromNode) *repeatedSide {
	if p.currentSide != nil && node.Provides.Overlaps(p.currentSide.node.Provides) {
		return p.currentSide
	}
	return nil
}

// planCall plans the operand of call for one row of the join so far.
func (j *conservativeJoin) planCall(call joinOperand, request planRequest) *Node {
	defer func(enclosing *repeatedSide) { j.currentSide = enclosing }(j.currentSide)
	if j.currentSide = nil; call.hasNestedCall {
		j.currentSide = cmp.Or(j.side, &repeatedSide{call.node, j})
	}
	return j.planFrom(call.node, request)
}

// planRepeatableLeaf is planNumberedLeaf that runs a volatile subquery only once for all runs of a repeatedSide.
func (p *planner) planRepeatableLeaf(node *tree.FromNode, request planRequest) *Node {
	side := p.findRepeatedSide(node)
	if side == nil || node.IsRepeatable() || node.Requires.Overlaps(side.node.Provides) {
		return p.planNumberedLeaf(node, request)
	}
	needed := request.needed.Union(tree.GetInputs(request.conjuncts...))
	_, own := tree.SplitByInputs(request.conjuncts, side.owner.node.Provides.Subtract(node.Provides))
	_, own = collect.Partition(own, (*tree.Expression).IsVolatile)
	result := side.owner.planMemoized(p.planNumberedLeaf(node, planRequest{conjuncts: own, needed: needed}), nil, needed)
	result.isOrdered = false
	return result
}
