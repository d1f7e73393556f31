package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// maxSearchedOperands bounds the joins for which every operand is tried as the first.
const maxSearchedOperands = 8

// joinOrder is the beginning of a left-deep join.
type joinOrder struct {
	joined, remaining []*tree.FromNode
	// conjuncts holds those that read a slot of pending, which remaining provides.
	conjuncts []*tree.Expression
	pending   tree.SlotSet
	estimate
}

// orderOperands returns the operands of an inner join in the order in which to join them.
func (p *planner) orderOperands(items []*tree.FromNode, conjuncts []*tree.Expression, request planRequest) []*tree.FromNode {
	order := p.startJoinOrder(items, conjuncts)
	if len(order.remaining) <= 1 {
		return append(order.joined, order.remaining...)
	}
	return p.searchJoinOrder(order, request).joined
}

// startJoinOrder joins the operands that one key each identifies, which needs no statistics.
func (p *planner) startJoinOrder(items []*tree.FromNode, conjuncts []*tree.Expression) joinOrder {
	order := joinOrder{remaining: items, conjuncts: conjuncts, pending: tree.NewJoin(tree.InnerJoin, nil, items...).Provides, estimate: estimate{0, 1, true}}
	for len(order.remaining) > 1 {
		index := slices.IndexFunc(order.remaining, func(item *tree.FromNode) bool {
			return order.canJoin(item) && p.isSingleKey(item, p.listReadyConjuncts(order, item))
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
func (p *planner) isSingleKey(node *tree.FromNode, conjuncts []*tree.Expression) bool {
	source, conditions := node.GetOnlyTable()
	return source != nil && p.listPaths(source, planRequest{conjuncts: slices.Concat(conditions, conjuncts)})[0].IsSingleKey()
}

func (o joinOrder) canJoin(item *tree.FromNode) bool { return !item.GetRequires().Overlaps(o.pending) }

// listReadyConjuncts returns the conjuncts that apply when item is joined next.
func (p *planner) listReadyConjuncts(o joinOrder, item *tree.FromNode) []*tree.Expression {
	p.AddWork(len(o.conjuncts) + len(o.pending))
	others := o.pending.Subtract(item.Provides)
	return collect.Filter(o.conjuncts, func(e *tree.Expression) bool { return e.Inputs.Overlaps(item.Provides) && !e.Inputs.Overlaps(others) })
}

func (o joinOrder) withOperand(item *tree.FromNode) joinOrder {
	o.joined, o.pending = append(slices.Clip(o.joined), item), o.pending.Subtract(item.Provides)
	o.remaining = collect.Filter(o.remaining, func(other *tree.FromNode) bool { return other != item })
	o.conjuncts, _ = tree.SplitByInputs(o.conjuncts, o.pending)
	return o
}

// searchJoinOrder tries each operand as the next after start, which has at most one row, and completes each order greedily.
func (p *planner) searchJoinOrder(start joinOrder, request planRequest) joinOrder {
	candidates := collect.Map(collect.Filter(start.remaining, start.canJoin), func(item *tree.FromNode) joinOrder {
		order := start.withOperand(item)
		itemRequest, canOrder := request.forOperand(p.listReadyConjuncts(start, item), request.needed.Union(tree.GetInputs(order.conjuncts...)), order.pending)
		order.estimate = p.estimateNode(item, itemRequest)
		order.cost, order.isOrdered = order.cost+start.cost, order.isOrdered && canOrder
		return order
	})
	rowLimit := p.estimateRowLimit(request)
	getCost := func(order joinOrder) float64 { return order.getTotalCost(rowLimit) }
	if len(start.remaining) > maxSearchedOperands {
		candidates = []joinOrder{findCheapest(candidates, getCost)}
	}
	return findCheapest(collect.Map(candidates, p.completeJoinOrder), getCost)
}

func findCheapest(orders []joinOrder, getCost func(joinOrder) float64) joinOrder {
	return slices.MinFunc(orders, func(a, b joinOrder) int { return cmp.Compare(getCost(a), getCost(b)) })
}

// completeJoinOrder always takes the operand next that leaves the fewest rows.
func (p *planner) completeJoinOrder(order joinOrder) joinOrder {
	for len(order.remaining) > 0 {
		order = findCheapest(collect.Map(collect.Filter(order.remaining, order.canJoin), func(item *tree.FromNode) joinOrder {
			ready, next := p.listReadyConjuncts(order, item), order.withOperand(item)
			_, local, _ := tree.SplitCorrelation(ready, item.Provides)
			probe, whole := p.estimateNode(item, planRequest{conjuncts: ready}), p.estimateNode(item, planRequest{conjuncts: local})
			probeCost := order.rowCount * probe.cost
			if !p.isSingleKey(item, ready) {
				probeCost += max(order.rowCount-1, 0) * callCost
			}
			next.cost += min(probeCost, whole.cost+whole.rowCount*lookupCost+order.rowCount+MinProbeCount*callCost)
			next.rowCount *= probe.rowCount
			return next
		}), func(order joinOrder) float64 { return order.rowCount })
	}
	return order
}

// estimateNode estimates one run of node under request.
func (p *planner) estimateNode(node *tree.FromNode, request planRequest) (result estimate) {
	switch {
	case node.Table != nil:
		_, result = p.rankPaths(node.Table, p.listPaths(node.Table, request), request)
		return result
	case node.Kind == tree.NoJoin:
		whole := p.estimateLeaf(node)
		equalities, _, _ := tree.SplitCorrelation(request.conjuncts, node.Provides)
		result = estimate{whole.cost, whole.rowCount * math.Pow(filterSelectivity, float64(len(request.conjuncts))), len(request.order) == 0}
		if len(equalities) > 0 {
			result.rowCount = 1
		}
		return result
	case node.Kind == tree.FullJoin:
		return estimate{cost: tableRows, rowCount: tableRows}
	}
	// Nested joins would otherwise be estimated a number of times that is exponential in their depth.
	key := joinEstimateKey{node, fmt.Sprintf("%v %d %t", collect.Map(request.conjuncts, func(e *tree.Expression) string { return fmt.Sprintf("%p", e) }), len(request.order), request.demand == nil)}
	if _, isKnown := p.joinEstimates[key]; !isKnown {
		collect.SetEntry(&p.joinEstimates, key, p.estimateJoin(node, request))
	}
	return p.joinEstimates[key]
}

func (p *planner) estimateJoin(node *tree.FromNode, request planRequest) estimate {
	if node.Kind == tree.LeftJoin {
		_, request.conjuncts = tree.SplitByInputs(request.conjuncts, node.Children[1].Provides)
		return p.estimateNode(node.Children[0], request)
	}
	items, conditions := node.Flatten()
	order := p.startJoinOrder(items, slices.Concat(conditions, request.conjuncts))
	if len(items) == 0 {
		return order.estimate
	}
	return p.searchJoinOrder(order, request).estimate
}

// joinEstimateKey identifies a join and a planRequest.
type joinEstimateKey struct {
	node    *tree.FromNode
	request string
}
