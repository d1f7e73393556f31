// Package row defines the stored form of a row: Protocol Buffers wire format with the column ID as
// the field number, in ascending order.
//
// An integer column is a zigzag varint field, so that the storage layers can add deltas and evaluate
// conditions without the schema. Any other value is a length-delimited field. NULL is an absent
// field, or a fixed32 field where absence means the default of a column that was added later.
package row

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/encoding/protowire"
)

// ColumnID identifies a column within its table. IDs start at 1 and are never reused.
type ColumnID = uint32

// Mask is a set of columns. Bit 0 stands for the existence of the row; columns from 63 upward share
// bit 63.
type Mask = uint64

// Masks with a fixed meaning.
const (
	Existence  Mask = 1
	AllColumns Mask = 1<<64 - 1
)

// GetMask returns the mask of column.
func GetMask(column ColumnID) Mask { return 1 << min(column, 63) }

// Kind is the representation of a field.
type Kind uint8

// Field representations.
const (
	Absent Kind = iota
	Null
	Integer
	Bytes
)

// Field is one decoded column value. Bytes aliases the row.
type Field struct {
	Column  ColumnID
	Kind    Kind
	Integer int64
	Bytes   []byte
}

// AppendInteger appends an integer field.
func AppendInteger(buffer []byte, column ColumnID, value int64) []byte {
	buffer = protowire.AppendTag(buffer, protowire.Number(column), protowire.VarintType)
	return protowire.AppendVarint(buffer, protowire.EncodeZigZag(value))
}

// AppendBytes appends a length-delimited field.
func AppendBytes(buffer []byte, column ColumnID, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, protowire.Number(column), protowire.BytesType), value)
}

// AppendNull appends an explicit NULL.
func AppendNull(buffer []byte, column ColumnID) []byte {
	return protowire.AppendFixed32(protowire.AppendTag(buffer, protowire.Number(column), protowire.Fixed32Type), 0)
}

// DecodeField returns the first field of encoded and the remaining bytes. The kind is Absent if
// encoded does not start with a whole field.
func DecodeField(encoded []byte) (Field, []byte) {
	number, wireType, tagLength := protowire.ConsumeTag(encoded)
	if tagLength < 0 {
		return Field{}, nil
	}
	field, length := Field{Column: ColumnID(number)}, 0
	encoded = encoded[tagLength:]
	switch wireType {
	case protowire.VarintType:
		var value uint64
		value, length = protowire.ConsumeVarint(encoded)
		field.Kind, field.Integer = Integer, protowire.DecodeZigZag(value)
	case protowire.BytesType:
		field.Kind = Bytes
		field.Bytes, length = protowire.ConsumeBytes(encoded)
	default:
		field.Kind = Null
		_, length = protowire.ConsumeFixed32(encoded)
	}
	if length < 0 {
		return Field{}, nil
	}
	return field, encoded[length:]
}

// FindField returns the field of column, with kind Absent if encoded has none.
func FindField(encoded []byte, column ColumnID) Field {
	for len(encoded) > 0 {
		var field Field
		if field, encoded = DecodeField(encoded); field.Column == column {
			return field
		} else if field.Column > column {
			break
		}
	}
	return Field{}
}

// AppendSum appends base plus delta. delta is a row of integer fields; a column that base lacks
// counts as zero, so AppendSum also combines two deltas.
func AppendSum(buffer, base, delta []byte) []byte {
	for len(delta) > 0 {
		var addend Field
		addend, delta = DecodeField(delta)
		for len(base) > 0 {
			field, rest := DecodeField(base)
			if field.Column > addend.Column {
				break
			}
			if field.Column == addend.Column {
				addend.Integer += field.Integer
			} else {
				buffer = append(buffer, base[:len(base)-len(rest)]...)
			}
			base = rest
		}
		buffer = AppendInteger(buffer, addend.Column, addend.Integer)
	}
	return append(buffer, base...)
}

// Ordering is a set of comparison results.
type Ordering uint8

// Comparison results. IsNull is the result for a NULL or absent field.
const (
	Less Ordering = 1 << iota
	Equal
	Greater
	IsNull
)

// Condition compares the field Operand.Column with Operand: numerically for an integer field,
// bytewise otherwise. For example, Less|Equal is <=, and Less|Equal|Greater is IS NOT NULL.
type Condition struct {
	Operand  Field
	Accepted Ordering
}

// Matches reports whether encoded satisfies every condition.
func Matches(encoded []byte, conditions []Condition) bool {
	for index := range conditions {
		condition, result := &conditions[index], IsNull
		switch field := FindField(encoded, condition.Operand.Column); field.Kind {
		case Integer:
			result = Less << (1 + cmp.Compare(field.Integer, condition.Operand.Integer))
		case Bytes:
			result = Less << (1 + bytes.Compare(field.Bytes, condition.Operand.Bytes))
		case Absent, Null:
		}
		if condition.Accepted&result == 0 {
			return false
		}
	}
	return true
}
