package query

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// maxExpandedElements bounds the constant lists that a proof treats as an OR of equalities.
const maxExpandedElements = 100

// implies reports whether conjuncts evidently imply every conjunct of predicate.
func (c *compiler) implies(conjuncts, predicate []*expression) bool {
	return len(predicate) == 0 ||
		c.proveImplication(normalizeCondition(newJunction(andKind, conjuncts), false), normalizeCondition(newJunction(andKind, predicate), false))
}

// normalizeCondition returns a condition that is true exactly if e is true, or with isNegated if e is false. It moves NOT
// inward, expands constant lists, and turns a boolean operand into a comparison with a constant.
func normalizeCondition(e *expression, isNegated bool) *expression {
	switch {
	case e.kind == notKind:
		return normalizeCondition(e.arguments[0], !isNegated)
	case e.kind == andKind || e.kind == orKind:
		kind := orKind
		if (e.kind == andKind) != isNegated {
			kind = andKind
		}
		return newJunction(kind, mapItems(e.arguments, func(argument *expression) *expression { return normalizeCondition(argument, isNegated) }))
	case e.kind == comparisonKind:
		return normalizeComparison(e, isNegated)
	case (e.kind == isNullKind || e.kind == isNotNullKind) && e.arguments[0].valueType.Kind != types.KindRecord:
		return newNullTest(e.arguments[0], (e.kind == isNullKind) != isNegated)
	case e.membership != nil && len(e.arguments) == 2 && e.arguments[1].kind == constantKind:
		if operand, list := e.arguments[0], e.arguments[1]; !list.value.IsNull() && len(list.value.Elements()) <= maxExpandedElements {
			return normalizeCondition(newJunction(orKind, mapItems(list.value.Elements(), func(element types.Value) *expression {
				return newComparison(builtin.Equal, operand, newConstant(element, list.valueType.Element))
			})), isNegated)
		}
	}
	return newComparison(builtin.Equal, e, newConstant(types.NewBool(!isNegated), types.Bool))
}

func normalizeComparison(e *expression, isNegated bool) *expression {
	accepted, left, right := e.accepted, e.arguments[0], e.arguments[1]
	if isNegated {
		accepted ^= builtin.Less | builtin.Equal | builtin.Greater
	}
	if left.kind == constantKind {
		accepted, left, right = commuteOrdering(accepted), right, left
	}
	if right.kind == constantKind && right.value.Kind() == types.KindBool && accepted == commuteOrdering(accepted) {
		return normalizeCondition(left, right.value.Bool() != (accepted == builtin.Equal))
	}
	return newComparison(accepted, left, right)
}

// proveImplication reports whether required is true whenever known is. Both are results of normalizeCondition.
func (c *compiler) proveImplication(known, required *expression) bool {
	c.addWork(1)
	isImplied := func(e *expression) bool { return c.proveImplication(known, e) }
	isSufficient := func(e *expression) bool { return c.proveImplication(e, required) }
	switch {
	case required.kind == andKind:
		return allItems(required.arguments, isImplied)
	case known.kind == orKind:
		return allItems(known.arguments, isSufficient)
	case required.kind == orKind && slices.ContainsFunc(required.arguments, isImplied):
		return true
	case known.kind == andKind:
		return slices.ContainsFunc(known.arguments, isSufficient)
	case required.kind == isNotNullKind && known.kind == comparisonKind:
		return slices.ContainsFunc(known.arguments, required.arguments[0].isEqual)
	}
	return known.isEqual(required) || impliesComparison(known, required)
}

// impliesComparison reports whether two comparisons of one operand with constants are such that known
// implies required, as x >= 5 implies x > 0.
func impliesComparison(known, required *expression) bool {
	premise, hasPremise := findRestriction(known, required.inputs)
	conclusion, hasConclusion := findRestriction(required, required.inputs)
	if !hasPremise || !hasConclusion || !premise.operand.isEqual(conclusion.operand) ||
		premise.value.kind != constantKind || conclusion.value.kind != constantKind || premise.value.isNullConstant() || conclusion.value.isNullConstant() {
		return false
	}
	// possible holds the results of comparing the operand with the constant of required.
	possible := premise.accepted
	if order := types.Compare(premise.value.value, conclusion.value.value); order != 0 {
		side := builtin.Less << (1 + order)
		if possible&commuteOrdering(side) != 0 {
			return false
		}
		possible = side
	}
	return possible&^conclusion.accepted == 0
}
