package types

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
)

// Compare orders two values of one kind as ORDER BY does: NULL equals NULL and sorts last.
// The result is -1, 0 or 1.
func Compare(a, b Value) int {
	if a.kind == KindInt && b.kind == KindInt {
		return cmp.Compare(a.number, b.number)
	}
	return compareKinds(a, b)
}

func compareKinds(a, b Value) int {
	if a.kind != b.kind {
		// The subtraction wraps KindNull to the highest value.
		return cmp.Compare(a.kind-1, b.kind-1)
	}
	switch a.kind {
	case KindText:
		return strings.Compare(a.Text(), b.Text())
	case KindCaselessText:
		return strings.Compare(strings.ToLower(a.Text()), strings.ToLower(b.Text()))
	case KindPaddedText:
		return strings.Compare(TrimPadding(a.Text()), TrimPadding(b.Text()))
	case KindFloat:
		return cmp.Compare(getFloatOrder(a.Float()), getFloatOrder(b.Float()))
	case KindNumeric:
		return compareNumerics(a, b)
	case KindInterval:
		aDays, aMicroseconds := a.Interval().getSpan()
		bDays, bMicroseconds := b.Interval().getSpan()
		return cmp.Or(cmp.Compare(aDays, bDays), cmp.Compare(aMicroseconds, bMicroseconds))
	case KindJSONB:
		return bytes.Compare(AppendKey(nil, a, false), AppendKey(nil, b, false))
	case KindRecord:
		return slices.CompareFunc(a.Elements(), b.Elements(), Compare)
	case KindArray:
		order := slices.CompareFunc(a.Elements(), b.Elements(), Compare)
		if order != 0 || a.Array().dimensions == nil && b.Array().dimensions == nil {
			return order
		}
		return slices.Compare(a.Array().getShapeOrder(), b.Array().getShapeOrder())
	}
	return cmp.Compare(a.number, b.number)
}

// TrimPadding removes the trailing spaces of a character(n) value.
func TrimPadding(text string) string { return strings.TrimRight(text, " ") }

// getFloatOrder maps floats to integers in SQL order: -0 equals 0, and NaN is the highest value.
func getFloatOrder(value float64) int64 {
	if math.IsNaN(value) {
		return math.MaxInt64
	}
	magnitude := int64(math.Float64bits(math.Abs(value)))
	if value < 0 {
		return -magnitude
	}
	return magnitude
}

// getShapeOrder returns what orders arrays with equal elements: dimension count, lengths, lower bounds.
func (a *Array) getShapeOrder() []int {
	dimensions := a.GetDimensions()
	order := make([]int, 1+2*len(dimensions))
	order[0] = len(dimensions)
	for index, dimension := range dimensions {
		order[1+index], order[1+len(dimensions)+index] = dimension.Length, dimension.LowerBound
	}
	return order
}

// IsOrdered reports whether t has equality and order, and so can be a key. json has neither.
func (t *Type) IsOrdered() bool {
	if t.Element != nil {
		return t.Element.IsOrdered()
	}
	return !t.Is(JSON) && !t.Is(Void) && !t.Is(TransactionID) &&
		!slices.ContainsFunc(t.Fields, func(field Field) bool { return !field.Type.IsOrdered() })
}
