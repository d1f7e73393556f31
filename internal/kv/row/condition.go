package row

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"strconv"
)

// Ordering is a set of comparison results.
type Ordering uint8

// Comparison results. IsNull is the result for a NULL field.
const (
	Less Ordering = 1 << iota
	Equal
	Greater
	IsNull
)

// Encoding says how the fields of a column are ordered.
type Encoding uint8

// Encodings. NaN is the greatest number, and equals itself.
const (
	// Ordered fields compare numerically if they are integers, and otherwise bytewise.
	Ordered Encoding = iota
	// Float fields are big-endian float64 values.
	Float
	// Decimal fields are text without an exponent, or integers in units of 10^-Condition.Scale.
	Decimal
	// Padded fields are text whose trailing spaces do not count, and Caseless fields compare in lower case.
	Padded
	Caseless
	// Interval fields are big-endian microseconds (8 bytes), days and months (4 bytes each). A month equals 30 days.
	Interval
)

// Condition compares the field Operand.Column with Operand. For example, Less|Equal is <=, and Less|Equal|Greater is IS NOT NULL.
type Condition struct {
	// Operand is text if Encoding is Decimal.
	Operand  Field
	Accepted Ordering
	Encoding Encoding
	Scale    uint8
	// Missing is the result for an absent field. 0 stands for IsNull.
	Missing Ordering
	// With IsList, Operand.Bytes is a sorted list of fields. The result is Equal if one of them is, and otherwise Greater.
	IsList bool
}

// SetList replaces the operand of c by operands, which it sorts. None may be NULL.
func (c *Condition) SetList(operands []Field) {
	slices.SortFunc(operands, func(left, right Field) int { return c.compareFields(&left, &right) })
	items := make([][]byte, len(operands))
	for index, operand := range operands {
		if operand.Kind == Integer {
			items[index] = AppendInteger(nil, operand.Column, operand.Integer)
		} else {
			items[index] = AppendBytes(nil, operand.Column, operand.Bytes)
		}
	}
	c.IsList, c.Operand.Bytes = true, EncodeSortedList(items)
}

// Matches reports whether encoded satisfies every condition.
func Matches(encoded []byte, conditions []Condition) bool {
	for index := range conditions {
		if condition := &conditions[index]; condition.Accepted&condition.CompareRow(encoded) == 0 {
			return false
		}
	}
	return true
}

// CompareRow returns the result of the comparison for the row encoded.
func (c *Condition) CompareRow(encoded []byte) Ordering {
	var field Field
	field.AdvanceTo(encoded, c.Operand.Column)
	switch {
	case field.Column != c.Operand.Column:
		return cmp.Or(c.Missing, IsNull)
	case field.Kind == Null:
		return IsNull
	case !c.IsList:
		return Less << (1 + c.compareFields(&field, &c.Operand))
	}
	return SearchSortedList(c.Operand.Bytes, func(item []byte) int {
		var operand Field
		operand.Decode(item)
		return c.compareFields(&field, &operand)
	})
}

func (c *Condition) compareFields(field, operand *Field) int {
	switch {
	case c.Encoding == Decimal && field.Kind == Integer:
		var buffer [48]byte
		return compareDecimals(appendUnits(buffer[:0], field.Integer, int(c.Scale)), operand.Bytes)
	case c.Encoding == Decimal:
		return compareDecimals(field.Bytes, operand.Bytes)
	case field.Kind == Integer:
		return cmp.Compare(field.Integer, operand.Integer)
	case c.Encoding == Float && len(field.Bytes) == 8 && len(operand.Bytes) == 8:
		return cmp.Compare(-decodeFloat(operand.Bytes), -decodeFloat(field.Bytes)) // cmp.Compare puts NaN first
	case c.Encoding == Padded:
		return bytes.Compare(bytes.TrimRight(field.Bytes, " "), bytes.TrimRight(operand.Bytes, " "))
	case c.Encoding == Caseless:
		return bytes.Compare(bytes.ToLower(field.Bytes), bytes.ToLower(operand.Bytes))
	case c.Encoding == Interval && len(field.Bytes) == 16 && len(operand.Bytes) == 16:
		days, microseconds := decodeInterval(field.Bytes)
		operandDays, operandMicroseconds := decodeInterval(operand.Bytes)
		return cmp.Or(cmp.Compare(days, operandDays), cmp.Compare(microseconds, operandMicroseconds))
	}
	return bytes.Compare(field.Bytes, operand.Bytes)
}

// decodeInterval returns whole days, and the microseconds of less than one more day.
func decodeInterval(encoded []byte) (days, microseconds int64) {
	const microsecondsPerDay, daysPerMonth = 86_400_000_000, 30
	total := int64(binary.BigEndian.Uint64(encoded))
	days, microseconds = total/microsecondsPerDay, total%microsecondsPerDay
	if microseconds < 0 {
		days, microseconds = days-1, microseconds+microsecondsPerDay
	}
	return days + int64(int32(binary.BigEndian.Uint32(encoded[8:]))) + daysPerMonth*int64(int32(binary.BigEndian.Uint32(encoded[12:]))), microseconds
}

func decodeFloat(encoded []byte) float64 {
	return math.Float64frombits(binary.BigEndian.Uint64(encoded))
}

// appendUnits appends unitCount × 10^-scale, possibly with leading zeros.
func appendUnits(buffer []byte, unitCount int64, scale int) []byte {
	magnitude := uint64(unitCount)
	if unitCount < 0 {
		buffer, magnitude = append(buffer, '-'), -magnitude
	}
	for range scale {
		buffer = append(buffer, '0')
	}
	buffer = append(strconv.AppendUint(buffer, magnitude, 10), 0)
	point := len(buffer) - 1 - scale
	copy(buffer[point+1:], buffer[point:])
	buffer[point] = '.'
	return buffer
}

// splitDecimal returns the significant digits of text. rank is the sign of a finite number, twice that of an infinite one, and 3 for NaN.
func splitDecimal(text []byte) (rank int, whole, fraction []byte) {
	digits, isNegative := bytes.CutPrefix(text, []byte("-"))
	whole, fraction, _ = bytes.Cut(digits, []byte("."))
	whole, fraction = bytes.TrimLeft(whole, "0"), bytes.TrimRight(fraction, "0")
	switch string(digits) {
	case "NaN":
		return 3, nil, nil
	case "Infinity":
		rank = 2
	default:
		rank = min(len(whole)+len(fraction), 1)
	}
	if isNegative {
		rank = -rank
	}
	return rank, whole, fraction
}

func compareDecimals(left, right []byte) int {
	leftRank, leftWhole, leftFraction := splitDecimal(left)
	rightRank, rightWhole, rightFraction := splitDecimal(right)
	magnitudeOrder := cmp.Or(cmp.Compare(len(leftWhole), len(rightWhole)), bytes.Compare(leftWhole, rightWhole), bytes.Compare(leftFraction, rightFraction))
	return cmp.Or(cmp.Compare(leftRank, rightRank), cmp.Compare(leftRank, 0)*magnitudeOrder)
}
