package builtin

import (
	"bytes"
	"strings"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineCast("bit varbit", "bit varbit", Implicit, Immutable, nil)
	defineCast("bit", "int4", Explicit, Immutable, newBitsToIntegerCast(types.Int4))
	defineCast("bit", "int8", Explicit, Immutable, newBitsToIntegerCast(types.Int8))

	define("&(bit, bit) bit", newBitwiseOperator("AND", func(left, right byte) byte { return left & right }))
	define("|(bit, bit) bit", newBitwiseOperator("OR", func(left, right byte) byte { return left | right }))
	define("#(bit, bit) bit", newBitwiseOperator("XOR", func(left, right byte) byte { return left ^ right }))
	define("~(bit) bit", func(_ Session, bits value) (value, error) {
		return types.NewText(strings.Map(func(digit rune) rune { return digit ^ 1 }, bits.Text())), nil
	})
	define("<<(bit, int4) bit", func(_ Session, bits, count value) (value, error) { return shiftBitsLeft(bits.Text(), count.Int()), nil })
	define(">>(bit, int4) bit", func(_ Session, bits, count value) (value, error) {
		return shiftBitsLeft(bits.Text(), -count.Int()), nil
	})
	define("||(varbit, varbit) varbit", func(_ Session, left, right value) (value, error) {
		if err := types.CheckValueSize(int64(len(left.Text()) + len(right.Text()))); err != nil {
			return null, err
		}
		return types.NewText(left.Text() + right.Text()), nil
	})
	defineEach("length bit_length", "T(bit) int4", byteUnit.getLength)
	define("octet_length(bit) int4", func(_ Session, bits value) (value, error) { return newInt((len(bits.Text()) + 7) / 8), nil })
	define("bit_count(bit) int8", func(_ Session, bits value) (value, error) { return newInt(strings.Count(bits.Text(), "1")), nil })
	defineOptional("substring(bit, int4 [int4]) bit", byteUnit.getSubstring)
	defineOptional("overlay(bit, bit, int4 [int4]) bit", byteUnit.overlaySubstring)
	define("position(bit, bit) int4", func(session Session, bits, part value) (value, error) {
		if bits.Text() == "" {
			return newInt(0), nil
		}
		return byteUnit.findSubstring(session, bits, part)
	})
	define("get_bit(bit, int4) int4", func(_ Session, bits, index value) (value, error) {
		if err := checkBitIndex(bits, index); err != nil {
			return null, err
		}
		return newInt(int(bits.Bytes()[index.Int()] & 1)), nil
	})
	define("set_bit(bit, int4, int4) bit", func(_ Session, arguments []value) (value, error) {
		if err := checkBitIndex(arguments[0], arguments[1]); err != nil {
			return null, err
		} else if arguments[2].Int()&^1 != 0 {
			return null, sqlerr.New(sqlerr.InvalidParameterValue, "new bit must be 0 or 1")
		}
		digits := bytes.Clone(arguments[0].Bytes())
		digits[arguments[1].Int()] = '0' + byte(arguments[2].Int())
		return types.NewBytes(digits), nil
	})
}

func checkBitIndex(bits, index value) error {
	if length := int64(len(bits.Text())); index.Int() < 0 || index.Int() >= length {
		return sqlerr.New(sqlerr.ArraySubscriptError, "bit index %d out of valid range (0..%d)", index.Int(), length-1)
	}
	return nil
}

func newBitwiseOperator(name string, combine func(left, right byte) byte) Binary {
	return func(_ Session, left, right value) (value, error) {
		if len(left.Text()) != len(right.Text()) {
			return null, sqlerr.New(sqlerr.StringDataLengthMismatch, "cannot %s bit strings of different sizes", name)
		}
		digits := bytes.Clone(left.Bytes())
		for index, digit := range right.Bytes() {
			digits[index] = '0' | combine(digits[index], digit)
		}
		return types.NewBytes(digits), nil
	}
}

func shiftBitsLeft(digits string, count int64) value {
	zeros := strings.Repeat("0", int(min(max(count, -count), int64(len(digits)))))
	if count < 0 {
		return types.NewText(zeros + digits[:len(digits)-len(zeros)])
	}
	return types.NewText(digits[len(zeros):] + zeros)
}

func newBitsToIntegerCast(target *sqlType) Unary {
	return func(_ Session, bits value) (value, error) {
		width, number := 8*int(target.Size), int64(0)
		if len(bits.Text()) > width {
			return null, sqlerr.New(sqlerr.NumericValueOutOfRange, "%s out of range", target.GetSQLName())
		}
		for _, digit := range bits.Bytes() {
			number = number<<1 | int64(digit&1)
		}
		return types.NewInt(number << (64 - width) >> (64 - width)), nil
	}
}

// newIntegerToBitsCast takes as many of the lowest bits as target has, and extends the sign.
func newIntegerToBitsCast(target *sqlType) Cast {
	return Cast{Convert: func(_ Session, number value) (value, error) {
		digits := make([]byte, max(target.Modifier, 1))
		for index := range digits {
			digits[index] = '0' + byte(number.Int()>>(len(digits)-1-index)&1)
		}
		return types.NewBytes(digits), nil
	}}
}
