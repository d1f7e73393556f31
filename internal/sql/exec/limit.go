package exec

import (
	"math"
	"slices"

	"spate/internal/sql/plan"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
)

// getDemand evaluates d, which must not be nil.
func (f *Frame) getDemand(d *plan.Demand) int64 {
	switch {
	case d.Limiter != nil:
		state := stateKey[limitState](d.Limiter.StateID).get(f)
		count := state.toReturn
		if d.Outer != nil {
			count = min(count, f.getDemand(d.Outer))
		}
		return max(1, count+min(state.toSkip, math.MaxInt64-count))
	case d.Table != nil:
		if rows := stateKey[materializedRows](d.Table.ID).get(f); rows.demand != nil {
			return f.getDemand(rows.demand)
		}
		return math.MaxInt64
	case d.IsLoop:
		return f.Sink.(plpgsql.LoopSink).GetCapacity()
	}
	return d.Count
}

func (b *Builder) linkLimit(o *plan.LimitOperator, next Step) Step {
	q := o.Limiter.Query
	key, limit, offset, withTies := stateKey[limitState](o.Limiter.StateID), q.Limit, q.Offset, q.WithTies
	tieKeys, isFull := tree.GetSortValues(q.Order), NewStopSignal()
	skip := b.newDiscardingStep(plan.ListSkippedValues(q))

	run := b.Build(o.Input, func(f *Frame) (err error) {
		state := key.get(f)
		if state.toSkip > 0 {
			state.toSkip--
			return skip(f)
		}
		if withTies && state.toReturn <= 1 {
			return state.passTie(f, tieKeys, isFull, next)
		}
		if err = next(f); err != nil {
			return err
		}
		if state.toReturn--; state.toReturn == 0 {
			return isFull
		}
		return nil
	})
	return func(f *Frame) (err error) {
		state := key.get(f)
		if state.toSkip, err = evaluateCount(f, offset, 0, sqlerr.InvalidRowCountInResultOffsetClause, "OFFSET"); err != nil {
			return err
		}
		state.toReturn, err = evaluateCount(f, limit, math.MaxInt64, sqlerr.InvalidRowCountInLimitClause, "LIMIT")
		if err != nil || state.toReturn == 0 {
			return err
		}
		return IgnoreSignal(run(f), isFull)
	}
}

type limitState struct {
	// toSkip and toReturn count the rows that remain.
	toSkip, toReturn int64
	// lastKey holds the sort key of the last row within the limit, for WITH TIES.
	lastKey, key []byte
}

func evaluateCount(f *Frame, count *tree.Expression, absent int64, code sqlerr.Code, clause string) (int64, error) {
	if count == nil {
		return absent, nil
	}
	value, err := f.Evaluate(count)
	switch {
	case err != nil || value.IsNull():
		return absent, err
	case value.Int() < 0:
		return 0, sqlerr.New(code, "%s must not be negative", clause)
	}
	return value.Int(), nil
}

// passTie handles the last row within the limit and the rows after it.
func (s *limitState) passTie(f *Frame, keys []*tree.Expression, isFull error, next Step) (err error) {
	if s.key, _, err = f.appendKey(s.key[:0], keys); err != nil {
		return err
	}
	if s.toReturn == 1 {
		s.toReturn, s.lastKey = 0, append(s.lastKey[:0], s.key...)
	} else if !slices.Equal(s.key, s.lastKey) {
		return isFull
	}
	return next(f)
}

func (b *Builder) linkLeadingRows(o *plan.LeadingRowsOperator, next Step) Step {
	isFull := NewStopSignal()
	key := newState[limitState](b)
	run := b.Build(o.Input, func(f *Frame) error {
		state := key.get(f)
		if state.toReturn <= 1 {
			return state.passTie(f, o.TieKeys, isFull, next)
		}
		state.toReturn--
		return next(f)
	})
	return func(f *Frame) error {
		key.get(f).toReturn = f.getDemand(o.Bound)
		return IgnoreSignal(run(f), isFull)
	}
}
