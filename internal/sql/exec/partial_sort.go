package exec

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/plan"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

const (
	// The first pass selects spareSortedRows more rows than the consumer needs, because concurrent claims take the same ones. A
	// sample needs only spareSampledRows.
	spareSortedRows  = 128
	spareSampledRows = 12
	passGrowthFactor = 8
	// maxEstimatedRowCount keeps the first sample positive, and so bounds the number of passes.
	maxEstimatedRowCount = 1 << 40
)

// rowSelection says which rows the owners return in one pass of a partial sort.
type rowSelection struct {
	firstCount int
	sample     kv.Sample
}

type partialSortState struct {
	sortBuffer
	// emitted holds the primary keys of the emitted rows of an Unlocked scan, whose passes read different versions.
	emitted keyTable
}

func (s *partialSortState) reset(f *Frame) {
	s.sortBuffer.reset(f)
	s.emitted.reset(f)
}

type partialSort struct {
	*plan.PartialSortOperator
	runInput, emitRow Step
	state             stateKey[partialSortState]
	selection         stateKey[rowSelection]
	// estimatedRowCount is that of the whole input, from the latest sample.
	estimatedRowCount atomic.Int64
}

func (b *Builder) linkPartialSort(o *plan.PartialSortOperator, next Step) Step {
	s := &partialSort{PartialSortOperator: o, emitRow: next, state: newState[partialSortState](b), selection: stateKey[rowSelection](o.Scan.SelectionID)}
	sortValues, primaryKey := tree.GetSortValues(o.Keys), plan.NewUntypedSlots(o.Scan.Source.GetKeySlots())
	s.runInput = b.Build(o.Input, func(f *Frame) error { return s.state.get(f).addSlots(f, o.Saved, sortValues...) })
	if o.Scan.Options.Mode == kv.Unlocked {
		s.emitRow = func(f *Frame) error {
			emitted := &s.state.get(f).emitted
			if _, err := emitted.evaluateKey(f, primaryKey); err != nil {
				return err
			} else if _, isNew, err := emitted.add(f); err != nil || !isNew {
				return err
			}
			return next(f)
		}
	}
	if o.Scan.IsSampled {
		s.estimatedRowCount.Store(int64(min(o.EstimatedRowCount, maxEstimatedRowCount)))
		return s.emitSamples
	}
	return s.emitFirstRows
}

// emitSamples shuffles disjoint random samples of growing size, which gives every order of all rows the same probability.
func (s *partialSort) emitSamples(f *Frame) error {
	state, sample := s.state.get(f), &s.selection.get(f).sample
	state.reset(f)
	sampledCount := 2*float64(f.getDemand(s.Demand)) + float64(f.getThreshold(tuning.SpareSortedRows, spareSampledRows))
	*sample = kv.Sample{Seed: rand.Uint64(), End: min(1, sampledCount/float64(s.estimatedRowCount.Load()+1))}
	for ; sample.Start < 1; sample.Start, sample.End = sample.End, min(1, sample.End*passGrowthFactor) {
		state.sortBuffer.reset(f)
		if err := f.Execution.Context.Err(); err != nil {
			return err
		}
		if err := s.runInput(f); err != nil {
			return err
		}
		if sample.Start == 0 {
			s.estimatedRowCount.Store(int64(min(float64(state.RowCount+1)/sample.End, maxEstimatedRowCount)))
		}
		if err := state.emitSorted(f, s.Keys, s.Saved, s.emitRow); err != nil {
			return err
		}
	}
	return nil
}

// emitFirstRows emits only as many rows of a pass as each batch has kept, because a discarded row may precede the others.
func (s *partialSort) emitFirstRows(f *Frame) error {
	state, selection := s.state.get(f), s.selection.get(f)
	state.reset(f)
	var lastKeys []types.Value
	count := int(min(f.getDemand(s.Demand), math.MaxInt32)) + f.getThreshold(tuning.SpareSortedRows, spareSortedRows)
	for ; ; count *= passGrowthFactor {
		selection.firstCount = min(count, math.MaxInt32)
		state.sortBuffer.reset(f)
		err := s.runInput(f)
		if err == nil {
			err = state.sort(f, s.Keys, len(s.Saved))
		}
		for index := 0; err == nil && index < min(count, state.RowCount); index++ {
			// A row before lastKeys was emitted, was skipped, or is a conflict of an earlier pass.
			if values := state.getSorted(index); lastKeys == nil || compareKeys(s.Keys, values[len(s.Saved):], lastKeys) >= 0 {
				lastKeys = append(lastKeys[:0], values[len(s.Saved):]...)
				f.restoreSlots(s.Saved, values)
				err = f.emitRow(s.emitRow)
			}
		}
		if err != nil || state.RowCount < count {
			return err
		}
	}
}

// addSampleConditions restricts request to the current sample, if s has one.
func (s *scanner) addSampleConditions(f *Frame, request *kv.ScanRequest) {
	if s.IsSampled {
		request.KeyConditions = slices.Insert(request.KeyConditions, 0, stateKey[rowSelection](s.SelectionID).get(f).sample.NewCondition())
	}
}

// newFirstRowsReduction requires s.SortKeys.
func (s *scanner) newFirstRowsReduction(f *Frame) *kv.Reduction {
	return &kv.Reduction{FirstRows: kv.FirstRows{Count: stateKey[rowSelection](s.SelectionID).get(f).firstCount, Keys: s.SortKeys}}
}
