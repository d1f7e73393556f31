package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/sql/table"
	"spate/internal/sql/tree"
)

// A query with LIMIT that cannot tell how many rows it will consume sorts a few that the owners select, and scans again if those
// do not suffice. See journal/decisions/claims-in-unindexed-order.md.

// PartialSortOperator sorts the candidates of SKIP LOCKED. With Scan.IsSampled, it is ORDER BY random() of any query.
type PartialSortOperator struct {
	Input  *Node
	Scan   *TableScan
	Keys   []tree.SortKey
	Saved  tree.SlotSet
	Demand *Demand
	// EstimatedRowCount sizes the first sample.
	EstimatedRowCount float64
}

// planPartialSort returns the sort of q above input, which is its FROM clause, or nil if all rows must be sorted.
func (p *planner) planPartialSort(q *tree.Query, input *Node, needed tree.SlotSet, demand *Demand) *Node {
	scan := input.scan
	// The hash table of an adaptive scan ignores the selection of a pass, so each pass would return all rows again.
	if scan == nil || input.adaptive != nil || demand == nil || q.Limit == nil || q.WithTies || q.From.GetEffects().HasVolatilePart() || q.From.GetEffects().HasSideEffects() ||
		scan.Path.IsPoint || scan.Demand != nil || scan.Reduced != nil || scan.Classifier != nil || !p.isEnabled(tuning.PartialSorts) {
		return nil
	}
	if scan.IsSampled = isShuffled(q); !scan.IsSampled {
		if scan.SortKeys = listOwnerSortKeys(scan, q.Order); scan.SortKeys == nil {
			return nil
		}
	}
	scan.SelectionID = p.AllocateState()
	input = p.planAssignments(input, q.SortValues)
	result := newPlan("Sort", input.Provides, &PartialSortOperator{
		Input: input, Scan: scan, Keys: q.Order, Saved: input.Provides.Intersect(needed), Demand: demand,
		EstimatedRowCount: p.estimateEntries(scan.Source, scan.Path),
	}, input)
	result.isOrdered = true
	return result
}

// isShuffled reports whether q has ORDER BY random(), and does not return that value.
func isShuffled(q *tree.Query) bool {
	if len(q.Order) != 1 || len(q.SortValues) != 1 || !q.Order[0].Value.Inputs.Contains(q.SortValues[0].Slot) {
		return false
	}
	key := q.SortValues[0]
	return key.Value.Function != nil && key.Value.Function.IsRandom && len(key.Value.Arguments) == 0 &&
		!tree.GetInputs(tree.GetValues(q.Columns)...).Union(tree.GetAssignmentInputs(q.LockedValues)).Contains(key.Slot)
}

// listOwnerSortKeys returns nil unless s finds rows for SKIP LOCKED, and its owners can evaluate all its conditions and all of order.
func listOwnerSortKeys(s *TableScan, order []tree.SortKey) (result []kv.SortKey) {
	if s.Options.Mode != kv.Unlocked || s.Options.Scope != kv.AnyKey || s.FetchDecoder != nil || len(s.Filter) > 0 {
		return nil
	}
	for _, key := range order {
		term, isPushed := newOrderTerm(s.Source, s.Path.Index, key)
		if !isPushed || !term.IsInKey && !table.CanFilter(s.Path.Index.Index, term.Column) {
			return nil
		}
		pushed := kv.SortKey{Position: term.Column.ID}
		if term.IsInKey {
			pushed = kv.SortKey{Position: uint32(term.Element), Flags: kv.SortsKeyElement}
		} else if key.NullsFirst {
			pushed.Flags = kv.SortsNullsFirst
		}
		if term.Accepted&row.Less != 0 {
			pushed.Flags |= kv.SortsDescending
		}
		result = append(result, pushed)
	}
	return result
}

// An owner tests fetchCostRatio rows in the time of one fetch. It never scans more than maxFilteredRows to avoid fetches.
const (
	fetchCostRatio  = 16
	maxFilteredRows = 250_000
)

// preferOwnerFilter returns a path through the primary index instead of path, if that would fetch a large share of the table only
// to sort the candidates of a claim, or to reject most rows of a range with one bound.
func (p *planner) preferOwnerFilter(source *tree.TableSource, path *accessPath, request planRequest) *accessPath {
	if path.Index.IsPrimary() || path.IsPoint || path.List != nil || !p.isEnabled(tuning.OwnerFilters) {
		return path
	}
	isSortedClaim := source.IsUnlocked && !path.isOrdered && request.demand != nil
	isFilteredRange := len(request.order) == 0 && !source.IsUnlocked && (path.lower == nil) != (path.upper == nil) &&
		!path.covers(source, tree.GetInputs(path.residual...))
	if !isSortedClaim && !isFilteredRange {
		return path
	}
	primary, restrictions := newAccessPath(p.listIndexes(source)[0], request.conjuncts), tree.ListRestrictions(request.conjuncts, source.Slots)
	if !collect.All(request.conjuncts, func(e *tree.Expression) bool {
		condition, isPushed := primary.pushCondition(source, e)
		return isPushed && (condition.Value == nil || condition.Value.IsKnownAtStart())
	}) || slices.ContainsFunc(request.order, func(key tree.SortKey) bool { return source.GetColumn(key.Value) == nil }) {
		return path
	}
	primary.site = p.getReadSite(source, primary.Index.Index)
	primary.matchPrefix(restrictions, nil)
	primary.matchBounds(source, restrictions)
	primary.matchOrder(source, request.order, restrictions)
	if rowCount := p.estimateEntries(source, primary); rowCount > maxFilteredRows || rowCount > fetchCostRatio*p.estimateEntries(source, path) {
		return path
	}
	return primary
}
