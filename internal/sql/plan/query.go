package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// planQuery plans q for a consumer that reads needed.
func (p *planner) planQuery(q *tree.Query, needed tree.SlotSet, outerDemand *Demand) *Node {
	level := q.Level
	earlyCalls, lateCalls := collect.Partition(level.SetCalls, func(call *tree.SetCall) bool {
		return tree.GetInputs(q.GroupKeys...).Union(tree.GetAssignmentInputs(q.GroupValues)).Contains(call.Result.Index)
	})
	early := tree.GetInputs(slices.Concat(tree.GetSortValues(q.Order), q.DistinctKeys)...).Union(tree.GetAssignmentInputs(q.SortValues))
	needed = needed.Union(early, tree.GetInputs(q.Having), tree.GetInputs(q.AfterHaving...), tree.GetAssignedSlots(q.WindowValues))
	for _, arguments := range level.Derived {
		needed = needed.Union(tree.GetInputs(arguments...))
	}
	needed = needed.Union(tree.GetInputs(ListSkippedValues(q)...), tree.GetInputs(listEmptySetValues(q, lateCalls)...))
	// As in PostgreSQL, the calls follow ORDER BY and its DISTINCT ON unless a key needs one of them. Where that has no
	// visible effect they precede it, so that the sort can be bounded.
	var postponedCalls []*tree.SetCall
	if (q.IsDistinctOn || q.HasSideEffects()) && q.HasOrderBy &&
		!slices.ContainsFunc(lateCalls, func(call *tree.SetCall) bool { return early.Contains(call.Result.Index) }) {
		lateCalls, postponedCalls = nil, lateCalls
	}
	limit := p.newLimiter(q)
	request := planRequest{needed: needed, order: q.Order, demand: limit.getDemand(outerDemand), limited: q}
	request.sortedDemand = request.demand
	switch {
	case q.IsGrouped || len(level.Windows) > 0:
		request.order, request.demand = nil, nil
	case len(q.Order) > 0 && (len(q.SortValues) > 0 || len(lateCalls) > 0):
		request.order, request.demand = nil, nil
	}

	var result *Node
	switch {
	case q.Locks != nil:
		return p.planRestart(limit.planLimit(p.planUnchangedRows(q, request, early)), q)
	case q.IsGrouped:
		result = p.planFilter(p.planGrouping(q, earlyCalls, needed), tree.SplitConjuncts(q.Having))
		result = p.planFilter(result, q.AfterHaving)
	case q.Limit != nil && q.DistinctKeys == nil && postponedCalls == nil && len(request.order) > 1:
		result = p.planLeadingRows(q.From, request, limit.getDemand(nil))
	default:
		result = p.planFrom(q.From, request)
	}
	isOrdered := len(q.Order) == 0 || len(request.order) > 0 && result.isOrdered
	if !isOrdered && !q.IsGrouped && q.DistinctKeys == nil && len(level.Windows)+len(level.SetCalls) == 0 && !q.HasSideEffects() {
		if sorted := p.planPartialSort(q, result, needed, request.sortedDemand); sorted != nil {
			return p.planRestart(limit.planLimit(sorted), q)
		}
	}
	result = p.planWindows(p.planAssignments(result, q.WindowValues), level.Windows, needed)
	result = p.planAssignments(p.planSetCalls(result, lateCalls, listEmptySetValues(q, lateCalls)), q.SortValues)
	if q.DistinctKeys != nil && !q.IsDistinctOn {
		result = p.planDistinct(result, q.DistinctKeys)
	}
	if !isOrdered {
		bound := limit.getDemand(nil)
		if q.IsDistinctOn || q.WithTies || postponedCalls != nil {
			bound = nil
		}
		result = p.planSort(result, q.Order, needed, bound)
	}
	if q.IsDistinctOn {
		result = p.planDistinct(result, q.DistinctKeys)
	}
	outputs := collect.Filter(listEmptySetValues(q, postponedCalls), func(e *tree.Expression) bool { return slices.Contains(tree.GetValues(q.Columns), e) })
	return p.planRestart(limit.planLimit(p.planSetCalls(result, postponedCalls, outputs)), q)
}

// planRestart discards the results of the correlated WITH queries and cached subqueries of q whenever input starts again.
func (p *planner) planRestart(input *Node, q *tree.Query) *Node {
	return planReset(input, append(collect.Map(q.CorrelatedWith, func(cte *tree.CommonTable) int { return cte.ID }), q.Level.CachedValues...))
}

// planReset discards the states with StateIDs before input starts.
func planReset(input *Node, stateIDs []int) *Node {
	if len(stateIDs) == 0 {
		return input
	}
	return input.wrap("", &ResetOperator{Input: input, StateIDs: stateIDs})
}

func (p *planner) planFilter(input *Node, conjuncts []*tree.Expression) *Node {
	if len(conjuncts) == 0 {
		return input
	}
	return input.wrap("Filter", &FilterOperator{Input: input, Conjuncts: conjuncts})
}

func (p *planner) planAssignments(input *Node, assignments []tree.Assignment) *Node {
	if len(assignments) == 0 {
		return input
	}
	result := input.wrap("", &AssignOperator{Input: input, Assignments: assignments})
	result.Provides = input.Provides.Union(tree.GetAssignedSlots(assignments))
	return result
}

func (p *planner) planDistinct(input *Node, keys []*tree.Expression) *Node {
	return input.wrap("Unique", &DistinctOperator{Input: input, Keys: keys})
}

// limiter is LIMIT and OFFSET. It is nil if the query has neither.
type limiter struct {
	Query   *tree.Query
	StateID int
}

func (p *planner) newLimiter(q *tree.Query) *limiter {
	if q.Limit == nil && q.Offset == nil {
		return nil
	}
	return &limiter{q, p.AllocateState()}
}

// getDemand returns the demand below the limiter. Without outer it is exact, except for WITH TIES.
func (l *limiter) getDemand(outer *Demand) *Demand {
	if l == nil {
		return outer
	}
	if l.Query.Limit == nil && outer == nil {
		return nil
	}
	return &Demand{Limiter: l, Outer: outer}
}

// ListSkippedValues returns the output columns that are also evaluated for the rows that OFFSET skips, as in PostgreSQL.
func ListSkippedValues(q *tree.Query) []*tree.Expression {
	if q.Offset == nil {
		return nil
	}
	return collect.Filter(tree.GetValues(q.Columns), (*tree.Expression).HasSideEffects)
}

// listEmptySetValues returns the outputs and keys that are evaluated once if calls yield no row. PostgreSQL computes them together
// with the calls, unless an expression or a sort consumes a result first.
func listEmptySetValues(q *tree.Query, calls []*tree.SetCall) []*tree.Expression {
	outputs, keys := tree.GetValues(q.Columns), slices.Concat(tree.GetSortValues(q.Order), q.DistinctKeys)
	values := collect.Map(q.SortValues, func(a tree.Assignment) *tree.Expression { return a.Value })
	results := tree.GetInputs(collect.Map(calls, func(call *tree.SetCall) *tree.Expression { return call.Result })...)
	consumesResult := func(e *tree.Expression) bool { return e.Kind != tree.SlotKind && e.Inputs.Overlaps(results) }
	if len(calls) == 0 || slices.ContainsFunc(slices.Concat(outputs, keys, values), consumesResult) {
		return nil
	}
	if !tree.GetInputs(keys...).Overlaps(results) {
		values = append(values, outputs...)
	}
	return collect.Filter(values, (*tree.Expression).HasSideEffects)
}

func (l *limiter) planLimit(input *Node) *Node {
	if l == nil {
		return input
	}
	return input.wrap("Limit", &LimitOperator{Input: input, Limiter: l})
}

// planResult returns the operator of one row without columns.
func planResult() *Node {
	result := newPlan("Result", nil, &ResultOperator{})
	result.isOrdered, result.IsSingleRow = true, true
	return result
}
