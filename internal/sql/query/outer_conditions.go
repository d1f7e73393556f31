package query

import (
	"slices"

	"spate/internal/kv/tuning"
	"spate/internal/sql/types"
)

// canFilterBy reports whether a condition on the output value can run before the windows, DISTINCT and other outputs of q.
func (q *query) canFilterBy(value *expression) bool {
	isComputedLate := func(slot int) bool {
		_, isDerived := q.level.derived[slot]
		return isDerived && !q.level.getAggregateSlots().contains(slot)
	}
	return q.limit == nil && q.offset == nil && !value.isVolatile() && !slices.ContainsFunc(value.inputs, isComputedLate) &&
		!value.inputs.overlaps(getAssignedSlots(slices.Concat(q.groupValues, q.sortValues, q.lockedValues))) &&
		(!q.isDistinctOn || slices.ContainsFunc(q.distinctKeys, value.isEqual)) &&
		allItems(q.level.windows, func(w *window) bool {
			return slices.ContainsFunc(getSortValues(w.keys[:w.partitionCount]), value.isEqual)
		})
}

func (l *queryLevel) getAggregateSlots() slotSet {
	return getInputs(mapItems(l.aggregates, func(a *aggregateCall) *expression { return a.result })...)
}

// planAssignedQuery plans q, followed by assignments to slots. Where it is valid, those conjuncts of request that an index can use
// also apply inside q. So do all others if q is volatile, so that it locks no row and calls no function for a row that they reject.
// As in PostgreSQL, subplans then stay outside.
func (c *compiler) planAssignedQuery(q *query, assignments []assignment, slots slotSet, request planRequest) *plan {
	inputs := getInputs(request.conjuncts...)
	substitutes := filterItems(assignments, func(a assignment) bool { return inputs.contains(a.slot) && q.canFilterBy(a.value) })
	acceptsVolatile := q.hasSideEffects && q.isVolatile && q.distinctKeys == nil && len(q.level.windows)+len(q.level.setCalls) == 0
	var pushed, afterHaving, applied []*expression
	for _, conjunct := range request.conjuncts {
		used := filterItems(substitutes, func(a assignment) bool { return conjunct.inputs.contains(a.slot) })
		if len(used) == 0 || len(used) < len(conjunct.inputs.intersect(slots)) || conjunct.isVolatile() && !acceptsVolatile ||
			q.isVolatile && containsSubplan(conjunct) || !q.isVolatile && !c.isEnabled(tuning.PredicatePushdown) {
			continue
		}
		if conjunct.isVolatile() {
			applied = append(applied, conjunct)
		}
		needsGroup := q.isGrouped && (len(q.groupKeys) == 0 || conjunct.isVolatile() || getAssignmentInputs(used).overlaps(q.level.getAggregateSlots()))
		switch found := listRestrictions([]*expression{conjunct}, slots); {
		case q.isVolatile && needsGroup:
			afterHaving = append(afterHaving, c.newSubstitution(conjunct, used))
		case !needsGroup && found != nil && found[0].operand.kind == slotKind:
			pushed = append(pushed, newComparison(found[0].accepted, used[0].value, found[0].value))
		case q.isVolatile:
			pushed = append(pushed, c.newSubstitution(conjunct, used))
		}
	}
	restricted := *q
	restricted.from, restricted.afterHaving = newJoin(innerJoin, pushed, q.from), afterHaving
	input := c.planQuery(&restricted, getAssignmentInputs(assignments), request.getUnorderedDemand())
	result := newPlan("", slots, func(next step) step { return c.build(input, newAssigner(assignments, next)) }, input)
	result.applied = applied
	return result
}

// omitProvidedOrder removes the order from request if q, whose columns are read as targets, has side effects and yields its rows in
// that order. A second sort would read all rows.
func (q *query) omitProvidedOrder(targets []column, request planRequest) (_ planRequest, isOrdered bool) {
	if !q.hasSideEffects || len(request.order) > len(q.order) {
		return request, false
	}
	for position, key := range request.order {
		index := slices.IndexFunc(getValues(targets), key.value.isEqual)
		if index < 0 {
			return request, false
		}
		if key.value = q.columns[index].value; !key.isEqual(q.order[position]) {
			return request, false
		}
	}
	request.order = nil
	return request, true
}

// addStrictConditions returns on, the ON clause of a left join with right. If right has side effects, the result also has those
// conditions of where that read only right and reject its row of NULLs, so that they can precede those effects.
func addStrictConditions(on, where []*expression, right *fromNode) []*expression {
	isColumn := func(e *expression) bool { return e.kind == slotKind && right.provides.contains(e.index) }
	strict := filterItems(where, func(e *expression) bool {
		isStrict := e.kind == comparisonKind || e.kind == isNotNullKind || e.kind == notKind || e.membership != nil
		return (isColumn(e) || isStrict && slices.ContainsFunc(e.arguments, isColumn)) && !e.isVolatile() && len(e.inputs.subtract(right.provides)) == 0
	})
	if len(strict) == 0 || !right.containsSideEffects() {
		return on
	}
	return slices.Concat(on, strict)
}

// addOuterEqualities returns on, the ON clause of a left join with right. If right has side effects, the result also has the equalities
// of right that follow from on and from required, which every row of the enclosing join, whose slots are provides, must satisfy.
func (c *compiler) addOuterEqualities(on, required []*expression, right *fromNode, provides slotSet) []*expression {
	if !right.containsSideEffects() {
		return on
	}
	_, required = splitByInputs(required, right.provides)
	_, known := partitionItems(slices.Concat(required, on), (*expression).isVolatile)
	implied, _ := splitByInputs(c.addImpliedEqualities(known, provides)[len(known):], right.provides)
	return slices.Concat(on, implied)
}

// planRemainingFilter is planFilter without the conjuncts that input has applied.
func (c *compiler) planRemainingFilter(input *plan, conjuncts []*expression) *plan {
	return c.planFilter(input, filterItems(conjuncts, func(e *expression) bool { return !slices.Contains(input.applied, e) }))
}

// containsSubplan reports whether e has a subquery that is correlated, or is the operand of IN, ANY or ALL.
func containsSubplan(e *expression) bool {
	return e.kind == subqueryKind && (len(e.inputs) > 0 || e.valueType.Is(types.AnyArray)) || slices.ContainsFunc(e.arguments, containsSubplan)
}

// newSubstitution returns e with the values of assignments in place of their slots. It equals no other expression.
func (c *compiler) newSubstitution(e *expression, assignments []assignment) *expression {
	assign := newAssigner(assignments, func(*frame) error { return nil })
	result := newExpression(callKind, "substitution", e.valueType, func(f *frame) (types.Value, error) {
		if err := assign(f); err != nil {
			return types.Null, err
		}
		return e.evaluate(f)
	}, append(mapItems(assignments, func(a assignment) *expression { return a.value }), e)...)
	result.index, result.inputs = c.allocateSlots(1), result.inputs.subtract(getAssignedSlots(assignments))
	return result
}
