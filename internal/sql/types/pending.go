package types

import (
	"time"

	"spate/internal/row"
)

// The declarations in this file are the final API; their implementations are being written.
type (
	boolCodec     struct{ pseudoCodec }
	byteaCodec    struct{ pseudoCodec }
	textCodec     struct{ pseudoCodec }
	integerCodec  struct{ pseudoCodec }
	oidCodec      struct{ pseudoCodec }
	jsonCodec     struct{ pseudoCodec }
	floatCodec    struct{ pseudoCodec }
	dateTimeCodec struct{ pseudoCodec }
	intervalCodec struct{ pseudoCodec }
	numericCodec  struct{ pseudoCodec }
	uuidCodec     struct{ pseudoCodec }
	recordCodec   struct{ pseudoCodec }
	arrayCodec    struct{ pseudoCodec }
	vectorCodec   struct{ pseudoCodec }
	enumCodec     struct{ pseudoCodec }
)

func (t *Type) formatModifier() string { return "" }

// Compare orders two values of one kind as ORDER BY does: NULL equals NULL and sorts last.
func Compare(a, b Value) int { return 0 }

// Hash mixes value into seed. Values that compare equal hash equally within one process.
func Hash(seed uint64, value Value) uint64 { return 0 }

// AppendKey appends value (NULL included) as one tuple element. Bytewise order is the order of Compare,
// so the result also serves as a map key for grouping.
func AppendKey(buffer []byte, value Value, descending bool) []byte { return nil }

// IsOrdered reports whether t has equality and order, and so can be a key. json has neither.
func (t *Type) IsOrdered() bool { return true }

// IsKeyDecodable reports whether DecodeKey restores values of t exactly. It is false where equal values
// can differ: numeric, floats, character(n), interval, jsonb, arrays and records.
func (t *Type) IsKeyDecodable() bool { return true }

// DecodeKey returns the first element of tuple, in either direction, and the remaining bytes.
func (t *Type) DecodeKey(tuple []byte) (Value, []byte, error) { return Null, nil, nil }

// AppendField appends value as the field of column. It appends nothing for NULL.
func (t *Type) AppendField(buffer []byte, column row.ColumnID, value Value) []byte { return nil }

// EncodeField returns the field that AppendField writes, for use as the operand of a row.Condition.
func (t *Type) EncodeField(column row.ColumnID, value Value) row.Field { return row.Field{} }

// DecodeField converts a stored field; Absent and Null give NULL. The result may alias field.Bytes.
func (t *Type) DecodeField(field row.Field) (Value, error) { return Null, nil }

// IsFieldOrdered reports whether a row.Condition on fields of t agrees with Compare.
func (t *Type) IsFieldOrdered() bool { return false }

// WithModifierArguments returns t with the modifier written in SQL, as in numeric(10,2) or varchar(20).
func (t *Type) WithModifierArguments(arguments []int32) (*Type, error) { return t, nil }

// ApplyModifier rounds, pads or truncates value to the modifier of t. isExplicit selects the rule of
// CAST, which truncates strings, instead of that of assignment, which refuses them.
func (t *Type) ApplyModifier(value Value, isExplicit bool) (Value, error) { return value, nil }

// QuoteIdentifier quotes name if SQL requires it.
func QuoteIdentifier(name string) string { return name }

// QuoteLiteral returns text as a string constant.
func QuoteLiteral(text string) string { return text }

// SplitQualifiedName splits a dotted name, removes quotes and folds unquoted parts to lower case.
func SplitQualifiedName(text string) ([]string, error) { return nil, nil }

// ParseNumberLiteral converts an unquoted SQL number to the first of int4, int8 and numeric that holds it.
func ParseNumberLiteral(text string) (Value, *Type, error) { return Null, nil, nil }

// LoadTimeZone resolves a value of the TimeZone setting, ignoring case. Results are cached.
func LoadTimeZone(name string) (*time.Location, error) { return time.UTC, nil }

// NewTimestamp returns instant as a timestamptz.
func NewTimestamp(instant time.Time) Value { return Null }

// GetElement evaluates array[subscripts...]. A subscript out of range gives NULL.
func (a *Array) GetElement(subscripts ...int64) Value { return Null }

// GetSlice evaluates array[lower:upper]... Pass math.MinInt64 or math.MaxInt64 for an omitted bound.
func (a *Array) GetSlice(lower, upper []int64) Value { return Null }

// SetElement returns a copy of array (which may be NULL) after array[subscripts...] := element.
func SetElement(array, element Value, subscripts ...int64) (Value, error) { return Null, nil }

// StackArrays evaluates ARRAY[...] whose items are arrays, giving one more dimension.
func StackArrays(arrays []Value) (Value, error) { return Null, nil }
