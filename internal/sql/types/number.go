package types

import (
	"encoding/binary"
	"errors"
	"math"
	"math/big"
	"regexp"
	"strconv"
	"strings"

	"spate/internal/sql/sqlerr"
)

type integerCodec struct{}

func (integerCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	number, err := parseInteger(trimSpace(text))
	if minimum, maximum := t.GetIntegerRange(); errors.Is(err, strconv.ErrRange) || number < minimum || number > maximum {
		return Null, newInputRangeError(t, text)
	} else if err != nil {
		// As in PostgreSQL, an overflow of the leading digits is reported before the junk after them.
		_, unsigned := cutSign(trimSpace(text))
		if leading, _ := strconv.ParseUint(unsigned[:countDigits(unsigned)], 10, 64); leading/10 > uint64(maximum/10) {
			return Null, newInputRangeError(t, text)
		}
		return Null, newSyntaxError(t, text)
	}
	return NewInt(number), nil
}

// parseShortDecimal accepts 1 to 18 digits and nothing else, which is most of the input of COPY.
func parseShortDecimal(text string) (number int64, ok bool) {
	for index := range len(text) {
		if !isDigit(text[index]) {
			return 0, false
		}
		number = number*10 + int64(text[index]-'0')
	}
	return number, text != "" && len(text) <= 18
}

// parseInteger accepts underscores between digits and the prefixes 0x, 0o and 0b.
func parseInteger(text string) (int64, error) {
	if hasRadixPrefix(text) {
		return strconv.ParseInt(text, 0, 64)
	}
	return strconv.ParseInt(removeDigitSeparators(text), 10, 64)
}

func hasRadixPrefix(text string) bool {
	_, digits := cutSign(text)
	return len(digits) > 2 && digits[0] == '0' && strings.IndexByte("xXoObB", digits[1]) >= 0
}

func cutSign(text string) (isNegative bool, unsigned string) {
	if text != "" && (text[0] == '-' || text[0] == '+') {
		return text[0] == '-', text[1:]
	}
	return false, text
}

// removeDigitSeparators removes the underscores of text if each lies between two digits.
func removeDigitSeparators(text string) string {
	if strings.IndexByte(text, '_') < 0 {
		return text
	}
	for index := range len(text) {
		if text[index] == '_' && (index == 0 || index == len(text)-1 || !isDigit(text[index-1]) || !isDigit(text[index+1])) {
			return text
		}
	}
	return strings.ReplaceAll(text, "_", "")
}

func newInputRangeError(t *Type, text string) error {
	return sqlerr.New(sqlerr.NumericValueOutOfRange, `value "%s" is out of range for type %s`, text, t.GetSQLName())
}

func (integerCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	return strconv.AppendInt(buffer, value.number, 10)
}

func (integerCodec) parseBinary(t *Type, data []byte) (Value, error) {
	if len(data) != int(t.Size) {
		return Null, newBinaryError(t)
	}
	switch t.Size {
	case 2:
		return NewInt(int64(int16(binary.BigEndian.Uint16(data)))), nil
	case 4:
		return NewInt(int64(int32(binary.BigEndian.Uint32(data)))), nil
	}
	return NewInt(int64(binary.BigEndian.Uint64(data))), nil
}

func (integerCodec) appendBinary(t *Type, buffer []byte, value Value) []byte {
	switch t.Size {
	case 2:
		return binary.BigEndian.AppendUint16(buffer, uint16(value.number))
	case 4:
		return binary.BigEndian.AppendUint32(buffer, uint32(value.number))
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(value.number))
}

// ParseNumberLiteral converts an unquoted SQL number to the first of int4, int8 and numeric that holds it.
func ParseNumberLiteral(text string) (Value, *Type, error) {
	number, err := int64(0), strconv.ErrSyntax
	if !strings.Contains(text, ".") { // The error of strconv would allocate.
		number, err = parseInteger(text)
	}
	switch {
	case err != nil:
		value, err := parseNumeric(text)
		return value, Numeric, err
	case number == int64(int32(number)):
		return NewInt(number), Int4, nil
	}
	return NewInt(number), Int8, nil
}

type floatCodec struct{}

func (floatCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	trimmed := strings.ToLower(trimSpace(text))
	exponentMarker := "e"
	if _, unsigned := cutSign(trimmed); unsigned == "nan" {
		return NewFloat(math.NaN()), nil
	} else if strings.HasPrefix(unsigned, "0x") {
		if exponentMarker = "p"; !strings.Contains(trimmed, "p") {
			trimmed += "p0"
		}
	}
	number, err := strconv.ParseFloat(trimmed, 8*int(t.Size))
	mantissa, _, _ := strings.Cut(trimmed, exponentMarker)
	switch {
	case errors.Is(err, strconv.ErrSyntax) || strings.Contains(trimmed, "_"):
		return Null, newSyntaxError(t, text)
	case err != nil || number == 0 && strings.ContainsAny(mantissa, "123456789"):
		return Null, sqlerr.New(sqlerr.NumericValueOutOfRange, `"%s" is out of range for type %s`, text, t.GetSQLName())
	}
	return NewFloat(number), nil
}

func (floatCodec) appendText(t *Type, buffer []byte, value Value, _ Environment) []byte {
	number, bitSize := value.Float(), 8*int(t.Size)
	switch {
	case math.IsNaN(number):
		return append(buffer, "NaN"...)
	case math.IsInf(number, 1):
		return append(buffer, "Infinity"...)
	case math.IsInf(number, -1):
		return append(buffer, "-Infinity"...)
	}
	lowest, highest, maxExactInteger := 1e-4, 1e15, float64(1<<53)
	if bitSize == 32 {
		lowest, highest, maxExactInteger = float64(float32(1e-4)), 1e6, 1<<24
	}
	switch magnitude := math.Abs(number); {
	case magnitude == 0 || magnitude >= lowest && magnitude < highest:
		return strconv.AppendFloat(buffer, number, 'f', -1, bitSize)
	case magnitude < maxExactInteger:
		return strconv.AppendFloat(buffer, number, 'e', -1, bitSize)
	}
	return append(buffer, formatLargeFloat(number, bitSize)...)
}

// formatLargeFloat returns the shortest digits that are strictly closer to number than to its neighbours.
// strconv also accepts the midpoint, which only a float with a unit in the last place above 1 can hit.
func formatLargeFloat(number float64, bitSize int) string {
	const exactPrecision = 1100
	text := strconv.FormatFloat(number, 'e', -1, bitSize)
	for precision := max(0, strings.IndexByte(text, 'e')-strings.IndexByte(text, '.')-1); ; {
		// The mirror image of number in the printed value is a float exactly when that value is a midpoint.
		mirror, _, _ := big.ParseFloat(text, 10, exactPrecision, big.ToNearestEven)
		mirror.Sub(mirror.Add(mirror, mirror), big.NewFloat(number))
		neighbour, accuracy := mirror.Float64()
		if neighbour == number || accuracy != big.Exact || bitSize == 32 && float64(float32(neighbour)) != neighbour {
			return text
		}
		if !strings.Contains(text, ".") {
			precision = 0
		}
		precision++
		text = strconv.FormatFloat(number, 'e', precision, bitSize)
	}
}

func (floatCodec) parseBinary(t *Type, data []byte) (Value, error) {
	switch {
	case len(data) != int(t.Size):
		return Null, newBinaryError(t)
	case t.Size == 4:
		return NewFloat(float64(math.Float32frombits(binary.BigEndian.Uint32(data)))), nil
	}
	return NewFloat(math.Float64frombits(binary.BigEndian.Uint64(data))), nil
}

func (floatCodec) appendBinary(t *Type, buffer []byte, value Value) []byte {
	if math.IsNaN(value.Float()) {
		const quietNaN = 0x7ff8 << 48
		value.number = quietNaN
	}
	if t.Size == 4 {
		return binary.BigEndian.AppendUint32(buffer, math.Float32bits(float32(value.Float())))
	}
	return binary.BigEndian.AppendUint64(buffer, uint64(value.number))
}

// oidCodec serves oid and its alias types.
type oidCodec struct{ integerCodec }

// oidWithRadix matches the octal and hexadecimal forms of strtoul.
var oidWithRadix = regexp.MustCompile(`^[+-]?0(?:\d+|[xX][[:xdigit:]]+)$`)

func (oidCodec) parseText(t *Type, text string, environment Environment) (Value, error) {
	isAlias := !t.Is(ObjectID)
	digits, base := trimSpace(text), 10
	if oidWithRadix.MatchString(digits) {
		base = 0
	}
	number, err := strconv.ParseInt(digits, base, 64)
	switch {
	case err == nil && number >= math.MinInt32 && number <= math.MaxUint32:
		return NewInt(int64(OID(number))), nil
	case !errors.Is(err, strconv.ErrSyntax):
		return Null, newInputRangeError(ObjectID, text)
	case !isAlias:
		return Null, newSyntaxError(t, text)
	case text == "-":
		return NewInt(0), nil
	}
	if t.Is(RegType) {
		if builtin := lookupSQLName(text); builtin != nil {
			return NewInt(int64(builtin.OID)), nil
		}
	}
	resolver, ok := environment.(ObjectResolver)
	if !ok {
		return Null, sqlerr.NewUnsupported("a name of type %s in this context", t.Name)
	}
	oid, err := resolver.LookupObjectID(t, text)
	return NewInt(int64(oid)), err
}

func (c oidCodec) appendText(t *Type, buffer []byte, value Value, environment Environment) []byte {
	if oid := OID(value.number); !t.Is(ObjectID) {
		if oid == 0 {
			return append(buffer, '-')
		}
		if builtin := LookupOID(oid); builtin != nil && t.Is(RegType) {
			if namer, ok := environment.(BuiltinTypeNamer); ok {
				return append(buffer, namer.FormatBuiltinType(builtin)...)
			}
			return append(buffer, builtin.GetSQLName()...)
		}
		if resolver, ok := environment.(ObjectResolver); ok {
			if name := resolver.LookupObjectName(t, oid); name != "" {
				return append(buffer, name...)
			}
		}
	}
	return c.integerCodec.appendText(t, buffer, value, nil)
}

func (c oidCodec) parseBinary(t *Type, data []byte) (Value, error) {
	value, err := c.integerCodec.parseBinary(t, data)
	return NewInt(int64(OID(value.number))), err
}

// transactionIDCodec has the formats of oid.
type transactionIDCodec struct{ oidCodec }

func (transactionIDCodec) parseText(_ *Type, text string, _ Environment) (Value, error) {
	return ObjectID.ParseText(text, nil)
}

func (transactionIDCodec) appendText(_ *Type, buffer []byte, value Value, _ Environment) []byte {
	return ObjectID.AppendText(buffer, value, nil)
}
