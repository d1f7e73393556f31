package tree

import (
	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
)

// SplitJunction returns the operands of nested ANDs or ORs. e may be nil.
func SplitJunction(kind ExpressionKind, e *Expression) []*Expression {
	if e == nil {
		return nil
	}
	if e.Kind != kind {
		return []*Expression{e}
	}
	var operands []*Expression
	for _, argument := range e.Arguments {
		operands = append(operands, SplitJunction(kind, argument)...)
	}
	return operands
}

func SplitConjuncts(e *Expression) []*Expression { return SplitJunction(AndKind, e) }

func SplitByInputs(conjuncts []*Expression, slots SlotSet) (reading, others []*Expression) {
	return collect.Partition(conjuncts, func(e *Expression) bool { return e.Inputs.Overlaps(slots) })
}

var ComparisonNames = [...]string{
	builtin.Less: "<", builtin.Equal: "=", builtin.Greater: ">",
	builtin.Less | builtin.Equal: "<=", builtin.Greater | builtin.Equal: ">=", builtin.Less | builtin.Greater: "<>",
}

// CommuteOrdering returns the ordering of a comparison whose operands are swapped.
func CommuteOrdering(accepted builtin.Ordering) builtin.Ordering {
	return accepted&builtin.Equal | accepted&builtin.Less<<2 | accepted&builtin.Greater>>2
}

// Comparator applies a boolean operator to two tuples of values.
type Comparator struct {
	// Accepted is the meaning of the operator's name, or 0 if it is not one of the six comparisons.
	Accepted  builtin.Ordering
	Operators []*builtin.Function
	// Equalities holds = for each field if the operator orders tuples of several fields.
	Equalities []*builtin.Function
	// IsBytewise is set if every operator follows from types.Compare.
	IsBytewise bool
	Volatility builtin.Volatility
}

func (r *Comparator) isHashable() bool { return r.IsBytewise && r.Accepted == builtin.Equal }

// Restriction is a conjunct of the form operand <comparison> value, where only operand reads the table.
type Restriction struct {
	Conjunct, Operand, Value *Expression
	Accepted                 builtin.Ordering
}

// FindRestriction returns conjunct as a restriction of the given slots, if it is one.
func FindRestriction(conjunct *Expression, slots SlotSet) (_ Restriction, found bool) {
	if conjunct.Kind != ComparisonKind || conjunct.IsVolatile() {
		return Restriction{}, false
	}
	result := Restriction{conjunct, conjunct.Arguments[0], conjunct.Arguments[1], conjunct.Accepted}
	if result.Value.Inputs.Overlaps(slots) {
		result = Restriction{conjunct, result.Value, result.Operand, CommuteOrdering(result.Accepted)}
	}
	return result, result.Operand.Inputs.Overlaps(slots) && !result.Value.Inputs.Overlaps(slots)
}

func ListRestrictions(conjuncts []*Expression, slots SlotSet) (restrictions []Restriction) {
	for _, conjunct := range conjuncts {
		r, found := FindRestriction(conjunct, slots)
		switch {
		case found:
			restrictions = append(restrictions, r)
		case conjunct.Kind == SlotKind && conjunct.Inputs.Overlaps(slots):
			restrictions = append(restrictions, Restriction{conjunct, conjunct, TrueConstant, builtin.Equal})
		case conjunct.Kind == NotKind && conjunct.Arguments[0].Kind == SlotKind && conjunct.Inputs.Overlaps(slots):
			restrictions = append(restrictions, Restriction{conjunct, conjunct.Arguments[0], falseConstant, builtin.Equal})
		}
	}
	return restrictions
}

// SplitCorrelation returns the equalities between an expression over own and one over other slots, the conjuncts that read
// only own, and the rest.
func SplitCorrelation(conjuncts []*Expression, own SlotSet) (equalities []Restriction, local, others []*Expression) {
	for _, conjunct := range conjuncts {
		r, isRestriction := FindRestriction(conjunct, own)
		switch {
		case len(conjunct.Inputs.Subtract(own)) == 0 && !conjunct.IsVolatile():
			local = append(local, conjunct)
		case isRestriction && r.Accepted == builtin.Equal && len(r.Operand.Inputs.Subtract(own)) == 0:
			equalities = append(equalities, r)
		default:
			others = append(others, conjunct)
		}
	}
	return equalities, local, others
}
