package types

import (
	"cmp"
	"encoding/binary"
	"math/big"
	"strconv"
	"strings"
	"unsafe"

	"github.com/cockroachdb/apd/v3"

	"spate/internal/kv/keys"
	"spate/internal/sql/sqlerr"
)

// Limits of the numeric type, as in PostgreSQL.
const (
	MaxNumericScale         = 16383
	MaxNumericIntegerDigits = 131072
)

// NewSmallNumeric returns the numeric coefficient / 10^scale without allocation. scale must not be negative.
func NewSmallNumeric(coefficient int64, scale int) Value {
	return Value{kind: KindNumeric, number: coefficient, extra: int64(scale)}
}

// SmallNumeric returns the parts of a numeric. ok is false unless it is finite and its coefficient fits.
func (v Value) SmallNumeric() (coefficient int64, scale int, ok bool) {
	return v.number, int(v.extra), v.pointer == nil
}

// NewNumeric returns a numeric whose display scale is -decimal.Exponent, or 0 if that is negative.
// It retains decimal. The error reports an overflow.
func NewNumeric(decimal *apd.Decimal) (Value, error) {
	if decimal.Form == apd.Finite {
		if decimal.Exponent < -MaxNumericScale || !decimal.IsZero() && GetIntegerDigitCount(decimal) > MaxNumericIntegerDigits {
			return Null, NewNumericOverflowError()
		}
		if decimal.Exponent > 0 {
			decimal = Rescale(decimal, 0, apd.RoundDown)
		}
		if decimal.Coeff.IsInt64() {
			return NewSmallNumeric(decimal.Coeff.Int64()*int64(decimal.Sign()), int(-decimal.Exponent)), nil
		}
	}
	return newLargeNumeric(decimal), nil
}

func newLargeNumeric(decimal *apd.Decimal) Value {
	return Value{kind: KindNumeric, pointer: unsafe.Pointer(decimal)}
}

// NewNumericOverflowError returns the error for a value beyond the limits of numeric.
func NewNumericOverflowError() error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, "value overflows numeric format")
}

// Numeric returns a numeric, which must not be modified. Its exponent is never positive.
func (v Value) Numeric() *apd.Decimal {
	if v.pointer == nil {
		return apd.New(v.number, int32(-v.extra))
	}
	if v.kind != KindNumeric {
		return nil
	}
	return (*apd.Decimal)(v.pointer)
}

// GetIntegerDigitCount returns floor(log10(abs(decimal))) + 1 for a finite decimal other than zero.
func GetIntegerDigitCount(decimal *apd.Decimal) int {
	return int(decimal.NumDigits()) + int(decimal.Exponent)
}

// ComputePowerOfTen returns 10^exponent.
func ComputePowerOfTen(exponent int) *apd.BigInt {
	return new(apd.BigInt).Exp(apd.NewBigInt(10), apd.NewBigInt(int64(exponent)), nil)
}

// Rescale returns a finite decimal with exactly scale fraction digits. scale may be negative.
func Rescale(decimal *apd.Decimal, scale int, rounding apd.Rounder) *apd.Decimal {
	result := &apd.Decimal{Negative: decimal.Negative, Exponent: int32(-scale)}
	shift := scale + int(decimal.Exponent)
	switch {
	case decimal.IsZero():
	case shift >= 0:
		result.Coeff.Mul(&decimal.Coeff, ComputePowerOfTen(shift))
	default:
		var remainder apd.BigInt
		divisor := ComputePowerOfTen(-shift)
		result.Coeff.QuoRem(&decimal.Coeff, divisor, &remainder)
		if remainder.Sign() != 0 && rounding.ShouldAddOne(&result.Coeff, result.Negative, remainder.Lsh(&remainder, 1).Cmp(divisor)) {
			result.Coeff.Add(&result.Coeff, apd.NewBigInt(1))
		}
	}
	return result
}

// getNumericClass orders the classes of numeric: -Infinity, negative, zero, positive, Infinity, NaN.
func getNumericClass(decimal *apd.Decimal) byte {
	switch decimal.Form {
	case apd.Finite:
		return byte(3 + decimal.Sign())
	case apd.Infinite:
		return byte(3 + 2*decimal.Sign())
	}
	return 6
}

func compareNumerics(a, b Value) int {
	if a.pointer == nil && b.pointer == nil && a.extra == b.extra {
		return cmp.Compare(a.number, b.number)
	}
	left, right := a.Numeric(), b.Numeric()
	if left.Form != apd.Finite || right.Form != apd.Finite {
		return cmp.Compare(getNumericClass(left), getNumericClass(right))
	}
	return left.Cmp(right)
}

// encodeNumericKey returns the class, the magnitude and the significant digits.
func encodeNumericKey(value Value) []byte {
	decimal := value.Numeric()
	key := []byte{getNumericClass(decimal)}
	if decimal.Form != apd.Finite || decimal.IsZero() {
		return key
	}
	key = keys.AppendInteger(key, int64(GetIntegerDigitCount(decimal)))
	key = append(append(key, strings.TrimRight(decimal.Coeff.String(), "0")...), 1)
	if decimal.Negative {
		keys.InvertElements(key[1:])
	}
	return key
}

type numericCodec struct{}

func (numericCodec) parseText(_ *Type, text string, _ Environment) (Value, error) {
	return parseNumeric(text)
}

func parseNumeric(text string) (Value, error) {
	trimmed := trimSpace(text)
	isNegative, unsigned := cutSign(trimmed)
	switch {
	case strings.EqualFold(trimmed, "nan"):
		return NewNumeric(&apd.Decimal{Form: apd.NaN})
	case strings.EqualFold(unsigned, "inf") || strings.EqualFold(unsigned, "infinity"):
		return NewNumeric(&apd.Decimal{Form: apd.Infinite, Negative: isNegative})
	case len(unsigned) > 2*(MaxNumericIntegerDigits+MaxNumericScale):
		return Null, NewNumericOverflowError()
	case hasRadixPrefix(trimmed):
		integer, ok := new(big.Int).SetString(trimmed, 0)
		if !ok {
			return Null, newSyntaxError(Numeric, text)
		}
		return NewNumeric(apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(integer), 0))
	}
	mantissa, exponentText := removeDigitSeparators(unsigned), "0"
	if index := strings.IndexAny(mantissa, "eE"); index >= 0 {
		mantissa, exponentText = mantissa[:index], mantissa[index+1:]
	}
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := whole + fraction
	if _, exponentDigits := cutSign(exponentText); !isDigits(digits) || !isDigits(exponentDigits) {
		return Null, newSyntaxError(Numeric, text)
	}
	exponent, err := strconv.ParseInt(exponentText, 10, 31)
	if err != nil {
		return Null, NewNumericOverflowError()
	}
	const maxSmallDigits = 18
	if exponent == 0 && len(digits) <= maxSmallDigits {
		coefficient, _ := strconv.ParseInt(digits, 10, 64)
		if isNegative {
			coefficient = -coefficient
		}
		return NewSmallNumeric(coefficient, len(fraction)), nil
	}
	decimal := &apd.Decimal{Negative: isNegative, Exponent: int32(int(exponent) - len(fraction))}
	decimal.Coeff.SetString(strings.Clone(digits), 10)
	return NewNumeric(decimal)
}

// isDigits reports whether text consists of one or more decimal digits.
func isDigits(text string) bool { return text != "" && countDigits(text) == len(text) }

func countDigits(text string) (count int) {
	for count < len(text) && isDigit(text[count]) {
		count++
	}
	return count
}

func (numericCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	return appendNumeric(buffer, value)
}

func appendNumeric(buffer []byte, value Value) []byte {
	if value.pointer == nil && value.extra == 0 {
		return strconv.AppendInt(buffer, value.number, 10)
	}
	return value.Numeric().Append(buffer, 'f')
}

// The binary format is four 16-bit fields (digit count, weight, sign, scale) and base-10000 digits.
const (
	numericPositive         = 0x0000
	numericNegative         = 0x4000
	numericNaN              = 0xc000
	numericInfinity         = 0xd000
	numericNegativeInfinity = 0xf000
)

func (numericCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if len(data) < 8 || len(data) != 8+2*int(binary.BigEndian.Uint16(data)) {
		return Null, newBinaryError(t)
	}
	weight, sign := int(int16(binary.BigEndian.Uint16(data[2:]))), binary.BigEndian.Uint16(data[4:])
	scale := int(binary.BigEndian.Uint16(data[6:]))
	switch {
	case sign == numericNaN:
		return NewNumeric(&apd.Decimal{Form: apd.NaN})
	case sign == numericInfinity || sign == numericNegativeInfinity:
		return NewNumeric(&apd.Decimal{Form: apd.Infinite, Negative: sign == numericNegativeInfinity})
	case sign != numericPositive && sign != numericNegative || scale > MaxNumericScale:
		return Null, newBinaryError(t)
	}
	digits := []byte{'0'}
	for data = data[8:]; len(data) > 0; data, weight = data[2:], weight-1 {
		group := binary.BigEndian.Uint16(data)
		if group > 9999 {
			return Null, newBinaryError(t)
		}
		digits = appendPadded(digits, int64(group), 4)
	}
	decimal := &apd.Decimal{Negative: sign == numericNegative, Exponent: int32(4 * (weight + 1))}
	decimal.Coeff.SetString(string(digits), 10)
	return NewNumeric(Rescale(decimal, scale, apd.RoundDown))
}

func (numericCodec) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	decimal := value.Numeric()
	var groups []uint16
	sign, scale, weight := numericPositive, int(-decimal.Exponent), 0
	switch {
	case decimal.Form == apd.Infinite:
		// PostgreSQL sends the header bits of an infinity as its scale.
		if sign, scale = numericInfinity, 32; decimal.Negative {
			sign = numericNegativeInfinity
		}
	case decimal.Form != apd.Finite:
		sign = numericNaN
	case !decimal.IsZero():
		if decimal.Negative {
			sign = numericNegative
		}
		digits := decimal.Coeff.String() + "000"[:-scale&3]
		digits = "000"[:-len(digits)&3] + digits
		weight = len(digits)/4 - (scale+3)/4 - 1
		for ; digits != ""; digits = digits[4:] {
			group, _ := strconv.Atoi(digits[:4])
			groups = append(groups, uint16(group))
		}
		for groups[len(groups)-1] == 0 {
			groups = groups[:len(groups)-1]
		}
	}
	for _, field := range append([]uint16{uint16(len(groups)), uint16(weight), uint16(sign), uint16(scale)}, groups...) {
		buffer = binary.BigEndian.AppendUint16(buffer, field)
	}
	return buffer
}

// appendPadded appends a non-negative number with leading zeros up to width.
func appendPadded(buffer []byte, number int64, width int) []byte {
	for limit := int64(10); width > 1; width, limit = width-1, limit*10 {
		if number < limit {
			buffer = append(buffer, '0')
		}
	}
	return strconv.AppendInt(buffer, number, 10)
}
