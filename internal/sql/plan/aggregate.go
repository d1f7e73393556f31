package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// planGrouping plans the FROM clause of q and its aggregation. calls precede the aggregation.
func (p *planner) planGrouping(q *tree.Query, calls []*tree.SetCall, needed tree.SlotSet) *Node {
	aggregates := q.Level.Aggregates
	groupInputs := needed.Union(tree.GetInputs(q.GroupKeys...), tree.GetAssignmentInputs(q.GroupValues))
	request := planRequest{needed: groupInputs}
	for _, aggregate := range aggregates {
		request.needed = request.needed.Union(aggregate.GetInputs())
	}
	var input *Node
	isHashed := p.needsAdaptiveScan(q.From)
	isUnfiltered := func(aggregate *tree.AggregateCall) bool { return aggregate.Filter == tree.TrueConstant }
	if source, conjuncts := q.From.GetOnlyTable(); source != nil && len(q.GroupKeys) == 0 && len(aggregates) > 0 && collect.All(aggregates, isUnfiltered) &&
		!slices.ContainsFunc(conjuncts, tree.RepeatsSideEffects) {
		oneTimeFilters, conjuncts := splitOneTimeFilters(q.From, conjuncts)
		if len(aggregates) == 1 && !isHashed && len(oneTimeFilters) == 0 {
			if counted := p.planCount(source, conjuncts, aggregates[0]); counted != nil {
				return counted
			}
		}
		if input = p.planExtrema(source, conjuncts, aggregates, request.needed); input != nil {
			input = p.planOneTimeFilters(input, oneTimeFilters)
		}
	}
	var reduced *Reduction
	if input == nil {
		if len(calls) == 0 && !isHashed {
			input, reduced = p.planReducedFrom(q, groupInputs)
		}
		if input == nil {
			input = p.planSetCalls(p.planFrom(q.From, request), calls, nil)
		}
		input = p.planAssignments(input, q.GroupValues)
	}
	return p.planAggregate(input, q.GroupKeys, aggregates, input.Provides.Intersect(needed), reduced)
}

// planCount leaves count(*) to the owners of the data, or returns nil if they cannot evaluate conjuncts.
func (p *planner) planCount(source *tree.TableSource, conjuncts []*tree.Expression, aggregate *tree.AggregateCall) *Node {
	if aggregate.Function.Name != "count" || len(aggregate.Arguments) > 0 {
		return nil
	}
	scan := p.newTableScan(source, planRequest{conjuncts: conjuncts})
	if scan.Path.IsPoint || scan.FetchDecoder != nil || len(scan.Filter) > 0 {
		return nil
	}
	return scan.planCount(aggregate.Result.Index)
}

// planExtrema returns the rows that decide aggregates, or nil unless planExtremum has one for each.
func (p *planner) planExtrema(source *tree.TableSource, conjuncts []*tree.Expression, aggregates []*tree.AggregateCall, needed tree.SlotSet) *Node {
	inputs := collect.Map(aggregates, func(aggregate *tree.AggregateCall) *Node { return p.planExtremum(source, conjuncts, aggregate, needed) })
	if len(inputs) == 1 {
		return inputs[0]
	} else if slices.Contains(inputs, nil) || slices.ContainsFunc(conjuncts, (*tree.Expression).IsVolatile) {
		return nil
	}
	return p.planAppend(source.Slots, inputs...)
}

// planExtremum returns the one row that decides min or max, or nil if no index yields it first.
func (p *planner) planExtremum(source *tree.TableSource, conjuncts []*tree.Expression, aggregate *tree.AggregateCall, needed tree.SlotSet) *Node {
	isMaximum := aggregate.Function.Name == "max"
	if !isMaximum && aggregate.Function.Name != "min" || aggregate.Arguments[0].IsVolatile() {
		return nil
	}
	argument := aggregate.Arguments[0]
	if argument.ValueType.Kind == types.KindRecord {
		return nil
	}
	one := &tree.Query{Limit: tree.NewConstant(types.NewInt(1), types.Int8)}
	limit := p.newLimiter(one)
	scan := p.newTableScan(source, planRequest{
		conjuncts: append(slices.Clip(conjuncts), tree.NewNullTest(argument, false)), needed: needed,
		order: []tree.SortKey{{Value: argument, IsDescending: isMaximum, NullsFirst: isMaximum}}, demand: limit.getDemand(nil),
	})
	if !scan.Path.isOrdered {
		return nil
	}
	return limit.planLimit(p.planScan(scan))
}

// planAggregate takes the reduction of input, or nil.
func (p *planner) planAggregate(input *Node, keys []*tree.Expression, aggregates []*tree.AggregateCall, saved tree.SlotSet, reduced *Reduction) *Node {
	label := "HashAggregate"
	if len(keys) == 0 {
		label = "Aggregate"
	}
	results := tree.GetInputs(collect.Map(aggregates, func(a *tree.AggregateCall) *tree.Expression { return a.Result })...)
	return newPlan(label, input.Provides.Union(results), &AggregateOperator{Input: input, Keys: keys, Aggregates: aggregates, Saved: saved, Reduced: reduced}, input)
}

// planWindows gives adjacent windows without keys one operator if rows are locked, since the rows that operators read ahead add up.
func (p *planner) planWindows(input *Node, windows []*tree.Window, needed tree.SlotSet) *Node {
	for len(windows) > 0 {
		count, provided := 1, input.Provides.Union(windows[0].Result.Inputs)
		for ; len(p.LockingClauseTables) > 0 && count < len(windows) && len(windows[0].Keys)+len(windows[count].Keys) == 0; count++ {
			provided = provided.Union(windows[count].Result.Inputs)
		}
		input = newPlan("WindowAgg", provided, &WindowOperator{Input: input, Windows: windows[:count], Saved: input.Provides.Intersect(needed)}, input)
		windows = windows[count:]
	}
	return input
}
