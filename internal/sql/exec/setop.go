package exec

import (
	"spate/internal/base/collect"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
)

type keyCounts struct {
	keyTable
	counts []int
}

func (k *keyCounts) reset(f *Frame) {
	k.keyTable.reset(f)
	k.counts = recycleBuffer(k.counts)
}

type recursionState struct{ previous, current RowBuffer }

func (r *recursionState) reset(f *Frame) {
	r.previous.reset(f)
	r.current.reset(f)
}

func (b *Builder) linkAppend(o *plan.AppendOperator, next Step) Step {
	runs := collect.Map(o.Inputs, func(input *plan.Node) Step { return b.Build(input, next) })
	return func(f *Frame) (err error) {
		for index := 0; err == nil && index < len(runs); index++ {
			err = runs[index](f)
		}
		return err
	}
}

func (b *Builder) linkSetDifference(o *plan.SetDifferenceOperator, next Step) Step {
	keys, isIntersect, isAll := o.Source.Outputs, o.Source.Operator == tree.IntersectOperator, o.Source.KeepsDuplicates
	key := newState[keyCounts](b)
	runRight := b.Build(o.Right, func(f *Frame) error {
		state := key.get(f)
		if _, err := state.evaluateKey(f, keys); err != nil {
			return err
		}
		number, isNew, err := state.add(f)
		if isNew {
			state.counts = append(state.counts, 0)
		}
		state.counts[number]++
		return err
	})
	runLeft := b.Build(o.Left, func(f *Frame) error {
		state := key.get(f)
		if _, err := state.evaluateKey(f, keys); err != nil {
			return err
		}
		number, isMatched := state.find()
		if isMatched = isMatched && state.counts[number] > 0; isMatched && isAll {
			state.counts[number]--
		}
		if isMatched == isIntersect {
			return next(f)
		}
		return nil
	})
	return func(f *Frame) error {
		key.get(f).reset(f)
		if err := runRight(f); err != nil {
			return err
		}
		return runLeft(f)
	}
}

func (b *Builder) linkRecursion(o *plan.RecursionOperator, next Step) Step {
	work := stateKey[recursionState](o.Source.WorkTableID)
	consume := func(f *Frame) error {
		if err := work.get(f).current.addSlots(f, o.Slots); err != nil {
			return err
		}
		return next(f)
	}
	seen := newState[keySet](b)
	if !o.Source.KeepsDuplicates {
		consume = newDuplicateFilter(seen, o.Source.Outputs, consume)
	}
	runLeft, runRight := b.Build(o.Left, consume), b.Build(o.Right, consume)
	return func(f *Frame) error {
		state := work.get(f)
		state.reset(f)
		seen.get(f).reset(f)
		seen.get(f).staysInMemory = true // The limit on memory ends a recursion that has no end.
		err := runLeft(f)
		for err == nil && state.current.RowCount > 0 {
			state.previous, state.current = state.current, state.previous
			state.current.reset(f)
			err = f.emitRow(runRight)
		}
		return err
	}
}

func (b *Builder) linkWorkTable(o *plan.WorkTableOperator, next Step) Step {
	return func(f *Frame) error {
		return stateKey[recursionState](o.Source.ID).get(f).previous.emitRows(f, o.Source.Slots, next)
	}
}
