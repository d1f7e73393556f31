package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// aggregateCall is an aggregate of one query level.
type aggregateCall struct {
	call
	isDistinct bool
	order      []sortKey
	// filter is TRUE if there is no FILTER clause.
	filter *expression
	result *expression
}

func (a *aggregateCall) getInputs() slotSet {
	return getInputs(slices.Concat(a.arguments, getSortValues(a.order), []*expression{a.filter})...)
}

func (s *scope) bindAggregateFilter(syntax *ast.FuncCall, resolved call) *expression {
	if len(resolved.arguments) == 0 && !syntax.AggStar {
		panic(newFailure(sqlerr.WrongObjectType, "%s(*) must be used to call a parameterless aggregate function", resolved.function.Name))
	}
	if syntax.AggFilter == nil {
		return trueConstant
	}
	return s.bindCondition(syntax.AggFilter, "FILTER", 0)
}

// bindAggregate binds a call whose arguments are bound. before holds the counts that preceded them.
func (s *scope) bindAggregate(syntax *ast.FuncCall, resolved call, before referenceCounts) *expression {
	added := &aggregateCall{
		call: resolved, isDistinct: syntax.AggDistinct, filter: s.bindAggregateFilter(syntax, resolved),
		order: s.inClause("aggregate function calls", 0).bindSortExpressions(syntax.AggOrder),
	}
	if after := s.level.references; after.own == before.own && after.outer > before.outer {
		panic(newUnsupported("an aggregate over only the columns of an outer query"))
	}
	if s.features&allowsAggregates == 0 {
		panic(newFailure(sqlerr.GroupingError, "aggregate functions are not allowed in %s", s.clause))
	}
	if added.isDistinct {
		added.addDistinctOrder(s.compiler)
	}
	for _, earlier := range s.level.aggregates {
		if earlier.isEqual(resolved) && earlier.isDistinct == added.isDistinct && earlier.filter.isEqual(added.filter) &&
			slices.EqualFunc(earlier.order, added.order, sortKey.isEqual) && !slices.ContainsFunc(added.arguments, (*expression).isVolatile) {
			return earlier.result
		}
	}
	added.result = s.addDerivedSlot(resolved.function.Result, nil)
	s.level.aggregates = append(s.level.aggregates, added)
	return added.result
}

// addDistinctOrder sorts by every argument, which makes duplicates adjacent, as PostgreSQL does.
func (a *aggregateCall) addDistinctOrder(c *compiler) {
	for _, key := range a.order {
		if !slices.ContainsFunc(a.arguments, key.value.isEqual) {
			panic(newFailure(sqlerr.InvalidColumnReference, "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list"))
		}
	}
	for _, argument := range a.arguments {
		a.order = append(a.order, sortKey{value: c.requireOrdered(argument, "equality")})
	}
}

// accumulate adds one row to aggregator, unless the function ignores it.
func (c call) accumulate(f *frame, aggregator builtin.Aggregator, arguments []types.Value) error {
	if c.function.Strict && slices.ContainsFunc(arguments, types.Value.IsNull) {
		return nil
	}
	if err := f.countBytes(getRowSize(arguments)); err != nil {
		return err
	}
	return aggregator.Add(f.runtime, arguments)
}

// accumulator is the state of one aggregate in one group.
type accumulator struct {
	builtin.Aggregator
	// pending holds the arguments and sort keys of an ordered aggregate until the group is complete.
	pending *sortBuffer
}

// accumulatorSize estimates the bytes of an accumulator of fixed size.
const accumulatorSize = 96

type groupState struct {
	keys keyTable
	// firstRows holds the first row of each group, and accumulators its aggregates.
	firstRows    rowBuffer
	accumulators []accumulator
}

func (g *groupState) reset(f *frame) {
	for _, a := range g.accumulators {
		if a.pending != nil {
			a.pending.release(f)
		}
	}
	g.keys.reset(f)
	g.firstRows.reset(f)
	g.accumulators = recycleBuffer(g.accumulators)
}

// aggregateRunner is the compiled form of an aggregateCall.
type aggregateRunner struct {
	*aggregateCall
	// evaluators computes the arguments and then the sort keys into scratch.
	evaluators []evaluator
	scratch    slotSet
	// addReduced is set if the input has a reduction.
	addReduced func(f *frame, aggregator builtin.Aggregator) error
}

// addRow accumulates the current row, and charges the growth of the aggregate's state to the statement.
func (r *aggregateRunner) addRow(f *frame, state *groupState, a accumulator) error {
	retainer, isRetainer := a.Aggregator.(builtin.Retainer)
	if !isRetainer || r.function.Result.Size > 0 {
		return r.accumulateRow(f, a)
	}
	previousSize := retainer.GetSize()
	if err := r.accumulateRow(f, a); err != nil {
		return err
	}
	return state.keys.reserve(f, retainer.GetSize()-previousSize)
}

func (r *aggregateRunner) accumulateRow(f *frame, a accumulator) error {
	if r.filter != trueConstant {
		if isIncluded, err := r.filter.evaluate(f); err != nil || !isIncluded.Bool() {
			return err
		}
	}
	if r.addReduced != nil {
		return r.addReduced(f, a.Aggregator)
	}
	values := f.getRange(r.scratch)
	if err := f.evaluateAll(r.evaluators, values); err != nil {
		return err
	}
	if a.pending != nil {
		return a.pending.addRow(f, values)
	}
	return r.accumulate(f, a, values)
}

func (r *aggregateRunner) getResult(f *frame, a accumulator) (types.Value, error) {
	if pending, count := a.pending, len(r.arguments); pending != nil {
		if err := pending.sort(f, r.order, count); err != nil {
			return types.Null, err
		}
		for index := range pending.rowCount {
			row := pending.getSorted(index)
			if r.isDistinct && index > 0 && compareKeys(r.order, row[count:], pending.getSorted(index - 1)[count:]) == 0 {
				continue
			}
			if err := r.accumulate(f, a, row[:count]); err != nil {
				return types.Null, err
			}
		}
	}
	return a.GetResult()
}

// planGrouping plans the FROM clause of q and its aggregation. calls precede the aggregation.
func (c *compiler) planGrouping(q *query, calls []*setCall, needed slotSet) *plan {
	aggregates := q.level.aggregates
	groupInputs := needed.union(getInputs(q.groupKeys...), getAssignmentInputs(q.groupValues))
	request := planRequest{needed: groupInputs}
	for _, aggregate := range aggregates {
		request.needed = request.needed.union(aggregate.getInputs())
	}
	var input *plan
	isHashed := c.needsAdaptiveScan(q.from)
	isUnfiltered := func(aggregate *aggregateCall) bool { return aggregate.filter == trueConstant }
	if source, conjuncts := q.from.getOnlyTable(); source != nil && len(q.groupKeys) == 0 && len(aggregates) > 0 && allItems(aggregates, isUnfiltered) &&
		!slices.ContainsFunc(conjuncts, repeatsSideEffects) {
		guards, conjuncts := q.from.splitGuards(conjuncts)
		if len(aggregates) == 1 && !isHashed && len(guards) == 0 {
			if counted := c.planCount(source, conjuncts, aggregates[0]); counted != nil {
				return counted
			}
		}
		if input = c.planExtrema(source, conjuncts, aggregates, request.needed); input != nil {
			input = c.planGuards(input, guards)
		}
	}
	var reduced *reduction
	if input == nil {
		if len(calls) == 0 && !isHashed {
			input, reduced = c.planReducedFrom(q, groupInputs)
		}
		if input == nil {
			input = c.planSetCalls(c.planFrom(q.from, request), calls, nil)
		}
		input = c.planAssignments(input, q.groupValues)
	}
	return c.planAggregate(input, q.groupKeys, aggregates, input.provides.intersect(needed), reduced)
}

// planCount leaves count(*) to the owners of the data, or returns nil if they cannot evaluate conjuncts.
func (c *compiler) planCount(source *tableSource, conjuncts []*expression, aggregate *aggregateCall) *plan {
	if aggregate.function.Name != "count" || len(aggregate.arguments) > 0 {
		return nil
	}
	scan := c.newTableScan(source, planRequest{conjuncts: conjuncts})
	if scan.path.isPoint || scan.fetchDecoder != nil || len(scan.filter) > 0 {
		return nil
	}
	return scan.planCount(aggregate.result.index)
}

// planExtrema returns the rows that decide aggregates, or nil unless planExtremum has one for each.
func (c *compiler) planExtrema(source *tableSource, conjuncts []*expression, aggregates []*aggregateCall, needed slotSet) *plan {
	inputs := mapItems(aggregates, func(aggregate *aggregateCall) *plan { return c.planExtremum(source, conjuncts, aggregate, needed) })
	if len(inputs) == 1 {
		return inputs[0]
	} else if slices.Contains(inputs, nil) || slices.ContainsFunc(conjuncts, (*expression).isVolatile) {
		return nil
	}
	return c.planAppend(source.slots, inputs...)
}

// planExtremum returns the one row that decides min or max, or nil if no index yields it first.
func (c *compiler) planExtremum(source *tableSource, conjuncts []*expression, aggregate *aggregateCall, needed slotSet) *plan {
	isMaximum := aggregate.function.Name == "max"
	if !isMaximum && aggregate.function.Name != "min" || aggregate.arguments[0].isVolatile() {
		return nil
	}
	argument := aggregate.arguments[0]
	if argument.valueType.Kind == types.KindRecord {
		return nil
	}
	one := &query{limit: newConstant(types.NewInt(1), types.Int8)}
	limit := c.newLimiter(one)
	scan := c.newTableScan(source, planRequest{
		conjuncts: append(slices.Clip(conjuncts), newNullTest(argument, false)), needed: needed,
		order: []sortKey{{value: argument, isDescending: isMaximum, nullsFirst: isMaximum}}, demand: limit.getDemand(nil),
	})
	if !scan.path.isOrdered {
		return nil
	}
	return limit.plan(scan.plan())
}

// planAggregate takes the reduction of input, or nil.
func (c *compiler) planAggregate(input *plan, keys []*expression, aggregates []*aggregateCall, saved slotSet, reduced *reduction) *plan {
	runners := mapItems(aggregates, func(a *aggregateCall) aggregateRunner {
		evaluators := getEvaluators(slices.Concat(a.arguments, getSortValues(a.order)))
		runner := aggregateRunner{a, evaluators, newSlotRange(c.allocateSlots(len(evaluators)), len(evaluators)), nil}
		if reduced != nil {
			runner.addReduced = reduced.newAdder(runner)
		}
		return runner
	})
	addGroup := func(f *frame, state *groupState) error {
		for _, aggregate := range aggregates {
			added := accumulator{Aggregator: aggregate.function.NewAggregator()}
			if len(aggregate.order) > 0 {
				added.pending = new(sortBuffer)
			}
			state.accumulators = append(state.accumulators, added)
		}
		if err := state.keys.reserve(f, len(aggregates)*accumulatorSize); err != nil {
			return err
		}
		return state.firstRows.addSlots(f, saved)
	}
	label, evaluators := "HashAggregate", getEvaluators(keys)
	if len(keys) == 0 {
		label = "Aggregate"
	}
	results := getInputs(mapItems(aggregates, func(a *aggregateCall) *expression { return a.result })...)
	return newPlan(label, input.provides.union(results), func(next step) step {
		key := newState[groupState](c)
		run := c.build(input, func(f *frame) error {
			state := key.get(f)
			group, err := state.findGroup(f, evaluators, addGroup)
			for index := 0; err == nil && index < len(runners); index++ {
				err = runners[index].addRow(f, state, state.accumulators[group*len(runners)+index])
			}
			return err
		})
		return func(f *frame) (err error) {
			state := key.get(f)
			state.reset(f)
			if len(keys) == 0 {
				err = addGroup(f, state)
			}
			if err == nil {
				err = run(f)
			}
			for group := 0; err == nil && group < state.firstRows.rowCount; group++ {
				f.restoreSlots(saved, state.firstRows.getRow(group))
				for index := 0; err == nil && index < len(runners); index++ {
					f.slots[runners[index].result.index], err = runners[index].getResult(f, state.accumulators[group*len(runners)+index])
				}
				if err == nil {
					err = f.emit(next)
				}
			}
			return err
		}
	}, input)
}

// findGroup returns the number of the current row's group, which addGroup creates if it is new.
func (g *groupState) findGroup(f *frame, keys []evaluator, addGroup func(f *frame, state *groupState) error) (int, error) {
	if len(keys) == 0 {
		return 0, nil
	}
	if _, err := g.keys.evaluateKey(f, keys); err != nil {
		return 0, err
	}
	group, isNew, err := g.keys.add(f)
	if isNew && err == nil {
		err = addGroup(f, g)
	}
	return group, err
}
