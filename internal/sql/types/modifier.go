package types

import (
	"fmt"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
)

const (
	// modifierOffset is added to the modifiers of strings and numerics, as in PostgreSQL.
	modifierOffset      = 4
	maxStringModifier   = 10485760
	maxNumericPrecision = 1000
	maxTimePrecision    = 6
)

// WithModifierArguments returns t with the modifier written in SQL, as in numeric(10,2) or varchar(20).
// For interval, the arguments are the grammar's field mask and an optional precision.
func (t *Type) WithModifierArguments(arguments []int32) (*Type, error) {
	if len(arguments) == 0 {
		return t, nil
	}
	base := t
	if t.Element != nil {
		base = t.Element
	}
	modifier, maxCount := arguments[0], 1
	var err error
	switch base.OID {
	case Varchar.OID, Bpchar.OID:
		if modifier < 1 || modifier > maxStringModifier {
			err = newModifierError("length for type %s must be between 1 and %d", base.GetSQLName(), maxStringModifier)
		}
		modifier += modifierOffset
	case Bit.OID, VarBit.OID:
		if modifier < 1 || modifier > maxBitModifier {
			err = newModifierError("length for type %s must be between 1 and %d", base.Name, maxBitModifier)
		}
	case Numeric.OID:
		var scale int32
		if maxCount = 2; len(arguments) > 1 {
			scale = arguments[1]
		}
		if modifier < 1 || modifier > maxNumericPrecision {
			err = newModifierError("NUMERIC precision %d must be between 1 and %d", modifier, maxNumericPrecision)
		} else if scale < -maxNumericPrecision || scale > maxNumericPrecision {
			err = newModifierError("NUMERIC scale %d must be between -%d and %[2]d", scale, maxNumericPrecision)
		}
		modifier = (modifier<<16 | scale&0x7ff) + modifierOffset
	case Time.OID, Timestamp.OID, TimestampTZ.OID:
		if modifier < 0 {
			err = newModifierError("precision of type %s must not be negative", base.GetSQLName())
		}
		modifier = min(modifier, maxTimePrecision)
	case Interval.OID:
		precision := int32(intervalFullPrecision)
		if maxCount = 2; len(arguments) > 1 {
			precision = min(arguments[1], maxTimePrecision)
		}
		if _, ok := intervalRangeNames[modifier]; !ok || precision < 0 {
			err = newModifierError("invalid INTERVAL type modifier")
		}
		if modifier = modifier<<16 | precision; modifier == intervalFullRange<<16|intervalFullPrecision {
			modifier = NoModifier
		}
	default:
		return nil, sqlerr.New(sqlerr.SyntaxError, `type modifier is not allowed for type "%s"`, base.Name)
	}
	if len(arguments) > maxCount {
		err = newModifierError("invalid type modifier")
	}
	if err != nil {
		return nil, err
	}
	return t.WithModifier(modifier), nil
}

func newModifierError(format string, arguments ...any) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, format, arguments...)
}

// GetNumericPrecision decodes the modifier of a numeric type that has one.
func (t *Type) GetNumericPrecision() (precision, scale int) {
	packed := int(t.Modifier - modifierOffset)
	return packed >> 16, packed&0x7ff ^ 0x400 - 0x400
}

func (t *Type) formatModifier() string {
	switch t.OID {
	case Varchar.OID, Bpchar.OID:
		return fmt.Sprintf("(%d)", t.Modifier-modifierOffset)
	case Numeric.OID:
		precision, scale := t.GetNumericPrecision()
		return fmt.Sprintf("(%d,%d)", precision, scale)
	case Interval.OID:
		fields, precision := t.getIntervalRange()
		if precision == intervalFullPrecision {
			return intervalRangeNames[fields]
		}
		return fmt.Sprintf("%s(%d)", intervalRangeNames[fields], precision)
	}
	return fmt.Sprintf("(%d)", t.Modifier)
}

// ApplyModifier rounds, pads or truncates value to the modifier of t. isExplicit selects the rule of
// CAST, which truncates strings, instead of that of assignment, which refuses them.
func (t *Type) ApplyModifier(value Value, isExplicit bool) (Value, error) {
	if t.Modifier < 0 || value.IsNull() {
		return value, nil
	}
	switch t.OID {
	case Varchar.OID, Bpchar.OID:
		return t.applyLength(value.Text(), isExplicit)
	case Bit.OID, VarBit.OID:
		return t.applyBitLength(value.Text(), isExplicit)
	case Numeric.OID:
		return t.applyNumericPrecision(value)
	case Time.OID, Timestamp.OID, TimestampTZ.OID:
		if !IsInfiniteTimestamp(value.number) {
			value.number = roundMicroseconds(value.number, t.Modifier)
		}
	case Interval.OID:
		return t.applyIntervalRange(value.Interval())
	}
	if value.kind == KindArray {
		return value.Array().MapElements(func(element Value) (Value, error) { return t.Element.ApplyModifier(element, isExplicit) })
	}
	return value, nil
}

func (t *Type) applyLength(text string, isExplicit bool) (Value, error) {
	limit := int(t.Modifier - modifierOffset)
	if t.Kind == KindText && len(text) <= limit || len(text) == limit && utf8.RuneCountInString(text) == limit {
		return newString(t.Kind, text), nil
	}
	prefix, excess := SplitAtCharacter(text, limit)
	if !isExplicit && TrimPadding(excess) != "" {
		return Null, sqlerr.New(sqlerr.StringDataRightTruncation, "value too long for type %s", t)
	}
	if t.Kind == KindPaddedText {
		padded, err := padText(prefix, " ", limit-utf8.RuneCountInString(prefix))
		return newString(t.Kind, padded), err
	}
	return newString(t.Kind, prefix), nil
}

// SplitAtCharacter splits text after its first count characters.
func SplitAtCharacter(text string, count int) (prefix, suffix string) {
	for offset := range text {
		if count--; count < 0 {
			return text[:offset], text[offset:]
		}
	}
	return text, ""
}

func (t *Type) applyNumericPrecision(value Value) (Value, error) {
	precision, scale := t.GetNumericPrecision()
	if unitCount, isExact := t.CountUnits(value); isExact && t.IsFixedPoint() {
		if minimum, maximum := t.GetUnitRange(); unitCount >= minimum && unitCount <= maximum {
			return NewSmallNumeric(unitCount, scale), nil
		}
	}
	decimal := value.Numeric()
	if decimal.Form == apd.NaN {
		return value, nil
	}
	if decimal.Form == apd.Finite {
		if decimal = Rescale(decimal, scale, apd.RoundHalfUp); decimal.NumDigits() <= int64(precision) {
			return NewNumeric(decimal)
		}
	}
	return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, "numeric field overflow").
		WithDetail("A field with precision %d, scale %d must round to an absolute value less than 10^%d.", precision, scale, precision-scale)
}

// roundMicroseconds rounds to precision fraction digits of a second, half away from zero.
func roundMicroseconds(microseconds int64, precision int32) int64 {
	unit := int64(MicrosecondsPerSecond)
	for range min(precision, maxTimePrecision) {
		unit /= 10
	}
	remainder := microseconds % unit
	return microseconds - remainder + 2*remainder/unit*unit
}
