package exec

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// accumulateRow adds one row to aggregator, unless the function ignores it.
func accumulateRow(c tree.Call, f *Frame, aggregator builtin.Aggregator, arguments []types.Value) error {
	if c.Function.Strict && slices.ContainsFunc(arguments, types.Value.IsNull) {
		return nil
	}
	if err := f.countBytes(getRowSize(arguments)); err != nil {
		return err
	}
	return aggregator.Add(f.Execution.CallSession, arguments)
}

// accumulator is the state of one aggregate in one group.
type accumulator struct {
	builtin.Aggregator
	// pending holds the arguments and sort keys of an ordered aggregate until the group is complete.
	pending *pendingRows
}

type pendingRows struct {
	sortBuffer
	// distinctCount is the number of rows that the latest removeDuplicates has left.
	distinctCount int
}

// minDuplicateCount is the least number of new rows in a group for which removeDuplicates runs.
const minDuplicateCount = 8

// removeDuplicates keeps the first of the rows that are equal in keys, which start at index offset of each row.
func (p *pendingRows) removeDuplicates(f *Frame, keys []tree.SortKey, offset int) error {
	if err := p.sort(f, keys, offset); err != nil {
		return err
	}
	isDuplicate := make([]bool, p.RowCount)
	for index := 1; index < p.RowCount; index++ {
		isDuplicate[p.order[index]] = compareKeys(keys, p.getSorted(index)[offset:], p.getSorted(index - 1)[offset:]) == 0
	}
	err := p.deleteRows(f, isDuplicate)
	p.distinctCount = p.RowCount
	return err
}

// accumulatorSize estimates the bytes of an accumulator of fixed size.
const accumulatorSize = 96

type groupState struct {
	keys keyTable
	// firstRows holds the first row of each group, and accumulators its aggregates.
	firstRows    RowBuffer
	accumulators []accumulator
}

func (g *groupState) reset(f *Frame) {
	for _, a := range g.accumulators {
		if a.pending != nil {
			a.pending.Release(f)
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
	addReduced func(f *Frame, aggregator builtin.Aggregator) error
}

// reuseVolatileArguments makes each volatile sort key that equals an argument read the value of that argument.
func (r *aggregateRunner) reuseVolatileArguments() {
	for position, key := range r.Order {
		index := slices.Index(r.Arguments, key.Value)
		if index < 0 {
			index = slices.IndexFunc(r.Arguments, key.Value.IsEqual)
		}
		if index >= 0 && key.Value.IsVolatile() {
			r.expressions[len(r.Arguments)+position] = tree.NewSlot(r.scratch[index], key.Value.ValueType)
		}
	}
}

// addRow accumulates the current row, and charges the growth of the aggregate's state to the statement.
func (r *aggregateRunner) addRow(f *Frame, state *groupState, a accumulator) error {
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

func (r *aggregateRunner) accumulateRow(f *Frame, a accumulator) error {
	if r.Filter != tree.TrueConstant {
		if isIncluded, err := f.Evaluate(r.Filter); err != nil || !isIncluded.Bool() {
			return err
		}
	}
	if r.addReduced != nil {
		return r.addReduced(f, a.Aggregator)
	}
	values := f.GetRange(r.scratch)
	if err := f.EvaluateAll(r.expressions, values); err != nil {
		return err
	}
	if a.pending != nil {
		// Sorting early takes time, so it waits until the statement uses much of its memory.
		if err := a.pending.AddRow(f, values); err != nil || !r.IsDistinct || a.pending.RowCount < 2*a.pending.distinctCount+minDuplicateCount ||
			f.Execution.MemoryBytes <= f.Execution.MemoryLimit/prunedMemoryDivisor {
			return err
		}
		return a.pending.removeDuplicates(f, r.Order, len(r.Arguments))
	}
	return accumulateRow(r.Call, f, a, values)
}

func (r *aggregateRunner) getResult(f *Frame, a accumulator) (types.Value, error) {
	if pending, count := a.pending, len(r.Arguments); pending != nil {
		if err := pending.sort(f, r.Order, count); err != nil {
			return types.Null, err
		}
		for index := range pending.RowCount {
			row := pending.getSorted(index)
			if r.IsDistinct && index > 0 && compareKeys(r.Order, row[count:], pending.getSorted(index - 1)[count:]) == 0 {
				continue
			}
			if err := accumulateRow(r.Call, f, a, row[:count]); err != nil {
				return types.Null, err
			}
		}
	}
	return a.GetResult()
}

// findGroup returns the number of the current row's group, which addGroup creates if it is new.
func (g *groupState) findGroup(f *Frame, keys []*tree.Expression, addGroup func(f *Frame, state *groupState) error) (int, error) {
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

func (b *Builder) linkAggregate(o *plan.AggregateOperator, next Step) Step {
	runners := collect.Map(o.Aggregates, func(a *tree.AggregateCall) aggregateRunner {
		expressions := slices.Concat(a.Arguments, tree.GetSortValues(a.Order))
		runner := aggregateRunner{a, expressions, tree.NewSlotRange(b.AllocateSlots(len(expressions)), len(expressions)), nil}
		runner.reuseVolatileArguments()
		if o.Reduced != nil {
			runner.addReduced = newAdder(o.Reduced, runner)
		}
		return runner
	})
	addGroup := func(f *Frame, state *groupState) error {
		for _, aggregate := range o.Aggregates {
			added := accumulator{Aggregator: aggregate.Function.NewAggregator()}
			if len(aggregate.Order) > 0 {
				added.pending = new(pendingRows)
			}
			state.accumulators = append(state.accumulators, added)
		}
		if err := state.keys.reserve(f, len(o.Aggregates)*accumulatorSize); err != nil {
			return err
		}
		return state.firstRows.addSlots(f, o.Saved)
	}
	key := newState[groupState](b)
	run := b.Build(o.Input, func(f *Frame) error {
		state := key.get(f)
		group, err := state.findGroup(f, o.Keys, addGroup)
		for index := 0; err == nil && index < len(runners); index++ {
			err = runners[index].addRow(f, state, state.accumulators[group*len(runners)+index])
		}
		return err
	})
	return func(f *Frame) (err error) {
		state := key.get(f)
		state.reset(f)
		if len(o.Keys) == 0 {
			err = addGroup(f, state)
		}
		if err == nil {
			err = run(f)
		}
		for group := 0; err == nil && group < state.firstRows.RowCount; group++ {
			f.restoreSlots(o.Saved, state.firstRows.GetRow(group))
			for index := 0; err == nil && index < len(runners); index++ {
				f.slots[runners[index].Result.Index], err = runners[index].getResult(f, state.accumulators[group*len(runners)+index])
			}
			if err == nil {
				err = f.emitRow(next)
			}
		}
		return err
	}
}
