package tree

import (
	"slices"

	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

// IsEqual reports whether e and other are the same computation.
func (e *Expression) IsEqual(other *Expression) bool {
	switch {
	case e == other:
		return true
	case e.Kind != other.Kind || e.Name != other.Name || e.Index != other.Index:
		return false
	case e.IsCall() && DeriveCollation(e.Arguments...).IsASCII() != DeriveCollation(other.Arguments...).IsASCII():
		return false
	case e.Kind == ConstantKind:
		return isSameType(e.ValueType, other.ValueType) && e.Value.IsNull() == other.Value.IsNull() &&
			e.ValueType.FormatText(e.Value, nil) == other.ValueType.FormatText(other.Value, nil)
	case (e.Kind == RowKind || e.Kind == CompositeKind) && !isSameType(e.ValueType, other.ValueType):
		return false
	case e.IsCall() || e.Kind == CastKind:
		return slices.EqualFunc(e.Arguments, other.Arguments, (*Expression).IsEqualArgument)
	}
	return slices.EqualFunc(e.Arguments, other.Arguments, (*Expression).IsEqual)
}

// IsEqualArgument is IsEqual for the arguments of calls. A cast that converts nothing keeps the value, but can select
// another overload.
func (e *Expression) IsEqualArgument(other *Expression) bool {
	return e.IsEqual(other) && isSameType(e.ValueType, other.ValueType)
}

// isSameType ignores modifiers, collations and domains, but not the names of fields.
func isSameType(left, right *types.Type) bool {
	return left == right || left.Is(right) && (left.Element == nil || isSameType(left.Element, right.Element)) &&
		slices.EqualFunc(left.Fields, right.Fields, func(a, b types.Field) bool { return a.Name == b.Name && isSameType(a.Type, b.Type) })
}

// Contains reports whether part equals e or one of its subexpressions.
func (e *Expression) Contains(part *Expression) bool {
	return e.IsEqual(part) || slices.ContainsFunc(e.Arguments, func(argument *Expression) bool { return argument.Contains(part) })
}

// IsVolatile reports whether two evaluations of c, with the same inputs, can differ.
func (c Call) IsVolatile() bool {
	return c.Function.Volatility == builtin.Volatile || slices.ContainsFunc(c.Arguments, (*Expression).IsVolatile)
}

func (c Call) HasEqualSyntax(other Call) bool {
	return c.Function.Name == other.Function.Name && slices.EqualFunc(c.Arguments, other.Arguments, (*Expression).IsEqualArgument)
}

func (k SortKey) IsEqual(other SortKey) bool {
	return k.IsDescending == other.IsDescending && k.NullsFirst == other.NullsFirst && k.Value.IsEqual(other.Value)
}
