package exec

import (
	"slices"

	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
)

type incrementalSortState struct {
	// group holds the rows whose leading keys encode to groupKey.
	group         sortBuffer
	groupKey, key []byte
	// current holds the first row of the next group while group is emitted.
	current RowBuffer
}

func (s *incrementalSortState) reset(f *Frame) {
	s.group.reset(f)
	s.current.reset(f)
	s.groupKey, s.key = recycleBuffer(s.groupKey), recycleBuffer(s.key)
}

func (b *Builder) linkIncrementalSort(o *plan.IncrementalSortOperator, next Step) Step {
	expressions := tree.GetSortValues(o.Keys)
	key := newState[incrementalSortState](b)
	emitGroup := func(f *Frame) error {
		group := &key.get(f).group
		err := group.emitSorted(f, o.Keys, o.Saved, next)
		group.reset(f)
		return err
	}
	addRow := func(f *Frame) error { return key.get(f).group.addSlots(f, o.Saved, expressions...) }
	run := b.Build(o.Input, func(f *Frame) (err error) {
		state := key.get(f)
		if state.key, _, err = f.appendKey(state.key[:0], expressions[:o.LeadingCount]); err != nil {
			return err
		} else if slices.Equal(state.key, state.groupKey) {
			return addRow(f)
		}
		state.groupKey, state.key = state.key, state.groupKey
		state.current.removeRows(f)
		if err := state.current.addSlots(f, o.Saved); err != nil {
			return err
		}
		if err := emitGroup(f); err != nil {
			return err
		}
		return state.current.emitRows(f, o.Saved, addRow)
	})
	return func(f *Frame) error {
		key.get(f).reset(f)
		if err := run(f); err != nil {
			return err
		}
		return emitGroup(f)
	}
}
