package builtin

import (
	"math"
	"math/big"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

const radiansPerDegree = 0.0174532925199432957692

func init() {
	for _, operands := range []string{"(float4, float4) float4", "(float4, float8) float8", "(float8, float4) float8", "(float8, float8) float8"} {
		round := func(number float64) float64 { return number }
		if operands[len(operands)-1] == '4' {
			round = roundToFloat4
		}
		define("+"+operands, newFloatOperator(func(a, b float64) (value, error) { return checkFloat(round(a+b), true, a, b) }))
		define("-"+operands, newFloatOperator(func(a, b float64) (value, error) { return checkFloat(round(a-b), true, a, b) }))
		define("*"+operands, newFloatOperator(func(a, b float64) (value, error) { return checkFloat(round(a*b), a == 0 || b == 0, a, b) }))
		define("/"+operands, newFloatOperator(func(a, b float64) (value, error) {
			if b == 0 && !math.IsNaN(a) {
				return null, newDivisionByZeroError()
			}
			return checkFloat(round(a/b), a == 0 || math.IsInf(b, 0), a, 0)
		}))
	}
	defineEach("float4 float8", "+(T) T", returnArgument)
	defineEach("float4 float8", "-(T) T", newFloatFunction(func(x float64) float64 { return -x }))
	defineEach("float4 float8", "@(T) T", newFloatFunction(math.Abs))
	defineEach("float4 float8", "abs(T) T", newFloatFunction(math.Abs))
	defineFloatCasts()
	defineFloatFunctions()
}

func defineFloatCasts() {
	defineCast("int2 int4 int8", "float8", Implicit, Immutable, func(_ Session, number value) (value, error) {
		return types.NewFloat(float64(number.Int())), nil
	})
	defineCast("int2 int4 int8", "float4", Implicit, Immutable, func(_ Session, number value) (value, error) {
		return types.NewFloat(float64(float32(number.Int()))), nil
	})
	defineCast("float4", "float8", Implicit, Immutable, nil)
	defineCast("float8", "float4", Assignment, Immutable, func(_ Session, number value) (value, error) {
		return checkFloat(roundToFloat4(number.Float()), number.Float() == 0, number.Float(), 0)
	})
	for _, r := range []*integerRange{int2Range, int4Range, int8Range} {
		defineCast("float4 float8", r.Name, Assignment, Immutable, func(_ Session, number value) (value, error) {
			return r.check(roundToInt64(number.Float()))
		})
	}
}

func defineFloatFunctions() {
	for name, function := range map[string]func(float64) float64{
		"ceil": math.Ceil, "ceiling": math.Ceil, "floor": math.Floor, "round": math.RoundToEven, "trunc": math.Trunc,
		"cbrt": math.Cbrt, "||/": math.Cbrt, "atan": math.Atan, "sinh": math.Sinh, "cosh": math.Cosh, "tanh": math.Tanh,
		"asinh": math.Asinh, "erf": math.Erf, "erfc": math.Erfc,
		"sign": func(x float64) float64 { return float64(types.NewBool(x > 0).Int() - types.NewBool(x < 0).Int()) },
	} {
		define(name+"(float8) float8", newFloatFunction(function))
	}
	for name, function := range map[string]func(float64) float64{
		"sin": math.Sin, "cos": math.Cos, "tan": math.Tan, "asin": math.Asin, "acos": math.Acos, "acosh": math.Acosh,
		"atanh": math.Atanh, "cot": func(x float64) float64 { return 1 / math.Tan(x) },
	} {
		define(name+"(float8) float8", func(_ Session, x value) (value, error) {
			result := function(x.Float())
			if math.IsNaN(result) && !math.IsNaN(x.Float()) {
				return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "input is out of range")
			}
			return types.NewFloat(result), nil
		})
	}
	for name, function := range map[string]func(float64) (value, error){
		"sqrt": computeFloatRoot, "|/": computeFloatRoot,
		"ln": newFloatLogarithm(computeLn), "log": newFloatLogarithm(computeLog10), "log10": newFloatLogarithm(computeLog10),
		"exp":     func(x float64) (value, error) { return checkFloat(math.Exp(x), math.IsInf(x, -1), x, 0) },
		"degrees": func(x float64) (value, error) { return checkFloat(x/radiansPerDegree, x == 0, x, 0) },
		"radians": func(x float64) (value, error) { return checkFloat(x*radiansPerDegree, x == 0, x, 0) },
	} {
		define(name+"(float8) float8", func(_ Session, x value) (value, error) { return function(x.Float()) })
	}
	defineEach("^ pow power", "T(float8, float8) float8", newFloatOperator(computeFloatPower))
	define("atan2(float8, float8) float8", newFloatOperator(func(y, x float64) (value, error) { return types.NewFloat(math.Atan2(y, x)), nil }))
	define("pi() float8", func(Session, []value) (value, error) { return types.NewFloat(math.Pi), nil })
}

func newFloatFunction(function func(float64) float64) Unary {
	return func(_ Session, x value) (value, error) { return types.NewFloat(function(x.Float())), nil }
}

func newFloatOperator(operator func(a, b float64) (value, error)) Binary {
	return func(_ Session, left, right value) (value, error) { return operator(left.Float(), right.Float()) }
}

func roundToFloat4(number float64) float64 { return float64(float32(number)) }

// roundToInt64 rounds half to even, and reports whether the result fits.
func roundToInt64(number float64) (int64, bool) {
	return int64(math.RoundToEven(number)), number >= math.MinInt64 && number < -math.MinInt64
}

// checkFloat refuses an infinite result of finite operands a and b, and a zero result unless mayBeZero.
func checkFloat(result float64, mayBeZero bool, a, b float64) (value, error) {
	switch {
	case math.IsInf(result, 0) && !math.IsInf(a, 0) && !math.IsInf(b, 0):
		return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "value out of range: overflow")
	case result == 0 && !mayBeZero:
		return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "value out of range: underflow")
	}
	return types.NewFloat(result), nil
}

func newNegativeRootError() error {
	return sqlerr.New(sqlerr.InvalidArgumentForPowerFunction, "cannot take square root of a negative number")
}

func computeFloatRoot(x float64) (value, error) {
	if x < 0 {
		return null, newNegativeRootError()
	}
	return types.NewFloat(math.Sqrt(x)), nil
}

// checkLogarithmDomain takes the sign of the argument of a logarithm.
func checkLogarithmDomain(sign float64) error {
	switch {
	case sign == 0:
		return sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of zero")
	case sign < 0:
		return sqlerr.New(sqlerr.InvalidArgumentForLogarithm, "cannot take logarithm of a negative number")
	}
	return nil
}

func newFloatLogarithm(logarithm func(float64) float64) func(float64) (value, error) {
	return func(x float64) (value, error) { return types.NewFloat(logarithm(x)), checkLogarithmDomain(x) }
}

// isSubnormal reports whether x is one of the arguments for which math.Log is wrong on amd64.
func isSubnormal(x float64) bool { return x > 0 && x < 0x1p-1022 }

func computeLn(x float64) float64 {
	if isSubnormal(x) {
		return math.Log(x*0x1p64) - 64*math.Ln2
	}
	return math.Log(x)
}

// computeLog10 is exact for powers of ten, which math.Log10 is not.
func computeLog10(x float64) float64 {
	result := computeLn(x) / math.Ln10
	if rounded := math.Round(result); math.Abs(rounded) < 400 && math.Pow10(int(rounded)) == x {
		return rounded
	}
	return result
}

// checkPowerDomain takes the signs of a base and an exponent.
func checkPowerDomain(base, exponent float64, isIntegerExponent bool) error {
	switch {
	case base == 0 && exponent < 0:
		return sqlerr.New(sqlerr.InvalidArgumentForPowerFunction, "zero raised to a negative power is undefined")
	case base < 0 && !isIntegerExponent:
		return sqlerr.New(sqlerr.InvalidArgumentForPowerFunction, "a negative number raised to a non-integer power yields a complex result")
	}
	return nil
}

func computeFloatPower(base, exponent float64) (value, error) {
	if err := checkPowerDomain(base, exponent, math.IsNaN(exponent) || math.Floor(exponent) == exponent); err != nil {
		return null, err
	}
	result := math.Pow(base, exponent)
	switch magnitude := math.Abs(exponent); {
	case isSubnormal(base) && magnitude <= 2:
		result = math.Pow(base*0x1p64, exponent) * math.Exp2(-64*exponent)
	case magnitude > 2 && magnitude < math.MaxInt64 && result != 0 && math.Abs(result) <= math.MaxFloat64:
		result = computeAccuratePower(base, exponent)
	}
	return checkFloat(result, base == 0 || math.IsInf(base, 0) || math.IsInf(exponent, 0), base, exponent)
}

// computeAccuratePower squares in 128 bits. The error of math.Pow grows with the exponent.
func computeAccuratePower(base, exponent float64) float64 {
	const precision = 128
	whole, fraction := math.Modf(math.Abs(exponent))
	product, square := big.NewFloat(math.Pow(base, fraction)).SetPrec(precision), big.NewFloat(base).SetPrec(precision)
	for count := uint64(whole); count > 0; count >>= 1 {
		if count&1 == 1 {
			product.Mul(product, square)
		}
		square.Mul(square, square)
	}
	if exponent < 0 {
		product.Quo(big.NewFloat(1), product)
	}
	result, _ := product.Float64()
	return result
}
