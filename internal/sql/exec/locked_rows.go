package exec

import (
	"context"
	"errors"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

var errStoredRowsInTest = errors.New("the test of a locked row reads a materialized WITH query")

// lockedRowFilter runs a plan.LockedRowFilterOperator. It tests consecutive locked rows together, and keeps the order of its input.
type lockedRowFilter struct {
	*plan.LockedRowFilterOperator
	runTest Step
	state   stateKey[lockedRowState]
}

type lockedRowState struct {
	rows RowBuffer
	// stamps has the lock stamp of each row, and isAccepted its final result.
	stamps     []uint64
	isAccepted []bool
	// testFrame keeps what the test caches, which is not validated, from the query.
	testFrame *Frame
}

func (s *lockedRowState) reset(f *Frame) {
	s.rows.reset(f)
	s.stamps, s.isAccepted = recycleBuffer(s.stamps), recycleBuffer(s.isAccepted)
}

func (b *Builder) linkLockedRowFilter(o *plan.LockedRowFilterOperator, next Step) Step {
	l := &lockedRowFilter{LockedRowFilterOperator: o, state: newState[lockedRowState](b)}
	l.runTest = b.Build(o.Test, func(f *Frame) error {
		l.state.get(f).isAccepted[f.slots[o.Rows.Slots[len(o.Rows.Slots)-1]].Int()] = true
		return nil
	})
	run := b.Build(o.Input, func(f *Frame) error {
		state, stamp := l.state.get(f), uint64(f.slots[o.Scan.LockStamp[0]].Int())
		if stamp == 0 && state.rows.RowCount == 0 {
			return next(f)
		}
		state.stamps, state.isAccepted = append(state.stamps, stamp), append(state.isAccepted, false)
		err := state.rows.addSlots(f, o.Scan.Source.Slots)
		if err == nil && (stamp == 0 || state.rows.RowCount >= f.getThreshold(tuning.BatchRows, maxBatchRows) || state.rows.bytes >= lookupBytes) {
			return l.flush(f, state, next)
		}
		return err
	})
	return func(f *Frame) error {
		state := l.state.get(f)
		state.reset(f)
		if err := run(f); err != nil {
			return err
		}
		return l.flush(f, state, next)
	}
}

// flush emits the buffered rows that are not skipped.
func (l *lockedRowFilter) flush(f *Frame, state *lockedRowState, next Step) error {
	var locked []int
	for index, stamp := range state.stamps {
		if stamp != 0 {
			locked = append(locked, index)
		}
	}
	source := l.Scan.Source
	err := l.findAcceptedRows(f, state, locked)
	for index := 0; err == nil && index < state.rows.RowCount; index++ {
		values := state.rows.GetRow(index)
		if !state.isAccepted[index] || !f.Execution.Txn.SkipLockedRow(table.AppendPrimaryKey(nil, source.Table, values)) {
			f.restoreSlots(source.Slots, values)
			err = f.emitRow(next)
		}
	}
	state.reset(f)
	return err
}

// findAcceptedRows sets state.isAccepted at indexes. A row does not count as accepted if its test may have read a commit of its holder.
func (l *lockedRowFilter) findAcceptedRows(f *Frame, state *lockedRowState, indexes []int) error {
	if len(indexes) == 0 {
		return nil
	}
	newestCommit, err := l.testRows(f, state, indexes)
	if err != nil && !errors.Is(err, errStoredRowsInTest) && !sqlerr.IsCausedByValues(err) {
		return err
	}
	var uncertain []int
	for _, index := range indexes {
		if state.isAccepted[index] && newestCommit > state.stamps[index] {
			state.isAccepted[index], uncertain = false, append(uncertain, index)
		}
	}
	if len(indexes) == 1 {
		return nil
	}
	for half := range slices.Chunk(uncertain, (len(indexes)+1)/2) {
		if err := l.findAcceptedRows(f, state, half); err != nil {
			return err
		}
	}
	return nil
}

// testRows runs the test once for the rows at indexes, and returns the newest commit that it has read.
func (l *lockedRowFilter) testRows(f *Frame, state *lockedRowState, indexes []int) (newestCommit uint64, err error) {
	if state.testFrame == nil {
		state.testFrame = &Frame{isLockedRowTest: true}
	}
	test, transaction := state.testFrame, f.Execution.Txn
	test.GrowTo(len(f.slots), len(f.states))
	test.Execution, test.Program, test.Parameters, test.Before, test.CallerBefore = f.Execution, f.Program, f.Parameters, f.Before, f.CallerBefore
	test.states[l.state], f.Execution.Txn = state, unvalidatedTxn{transaction}
	defer func() {
		test.ResetStates()
		test.Execution, test.Parameters, f.Execution.Txn = nil, nil, transaction
	}()
	for _, slot := range l.OuterInputs {
		test.slots[slot] = f.slots[slot]
	}
	rows := &stateKey[recursionState](l.Rows.ID).get(test).previous
	for _, index := range indexes {
		if err := rows.AddRow(test, append(slices.Clip(state.rows.GetRow(index)), types.NewInt(int64(index)))); err != nil {
			return 0, err
		}
	}
	transaction.TakeNewestCommit()
	err = l.runTest(test)
	return transaction.TakeNewestCommit(), err
}

// unvalidatedTxn makes all reads with scope kv.Unvalidated.
type unvalidatedTxn struct{ kv.Txn }

func omitValidation(options kv.ReadOptions) kv.ReadOptions {
	options.Mode, options.Scope, options.IsExpected, options.IsForUpdate, options.Site = kv.Unlocked, kv.Unvalidated, false, false, 0
	return options
}

func (t unvalidatedTxn) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	return t.Txn.Get(ctx, key, omitValidation(options))
}

func (t unvalidatedTxn) GetBatch(ctx context.Context, keys [][]byte, options kv.ReadOptions) ([][]byte, error) {
	return t.Txn.GetBatch(ctx, keys, omitValidation(options))
}

func (t unvalidatedTxn) Scan(ctx context.Context, request *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	request.ReadOptions = omitValidation(request.ReadOptions)
	return t.Txn.Scan(ctx, request, entries)
}

func (t unvalidatedTxn) ScanBatch(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, spans []keys.Span) ([][]kv.Entry, error) {
	request.ReadOptions = omitValidation(request.ReadOptions)
	return t.Txn.ScanBatch(ctx, request, reduction, spans)
}

func (t unvalidatedTxn) ScanParallel(ctx context.Context, request *kv.ScanRequest, reduction *kv.Reduction, visit func([]kv.Entry) error) error {
	request.ReadOptions = omitValidation(request.ReadOptions)
	return t.Txn.ScanParallel(ctx, request, reduction, visit)
}
