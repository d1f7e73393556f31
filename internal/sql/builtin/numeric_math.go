package builtin

import (
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const (
	// guardDigits are computed beyond the last digit of an inexact result.
	guardDigits = 20
	// maxInexactDigits bounds the precision, and so the run time, of exp, ln, log and power.
	maxInexactDigits = 1500
)

func init() {
	define("sqrt(numeric) numeric", computeNumericRoot)
	define("exp(numeric) numeric", computeNumericExponential)
	define("ln(numeric) numeric", computeNaturalLogarithm)
	define("log(numeric, numeric) numeric", computeLogarithm)
	defineEach("log log10", "T(numeric) numeric", func(_ Session, number value) (value, error) {
		return computeLogarithm(nil, types.NewSmallNumeric(10, 0), number)
	})
	defineEach("^ pow power", "T(numeric, numeric) numeric", computeNumericPower)
	define("factorial(int8) numeric", func(_ Session, number value) (value, error) {
		const maxArgument = 32177
		if number.Int() < 0 || number.Int() > maxArgument {
			return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "argument of factorial must be between 0 and %d", maxArgument)
		}
		return types.NewNumeric(apd.NewWithBigInt(new(apd.BigInt).MulRange(1, number.Int()), 0))
	})
	define("gcd(numeric, numeric) numeric", func(_ Session, left, right value) (value, error) {
		return combineFinite(left, right, func(result, a, b *apd.BigInt) *apd.BigInt { return result.GCD(nil, nil, a, b) })
	})
	define("lcm(numeric, numeric) numeric", func(_ Session, left, right value) (value, error) {
		return combineFinite(left, right, func(result, a, b *apd.BigInt) *apd.BigInt {
			if a.Sign() == 0 {
				return a
			}
			return result.Abs(result.Mul(result.Quo(a, new(apd.BigInt).GCD(nil, nil, a, b)), b))
		})
	})
}

// combineFinite is combineAligned, or NaN if an operand is not finite.
func combineFinite(left, right value, operation func(result, a, b *apd.BigInt) *apd.BigInt) (value, error) {
	if !areFinite(left.Numeric(), right.Numeric()) {
		return newSpecialNumeric(math.NaN())
	}
	return combineAligned(left.Numeric(), right.Numeric(), operation)
}

// computeRootAtScale rounds the exact root, truncated after one guard digit.
func computeRootAtScale(decimal *apd.Decimal, scale int) (value, error) {
	root := &apd.Decimal{Exponent: int32(-scale - 1)}
	root.Coeff.Sqrt(&types.Rescale(decimal, 2*(scale+1), apd.RoundDown).Coeff)
	return roundDecimal(root, scale, apd.RoundHalfUp)
}

func computeNumericRoot(_ Session, number value) (value, error) {
	decimal := number.Numeric()
	switch {
	case getSignOrSpecial(decimal) < 0:
		return null, newNegativeRootError()
	case decimal.Form != apd.Finite:
		return number, nil
	}
	weight, _ := getLeadingGroup(decimal)
	return computeRootAtScale(decimal, selectScale(2*weight+1, decimal))
}

// computeInexact runs compute with enough precision for a result of about magnitude integer digits.
func computeInexact(magnitude, scale int, compute func(context *apd.ErrDecimal, result *apd.Decimal)) (value, error) {
	precision := max(0, magnitude+scale) + guardDigits
	if precision > maxInexactDigits {
		return null, sqlerr.New(sqlerr.ProgramLimitExceeded, "inexact numeric result exceeds the limit of %d digits", maxInexactDigits)
	}
	context, result := apd.MakeErrDecimal(apd.BaseContext.WithPrecision(uint32(precision))), new(apd.Decimal)
	if compute(&context, result); context.Err() != nil {
		return null, types.NewNumericOverflowError()
	}
	return roundDecimal(result, scale, apd.RoundHalfUp)
}

// approximateDecimal returns the nearest float of a decimal, which may be infinite or NaN.
func approximateDecimal(decimal *apd.Decimal) float64 {
	number, _ := strconv.ParseFloat(decimal.String(), 64) // An overflow gives an infinity.
	return number
}

// estimateLog10 returns log10(abs(decimal)) for a finite decimal other than zero.
func estimateLog10(decimal *apd.Decimal) float64 {
	if math.Abs(math.Abs(approximateDecimal(decimal))-1) < 0.1 {
		return math.Log1p(approximateDecimal(subtractOne(new(apd.Decimal).Abs(decimal)))) / math.Ln10
	}
	mantissa := new(apd.Decimal).Abs(decimal)
	mantissa.Exponent = int32(1 - decimal.NumDigits())
	return float64(types.GetIntegerDigitCount(decimal)-1) + math.Log10(approximateDecimal(mantissa))
}

// subtractOne requires a decimal near 1.
func subtractOne(decimal *apd.Decimal) *apd.Decimal {
	scale := getScale(decimal)
	return apd.NewWithBigInt(new(apd.BigInt).Sub(&decimal.Coeff, types.ComputePowerOfTen(scale)), int32(-scale))
}

// estimateLogarithmMagnitude returns about log10(abs(ln(decimal))), as PostgreSQL estimates it.
func estimateLogarithmMagnitude(decimal *apd.Decimal) int {
	if decimal.Cmp(apd.New(9, -1)) < 0 || decimal.Cmp(apd.New(11, -1)) > 0 {
		return int(math.Log10(math.Abs(estimateLog10(decimal) * math.Ln10)))
	}
	if difference := subtractOne(decimal); !difference.IsZero() {
		return types.GetIntegerDigitCount(difference) - 1
	}
	return 0
}

// computeOutOfRange returns the result for a magnitude below 10^-maxResultScale, or the overflow error for
// one above the limit of the type. ok is false for any other magnitude.
func computeOutOfRange(magnitude float64) (result value, ok bool, err error) {
	if magnitude > types.MaxNumericIntegerDigits {
		return null, true, types.NewNumericOverflowError()
	}
	return types.NewSmallNumeric(0, maxResultScale), magnitude < -maxResultScale-1, nil
}

func computeNumericExponential(_ Session, number value) (value, error) {
	decimal := number.Numeric()
	if decimal.Form != apd.Finite {
		return newSpecialNumeric(math.Exp(getSignOrSpecial(decimal)))
	}
	const maxArgument = 6000
	magnitude := approximateDecimal(decimal) * math.Log10E
	if magnitude >= maxArgument*math.Log10E {
		return null, types.NewNumericOverflowError()
	}
	if result, ok, err := computeOutOfRange(magnitude); ok {
		return result, err
	}
	return computeInexact(int(magnitude), selectScale(int(magnitude), decimal), func(context *apd.ErrDecimal, result *apd.Decimal) {
		computeExponential(context, result, decimal)
	})
}

// computeExponential splits off a power of ten, since apd limits the argument by the precision.
func computeExponential(context *apd.ErrDecimal, result, argument *apd.Decimal) {
	tens := int64(approximateDecimal(argument) * math.Log10E)
	context.Ln(result, apd.New(10, 0))
	context.Sub(result, argument, context.Mul(result, result, apd.New(tens, 0)))
	context.Exp(result, new(apd.Decimal).Set(result)).Exponent += int32(tens)
}

func computeNaturalLogarithm(_ Session, number value) (value, error) {
	decimal := number.Numeric()
	if err := checkLogarithmDomain(getSignOrSpecial(decimal)); err != nil || decimal.Form != apd.Finite {
		return number, err
	}
	magnitude := estimateLogarithmMagnitude(decimal)
	return computeInexact(max(0, magnitude), selectScale(magnitude, decimal), func(context *apd.ErrDecimal, result *apd.Decimal) {
		context.Ln(result, decimal)
	})
}

func computeLogarithm(_ Session, left, right value) (value, error) {
	base, number := left.Numeric(), right.Numeric()
	baseSign, numberSign := getSignOrSpecial(base), getSignOrSpecial(number)
	if err := checkLogarithmDomain(min(baseSign, numberSign)); err != nil {
		return null, err
	}
	if !areFinite(base, number) {
		return newSpecialNumeric(numberSign / baseSign)
	}
	if base.Cmp(apd.New(1, 0)) == 0 {
		return null, newDivisionByZeroError()
	}
	magnitude := estimateLogarithmMagnitude(number) - estimateLogarithmMagnitude(base)
	return computeInexact(max(0, magnitude), selectScale(magnitude, base, number), func(context *apd.ErrDecimal, result *apd.Decimal) {
		context.Quo(result, context.Ln(new(apd.Decimal), number), context.Ln(new(apd.Decimal), base))
	})
}

func computeNumericPower(_ Session, left, right value) (value, error) {
	base, exponent := left.Numeric(), right.Numeric()
	isInteger := exponent.Form != apd.Finite || getMinimumScale(exponent) == 0
	if err := checkPowerDomain(getSignOrSpecial(base), getSignOrSpecial(exponent), isInteger); err != nil {
		return null, err
	}
	power := approximateDecimal(exponent)
	isSmallInteger := isInteger && power >= math.MinInt32 && power <= math.MaxInt32
	switch {
	case !areFinite(base, exponent):
		if isInteger && exponent.Form == apd.Finite && !exponent.IsZero() { // Only the sign and the parity matter.
			power = math.Copysign(float64(2-types.Rescale(exponent, 0, apd.RoundDown).Coeff.Bit(0)), power)
		}
		return newSpecialNumeric(math.Pow(approximateDecimal(base), power))
	case base.IsZero() && !isSmallInteger:
		return types.NewSmallNumeric(0, minSignificantDigits), nil
	case base.IsZero() || exponent.IsZero():
		return roundDecimal(apd.New(types.NewBool(exponent.IsZero()).Int(), 0), selectScale(0, base, exponent), apd.RoundDown)
	}
	magnitude := 0.0
	if logarithm := estimateLog10(base); logarithm != 0 {
		if magnitude = power * logarithm; !isSmallInteger {
			// PostgreSQL estimates with eight digits, which decides the scale next to a power of ten.
			unit := math.Pow10(min(max(8-estimateLogarithmMagnitude(new(apd.Decimal).Abs(base)), 0), 300))
			magnitude = math.Round(math.Round(logarithm*math.Ln10*unit)*power) / unit * 0.434294481903252
		}
	}
	if result, ok, err := computeOutOfRange(magnitude); ok {
		return result, err
	}
	scale := selectScale(int(magnitude), base, exponent)
	// Small integer powers are exact before rounding, so that ties round as in PostgreSQL.
	if isInteger && math.Abs(power)*float64(base.NumDigits()) <= types.MaxNumericIntegerDigits {
		count := int64(math.Abs(power))
		exact := &apd.Decimal{Negative: base.Negative && count%2 == 1, Exponent: base.Exponent * int32(count)}
		if exact.Coeff.Exp(&base.Coeff, apd.NewBigInt(count), nil); power < 0 {
			return divideDecimals(apd.New(1, 0), exact, scale, apd.RoundHalfUp)
		}
		return roundDecimal(exact, scale, apd.RoundHalfUp)
	}
	return computeInexact(int(magnitude), scale, func(context *apd.ErrDecimal, result *apd.Decimal) {
		logarithm := context.Ln(new(apd.Decimal), new(apd.Decimal).Abs(base))
		computeExponential(context, result, context.Mul(logarithm, logarithm, exponent))
		result.Negative = base.Negative && types.Rescale(exponent, 0, apd.RoundDown).Coeff.Bit(0) == 1
	})
}
