package plan

import (
	"context"
	"math"
	"math/bits"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
	"spate/internal/sql/statistics"
	"spate/internal/sql/tree"
)

const (
	// MinProbeCount is the number of cheap probes that a statement makes before it may read a table whole, which conflicts with
	// more writers.
	MinProbeCount = 64
	// hashedRowBytes estimates the memory of a row in a hash table.
	hashedRowBytes = 200
	// HashMemoryDivisor leaves most of a statement's memory to the operators that cannot do without it.
	HashMemoryDivisor = 4
)

// isCorrelated reports whether the prefix of p reads the row of another relation.
func (p *accessPath) isCorrelated() bool {
	return slices.ContainsFunc(p.Prefix, func(element prefixElement) bool { return element.Value != nil && len(element.Value.Inputs) > 0 })
}

// BreakEvenTest compares probes along path with one read along the best of alternatives.
type BreakEvenTest struct {
	path         *accessPath
	alternatives []*accessPath
	statistics   *statistics.Table
	// firstTest is the least number of probes.
	firstTest int64
}

// newBreakEvenTest compares with reading the rows of source that satisfy local.
func (p *planner) newBreakEvenTest(source *tree.TableSource, path *accessPath, local []*tree.Expression) *BreakEvenTest {
	alternatives := p.listPaths(source, planRequest{conjuncts: local})
	alternatives = collect.Filter(alternatives, func(other *accessPath) bool { return other.List == nil || other.List.estimate == nil })
	firstTest := int64(2)
	if path.isCorrelated() {
		firstTest = 8
	}
	return &BreakEvenTest{path, alternatives, p.getStatistics(source), firstTest}
}

// IsReached reports whether probeCount probes, less freeCount, have cost more than the alternative, and its rows fit in the share of
// a hash table in MemoryLimit. It decides only at powers of two, so a few probes need no statistics.
func (t *BreakEvenTest) IsReached(ctx context.Context, values ValueSource, probeCount int64, freeCount int, memoryLimit int64) bool {
	if probeCount < t.firstTest || bits.OnesCount64(uint64(probeCount)) > 1 {
		return false
	}
	var histograms statistics.Histograms
	if t.statistics != nil {
		histograms = t.statistics.WaitForHistograms(ctx)
	}
	entryCount := math.Inf(1)
	for _, other := range t.alternatives {
		entryCount = min(entryCount, other.estimateEntries(values, histograms[other.Index.ID]))
	}
	spent := float64(probeCount) * (callCost + t.path.estimateEntries(values, histograms[t.path.Index.ID])*lookupCost)
	return spent >= float64(freeCount)*callCost+entryCount*lookupCost && entryCount*hashedRowBytes < float64(memoryLimit/HashMemoryDivisor)
}

// AdaptiveScan returns the rows of a table that match one outer row: by a probe, from the rows that preload has read for a batch of
// outer rows, or from all rows.
type AdaptiveScan struct {
	*TableScan
	// OwnKeys equal OuterKeys. local holds the conjuncts that apply to the hash table, and others those that apply to its matches.
	OwnKeys, local, Others []*tree.Expression
	OuterKeys              []*tree.Expression
	Saved                  tree.SlotSet
	StateID                int
}

// planTable plans a scan of source. If equalities tie it to an outer row, as in a nested loop or a correlated subquery, the scan
// replaces itself with a hash table of its uncorrelated part once its runs have cost as much as building that. The total
// is then within a small factor of the better method, whatever the number of outer rows.
func (p *planner) planTable(source *tree.TableSource, request planRequest) *Node {
	if source.IsUnlocked {
		return p.planUnlockedTable(source, request)
	}
	scan := p.newTableScan(source, request)
	probe := p.planScan(scan)
	equalities, local, others := tree.SplitCorrelation(request.conjuncts, source.Slots)
	// The hash table evaluates local and its keys for rows that the statement may not ask for, so they must not fail.
	// It also outlives a change of the settings.
	local, computed := collect.Partition(local, func(e *tree.Expression) bool {
		return isColumnTest(source, e) && (!p.CallsSetConfig && !p.CallsVolatileRoutine || !e.DependsOnSession())
	})
	equalities, computedKeys := collect.Partition(equalities, func(r tree.Restriction) bool { return r.Operand.Kind == tree.SlotKind })
	if len(equalities) == 0 || p.reductions[source] != nil || scan.Options.IsForUpdate || len(request.order) > 0 && probe.isOrdered ||
		slices.ContainsFunc(others, (*tree.Expression).IsVolatile) || !p.isEnabled(tuning.AdaptiveScans) {
		return probe
	}
	a := &AdaptiveScan{
		TableScan: scan, local: local, StateID: p.AllocateState(),
		Others:    slices.Concat(others, computed, collect.Map(computedKeys, func(r tree.Restriction) *tree.Expression { return r.Conjunct })),
		OwnKeys:   collect.Map(equalities, func(r tree.Restriction) *tree.Expression { return r.Operand }),
		OuterKeys: collect.Map(equalities, func(r tree.Restriction) *tree.Expression { return r.Value }),
	}
	a.Saved = source.Slots.Intersect(request.needed.Union(tree.GetInputs(a.Others...)))
	result := probe.wrap("", &AdaptiveScanOperator{
		Scan: a, Probe: probe, Whole: p.planScan(p.newTableScan(source, a.getHashRequest())), BreakEven: p.newBreakEvenTest(source, a.Path, local),
	})
	result.scan, result.adaptive = scan, a
	return result
}

func (a *AdaptiveScan) getHashRequest() planRequest {
	return planRequest{conjuncts: a.local, needed: a.Saved.Union(tree.GetInputs(a.OwnKeys...))}
}

// planPreload returns outer, buffered so that the probes for a batch of its rows take one round of calls.
func (p *planner) planPreload(a *AdaptiveScan, outer *Node, saved tree.SlotSet) *Node {
	list := &keyList{Operands: a.OwnKeys}
	path, restrictions := newAccessPath(a.Path.Index, a.local), tree.ListRestrictions(a.local, a.Source.Slots)
	path.matchPrefix(restrictions, list)
	path.matchBounds(a.Source, restrictions)
	if path.List == nil || len(path.Prefix) < len(a.Path.Prefix) || path.assumeBoundSelectivity() > a.Path.assumeBoundSelectivity() ||
		a.Threshold != nil || !p.isShortProbe(a.Source, a.Path) {
		return outer
	}
	return outer.wrap("Batch for "+a.Source.Table.Name, &PreloadOperator{
		Scan: a, Outer: outer, Matches: p.newPathScan(a.Source, path, a.getHashRequest()), Saved: outer.Provides.Intersect(saved),
	})
}

// isShortProbe reports whether path runs once per outer row, and costs less for its rows than for its call.
func (p *planner) isShortProbe(source *tree.TableSource, path *accessPath) bool {
	return path.isCorrelated() && p.estimateEntries(source, path) < callCost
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
func (p *planner) needsAdaptiveScan(from *tree.FromNode) bool {
	source, conjuncts := from.GetOnlyTable()
	if source == nil {
		return false
	}
	if equalities, _, _ := tree.SplitCorrelation(conjuncts, source.Slots); len(equalities) == 0 {
		return false
	}
	path := p.choosePath(source, planRequest{conjuncts: conjuncts})
	return !path.isCorrelated() || p.isShortProbe(source, path)
}
