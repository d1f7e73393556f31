package query

import (
	"math"
	"math/bits"
	"slices"

	"spate/internal/sql/statistics"
)

const (
	// minProbeCount is the number of cheap probes that a statement makes before it may read a table whole, which conflicts with
	// more writers.
	minProbeCount = 64
	// hashedRowBytes estimates the memory of a row in a hash table.
	hashedRowBytes = 200
)

// isCorrelated reports whether the prefix of p reads the row of another relation.
func (p *accessPath) isCorrelated() bool {
	return slices.ContainsFunc(p.prefix, func(element prefixElement) bool { return element.value != nil && len(element.value.inputs) > 0 })
}

// newBreakEvenTest returns a function that reports whether probeCount probes along path have cost more than margin plus reading
// the rows of source that satisfy local. It decides only at powers of two, so a few probes need no statistics.
func (c *compiler) newBreakEvenTest(source *tableSource, path *accessPath, local []*expression) func(f *frame, probeCount int64, margin float64) bool {
	tableStatistics, alternatives := c.getStatistics(source), c.listPaths(source, planRequest{conjuncts: local})
	alternatives = filterItems(alternatives, func(other *accessPath) bool { return other.list == nil || other.list.estimate == nil })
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
		return spent >= margin+entryCount*lookupCost && entryCount*hashedRowBytes < float64(f.runtime.engine.memoryLimit/2)
	}
}

type adaptiveScanState struct {
	hashState
	probeCount int64
	// isTooLarge is set if the rows did not fit in memory.
	isTooLarge bool
}

func (s *adaptiveScanState) reset(f *frame) {
	s.hashState.reset(f)
	s.probeCount, s.isTooLarge = 0, false
}

// planTable plans a scan of source. If equalities tie it to an outer row, as in a nested loop or a correlated subquery, the scan
// replaces itself with a hash table of its uncorrelated part once its runs have cost as much as building that. The total
// is then within a small factor of the better method, whatever the number of outer rows.
func (c *compiler) planTable(source *tableSource, request planRequest) *plan {
	scan := c.newTableScan(source, request)
	probe := scan.plan()
	equalities, local, others := splitCorrelation(request.conjuncts, source.slots)
	// The hash table evaluates local and its keys for rows that the statement may not ask for, so they must not fail.
	local, computed := partitionItems(local, func(e *expression) bool { return isColumnTest(source, e) })
	equalities, computedKeys := partitionItems(equalities, func(r restriction) bool { return r.operand.kind == slotKind })
	if len(equalities) == 0 || source.reduction != nil || source.isUnlocked || scan.options.IsForUpdate || len(request.order) > 0 && probe.isOrdered ||
		slices.ContainsFunc(others, (*expression).isVolatile) {
		return probe
	}
	others = slices.Concat(others, computed, mapItems(computedKeys, func(r restriction) *expression { return r.conjunct }))
	ownKeys := mapItems(equalities, func(r restriction) *expression { return r.operand })
	outerKeys := mapItems(equalities, func(r restriction) evaluator { return r.value.evaluate })
	saved := source.slots.intersect(request.needed.union(getInputs(others...)))
	whole := c.newTableScan(source, planRequest{conjuncts: local, needed: saved.union(getInputs(ownKeys...))}).plan()
	breakEven := c.newBreakEvenTest(source, scan.path, local)
	result := probe.wrap("", func(next step) step {
		key, isTooLarge, ownEvaluators := newState[adaptiveScanState](c), newStopSignal(), getEvaluators(ownKeys)
		runProbe, consume := c.build(probe, next), newFilter(others, next)
		fill := c.build(whole, func(f *frame) error {
			if f.runtime.memoryBytes > f.runtime.engine.memoryLimit/2 {
				return isTooLarge
			}
			return key.get(f).addRow(f, ownEvaluators, saved)
		})
		return func(f *frame) error {
			state := key.get(f)
			if !state.isBuilt && !state.isTooLarge && breakEven(f, state.probeCount, minProbeCount*callCost) {
				err := fill(f)
				if ignoreSignal(err, isTooLarge) != nil {
					return err
				} else if err != nil {
					state.hashState.reset(f)
				}
				state.isBuilt, state.isTooLarge = err == nil, err != nil
			}
			if state.isBuilt {
				return state.emitMatches(f, outerKeys, saved, consume)
			}
			state.probeCount++
			return runProbe(f)
		}
	})
	result.scan = scan
	return result
}

// isColumnTest reports whether conjunct compares a column of source with values that no row affects.
func isColumnTest(source *tableSource, conjunct *expression) bool {
	operand := conjunct
	if r, isRestriction := findRestriction(conjunct, source.slots); isRestriction {
		operand = r.operand
	} else if conjunct.kind == isNullKind || conjunct.kind == isNotNullKind || conjunct.kind == notKind ||
		conjunct.membership != nil && len(conjunct.membership.inputs) == 0 {
		operand = conjunct.arguments[0]
	}
	return operand.kind == slotKind && !conjunct.isCostly
}

// needsAdaptiveScan reports whether from is one table that an equality ties to an outer row, and whose aggregation gains more from
// planTable than from running at the owner: each probe finds few rows, or no index serves it.
func (c *compiler) needsAdaptiveScan(from *fromNode) bool {
	source, conjuncts := from.getOnlyTable()
	if source == nil {
		return false
	}
	if equalities, _, _ := splitCorrelation(conjuncts, source.slots); len(equalities) == 0 {
		return false
	}
	path := c.choosePath(source, planRequest{conjuncts: conjuncts})
	return !path.isCorrelated() || c.estimateEntries(source, path) < callCost
}
