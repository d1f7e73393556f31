package exec

import (
	"slices"

	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// passMemoryDivisor leaves most of a statement's memory to the calls that follow the sort.
const passMemoryDivisor = 4

type multiPassState struct {
	sortBuffer
	// A pass holds the rows whose keys are at least lower and below upper. Either may be nil.
	lower, upper []types.Value
	// pruneBytes is the size at which the pass next discards rows.
	pruneBytes int64
}

func (s *multiPassState) reset(f *Frame) {
	s.sortBuffer.reset(f)
	s.lower, s.upper, s.pruneBytes = nil, nil, f.Execution.MemoryLimit/passMemoryDivisor
}

// prune leaves about the last half of the rows to later passes. The keys start at index offset of each row.
func (s *multiPassState) prune(f *Frame, keys []tree.SortKey, offset int) error {
	if err := s.sort(f, keys, offset); err != nil {
		return err
	}
	count := s.RowCount / 2
	median := s.getSorted(count)[offset:]
	for count > 0 && compareKeys(keys, s.getSorted(count - 1)[offset:], median) == 0 {
		count--
	}
	if count == 0 { // Equal rows belong to one pass.
		s.pruneBytes *= 2
		return nil
	}
	s.upper = slices.Clone(median)
	return s.keepFirst(f, count)
}

func (b *Builder) linkMultiPassSort(o *plan.MultiPassSortOperator, next Step) Step {
	values := slices.Concat(plan.NewUntypedSlots(o.Saved), tree.GetSortValues(o.Keys))
	key, scratch := newState[multiPassState](b), tree.NewSlotRange(b.AllocateSlots(len(values)), len(values))
	run := b.Build(o.Input, func(f *Frame) error {
		state, row := key.get(f), f.GetRange(scratch)
		if err := f.EvaluateAll(values, row); err != nil ||
			state.lower != nil && compareKeys(o.Keys, row[len(o.Saved):], state.lower) < 0 ||
			state.upper != nil && compareKeys(o.Keys, row[len(o.Saved):], state.upper) >= 0 {
			return err
		}
		if err := state.AddRow(f, row); err != nil || state.bytes < state.pruneBytes {
			return err
		}
		return state.prune(f, o.Keys, len(o.Saved))
	})
	return func(f *Frame) error {
		state := key.get(f)
		for lower := []types.Value(nil); ; lower = state.upper {
			state.reset(f)
			state.lower = lower
			if err := run(f); err != nil {
				return err
			}
			if err := state.emitSorted(f, o.Keys, o.Saved, next); err != nil || state.upper == nil {
				return err
			}
		}
	}
}
