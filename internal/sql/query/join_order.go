package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// maxSearchedOperands bounds the joins for which every operand is tried as the first.
const maxSearchedOperands = 8

// joinOrder is the beginning of a left-deep join.
type joinOrder struct {
	joined, remaining []*fromNode
	// conjuncts holds those that read a slot of pending, which remaining provides.
	conjuncts []*expression
	pending   slotSet
	estimate
}

// orderOperands returns the operands of an inner join in the order in which to join them.
func (c *compiler) orderOperands(items []*fromNode, conjuncts []*expression, request planRequest) []*fromNode {
	order := c.startJoinOrder(items, conjuncts)
	if len(order.remaining) <= 1 {
		return append(order.joined, order.remaining...)
	}
	return c.searchJoinOrder(order, request).joined
}

// startJoinOrder joins the operands that one key each identifies, which needs no statistics.
func (c *compiler) startJoinOrder(items []*fromNode, conjuncts []*expression) joinOrder {
	order := joinOrder{remaining: items, conjuncts: conjuncts, pending: newJoin(innerJoin, nil, items...).provides, estimate: estimate{0, 1, true}}
	for len(order.remaining) > 1 {
		index := slices.IndexFunc(order.remaining, func(item *fromNode) bool {
			return order.canJoin(item) && c.isSingleKey(item, c.listReadyConjuncts(order, item))
		})
		if index < 0 {
			break
		}
		order = order.withOperand(order.remaining[index])
		order.cost += lookupCost
	}
	return order
}

// isSingleKey reports whether node is one table, of which conjuncts give one key.
func (c *compiler) isSingleKey(node *fromNode, conjuncts []*expression) bool {
	source, conditions := node.getOnlyTable()
	return source != nil && c.listPaths(source, planRequest{conjuncts: slices.Concat(conditions, conjuncts)})[0].isSingleKey()
}

func (o joinOrder) canJoin(item *fromNode) bool { return !item.getRequires().overlaps(o.pending) }

// listReadyConjuncts returns the conjuncts that apply when item is joined next.
func (c *compiler) listReadyConjuncts(o joinOrder, item *fromNode) []*expression {
	c.addWork(len(o.conjuncts) + len(o.pending))
	others := o.pending.subtract(item.provides)
	return filterItems(o.conjuncts, func(e *expression) bool { return e.inputs.overlaps(item.provides) && !e.inputs.overlaps(others) })
}

func (o joinOrder) withOperand(item *fromNode) joinOrder {
	o.joined, o.pending = append(slices.Clip(o.joined), item), o.pending.subtract(item.provides)
	o.remaining = filterItems(o.remaining, func(other *fromNode) bool { return other != item })
	o.conjuncts, _ = splitByInputs(o.conjuncts, o.pending)
	return o
}

// searchJoinOrder tries each operand as the next after start, which has at most one row, and completes each order greedily.
func (c *compiler) searchJoinOrder(start joinOrder, request planRequest) joinOrder {
	candidates := mapItems(filterItems(start.remaining, start.canJoin), func(item *fromNode) joinOrder {
		order := start.withOperand(item)
		itemRequest, canOrder := request.forOperand(c.listReadyConjuncts(start, item), request.needed.union(getInputs(order.conjuncts...)), order.pending)
		order.estimate = c.estimateNode(item, itemRequest)
		order.cost, order.isOrdered = order.cost+start.cost, order.isOrdered && canOrder
		return order
	})
	rowLimit := c.estimateRowLimit(request)
	getCost := func(order joinOrder) float64 { return order.getTotalCost(rowLimit) }
	if len(start.remaining) > maxSearchedOperands {
		candidates = []joinOrder{findCheapest(candidates, getCost)}
	}
	return findCheapest(mapItems(candidates, c.completeJoinOrder), getCost)
}

func findCheapest(orders []joinOrder, getCost func(joinOrder) float64) joinOrder {
	return slices.MinFunc(orders, func(a, b joinOrder) int { return cmp.Compare(getCost(a), getCost(b)) })
}

// completeJoinOrder always takes the operand next that leaves the fewest rows.
func (c *compiler) completeJoinOrder(order joinOrder) joinOrder {
	for len(order.remaining) > 0 {
		order = findCheapest(mapItems(filterItems(order.remaining, order.canJoin), func(item *fromNode) joinOrder {
			ready, next := c.listReadyConjuncts(order, item), order.withOperand(item)
			_, local, _ := splitCorrelation(ready, item.provides)
			probe, whole := c.estimateNode(item, planRequest{conjuncts: ready}), c.estimateNode(item, planRequest{conjuncts: local})
			probeCost := order.rowCount * probe.cost
			if !c.isSingleKey(item, ready) {
				probeCost += max(order.rowCount-1, 0) * callCost
			}
			next.cost += min(probeCost, whole.cost+whole.rowCount*lookupCost+order.rowCount+minProbeCount*callCost)
			next.rowCount *= probe.rowCount
			return next
		}), func(order joinOrder) float64 { return order.rowCount })
	}
	return order
}

// estimateNode estimates one run of node under request.
func (c *compiler) estimateNode(node *fromNode, request planRequest) (result estimate) {
	switch {
	case node.table != nil:
		_, result = c.rankPaths(node.table, c.listPaths(node.table, request), request)
		return result
	case node.kind == noJoin:
		whole := estimate{cost: max(node.rowEstimate, 1), rowCount: max(node.rowEstimate, 1)}
		if node.inner != nil {
			whole = c.estimateQuery(node.inner)
		}
		equalities, _, _ := splitCorrelation(request.conjuncts, node.provides)
		result = estimate{whole.cost, whole.rowCount * math.Pow(filterSelectivity, float64(len(request.conjuncts))), len(request.order) == 0}
		if len(equalities) > 0 {
			result.rowCount = 1
		}
		return result
	case node.kind == fullJoin:
		return estimate{cost: tableRows, rowCount: tableRows}
	}
	// Nested joins would otherwise be estimated a number of times that is exponential in their depth.
	key := fmt.Sprintf("%v %d %t", mapItems(request.conjuncts, func(e *expression) string { return fmt.Sprintf("%p", e) }), len(request.order), request.demand == nil)
	if _, isKnown := node.estimates[key]; !isKnown {
		node.estimates[key] = c.estimateJoin(node, request)
	}
	return node.estimates[key]
}

func (c *compiler) estimateJoin(node *fromNode, request planRequest) estimate {
	if node.kind == leftJoin {
		_, request.conjuncts = splitByInputs(request.conjuncts, node.children[1].provides)
		return c.estimateNode(node.children[0], request)
	}
	items, conditions := node.flatten()
	order := c.startJoinOrder(items, slices.Concat(conditions, request.conjuncts))
	if len(items) == 0 {
		return order.estimate
	}
	return c.searchJoinOrder(order, request).estimate
}
