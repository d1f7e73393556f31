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
	return containsCall(join.Children[1], join.Children[1].Provides) && tree.GetInputs(join.Conditions...).Overlaps(join.Children[0].Provides)
}

// containsCall reports whether node has side effects for each row of the relations of sideSlots. A full join counts as one relation.
func containsCall(node *tree.FromNode, sideSlots tree.SlotSet) bool {
	if node.Kind == tree.FullJoin {
		return node.ContainsSideEffects() && node.GetRequires().Overlaps(sideSlots)
	}
	return node.HasSideEffects() && node.Requires.Overlaps(sideSlots) || slices.ContainsFunc(node.Conditions, tree.RepeatsSideEffects) ||
		slices.ContainsFunc(node.Children, func(child *tree.FromNode) bool { return containsCall(child, sideSlots) })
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

// planRepeatableFullJoin is planFullJoin that runs a join with side effects only once for all runs of a repeatedSide.
func (p *planner) planRepeatableFullJoin(node *tree.FromNode, request planRequest) *Node {
	side := p.findRepeatedSide(node)
	if side == nil || !node.ContainsSideEffects() || node.GetRequires().Overlaps(side.node.Provides) {
		return p.planFullJoin(node, request)
	}
	needed := request.needed.Union(tree.GetInputs(request.conjuncts...))
	p.currentSide = nil
	joined := p.planFullJoin(node, planRequest{needed: needed})
	p.currentSide = side
	return p.planFilter(side.owner.planMemoized(joined, nil, needed), request.conjuncts)
}
