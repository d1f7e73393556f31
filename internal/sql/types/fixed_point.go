package types

import (
	"math"

	"spate/internal/kv/row"
)

// The values of an integer type or of numeric(p, s) are multiples of a unit, 1 or 10^-s. A row stores such a value as its number
// of units, to which the storage layers can add without the schema.

// powersOfTen holds the powers that fit in an int64.
var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18}

// IsFixedPoint reports whether t is an integer type, or a numeric with a scale from 0 to 18.
func (t *Type) IsFixedPoint() bool {
	if t.Kind != KindNumeric {
		return t.IsInteger()
	}
	scale := t.getUnitScale()
	return t.Modifier != NoModifier && scale >= 0 && scale < len(powersOfTen)
}

func (t *Type) getUnitScale() (scale int) {
	if t.Kind == KindNumeric {
		_, scale = t.GetNumericPrecision()
	}
	return scale
}

// GetUnitsPerOne returns the number of units of a fixed-point type in the value 1.
func (t *Type) GetUnitsPerOne() int64 { return powersOfTen[t.getUnitScale()] }

// GetUnitRange returns the least and the greatest number of units of a fixed-point type, as far as an int64 holds them.
func (t *Type) GetUnitRange() (minimum, maximum int64) {
	if t.Kind != KindNumeric {
		return t.GetIntegerRange()
	}
	if precision, _ := t.GetNumericPrecision(); precision < len(powersOfTen) {
		return 1 - powersOfTen[precision], powersOfTen[precision] - 1
	}
	return -math.MaxInt64, math.MaxInt64
}

// CountUnits returns an integer or a numeric in the units of the fixed-point type t. isExact is false for any other
// value, and if the result has a fraction or exceeds an int64.
func (t *Type) CountUnits(value Value) (unitCount int64, isExact bool) {
	if value.kind != KindInt && value.kind != KindNumeric || value.pointer != nil {
		return 0, false
	}
	switch shift := t.getUnitScale() - int(value.extra); {
	case shift == 0:
		return value.number, true
	case max(shift, -shift) >= len(powersOfTen):
		return 0, false
	case shift < 0:
		return value.number / powersOfTen[-shift], value.number%powersOfTen[-shift] == 0
	default:
		limit := math.MaxInt64 / powersOfTen[shift]
		return value.number * powersOfTen[shift], value.number >= -limit && value.number <= limit
	}
}

// AppendRowField is AppendField for a row of a primary index, where a numeric of fixed scale is an integer field.
func (t *Type) AppendRowField(buffer []byte, column row.ColumnID, value Value) []byte {
	if value.kind == KindNumeric && value.pointer == nil && t.IsFixedPoint() && int(value.extra) == t.getUnitScale() {
		return row.AppendInteger(buffer, column, value.number)
	}
	return t.AppendField(buffer, column, value)
}
