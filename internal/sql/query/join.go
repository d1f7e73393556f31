package query

import (
	"slices"

	"spate/internal/sql/builtin"
)

// flatten returns the operands and the conditions of the inner join n and of the inner joins inside it.
func (n *fromNode) flatten() (items []*fromNode, conditions []*expression) {
	for _, child := range n.children {
		if child.kind == innerJoin && !child.isPresenceUsed {
			innerItems, innerConditions := child.flatten()
			items, conditions = append(items, innerItems...), append(conditions, innerConditions...)
		} else {
			items = append(items, child)
		}
	}
	return items, append(conditions, n.conditions...)
}

// getOnlyTable returns the table and the conditions of n, or nil if n is more than one filtered table.
func (n *fromNode) getOnlyTable() (*tableSource, []*expression) {
	if n.kind != innerJoin || n.isPresenceUsed {
		return n.table, nil
	}
	if items, conditions := n.flatten(); len(items) == 1 && items[0].table != nil {
		return items[0].table, conditions
	}
	return nil, nil
}

// planFrom plans node. The result applies every conjunct of request.
func (c *compiler) planFrom(node *fromNode, request planRequest) (result *plan) {
	request.order = filterItems(request.order, func(key sortKey) bool { return key.value.inputs.overlaps(node.provides) })
	switch {
	case node.table != nil:
		result = c.planTable(node.table, request)
	case node.kind == noJoin:
		result = c.planRemainingFilter(c.planNumberedLeaf(node, request), request.conjuncts)
	case node.isPresenceUsed && node.presence != nil:
		late, early := splitByInputs(request.conjuncts, node.presence)
		result = c.planInnerJoin(node, planRequest{conjuncts: early, needed: request.needed.union(getInputs(late...)), demand: request.getUnorderedDemand()})
		result = c.planFilter(c.planAssignments(result, []assignment{{node.presence[0], trueConstant}}), late)
		result.isOrdered = false
	case node.kind == innerJoin:
		result = c.planInnerJoin(node, request)
	case node.kind == leftJoin:
		result = c.planLeftJoin(node, request)
	default:
		result = c.planFullJoin(node, request)
	}
	result.isOrdered = result.isOrdered || result.isSingleRow || len(request.order) == 0
	return result
}

// forOperand returns the request for one operand of a join, before which at most one row has been
// joined. later holds the slots of the operands after it. canOrder reports whether the order of this
// operand decides that of the join.
func (r planRequest) forOperand(conjuncts []*expression, needed, later slotSet) (_ planRequest, canOrder bool) {
	if getInputs(getSortValues(r.order)...).overlaps(later) {
		return planRequest{conjuncts: conjuncts, needed: needed}, false
	}
	r.conjuncts, r.needed = conjuncts, needed
	return r, true
}

func splitByInputs(conjuncts []*expression, slots slotSet) (reading, others []*expression) {
	return partitionItems(conjuncts, func(e *expression) bool { return e.inputs.overlaps(slots) })
}

// planInnerJoin builds a left-deep join.
func (c *compiler) planInnerJoin(node *fromNode, request planRequest) *plan {
	if node.containsSideEffects() {
		return c.planConservativeJoin(node, request)
	}
	items, conditions := node.flatten()
	guards, conditions := node.splitGuards(conditions)
	volatile, conjuncts := partitionItems(slices.Concat(conditions, request.conjuncts), (*expression).isVolatile)
	if len(items) > 1 {
		conjuncts = c.addImpliedEqualities(conjuncts, node.provides)
	}
	request.needed = request.needed.union(getInputs(volatile...))
	result, _ := c.planOperands(nil, items, conjuncts, nil, request)
	return c.planGuards(c.planFilter(result, volatile), guards)
}

// planOperands joins items to result, which may be nil, in the cheapest order. It applies conjuncts in place of those of request,
// and returns the ones that read a slot of later.
func (c *compiler) planOperands(result *plan, items []*fromNode, conjuncts []*expression, later slotSet, request planRequest) (*plan, []*expression) {
	remaining, conjuncts := splitByInputs(conjuncts, later)
	pending := newJoin(innerJoin, nil, items...).provides.union(later)
	needed := request.needed.union(getInputs(remaining...)).union(mapItems(items, (*fromNode).getRequires)...)
	for _, item := range c.orderOperands(items, conjuncts, request) {
		pending = pending.subtract(item.provides)
		var ready []*expression
		conjuncts, ready = splitByInputs(conjuncts, pending)
		itemRequest, canOrder := request.forOperand(ready, needed.union(getInputs(conjuncts...)), pending)
		if result == nil {
			result = c.planFrom(item, itemRequest)
			result.isOrdered = result.isOrdered && canOrder
		} else {
			result = c.planJoin(result, item, itemRequest, canOrder, false)
		}
	}
	if result == nil {
		result = planResult()
		result.isOrdered = len(request.order) == 0
	}
	return c.planFilter(result, conjuncts), remaining
}

// addImpliedEqualities adds b = x for each a = b and a = x, where x does not depend on the join.
func (c *compiler) addImpliedEqualities(conjuncts []*expression, provides slotSet) []*expression {
	type equality struct{ left, right *expression }
	var links, bindings []equality
	for _, e := range conjuncts {
		if e.kind != comparisonKind || e.accepted != builtin.Equal {
			continue
		}
		for _, pair := range []equality{{e.arguments[0], e.arguments[1]}, {e.arguments[1], e.arguments[0]}} {
			switch {
			case pair.left.kind != slotKind || !provides.contains(pair.left.index):
			case !pair.right.inputs.overlaps(provides):
				bindings = append(bindings, pair)
			case pair.right.kind == slotKind:
				links = append(links, pair)
			}
		}
	}
	for index := 0; index < len(bindings); index++ {
		c.addWork(len(links))
		for _, link := range links {
			if !link.left.isEqual(bindings[index].left) {
				continue
			}
			if c.addWork(len(bindings)); !slices.ContainsFunc(bindings, func(b equality) bool { return b.left.isEqual(link.right) }) {
				bindings = append(bindings, equality{link.right, bindings[index].right})
				conjuncts = append(conjuncts, newComparison(builtin.Equal, link.right, bindings[index].right))
			}
		}
	}
	return conjuncts
}

func (c *compiler) planLeftJoin(node *fromNode, request planRequest) *plan {
	left, right := node.children[0], node.children[1]
	after, before := partitionItems(request.conjuncts, func(e *expression) bool { return e.isVolatile() || e.inputs.overlaps(right.provides) })
	needed := request.needed.union(getInputs(after...))
	leftRequest, canOrder := request.forOperand(before, needed.union(getInputs(node.conditions...), right.getRequires()), right.provides)
	leftPlan := c.planFrom(left, leftRequest)
	leftPlan.isOrdered = leftPlan.isOrdered && canOrder
	required, _ := left.listRequiredConditions()
	on := c.addOuterEqualities(node.conditions, slices.Concat(before, required), right, node.provides)
	request.conjuncts, request.needed = addStrictConditions(on, after, right), needed
	return c.planFilter(c.planJoin(leftPlan, right, request, true, true), after)
}

// planJoin joins right to left on the conjuncts of request. canOrder is the result of forOperand.
func (c *compiler) planJoin(left *plan, right *fromNode, request planRequest, canOrder, isOuter bool) (result *plan) {
	if left.isSingleRow {
		rightPlan := c.planFrom(right, request)
		result = c.planNestedLoop(left, rightPlan, right.provides, isOuter)
		result.isOrdered, result.isSingleRow = canOrder && rightPlan.isOrdered, rightPlan.isSingleRow
		return result
	}
	if request.order = nil; !left.isOrdered {
		request.demand = nil
	}
	joining, local := partitionItems(request.conjuncts, func(e *expression) bool { return e.isVolatile() || e.inputs.overlaps(left.provides) })
	join := newHashJoin(left.provides, right.provides, joining)
	switch {
	case right.getRequires().overlaps(left.provides) || c.prefersProbes(right, request.conjuncts, local, len(join.leftKeys) > 0):
		if result = c.planLookupJoin(left, right, request, isOuter); result == nil {
			result = c.planProbeJoin(left, right, request, isOuter)
		}
	default:
		needed := request.needed.union(getInputs(joining...))
		join.keepsLeft = isOuter
		result = c.planHashJoin(join, left, c.planFrom(right, planRequest{conjuncts: local, needed: needed}), needed)
	}
	result.isOrdered = left.isOrdered
	return result
}

// prefersProbes reports whether right should be read once per outer row with conjuncts, and not once with local.
func (c *compiler) prefersProbes(right *fromNode, conjuncts, local []*expression, hasHashKeys bool) bool {
	if !right.isRepeatable() || c.isSingleKey(right, local) {
		return false
	}
	if source, conditions := right.getOnlyTable(); source != nil && c.choosePath(source, planRequest{conjuncts: slices.Concat(conditions, conjuncts)}).isCorrelated() {
		return true
	}
	probe, whole := c.estimateNode(right, planRequest{conjuncts: conjuncts}), c.estimateNode(right, planRequest{conjuncts: local})
	return probe.cost < whole.cost && (probe.cost < whole.cost/listLength || !hasHashKeys)
}

func getJoinLabel(method string, isOuter bool) string {
	if isOuter {
		return method + " Left Join"
	}
	return method + " Join"
}

// newOuterJoin returns a step that calls next for each match that linkMatches finds, or once with
// nullable cleared if there is none and isOuter is set.
func (c *compiler) newOuterJoin(isOuter bool, nullable slotSet, next step, linkMatches func(next step) step) step {
	if !isOuter {
		return linkMatches(next)
	}
	isMatched := c.allocateSlots(1)
	run := linkMatches(func(f *frame) error {
		f.slots[isMatched] = trueValue
		return next(f)
	})
	return func(f *frame) error {
		f.slots[isMatched] = falseValue
		if err := run(f); err != nil || f.slots[isMatched].Bool() {
			return err
		}
		f.clearSlots(nullable)
		return next(f)
	}
}

func (c *compiler) planNestedLoop(left, right *plan, nullable slotSet, isOuter bool) *plan {
	return newPlan(getJoinLabel("Nested Loop", isOuter), left.provides.union(nullable), func(next step) step {
		return c.build(left, c.newOuterJoin(isOuter, nullable, next, func(next step) step { return c.build(right, next) }))
	}, left, right)
}

// planProbeJoin runs right for each row of left, in batches unless the consumer may stop early.
func (c *compiler) planProbeJoin(left *plan, right *fromNode, request planRequest, isOuter bool) *plan {
	rightPlan := c.planFrom(right, planRequest{conjuncts: request.conjuncts, needed: request.needed})
	if rightPlan.adaptive != nil && request.demand == nil {
		left = rightPlan.adaptive.planPreload(left, request.needed.union(getInputs(request.conjuncts...), right.getRequires()))
	}
	return c.planNestedLoop(left, rightPlan, right.provides, isOuter)
}

// planLookupJoin reads right by its primary key for many rows of left at once. It returns nil if the
// conjuncts do not give the whole key.
func (c *compiler) planLookupJoin(left *plan, right *fromNode, request planRequest, isOuter bool) *plan {
	source, conditions := right.getOnlyTable()
	if source == nil {
		return nil
	}
	request.conjuncts = slices.Concat(conditions, request.conjuncts)
	scan := c.newTableScan(source, request)
	if !scan.path.isSingleKey() || !scan.path.index.IsPrimary() {
		return nil
	}
	label := getJoinLabel("Lookup", isOuter) + " on " + source.table.Name
	return newPlan(label, left.provides.union(right.provides), func(next step) step {
		lookup := &batchLookup{
			saved: left.provides.intersect(request.needed.union(getInputs(scan.filter...))), options: scan.options,
			demand: request.demand, appendKey: scan.appendSingleKey, state: newState[lookupState](c),
		}
		return lookup.link(c, left, c.newOuterJoin(isOuter, right.provides, next, func(next step) step {
			return lookup.newDecoder(source, scan.decoder, scan.decodesTextKey, newFilter(scan.filter, next))
		}))
	}, left)
}

// hashJoin stores the rows of its right side in a hash table. Without keys it is a nested loop over them.
type hashJoin struct {
	leftKeys, rightKeys   []evaluator
	filter                []*expression
	keepsLeft, keepsRight bool
}

func newHashJoin(left, right slotSet, conjuncts []*expression) *hashJoin {
	join := &hashJoin{}
	for _, e := range conjuncts {
		if e.kind == comparisonKind && e.accepted == builtin.Equal && !e.isVolatile() {
			first, second := e.arguments[0], e.arguments[1]
			if first.inputs.overlaps(right) {
				first, second = second, first
			}
			if !first.inputs.overlaps(right) && !second.inputs.overlaps(left) {
				join.leftKeys, join.rightKeys = append(join.leftKeys, first.evaluate), append(join.rightKeys, second.evaluate)
				continue
			}
		}
		join.filter = append(join.filter, e)
	}
	return join
}

type hashState struct {
	keys keyTable
	rows rowBuffer
	// buckets holds the indexes of the rows with each key.
	buckets   [][]int
	isMatched []bool
	current   int
	isBuilt   bool
}

func (h *hashState) reset(f *frame) {
	h.keys.reset(f)
	h.rows.reset(f)
	h.buckets, h.isMatched, h.isBuilt = recycleBuffer(h.buckets), recycleBuffer(h.isMatched), false
}

func (h *hashState) addRow(f *frame, keys []evaluator, saved slotSet) error {
	hasNull, err := h.keys.evaluateKey(f, keys)
	if err != nil {
		return err
	}
	if !hasNull {
		bucket, isNew, err := h.keys.add(f)
		if err != nil {
			return err
		}
		if isNew {
			h.buckets = append(h.buckets, nil)
		}
		h.buckets[bucket] = append(h.buckets[bucket], h.rows.rowCount)
	}
	h.isMatched = append(h.isMatched, false)
	return h.rows.addSlots(f, saved)
}

func (h *hashState) emitMatches(f *frame, keys []evaluator, saved slotSet, next step) error {
	if hasNull, err := h.keys.evaluateKey(f, keys); err != nil || hasNull {
		return err
	}
	if bucket, found := h.keys.find(); found {
		for _, h.current = range h.buckets[bucket] {
			f.restoreSlots(saved, h.rows.getRow(h.current))
			if err := f.emit(next); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *compiler) planHashJoin(join *hashJoin, left, right *plan, needed slotSet) *plan {
	label, saved := getJoinLabel("Hash", join.keepsLeft), right.provides.intersect(needed)
	if join.keepsRight {
		label = "Hash Full Join"
	}
	return newPlan(label, left.provides.union(right.provides), func(next step) step {
		key := newState[hashState](c)
		runRight := c.build(right, func(f *frame) error { return key.get(f).addRow(f, join.rightKeys, saved) })
		ensureBuilt := func(f *frame, state *hashState) error {
			if state.isBuilt {
				return nil
			}
			state.isBuilt = true
			return runRight(f)
		}
		runLeft := c.build(left, c.newOuterJoin(join.keepsLeft, saved, next, func(next step) step {
			consume := newFilter(join.filter, func(f *frame) error {
				state := key.get(f)
				state.isMatched[state.current] = true
				return next(f)
			})
			return func(f *frame) error {
				state := key.get(f)
				if err := ensureBuilt(f, state); err != nil {
					return err
				}
				return state.emitMatches(f, join.leftKeys, saved, consume)
			}
		}))
		return func(f *frame) error {
			state := key.get(f)
			state.reset(f)
			if err := runLeft(f); err != nil || !join.keepsRight {
				return err
			}
			err := ensureBuilt(f, state)
			f.clearSlots(left.provides)
			for index := 0; err == nil && index < len(state.isMatched); index++ {
				if !state.isMatched[index] {
					f.restoreSlots(saved, state.rows.getRow(index))
					err = f.emit(next)
				}
			}
			return err
		}
	}, left, right)
}

func (c *compiler) planFullJoin(node *fromNode, request planRequest) *plan {
	left, right := node.children[0], node.children[1]
	needed := request.needed.union(getInputs(request.conjuncts...), getInputs(node.conditions...))
	join := newHashJoin(left.provides, right.provides, node.conditions)
	join.keepsLeft, join.keepsRight = true, true
	joined := c.planHashJoin(join, c.planFrom(left, planRequest{needed: needed}), c.planFrom(right, planRequest{needed: needed}), needed)
	return c.planFilter(joined, request.conjuncts)
}
