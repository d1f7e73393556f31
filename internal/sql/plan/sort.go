package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// planSort sorts input. If bound is not nil, the consumer reads at most that many rows.
func (p *planner) planSort(input *Node, keys []tree.SortKey, needed tree.SlotSet, bound *Demand) *Node {
	saved := input.Provides.Intersect(needed)
	var threshold *sortThreshold
	if bound != nil && input.scan != nil && len(keys) > 0 && !slices.ContainsFunc(tree.GetSortValues(keys), (*tree.Expression).IsVolatile) {
		threshold = p.pushThreshold(input.scan, keys[0])
	}
	result := newPlan("Sort", input.Provides, &SortOperator{Input: input, Keys: keys, Saved: saved, Bound: bound, Threshold: threshold}, input)
	result.isOrdered = true
	return result
}

// planLeadingRows is planFrom for a consumer that sorts if necessary, and then reads bound rows. If an index gives only the first
// keys of the order, the result ends with the last row that ties with row number bound in those.
func (p *planner) planLeadingRows(from *tree.FromNode, request planRequest, bound *Demand) *Node {
	whole := p.planFrom(from, request)
	if whole.isOrdered || !from.HasOnlyTables() { // Planning nested queries twice would take exponential time.
		return whole
	}
	_, conditions := from.Flatten()
	restrictions := tree.ListRestrictions(conditions, from.Provides)
	first := slices.IndexFunc(request.order, func(key tree.SortKey) bool { return findEquality(restrictions, key.Value) == nil })
	request.order = request.order[:first+1]
	input := p.planFrom(from, request)
	if !input.isOrdered {
		return whole
	}
	return newPlan("Limit with Ties", input.Provides, &LeadingRowsOperator{Input: input, TieKeys: tree.GetSortValues(request.order), Bound: bound}, input)
}

// planIncrementalSort is planSort for an input that is ordered by the first LeadingCount of keys. It holds one group of ties at a time.
func (p *planner) planIncrementalSort(input *Node, keys []tree.SortKey, leadingCount int, needed tree.SlotSet) *Node {
	saved := input.Provides.Intersect(needed)
	return input.wrap("Incremental Sort", &IncrementalSortOperator{Input: input, Keys: keys, LeadingCount: leadingCount, Saved: saved})
}

// planMultiPassSort is planSort for a consumer that may stop at any row. If the rows exceed their share of the memory, it emits the
// first ones and then runs input again, which must yield the same rows. tieBreakers orders the rows with equal keys.
func (p *planner) planMultiPassSort(input *Node, keys []tree.SortKey, tieBreakers, needed tree.SlotSet) *Node {
	keys = slices.Concat(keys, collect.Map(NewUntypedSlots(tieBreakers), func(e *tree.Expression) tree.SortKey { return tree.SortKey{Value: e} }))
	saved := input.Provides.Intersect(needed)
	result := newPlan("Sort", input.Provides, &MultiPassSortOperator{Input: input, Keys: keys, Saved: saved}, input)
	result.isOrdered = true
	return result
}

// ExternalSortOperator sorts within bounded memory. The rows that do not fit go to a temporary file.
type ExternalSortOperator struct {
	Input *Node
	Keys  []tree.SortKey
	Saved tree.SlotSet
}

// planExternalSort is planMultiPassSort for an input that must run only once.
func (p *planner) planExternalSort(input *Node, keys []tree.SortKey, needed tree.SlotSet) *Node {
	result := newPlan("Sort", input.Provides, &ExternalSortOperator{Input: input, Keys: keys, Saved: input.Provides.Intersect(needed)}, input)
	result.isOrdered = true
	return result
}
