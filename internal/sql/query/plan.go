package query

import (
	"math"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
)

// plan is a physical operator.
type plan struct {
	// label and describe, which may be nil, are for EXPLAIN. It omits an operator without a label.
	label    string
	describe func() []string
	children []*plan
	// link returns the step that runs the operator and calls next for each row. Use compiler.build.
	link func(next step) step
	// provides holds the slots that a row may set.
	provides tree.SlotSet
	// isOrdered is set if the rows have the order of the request.
	isOrdered bool
	// isSingleRow is set if there is at most one row.
	isSingleRow bool
	// applied holds the volatile conjuncts that the result of FromNode.planLeaf has tested, and that must not run again.
	applied []*tree.Expression
	// scan is set if the operator is a tableScan.
	scan     *tableScan
	adaptive *adaptiveScan
	// counters holds the counts of EXPLAIN ANALYZE.
	counters stateKey[planCounters]
}

func newPlan(label string, provides tree.SlotSet, link func(next step) step, children ...*plan) *plan {
	return &plan{label: label, provides: provides, link: link, children: children}
}

// wrap returns an operator above p that passes some of its rows on in the same order.
func (p *plan) wrap(label string, link func(next step) step) *plan {
	return &plan{label: label, provides: p.provides, link: link, children: []*plan{p}, isOrdered: p.isOrdered, isSingleRow: p.isSingleRow}
}

// build links p, once, to the step that consumes its rows.
func (c *compiler) build(p *plan, next step) step {
	c.operatorCount++
	if c.countsRows {
		return c.buildCounted(p, next)
	}
	return p.link(next)
}

// demand returns the number of further rows that the consumer expects to need, at least 1. It sizes
// reads and locks, and never changes a result. A nil demand means all rows.
type demand func(f *frame) int64

func newFixedDemand(count int64) demand { return func(*frame) int64 { return count } }

// planRequest is what a consumer asks of a FromNode.
type planRequest struct {
	// conjuncts must hold for every row. They read only slots of the node and slots that are set before it runs.
	conjuncts []*tree.Expression
	// needed holds the slots that the consumer reads, besides those of conjuncts.
	needed tree.SlotSet
	// order is preferred, not required. demand applies only if the rows are in that order.
	order  []tree.SortKey
	demand demand
	// limited is the query whose LIMIT gives demand, or nil.
	limited *tree.Query
}

func (r planRequest) getUnorderedDemand() demand {
	if len(r.order) > 0 {
		return nil
	}
	return r.demand
}

// planQuery plans q for a consumer that reads needed.
func (c *compiler) planQuery(q *tree.Query, needed tree.SlotSet, outerDemand demand) *plan {
	level := q.Level
	earlyCalls, lateCalls := collect.Partition(level.SetCalls, func(call *tree.SetCall) bool {
		return tree.GetInputs(q.GroupKeys...).Union(tree.GetAssignmentInputs(q.GroupValues)).Contains(call.Result.Index)
	})
	early := tree.GetInputs(slices.Concat(tree.GetSortValues(q.Order), q.DistinctKeys)...).Union(tree.GetAssignmentInputs(q.SortValues))
	needed = needed.Union(early, tree.GetInputs(q.Having), tree.GetInputs(q.AfterHaving...))
	for _, arguments := range level.Derived {
		needed = needed.Union(tree.GetInputs(arguments...))
	}
	needed = needed.Union(tree.GetInputs(listSkippedValues(q)...), tree.GetInputs(listEmptySetValues(q, lateCalls)...))
	// As in PostgreSQL, the calls follow ORDER BY and its DISTINCT ON unless a key needs one of them. Where that has no
	// visible effect they precede it, so that the sort can be bounded.
	var postponedCalls []*tree.SetCall
	if (q.IsDistinctOn || q.HasSideEffects()) && q.HasOrderBy &&
		!slices.ContainsFunc(lateCalls, func(call *tree.SetCall) bool { return early.Contains(call.Result.Index) }) {
		lateCalls, postponedCalls = nil, lateCalls
	}
	limit := c.newLimiter(q)
	request := planRequest{needed: needed, order: q.Order, demand: limit.getDemand(outerDemand), limited: q}
	switch {
	case q.IsGrouped || len(level.Windows) > 0:
		request.order, request.demand = nil, nil
	case len(q.Order) > 0 && (len(q.SortValues) > 0 || len(lateCalls) > 0):
		request.order, request.demand = nil, nil
	}

	var result *plan
	switch {
	case q.Locks != nil:
		return c.planRestart(limit.plan(c.planUnchangedRows(q, request, early)), q)
	case q.IsGrouped:
		result = c.planFilter(c.planGrouping(q, earlyCalls, needed), tree.SplitConjuncts(q.Having))
		result = c.planFilter(result, q.AfterHaving)
	case q.Limit != nil && q.DistinctKeys == nil && postponedCalls == nil && len(request.order) > 1:
		result = c.planLeadingRows(q.From, request, limit.getDemand(nil))
	default:
		result = c.planFrom(q.From, request)
	}
	isOrdered := len(q.Order) == 0 || len(request.order) > 0 && result.isOrdered
	for _, window := range level.Windows {
		result = c.planWindow(result, window, needed)
	}
	result = c.planAssignments(c.planSetCalls(result, lateCalls, listEmptySetValues(q, lateCalls)), q.SortValues)
	if q.DistinctKeys != nil && !q.IsDistinctOn {
		result = c.planDistinct(result, q.DistinctKeys)
	}
	if !isOrdered {
		bound := limit.getDemand(nil)
		if q.IsDistinctOn || q.WithTies || postponedCalls != nil {
			bound = nil
		}
		result = c.planSort(result, q.Order, needed, bound)
	}
	if q.IsDistinctOn {
		result = c.planDistinct(result, q.DistinctKeys)
	}
	outputs := collect.Filter(listEmptySetValues(q, postponedCalls), func(e *tree.Expression) bool { return slices.Contains(tree.GetValues(q.Columns), e) })
	return c.planRestart(limit.plan(c.planSetCalls(result, postponedCalls, outputs)), q)
}

// planRestart discards the results of the correlated WITH queries and cached subqueries of q whenever input starts again.
func (c *compiler) planRestart(input *plan, q *tree.Query) *plan {
	tables := collect.Map(q.CorrelatedWith, func(cte *tree.CommonTable) stateKey[materializedRows] { return stateKey[materializedRows](cte.ID) })
	values := collect.Map(q.Level.CachedValues, func(id int) stateKey[cachedValue] { return stateKey[cachedValue](id) })
	return planReset(c, planReset(c, input, tables, (*materializedRows).reset), values, (*cachedValue).reset)
}

// planReset calls reset for the state at each of keys before input starts.
func planReset[T any](c *compiler, input *plan, keys []stateKey[T], reset func(state *T, f *frame)) *plan {
	if len(keys) == 0 {
		return input
	}
	return input.wrap("", func(next step) step {
		run := c.build(input, next)
		return func(f *frame) error {
			for _, key := range keys {
				reset(key.get(f), f)
			}
			return run(f)
		}
	})
}

func (c *compiler) planFilter(input *plan, conjuncts []*tree.Expression) *plan {
	if len(conjuncts) == 0 {
		return input
	}
	return input.wrap("Filter", func(next step) step { return c.build(input, newFilter(conjuncts, next)) })
}

func (c *compiler) planAssignments(input *plan, assignments []tree.Assignment) *plan {
	if len(assignments) == 0 {
		return input
	}
	result := input.wrap("", func(next step) step { return c.build(input, newAssigner(assignments, next)) })
	result.provides = input.provides.Union(tree.GetAssignedSlots(assignments))
	return result
}

// newDuplicateFilter returns a step that calls next for the first row with each value of keys.
func newDuplicateFilter(seen stateKey[keyTable], keys []*tree.Expression, next step) step {
	return func(f *frame) error {
		table := seen.get(f)
		if _, err := table.evaluateKey(f, keys); err != nil {
			return err
		}
		if _, isNew, err := table.add(f); err != nil || !isNew {
			return err
		}
		return next(f)
	}
}

func (c *compiler) planDistinct(input *plan, keys []*tree.Expression) *plan {
	return input.wrap("Unique", func(next step) step {
		seen := newState[keyTable](c)
		run := c.build(input, newDuplicateFilter(seen, keys, next))
		return func(f *frame) error {
			seen.get(f).reset(f)
			return run(f)
		}
	})
}

// limiter runs LIMIT and OFFSET. It is nil if the query has neither.
type limiter struct {
	*compiler
	query *tree.Query
	key   stateKey[limitState]
}

type limitState struct {
	// toSkip and toReturn count the rows that remain.
	toSkip, toReturn int64
	// lastKey holds the sort key of the last row within the limit, for WITH TIES.
	lastKey, key []byte
}

func (c *compiler) newLimiter(q *tree.Query) *limiter {
	if q.Limit == nil && q.Offset == nil {
		return nil
	}
	return &limiter{c, q, newState[limitState](c)}
}

// getDemand returns the demand below the limiter. Without outer it is exact, except for WITH TIES.
func (l *limiter) getDemand(outer demand) demand {
	if l == nil {
		return outer
	}
	if l.query.Limit == nil && outer == nil {
		return nil
	}
	key := l.key
	return func(f *frame) int64 {
		state := key.get(f)
		count := state.toReturn
		if outer != nil {
			count = min(count, outer(f))
		}
		return max(1, count+min(state.toSkip, math.MaxInt64-count))
	}
}

func evaluateCount(f *frame, count *tree.Expression, absent int64, code sqlerr.Code, clause string) (int64, error) {
	if count == nil {
		return absent, nil
	}
	value, err := f.evaluate(count)
	switch {
	case err != nil || value.IsNull():
		return absent, err
	case value.Int() < 0:
		return 0, sqlerr.New(code, "%s must not be negative", clause)
	}
	return value.Int(), nil
}

// listSkippedValues returns the output columns that are also evaluated for the rows that OFFSET skips, as in PostgreSQL.
func listSkippedValues(q *tree.Query) []*tree.Expression {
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

// newDiscardingStep returns a step that evaluates values for their side effects.
func (c *compiler) newDiscardingStep(values []*tree.Expression) step {
	scratch := tree.NewSlotRange(c.AllocateSlots(len(values)), len(values))
	return func(f *frame) error { return f.evaluateAll(values, f.getRange(scratch)) }
}

func (l *limiter) plan(input *plan) *plan {
	if l == nil {
		return input
	}
	key, limit, offset, withTies := l.key, l.query.Limit, l.query.Offset, l.query.WithTies
	tieKeys, isFull := tree.GetSortValues(l.query.Order), newStopSignal()
	skip := l.newDiscardingStep(listSkippedValues(l.query))
	return input.wrap("Limit", func(next step) step {
		run := l.build(input, func(f *frame) (err error) {
			state := key.get(f)
			if state.toSkip > 0 {
				state.toSkip--
				return skip(f)
			}
			if withTies && state.toReturn <= 1 {
				return state.passTie(f, tieKeys, isFull, next)
			}
			if err = next(f); err != nil {
				return err
			}
			if state.toReturn--; state.toReturn == 0 {
				return isFull
			}
			return nil
		})
		return func(f *frame) (err error) {
			state := key.get(f)
			if state.toSkip, err = evaluateCount(f, offset, 0, sqlerr.InvalidRowCountInResultOffsetClause, "OFFSET"); err != nil {
				return err
			}
			state.toReturn, err = evaluateCount(f, limit, math.MaxInt64, sqlerr.InvalidRowCountInLimitClause, "LIMIT")
			if err != nil || state.toReturn == 0 {
				return err
			}
			return ignoreSignal(run(f), isFull)
		}
	})
}

// passTie handles the last row within the limit and the rows after it.
func (s *limitState) passTie(f *frame, keys []*tree.Expression, isFull error, next step) (err error) {
	if s.key, _, err = f.appendKey(s.key[:0], keys); err != nil {
		return err
	}
	if s.toReturn == 1 {
		s.toReturn, s.lastKey = 0, append(s.lastKey[:0], s.key...)
	} else if !slices.Equal(s.key, s.lastKey) {
		return isFull
	}
	return next(f)
}

// planResult returns the operator of one row without columns.
func planResult() *plan {
	result := newPlan("Result", nil, func(next step) step { return next })
	result.isOrdered, result.isSingleRow = true, true
	return result
}
