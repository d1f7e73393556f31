package rewrite

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/kv/tuning"
	"spate/internal/sql/tree"
)

// PushConditions returns a copy of q that also tests some of conjuncts, which read its outputs in slots. assignments holds the values
// of those that they read. The volatile conjuncts that the copy tests are returned as applied, and must not run again.
//
// It pushes the conjuncts that an index can use. If q is volatile it pushes all others too, so that q locks no row and calls no function
// for a row that they reject. As in PostgreSQL, subplans then stay outside.
func (r *Rewriter) PushConditions(q *tree.Query, assignments []tree.Assignment, slots tree.SlotSet, conjuncts []*tree.Expression) (_ *tree.Query, applied []*tree.Expression) {
	inputs := tree.GetInputs(conjuncts...)
	substitutes := collect.Filter(assignments, func(a tree.Assignment) bool { return inputs.Contains(a.Slot) && canFilterBy(q, a.Value) })
	acceptsVolatile := q.HasSideEffects() && q.HasVolatilePart() && q.DistinctKeys == nil && len(q.Level.Windows)+len(q.Level.SetCalls) == 0
	var pushed, afterHaving []*tree.Expression
	for _, conjunct := range conjuncts {
		used := collect.Filter(substitutes, func(a tree.Assignment) bool { return conjunct.Inputs.Contains(a.Slot) })
		if len(used) == 0 || len(used) < len(conjunct.Inputs.Intersect(slots)) || conjunct.IsVolatile() && !acceptsVolatile ||
			conjunct.ContainsKind(tree.OncePerRowKind) ||
			q.HasVolatilePart() && tree.ContainsSubplan(conjunct) || !q.HasVolatilePart() && !r.switches.IsEnabled(tuning.PredicatePushdown) {
			continue
		}
		if conjunct.IsVolatile() {
			applied = append(applied, conjunct)
		}
		needsGroup := q.IsGrouped && (len(q.GroupKeys) == 0 || conjunct.IsVolatile() || tree.GetAssignmentInputs(used).Overlaps(q.Level.GetAggregateSlots()))
		switch {
		case q.HasVolatilePart() && needsGroup:
			afterHaving = append(afterHaving, substituteSlots(conjunct, used))
		case q.HasVolatilePart() || !needsGroup && testsOnlyColumns(conjunct, slots):
			pushed = append(pushed, substituteSlots(conjunct, used))
		}
	}
	restricted := *q
	restricted.From, restricted.AfterHaving = tree.NewJoin(tree.InnerJoin, pushed, q.From), afterHaving
	return &restricted, applied
}

// testsOnlyColumns reports whether e reads slots only as the direct operands of comparisons, lists and tests for NULL. No value of
// them can then make it fail, and it has one result for all values that grouping takes for equal.
func testsOnlyColumns(e *tree.Expression, slots tree.SlotSet) bool {
	switch _, list := e.GetMembership(); {
	case e.Kind == tree.AndKind || e.Kind == tree.OrKind || e.Kind == tree.NotKind:
		return collect.All(e.Arguments, func(argument *tree.Expression) bool { return testsOnlyColumns(argument, slots) })
	case e.Kind == tree.IsNullKind || e.Kind == tree.IsNotNullKind:
		return e.Arguments[0].Kind == tree.SlotKind
	case list != nil:
		return e.Subquery == nil && e.Arguments[0].Kind == tree.SlotKind && !list.Inputs.Overlaps(slots)
	}
	found, isRestriction := tree.FindRestriction(e, slots)
	return e.Kind == tree.SlotKind || isRestriction && found.Operand.Kind == tree.SlotKind
}

// substituteSlots returns e with the values of assignments in place of their slots, which no subquery in e may read.
func substituteSlots(e *tree.Expression, assignments []tree.Assignment) *tree.Expression {
	index := slices.IndexFunc(assignments, func(a tree.Assignment) bool { return e.Inputs.Contains(a.Slot) })
	if index < 0 {
		return e
	} else if e.Kind == tree.SlotKind {
		return assignments[index].Value.WithType(e.ValueType)
	}
	substituted := *e
	substituted.Arguments = collect.Map(e.Arguments, func(argument *tree.Expression) *tree.Expression { return substituteSlots(argument, assignments) })
	return tree.NewExpression(substituted)
}

// canFilterBy reports whether a condition on the output value can run before the windows, DISTINCT and other outputs of q.
func canFilterBy(q *tree.Query, value *tree.Expression) bool {
	isComputedLate := func(slot int) bool {
		_, isDerived := q.Level.Derived[slot]
		return isDerived && !q.Level.GetAggregateSlots().Contains(slot)
	}
	return q.Limit == nil && q.Offset == nil && !value.IsVolatile() && !slices.ContainsFunc(value.Inputs, isComputedLate) &&
		!value.Inputs.Overlaps(tree.GetAssignedSlots(slices.Concat(q.GroupValues, q.WindowValues, q.SortValues, q.LockedValues))) &&
		(!q.IsDistinctOn || slices.ContainsFunc(q.DistinctKeys, value.IsEqual)) &&
		collect.All(q.Level.Windows, func(w *tree.Window) bool {
			return slices.ContainsFunc(tree.GetSortValues(w.Keys[:w.PartitionCount]), value.IsEqual)
		})
}

// copyHavingToWhere also tests the conditions of HAVING that need no aggregate before the grouping, as PostgreSQL does.
func copyHavingToWhere(q *tree.Query) {
	if q.Having == nil {
		return
	}
	available := q.From.Provides.Union(q.Level.OuterInputs)
	q.From.Conditions = append(q.From.Conditions, collect.Filter(tree.SplitConjuncts(q.Having), func(e *tree.Expression) bool {
		return !e.IsVolatile() && len(e.Inputs.Subtract(available)) == 0 && (!tree.ContainsSubplan(e) || q.From.IsOneTimeFilter(e))
	})...)
}
