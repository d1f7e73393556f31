package plan

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// planAssignedQuery plans q, followed by assignments to slots. Some conjuncts of request also apply inside q.
func (p *planner) planAssignedQuery(q *tree.Query, assignments []tree.Assignment, slots tree.SlotSet, request planRequest) *Node {
	restricted, applied := p.Rewriter.PushConditions(q, assignments, slots, request.conjuncts)
	input := p.planQuery(restricted, tree.GetAssignmentInputs(assignments), request.getUnorderedDemand())
	result := newPlan("", slots, &AssignOperator{input, assignments}, input)
	result.applied = applied
	return result
}

// omitProvidedOrder removes the order from request if q, whose columns are read from outputs, has side effects and yields its rows in
// that order. A second sort would read all rows.
func omitProvidedOrder(q *tree.Query, outputs []tree.Assignment, request planRequest) (_ planRequest, isOrdered bool) {
	if !q.HasSideEffects() || len(request.order) > len(q.Order) {
		return request, false
	}
	for position, key := range request.order {
		index := slices.IndexFunc(outputs, func(a tree.Assignment) bool { return key.Value.Kind == tree.SlotKind && key.Value.Index == a.Slot })
		if index < 0 {
			return request, false
		}
		if key.Value = q.Columns[index].Value; !key.IsEqual(q.Order[position]) {
			return request, false
		}
	}
	request.order = nil
	return request, true
}

// addOuterEqualities returns on, the ON clause of a left join with right. If right has side effects, the result also has the equalities
// of right that follow from on and from required, which every row of the enclosing join, whose slots are provides, must satisfy.
func (p *planner) addOuterEqualities(on, required []*tree.Expression, right *tree.FromNode, provides tree.SlotSet) []*tree.Expression {
	if !right.ContainsSideEffects() {
		return on
	}
	_, required = tree.SplitByInputs(required, right.Provides)
	_, known := collect.Partition(slices.Concat(required, on), (*tree.Expression).IsVolatile)
	implied, _ := tree.SplitByInputs(p.addImpliedEqualities(known, provides)[len(known):], right.Provides)
	return slices.Concat(on, implied)
}

// planRemainingFilter is planFilter without the conjuncts that input has applied.
func (p *planner) planRemainingFilter(input *Node, conjuncts []*tree.Expression) *Node {
	return p.planFilter(input, collect.Filter(conjuncts, func(e *tree.Expression) bool { return !slices.Contains(input.applied, e) }))
}

// listUsed returns those of outputs that r reads, or that have side effects.
func (r planRequest) listUsed(outputs []tree.Assignment) []tree.Assignment {
	needed := r.needed.Union(tree.GetInputs(r.conjuncts...))
	return collect.Filter(outputs, func(a tree.Assignment) bool { return needed.Contains(a.Slot) || a.Value.HasSideEffects() })
}

// planSubqueryScan runs q and performs those of outputs that request uses.
func (p *planner) planSubqueryScan(q *tree.Query, outputs []tree.Assignment, request planRequest) *Node {
	assignments := request.listUsed(outputs)
	request, isOrdered := omitProvidedOrder(q, outputs, request)
	result := p.planAssignedQuery(q, assignments, tree.GetAssignedSlots(outputs), request)
	result.isOrdered = isOrdered
	return result
}
