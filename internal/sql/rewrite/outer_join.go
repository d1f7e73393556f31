package rewrite

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/tree"
)

// reduceOuterJoins turns each outer join in from whose rows of NULLs a condition above it rejects into an inner join, or a full
// join into a left join. With side effects, the kind of a join decides the number of calls. Then it reduces only full joins, and only
// by the ON clauses of enclosing left joins, so that those precede the calls.
func reduceOuterJoins(from *tree.FromNode) {
	isOuter := func(node *tree.FromNode) bool { return node.Kind == tree.LeftJoin || node.Kind == tree.FullJoin }
	if from.ContainsNode(isOuter) {
		reduceJoin(from, nil, from.ContainsSideEffects())
	}
}

// reduceJoin takes the slots that must not be NULL in a row of node.
func reduceJoin(node *tree.FromNode, required tree.SlotSet, hasSideEffects bool) {
	isRequired := func(side int) bool { return required.Overlaps(node.Children[side].Provides) }
	// In an inner join, a volatile condition would run for each row of the enclosing joins too.
	if !slices.ContainsFunc(node.Conditions, (*tree.Expression).IsVolatile) {
		if node.Kind == tree.FullJoin && (isRequired(0) || isRequired(1)) {
			if node.Kind = tree.LeftJoin; !isRequired(0) {
				slices.Reverse(node.Children)
			}
		}
		if node.Kind == tree.LeftJoin && isRequired(1) && !hasSideEffects {
			node.Kind = tree.InnerJoin
		}
	}
	own := tree.SlotSet(nil).Union(collect.Map(node.Conditions, getRequiredSlots)...)
	for side, child := range node.Children {
		if node.Kind == tree.InnerJoin && !hasSideEffects || node.Kind == tree.LeftJoin && side == 1 {
			reduceJoin(child, required.Union(own), hasSideEffects)
		} else {
			reduceJoin(child, required, hasSideEffects)
		}
	}
}

// getRequiredSlots returns slots of which none is NULL if condition is true.
func getRequiredSlots(condition *tree.Expression) tree.SlotSet {
	switch {
	case condition.Kind == tree.AndKind:
		return tree.SlotSet(nil).Union(collect.Map(condition.Arguments, getRequiredSlots)...)
	case condition.Kind == tree.OrKind:
		common := condition.Inputs
		for _, arm := range condition.Arguments {
			common = common.Intersect(getRequiredSlots(arm))
		}
		return common
	case condition.Kind == tree.IsNotNullKind || condition.IsMembership():
		return getStrictSlots(condition.Arguments[0])
	}
	return getStrictSlots(condition)
}

// getStrictSlots returns slots of which each makes e NULL if it is NULL.
func getStrictSlots(e *tree.Expression) tree.SlotSet {
	switch {
	case e.Kind == tree.SlotKind:
		return e.Inputs
	case e.Kind == tree.ComparisonKind || e.Kind == tree.NotKind || e.Kind == tree.CastKind || e.Kind == tree.CallKind && e.Function.Strict:
		return tree.SlotSet(nil).Union(collect.Map(e.Arguments, getStrictSlots)...)
	}
	return nil
}

// AddStrictConditions returns on, the ON clause of a left join with right. If right has side effects, the result also has those
// conditions of where that read only right and readable, and reject its row of NULLs, so that they can precede those effects.
func AddStrictConditions(on, where []*tree.Expression, right *tree.FromNode, readable tree.SlotSet) []*tree.Expression {
	if !right.ContainsSideEffects() {
		return on
	}
	return slices.Concat(on, collect.Filter(where, func(e *tree.Expression) bool {
		return !e.IsVolatile() && getRequiredSlots(e).Overlaps(right.Provides) && len(e.Inputs.Subtract(right.Provides).Subtract(readable)) == 0
	}))
}
