package builtin

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// integerRange is an integer type with its bounds.
type integerRange struct {
	*sqlType
	minimum, maximum int64
}

func newIntegerRange(t *sqlType) *integerRange {
	minimum, maximum := t.GetIntegerRange()
	return &integerRange{t, minimum, maximum}
}

var int2Range, int4Range, int8Range = newIntegerRange(types.Int2), newIntegerRange(types.Int4), newIntegerRange(types.Int8)

func init() {
	ranges := []*integerRange{int2Range, int4Range, int8Range}
	for leftIndex, left := range ranges {
		for rightIndex, right := range ranges {
			result := ranges[max(leftIndex, rightIndex)]
			operands := fmt.Sprintf("(%s, %s) %s", left.Name, right.Name, result.Name)
			define("+"+operands, result.add)
			define("-"+operands, result.subtract)
			define("*"+operands, result.multiply)
			define("/"+operands, result.divide)
			if leftIndex < rightIndex {
				defineCast(left.Name, right.Name, Implicit, Immutable, nil)
			} else if leftIndex > rightIndex {
				defineCast(left.Name, right.Name, Assignment, Immutable, func(_ Session, number value) (value, error) {
					return right.check(number.Int(), true)
				})
			}
		}
		left.defineFunctions()
	}
	for _, r := range ranges[1:] {
		defineEach(r.Name, "gcd(T, T) T", r.computeGCD)
		defineEach(r.Name, "lcm(T, T) T", r.computeLCM)
		for name, base := range map[string]int{"to_bin": 2, "to_oct": 8, "to_hex": 16} {
			defineEach(r.Name, name+"(T) text", func(_ Session, number value) (value, error) {
				return types.NewText(strconv.FormatUint(uint64(number.Int())&uint64(r.maximum<<1|1), base)), nil
			})
		}
	}
}

func (r *integerRange) defineFunctions() {
	defineEach(r.Name, "+(T) T", returnArgument)
	defineEach(r.Name, "-(T) T", r.negate)
	defineEach(r.Name, "@(T) T", r.computeAbsolute)
	defineEach(r.Name, "abs(T) T", r.computeAbsolute)
	defineEach(r.Name, "%(T, T) T", computeRemainder)
	defineEach(r.Name, "mod(T, T) T", computeRemainder)
	defineEach(r.Name, "~(T) T", func(_ Session, number value) (value, error) { return types.NewInt(^number.Int()), nil })

	defineCast(r.Name, "bytea", Explicit, Immutable, func(_ Session, number value) (value, error) {
		return types.NewBytes(r.AppendBinary(nil, number)), nil
	})
	defineCast("bytea", r.Name, Explicit, Immutable, func(_ Session, data value) (value, error) {
		if len(data.Bytes()) > int(r.Size) {
			return r.check(0, false)
		}
		return r.ParseBinary(append(make([]byte, int(r.Size)-len(data.Bytes())), data.Bytes()...))
	})

	// Shifts wrap around, and their count is reduced as x86 does.
	unusedBits, countMask := 64-8*r.Size, int64(max(8*r.Size, 32)-1)
	for signature, operation := range map[string]func(a, b int64) int64{
		"&(T, T) T":     func(a, b int64) int64 { return a & b },
		"|(T, T) T":     func(a, b int64) int64 { return a | b },
		"#(T, T) T":     func(a, b int64) int64 { return a ^ b },
		"<<(T, int4) T": func(a, b int64) int64 { return a << (b & countMask) << unusedBits >> unusedBits },
		">>(T, int4) T": func(a, b int64) int64 { return a >> (b & countMask) },
	} {
		defineEach(r.Name, signature, func(_ Session, left, right value) (value, error) {
			return types.NewInt(operation(left.Int(), right.Int())), nil
		})
	}
}

// check returns number if it is exact and within r.
func (r *integerRange) check(number int64, isExact bool) (value, error) {
	if !isExact || number < r.minimum || number > r.maximum {
		return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", r.GetSQLName())
	}
	return types.NewInt(number), nil
}

func addExact(a, b int64) (int64, bool) { return a + b, (a+b < a) == (b < 0) }

func subtractExact(a, b int64) (int64, bool) { return a - b, (a-b > a) == (b < 0) }

func multiplyExact(a, b int64) (int64, bool) {
	high, low := bits.Mul64(uint64(a), uint64(b))
	return int64(low), int64(high)-(a>>63&b)-(b>>63&a) == int64(low)>>63
}

func (r *integerRange) add(_ Session, left, right value) (value, error) {
	return r.check(addExact(left.Int(), right.Int()))
}

func (r *integerRange) subtract(_ Session, left, right value) (value, error) {
	return r.check(subtractExact(left.Int(), right.Int()))
}

func (r *integerRange) multiply(_ Session, left, right value) (value, error) {
	return r.check(multiplyExact(left.Int(), right.Int()))
}

func newDivisionByZeroError() error { return sqlerr.New(sqlerr.DivisionByZero, "division by zero") }

func (r *integerRange) divide(_ Session, left, right value) (value, error) {
	if right.Int() == 0 {
		return null, newDivisionByZeroError()
	}
	return r.check(left.Int()/right.Int(), left.Int() != math.MinInt64 || right.Int() != -1)
}

func computeRemainder(_ Session, left, right value) (value, error) {
	if right.Int() == 0 {
		return null, newDivisionByZeroError()
	}
	return types.NewInt(left.Int() % right.Int()), nil
}

func (r *integerRange) negate(_ Session, number value) (value, error) {
	return r.check(subtractExact(0, number.Int()))
}

func (r *integerRange) computeAbsolute(_ Session, number value) (value, error) {
	if number.Int() < 0 {
		return r.negate(nil, number)
	}
	return number, nil
}

// runEuclid returns the greatest common divisor with either sign.
func runEuclid(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (r *integerRange) computeGCD(_ Session, left, right value) (value, error) {
	return r.computeAbsolute(nil, types.NewInt(runEuclid(left.Int(), right.Int())))
}

func (r *integerRange) computeLCM(_ Session, left, right value) (value, error) {
	if left.Int() == 0 || right.Int() == 0 {
		return types.NewInt(0), nil
	}
	product, err := r.check(multiplyExact(left.Int()/runEuclid(left.Int(), right.Int()), right.Int()))
	if err != nil {
		return null, err
	}
	return r.computeAbsolute(nil, product)
}
