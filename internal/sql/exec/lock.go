package exec

import (
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/plan"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

func (b *Builder) linkRoutineChangeFilter(o *plan.RoutineChangeFilterOperator, next Step) Step {
	return b.Build(o.Input, newRoutineChangeFilter(o.Locks, b.newDiscardingStep(o.Outputs), next))
}

func (b *Builder) linkUnchangedFilter(o *plan.UnchangedFilterOperator, next Step) Step {
	locked := &changeBuilder{Builder: b, Modification: &tree.Modification{Before: o.Source}, mayRepeatRows: true}
	return b.Build(o.Input, locked.newUnchangedFilter(next))
}

func (b *Builder) linkUnlockingFilter(o *plan.UnlockingFilterOperator, next Step) Step {
	return b.Build(o.Input, newUnlockingFilter(o.Source, o.Mode, o.Conjuncts, next))
}

func (b *Builder) linkLockUpgrade(o *plan.LockUpgradeOperator, next Step) Step {
	upgrade := newLockUpgrade(o.Source, o.Decoder, o.Options, o.Conjuncts, next)
	return b.Build(o.Input, func(f *Frame) error {
		if o.HasCursorScan && f.isCursorAt(f.Before) {
			return next(f)
		}
		return upgrade(f)
	})
}

// newLockUpgrade returns the step of a plan.LockUpgradeOperator.
func newLockUpgrade(source *tree.TableSource, decoder *table.Decoder, options kv.ReadOptions, conjuncts []*tree.Expression, next Step) Step {
	testRow := newUnlockingFilter(source, options.Mode, conjuncts, next)
	return func(f *Frame) error {
		if err := f.Execution.Txn.DiscardRead(f.Execution.Context, f.encodeRowKey(source)); err != nil {
			return err
		}
		return f.lockRow(source, decoder, options, testRow)
	}
}

// lockRow reads the row of source again with options, and calls next unless it is absent.
func (f *Frame) lockRow(source *tree.TableSource, decoder *table.Decoder, options kv.ReadOptions, next Step) error {
	key := f.encodeRowKey(source)
	options.Before = f.Before
	return f.readBatch([][]byte{key}, options, func(_ int, value []byte) error {
		if value == nil {
			return nil
		} else if err := decoder.Decode(key, value, f.GetRange(source.Slots)); err != nil {
			return err
		}
		return next(f)
	})
}

func (f *Frame) encodeRowKey(source *tree.TableSource) []byte {
	return table.AppendPrimaryKey(nil, source.Table, f.GetRange(source.Slots))
}

func (b *Builder) linkLock(o *plan.LockOperator, next Step) Step {
	defer func() { b.lockerCount++ }()
	lookup := &batchLookup{
		saved: o.Saved, options: o.Options,
		demand: o.BatchSize, state: newState[lookupState](b), lockFilter: o.Filter,
		appendKey: func(f *Frame, buffer []byte) ([]byte, error) {
			return table.AppendPrimaryKey(buffer, o.Source.Table, f.GetRange(o.Source.Slots)), nil
		},
	}
	if len(o.Compared) == 0 {
		return lookup.buildStep(b, o.Input, lookup.newDecoder(o.Source, o.Decoder, false, next))
	}
	earlier := b.AllocateSlots(len(o.Compared))
	rejectChangedRow := newFilter(o.RowConditions, func(*Frame) error { return errChangedCandidate })
	decode := lookup.newDecoder(o.Source, o.Decoder, false, func(f *Frame) error {
		for index, slot := range o.Compared {
			if types.Compare(f.slots[earlier+index], f.slots[slot]) != 0 {
				return rejectChangedRow(f)
			}
		}
		return next(f)
	})
	return lookup.buildStep(b, o.Input, func(f *Frame) error {
		for index, slot := range o.Compared {
			f.slots[earlier+index] = f.slots[slot]
		}
		return decode(f)
	})
}

// newRoutineChangeFilter returns a step that calls omit if a routine of the statement has changed one of the rows of locks, and
// otherwise next.
func newRoutineChangeFilter(locks []*tree.RowLock, omit, next Step) Step {
	return func(f *Frame) error {
		if slices.ContainsFunc(locks, func(lock *tree.RowLock) bool {
			return f.Execution.Host.IsRowChangedSince(lock.Source.Table, f.GetRange(lock.Source.Slots), f.Before)
		}) {
			return omit(f)
		}
		return next(f)
	}
}
