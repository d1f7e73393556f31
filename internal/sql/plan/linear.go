package plan

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// LinearOperation is the operation of a Linear.
type LinearOperation uint8

// The operations. Each comment names the fields that it uses.
const (
	// LinearValue has Value, which the coordinator evaluates.
	LinearValue LinearOperation = iota
	// LinearColumn has Column, which only the owner of the row reads.
	LinearColumn
	// LinearCast and LinearNegation have Left.
	LinearCast
	LinearNegation
	// The others have Left and Right. Right is a LinearValue, except in a sum or a difference.
	LinearSum
	LinearDifference
	LinearProduct
	// LinearGreatest and LinearLeast are linear while their result is Left.
	LinearGreatest
	LinearLeast
)

// Linear is an expression that is linear in columns of one row while none of them is NULL. It keeps the structure of the
// expression, because each intermediate result can overflow its Type.
type Linear struct {
	Operation   LinearOperation
	Type        *types.Type
	Value       *tree.Expression
	Column      *catalog.Column
	Left, Right *Linear
}

// LinearComparison compares Difference with zero.
type LinearComparison struct {
	Difference *Linear
	Accepted   builtin.Ordering
	// Unit is the type of the column with the most fraction digits.
	Unit *types.Type
}

// maxLinearNodes bounds the size of a Linear, and so the constraints of a call.
const maxLinearNodes = 32

// listNodes accepts a nil l.
func (l *Linear) listNodes() []*Linear {
	if l == nil {
		return nil
	}
	return slices.Concat([]*Linear{l}, l.Left.listNodes(), l.Right.listNodes())
}

// getInputs returns the slots that the coordinator reads.
func (l *Linear) getInputs() (inputs tree.SlotSet) {
	for _, node := range l.listNodes() {
		inputs = inputs.Union(tree.GetInputs(node.Value))
	}
	return inputs
}

// linearizer converts expressions over source.
type linearizer struct {
	source *tree.TableSource
	// counters holds the slots that must become a LinearColumn, and variables those that may.
	counters, variables tree.SlotSet
	nodeCount           int
}

func isExactNumber(e *tree.Expression) bool {
	return (e.ValueType.IsInteger() || e.ValueType.Kind == types.KindNumeric) && !e.ValueType.HasDomain()
}

// linearize returns nil unless e is linear in z.counters.
func (z *linearizer) linearize(e *tree.Expression) *Linear {
	z.nodeCount = 0
	return z.convertNode(e)
}

func (z *linearizer) convertNode(e *tree.Expression) *Linear {
	if z.nodeCount++; z.nodeCount > maxLinearNodes || !isExactNumber(e) || e.IsVolatile() {
		return nil
	}
	if e.Inputs.Overlaps(z.variables) {
		if converted := z.convertOperation(e); converted != nil || e.Inputs.Overlaps(z.counters) {
			return converted
		}
	}
	return &Linear{Operation: LinearValue, Value: e}
}

var linearOperators = map[string]LinearOperation{"+": LinearSum, "-": LinearDifference, "*": LinearProduct}

func (z *linearizer) convertOperation(e *tree.Expression) *Linear {
	if column := z.source.GetColumn(e); column != nil {
		return &Linear{Operation: LinearColumn, Column: column}
	}
	operation, arguments, resultType := LinearValue, e.Arguments, e.ValueType
	if e.Function != nil {
		resultType = e.Function.Result // A widening cast changes only e.ValueType.
	}
	switch isOperator := e.Kind == tree.CallKind && e.Function.Definition == nil; {
	case e.Kind == tree.CoalesceKind:
		return z.convertNode(arguments[0])
	case e.Kind == tree.CastKind && !mayRound(arguments[0].ValueType, resultType):
		operation = LinearCast
	case isOperator && e.Name == "-" && len(arguments) == 1:
		operation = LinearNegation
	case len(arguments) != 2:
	case isOperator:
		operation = linearOperators[e.Name]
	case e.Kind == tree.GreatestKind:
		operation = LinearGreatest
	case e.Kind == tree.LeastKind:
		operation = LinearLeast
	}
	if operation == LinearValue {
		return nil
	}
	l := &Linear{Operation: operation, Type: resultType}
	if operation >= LinearProduct {
		operand, value := arguments[0], arguments[1]
		if value.Inputs.Overlaps(z.counters) {
			operand, value = value, operand
		}
		if !operand.Inputs.Overlaps(z.counters) || value.Inputs.Overlaps(z.counters) || !isExactNumber(value) {
			return nil
		}
		l.Left, l.Right = z.convertNode(operand), &Linear{Operation: LinearValue, Value: value}
	} else if l.Left = z.convertNode(arguments[0]); len(arguments) == 2 {
		l.Right = z.convertNode(arguments[1])
	}
	if l.Left == nil || len(arguments) == 2 && l.Right == nil {
		return nil
	}
	return l
}

func mayRound(source, target *types.Type) bool {
	if target.IsInteger() {
		return !source.IsInteger()
	}
	return target.Modifier != types.NoModifier
}

// addComparisons appends conjuncts to comparisons, and reports whether all are linear.
func (z *linearizer) addComparisons(comparisons *[]LinearComparison, conjuncts []*tree.Expression) bool {
	added, isLinear := z.linearizeCondition(tree.NewJunction(tree.AndKind, conjuncts), false)
	*comparisons = append(*comparisons, added...)
	return isLinear
}

// linearizeCondition returns comparisons whose conjunction equals e, or its negation if isNegated, while no column in them
// and no counter is NULL.
func (z *linearizer) linearizeCondition(e *tree.Expression, isNegated bool) (comparisons []LinearComparison, isLinear bool) {
	conjunction, disjunction, nullTest, notNullTest := tree.AndKind, tree.OrKind, tree.IsNullKind, tree.IsNotNullKind
	if isNegated {
		conjunction, disjunction, nullTest, notNullTest = disjunction, conjunction, notNullTest, nullTest
	}
	switch e.Kind {
	case tree.NotKind:
		return z.linearizeCondition(e.Arguments[0], !isNegated)
	case tree.ComparisonKind:
		return z.linearizeComparison(e, isNegated)
	case notNullTest:
		return nil, z.source.GetColumn(e.Arguments[0]) != nil && e.Inputs.Overlaps(z.counters)
	case conjunction:
		for _, argument := range e.Arguments {
			added, isLinear := z.linearizeCondition(argument, isNegated)
			if !isLinear {
				return nil, false
			}
			comparisons = append(comparisons, added...)
		}
		return comparisons, true
	case disjunction: // as in capacity IS NULL OR sold < capacity
		index := slices.IndexFunc(e.Arguments, func(argument *tree.Expression) bool { return argument.Kind == nullTest })
		if index < 0 || len(e.Arguments) != 2 || e.Arguments[1-index].Kind != tree.ComparisonKind {
			return nil, false
		}
		column := z.source.GetColumn(e.Arguments[index].Arguments[0])
		comparisons, isLinear = z.linearizeComparison(e.Arguments[1-index], isNegated)
		return comparisons, isLinear && column != nil &&
			slices.ContainsFunc(comparisons[0].Difference.listNodes(), func(node *Linear) bool { return node.Column == column })
	default:
		return nil, false
	}
}

func (z *linearizer) linearizeComparison(e *tree.Expression, isNegated bool) (_ []LinearComparison, isLinear bool) {
	left, right := z.linearize(e.Arguments[0]), z.linearize(e.Arguments[1])
	c := LinearComparison{Difference: &Linear{Operation: LinearDifference, Type: types.Numeric, Left: left, Right: right}, Accepted: e.Accepted, Unit: types.Int8}
	if isNegated {
		c.Accepted ^= builtin.Less | builtin.Equal | builtin.Greater
	}
	for _, node := range c.Difference.listNodes() {
		if node.Column != nil && node.Column.Type.GetUnitsPerOne() > c.Unit.GetUnitsPerOne() {
			c.Unit = node.Column.Type
		}
	}
	return []LinearComparison{c}, left != nil && right != nil && c.Accepted != builtin.Less|builtin.Greater
}
