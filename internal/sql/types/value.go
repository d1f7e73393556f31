// Package types defines SQL values and types: their order, their text and binary wire formats, and
// their stored forms in rows and keys. Behaviour follows PostgreSQL 18 with the builtin locale C.UTF-8.
package types

import (
	"math"
	"unsafe"
)

// Kind is the in-memory representation of a value. Several types share each kind.
type Kind uint8

// Value representations.
const (
	KindNull Kind = iota
	KindBool
	// KindInt holds int2, int4, int8, oid and its aliases, enums (EnumMember.Order), date (days since
	// 2000-01-01), time (microseconds since midnight) and timestamps (microseconds since 2000-01-01).
	KindInt
	KindFloat
	KindNumeric
	// KindText holds byte strings that compare bytewise: text, varchar, name, "char", bytea, uuid
	// (16 bytes), inet, json, void and unknown.
	KindText
	// KindPaddedText holds character(n), whose trailing spaces are ignored in comparisons.
	KindPaddedText
	// KindCaselessText holds citext, which compares in lower case.
	KindCaselessText
	KindInterval
	// KindJSONB holds the canonical text of a jsonb value.
	KindJSONB
	KindArray
	KindRecord
)

// Value is an immutable SQL value of 32 bytes. The zero value is NULL. It does not know its Type.
// An accessor requires the matching kind. Use Compare, not ==.
type Value struct {
	pointer unsafe.Pointer // string data, *apd.Decimal, *Array or *Record
	number  int64          // integer, float bits, string length, numeric coefficient or microseconds
	extra   int64          // numeric scale, or months and days
	kind    Kind
}

// Null is the NULL of every type.
var Null Value

// Kind returns the representation of v.
func (v Value) Kind() Kind { return v.kind }

// IsNull reports whether v is NULL.
func (v Value) IsNull() bool { return v.kind == KindNull }

// NewBool returns a boolean.
func NewBool(value bool) Value {
	if value {
		return Value{kind: KindBool, number: 1}
	}
	return Value{kind: KindBool}
}

// Bool returns a boolean. It is false for NULL.
func (v Value) Bool() bool { return v.number != 0 }

// NewInt returns a value of any type of KindInt.
func NewInt(value int64) Value { return Value{kind: KindInt, number: value} }

// Int returns a value of KindInt.
func (v Value) Int() int64 { return v.number }

// NewFloat returns a float8, or a float4 if value is exactly representable as float32.
func NewFloat(value float64) Value {
	return Value{kind: KindFloat, number: int64(math.Float64bits(value))}
}

// Float returns a float4 or float8.
func (v Value) Float() float64 { return math.Float64frombits(uint64(v.number)) }

// NewText returns a value of any type of KindText.
func NewText(value string) Value { return newString(KindText, value) }

// NewBytes is NewText without a copy. value must never change afterwards.
func NewBytes(value []byte) Value { return NewText(aliasString(value)) }

func newString(kind Kind, value string) Value {
	if value == "" {
		return Value{kind: kind} // The pointer of an empty string would keep its source in memory.
	}
	return Value{kind: kind, pointer: unsafe.Pointer(unsafe.StringData(value)), number: int64(len(value))}
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (v Value) isString() bool {
	return v.kind == KindText || v.kind == KindPaddedText || v.kind == KindCaselessText || v.kind == KindJSONB
}

// Text returns a value of KindText, KindPaddedText, KindCaselessText or KindJSONB, and "" for any other kind.
func (v Value) Text() string { return aliasString(v.Bytes()) }

// Bytes is Text as a slice, which must not be modified.
func (v Value) Bytes() []byte {
	if !v.isString() {
		return nil
	}
	return unsafe.Slice((*byte)(v.pointer), v.number)
}

// Duration is the content of an interval. The three parts are independent, as in PostgreSQL.
type Duration struct {
	Microseconds int64
	Days         int32
	Months       int32
}

// NewInterval returns an interval.
func NewInterval(value Duration) Value {
	return Value{kind: KindInterval, number: value.Microseconds, extra: int64(value.Months)<<32 | int64(uint32(value.Days))}
}

// Interval returns an interval.
func (v Value) Interval() Duration {
	return Duration{Microseconds: v.number, Days: int32(v.extra), Months: int32(v.extra >> 32)}
}

// Dimension is the extent of an array along one axis.
type Dimension struct{ Length, LowerBound int }

// Array is the content of an array value.
type Array struct {
	// Elements are in row-major order.
	Elements []Value
	// dimensions is nil for an empty array, and for one dimension with lower bound 1.
	dimensions []Dimension
	extent     extent
}

// NewArray returns a one-dimensional array. It retains elements.
func NewArray(elements []Value) Value { return NewShapedArray(elements, nil) }

// NewShapedArray returns an array whose element count is the product of the lengths of dimensions.
func NewShapedArray(elements []Value, dimensions []Dimension) Value {
	if len(elements) == 0 || len(dimensions) == 1 && dimensions[0].LowerBound == 1 {
		dimensions = nil
	}
	return Value{kind: KindArray, pointer: unsafe.Pointer(&Array{Elements: elements, dimensions: dimensions, extent: measureElements(elements)})}
}

// Array returns an array, or nil for any other kind.
func (v Value) Array() *Array {
	if v.kind != KindArray {
		return nil
	}
	return (*Array)(v.pointer)
}

// GetDimensions returns the shape of a. An empty array has no dimensions.
func (a *Array) GetDimensions() []Dimension {
	if a.dimensions != nil || len(a.Elements) == 0 {
		return a.dimensions
	}
	return []Dimension{{Length: len(a.Elements), LowerBound: 1}}
}

// Record is the content of a composite value.
type Record struct {
	// Type names and types the fields, also where the static type is the pseudo-type AnyRecord.
	Type   *Type
	Fields []Value
	extent extent
}

// NewRecord returns a composite value. It retains fields.
func NewRecord(recordType *Type, fields []Value) Value {
	return Value{kind: KindRecord, pointer: unsafe.Pointer(&Record{Type: recordType, Fields: fields, extent: measureElements(fields)})}
}

// Record returns a composite value, or nil for any other kind.
func (v Value) Record() *Record {
	if v.kind != KindRecord {
		return nil
	}
	return (*Record)(v.pointer)
}

// Elements returns the elements of an array or the fields of a record, and nil for any other kind.
func (v Value) Elements() []Value {
	switch v.kind {
	case KindArray:
		return v.Array().Elements
	case KindRecord:
		return v.Record().Fields
	}
	return nil
}
