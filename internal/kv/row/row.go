// Package row defines the stored form of a row: Protocol Buffers wire format with the column ID as
// the field number, in ascending order.
//
// An integer column is a zigzag varint field, so that the storage layers can add deltas and evaluate
// conditions without the schema. Any other value is a length-delimited field. NULL is an absent
// field, or a fixed32 field where absence means the default of a column that was added later.
package row

import "google.golang.org/protobuf/encoding/protowire"

// ColumnID identifies a column within its table. IDs start at 1 and are never reused.
type ColumnID = uint32

// Mask is a set of columns. Bit 0 stands for the existence of the row; columns from 63 upward share
// bit 63.
type Mask = uint64

// Masks with a fixed meaning.
const (
	Existence  Mask = 1
	AllColumns Mask = 1<<64 - 1
	// HighColumns is the bit of the columns from 63 upward.
	HighColumns Mask = 1 << 63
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

// Decode sets f to the first field of encoded and returns the remaining bytes. The kind is Absent if encoded does not
// start with a whole field. A loop over rows should use it, because returning a Field costs more than decoding it.
func (f *Field) Decode(encoded []byte) (rest []byte) {
	tag, offset := readVarint(encoded, 0)
	number, end := readVarint(encoded, offset)
	f.Column, f.Integer, f.Bytes = ColumnID(tag>>3), 0, nil
	switch wireType := protowire.Type(tag & 7); {
	case f.Column == 0 || end > len(encoded):
	case wireType == protowire.VarintType:
		f.Kind, f.Integer = Integer, protowire.DecodeZigZag(number)
		return encoded[end:]
	case wireType == protowire.BytesType && number <= uint64(len(encoded)-end):
		f.Kind, f.Bytes = Bytes, encoded[end:][:number]
		return encoded[end:][number:]
	case wireType == protowire.Fixed32Type && offset+protowire.SizeFixed32() <= len(encoded):
		f.Kind = Null
		return encoded[offset+protowire.SizeFixed32():]
	}
	f.Column, f.Kind = 0, Absent
	return nil
}

// readVarint returns the varint at offset and its end, which exceeds len(encoded) if it is truncated. Unlike that of
// protowire, it is inlined.
func readVarint(encoded []byte, offset int) (number uint64, end int) {
	for shift := 0; offset < len(encoded); offset, shift = offset+1, shift+7 {
		number |= uint64(encoded[offset]&0x7f) << (shift & 63)
		if encoded[offset] < 0x80 {
			break
		}
	}
	return number, offset + 1
}

// DecodeField is Field.Decode that returns the field.
func DecodeField(encoded []byte) (field Field, rest []byte) {
	rest = field.Decode(encoded)
	return field, rest
}

// FindField returns the field of column, with kind Absent if encoded has none.
func FindField(encoded []byte, column ColumnID) (field Field) {
	field.AdvanceTo(encoded, column)
	if field.Column != column {
		return Field{}
	}
	return field
}

// AdvanceTo decodes the fields of encoded, which follow f, until f.Column reaches column or none is left. It returns the remaining bytes.
func (f *Field) AdvanceTo(encoded []byte, column ColumnID) (rest []byte) {
	for f.Column < column && len(encoded) > 0 {
		encoded = f.Decode(encoded)
	}
	return encoded
}
