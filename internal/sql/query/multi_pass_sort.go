package query

import (
	"slices"

	"spate/internal/base/collect"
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

func (s *multiPassState) reset(f *frame) {
	s.sortBuffer.reset(f)
	s.lower, s.upper, s.pruneBytes = nil, nil, f.runtime.engine.memoryLimit/passMemoryDivisor
}

// prune leaves about the last half of the rows to later passes. The keys start at index offset of each row.
func (s *multiPassState) prune(f *frame, keys []tree.SortKey, offset int) error {
	if err := s.sort(f, keys, offset); err != nil {
		return err
	}
	count := s.rowCount / 2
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

// planMultiPassSort is planSort for a consumer that may stop at any row. If the rows exceed their share of the memory, it emits the
// first ones and then runs input again, which must yield the same rows. tieBreakers orders the rows with equal keys.
func (c *compiler) planMultiPassSort(input *plan, keys []tree.SortKey, tieBreakers, needed tree.SlotSet) *plan {
	keys = slices.Concat(keys, collect.Map(newUntypedSlots(tieBreakers), func(e *tree.Expression) tree.SortKey { return tree.SortKey{Value: e} }))
	saved := input.provides.Intersect(needed)
	values := slices.Concat(newUntypedSlots(saved), tree.GetSortValues(keys))
	result := newPlan("Sort", input.provides, func(next step) step {
		key, scratch := newState[multiPassState](c), tree.NewSlotRange(c.AllocateSlots(len(values)), len(values))
		run := c.build(input, func(f *frame) error {
			state, row := key.get(f), f.getRange(scratch)
			if err := f.evaluateAll(values, row); err != nil ||
				state.lower != nil && compareKeys(keys, row[len(saved):], state.lower) < 0 ||
				state.upper != nil && compareKeys(keys, row[len(saved):], state.upper) >= 0 {
				return err
			}
			if err := state.addRow(f, row); err != nil || state.bytes < state.pruneBytes {
				return err
			}
			return state.prune(f, keys, len(saved))
		})
		return func(f *frame) error {
			state := key.get(f)
			for lower := []types.Value(nil); ; lower = state.upper {
				state.reset(f)
				state.lower = lower
				if err := run(f); err != nil {
					return err
				}
				if err := state.emitSorted(f, keys, saved, next); err != nil || state.upper == nil {
					return err
				}
			}
		}
	}, input)
	result.isOrdered = true
	return result
}
