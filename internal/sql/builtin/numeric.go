package builtin

import (
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// PostgreSQL gives inexact results at least minSignificantDigits digits and at most maxResultScale
// fraction digits.
const (
	minSignificantDigits = 16
	maxResultScale       = 1000
)

func init() {
	define("+(numeric, numeric) numeric", addNumerics)
	define("-(numeric, numeric) numeric", subtractNumerics)
	define("*(numeric, numeric) numeric", multiplyNumerics)
	define("/(numeric, numeric) numeric", divideNumerics)
	defineEach("% mod", "T(numeric, numeric) numeric", computeNumericRemainder)
	define("div(numeric, numeric) numeric", func(_ Session, left, right value) (value, error) {
		return divideDecimals(left.Numeric(), right.Numeric(), 0, apd.RoundDown)
	})
	define("+(numeric) numeric", returnArgument)
	define("-(numeric) numeric", negateNumeric)
	defineEach("@ abs", "T(numeric) numeric", func(_ Session, number value) (value, error) {
		return types.NewNumeric(new(apd.Decimal).Abs(number.Numeric()))
	})
	define("sign(numeric) numeric", func(_ Session, number value) (value, error) {
		if number.Numeric().Form == apd.NaN {
			return number, nil
		}
		return types.NewSmallNumeric(int64(number.Numeric().Sign()), 0), nil
	})
	defineEach("ceil ceiling", "T(numeric) numeric", newRounding(apd.RoundCeiling))
	define("floor(numeric) numeric", newRounding(apd.RoundFloor))
	defineEach("numeric numeric,int4", "round(T) numeric", newRounding(apd.RoundHalfUp))
	defineEach("numeric numeric,int4", "trunc(T) numeric", newRounding(apd.RoundDown))
	define("scale(numeric) int4", newScaleFunction(getScale))
	define("min_scale(numeric) int4", newScaleFunction(getMinimumScale))
	define("trim_scale(numeric) numeric", func(_ Session, number value) (value, error) {
		return roundDecimal(number.Numeric(), getMinimumScale(number.Numeric()), apd.RoundDown)
	})
	defineNumericCasts()
}

func defineNumericCasts() {
	defineCast("int2 int4 int8", "numeric", Implicit, Immutable, func(_ Session, number value) (value, error) {
		return types.NewSmallNumeric(number.Int(), 0), nil
	})
	for _, r := range []*integerRange{int2Range, int4Range, int8Range} {
		defineCast("numeric", r.Name, Assignment, Immutable, r.convertNumeric)
	}
	for t, digitCount := range map[*sqlType]int{types.Float4: 6, types.Float8: 15} {
		defineCast("numeric", t.Name, Implicit, Immutable, newTextCast(types.Numeric, t).Convert)
		defineCast(t.Name, "numeric", Assignment, Immutable, func(_ Session, number value) (value, error) {
			return types.Numeric.ParseText(strconv.FormatFloat(number.Float(), 'g', digitCount, 64), nil)
		})
	}
}

func (r *integerRange) convertNumeric(_ Session, number value) (value, error) {
	if decimal := number.Numeric(); decimal.Form != apd.Finite {
		return null, sqlerr.New(sqlerr.FeatureNotSupported, "cannot convert %s to %s", decimal, r.GetSQLName())
	}
	integer, err := types.Rescale(number.Numeric(), 0, apd.RoundHalfUp).Int64()
	return r.check(integer, err == nil)
}

func getScale(decimal *apd.Decimal) int { return int(-decimal.Exponent) }

func getMinimumScale(decimal *apd.Decimal) int {
	reduced, _ := new(apd.Decimal).Reduce(decimal)
	return max(0, getScale(reduced))
}

func newScaleFunction(get func(*apd.Decimal) int) Unary {
	return func(_ Session, number value) (value, error) {
		if number.Numeric().Form != apd.Finite {
			return null, nil
		}
		return newInt(get(number.Numeric())), nil
	}
}

func roundDecimal(decimal *apd.Decimal, scale int, rounding apd.Rounder) (value, error) {
	if decimal.Form == apd.Finite {
		decimal = types.Rescale(decimal, min(max(scale, -types.MaxNumericIntegerDigits-1), types.MaxNumericScale), rounding)
	}
	return types.NewNumeric(decimal)
}

func newRounding(rounding apd.Rounder) Nary {
	return func(_ Session, arguments []value) (value, error) {
		return roundDecimal(arguments[0].Numeric(), int(getOptional(arguments, 1, null).Int()), rounding)
	}
}

func areFinite(a, b *apd.Decimal) bool { return a.Form == apd.Finite && b.Form == apd.Finite }

// getSignOrSpecial returns NaN, an infinity, or the sign of a finite decimal. Where an operand is not
// finite, float arithmetic on these gives the numeric result.
func getSignOrSpecial(decimal *apd.Decimal) float64 {
	switch decimal.Form {
	case apd.Finite:
		return float64(decimal.Sign())
	case apd.Infinite:
		return math.Inf(decimal.Sign())
	}
	return math.NaN()
}

// newSpecialNumeric converts NaN, an infinity or an integer.
func newSpecialNumeric(number float64) (value, error) {
	return types.Numeric.ParseText(strconv.FormatFloat(number, 'f', 0, 64), nil)
}

func negateNumeric(_ Session, number value) (value, error) {
	if coefficient, scale, ok := number.SmallNumeric(); ok {
		if negated, isExact := subtractExact(0, coefficient); isExact {
			return types.NewSmallNumeric(negated, scale), nil
		}
	}
	if number.Numeric().Form == apd.NaN {
		return number, nil
	}
	return types.NewNumeric(new(apd.Decimal).Neg(number.Numeric()))
}

// getSignedCoefficient returns decimal * 10^scale. scale must be at least that of decimal.
func getSignedCoefficient(decimal *apd.Decimal, scale int) *apd.BigInt {
	coefficient := &types.Rescale(decimal, scale, apd.RoundDown).Coeff
	if decimal.Negative {
		coefficient.Neg(coefficient)
	}
	return coefficient
}

// combineAligned applies operation to the coefficients of two finite decimals at their common scale.
func combineAligned(a, b *apd.Decimal, operation func(result, a, b *apd.BigInt) *apd.BigInt) (value, error) {
	scale := max(getScale(a), getScale(b))
	result := operation(new(apd.BigInt), getSignedCoefficient(a, scale), getSignedCoefficient(b, scale))
	return types.NewNumeric(apd.NewWithBigInt(result, int32(-scale)))
}

func addNumerics(_ Session, left, right value) (value, error) {
	leftCoefficient, leftScale, isLeftSmall := left.SmallNumeric()
	rightCoefficient, rightScale, isRightSmall := right.SmallNumeric()
	if sum, isExact := addExact(leftCoefficient, rightCoefficient); isLeftSmall && isRightSmall && isExact && leftScale == rightScale {
		return types.NewSmallNumeric(sum, leftScale), nil
	}
	a, b := left.Numeric(), right.Numeric()
	if !areFinite(a, b) {
		return newSpecialNumeric(getSignOrSpecial(a) + getSignOrSpecial(b))
	}
	return combineAligned(a, b, (*apd.BigInt).Add)
}

func subtractNumerics(_ Session, left, right value) (value, error) {
	negated, err := negateNumeric(nil, right)
	if err != nil {
		return null, err
	}
	return addNumerics(nil, left, negated)
}

func multiplyNumerics(_ Session, left, right value) (value, error) {
	leftCoefficient, leftScale, isLeftSmall := left.SmallNumeric()
	rightCoefficient, rightScale, isRightSmall := right.SmallNumeric()
	product, isExact := multiplyExact(leftCoefficient, rightCoefficient)
	if isLeftSmall && isRightSmall && isExact && leftScale+rightScale <= types.MaxNumericScale {
		return types.NewSmallNumeric(product, leftScale+rightScale), nil
	}
	a, b := left.Numeric(), right.Numeric()
	if !areFinite(a, b) {
		return newSpecialNumeric(getSignOrSpecial(a) * getSignOrSpecial(b))
	}
	result := &apd.Decimal{Negative: a.Negative != b.Negative, Exponent: a.Exponent + b.Exponent}
	result.Coeff.Mul(&a.Coeff, &b.Coeff)
	return roundDecimal(result, getScale(result), apd.RoundHalfUp)
}

// getLeadingGroup returns the position and value of the first base-10000 digit of a finite decimal.
// PostgreSQL derives result scales from them.
func getLeadingGroup(decimal *apd.Decimal) (weight int, group int) {
	if decimal.IsZero() {
		return 0, 0
	}
	position := types.GetIntegerDigitCount(decimal) - 1
	group, _ = strconv.Atoi((decimal.Coeff.String() + "000")[:position&3+1])
	return position >> 2, group
}

// selectScale returns the scale of an inexact result with about integerDigitCount digits before the point.
func selectScale(integerDigitCount int, operands ...*apd.Decimal) int {
	scale := max(0, minSignificantDigits-integerDigitCount)
	for _, operand := range operands {
		scale = max(scale, getScale(operand))
	}
	return min(scale, maxResultScale)
}

func selectDivisionScale(a, b *apd.Decimal) int {
	leftWeight, leftGroup := getLeadingGroup(a)
	rightWeight, rightGroup := getLeadingGroup(b)
	if leftGroup <= rightGroup {
		leftWeight--
	}
	return selectScale(4*(leftWeight-rightWeight), a, b)
}

func divideNumerics(_ Session, left, right value) (value, error) {
	a, b, scale := left.Numeric(), right.Numeric(), 0
	if areFinite(a, b) {
		scale = selectDivisionScale(a, b)
	}
	return divideDecimals(a, b, scale, apd.RoundHalfUp)
}

// divideDecimals supports the roundings RoundDown and RoundHalfUp, which one guard digit decides.
func divideDecimals(a, b *apd.Decimal, scale int, rounding apd.Rounder) (value, error) {
	if b.IsZero() && a.Form != apd.NaN {
		return null, newDivisionByZeroError()
	}
	if !areFinite(a, b) {
		return newSpecialNumeric(getSignOrSpecial(a) / getSignOrSpecial(b))
	}
	quotient := &apd.Decimal{Negative: a.Negative != b.Negative, Exponent: int32(-scale - 1)}
	quotient.Coeff.Quo(&types.Rescale(a, scale+1+getScale(b), apd.RoundDown).Coeff, &b.Coeff)
	return roundDecimal(quotient, scale, rounding)
}

func computeNumericRemainder(_ Session, left, right value) (value, error) {
	switch a, b := left.Numeric(), right.Numeric(); {
	case b.IsZero() && a.Form != apd.NaN:
		return null, newDivisionByZeroError()
	case a.Form != apd.Finite || b.Form == apd.NaN:
		return newSpecialNumeric(math.NaN())
	case b.Form == apd.Infinite:
		return left, nil
	default:
		return combineAligned(a, b, (*apd.BigInt).Rem)
	}
}
