package exec

import (
	"math"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// reductionProgress counts the entries that one run of a ReducedScan has decoded, and the rows for which they stand.
type reductionProgress struct {
	entryCount, rowCount int64
	// isAbandoned is set once the entries are whole rows.
	isAbandoned bool
}

// minEvaluatedEntries is the number of entries from which a scan abandons an optional reduction that does not halve them.
const minEvaluatedEntries = 100

// chooseReduction accepts a nil s.
func chooseReduction(s *plan.ReducedScan, f *Frame, progress *reductionProgress) *kv.Reduction {
	if s == nil {
		return nil
	}
	progress.isAbandoned = s.IsOptional && progress.entryCount >= int64(f.getThreshold(tuning.ReducedEntries, minEvaluatedEntries)) &&
		2*progress.entryCount > progress.rowCount
	if progress.isAbandoned {
		return nil
	}
	return &s.Reduction
}

// decodeGroup sets the slots of the reduction from the value of an entry, and returns the row of its other columns.
func decodeGroup(s *plan.ReducedScan, f *Frame, state *scanState, value []byte) (_ []byte, err error) {
	if state.progress.isAbandoned {
		return value, decodeSingleRow(s, f, value)
	}
	state.partials = slices.Grow(state.partials[:0], len(s.Fields))[:len(s.Fields)]
	rowCount, grouped := s.DecodeGroup(value, state.partials)
	f.slots[s.RowCount] = types.NewInt(rowCount)
	state.progress.entryCount++
	state.progress.rowCount += rowCount
	for index, target := range s.Partials {
		partial := &state.partials[s.FieldIndexes[index]]
		f.slots[target.Count] = types.NewInt(partial.Count)
		if f.slots[target.Value], err = target.Column.Type.DecodeField(&partial.Value); err != nil {
			return nil, err
		}
	}
	return grouped, nil
}

// decodeSingleRow sets the slots of the reduction for a group of only the row in value.
func decodeSingleRow(s *plan.ReducedScan, f *Frame, value []byte) (err error) {
	f.slots[s.RowCount] = types.NewInt(1)
	for _, target := range s.Partials {
		f.slots[target.Value], err = target.Column.Type.DecodeField(new(row.FindField(value, target.Column.ID)))
		if err != nil {
			return err
		}
		f.slots[target.Count] = types.NewInt(1)
		if f.slots[target.Value].IsNull() {
			f.slots[target.Count] = types.NewInt(0)
		}
	}
	return nil
}

// newAdder returns the function that adds a reduced row to the aggregator of runner, after its FILTER.
func newAdder(r *plan.Reduction, runner aggregateRunner) func(f *Frame, aggregator builtin.Aggregator) error {
	if partial, isPartial := r.Partials[runner.AggregateCall]; isPartial {
		return func(f *Frame, aggregator builtin.Aggregator) error {
			if count := f.slots[partial.Count].Int(); count > 0 {
				return aggregator.(builtin.Combiner).AddPartial(f.Execution.CallSession, f.slots[partial.Value], count)
			}
			return nil
		}
	}
	role, _ := plan.GetRole(runner.AggregateCall)
	return func(f *Frame, aggregator builtin.Aggregator) (err error) {
		value, count := tree.TrueValue, f.slots[r.RowCount].Int()
		if len(runner.expressions) > 0 {
			if value, err = f.Evaluate(runner.expressions[0]); err != nil || value.IsNull() {
				return err
			}
		}
		combiner := aggregator.(builtin.Combiner)
		switch {
		case role != kv.Sum:
			return combiner.AddPartial(f.Execution.CallSession, value, count)
		case value.Kind() == types.KindInt && value.Int() <= math.MaxInt64/count && value.Int() >= math.MinInt64/count:
			return combiner.AddPartial(f.Execution.CallSession, types.NewInt(value.Int()*count), count)
		}
		for ; err == nil && count > 0; count-- {
			err = combiner.AddPartial(f.Execution.CallSession, value, 1)
		}
		return err
	}
}
