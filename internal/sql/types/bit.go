package types

import (
	"encoding/binary"
	"fmt"
	"strconv"

	"spate/internal/sql/sqlerr"
)

// A bit string is the text of its digits, whose bytewise order is that of PostgreSQL.

// maxBitModifier bounds the declared length of a bit string.
const maxBitModifier = maxStringModifier

type bitCodec struct{ textCodec }

func (bitCodec) parseText(_ *Type, text string, _ Environment) (Value, error) {
	base, baseName := 2, "binary"
	if text != "" && text[0]|0x20 == 'x' {
		text, base, baseName = text[1:], 16, "hexadecimal"
	} else if text != "" && text[0]|0x20 == 'b' {
		text = text[1:]
	}
	var digits []byte
	for _, character := range text {
		number, err := strconv.ParseUint(string(character), base, 8)
		if err != nil {
			return Null, sqlerr.New(sqlerr.InvalidTextRepresentation, `"%c" is not a valid %s digit`, character, baseName)
		} else if base == 16 {
			digits = fmt.Appendf(digits, "%04b", number)
		}
	}
	if base == 2 {
		return NewText(text), nil
	}
	return NewBytes(digits), CheckValueSize(int64(len(digits)))
}

// The binary format is the number of bits, and then the bits from the highest of each byte.
func (bitCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if len(data) < 4 || (int64(binary.BigEndian.Uint32(data))+7)/8 != int64(len(data)-4) {
		return Null, newBinaryError(t)
	} else if err := CheckValueSize(8 * int64(len(data))); err != nil {
		return Null, err
	}
	digits := make([]byte, binary.BigEndian.Uint32(data))
	for index := range digits {
		digits[index] = '0' + data[4+index/8]>>(7-index%8)&1
	}
	return NewBytes(digits), nil
}

func (bitCodec) appendBinary(_ *Type, buffer []byte, value Value) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(value.Bytes())))
	for index, digit := range value.Bytes() {
		if index%8 == 0 {
			buffer = append(buffer, 0)
		}
		buffer[len(buffer)-1] |= (digit & 1) << (7 - index%8)
	}
	return buffer
}

func (t *Type) applyBitLength(digits string, isExplicit bool) (Value, error) {
	switch length := int(t.Modifier); {
	case len(digits) == length || len(digits) < length && t.Is(VarBit):
		return NewText(digits), nil
	case isExplicit:
		padded, err := padText(digits[:min(length, len(digits))], "0", length-len(digits))
		return NewText(padded), err
	case t.Is(VarBit):
		return Null, sqlerr.New(sqlerr.StringDataRightTruncation, "bit string too long for type %s", t)
	}
	return Null, sqlerr.New(sqlerr.StringDataLengthMismatch, "bit string length %d does not match type %s", len(digits), t)
}
