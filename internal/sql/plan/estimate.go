package plan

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
func (p *planner) getStatistics(source *tree.TableSource) *statistics.Table {
	if p.statistics[source.Table] == nil {
		collect.SetEntry(&p.statistics, source.Table, p.Host.GetTableStatistics(source.Table))
	}
	return p.statistics[source.Table]
}

// estimateEntries returns the number of index entries that path reads.
func (p *planner) estimateEntries(source *tree.TableSource, path *accessPath) float64 {
	if path.IsSingleKey() {
		return 1
	}
	tableStatistics := p.getStatistics(source)
	if tableStatistics != nil && !slices.Contains(p.result.EstimatedTables, tableStatistics) {
		p.result.EstimatedTables = append(p.result.EstimatedTables, tableStatistics)
	}
	entryCount := p.recordAssumption(path.getEstimateKey(), func(values ValueSource) float64 {
		if values == nil {
			return path.estimateEntries(nil, nil)
		}
		return path.estimateEntries(values, tableStatistics.GetHistograms()[path.Index.ID])
	})
	if path.List != nil && path.List.estimate != nil {
		entryCount *= path.List.estimate().rowCount
	}
	return entryCount
}

// getEstimateKey returns a string that is equal for paths whose estimates are equal in every execution.
func (p *accessPath) getEstimateKey() string {
	key := fmt.Appendf(nil, "%d", p.Index.ID)
	if p.List != nil {
		key = fmt.Appendf(key, " %p", p.List.conjunct)
	}
	for _, element := range p.Prefix {
		key = fmt.Appendf(key, " =%p%t", element.Value, element.IsNull)
	}
	for side, bound := range []*keyBound{p.lower, p.upper} {
		if bound != nil {
			key = fmt.Appendf(key, " %d%p", side, bound.source)
		}
	}
	return string(key)
}

// estimateEntries returns the entries of p, for one tuple if its list has an estimate of its own. values and histogram may be nil.
func (p *accessPath) estimateEntries(values ValueSource, histogram *statistics.Histogram) float64 {
	tupleCount, width := 1.0, 0
	var tuples []types.Value
	switch list := p.List; {
	case list == nil || list.estimate != nil:
	case values != nil && list.isKnownAtStart:
		array, _ := values.Evaluate(list.Tuples) // the execution reports an error
		tuples = array.Elements()
		tupleCount, width = float64(len(tuples)/len(list.Operands)), len(list.Operands)
	default:
		tupleCount = listLength
	}
	if p.IsPoint || tupleCount == 0 {
		return max(tupleCount, 1)
	} else if histogram == nil {
		return tupleCount * p.assumeEntries()
	}
	sampleCount, total := 1, 0.0
	if width > 0 {
		sampleCount = min(int(tupleCount), maxEstimatedTuples)
	}
	for index := range sampleCount {
		total += p.lookUpEntries(values, histogram, tuples[index*width:][:width])
	}
	return tupleCount * (total/float64(sampleCount) + p.assumeEntries()*priorWeight)
}

// assumeEntries returns the entries under one prefix, by rule.
func (p *accessPath) assumeEntries() float64 {
	entryCount := tableRows
	if len(p.Prefix) > 0 {
		entryCount = max(4, prefixRows/math.Pow(4, float64(len(p.Prefix)-1)))
	}
	if p.Index.Predicate != nil {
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
func (p *accessPath) lookUpEntries(values ValueSource, histogram *statistics.Histogram, tuple []types.Value) float64 {
	prefix, knownCount := p.peekPrefix(values, tuple)
	correction, first := histogram.GetCorrection(p.site, prefix), p.firstLookup.Load()
	isFirstCurrent := first != nil && first.histogram == histogram
	if isFirstCurrent && bytes.Equal(first.prefix, prefix) {
		return max(first.entryCount, correction)
	}
	entryCount := p.lookUpPrefix(values, histogram, prefix, knownCount)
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

// CorrectEstimate records that one run of s has read entryCount entries, if the statistics predict far fewer.
func (s *TableScan) CorrectEstimate(values ValueSource, entryCount float64) {
	if entryCount < minCorrectedRows || s.tableStatistics == nil || s.Path.List != nil {
		return
	}
	histogram := s.tableStatistics.PeekHistograms()[s.Path.Index.ID]
	if histogram == nil || entryCount <= s.Path.lookUpEntries(values, histogram, nil)*ToleranceFactor {
		return
	}
	if prefix, knownCount := s.Path.peekPrefix(values, nil); knownCount == len(s.Path.Prefix) {
		histogram.AddCorrection(s.Path.site, prefix, entryCount)
	}
}

// peekPrefix returns the key prefix with the leading values that are known, which is valid until the next call.
func (p *accessPath) peekPrefix(values ValueSource, tuple []types.Value) (prefix []byte, knownCount int) {
	state := values.GetKeyBuffers()
	prefix = table.AppendPrefix(state.prefixBuffer[:0], p.Index.Index)
	for index, element := range p.Prefix {
		value, isKnown := element.peekValue(values, tuple)
		if !isKnown {
			break
		}
		prefix, knownCount = types.AppendKey(prefix, value, p.Index.Elements[index].IsDescending), index+1
	}
	state.prefixBuffer = prefix
	return prefix, knownCount
}

func (p *accessPath) lookUpPrefix(values ValueSource, histogram *statistics.Histogram, prefix []byte, knownCount int) float64 {
	state := values.GetKeyBuffers()
	state.spanBuffer = state.spanBuffer[:0]
	if knownCount == len(p.Prefix) && p.lower.isKnownAtStart() && p.upper.isKnownAtStart() && p.isKeyRestricted() {
		span, _ := p.BuildSpan(values, &state.spanBuffer, prefix) // the execution reports an error
		return histogram.EstimateRows(p.Index.ListSpans(span), knownCount, p.lower != nil || p.upper != nil)
	}
	entryCount := histogram.Total.GetRowCount()
	if knownCount > 0 {
		state.spanBuffer = incrementKey(append(state.spanBuffer, prefix...))
		entryCount = histogram.EstimateRows(p.Index.ListSpans(keys.Span{Start: prefix, End: state.spanBuffer}), knownCount, false)
	} else if p.isKeyRestricted() {
		entryCount = histogram.NotNullCount // NULL, which fills most of an optional foreign key, matches no value.
	}
	return entryCount * histogram.Total.GetDistinctCount(knownCount) / histogram.Total.GetDistinctCount(len(p.Prefix)) * p.assumeBoundSelectivity()
}

func (e prefixElement) peekValue(values ValueSource, tuple []types.Value) (_ types.Value, isKnown bool) {
	switch {
	case e.IsNull:
		return types.Null, true
	case e.Value == nil && len(tuple) > 0:
		return tuple[e.ListField], true
	case e.Value != nil && e.Value.IsKnownAtStart():
		value, err := values.Evaluate(e.Value)
		return value, err == nil
	}
	return types.Null, false
}

// isKnownAtStart is true for a nil bound.
func (b *keyBound) isKnownAtStart() bool {
	return b == nil || collect.All(b.values, (*tree.Expression).IsKnownAtStart)
}

// rankPaths returns the cheapest of paths for request.
func (p *planner) rankPaths(source *tree.TableSource, paths []*accessPath, request planRequest) (*accessPath, estimate) {
	estimates, rowCount := make([]estimate, len(paths)), math.Inf(1)
	entryCounts := collect.Map(paths, func(path *accessPath) float64 { return p.estimateEntries(source, path) })
	for index, path := range paths {
		entryCount := entryCounts[index]
		estimates[index] = estimate{cost: p.getPathCost(path, source, request, entryCount), isOrdered: path.isOrdered || path.IsSingleKey()}
		rowCount = min(rowCount, entryCount*math.Pow(filterSelectivity, float64(len(path.residual))))
	}
	best, lowest, rowLimit := 0, math.Inf(1), p.estimateRowLimit(request)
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

func (p *planner) getPathCost(path *accessPath, source *tree.TableSource, request planRequest, entryCount float64) float64 {
	entryCost := 1.0
	if path.IsPoint {
		entryCost = lookupCost
	}
	if !path.covers(source, request.needed.Union(tree.GetInputs(path.residual...))) {
		entryCost += lookupCost
	}
	return entryCount*entryCost + p.getSemiJoinCost(path.residual, entryCount)
}

// getStartCost returns the cost of computing the list of p, and of the spans for its tuples beyond a few.
func (p *accessPath) getStartCost() float64 {
	if p.List == nil || p.List.estimate == nil {
		return 0
	}
	listed := p.List.estimate()
	if p.IsPoint {
		return listed.cost
	}
	return listed.cost + max(listed.rowCount-listLength, 0)*spanCost
}

// estimateRowLimit returns the number of rows after which the consumer of request stops.
func (p *planner) estimateRowLimit(request planRequest) float64 {
	switch q := request.limited; {
	case request.demand == nil, q != nil && q == p.Query && p.OptimizesAllRows && q.Limit == nil:
		return math.Inf(1)
	case q == nil || q.Limit == nil:
		return 1
	default:
		return max(1, p.estimateCount(q.Limit, math.MaxInt32)+p.estimateCount(q.Offset, 0))
	}
}

// estimateCount returns the value of a LIMIT or OFFSET, which may be nil.
func (p *planner) estimateCount(count *tree.Expression, absent int64) float64 {
	if count == nil {
		return float64(absent)
	}
	return p.recordAssumption(fmt.Sprintf("%p", count), func(values ValueSource) float64 {
		if values == nil || !count.IsKnownAtStart() {
			return limitRows
		}
		value, _ := values.Evaluate(count) // the execution reports an error
		if value.IsNull() {
			return float64(absent)
		}
		return float64(max(value.Int(), 0))
	})
}

// estimateQuery estimates all rows of q.
func (p *planner) estimateQuery(q *tree.Query) estimate {
	if known := p.queryEstimates[q]; known != nil {
		return *known
	}
	result := p.estimateNode(q.From, planRequest{needed: tree.GetInputs(tree.GetValues(q.Columns)...)})
	if q.IsGrouped && len(q.GroupKeys) == 0 {
		result.rowCount = 1
	} else if q.IsGrouped || q.DistinctKeys != nil {
		result.rowCount *= filterSelectivity
	}
	result.rowCount = min(result.rowCount, max(1, p.estimateCount(q.Limit, math.MaxInt64)))
	collect.SetEntry(&p.queryEstimates, q, &result)
	return result
}

// Assumption is an estimate of a number of rows, with its value during planning.
type Assumption struct {
	key      string
	estimate func(values ValueSource) float64
	rowCount float64
}

// recordAssumption returns the value of estimate, which key identifies, and makes the variant depend on it. Outside a variant,
// estimate gets nil.
func (p *planner) recordAssumption(key string, estimate func(values ValueSource) float64) float64 {
	values := p.Parameters
	if values == nil {
		return estimate(nil)
	}
	p.AddWork(len(p.result.Assumptions))
	if index := slices.IndexFunc(p.result.Assumptions, func(a Assumption) bool { return a.key == key }); index >= 0 {
		return p.result.Assumptions[index].rowCount
	}
	rowCount := estimate(values)
	p.result.Assumptions = append(p.result.Assumptions, Assumption{key, estimate, rowCount})
	return rowCount
}

// An estimate is near another if they differ by at most ToleranceFactor after adding toleranceRows to both.
const (
	ToleranceFactor = 4
	toleranceRows   = 8
)

// GetDeviation returns the factor by which the estimate for the parameters of values differs from a.
func (a Assumption) GetDeviation(values ValueSource) float64 {
	ratio := (a.estimate(values) + toleranceRows) / (a.rowCount + toleranceRows)
	return max(ratio, 1/ratio)
}
