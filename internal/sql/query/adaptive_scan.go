package query

import (
	"math"
	"math/bits"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
	"spate/internal/sql/statistics"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

const (
	// minProbeCount is the number of cheap probes that a statement makes before it may read a table whole, which conflicts with
	// more writers.
	minProbeCount = 64
	// hashedRowBytes estimates the memory of a row in a hash table.
	hashedRowBytes = 200
	// hashMemoryDivisor leaves most of a statement's memory to the operators that cannot do without it.
	hashMemoryDivisor = 4
)

// isCorrelated reports whether the prefix of p reads the row of another relation.
func (p *accessPath) isCorrelated() bool {
	return slices.ContainsFunc(p.prefix, func(element prefixElement) bool { return element.value != nil && len(element.value.Inputs) > 0 })
}

// newBreakEvenTest returns a function that reports whether probeCount probes along path have cost more than margin plus reading
// the rows of source that satisfy local. It decides only at powers of two, so a few probes need no statistics.
func (c *compiler) newBreakEvenTest(source *tree.TableSource, path *accessPath, local []*tree.Expression) func(f *frame, probeCount int64, margin float64) bool {
	tableStatistics, alternatives := c.getStatistics(source), c.listPaths(source, planRequest{conjuncts: local})
	alternatives = collect.Filter(alternatives, func(other *accessPath) bool { return other.list == nil || other.list.estimate == nil })
	firstTest := int64(2)
	if path.isCorrelated() {
		firstTest = 8
	}
	return func(f *frame, probeCount int64, margin float64) bool {
		if probeCount < firstTest || bits.OnesCount64(uint64(probeCount)) > 1 {
			return false
		}
		var histograms statistics.Histograms
		if tableStatistics != nil {
			histograms = tableStatistics.WaitForHistograms(f.runtime.ctx)
		}
		entryCount := math.Inf(1)
		for _, other := range alternatives {
			entryCount = min(entryCount, other.estimateEntries(f, histograms[other.index.ID]))
		}
		spent := float64(probeCount) * (callCost + path.estimateEntries(f, histograms[path.index.ID])*lookupCost)
		return spent >= margin+entryCount*lookupCost && entryCount*hashedRowBytes < float64(f.runtime.engine.memoryLimit/hashMemoryDivisor)
	}
}

// adaptiveScan returns the rows of a table that match one outer row: by a probe, from the rows that preload has read for a batch of
// outer rows, or from all rows.
type adaptiveScan struct {
	*tableScan
	// ownKeys equal outerKeys. local holds the conjuncts that apply to the hash table, and others those that apply to its matches.
	ownKeys, local, others []*tree.Expression
	outerKeys              []*tree.Expression
	saved                  tree.SlotSet
	key                    stateKey[adaptiveScanState]
}

type adaptiveScanState struct {
	// hashState.isBuilt is set if it holds all rows, and isPreloaded if it holds those for the current batch.
	hashState
	isPreloaded bool
	// isTooLarge is set once the rows have not fitted in memory.
	isTooLarge bool
	probeCount int64
	// tuples holds the outer keys of the current batch.
	tuples rowBuffer
}

func (s *adaptiveScanState) reset(f *frame) {
	s.hashState.reset(f)
	s.tuples.reset(f)
	s.probeCount, s.isTooLarge, s.isPreloaded = 0, false, false
}

// planTable plans a scan of source. If equalities tie it to an outer row, as in a nested loop or a correlated subquery, the scan
// replaces itself with a hash table of its uncorrelated part once its runs have cost as much as building that. The total
// is then within a small factor of the better method, whatever the number of outer rows.
func (c *compiler) planTable(source *tree.TableSource, request planRequest) *plan {
	scan := c.newTableScan(source, request)
	probe := scan.plan()
	equalities, local, others := tree.SplitCorrelation(request.conjuncts, source.Slots)
	// The hash table evaluates local and its keys for rows that the statement may not ask for, so they must not fail.
	local, computed := collect.Partition(local, func(e *tree.Expression) bool { return isColumnTest(source, e) })
	equalities, computedKeys := collect.Partition(equalities, func(r tree.Restriction) bool { return r.Operand.Kind == tree.SlotKind })
	if len(equalities) == 0 || c.reductions[source] != nil || source.IsUnlocked || scan.options.IsForUpdate || len(request.order) > 0 && probe.isOrdered ||
		slices.ContainsFunc(others, (*tree.Expression).IsVolatile) || !c.isEnabled(tuning.AdaptiveScans) {
		return probe
	}
	a := &adaptiveScan{
		tableScan: scan, local: local, key: newState[adaptiveScanState](c),
		others:    slices.Concat(others, computed, collect.Map(computedKeys, func(r tree.Restriction) *tree.Expression { return r.Conjunct })),
		ownKeys:   collect.Map(equalities, func(r tree.Restriction) *tree.Expression { return r.Operand }),
		outerKeys: collect.Map(equalities, func(r tree.Restriction) *tree.Expression { return r.Value }),
	}
	a.saved = source.Slots.Intersect(request.needed.Union(tree.GetInputs(a.others...)))
	result := probe.wrap("", func(next step) step { return a.link(probe, next) })
	result.scan, result.adaptive = scan, a
	return result
}

func (a *adaptiveScan) getHashRequest() planRequest {
	return planRequest{conjuncts: a.local, needed: a.saved.Union(tree.GetInputs(a.ownKeys...))}
}

// newFiller returns a step that replaces the hash table with the rows of scan, or sets isTooLarge.
func (a *adaptiveScan) newFiller(scan *tableScan) step {
	isTooLarge, ownKeys := newStopSignal(), a.ownKeys
	run := a.build(scan.plan(), func(f *frame) error {
		if f.runtime.memoryBytes > f.runtime.engine.memoryLimit/hashMemoryDivisor {
			return isTooLarge
		}
		return a.key.get(f).addRow(f, ownKeys, a.saved)
	})
	return func(f *frame) error {
		state := a.key.get(f)
		state.hashState.reset(f)
		err := run(f)
		state.isTooLarge, state.isPreloaded = err != nil, false
		if state.isTooLarge {
			state.hashState.reset(f)
		}
		return ignoreSignal(err, isTooLarge)
	}
}

func (a *adaptiveScan) link(probe *plan, next step) step {
	runProbe, consume := a.build(probe, next), newFilter(a.others, next)
	fill, breakEven := a.newFiller(a.newTableScan(a.source, a.getHashRequest())), a.newBreakEvenTest(a.source, a.path, a.local)
	return func(f *frame) error {
		state := a.key.get(f)
		if !state.isBuilt && !state.isTooLarge && breakEven(f, state.probeCount, float64(f.getThreshold(tuning.ProbeCount, minProbeCount))*callCost) {
			if err := fill(f); err != nil {
				return err
			}
			state.isBuilt = !state.isTooLarge
		}
		state.probeCount++
		if state.isBuilt || state.isPreloaded {
			return state.emitMatches(f, a.outerKeys, a.saved, consume)
		}
		return runProbe(f)
	}
}

// planPreload returns outer, buffered so that the probes for a batch of its rows take one round of calls.
func (a *adaptiveScan) planPreload(outer *plan, saved tree.SlotSet) *plan {
	list := &keyList{membership: &membership{operands: a.ownKeys, list: func(f *frame) ([]types.Value, error) { return a.key.get(f).tuples.values, nil }}}
	path, restrictions := newAccessPath(a.path.index, a.local), tree.ListRestrictions(a.local, a.source.Slots)
	path.matchPrefix(restrictions, list)
	path.matchBounds(a.source, restrictions)
	if path.list == nil || len(path.prefix) < len(a.path.prefix) || path.assumeBoundSelectivity() > a.path.assumeBoundSelectivity() ||
		a.threshold != nil || !a.isShortProbe(a.source, a.path) {
		return outer
	}
	return outer.wrap("Batch for "+a.source.Table.Name, func(next step) step {
		fill := a.newFiller(a.newPathScan(a.source, path, a.getHashRequest()))
		addTuple := func(f *frame) error { return a.key.get(f).tuples.addSlots(f, nil, a.outerKeys...) }
		batch := &batchLookup{saved: outer.provides.Intersect(saved), state: newState[lookupState](a.compiler)}
		batch.appendKey = func(_ *frame, buffer []byte) ([]byte, error) { return buffer, nil }
		batch.preload = func(f *frame, rows *rowBuffer) error {
			state := a.key.get(f)
			state.isPreloaded = false
			if state.isBuilt || state.isTooLarge || rows.rowCount <= 1 {
				return nil
			}
			state.tuples.reset(f)
			err := rows.emitRows(f, batch.saved, addTuple)
			if err == nil {
				err = fill(f)
			}
			state.isPreloaded = !state.isTooLarge
			return err
		}
		return batch.link(a.compiler, outer, next)
	})
}

// isShortProbe reports whether path runs once per outer row, and costs less for its rows than for its call.
func (c *compiler) isShortProbe(source *tree.TableSource, path *accessPath) bool {
	return path.isCorrelated() && c.estimateEntries(source, path) < callCost
}

// isColumnTest reports whether conjunct compares a column of source with values that no row affects.
func isColumnTest(source *tree.TableSource, conjunct *tree.Expression) bool {
	operand := conjunct
	if r, isRestriction := tree.FindRestriction(conjunct, source.Slots); isRestriction {
		operand = r.Operand
	} else if _, list := conjunct.GetMembership(); conjunct.Kind == tree.IsNullKind || conjunct.Kind == tree.IsNotNullKind || conjunct.Kind == tree.NotKind ||
		list != nil && len(list.Inputs) == 0 {
		operand = conjunct.Arguments[0]
	}
	return operand.Kind == tree.SlotKind && !conjunct.IsCostly
}

// needsAdaptiveScan reports whether from is one table that an equality ties to an outer row, and whose aggregation gains more from
// planTable than from running at the owner: each probe finds few rows, or no index serves it.
func (c *compiler) needsAdaptiveScan(from *tree.FromNode) bool {
	source, conjuncts := from.GetOnlyTable()
	if source == nil {
		return false
	}
	if equalities, _, _ := tree.SplitCorrelation(conjuncts, source.Slots); len(equalities) == 0 {
		return false
	}
	path := c.choosePath(source, planRequest{conjuncts: conjuncts})
	return !path.isCorrelated() || c.isShortProbe(source, path)
}
