package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/tree"
)

// planFrom plans node. The result applies every conjunct of request.
func (p *planner) planFrom(node *tree.FromNode, request planRequest) (result *Node) {
	request.order = collect.Filter(request.order, func(key tree.SortKey) bool { return key.Value.Inputs.Overlaps(node.Provides) })
	switch {
	case node.Table != nil:
		result = p.planTable(node.Table, request)
	case node.Kind == tree.NoJoin:
		result = p.planRemainingFilter(p.planRepeatableLeaf(node, request), request.conjuncts)
	case node.IsPresenceUsed && node.Presence != nil:
		late, early := tree.SplitByInputs(request.conjuncts, node.Presence)
		result = p.planInnerJoin(node, planRequest{conjuncts: early, needed: request.needed.Union(tree.GetInputs(late...)), demand: request.getUnorderedDemand()})
		result = p.planFilter(p.planAssignments(result, []tree.Assignment{{Slot: node.Presence[0], Value: tree.TrueConstant}}), late)
		result.isOrdered = false
	case node.Kind == tree.InnerJoin:
		result = p.planInnerJoin(node, request)
	case node.Kind == tree.LeftJoin && (filtersNestedCall(node) || p.findRepeatedSide(node) != nil && joinsCall(node)):
		result = p.planConservativeJoin(tree.NewJoin(tree.InnerJoin, nil, node), request)
	case node.Kind == tree.LeftJoin:
		result = p.planLeftJoin(node, request)
	default:
		result = p.planRepeatableFullJoin(node, request)
	}
	result.isOrdered = result.isOrdered || result.IsSingleRow || len(request.order) == 0
	return result
}

// forOperand returns the request for one operand of a join, before which at most one row has been
// joined. later holds the slots of the operands after it. canOrder reports whether the order of this
// operand decides that of the join.
func (r planRequest) forOperand(conjuncts []*tree.Expression, needed, later tree.SlotSet) (_ planRequest, canOrder bool) {
	if tree.GetInputs(tree.GetSortValues(r.order)...).Overlaps(later) {
		return planRequest{conjuncts: conjuncts, needed: needed}, false
	}
	r.conjuncts, r.needed = conjuncts, needed
	return r, true
}

// planInnerJoin builds a left-deep join.
func (p *planner) planInnerJoin(node *tree.FromNode, request planRequest) *Node {
	if node.ContainsSideEffects() {
		return p.planConservativeJoin(node, request)
	}
	items, conditions := node.Flatten()
	oneTimeFilters, conditions := splitOneTimeFilters(node, conditions)
	volatile, conjuncts := collect.Partition(slices.Concat(conditions, request.conjuncts), (*tree.Expression).IsVolatile)
	if len(items) > 1 {
		conjuncts = p.addImpliedEqualities(conjuncts, node.Provides)
	}
	request.needed = request.needed.Union(tree.GetInputs(volatile...))
	result, _ := p.planOperands(nil, items, conjuncts, nil, request)
	return p.planOneTimeFilters(p.planFilter(result, volatile), oneTimeFilters)
}

// planOperands joins items to result, which may be nil, in the cheapest order. It applies conjuncts in place of those of request,
// and returns the ones that read a slot of later.
func (p *planner) planOperands(result *Node, items []*tree.FromNode, conjuncts []*tree.Expression, later tree.SlotSet, request planRequest) (*Node, []*tree.Expression) {
	remaining, conjuncts := tree.SplitByInputs(conjuncts, later)
	pending := tree.NewJoin(tree.InnerJoin, nil, items...).Provides.Union(later)
	needed := request.needed.Union(tree.GetInputs(remaining...)).Union(collect.Map(items, (*tree.FromNode).GetRequires)...)
	for _, item := range p.orderOperands(items, conjuncts, request) {
		pending = pending.Subtract(item.Provides)
		var ready []*tree.Expression
		conjuncts, ready = tree.SplitByInputs(conjuncts, pending)
		itemRequest, canOrder := request.forOperand(ready, needed.Union(tree.GetInputs(conjuncts...)), pending)
		if result == nil {
			result = p.planFrom(item, itemRequest)
			result.isOrdered = result.isOrdered && canOrder
		} else {
			result = p.planJoin(result, item, itemRequest, canOrder, false)
		}
	}
	if result == nil {
		result = planResult()
		result.isOrdered = len(request.order) == 0
	}
	return p.planFilter(result, conjuncts), remaining
}

// addImpliedEqualities adds b = x for each a = b and a = x, where x does not depend on the join.
func (p *planner) addImpliedEqualities(conjuncts []*tree.Expression, provides tree.SlotSet) []*tree.Expression {
	type equality struct{ left, right *tree.Expression }
	var links, bindings []equality
	for _, e := range conjuncts {
		if e.Kind != tree.ComparisonKind || e.Accepted != builtin.Equal {
			continue
		}
		for _, pair := range []equality{{e.Arguments[0], e.Arguments[1]}, {e.Arguments[1], e.Arguments[0]}} {
			switch {
			case pair.left.Kind != tree.SlotKind || !provides.Contains(pair.left.Index):
			case !pair.right.Inputs.Overlaps(provides):
				bindings = append(bindings, pair)
			case pair.right.Kind == tree.SlotKind:
				links = append(links, pair)
			}
		}
	}
	for index := 0; index < len(bindings); index++ {
		p.AddWork(len(links))
		for _, link := range links {
			if !link.left.IsEqual(bindings[index].left) {
				continue
			}
			if p.AddWork(len(bindings)); !slices.ContainsFunc(bindings, func(b equality) bool { return b.left.IsEqual(link.right) }) {
				bindings = append(bindings, equality{link.right, bindings[index].right})
				conjuncts = append(conjuncts, tree.NewComparison(builtin.Equal, link.right, bindings[index].right))
			}
		}
	}
	return conjuncts
}

func (p *planner) planLeftJoin(node *tree.FromNode, request planRequest) *Node {
	left, right := node.Children[0], node.Children[1]
	after, before := collect.Partition(request.conjuncts, func(e *tree.Expression) bool { return e.IsVolatile() || e.Inputs.Overlaps(right.Provides) })
	needed := request.needed.Union(tree.GetInputs(after...))
	leftRequest, canOrder := request.forOperand(before, needed.Union(tree.GetInputs(node.Conditions...), right.GetRequires()), right.Provides)
	leftPlan := p.planFrom(left, leftRequest)
	leftPlan.isOrdered = leftPlan.isOrdered && canOrder
	required, _ := listRequiredConditions(left)
	on := p.addOuterEqualities(node.Conditions, slices.Concat(before, required), right, node.Provides)
	request.conjuncts, request.needed = rewrite.AddStrictConditions(on, after, right, nil), needed
	return p.planFilter(p.planJoin(leftPlan, right, request, true, true), after)
}

// planJoin joins right to left on the conjuncts of request. canOrder is the result of forOperand.
func (p *planner) planJoin(left *Node, right *tree.FromNode, request planRequest, canOrder, isOuter bool) (result *Node) {
	if left.IsSingleRow {
		rightPlan := p.planFrom(right, request)
		result = p.planNestedLoop(left, rightPlan, right.Provides, isOuter)
		result.isOrdered, result.IsSingleRow = canOrder && rightPlan.isOrdered, rightPlan.IsSingleRow
		return result
	}
	if request.order = nil; !left.isOrdered {
		request.demand = nil
	}
	joining, local := collect.Partition(request.conjuncts, func(e *tree.Expression) bool { return e.IsVolatile() || e.Inputs.Overlaps(left.Provides) })
	join := newHashJoin(left.Provides, right.Provides, joining)
	switch {
	case right.GetRequires().Overlaps(left.Provides) || p.prefersProbes(right, request.conjuncts, local, len(join.LeftKeys) > 0):
		if result = p.planLookupJoin(left, right, request, isOuter); result == nil {
			result = p.planProbeJoin(left, right, request, isOuter)
		}
	default:
		needed := request.needed.Union(tree.GetInputs(joining...))
		join.KeepsLeft = isOuter
		result = p.planHashJoin(join, left, p.planFrom(right, planRequest{conjuncts: local, needed: needed}), needed)
	}
	result.isOrdered = left.isOrdered
	return result
}

// prefersProbes reports whether right should be read once per outer row with conjuncts, and not once with local.
func (p *planner) prefersProbes(right *tree.FromNode, conjuncts, local []*tree.Expression, hasHashKeys bool) bool {
	if !right.IsRepeatable() || p.isSingleKey(right, local) {
		return false
	}
	if source, conditions := right.GetOnlyTable(); source != nil && p.choosePath(source, planRequest{conjuncts: slices.Concat(conditions, conjuncts)}).isCorrelated() {
		return true
	}
	probe, whole := p.estimateNode(right, planRequest{conjuncts: conjuncts}), p.estimateNode(right, planRequest{conjuncts: local})
	return probe.cost < whole.cost && (probe.cost < whole.cost/listLength || !hasHashKeys)
}

func getJoinLabel(method string, isOuter bool) string {
	if isOuter {
		return method + " Left Join"
	}
	return method + " Join"
}

func (p *planner) planNestedLoop(left, right *Node, nullable tree.SlotSet, isOuter bool) *Node {
	return newPlan(getJoinLabel("Nested Loop", isOuter), left.Provides.Union(nullable), &NestedLoopOperator{Left: left, Right: right, Nullable: nullable, IsOuter: isOuter}, left, right)
}

// planProbeJoin runs right for each row of left, in batches unless the consumer may stop early.
func (p *planner) planProbeJoin(left *Node, right *tree.FromNode, request planRequest, isOuter bool) *Node {
	rightPlan := p.planFrom(right, planRequest{conjuncts: request.conjuncts, needed: request.needed})
	if rightPlan.adaptive != nil && request.demand == nil {
		left = p.planPreload(rightPlan.adaptive, left, request.needed.Union(tree.GetInputs(request.conjuncts...), right.GetRequires()))
	}
	return p.planNestedLoop(left, rightPlan, right.Provides, isOuter)
}

// planLookupJoin reads right by its primary key for many rows of left at once. It returns nil if the
// conjuncts do not give the whole key.
func (p *planner) planLookupJoin(left *Node, right *tree.FromNode, request planRequest, isOuter bool) *Node {
	source, conditions := right.GetOnlyTable()
	if source == nil {
		return nil
	}
	request.conjuncts = slices.Concat(conditions, request.conjuncts)
	scan := p.newTableScan(source, request)
	if !scan.Path.IsSingleKey() || !scan.Path.Index.IsPrimary() {
		return nil
	}
	label := getJoinLabel("Lookup", isOuter) + " on " + source.Table.Name
	return newPlan(label, left.Provides.Union(right.Provides), &LookupJoinOperator{
		Left: left, Scan: scan, Saved: left.Provides.Intersect(request.needed.Union(tree.GetInputs(scan.Filter...))),
		Nullable: right.Provides, Demand: request.demand, IsOuter: isOuter,
	}, left)
}

// hashJoin stores the rows of its right side in a hash table. Without keys it is a nested loop over them.
type hashJoin struct {
	LeftKeys, RightKeys   []*tree.Expression
	Filter                []*tree.Expression
	KeepsLeft, KeepsRight bool
}

func newHashJoin(left, right tree.SlotSet, conjuncts []*tree.Expression) *hashJoin {
	join := &hashJoin{}
	for _, e := range conjuncts {
		if e.Kind == tree.ComparisonKind && e.Accepted == builtin.Equal && !e.IsVolatile() {
			first, second := e.Arguments[0], e.Arguments[1]
			if first.Inputs.Overlaps(right) {
				first, second = second, first
			}
			if !first.Inputs.Overlaps(right) && !second.Inputs.Overlaps(left) {
				join.LeftKeys, join.RightKeys = append(join.LeftKeys, first), append(join.RightKeys, second)
				continue
			}
		}
		join.Filter = append(join.Filter, e)
	}
	return join
}

func (p *planner) planHashJoin(join *hashJoin, left, right *Node, needed tree.SlotSet) *Node {
	label, saved := getJoinLabel("Hash", join.KeepsLeft), right.Provides.Intersect(needed)
	if join.KeepsRight {
		label = "Hash Full Join"
	}
	return newPlan(label, left.Provides.Union(right.Provides), &HashJoinOperator{Left: left, Right: right, Join: join, Saved: saved}, left, right)
}

func (p *planner) planFullJoin(node *tree.FromNode, request planRequest) *Node {
	left, right := node.Children[0], node.Children[1]
	needed := request.needed.Union(tree.GetInputs(request.conjuncts...), tree.GetInputs(node.Conditions...))
	join := newHashJoin(left.Provides, right.Provides, node.Conditions)
	join.KeepsLeft, join.KeepsRight = true, true
	joined := p.planHashJoin(join, p.planFrom(left, planRequest{needed: needed}), p.planFrom(right, planRequest{needed: needed}), needed)
	return p.planFilter(joined, request.conjuncts)
}
