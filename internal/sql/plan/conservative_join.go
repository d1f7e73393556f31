package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// conservativeJoin plans an inner join with side effects so that they do not depend on statistics or indexes. Each call runs as
// late as possible, after all relations and conditions that do not depend on its result, and once for each row of the relations that
// are written before it. Between two calls, the order and the methods of joins are free.
type conservativeJoin struct {
	*planner
	node    *tree.FromNode
	request planRequest
	// side is set if the join is part of one.
	side *repeatedSide
	// result joins the operands so far. It is nil before the first. pending holds the slots of the other operands.
	result  *Node
	pending tree.SlotSet
	// conjuncts and volatile hold the conditions that result does not apply yet.
	conjuncts, volatile []*tree.Expression
	memoTables          []int
	// joinInputs holds the slots that operands, and conditions on several operands, read.
	joinInputs tree.SlotSet
	// required holds the initial conjuncts.
	required []*tree.Expression
}

// joinOperand is an operand of an inner join, or the right side of a left join with the conditions of its ON clause.
type joinOperand struct {
	node       *tree.FromNode
	isOuter    bool
	conditions []*tree.Expression
	// isCall is set if the operand has side effects for each row to which it is joined.
	isCall bool
	// isLateral is set if the right side of a left join runs again for each of those rows.
	isLateral bool
	// hasNestedCall is the result of filtersNestedCall for such a side, unless that reads the other side itself.
	hasNestedCall bool
	// position counts the operands in written order.
	position int
}

// getSlots returns the slots that o provides or reads.
func (o joinOperand) getSlots() tree.SlotSet {
	return o.node.Provides.Union(o.node.GetRequires(), tree.GetInputs(o.conditions...))
}

func getProvidedSlots(operands []joinOperand) tree.SlotSet {
	return tree.SlotSet(nil).Union(collect.Map(operands, func(o joinOperand) tree.SlotSet { return o.node.Provides })...)
}

// listOperands is node.flatten that also splits the left joins that contain a call.
func (j *conservativeJoin) listOperands(node *tree.FromNode) (operands []joinOperand, conditions []*tree.Expression) {
	isLateralCall := func(item *tree.FromNode) bool {
		return item.ContainsSideEffects() && item.GetRequires().Overlaps(j.node.Provides)
	}
	items, ownConditions := node.Flatten()
	for _, item := range items {
		if item.Kind == tree.LeftJoin {
			parts, leftConditions := j.listOperands(&tree.FromNode{Kind: tree.InnerJoin, Children: item.Children[:1]})
			isLateral := isLateralCall(item.Children[1])
			hasNestedCall := !isLateral && filtersNestedCall(item)
			isLateral = isLateral || hasNestedCall
			parts = append(parts, joinOperand{
				node: item.Children[1], isOuter: true, conditions: item.Conditions, isLateral: isLateral, hasNestedCall: hasNestedCall,
				isCall: isLateral || slices.ContainsFunc(item.Conditions, tree.RepeatsSideEffects),
			})
			if slices.ContainsFunc(parts, isCallOperand) || slices.ContainsFunc(leftConditions, tree.RepeatsSideEffects) {
				operands, conditions = append(operands, parts...), append(conditions, leftConditions...)
				continue
			}
		}
		operands = append(operands, joinOperand{node: item, isCall: isLateralCall(item)})
	}
	return operands, append(conditions, ownConditions...)
}

func isCallOperand(o joinOperand) bool { return o.isCall }

// planConservativeJoin is planInnerJoin for a node that ContainsSideEffects.
func (p *planner) planConservativeJoin(node *tree.FromNode, request planRequest) *Node {
	j := &conservativeJoin{planner: p, node: node, request: request, side: p.findRepeatedSide(node)}
	operands, conditions := j.listOperands(node)
	oneTimeFilters, conditions := splitOneTimeFilters(node, conditions)
	j.pending = getProvidedSlots(operands)
	j.volatile, j.conjuncts = collect.Partition(conditions, (*tree.Expression).IsVolatile)
	outerVolatile, outerConjuncts := collect.Partition(request.conjuncts, (*tree.Expression).IsVolatile)
	j.conjuncts = append(j.conjuncts, outerConjuncts...)
	if j.side == nil {
		j.moveConditionsToLeaves(operands)
	}
	stages := j.listStages(operands)
	if len(operands) > 1 {
		j.conjuncts = p.addImpliedEqualities(j.conjuncts, j.pending)
	}
	j.required = j.conjuncts
	j.requireSlots(tree.GetInputs(outerVolatile...))
	for _, stage := range stages {
		if stage.call != nil || slices.ContainsFunc(stage.conditions, (*tree.Expression).HasSideEffects) {
			j.addSortedOperands(stage.operands)
		} else {
			j.addOperands(stage.operands)
		}
		j.result = p.planFilter(j.result, stage.conditions)
		if stage.call != nil {
			j.addCall(*stage.call, stage.identity)
		}
	}
	return p.planOneTimeFilters(planReset(p.planFilter(j.result, outerVolatile), j.memoTables), oneTimeFilters)
}

// moveConditionsToLeaves passes a volatile condition to the only operand that it reads, if that has side effects, which the condition
// may then precede. One that has side effects itself stays behind the joins.
func (j *conservativeJoin) moveConditionsToLeaves(operands []joinOperand) {
	for index, operand := range operands {
		if !operand.node.HasSideEffects() || operand.isOuter {
			continue
		}
		takesSideEffects := len(operands) == 1 && (operand.node.GetSubquery() != nil || !j.needsEarlySort())
		var local []*tree.Expression
		others := j.node.Provides.Subtract(operand.node.Provides)
		local, j.volatile = collect.Partition(j.volatile, func(e *tree.Expression) bool {
			return e.Inputs.Overlaps(operand.node.Provides) && !e.Inputs.Overlaps(others) && (!e.HasSideEffects() || takesSideEffects)
		})
		if len(operands) == 1 {
			j.conjuncts = append(j.conjuncts, local...)
		} else if local != nil {
			operands[index].node = tree.NewJoin(tree.InnerJoin, local, operand.node)
		}
	}
}

// joinStage joins operands, then tests the volatile conditions, and then joins call unless that is nil.
type joinStage struct {
	operands   []joinOperand
	conditions []*tree.Expression
	call       *joinOperand
	// identity is the key by which the rows of call are memoized, or nil if each of its input rows needs a call.
	identity tree.SlotSet
}

// listStages orders operands and j.volatile, and adds the slots that they read to j.request.
func (j *conservativeJoin) listStages(operands []joinOperand) (stages []joinStage) {
	for index := range operands {
		if operands[index].position = index; operands[index].node.IsTarget {
			operands[index].position = len(operands)
		}
		j.joinInputs = j.joinInputs.Union(operands[index].node.GetRequires(), tree.GetInputs(operands[index].conditions...))
	}
	j.requireSlots(j.joinInputs)
	j.joinInputs = j.joinInputs.Union(tree.GetInputs(collect.Filter(j.conjuncts, func(e *tree.Expression) bool {
		return len(collect.Filter(operands, func(o joinOperand) bool { return e.Inputs.Overlaps(o.node.Provides) })) > 1
	})...))
	allIdentity := j.node.GetRowIdentity()
	for remaining := operands; ; {
		stage := joinStage{operands: remaining}
		var later []joinOperand
		if index := slices.IndexFunc(remaining, isCallOperand); index >= 0 {
			stage.call = new(remaining[index])
			stage.operands, later = j.splitAtCall(remaining, *stage.call)
		}
		pending := getProvidedSlots(later)
		joinedIdentity := allIdentity.Subtract(pending)
		// As in PostgreSQL, a volatile condition that reads no relation runs for each row of the whole join.
		stage.conditions, j.volatile = collect.Partition(j.volatile, func(e *tree.Expression) bool {
			return stage.call == nil || e.Inputs.Overlaps(j.node.Provides) && !e.Inputs.Overlaps(pending)
		})
		stage.conditions = collect.Map(stage.conditions, func(e *tree.Expression) *tree.Expression {
			return j.memoizeCondition(e, j.getMemoKey(j.node.GetPrefixIdentity(e.Inputs), joinedIdentity))
		})
		j.requireSlots(tree.GetInputs(stage.conditions...))
		if stage.call == nil {
			return append(stages, stage)
		}
		earlier := collect.Filter(operands, func(o joinOperand) bool { return o.position < stage.call.position })
		stage.identity = j.getMemoKey(getProvidedSlots(earlier), joinedIdentity)
		j.requireSlots(stage.identity)
		stages, remaining = append(stages, stage), collect.Filter(later, func(o joinOperand) bool { return o.node != stage.call.node })
	}
}

// getMemoKey returns the part of joinedIdentity that is in prefix, or nil if that is all of it and the join runs only once.
func (j *conservativeJoin) getMemoKey(prefix, joinedIdentity tree.SlotSet) tree.SlotSet {
	if key := joinedIdentity.Intersect(prefix); len(key) < len(joinedIdentity) || j.side != nil {
		return append(tree.SlotSet{}, key...)
	}
	return nil
}

func (j *conservativeJoin) requireSlots(slots tree.SlotSet) {
	j.request.needed = j.request.needed.Union(slots)
}

// splitAtCall returns those of operands that precede call, which is the first call among them, and the others. An operand is later
// if it is joined to the result of a call, unless it is written before call and joined to the relations that call reads.
func (j *conservativeJoin) splitAtCall(operands []joinOperand, call joinOperand) (before, later []joinOperand) {
	calls, others := collect.Partition(operands, isCallOperand)
	edges := slices.Concat(collect.Map(others, joinOperand.getSlots), collect.Map(j.conjuncts, func(e *tree.Expression) tree.SlotSet { return e.Inputs }))
	earlier, following := collect.Partition(operands, func(o joinOperand) bool { return o.position < call.position })
	followingSlots := getProvidedSlots(following)
	start := j.node.Provides.Subtract(getProvidedSlots(operands)).Union(call.getSlots().Intersect(getProvidedSlots(earlier)))
	inputs := j.findConnectedSlots(start, earlier, collect.Filter(edges, func(edge tree.SlotSet) bool { return !edge.Overlaps(followingSlots) }))
	candidates := collect.Filter(others, func(o joinOperand) bool { return !o.node.Provides.Overlaps(inputs) })
	dependent := j.findConnectedSlots(getProvidedSlots(calls), candidates, edges)
	return collect.Partition(operands, func(o joinOperand) bool { return !o.isCall && !o.getSlots().Overlaps(dependent) })
}

// findConnectedSlots returns reached with the slots of those candidates that edges connect to it.
func (p *planner) findConnectedSlots(reached tree.SlotSet, candidates []joinOperand, edges []tree.SlotSet) tree.SlotSet {
	for {
		p.AddWork(len(edges) + len(candidates))
		adjacent := reached.Union(collect.Filter(edges, func(edge tree.SlotSet) bool { return edge.Overlaps(reached) })...)
		var added []joinOperand
		if added, candidates = collect.Partition(candidates, func(o joinOperand) bool { return o.node.Provides.Overlaps(adjacent) }); added == nil {
			return reached
		}
		reached = reached.Union(getProvidedSlots(added))
	}
}

// addOperands joins operands, which are no calls.
func (j *conservativeJoin) addOperands(operands []joinOperand) {
	var items []*tree.FromNode
	joinItems := func() {
		j.pending = j.pending.Subtract(tree.NewJoin(tree.InnerJoin, nil, items...).Provides)
		j.result, j.conjuncts = j.planOperands(j.result, items, j.conjuncts, j.pending, j.request)
		items = nil
	}
	var postponed []*tree.FromNode
	for _, operand := range operands {
		switch {
		case len(operands) > 1 && j.canPostpone(operand):
			postponed = append(postponed, operand.node)
		case !operand.isOuter:
			items = append(items, operand.node)
		case j.result == nil:
			items = []*tree.FromNode{tree.NewJoin(tree.LeftJoin, operand.conditions, tree.NewJoin(tree.InnerJoin, nil, items...), operand.node)}
		default:
			joinItems()
			j.addOuterJoin(operand)
		}
	}
	for _, node := range postponed {
		if items != nil {
			joinItems()
		}
		items = []*tree.FromNode{node}
	}
	joinItems()
}

// canPostpone reports whether operand has side effects that should wait for a row of the other operands, to which nothing joins it.
// It is then read whole, so a subquery qualifies only if the consumer needs all rows.
func (j *conservativeJoin) canPostpone(operand joinOperand) bool {
	node := operand.node
	_, isCommonTable := node.Source.(*tree.CommonTableSource)
	return node.HasSideEffects() && !operand.isOuter && (node.GetSubquery() == nil && !isCommonTable || j.request.demand == nil) && !node.Provides.Overlaps(j.joinInputs)
}

// takeConjuncts removes node from j.pending, and returns the conjuncts that are then ready.
func (j *conservativeJoin) takeConjuncts(node *tree.FromNode) (ready []*tree.Expression) {
	j.requireSlots(tree.GetInputs(j.conjuncts...))
	j.pending = j.pending.Subtract(node.Provides)
	j.conjuncts, ready = tree.SplitByInputs(j.conjuncts, j.pending)
	return ready
}

func (j *conservativeJoin) addOuterJoin(operand joinOperand) {
	ready := j.takeConjuncts(operand.node)
	on := j.addOuterEqualities(operand.conditions, j.required, operand.node, j.node.Provides)
	request, canOrder := j.request.forOperand(rewrite.AddStrictConditions(on, ready, operand.node, nil), j.request.needed, j.pending)
	j.result = j.planFilter(j.planJoin(j.result, operand.node, request, canOrder, true), ready)
}

func (j *conservativeJoin) needsEarlySort() bool {
	return len(j.request.order) > 0 && j.request.demand != nil
}

// addSortedOperands is addOperands that establishes the order of a consumer that may stop early, so that no call is made for the
// rows that it omits.
func (j *conservativeJoin) addSortedOperands(operands []joinOperand) {
	tieBreakers, canRescan := j.getTieBreakers(operands)
	j.requireSlots(tieBreakers)
	leading, order := *j, j.request.order
	j.addOperands(operands)
	if !j.needsEarlySort() || j.result.isOrdered || tree.GetInputs(tree.GetSortValues(order)...).Overlaps(j.pending) {
		return
	}
	needed, restrictions := j.request.needed.Union(tree.GetInputs(j.conjuncts...)), tree.ListRestrictions(leading.conjuncts, j.node.Provides)
	leadingCount := 1 + slices.IndexFunc(order, func(key tree.SortKey) bool { return findEquality(restrictions, key.Value) == nil })
	// Planning nested queries twice would take exponential time.
	if leadingCount > 0 && leadingCount < len(order) && collect.All(operands, func(o joinOperand) bool { return o.node.HasOnlyTables() }) {
		leading.request.order = order[:leadingCount]
		if leading.addOperands(operands); leading.result.isOrdered {
			j.result = j.planIncrementalSort(leading.result, order, leadingCount, needed)
			return
		}
	}
	if canRescan {
		j.result = j.planMultiPassSort(j.result, order, tieBreakers, needed)
	} else {
		j.result = j.planExternalSort(j.result, order, needed)
	}
}

// getTieBreakers returns the primary keys of the tables in operands, if those precede an early sort and yield the same rows in each scan.
func (j *conservativeJoin) getTieBreakers(operands []joinOperand) (keys tree.SlotSet, canRescan bool) {
	canRescan = j.needsEarlySort() && j.result == nil && !slices.ContainsFunc(j.conjuncts, (*tree.Expression).IsVolatile)
	for _, operand := range operands {
		canRescan = canRescan && operand.node.GetEffects()|tree.GetEffects(operand.conditions...) == 0
		operand.node.VisitLeaves(func(leaf *tree.FromNode) {
			if leaf.Table != nil {
				keys, canRescan = keys.Union(leaf.Table.GetKeySlots()), canRescan && !leaf.Table.IsUnlocked
			}
		})
	}
	if !canRescan {
		return nil, false
	}
	return keys, true
}

// addCall joins call, once for each value of identity unless that is nil.
func (j *conservativeJoin) addCall(call joinOperand, identity tree.SlotSet) {
	// No later operator may collect a batch of rows, for which the calls would run ahead of the consumer.
	defer func() {
		if j.result.isOrdered {
			j.request.demand = NewFixedDemand(1)
		}
	}()
	if call.isOuter && !call.isLateral {
		if identity != nil {
			identity = identity.Union(call.node.GetRowIdentity())
		}
		call.conditions = collect.Map(call.conditions, func(e *tree.Expression) *tree.Expression { return j.memoizeCondition(e, identity) })
		j.addOuterJoin(call)
		return
	}
	after, left := j.takeConjuncts(call.node), j.result
	request := planRequest{conjuncts: rewrite.AddStrictConditions(call.conditions, after, call.node, call.getSlots()), needed: j.request.needed}
	if !call.isOuter {
		enclosing := j
		if j.side != nil {
			enclosing = j.side.owner
		}
		after, request.conjuncts = tree.SplitByInputs(after, enclosing.node.Provides.Subtract(call.getSlots()))
	}
	if left.isOrdered {
		if request.demand = j.request.demand; request.demand != nil && len(j.pending) > 0 {
			request.demand = NewFixedDemand(1)
		}
	}
	right := j.planCall(call, request)
	if identity != nil {
		right = j.planMemoized(right, identity, request.needed)
	}
	joined := j.planNestedLoop(left, right, call.node.Provides, call.isOuter)
	joined.isOrdered = left.isOrdered
	j.result = j.planFilter(joined, after)
}

func (j *conservativeJoin) addMemoTable() int {
	if j.side != nil {
		return j.side.owner.addMemoTable()
	}
	j.memoTables = append(j.memoTables, j.AllocateState())
	return j.memoTables[len(j.memoTables)-1]
}

// memoizeCondition returns condition, evaluated once for each value of identity if it has side effects and identity is not nil.
func (j *conservativeJoin) memoizeCondition(condition *tree.Expression, identity tree.SlotSet) *tree.Expression {
	if identity == nil || !condition.HasSideEffects() {
		return condition
	}
	arguments := append([]*tree.Expression{condition}, NewUntypedSlots(identity)...)
	return tree.NewExpression(tree.Expression{Kind: tree.OncePerRowKind, ID: j.addMemoTable(), ValueType: types.Bool, Arguments: arguments})
}

// planMemoized runs input once for each value of identity.
func (j *conservativeJoin) planMemoized(input *Node, identity, needed tree.SlotSet) *Node {
	stateID, saved := j.addMemoTable(), input.Provides.Intersect(needed)
	return input.wrap("Memoize", &MemoizeOperator{Input: input, Identity: identity, Saved: saved, StateID: stateID})
}
