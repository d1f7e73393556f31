package exec

import (
	"spate/internal/kv/tuning"
	"spate/internal/sql/plan"
	"spate/internal/sql/types"
)

type adaptiveScanState struct {
	// hashState.isBuilt is set if it holds all rows, and isPreloaded if it holds those for the current batch.
	hashState
	isPreloaded bool
	// isTooLarge is set once all rows have not fitted in memory, and isBatchTooLarge once those of a batch have not.
	isTooLarge, isBatchTooLarge bool
	probeCount                  int64
	// tuples holds the outer keys of the current batch.
	tuples RowBuffer
}

func (s *adaptiveScanState) reset(f *Frame) {
	s.hashState.reset(f)
	s.tuples.reset(f)
	s.probeCount, s.isTooLarge, s.isBatchTooLarge, s.isPreloaded = 0, false, false, false
}

// A hash table below MemoryLimit/smallTableDivisor may exceed the share of plan.HashMemoryDivisor while twice that much is free. So a
// large sort or grouping does not end the batches of the join below it.
const smallTableDivisor = 32

func (s *adaptiveScanState) hasMemoryLeft(f *Frame) bool {
	usedBytes, limit := f.Execution.MemoryBytes, f.Execution.MemoryLimit
	smallBytes := limit / smallTableDivisor
	return usedBytes <= limit/plan.HashMemoryDivisor || s.rows.bytes+s.keys.bytes <= smallBytes && usedBytes <= limit-2*smallBytes
}

// newFiller returns a function that replaces the hash table with the rows of the result of link, or empties it if they do not fit.
func newFiller(a *plan.AdaptiveScan, link func(next Step) Step) func(*Frame) (isFilled bool, err error) {
	isTooLarge, key := NewStopSignal(), stateKey[adaptiveScanState](a.StateID)
	run := link(func(f *Frame) error {
		if !key.get(f).hasMemoryLeft(f) {
			return isTooLarge
		}
		return key.get(f).addRow(f, a.OwnKeys, a.Saved)
	})
	return func(f *Frame) (bool, error) {
		state := key.get(f)
		state.hashState.reset(f)
		err := run(f)
		state.isPreloaded = false
		if err != nil {
			state.hashState.reset(f)
		}
		return err == nil, IgnoreSignal(err, isTooLarge)
	}
}

func (b *Builder) linkAdaptiveScan(o *plan.AdaptiveScanOperator, next Step) Step {
	a, key := o.Scan, stateKey[adaptiveScanState](o.Scan.StateID)
	runProbe, consume := b.Build(o.Probe, next), newFilter(a.Others, next)
	fill := newFiller(a, func(next Step) Step { return b.Build(o.Whole, next) })
	return func(f *Frame) error {
		state := key.get(f)
		if !state.isBuilt && !state.isTooLarge && f.hasBrokenEven(o.BreakEven, state.probeCount, f.getThreshold(tuning.ProbeCount, plan.MinProbeCount)) {
			isFilled, err := fill(f)
			if err != nil {
				return err
			}
			state.isBuilt, state.isTooLarge = isFilled, !isFilled
		}
		state.probeCount++
		if state.isBuilt || state.isPreloaded {
			return state.emitMatches(f, a.OuterKeys, a.Saved, consume)
		}
		return runProbe(f)
	}
}

func (b *Builder) linkPreload(o *plan.PreloadOperator, next Step) Step {
	a, key, matches := o.Scan, stateKey[adaptiveScanState](o.Scan.StateID), b.newScanner(o.Matches)
	matches.listTuples = func(f *Frame) ([]types.Value, error) { return key.get(f).tuples.values, nil }
	fill := newFiller(a, matches.buildStep)
	addTuple := func(f *Frame) error { return key.get(f).tuples.addSlots(f, nil, a.OuterKeys...) }
	batch := &batchLookup{saved: o.Saved, state: newState[lookupState](b)}
	batch.appendKey = func(_ *Frame, buffer []byte) ([]byte, error) { return buffer, nil }
	batch.preload = func(f *Frame, rows *RowBuffer) error {
		state := key.get(f)
		state.isPreloaded = false
		if state.isBuilt || state.isBatchTooLarge || rows.RowCount <= 1 {
			return nil
		}
		state.tuples.reset(f)
		err := rows.emitRows(f, batch.saved, addTuple)
		if err == nil {
			state.isPreloaded, err = fill(f)
		}
		state.isBatchTooLarge = !state.isPreloaded
		return err
	}
	return batch.buildStep(b, o.Outer, next)
}

func (f *Frame) hasBrokenEven(test *plan.BreakEvenTest, probeCount int64, freeCount int) bool {
	return test.IsReached(f.Execution.Context, f, probeCount, freeCount, f.Execution.MemoryLimit)
}
