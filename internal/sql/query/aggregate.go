package query

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// accumulate adds one row to aggregator, unless the function ignores it.
func accumulate(c tree.Call, f *frame, aggregator builtin.Aggregator, arguments []types.Value) error {
	if c.Function.Strict && slices.ContainsFunc(arguments, types.Value.IsNull) {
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

// aggregateRunner is the compiled form of an AggregateCall.
type aggregateRunner struct {
	*tree.AggregateCall
	// expressions computes the arguments and then the sort keys into scratch.
	expressions []*tree.Expression
	scratch     tree.SlotSet
	// addReduced is set if the input has a reduction.
	addReduced func(f *frame, aggregator builtin.Aggregator) error
}

// addRow accumulates the current row, and charges the growth of the aggregate's state to the statement.
func (r *aggregateRunner) addRow(f *frame, state *groupState, a accumulator) error {
	retainer, isRetainer := a.Aggregator.(builtin.Retainer)
	if !isRetainer || r.Function.Result.Size > 0 {
		return r.accumulateRow(f, a)
	}
	previousSize := retainer.GetSize()
	if err := r.accumulateRow(f, a); err != nil {
		return err
	}
	return state.keys.reserve(f, retainer.GetSize()-previousSize)
}

func (r *aggregateRunner) accumulateRow(f *frame, a accumulator) error {
	if r.Filter != tree.TrueConstant {
		if isIncluded, err := f.evaluate(r.Filter); err != nil || !isIncluded.Bool() {
			return err
		}
	}
	if r.addReduced != nil {
		return r.addReduced(f, a.Aggregator)
	}
	values := f.getRange(r.scratch)
	if err := f.evaluateAll(r.expressions, values); err != nil {
		return err
	}
	if a.pending != nil {
		return a.pending.addRow(f, values)
	}
	return accumulate(r.Call, f, a, values)
}

func (r *aggregateRunner) getResult(f *frame, a accumulator) (types.Value, error) {
	if pending, count := a.pending, len(r.Arguments); pending != nil {
		if err := pending.sort(f, r.Order, count); err != nil {
			return types.Null, err
		}
		for index := range pending.rowCount {
			row := pending.getSorted(index)
			if r.IsDistinct && index > 0 && compareKeys(r.Order, row[count:], pending.getSorted(index - 1)[count:]) == 0 {
				continue
			}
			if err := accumulate(r.Call, f, a, row[:count]); err != nil {
				return types.Null, err
			}
		}
	}
	return a.GetResult()
}

// planGrouping plans the FROM clause of q and its aggregation. calls precede the aggregation.
func (c *compiler) planGrouping(q *tree.Query, calls []*tree.SetCall, needed tree.SlotSet) *plan {
	aggregates := q.Level.Aggregates
	groupInputs := needed.Union(tree.GetInputs(q.GroupKeys...), tree.GetAssignmentInputs(q.GroupValues))
	request := planRequest{needed: groupInputs}
	for _, aggregate := range aggregates {
		request.needed = request.needed.Union(aggregate.GetInputs())
	}
	var input *plan
	isHashed := c.needsAdaptiveScan(q.From)
	isUnfiltered := func(aggregate *tree.AggregateCall) bool { return aggregate.Filter == tree.TrueConstant }
	if source, conjuncts := q.From.GetOnlyTable(); source != nil && len(q.GroupKeys) == 0 && len(aggregates) > 0 && collect.All(aggregates, isUnfiltered) &&
		!slices.ContainsFunc(conjuncts, tree.RepeatsSideEffects) {
		guards, conjuncts := splitGuards(q.From, conjuncts)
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
			input = c.planSetCalls(c.planFrom(q.From, request), calls, nil)
		}
		input = c.planAssignments(input, q.GroupValues)
	}
	return c.planAggregate(input, q.GroupKeys, aggregates, input.provides.Intersect(needed), reduced)
}

// planCount leaves count(*) to the owners of the data, or returns nil if they cannot evaluate conjuncts.
func (c *compiler) planCount(source *tree.TableSource, conjuncts []*tree.Expression, aggregate *tree.AggregateCall) *plan {
	if aggregate.Function.Name != "count" || len(aggregate.Arguments) > 0 {
		return nil
	}
	scan := c.newTableScan(source, planRequest{conjuncts: conjuncts})
	if scan.path.isPoint || scan.fetchDecoder != nil || len(scan.filter) > 0 {
		return nil
	}
	return scan.planCount(aggregate.Result.Index)
}

// planExtrema returns the rows that decide aggregates, or nil unless planExtremum has one for each.
func (c *compiler) planExtrema(source *tree.TableSource, conjuncts []*tree.Expression, aggregates []*tree.AggregateCall, needed tree.SlotSet) *plan {
	inputs := collect.Map(aggregates, func(aggregate *tree.AggregateCall) *plan { return c.planExtremum(source, conjuncts, aggregate, needed) })
	if len(inputs) == 1 {
		return inputs[0]
	} else if slices.Contains(inputs, nil) || slices.ContainsFunc(conjuncts, (*tree.Expression).IsVolatile) {
		return nil
	}
	return c.planAppend(source.Slots, inputs...)
}

// planExtremum returns the one row that decides min or max, or nil if no index yields it first.
func (c *compiler) planExtremum(source *tree.TableSource, conjuncts []*tree.Expression, aggregate *tree.AggregateCall, needed tree.SlotSet) *plan {
	isMaximum := aggregate.Function.Name == "max"
	if !isMaximum && aggregate.Function.Name != "min" || aggregate.Arguments[0].IsVolatile() {
		return nil
	}
	argument := aggregate.Arguments[0]
	if argument.ValueType.Kind == types.KindRecord {
		return nil
	}
	one := &tree.Query{Limit: tree.NewConstant(types.NewInt(1), types.Int8)}
	limit := c.newLimiter(one)
	scan := c.newTableScan(source, planRequest{
		conjuncts: append(slices.Clip(conjuncts), tree.NewNullTest(argument, false)), needed: needed,
		order: []tree.SortKey{{Value: argument, IsDescending: isMaximum, NullsFirst: isMaximum}}, demand: limit.getDemand(nil),
	})
	if !scan.path.isOrdered {
		return nil
	}
	return limit.plan(scan.plan())
}

// planAggregate takes the reduction of input, or nil.
func (c *compiler) planAggregate(input *plan, keys []*tree.Expression, aggregates []*tree.AggregateCall, saved tree.SlotSet, reduced *reduction) *plan {
	runners := collect.Map(aggregates, func(a *tree.AggregateCall) aggregateRunner {
		expressions := slices.Concat(a.Arguments, tree.GetSortValues(a.Order))
		runner := aggregateRunner{a, expressions, tree.NewSlotRange(c.AllocateSlots(len(expressions)), len(expressions)), nil}
		if reduced != nil {
			runner.addReduced = reduced.newAdder(runner)
		}
		return runner
	})
	addGroup := func(f *frame, state *groupState) error {
		for _, aggregate := range aggregates {
			added := accumulator{Aggregator: aggregate.Function.NewAggregator()}
			if len(aggregate.Order) > 0 {
				added.pending = new(sortBuffer)
			}
			state.accumulators = append(state.accumulators, added)
		}
		if err := state.keys.reserve(f, len(aggregates)*accumulatorSize); err != nil {
			return err
		}
		return state.firstRows.addSlots(f, saved)
	}
	label := "HashAggregate"
	if len(keys) == 0 {
		label = "Aggregate"
	}
	results := tree.GetInputs(collect.Map(aggregates, func(a *tree.AggregateCall) *tree.Expression { return a.Result })...)
	return newPlan(label, input.provides.Union(results), func(next step) step {
		key := newState[groupState](c)
		run := c.build(input, func(f *frame) error {
			state := key.get(f)
			group, err := state.findGroup(f, keys, addGroup)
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
					f.slots[runners[index].Result.Index], err = runners[index].getResult(f, state.accumulators[group*len(runners)+index])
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
func (g *groupState) findGroup(f *frame, keys []*tree.Expression, addGroup func(f *frame, state *groupState) error) (int, error) {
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
