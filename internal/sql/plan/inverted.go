package plan

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/sql/catalog"
	"spate/internal/sql/inverted"
	"spate/internal/sql/statistics"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// TokenSearch finds the primary keys of a path in a GIN index.
type TokenSearch struct {
	Index *catalog.Index
	// Position is that of the key element which is the left operand of operator.
	Position int
	class    *inverted.Class
	operator string
	operand  *tree.Expression
	site     kv.ReadSite
}

// commutators maps each operator that a GIN index supports with its operands exchanged to that form.
var commutators = map[string]string{"@>": "<@", "<@": "@>", "&&": "&&", "=": "="}

// listInvertedPaths returns a path for each conjunct that index can search for. Such a path reads rows by their primary keys, in no
// promised order, and tests all conjuncts on them.
func (p *planner) listInvertedPaths(source *tree.TableSource, index *boundIndex, request planRequest) (paths []*accessPath) {
	if source.IsUnlocked || !p.isEnabled(tuning.InvertedScans) {
		return nil
	}
	for _, conjunct := range request.conjuncts {
		p.AddWork(len(index.Keys))
		if search := findTokenSearch(source, index, conjunct); search != nil {
			p.AddWork(pathWork + len(request.conjuncts))
			search.site = p.getReadSite(source, index.Index)
			path := newAccessPath(p.listIndexes(source)[0], request.conjuncts)
			path.site, path.IsPoint, path.isOrdered = p.getReadSite(source, source.Table.Primary), true, len(request.order) == 0
			path.List = &keyList{Search: search, conjunct: conjunct, estimate: sync.OnceValue(func() estimate { return p.estimateSearch(source, search) })}
			for position := range path.Index.Elements {
				path.Prefix = append(path.Prefix, prefixElement{ListField: position})
			}
			paths = append(paths, path)
		}
	}
	return paths
}

func findTokenSearch(source *tree.TableSource, index *boundIndex, conjunct *tree.Expression) *TokenSearch {
	if conjunct.Kind != tree.CallKind || len(conjunct.Arguments) != 2 || conjunct.IsVolatile() {
		return nil
	}
	for position, key := range index.Keys {
		class := inverted.FindClass(key.OperatorClass, key.Type)
		for side, operator := range []string{conjunct.Name, commutators[conjunct.Name]} {
			indexed, operand := conjunct.Arguments[side], conjunct.Arguments[1-side]
			if class.SupportsOperator(operator) && class.AcceptsType(indexed.ValueType) && indexed.IsEqual(index.Elements[position].Value) && !operand.Inputs.Overlaps(source.Slots) {
				return &TokenSearch{Index: index.Index, Position: position, class: class, operator: operator, operand: operand}
			}
		}
	}
	return nil
}

// Evaluate returns the tokens for one run.
func (s *TokenSearch) Evaluate(values ValueSource) (inverted.Search, error) {
	operand, err := values.Evaluate(s.operand)
	if err != nil {
		return inverted.Search{}, err
	}
	return s.class.BuildSearch(s.operator, operand)
}

func (p *planner) estimateSearch(source *tree.TableSource, s *TokenSearch) estimate {
	tableStatistics := p.getStatistics(source)
	rowCount := p.recordAssumption(fmt.Sprintf("%d %d %p", s.Index.ID, s.Position, s.operand), func(values ValueSource) float64 {
		if values == nil {
			return prefixRows
		}
		histogram := tableStatistics.GetHistograms()[s.Index.ID]
		if histogram == nil {
			return prefixRows
		} else if !s.operand.IsKnownAtStart() {
			return histogram.Total.GetRowCount()/histogram.Total.GetDistinctCount(len(s.Index.Keys)) + prefixRows*priorWeight
		}
		search, _ := s.Evaluate(values) // the execution reports an error
		if search.MatchesAllRows() {
			return math.MaxInt32
		}
		return s.lookUpRows(search, histogram) + prefixRows*priorWeight
	})
	return estimate{cost: rowCount, rowCount: rowCount}
}

func (s *TokenSearch) lookUpRows(search inverted.Search, histogram *statistics.Histogram) float64 {
	counts, total := []float64{math.Inf(1)}, 0.0
	for _, token := range search.Tokens[:min(len(search.Tokens), 2*maxEstimatedTuples)] {
		prefix := table.AppendTokenPrefix(nil, s.Index, s.Position, token)
		counts = append(counts, histogram.EstimateRows([]keys.Span{{Start: prefix, End: keys.PrefixEnd(prefix)}}, len(s.Index.Keys), false))
		total += counts[len(counts)-1]
	}
	rowCount := slices.Min(counts)
	if search.IsUnion {
		rowCount = total * float64(len(search.Tokens)) / float64(max(1, len(counts)-1))
	}
	return max(rowCount, histogram.GetCorrection(s.site, s.getCorrectionKey(search)))
}

func (s *TokenSearch) getCorrectionKey(search inverted.Search) []byte {
	key := fmt.Appendf(nil, "%d %t", s.Position, search.IsUnion)
	for _, token := range search.Tokens[:min(len(search.Tokens), 2*maxEstimatedTuples)] {
		key = keys.AppendInteger(key, token)
	}
	return key
}

// CorrectSearchEstimate is CorrectEstimate for a search that has found rowCount rows. A sample often misses a frequent token, whose
// entries take no more of the key space than those of a rare one.
func (s *TableScan) CorrectSearchEstimate(search inverted.Search, rowCount float64) {
	if rowCount < minCorrectedRows || s.tableStatistics == nil || search.MatchesAllRows() {
		return
	}
	planned := s.Path.GetTokenSearch()
	if histogram := s.tableStatistics.PeekHistograms()[planned.Index.ID]; histogram != nil && rowCount > planned.lookUpRows(search, histogram)*ToleranceFactor {
		histogram.AddCorrection(planned.site, planned.getCorrectionKey(search), rowCount)
	}
}

// GetTokenSearch returns the search that yields the keys of p, or nil.
func (p *accessPath) GetTokenSearch() *TokenSearch {
	if p.List == nil {
		return nil
	}
	return p.List.Search
}
