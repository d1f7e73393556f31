package tree

import (
	"slices"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// maxExpandedElements bounds the constant lists that a proof treats as an OR of equalities.
const maxExpandedElements = 100

// Implies reports whether conjuncts evidently imply every conjunct of predicate.
func Implies(limits *Budget, conjuncts, predicate []*Expression) bool {
	return len(predicate) == 0 ||
		proveImplication(limits, normalizeCondition(NewJunction(AndKind, conjuncts), false), normalizeCondition(NewJunction(AndKind, predicate), false))
}

// normalizeCondition returns a condition that is true exactly if e is true, or with isNegated if e is false. It moves NOT
// inward, expands constant lists, and turns a boolean operand into a comparison with a constant.
func normalizeCondition(e *Expression, isNegated bool) *Expression {
	switch {
	case e.Kind == NotKind:
		return normalizeCondition(e.Arguments[0], !isNegated)
	case e.Kind == AndKind || e.Kind == OrKind:
		kind := OrKind
		if (e.Kind == AndKind) != isNegated {
			kind = AndKind
		}
		return NewJunction(kind, collect.Map(e.Arguments, func(argument *Expression) *Expression { return normalizeCondition(argument, isNegated) }))
	case e.Kind == ComparisonKind:
		return normalizeComparison(e, isNegated)
	case (e.Kind == IsNullKind || e.Kind == IsNotNullKind) && e.Arguments[0].ValueType.Kind != types.KindRecord:
		return NewNullTest(e.Arguments[0], (e.Kind == IsNullKind) != isNegated)
	case e.IsMembership() && len(e.Arguments) == 2 && e.Arguments[1].Kind == ConstantKind:
		if operand, list := e.Arguments[0], e.Arguments[1]; !list.Value.IsNull() && len(list.Value.Elements()) <= maxExpandedElements {
			return normalizeCondition(NewJunction(OrKind, collect.Map(list.Value.Elements(), func(element types.Value) *Expression {
				return NewComparison(builtin.Equal, operand, NewConstant(element, list.ValueType.Element))
			})), isNegated)
		}
	}
	return NewComparison(builtin.Equal, e, NewConstant(types.NewBool(!isNegated), types.Bool))
}

func normalizeComparison(e *Expression, isNegated bool) *Expression {
	accepted, left, right := e.Accepted, e.Arguments[0], e.Arguments[1]
	if isNegated {
		accepted ^= builtin.Less | builtin.Equal | builtin.Greater
	}
	if left.Kind == ConstantKind {
		accepted, left, right = CommuteOrdering(accepted), right, left
	}
	if right.Kind == ConstantKind && right.Value.Kind() == types.KindBool && accepted == CommuteOrdering(accepted) {
		return normalizeCondition(left, right.Value.Bool() != (accepted == builtin.Equal))
	}
	return NewComparison(accepted, left, right)
}

// proveImplication reports whether required is true whenever known is. Both are results of normalizeCondition.
func proveImplication(limits *Budget, known, required *Expression) bool {
	limits.AddWork(1)
	isImplied := func(e *Expression) bool { return proveImplication(limits, known, e) }
	isSufficient := func(e *Expression) bool { return proveImplication(limits, e, required) }
	switch {
	case required.Kind == AndKind:
		return collect.All(required.Arguments, isImplied)
	case known.Kind == OrKind:
		return collect.All(known.Arguments, isSufficient)
	case required.Kind == OrKind && slices.ContainsFunc(required.Arguments, isImplied):
		return true
	case known.Kind == AndKind:
		return slices.ContainsFunc(known.Arguments, isSufficient)
	case required.Kind == IsNotNullKind && known.Kind == ComparisonKind:
		return slices.ContainsFunc(known.Arguments, required.Arguments[0].IsEqual)
	}
	return known.IsEqual(required) || impliesComparison(known, required)
}

// impliesComparison reports whether two comparisons of one operand with constants are such that known
// implies required, as x >= 5 implies x > 0.
func impliesComparison(known, required *Expression) bool {
	premise, hasPremise := FindRestriction(known, required.Inputs)
	conclusion, hasConclusion := FindRestriction(required, required.Inputs)
	if !hasPremise || !hasConclusion || !premise.Operand.IsEqual(conclusion.Operand) ||
		premise.Value.Kind != ConstantKind || conclusion.Value.Kind != ConstantKind || premise.Value.IsNullConstant() || conclusion.Value.IsNullConstant() {
		return false
	}
	// possible holds the results of comparing the operand with the constant of required.
	possible := premise.Accepted
	if order := types.Compare(premise.Value.Value, conclusion.Value.Value); order != 0 {
		side := builtin.Less << (1 + order)
		if possible&CommuteOrdering(side) != 0 {
			return false
		}
		possible = side
	}
	return possible&^conclusion.Accepted == 0
}

// InferArbiters returns the candidates that have keys and whose predicate conjuncts imply. It fails if there is none.
func InferArbiters(limits *Budget, keys, conjuncts []*Expression, candidates []ArbiterCandidate) (arbiters []*catalog.Index) {
	for _, candidate := range candidates {
		if containsAll(keys, candidate.Keys) && containsAll(candidate.Keys, keys) && Implies(limits, conjuncts, candidate.Predicate) {
			arbiters = collect.AppendMissing(arbiters, candidate.Index)
		}
	}
	if arbiters == nil {
		panic(failure.New(sqlerr.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification"))
	}
	return arbiters
}

func containsAll(set, members []*Expression) bool {
	return !slices.ContainsFunc(members, func(member *Expression) bool { return !slices.ContainsFunc(set, member.IsEqual) })
}
