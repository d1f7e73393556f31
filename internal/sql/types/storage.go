package types

import (
	"encoding/binary"
	"math"
	"strings"

	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/sql/sqlerr"
)

// AppendKey appends value (NULL included) as one tuple element. Bytewise order is the order of Compare,
// so the result also serves as a map key for grouping.
func AppendKey(buffer []byte, value Value, descending bool) []byte {
	start := len(buffer)
	switch value.kind {
	case KindInt, KindBool:
		buffer = keys.AppendInteger(buffer, value.number)
	case KindText:
		buffer = keys.AppendBytes(buffer, value.Bytes())
	case KindNull:
		buffer = keys.AppendNull(buffer)
	case KindCaselessText:
		buffer = keys.AppendBytes(buffer, NewText(strings.ToLower(value.Text())).Bytes())
	case KindPaddedText:
		buffer = keys.AppendBytes(buffer, NewText(TrimPadding(value.Text())).Bytes())
	case KindFloat:
		buffer = keys.AppendInteger(buffer, getFloatOrder(value.Float()))
	default:
		buffer = keys.AppendBytes(buffer, encodeCompoundKey(value))
	}
	if descending {
		keys.InvertElements(buffer[start:])
	}
	return buffer
}

// GetKeyKind returns the kind of element that AppendKey writes for a value of t that is not NULL.
func (t *Type) GetKeyKind() keys.ElementKind {
	if t.Kind == KindInt || t.Kind == KindBool || t.Kind == KindFloat {
		return keys.IntegerElement
	}
	return keys.BytesElement
}

// encodeCompoundKey returns an order-preserving byte string for a value that has several parts.
func encodeCompoundKey(value Value) (key []byte) {
	switch value.kind {
	case KindNumeric:
		return encodeNumericKey(value)
	case KindInterval:
		days, microseconds := value.Interval().getSpan()
		return keys.AppendInteger(keys.AppendInteger(key, days), microseconds)
	case KindJSONB:
		return encodeJSONBKey(value)
	}
	for _, element := range value.Elements() {
		key = AppendKey(key, element, false)
	}
	if value.kind == KindArray {
		key = append(key, 0) // sorts below every element
		for _, number := range value.Array().getShapeOrder() {
			key = keys.AppendInteger(key, int64(number))
		}
	}
	return key
}

// IsKeyDecodable reports whether DecodeKey restores values of t exactly. It is false where equal values
// can differ: numeric, floats, character(n), citext, interval, jsonb, arrays and records.
func (t *Type) IsKeyDecodable() bool {
	return t.Kind == KindInt || t.Kind == KindText || t.Kind == KindBool
}

// IsFieldOrdered reports whether the order of row.Ordered on fields of t agrees with Compare.
func (t *Type) IsFieldOrdered() bool { return t.IsKeyDecodable() }

// fieldEncodings holds the kinds whose fields a row.Condition compares in another order than row.Ordered.
var fieldEncodings = map[Kind]row.Encoding{
	KindFloat: row.Float, KindNumeric: row.Decimal, KindPaddedText: row.Padded, KindCaselessText: row.Caseless, KindInterval: row.Interval,
}

// IsFieldComparable reports whether EncodeCondition supports t.
func (t *Type) IsFieldComparable() bool {
	return t.IsFieldOrdered() || fieldEncodings[t.Kind] != row.Ordered
}

// EncodeCondition returns a condition that compares the fields of column with value as Compare does. value is of type t, or NULL
// in a test for NULL.
func (t *Type) EncodeCondition(column row.ColumnID, value Value, accepted row.Ordering) row.Condition {
	condition := row.Condition{Operand: t.EncodeField(column, value), Accepted: accepted, Encoding: fieldEncodings[t.Kind]}
	if t.Kind == KindNumeric {
		condition.Scale = uint8(t.getUnitScale()) // only fixed-point types have integer fields
	}
	return condition
}

// DecodeKey returns the first element of tuple, in either direction, and the remaining bytes.
// It requires IsKeyDecodable. The result may alias tuple.
func (t *Type) DecodeKey(tuple []byte) (Value, []byte, error) {
	if number, length := keys.DecodeInteger(tuple); length > 0 && (t.Kind == KindInt || t.Kind == KindBool) {
		return Value{kind: t.Kind, number: number}, tuple[length:], nil
	}
	switch element, rest, _ := keys.DecodeElement(tuple); {
	case element.Kind == keys.BytesElement && t.Kind == KindText:
		return NewBytes(element.Bytes), rest, nil
	case element.Kind == keys.NullElement:
		return Null, rest, nil
	}
	return Null, nil, newCorruptionError(t)
}

func newCorruptionError(t *Type) error {
	return sqlerr.New(sqlerr.DataCorrupted, "stored data is not a valid value of type %s", t.GetSQLName())
}

// AppendField appends value as the field of column. It appends nothing for NULL.
func (t *Type) AppendField(buffer []byte, column row.ColumnID, value Value) []byte {
	switch value.kind {
	case KindNull:
		return buffer
	case KindInt, KindBool:
		return row.AppendInteger(buffer, column, value.number)
	}
	return row.AppendBytes(buffer, column, t.encodeFieldBytes(value))
}

// EncodeField returns the field that AppendField writes, for use as the operand of a row.Condition.
func (t *Type) EncodeField(column row.ColumnID, value Value) row.Field {
	switch value.kind {
	case KindNull:
		return row.Field{Column: column}
	case KindInt, KindBool:
		return row.Field{Column: column, Kind: row.Integer, Integer: value.number}
	}
	return row.Field{Column: column, Kind: row.Bytes, Bytes: t.encodeFieldBytes(value)}
}

// A stored array or record is a sequence of row fields with these repeated column IDs.
const (
	elementColumn    = 1
	lengthColumn     = 2
	lowerBoundColumn = 3
)

func (t *Type) encodeFieldBytes(value Value) (data []byte) {
	switch value.kind {
	case KindFloat:
		return binary.BigEndian.AppendUint64(nil, uint64(value.number))
	case KindNumeric:
		return appendNumeric(nil, value)
	case KindInterval:
		return Interval.AppendBinary(nil, value)
	case KindArray:
		for _, dimension := range value.Array().dimensions {
			data = row.AppendInteger(data, lengthColumn, int64(dimension.Length))
			data = row.AppendInteger(data, lowerBoundColumn, int64(dimension.LowerBound))
		}
	case KindRecord:
	default:
		return value.Bytes()
	}
	for _, element := range value.Elements() {
		if element.IsNull() {
			data = row.AppendNull(data, elementColumn)
		}
		data = t.AppendField(data, elementColumn, element)
		enforceFormattedSize(len(data))
	}
	return data
}

// DecodeField converts a stored field; Absent and Null give NULL. The result may alias field.Bytes.
func (t *Type) DecodeField(field *row.Field) (Value, error) {
	switch {
	case field.Kind == row.Integer && (t.Kind == KindInt || t.Kind == KindBool):
		return Value{kind: t.Kind, number: field.Integer}, nil
	case field.Kind == row.Bytes:
		return t.decodeFieldBytes(field.Bytes)
	case field.Kind == row.Integer && t.IsFixedPoint():
		return NewSmallNumeric(field.Integer, t.getUnitScale()), nil
	case field.Kind == row.Integer:
		return Null, newCorruptionError(t)
	}
	return Null, nil
}

func (t *Type) decodeFieldBytes(data []byte) (Value, error) {
	switch t.Kind {
	case KindText, KindPaddedText, KindCaselessText, KindJSONB:
		return newString(t.Kind, aliasString(data)), nil
	case KindFloat:
		if len(data) == 8 {
			return NewFloat(math.Float64frombits(binary.BigEndian.Uint64(data))), nil
		}
	case KindNumeric:
		return parseNumeric(aliasString(data))
	case KindInterval:
		return Interval.ParseBinary(data)
	case KindArray, KindRecord:
		return t.decodeElements(data)
	}
	return Null, newCorruptionError(t)
}

func (t *Type) decodeElements(data []byte) (Value, error) {
	var elements []Value
	var dimensions []Dimension
	for length := 0; len(data) > 0; {
		var field row.Field
		field, data = row.DecodeField(data)
		elementType := t.Element
		if len(elements) < len(t.Fields) {
			elementType = t.Fields[len(elements)].Type
		}
		switch {
		case field.Column == lengthColumn:
			length = int(field.Integer)
		case field.Column == lowerBoundColumn:
			dimensions = append(dimensions, Dimension{Length: length, LowerBound: int(field.Integer)})
		case field.Column != elementColumn || elementType == nil:
			return Null, newCorruptionError(t)
		default:
			element, err := elementType.DecodeField(&field)
			if err != nil {
				return Null, err
			}
			elements = append(elements, element)
		}
	}
	if t.Kind == KindArray {
		return NewShapedArray(elements, dimensions), nil
	}
	return NewRecord(t, append(elements, make([]Value, len(t.Fields)-len(elements))...)), nil
}
