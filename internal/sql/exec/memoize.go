package exec

import (
	"cmp"

	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// memoTable holds the rows that a step has yielded for each value of its key.
type memoTable struct {
	keys keyTable
	rows RowBuffer
	// starts holds the index of the first row of each key.
	starts []int
}

func (m *memoTable) reset(f *Frame) {
	m.keys.reset(f)
	m.rows.reset(f)
	m.starts = recycleBuffer(m.starts)
}

// newMemoizedStep returns a step that runs the result of link once for each value of identity. For a repeated value, it restores
// the saved slots of the same rows.
func newMemoizedStep(key stateKey[memoTable], identity, saved tree.SlotSet, link func(next Step) Step, next Step) Step {
	expressions := plan.NewUntypedSlots(identity)
	run := link(func(f *Frame) error {
		if err := key.get(f).rows.addSlots(f, saved); err != nil {
			return err
		}
		return next(f)
	})
	return func(f *Frame) error {
		memo := key.get(f)
		if _, err := memo.keys.evaluateKey(f, expressions); err != nil {
			return err
		}
		number, isNew, err := memo.keys.add(f)
		if err != nil {
			return err
		}
		end := memo.rows.RowCount
		if isNew {
			memo.starts = append(memo.starts, end)
			return run(f)
		}
		if number+1 < len(memo.starts) {
			end = memo.starts[number+1]
		}
		for index := memo.starts[number]; err == nil && index < end; index++ {
			f.restoreSlots(saved, memo.rows.GetRow(index))
			err = f.emitRow(next)
		}
		return err
	}
}

func (f *Frame) evaluateOncePerRow(e *tree.Expression) (types.Value, error) {
	memo := stateKey[memoTable](e.ID).get(f)
	if _, err := memo.keys.evaluateKey(f, e.Arguments[1:]); err != nil {
		return types.Null, err
	}
	if number, found := memo.keys.find(); found {
		return memo.rows.GetRow(number)[0], nil
	}
	value, err := f.Evaluate(e.Arguments[0])
	if err != nil {
		return types.Null, err
	}
	_, _, err = memo.keys.add(f)
	return value, cmp.Or(err, memo.rows.AddRow(f, []types.Value{value}))
}

func (b *Builder) linkMemoize(o *plan.MemoizeOperator, next Step) Step {
	return newMemoizedStep(stateKey[memoTable](o.StateID), o.Identity, o.Saved, func(next Step) Step { return b.Build(o.Input, next) }, next)
}
