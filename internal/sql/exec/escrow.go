package exec

import (
	"math"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// escrowAdder performs the additions of an escrow update.
type escrowAdder struct {
	*changeBuilder
	*plan.Escrow
	keyScanner *scanner
	state      stateKey[escrowState]
	// addedRows is Builder.changedRows if a join can yield a row twice, and otherwise nil.
	addedRows *stateKey[keyTable]
}

func (b *Builder) newEscrowAdder(update *plan.Escrow) *escrowAdder {
	return &escrowAdder{changeBuilder: b.newChangeBuilder(update.Target), Escrow: update, keyScanner: b.newScanner(update.Key), state: newState[escrowState](b)}
}

func (b *Builder) linkEscrow(o *plan.EscrowOperator, next Step) Step {
	e := b.newEscrowAdder(o.Update)
	return e.link(next, e.Build(o.Locked, next))
}

func (b *Builder) linkJoinedEscrow(o *plan.JoinedEscrowOperator, next Step) Step {
	e := b.newEscrowAdder(o.Update)
	needsLocks, rowCount := NewStopSignal(), e.AllocateSlots(1)
	runLocked := e.Build(o.Locked, next)
	e.addedRows = e.changedRows
	add := e.link(next, func(*Frame) error { return needsLocks })
	run := e.Build(o.Outer, func(f *Frame) error {
		f.slots[rowCount] = types.NewInt(f.slots[rowCount].Int() + 1)
		if f.slots[rowCount].Int() > plan.MaxJoinedAdditions {
			return needsLocks
		}
		return add(f)
	})
	return func(f *Frame) error {
		if err := run(f); err == nil || IgnoreSignal(err, needsLocks) != nil {
			return err
		}
		return runLocked(f)
	}
}

// link returns the step that adds to one row and calls next, or calls fallback if Add cannot decide.
func (e *escrowAdder) link(next, fallback Step) Step {
	run := newFilter(e.Filter, func(f *Frame) error {
		result, err := e.addOnce(f)
		switch {
		case err != nil || result == kv.NotMatched:
			return err
		case result == kv.NeedsLock:
			return fallback(f)
		}
		copy(f.GetRange(e.After.Slots), f.GetRange(e.Before.Slots))
		return next(f)
	})
	if e.Read == nil {
		return run
	}
	return e.linkScan(&plan.ScanOperator{Scan: e.Read}, run)
}

// addOnce adds to the current row, unless the statement has changed it.
func (e *escrowAdder) addOnce(f *Frame) (result kv.AddResult, err error) {
	state := e.state.get(f)
	state.key, err = e.keyScanner.appendSingleKey(f, state.key[:0])
	if err != nil || len(state.key) == 0 {
		return kv.NotMatched, err
	} else if e.addedRows == nil {
		return e.add(f, state)
	}
	added := e.addedRows.get(f)
	if _, isAdded := added.numbers[string(state.key)]; isAdded {
		return kv.NotMatched, nil
	}
	result, err = e.add(f, state)
	if err == nil && result == kv.Applied {
		added.key = append(added.key[:0], state.key...)
		_, _, err = added.add(f)
	}
	return result, err
}

func (e *escrowAdder) add(f *Frame, state *escrowState) (kv.AddResult, error) {
	state.deltas = state.deltas[:0]
	for _, c := range e.Counters {
		delta, isValid, err := evaluateDelta(c, f)
		// The locked update meets an error of the values again if a row matches. Subqueries and WITH queries keep theirs.
		if err != nil && !sqlerr.IsCausedByValues(err) {
			return kv.NotMatched, err
		}
		if !isValid {
			return kv.NeedsLock, nil
		}
		state.deltas = append(state.deltas, delta)
	}
	r := f.Execution
	result, err := r.Txn.Add(r.Context, state.key, state.deltas)
	if err == nil && result == kv.Applied {
		err = r.Host.RecordKeyChange(e.writer.Table, state.key, f.Before)
	}
	return result, err
}

type escrowState struct {
	key    []byte
	deltas []kv.Delta
}

// narrowInterval intersects interval with restrictions. isValid is false if a value is NULL or is no multiple of the
// column's unit, or if the result is empty.
func narrowInterval(c *plan.Counter, f *Frame, interval kv.Interval, restrictions []tree.Restriction) (_ kv.Interval, isValid bool, _ error) {
	for _, r := range restrictions {
		value, err := f.Evaluate(r.Value)
		bound, isExact := c.Column.Type.CountUnits(value)
		if err != nil || !isExact || bound == math.MinInt64 || bound == math.MaxInt64 {
			return interval, false, err
		}
		margin := int64(1)
		if r.Accepted&builtin.Equal != 0 {
			margin = 0
		}
		if r.Accepted&builtin.Less == 0 {
			interval.Min = max(interval.Min, bound+margin)
		}
		if r.Accepted&builtin.Greater == 0 {
			interval.Max = min(interval.Max, bound-margin)
		}
	}
	return interval, interval.Min <= interval.Max, nil
}

// evaluateDelta leaves every unusual case to the locked update by returning false.
func evaluateDelta(c *plan.Counter, f *Frame) (delta kv.Delta, isValid bool, _ error) {
	amount, err := f.Evaluate(c.Amount)
	unitCount, isExact := c.Column.Type.CountUnits(amount)
	if err != nil || !isExact || unitCount == math.MinInt64 {
		return delta, false, err
	}
	delta.Column, delta.Amount = c.Column.ID, unitCount
	if c.IsSubtraction {
		delta.Amount = -delta.Amount
	}
	if delta.Condition, isValid, err = narrowInterval(c, f, kv.Interval{Min: math.MinInt64, Max: math.MaxInt64}, c.Conditions); !isValid {
		return delta, false, err
	}
	delta.Bounds.Min, delta.Bounds.Max = c.Column.Type.GetUnitRange()
	delta.Bounds, isValid, err = narrowInterval(c, f, delta.Bounds, c.Checks)
	return delta, isValid, err
}
