package query

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/keys"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Costs, in units of one entry of a scan.
const (
	// callCost is that of a call that may reach another node. lookupCost and spanCost are those of one key or span of a batch.
	callCost   = 200
	lookupCost = 2
	spanCost   = 20
	sortCost   = 0.5
)

// Assumptions about what no statistics describe.
const (
	tableRows         = 1e6
	prefixRows        = 1000
	listLength        = 10
	limitRows         = 10
	filterSelectivity = 0.33
	// earlyStopMargin allows for matches that lie late in an ordered scan. Missing them costs the whole scan.
	earlyStopMargin = 4
	// priorWeight adds a share of these assumptions to each estimate from statistics. So a table that is still empty gets
	// the plan of a table that has grown.
	priorWeight = 1e-4
	// minCorrectedRows is the size from which a scan compares its entries with the estimate.
	minCorrectedRows = 100
	// maxEstimatedTuples bounds the tuples of a list that are looked up in a histogram.
	maxEstimatedTuples = 8
)

// estimate describes one run of an operator.
type estimate struct {
	cost, rowCount float64
	// isOrdered is set if the rows have the requested order, so that a limit saves part of cost.
	isOrdered bool
}

// getTotalCost returns the cost of the first rowLimit rows in the requested order.
func (e estimate) getTotalCost(rowLimit float64) float64 {
	if !e.isOrdered {
		return e.cost + e.rowCount*sortCost
	}
	return e.cost * min(1, earlyStopMargin*rowLimit/e.rowCount)
}

// getStatistics returns nil if the engine keeps none.
func (c *compiler) getStatistics(source *tree.TableSource) *statistics.Table {
	if c.statistics[source.Table] == nil {
		collect.SetEntry(&c.statistics, source.Table, c.runtime.engine.getStatistics(source.Table))
	}
	return c.statistics[source.Table]
}

// estimateEntries returns the number of index entries that path reads.
func (c *compiler) estimateEntries(source *tree.TableSource, path *accessPath) float64 {
	if path.isSingleKey() {
		return 1
	}
	tableStatistics := c.getStatistics(source)
	if tableStatistics != nil && !slices.Contains(c.estimatedTables, tableStatistics) {
		c.estimatedTables = append(c.estimatedTables, tableStatistics)
	}
	entryCount := c.assume(path.getEstimateKey(), func(f *frame) float64 {
		if f == nil {
			return path.estimateEntries(nil, nil)
		}
		return path.estimateEntries(f, tableStatistics.GetHistograms()[path.index.ID])
	})
	if path.list != nil && path.list.estimate != nil {
		entryCount *= path.list.estimate().rowCount
	}
	return entryCount
}

// getEstimateKey returns a string that is equal for paths whose estimates are equal in every execution.
func (p *accessPath) getEstimateKey() string {
	key := fmt.Appendf(nil, "%d", p.index.ID)
	if p.list != nil {
		key = fmt.Appendf(key, " %p", p.list.conjunct)
	}
	for _, element := range p.prefix {
		key = fmt.Appendf(key, " =%p%t", element.value, element.isNull)
	}
	for side, bound := range []*keyBound{p.lower, p.upper} {
		if bound != nil {
			key = fmt.Appendf(key, " %d%p", side, bound.source)
		}
	}
	return string(key)
}

// estimateEntries returns the entries of p, for one tuple if its list has an estimate of its own. f and histogram may be nil.
func (p *accessPath) estimateEntries(f *frame, histogram *statistics.Histogram) float64 {
	tupleCount, width := 1.0, 0
	var tuples []types.Value
	switch list := p.list; {
	case list == nil || list.estimate != nil:
	case f != nil && list.isKnownAtStart:
		tuples, _ = list.list(f) // the execution reports an error
		tupleCount, width = float64(len(tuples)/len(list.operands)), len(list.operands)
	default:
		tupleCount = listLength
	}
	if p.isPoint || tupleCount == 0 {
		return max(tupleCount, 1)
	} else if histogram == nil {
		return tupleCount * p.assumeEntries()
	}
	sampleCount, total := 1, 0.0
	if width > 0 {
		sampleCount = min(int(tupleCount), maxEstimatedTuples)
	}
	for index := range sampleCount {
		total += p.lookUpEntries(f, histogram, tuples[index*width:][:width])
	}
	return tupleCount * (total/float64(sampleCount) + p.assumeEntries()*priorWeight)
}

// assumeEntries returns the entries under one prefix, by rule.
func (p *accessPath) assumeEntries() float64 {
	entryCount := tableRows
	if len(p.prefix) > 0 {
		entryCount = max(4, prefixRows/math.Pow(4, float64(len(p.prefix)-1)))
	}
	if p.index.Predicate != nil {
		entryCount *= statistics.BoundSelectivity
	}
	return max(3, entryCount*p.assumeBoundSelectivity())
}

func (p *accessPath) assumeBoundSelectivity() float64 {
	selectivity := 1.0
	for _, bound := range []*keyBound{p.lower, p.upper} {
		if bound != nil {
			selectivity *= statistics.BoundSelectivity
		}
	}
	return selectivity
}

// lookUpEntries returns the entries under one prefix. tuple is the element of the list, or empty if that is unknown. The
// histogram gives the entries under the leading values that are known, and each further one selects an average share.
func (p *accessPath) lookUpEntries(f *frame, histogram *statistics.Histogram, tuple []types.Value) float64 {
	prefix, knownCount := p.peekPrefix(f, tuple)
	correction, first := histogram.GetCorrection(p.site, prefix), p.firstLookup.Load()
	isFirstCurrent := first != nil && first.histogram == histogram
	if isFirstCurrent && bytes.Equal(first.prefix, prefix) {
		return max(first.entryCount, correction)
	}
	entryCount := p.lookUpPrefix(f, histogram, prefix, knownCount)
	if !isFirstCurrent && p.lower == nil && p.upper == nil {
		p.firstLookup.Store(&prefixLookup{histogram, bytes.Clone(prefix), entryCount})
	}
	return max(entryCount, correction)
}

// prefixLookup is a result of lookUpPrefix.
type prefixLookup struct {
	histogram  *statistics.Histogram
	prefix     []byte
	entryCount float64
}

// correctEstimate records that one run of s has read entryCount entries, if the statistics predict far fewer.
func (s *tableScan) correctEstimate(f *frame, entryCount float64) {
	if entryCount < minCorrectedRows || s.tableStatistics == nil || s.path.list != nil {
		return
	}
	histogram := s.tableStatistics.PeekHistograms()[s.path.index.ID]
	if histogram == nil || entryCount <= s.path.lookUpEntries(f, histogram, nil)*toleranceFactor {
		return
	}
	if prefix, knownCount := s.path.peekPrefix(f, nil); knownCount == len(s.path.prefix) {
		histogram.AddCorrection(s.path.site, prefix, entryCount)
	}
}

// peekPrefix returns the key prefix with the leading values that are known, which is valid until the next call.
func (p *accessPath) peekPrefix(f *frame, tuple []types.Value) (prefix []byte, knownCount int) {
	state := &f.runtime.estimateState
	prefix = table.AppendPrefix(state.prefixBuffer[:0], p.index.Index)
	for index, element := range p.prefix {
		value, isKnown := element.peekValue(f, tuple)
		if !isKnown {
			break
		}
		prefix, knownCount = types.AppendKey(prefix, value, p.index.Elements[index].IsDescending), index+1
	}
	state.prefixBuffer = prefix
	return prefix, knownCount
}

func (p *accessPath) lookUpPrefix(f *frame, histogram *statistics.Histogram, prefix []byte, knownCount int) float64 {
	state := &f.runtime.estimateState
	state.spanBuffer = state.spanBuffer[:0]
	if knownCount == len(p.prefix) && p.lower.isKnownAtStart() && p.upper.isKnownAtStart() && p.isKeyRestricted() {
		span, _ := p.buildSpan(f, state, prefix) // the execution reports an error
		return histogram.EstimateRows(p.index.ListSpans(span), knownCount, p.lower != nil || p.upper != nil)
	}
	entryCount := histogram.Total.GetRowCount()
	if knownCount > 0 {
		state.spanBuffer = incrementKey(append(state.spanBuffer, prefix...))
		entryCount = histogram.EstimateRows(p.index.ListSpans(keys.Span{Start: prefix, End: state.spanBuffer}), knownCount, false)
	} else if p.isKeyRestricted() {
		entryCount = histogram.NotNullCount // NULL, which fills most of an optional foreign key, matches no value.
	}
	return entryCount * histogram.Total.GetDistinctCount(knownCount) / histogram.Total.GetDistinctCount(len(p.prefix)) * p.assumeBoundSelectivity()
}

func (e prefixElement) peekValue(f *frame, tuple []types.Value) (_ types.Value, isKnown bool) {
	switch {
	case e.isNull:
		return types.Null, true
	case e.value == nil && len(tuple) > 0:
		return tuple[e.listField], true
	case e.value != nil && e.value.IsKnownAtStart():
		value, err := f.evaluate(e.value)
		return value, err == nil
	}
	return types.Null, false
}

// isKnownAtStart is true for a nil bound.
func (b *keyBound) isKnownAtStart() bool {
	return b == nil || collect.All(b.values, (*tree.Expression).IsKnownAtStart)
}

// rankPaths returns the cheapest of paths for request.
func (c *compiler) rankPaths(source *tree.TableSource, paths []*accessPath, request planRequest) (*accessPath, estimate) {
	estimates, rowCount := make([]estimate, len(paths)), math.Inf(1)
	entryCounts := collect.Map(paths, func(path *accessPath) float64 { return c.estimateEntries(source, path) })
	for index, path := range paths {
		entryCount := entryCounts[index]
		estimates[index] = estimate{cost: c.getPathCost(path, source, request, entryCount), isOrdered: path.isOrdered || path.isSingleKey()}
		rowCount = min(rowCount, entryCount*math.Pow(filterSelectivity, float64(len(path.residual))))
	}
	best, lowest, rowLimit := 0, math.Inf(1), c.estimateRowLimit(request)
	for index, path := range paths {
		estimates[index].rowCount = rowCount
		startCost := path.getStartCost()
		if cost := startCost + estimates[index].getTotalCost(rowLimit); cost < lowest {
			best, lowest = index, cost
		}
		estimates[index].cost += startCost
	}
	return paths[best], estimates[best]
}

func (c *compiler) getPathCost(p *accessPath, source *tree.TableSource, request planRequest, entryCount float64) float64 {
	entryCost := 1.0
	if p.isPoint {
		entryCost = lookupCost
	}
	if !p.covers(source, request.needed.Union(tree.GetInputs(p.residual...))) {
		entryCost += lookupCost
	}
	return entryCount*entryCost + c.getSemiJoinCost(p.residual, entryCount)
}

// getStartCost returns the cost of computing the list of p, and of the spans for its tuples beyond a few.
func (p *accessPath) getStartCost() float64 {
	if p.list == nil || p.list.estimate == nil {
		return 0
	}
	listed := p.list.estimate()
	if p.isPoint {
		return listed.cost
	}
	return listed.cost + max(listed.rowCount-listLength, 0)*spanCost
}

// estimateRowLimit returns the number of rows after which the consumer of request stops.
func (c *compiler) estimateRowLimit(request planRequest) float64 {
	switch q := request.limited; {
	case request.demand == nil, q != nil && q == c.fetchedQuery && q.Limit == nil:
		return math.Inf(1)
	case q == nil || q.Limit == nil:
		return 1
	default:
		return max(1, c.estimateCount(q.Limit, math.MaxInt32)+c.estimateCount(q.Offset, 0))
	}
}

// estimateCount returns the value of a LIMIT or OFFSET, which may be nil.
func (c *compiler) estimateCount(count *tree.Expression, absent int64) float64 {
	if count == nil {
		return float64(absent)
	}
	return c.assume(fmt.Sprintf("%p", count), func(f *frame) float64 {
		if f == nil || !count.IsKnownAtStart() {
			return limitRows
		}
		value, _ := evaluateCount(f, count, absent, "", "") // the execution reports an error
		return float64(value)
	})
}

// estimateQuery estimates all rows of q.
func (c *compiler) estimateQuery(q *tree.Query) estimate {
	if known := c.queryEstimates[q]; known != nil {
		return *known
	}
	result := c.estimateNode(q.From, planRequest{needed: tree.GetInputs(tree.GetValues(q.Columns)...)})
	if q.IsGrouped && len(q.GroupKeys) == 0 {
		result.rowCount = 1
	} else if q.IsGrouped || q.DistinctKeys != nil {
		result.rowCount *= filterSelectivity
	}
	result.rowCount = min(result.rowCount, max(1, c.estimateCount(q.Limit, math.MaxInt64)))
	collect.SetEntry(&c.queryEstimates, q, &result)
	return result
}
