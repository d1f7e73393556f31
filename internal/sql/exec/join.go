package exec

import (
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
)

func (b *Builder) linkNestedLoop(o *plan.NestedLoopOperator, next Step) Step {
	return b.Build(o.Left, b.newOuterJoin(o.IsOuter, o.Nullable, next, func(next Step) Step { return b.Build(o.Right, next) }))
}

func (b *Builder) linkLookupJoin(o *plan.LookupJoinOperator, next Step) Step {
	lookup := &batchLookup{
		saved: o.Saved, options: o.Scan.Options,
		demand: o.Demand, appendKey: b.newScanner(o.Scan).appendSingleKey, state: newState[lookupState](b),
	}
	return lookup.buildStep(b, o.Left, b.newOuterJoin(o.IsOuter, o.Nullable, next, func(next Step) Step {
		return lookup.newDecoder(o.Scan.Source, o.Scan.Decoder, o.Scan.DecodesTextKey, newFilter(o.Scan.Filter, next))
	}))
}

func (b *Builder) linkHashJoin(o *plan.HashJoinOperator, next Step) Step {
	key := newState[hashState](b)
	runRight := b.Build(o.Right, func(f *Frame) error { return key.get(f).addRow(f, o.Join.RightKeys, o.Saved) })
	ensureBuilt := func(f *Frame, state *hashState) error {
		if state.isBuilt {
			return nil
		}
		state.isBuilt = true
		return runRight(f)
	}
	runLeft := b.Build(o.Left, b.newOuterJoin(o.Join.KeepsLeft, o.Saved, next, func(next Step) Step {
		consume := newFilter(o.Join.Filter, func(f *Frame) error {
			state := key.get(f)
			state.isMatched[state.current] = true
			return next(f)
		})
		return func(f *Frame) error {
			state := key.get(f)
			if err := ensureBuilt(f, state); err != nil {
				return err
			}
			return state.emitMatches(f, o.Join.LeftKeys, o.Saved, consume)
		}
	}))
	return func(f *Frame) error {
		state := key.get(f)
		state.reset(f)
		if err := runLeft(f); err != nil || !o.Join.KeepsRight {
			return err
		}
		err := ensureBuilt(f, state)
		f.clearSlots(o.Left.Provides)
		for index := 0; err == nil && index < len(state.isMatched); index++ {
			if !state.isMatched[index] {
				f.restoreSlots(o.Saved, state.rows.GetRow(index))
				err = f.emitRow(next)
			}
		}
		return err
	}
}

// newOuterJoin returns a step that calls next for each match that linkMatches finds, or once with
// nullable cleared if there is none and IsOuter is set.
func (b *Builder) newOuterJoin(isOuter bool, nullable tree.SlotSet, next Step, linkMatches func(next Step) Step) Step {
	if !isOuter {
		return linkMatches(next)
	}
	isMatched := b.AllocateSlots(1)
	run := linkMatches(func(f *Frame) error {
		f.slots[isMatched] = tree.TrueValue
		return next(f)
	})
	return func(f *Frame) error {
		f.slots[isMatched] = tree.FalseValue
		if err := run(f); err != nil || f.slots[isMatched].Bool() {
			return err
		}
		f.clearSlots(nullable)
		return next(f)
	}
}

type hashState struct {
	keys keyTable
	rows RowBuffer
	// buckets holds the indexes of the rows with each key.
	buckets   [][]int
	isMatched []bool
	current   int
	isBuilt   bool
}

func (h *hashState) reset(f *Frame) {
	h.keys.reset(f)
	h.rows.reset(f)
	h.buckets, h.isMatched, h.isBuilt = recycleBuffer(h.buckets), recycleBuffer(h.isMatched), false
}

func (h *hashState) addRow(f *Frame, keys []*tree.Expression, saved tree.SlotSet) error {
	hasNull, err := h.keys.evaluateKey(f, keys)
	if err != nil {
		return err
	}
	if !hasNull {
		bucket, isNew, err := h.keys.add(f)
		if err != nil {
			return err
		}
		if isNew {
			h.buckets = append(h.buckets, nil)
		}
		h.buckets[bucket] = append(h.buckets[bucket], h.rows.RowCount)
	}
	h.isMatched = append(h.isMatched, false)
	return h.rows.addSlots(f, saved)
}

func (h *hashState) emitMatches(f *Frame, keys []*tree.Expression, saved tree.SlotSet, next Step) error {
	if hasNull, err := h.keys.evaluateKey(f, keys); err != nil || hasNull {
		return err
	}
	if bucket, found := h.keys.find(); found {
		for _, h.current = range h.buckets[bucket] {
			f.restoreSlots(saved, h.rows.GetRow(h.current))
			if err := f.emitRow(next); err != nil {
				return err
			}
		}
	}
	return nil
}
