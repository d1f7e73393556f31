package query

import (
	"slices"

	"spate/internal/sql/tree"
)

type incrementalSortState struct {
	// group holds the rows whose leading keys encode to groupKey.
	group         sortBuffer
	groupKey, key []byte
	// current holds the first row of the next group while group is emitted.
	current rowBuffer
}

func (s *incrementalSortState) reset(f *frame) {
	s.group.reset(f)
	s.current.reset(f)
	s.groupKey, s.key = recycleBuffer(s.groupKey), recycleBuffer(s.key)
}

// planIncrementalSort is planSort for an input that is ordered by the first leadingCount of keys. It holds one group of ties at a time.
func (c *compiler) planIncrementalSort(input *plan, keys []tree.SortKey, leadingCount int, needed tree.SlotSet) *plan {
	saved, expressions := input.provides.Intersect(needed), tree.GetSortValues(keys)
	return input.wrap("Incremental Sort", func(next step) step {
		key := newState[incrementalSortState](c)
		emitGroup := func(f *frame) error {
			group := &key.get(f).group
			err := group.emitSorted(f, keys, saved, next)
			group.reset(f)
			return err
		}
		addRow := func(f *frame) error { return key.get(f).group.addSlots(f, saved, expressions...) }
		run := c.build(input, func(f *frame) (err error) {
			state := key.get(f)
			if state.key, _, err = f.appendKey(state.key[:0], expressions[:leadingCount]); err != nil {
				return err
			} else if slices.Equal(state.key, state.groupKey) {
				return addRow(f)
			}
			state.groupKey, state.key = state.key, state.groupKey
			state.current.removeRows(f)
			if err := state.current.addSlots(f, saved); err != nil {
				return err
			}
			if err := emitGroup(f); err != nil {
				return err
			}
			return state.current.emitRows(f, saved, addRow)
		})
		return func(f *frame) error {
			key.get(f).reset(f)
			if err := run(f); err != nil {
				return err
			}
			return emitGroup(f)
		}
	})
}
