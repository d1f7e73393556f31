package query

import (
	"slices"

	"spate/internal/sql/types"
)

// conservativeJoin plans an inner join with side effects so that they do not depend on statistics or indexes. Each call runs as
// late as possible, after all relations and conditions that do not depend on its result, and once for each row of the relations that
// are written before it. Between two calls, the order and the methods of joins are free.
type conservativeJoin struct {
	*compiler
	node    *fromNode
	request planRequest
	// result joins the operands so far. It is nil before the first. pending holds the slots of the other operands.
	result  *plan
	pending slotSet
	// conjuncts and volatile hold the conditions that result does not apply yet.
	conjuncts, volatile []*expression
	memoTables          []stateKey[memoTable]
	// joinInputs holds the slots that operands, and conditions on several operands, read.
	joinInputs slotSet
	// required holds the initial conjuncts.
	required []*expression
}

// joinOperand is an operand of an inner join, or the right side of a left join with the conditions of its ON clause.
type joinOperand struct {
	node       *fromNode
	isOuter    bool
	conditions []*expression
	// isCall is set if the operand has side effects for each row to which it is joined.
	isCall bool
	// position counts the operands in written order.
	position int
}

// getSlots returns the slots that o provides or reads.
func (o joinOperand) getSlots() slotSet {
	return o.node.provides.union(o.node.getRequires(), getInputs(o.conditions...))
}

func getProvidedSlots(operands []joinOperand) slotSet {
	return slotSet(nil).union(mapItems(operands, func(o joinOperand) slotSet { return o.node.provides })...)
}

// listOperands is node.flatten that also splits the left joins that contain a call.
func (j *conservativeJoin) listOperands(node *fromNode) (operands []joinOperand, conditions []*expression) {
	isLateralCall := func(item *fromNode) bool {
		return item.containsSideEffects() && item.getRequires().overlaps(j.node.provides)
	}
	items, ownConditions := node.flatten()
	for _, item := range items {
		if item.kind == leftJoin {
			parts, leftConditions := j.listOperands(&fromNode{kind: innerJoin, children: item.children[:1]})
			parts = append(parts, joinOperand{
				node: item.children[1], isOuter: true, conditions: item.conditions,
				isCall: isLateralCall(item.children[1]) || slices.ContainsFunc(item.conditions, repeatsSideEffects),
			})
			if slices.ContainsFunc(parts, isCallOperand) || slices.ContainsFunc(leftConditions, repeatsSideEffects) {
				operands, conditions = append(operands, parts...), append(conditions, leftConditions...)
				continue
			}
		}
		operands = append(operands, joinOperand{node: item, isCall: isLateralCall(item)})
	}
	return operands, append(conditions, ownConditions...)
}

func isCallOperand(o joinOperand) bool { return o.isCall }

// planConservativeJoin is planInnerJoin for a node that containsSideEffects.
func (c *compiler) planConservativeJoin(node *fromNode, request planRequest) *plan {
	j := &conservativeJoin{compiler: c, node: node, request: request}
	operands, conditions := j.listOperands(node)
	guards, conditions := node.splitGuards(conditions)
	j.pending = getProvidedSlots(operands)
	j.volatile, j.conjuncts = partitionItems(conditions, (*expression).isVolatile)
	outerVolatile, outerConjuncts := partitionItems(request.conjuncts, (*expression).isVolatile)
	j.conjuncts = append(j.conjuncts, outerConjuncts...)
	j.moveConditionsToLeaves(operands)
	stages := j.listStages(operands)
	if len(operands) > 1 {
		j.conjuncts = c.addImpliedEqualities(j.conjuncts, j.pending)
	}
	j.required = j.conjuncts
	j.requireSlots(getInputs(outerVolatile...))
	for _, stage := range stages {
		if stage.call != nil || slices.ContainsFunc(stage.conditions, hasSideEffects) {
			j.addSortedOperands(stage.operands)
		} else {
			j.addOperands(stage.operands)
		}
		j.result = c.planFilter(j.result, stage.conditions)
		if stage.call != nil {
			j.addCall(*stage.call, stage.identity)
		}
	}
	return c.planGuards(j.planMemoReset(c.planFilter(j.result, outerVolatile)), guards)
}

// moveConditionsToLeaves passes a volatile condition to the only operand that it reads, if that has side effects, which the condition
// may then precede. One that has side effects itself stays behind the joins.
func (j *conservativeJoin) moveConditionsToLeaves(operands []joinOperand) {
	for index, operand := range operands {
		if !operand.node.hasSideEffects || operand.isOuter {
			continue
		}
		takesSideEffects := len(operands) == 1 && (operand.node.refusesLock || !j.needsEarlySort())
		var local []*expression
		others := j.node.provides.subtract(operand.node.provides)
		local, j.volatile = partitionItems(j.volatile, func(e *expression) bool {
			return e.inputs.overlaps(operand.node.provides) && !e.inputs.overlaps(others) && (!e.hasSideEffects || takesSideEffects)
		})
		if len(operands) == 1 {
			j.conjuncts = append(j.conjuncts, local...)
		} else if local != nil {
			operands[index].node = newJoin(innerJoin, local, operand.node)
		}
	}
}

// joinStage joins operands, then tests the volatile conditions, and then joins call unless that is nil.
type joinStage struct {
	operands   []joinOperand
	conditions []*expression
	call       *joinOperand
	// identity is the key by which the rows of call are memoized, or nil if each of its input rows needs a call.
	identity slotSet
}

// listStages orders operands and j.volatile, and adds the slots that they read to j.request.
func (j *conservativeJoin) listStages(operands []joinOperand) (stages []joinStage) {
	for index := range operands {
		if operands[index].position = index; operands[index].node.isTarget {
			operands[index].position = len(operands)
		}
		j.joinInputs = j.joinInputs.union(operands[index].node.getRequires(), getInputs(operands[index].conditions...))
	}
	j.requireSlots(j.joinInputs)
	j.joinInputs = j.joinInputs.union(getInputs(filterItems(j.conjuncts, func(e *expression) bool {
		return len(filterItems(operands, func(o joinOperand) bool { return e.inputs.overlaps(o.node.provides) })) > 1
	})...))
	allIdentity := j.node.getRowIdentity()
	for remaining := operands; ; {
		stage := joinStage{operands: remaining}
		var later []joinOperand
		if index := slices.IndexFunc(remaining, isCallOperand); index >= 0 {
			stage.call = new(remaining[index])
			stage.operands, later = j.splitAtCall(remaining, *stage.call)
		}
		pending := getProvidedSlots(later)
		joinedIdentity := allIdentity.subtract(pending)
		// As in PostgreSQL, a volatile condition that reads no relation runs for each row of the whole join.
		stage.conditions, j.volatile = partitionItems(j.volatile, func(e *expression) bool {
			return stage.call == nil || e.inputs.overlaps(j.node.provides) && !e.inputs.overlaps(pending)
		})
		stage.conditions = mapItems(stage.conditions, func(e *expression) *expression {
			return j.memoizeCondition(e, getMemoKey(j.node.getPrefixIdentity(e.inputs), joinedIdentity))
		})
		j.requireSlots(getInputs(stage.conditions...))
		if stage.call == nil {
			return append(stages, stage)
		}
		earlier := filterItems(operands, func(o joinOperand) bool { return o.position < stage.call.position })
		stage.identity = getMemoKey(getProvidedSlots(earlier), joinedIdentity)
		j.requireSlots(stage.identity)
		stages, remaining = append(stages, stage), filterItems(later, func(o joinOperand) bool { return o.node != stage.call.node })
	}
}

// getMemoKey returns the part of joinedIdentity that is in prefix, or nil if that is all of it.
func getMemoKey(prefix, joinedIdentity slotSet) slotSet {
	if key := joinedIdentity.intersect(prefix); len(key) < len(joinedIdentity) {
		return append(slotSet{}, key...)
	}
	return nil
}

func (j *conservativeJoin) requireSlots(slots slotSet) {
	j.request.needed = j.request.needed.union(slots)
}

// splitAtCall returns those of operands that precede call, which is the first call among them, and the others. An operand is later
// if it is joined to the result of a call, unless it is written before call and joined to the relations that call reads.
func (j *conservativeJoin) splitAtCall(operands []joinOperand, call joinOperand) (before, later []joinOperand) {
	calls, others := partitionItems(operands, isCallOperand)
	edges := slices.Concat(mapItems(others, joinOperand.getSlots), mapItems(j.conjuncts, func(e *expression) slotSet { return e.inputs }))
	earlier, following := partitionItems(operands, func(o joinOperand) bool { return o.position < call.position })
	followingSlots := getProvidedSlots(following)
	start := j.node.provides.subtract(getProvidedSlots(operands)).union(call.getSlots().intersect(getProvidedSlots(earlier)))
	inputs := j.findConnectedSlots(start, earlier, filterItems(edges, func(edge slotSet) bool { return !edge.overlaps(followingSlots) }))
	candidates := filterItems(others, func(o joinOperand) bool { return !o.node.provides.overlaps(inputs) })
	dependent := j.findConnectedSlots(getProvidedSlots(calls), candidates, edges)
	return partitionItems(operands, func(o joinOperand) bool { return !o.isCall && !o.getSlots().overlaps(dependent) })
}

// findConnectedSlots returns reached with the slots of those candidates that edges connect to it.
func (c *compiler) findConnectedSlots(reached slotSet, candidates []joinOperand, edges []slotSet) slotSet {
	for {
		c.addWork(len(edges) + len(candidates))
		adjacent := reached.union(filterItems(edges, func(edge slotSet) bool { return edge.overlaps(reached) })...)
		var added []joinOperand
		if added, candidates = partitionItems(candidates, func(o joinOperand) bool { return o.node.provides.overlaps(adjacent) }); added == nil {
			return reached
		}
		reached = reached.union(getProvidedSlots(added))
	}
}

// addOperands joins operands, which are no calls.
func (j *conservativeJoin) addOperands(operands []joinOperand) {
	var items []*fromNode
	joinItems := func() {
		j.pending = j.pending.subtract(newJoin(innerJoin, nil, items...).provides)
		j.result, j.conjuncts = j.planOperands(j.result, items, j.conjuncts, j.pending, j.request)
		items = nil
	}
	var postponed []*fromNode
	for _, operand := range operands {
		switch {
		case len(operands) > 1 && j.canPostpone(operand):
			postponed = append(postponed, operand.node)
		case !operand.isOuter:
			items = append(items, operand.node)
		case j.result == nil:
			items = []*fromNode{newJoin(leftJoin, operand.conditions, newJoin(innerJoin, nil, items...), operand.node)}
		default:
			joinItems()
			j.addOuterJoin(operand)
		}
	}
	for _, node := range postponed {
		if items != nil {
			joinItems()
		}
		items = []*fromNode{node}
	}
	joinItems()
}

// canPostpone reports whether operand has side effects that should wait for a row of the other operands, to which nothing joins it.
// It is then read whole, so a subquery qualifies only if the consumer needs all rows.
func (j *conservativeJoin) canPostpone(operand joinOperand) bool {
	node := operand.node
	return node.hasSideEffects && !operand.isOuter && (node.inner == nil || j.request.demand == nil) && !node.provides.overlaps(j.joinInputs)
}

// takeConjuncts removes node from j.pending, and returns the conjuncts that are then ready.
func (j *conservativeJoin) takeConjuncts(node *fromNode) (ready []*expression) {
	j.requireSlots(getInputs(j.conjuncts...))
	j.pending = j.pending.subtract(node.provides)
	j.conjuncts, ready = splitByInputs(j.conjuncts, j.pending)
	return ready
}

func (j *conservativeJoin) addOuterJoin(operand joinOperand) {
	ready := j.takeConjuncts(operand.node)
	on := j.addOuterEqualities(operand.conditions, j.required, operand.node, j.node.provides)
	request, canOrder := j.request.forOperand(addStrictConditions(on, ready, operand.node), j.request.needed, j.pending)
	j.result = j.planFilter(j.planJoin(j.result, operand.node, request, canOrder, true), ready)
}

func (j *conservativeJoin) needsEarlySort() bool {
	return len(j.request.order) > 0 && j.request.demand != nil
}

// addSortedOperands is addOperands that establishes the order of a consumer that may stop early, so that no call is made for the
// rows that it omits.
func (j *conservativeJoin) addSortedOperands(operands []joinOperand) {
	leading, order := *j, j.request.order
	j.addOperands(operands)
	if !j.needsEarlySort() || j.result.isOrdered || getInputs(getSortValues(order)...).overlaps(j.pending) {
		return
	}
	needed, restrictions := j.request.needed.union(getInputs(j.conjuncts...)), listRestrictions(leading.conjuncts, j.node.provides)
	leadingCount := 1 + slices.IndexFunc(order, func(key sortKey) bool { return findEquality(restrictions, key.value) == nil })
	// Planning nested queries twice would take exponential time.
	if leadingCount > 0 && leadingCount < len(order) && allItems(operands, func(o joinOperand) bool { return o.node.hasOnlyTables() }) {
		leading.request.order = order[:leadingCount]
		if leading.addOperands(operands); leading.result.isOrdered {
			j.result = j.planIncrementalSort(leading.result, order, leadingCount, needed)
			return
		}
	}
	j.result = j.planSort(j.result, order, needed, nil)
}

// addCall joins call, once for each value of identity unless that is nil.
func (j *conservativeJoin) addCall(call joinOperand, identity slotSet) {
	// No later operator may collect a batch of rows, for which the calls would run ahead of the consumer.
	defer func() {
		if j.result.isOrdered {
			j.request.demand = newFixedDemand(1)
		}
	}()
	if !call.node.getRequires().overlaps(j.node.provides) {
		if identity != nil {
			identity = identity.union(call.node.getRowIdentity())
		}
		call.conditions = mapItems(call.conditions, func(e *expression) *expression { return j.memoizeCondition(e, identity) })
		j.addOuterJoin(call)
		return
	}
	after, left := j.takeConjuncts(call.node), j.result
	request := planRequest{conjuncts: addStrictConditions(call.conditions, after, call.node), needed: j.request.needed}
	if !call.isOuter {
		after, request.conjuncts = splitByInputs(after, j.node.provides.subtract(call.getSlots()))
	}
	if left.isOrdered {
		if request.demand = j.request.demand; request.demand != nil && len(j.pending) > 0 {
			request.demand = newFixedDemand(1)
		}
	}
	right := j.planFrom(call.node, request)
	if input := right; identity != nil {
		c, key, saved := j.compiler, j.addMemoTable(), input.provides.intersect(request.needed)
		right = input.wrap("Memoize", func(next step) step {
			return newMemoizedStep(key, identity, saved, func(next step) step { return c.build(input, next) }, next)
		})
	}
	joined := j.planNestedLoop(left, right, call.node.provides, call.isOuter)
	joined.isOrdered = left.isOrdered
	j.result = j.planFilter(joined, after)
}

func (j *conservativeJoin) addMemoTable() stateKey[memoTable] {
	j.memoTables = append(j.memoTables, newState[memoTable](j.compiler))
	return j.memoTables[len(j.memoTables)-1]
}

// memoizeCondition returns condition, evaluated once for each value of identity if it has side effects and identity is not nil.
func (j *conservativeJoin) memoizeCondition(condition *expression, identity slotSet) *expression {
	if identity == nil || !condition.hasSideEffects {
		return condition
	}
	isTrue := j.allocateSlots(1)
	run := newMemoizedStep(j.addMemoTable(), identity, nil, func(next step) step { return newFilter([]*expression{condition}, next) }, func(f *frame) error {
		f.slots[isTrue] = trueValue
		return nil
	})
	result := newExpression(callKind, "memoized", types.Bool, func(f *frame) (types.Value, error) {
		f.slots[isTrue] = falseValue
		err := run(f)
		return f.slots[isTrue], err
	}, condition)
	result.inputs = result.inputs.union(identity)
	return result
}

// planMemoReset empties the memo tables whenever input starts again.
func (j *conservativeJoin) planMemoReset(input *plan) *plan {
	return planReset(j.compiler, input, j.memoTables, (*memoTable).reset)
}
