package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/rewrite"
	"spate/internal/sql/tree"
)

// planFrom plans node. The result applies every conjunct of request.
func (c *compiler) planFrom(node *tree.FromNode, request planRequest) (result *plan) {
	request.order = collect.Filter(request.order, func(key tree.SortKey) bool { return key.Value.Inputs.Overlaps(node.Provides) })
	switch {
	case node.Table != nil:
		result = c.planTable(node.Table, request)
	case node.Kind == tree.NoJoin:
		result = c.planRemainingFilter(c.planRepeatableLeaf(node, request), request.conjuncts)
	case node.IsPresenceUsed && node.Presence != nil:
		late, early := tree.SplitByInputs(request.conjuncts, node.Presence)
		result = c.planInnerJoin(node, planRequest{conjuncts: early, needed: request.needed.Union(tree.GetInputs(late...)), demand: request.getUnorderedDemand()})
		result = c.planFilter(c.planAssignments(result, []tree.Assignment{{Slot: node.Presence[0], Value: tree.TrueConstant}}), late)
		result.isOrdered = false
	case node.Kind == tree.InnerJoin:
		result = c.planInnerJoin(node, request)
	case node.Kind == tree.LeftJoin && (filtersNestedCall(node) || c.findRepeatedSide(node) != nil && joinsCall(node)):
		result = c.planConservativeJoin(tree.NewJoin(tree.InnerJoin, nil, node), request)
	case node.Kind == tree.LeftJoin:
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
func (r planRequest) forOperand(conjuncts []*tree.Expression, needed, later tree.SlotSet) (_ planRequest, canOrder bool) {
	if tree.GetInputs(tree.GetSortValues(r.order)...).Overlaps(later) {
		return planRequest{conjuncts: conjuncts, needed: needed}, false
	}
	r.conjuncts, r.needed = conjuncts, needed
	return r, true
}

// planInnerJoin builds a left-deep join.
func (c *compiler) planInnerJoin(node *tree.FromNode, request planRequest) *plan {
	if node.ContainsSideEffects() {
		return c.planConservativeJoin(node, request)
	}
	items, conditions := node.Flatten()
	guards, conditions := splitGuards(node, conditions)
	volatile, conjuncts := collect.Partition(slices.Concat(conditions, request.conjuncts), (*tree.Expression).IsVolatile)
	if len(items) > 1 {
		conjuncts = c.addImpliedEqualities(conjuncts, node.Provides)
	}
	request.needed = request.needed.Union(tree.GetInputs(volatile...))
	result, _ := c.planOperands(nil, items, conjuncts, nil, request)
	return c.planGuards(c.planFilter(result, volatile), guards)
}

// planOperands joins items to result, which may be nil, in the cheapest order. It applies conjuncts in place of those of request,
// and returns the ones that read a slot of later.
func (c *compiler) planOperands(result *plan, items []*tree.FromNode, conjuncts []*tree.Expression, later tree.SlotSet, request planRequest) (*plan, []*tree.Expression) {
	remaining, conjuncts := tree.SplitByInputs(conjuncts, later)
	pending := tree.NewJoin(tree.InnerJoin, nil, items...).Provides.Union(later)
	needed := request.needed.Union(tree.GetInputs(remaining...)).Union(collect.Map(items, (*tree.FromNode).GetRequires)...)
	for _, item := range c.orderOperands(items, conjuncts, request) {
		pending = pending.Subtract(item.Provides)
		var ready []*tree.Expression
		conjuncts, ready = tree.SplitByInputs(conjuncts, pending)
		itemRequest, canOrder := request.forOperand(ready, needed.Union(tree.GetInputs(conjuncts...)), pending)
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
func (c *compiler) addImpliedEqualities(conjuncts []*tree.Expression, provides tree.SlotSet) []*tree.Expression {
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
		c.AddWork(len(links))
		for _, link := range links {
			if !link.left.IsEqual(bindings[index].left) {
				continue
			}
			if c.AddWork(len(bindings)); !slices.ContainsFunc(bindings, func(b equality) bool { return b.left.IsEqual(link.right) }) {
				bindings = append(bindings, equality{link.right, bindings[index].right})
				conjuncts = append(conjuncts, tree.NewComparison(builtin.Equal, link.right, bindings[index].right))
			}
		}
	}
	return conjuncts
}

func (c *compiler) planLeftJoin(node *tree.FromNode, request planRequest) *plan {
	left, right := node.Children[0], node.Children[1]
	after, before := collect.Partition(request.conjuncts, func(e *tree.Expression) bool { return e.IsVolatile() || e.Inputs.Overlaps(right.Provides) })
	needed := request.needed.Union(tree.GetInputs(after...))
	leftRequest, canOrder := request.forOperand(before, needed.Union(tree.GetInputs(node.Conditions...), right.GetRequires()), right.Provides)
	leftPlan := c.planFrom(left, leftRequest)
	leftPlan.isOrdered = leftPlan.isOrdered && canOrder
	required, _ := listRequiredConditions(left)
	on := c.addOuterEqualities(node.Conditions, slices.Concat(before, required), right, node.Provides)
	request.conjuncts, request.needed = rewrite.AddStrictConditions(on, after, right, nil), needed
	return c.planFilter(c.planJoin(leftPlan, right, request, true, true), after)
}

// planJoin joins right to left on the conjuncts of request. canOrder is the result of forOperand.
func (c *compiler) planJoin(left *plan, right *tree.FromNode, request planRequest, canOrder, isOuter bool) (result *plan) {
	if left.isSingleRow {
		rightPlan := c.planFrom(right, request)
		result = c.planNestedLoop(left, rightPlan, right.Provides, isOuter)
		result.isOrdered, result.isSingleRow = canOrder && rightPlan.isOrdered, rightPlan.isSingleRow
		return result
	}
	if request.order = nil; !left.isOrdered {
		request.demand = nil
	}
	joining, local := collect.Partition(request.conjuncts, func(e *tree.Expression) bool { return e.IsVolatile() || e.Inputs.Overlaps(left.provides) })
	join := newHashJoin(left.provides, right.Provides, joining)
	switch {
	case right.GetRequires().Overlaps(left.provides) || c.prefersProbes(right, request.conjuncts, local, len(join.leftKeys) > 0):
		if result = c.planLookupJoin(left, right, request, isOuter); result == nil {
			result = c.planProbeJoin(left, right, request, isOuter)
		}
	default:
		needed := request.needed.Union(tree.GetInputs(joining...))
		join.keepsLeft = isOuter
		result = c.planHashJoin(join, left, c.planFrom(right, planRequest{conjuncts: local, needed: needed}), needed)
	}
	result.isOrdered = left.isOrdered
	return result
}

// prefersProbes reports whether right should be read once per outer row with conjuncts, and not once with local.
func (c *compiler) prefersProbes(right *tree.FromNode, conjuncts, local []*tree.Expression, hasHashKeys bool) bool {
	if !right.IsRepeatable() || c.isSingleKey(right, local) {
		return false
	}
	if source, conditions := right.GetOnlyTable(); source != nil && c.choosePath(source, planRequest{conjuncts: slices.Concat(conditions, conjuncts)}).isCorrelated() {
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
func (c *compiler) newOuterJoin(isOuter bool, nullable tree.SlotSet, next step, linkMatches func(next step) step) step {
	if !isOuter {
		return linkMatches(next)
	}
	isMatched := c.AllocateSlots(1)
	run := linkMatches(func(f *frame) error {
		f.slots[isMatched] = tree.TrueValue
		return next(f)
	})
	return func(f *frame) error {
		f.slots[isMatched] = tree.FalseValue
		if err := run(f); err != nil || f.slots[isMatched].Bool() {
			return err
		}
		f.clearSlots(nullable)
		return next(f)
	}
}

func (c *compiler) planNestedLoop(left, right *plan, nullable tree.SlotSet, isOuter bool) *plan {
	return newPlan(getJoinLabel("Nested Loop", isOuter), left.provides.Union(nullable), func(next step) step {
		return c.build(left, c.newOuterJoin(isOuter, nullable, next, func(next step) step { return c.build(right, next) }))
	}, left, right)
}

// planProbeJoin runs right for each row of left, in batches unless the consumer may stop early.
func (c *compiler) planProbeJoin(left *plan, right *tree.FromNode, request planRequest, isOuter bool) *plan {
	rightPlan := c.planFrom(right, planRequest{conjuncts: request.conjuncts, needed: request.needed})
	if rightPlan.adaptive != nil && request.demand == nil {
		left = rightPlan.adaptive.planPreload(left, request.needed.Union(tree.GetInputs(request.conjuncts...), right.GetRequires()))
	}
	return c.planNestedLoop(left, rightPlan, right.Provides, isOuter)
}

// planLookupJoin reads right by its primary key for many rows of left at once. It returns nil if the
// conjuncts do not give the whole key.
func (c *compiler) planLookupJoin(left *plan, right *tree.FromNode, request planRequest, isOuter bool) *plan {
	source, conditions := right.GetOnlyTable()
	if source == nil {
		return nil
	}
	request.conjuncts = slices.Concat(conditions, request.conjuncts)
	scan := c.newTableScan(source, request)
	if !scan.path.isSingleKey() || !scan.path.index.IsPrimary() {
		return nil
	}
	label := getJoinLabel("Lookup", isOuter) + " on " + source.Table.Name
	return newPlan(label, left.provides.Union(right.Provides), func(next step) step {
		lookup := &batchLookup{
			saved: left.provides.Intersect(request.needed.Union(tree.GetInputs(scan.filter...))), options: scan.options,
			demand: request.demand, appendKey: scan.appendSingleKey, state: newState[lookupState](c),
		}
		return lookup.link(c, left, c.newOuterJoin(isOuter, right.Provides, next, func(next step) step {
			return lookup.newDecoder(source, scan.decoder, scan.decodesTextKey, newFilter(scan.filter, next))
		}))
	}, left)
}

// hashJoin stores the rows of its right side in a hash table. Without keys it is a nested loop over them.
type hashJoin struct {
	leftKeys, rightKeys   []*tree.Expression
	filter                []*tree.Expression
	keepsLeft, keepsRight bool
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
				join.leftKeys, join.rightKeys = append(join.leftKeys, first), append(join.rightKeys, second)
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

func (h *hashState) addRow(f *frame, keys []*tree.Expression, saved tree.SlotSet) error {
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

func (h *hashState) emitMatches(f *frame, keys []*tree.Expression, saved tree.SlotSet, next step) error {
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

func (c *compiler) planHashJoin(join *hashJoin, left, right *plan, needed tree.SlotSet) *plan {
	label, saved := getJoinLabel("Hash", join.keepsLeft), right.provides.Intersect(needed)
	if join.keepsRight {
		label = "Hash Full Join"
	}
	return newPlan(label, left.provides.Union(right.provides), func(next step) step {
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

func (c *compiler) planFullJoin(node *tree.FromNode, request planRequest) *plan {
	left, right := node.Children[0], node.Children[1]
	needed := request.needed.Union(tree.GetInputs(request.conjuncts...), tree.GetInputs(node.Conditions...))
	join := newHashJoin(left.Provides, right.Provides, node.Conditions)
	join.keepsLeft, join.keepsRight = true, true
	joined := c.planHashJoin(join, c.planFrom(left, planRequest{needed: needed}), c.planFrom(right, planRequest{needed: needed}), needed)
	return c.planFilter(joined, request.conjuncts)
}
