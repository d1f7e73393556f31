package types

import (
	"encoding/binary"

	"github.com/cockroachdb/apd/v3"
)

// TemporaryEncoding encodes values exactly, without their types, for a file that only the same TemporaryEncoding decodes. The
// zero value is ready for use.
type TemporaryEncoding struct {
	// recordTypes holds the types of the encoded records, and typeIndexes is its inverse.
	recordTypes []*Type
	typeIndexes map[*Type]int
}

// pointerFlag marks the kind of an encoded value that has a pointer.
const pointerFlag = 0x80

// recordTypeBytes estimates the memory that an entry of recordTypes retains.
const recordTypeBytes = 256

// GetMemoryBytes estimates the memory of e.
func (e *TemporaryEncoding) GetMemoryBytes() int { return recordTypeBytes * len(e.recordTypes) }

func appendIntegers(data []byte, integers ...int64) []byte {
	for _, integer := range integers {
		data = binary.AppendVarint(data, integer)
	}
	return data
}

func takeInteger(data *[]byte) int64 {
	integer, length := binary.Varint(*data)
	*data = (*data)[length:]
	return integer
}

func takeBytes(data *[]byte) []byte {
	length := takeInteger(data)
	taken := (*data)[:length]
	*data = (*data)[length:]
	return taken
}

// AppendValues appends values, but not their number, to data.
func (e *TemporaryEncoding) AppendValues(data []byte, values []Value) []byte {
	for _, v := range values {
		if v.pointer == nil {
			data = appendIntegers(append(data, byte(v.kind)), v.number, v.extra)
			continue
		}
		switch data = append(data, byte(v.kind)|pointerFlag); v.kind {
		case KindNumeric:
			decimal, sign := v.Numeric(), int64(1)
			if decimal.Negative {
				sign = -1
			}
			coefficient := decimal.Coeff.Bytes()
			data = append(appendIntegers(data, int64(decimal.Form), sign, int64(decimal.Exponent), int64(len(coefficient))), coefficient...)
		case KindArray:
			data = appendIntegers(data, int64(len(v.Array().dimensions)))
			for _, dimension := range v.Array().dimensions {
				data = appendIntegers(data, int64(dimension.Length), int64(dimension.LowerBound))
			}
			data = e.appendElements(data, v)
		case KindRecord:
			data = e.appendElements(appendIntegers(data, int64(e.addRecordType(v.Record().Type))), v)
		default:
			data = append(appendIntegers(data, v.number), v.Bytes()...)
		}
	}
	return data
}

func (e *TemporaryEncoding) appendElements(data []byte, v Value) []byte {
	return e.AppendValues(appendIntegers(data, int64(len(v.Elements()))), v.Elements())
}

func (e *TemporaryEncoding) addRecordType(recordType *Type) (index int) {
	index, found := e.typeIndexes[recordType]
	if !found {
		if e.typeIndexes == nil {
			e.typeIndexes = map[*Type]int{}
		}
		index, e.recordTypes = len(e.recordTypes), append(e.recordTypes, recordType)
		e.typeIndexes[recordType] = index
	}
	return index
}

// TakeValues fills values from the start of data, and advances that. Strings alias data, which must never change afterwards.
func (e *TemporaryEncoding) TakeValues(data *[]byte, values []Value) {
	for index := range values {
		values[index] = e.takeValue(data)
	}
}

func (e *TemporaryEncoding) takeValue(data *[]byte) Value {
	kind, hasPointer := Kind((*data)[0]&^pointerFlag), (*data)[0]&pointerFlag != 0
	if *data = (*data)[1:]; !hasPointer {
		return Value{kind: kind, number: takeInteger(data), extra: takeInteger(data)}
	}
	switch kind {
	case KindNumeric:
		decimal := &apd.Decimal{Form: apd.Form(takeInteger(data)), Negative: takeInteger(data) < 0, Exponent: int32(takeInteger(data))}
		decimal.Coeff.SetBytes(takeBytes(data))
		return newLargeNumeric(decimal)
	case KindArray:
		var dimensions []Dimension
		for range takeInteger(data) {
			dimensions = append(dimensions, Dimension{Length: int(takeInteger(data)), LowerBound: int(takeInteger(data))})
		}
		return NewShapedArray(e.takeElements(data), dimensions)
	case KindRecord:
		recordType := e.recordTypes[takeInteger(data)]
		return NewRecord(recordType, e.takeElements(data))
	}
	return newString(kind, aliasString(takeBytes(data)))
}

func (e *TemporaryEncoding) takeElements(data *[]byte) []Value {
	elements := make([]Value, takeInteger(data))
	e.TakeValues(data, elements)
	return elements
}
