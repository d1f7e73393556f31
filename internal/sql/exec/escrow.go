package exec

import (
	"cmp"
	"slices"

	"spate/internal/kv"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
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
	return e.buildStep(next, e.Build(o.Locked, next))
}

func (b *Builder) linkJoinedEscrow(o *plan.JoinedEscrowOperator, next Step) Step {
	e := b.newEscrowAdder(o.Update)
	needsLocks, rowCount := NewStopSignal(), e.AllocateSlots(1)
	runLocked := e.Build(o.Locked, next)
	e.addedRows = e.changedRows
	add := e.buildStep(next, func(*Frame) error { return needsLocks })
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

// buildStep returns the step that adds to one row and calls next, or calls fallback if Add cannot decide.
func (e *escrowAdder) buildStep(next, fallback Step) Step {
	run := newFilter(e.Filter, func(f *Frame) error {
		result, err := e.addOnce(f)
		switch {
		case err != nil || result == kv.NotMatched:
			return err
		case result == kv.NeedsLock:
			return fallback(f)
		}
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
	if e.keyScanner == nil {
		state.key = table.AppendPrimaryKey(state.key[:0], e.writer.Table, f.GetRange(e.Before.Slots))
	} else {
		state.key, err = e.keyScanner.appendSingleKey(f, state.key[:0])
	}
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
	copy(f.GetRange(e.After.Slots), f.GetRange(e.Before.Slots))
	b := &state.builder
	b.reset()
	for _, c := range e.Counters {
		b.addCounter(f, c)
	}
	b.addComparisons(f, kv.Condition, e.Conditions)
	b.addComparisons(f, kv.Bound, e.Checks)
	// The locked update meets an error of the values again if a row matches. Subqueries and WITH queries keep theirs.
	if b.err != nil && !sqlerr.IsCausedByValues(b.err) {
		return kv.NotMatched, b.err
	} else if b.needsLock {
		return kv.NeedsLock, nil
	}
	slices.SortFunc(b.deltas, func(left, right kv.Delta) int { return cmp.Compare(left.Column, right.Column) })
	r := f.Execution
	result, err := r.Txn.Add(r.Context, state.key, b.deltas, b.constraints...)
	if err == nil && result == kv.Applied {
		err = r.Host.RecordKeyChange(e.writer.Table, state.key, f.Before)
	}
	return result, err
}

type escrowState struct {
	key     []byte
	builder deltaBuilder
}

// newEscrowUpserter returns the step that adds to the row with which the candidate conflicts, and calls next. It inserts the candidate
// if there is no such row, and calls upsert if Add cannot decide.
func (n *insertionBuilder) newEscrowUpserter(update *plan.Escrow, next, upsert Step) Step {
	e := &escrowAdder{changeBuilder: n.changeBuilder, Escrow: update, state: newState[escrowState](n.Builder)}
	add, insert := e.buildStep(next, upsert), n.newCandidateInserter(next)
	return func(f *Frame) error {
		existing, err := f.Batch.FindUnlockedConflict(n.writer, f.GetRange(n.Candidate.Slots), n.Arbiters)
		if err != nil {
			return err
		} else if existing == nil {
			return insert(f)
		}
		copy(f.GetRange(n.Before.Slots), existing)
		return add(f)
	}
}
