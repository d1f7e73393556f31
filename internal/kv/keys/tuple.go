package keys

import (
	"bytes"
	"math/bits"
)

// A tuple is a sequence of self-delimiting elements whose bytewise order is the order of their values.
// The first byte of an ascending element is a tag from 0x01 to 0x7e. A descending element is the bitwise
// complement of the ascending one. So no element starts with 0x00 or 0xff.
const (
	// A negative integer of n bytes has tag tagZero-n. An integer from 0 to maxInlineInteger is the tag
	// tagZero+value alone. A larger integer of n bytes has tag tagInlineMax+n.
	tagZero          = 0x09
	maxInlineInteger = 99
	tagInlineMax     = tagZero + maxInlineInteger
	// tagBytes precedes a byte string in which 0x00 is written as 0x00 0xff, terminated by 0x00 0x01.
	tagBytes = 0x78
	tagNull  = 0x7e

	escapedZero = 0xff
	terminator  = 0x01
)

// ElementKind is the representation of a tuple element.
type ElementKind uint8

// Element representations. Package types maps every SQL type to one of them.
const (
	IntegerElement ElementKind = iota + 1
	BytesElement
	NullElement
)

// Element is a decoded tuple element.
type Element struct {
	Kind       ElementKind
	Descending bool
	Integer    int64
	// Bytes may alias the encoded tuple.
	Bytes []byte
}

// AppendNull appends NULL, which sorts after every other ascending element.
func AppendNull(buffer []byte) []byte { return append(buffer, tagNull) }

// AppendInteger appends an ascending integer element of 1 to 9 bytes.
func AppendInteger(buffer []byte, value int64) []byte {
	var length int
	switch {
	case value < 0:
		length = max(1, (bits.Len64(uint64(^value))+7)/8)
		buffer = append(buffer, byte(tagZero-length))
	case value <= maxInlineInteger:
		return append(buffer, byte(tagZero+value))
	default:
		length = (bits.Len64(uint64(value)) + 7) / 8
		buffer = append(buffer, byte(tagInlineMax+length))
	}
	for shift := 8 * (length - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(value>>shift))
	}
	return buffer
}

// AppendBytes appends an ascending byte string element.
func AppendBytes(buffer, value []byte) []byte {
	buffer = append(buffer, tagBytes)
	for {
		index := bytes.IndexByte(value, 0)
		if index < 0 {
			return append(append(buffer, value...), 0, terminator)
		}
		buffer = append(append(buffer, value[:index]...), 0, escapedZero)
		value = value[index+1:]
	}
}

// InvertElements turns ascending elements into descending ones, or the reverse, in place.
// A descending NULL sorts first.
func InvertElements(elements []byte) {
	for index := range elements {
		elements[index] = ^elements[index]
	}
}

// AppendElement appends the encoding of element.
func AppendElement(buffer []byte, element Element) []byte {
	start := len(buffer)
	switch element.Kind {
	case IntegerElement:
		buffer = AppendInteger(buffer, element.Integer)
	case BytesElement:
		buffer = AppendBytes(buffer, element.Bytes)
	case NullElement:
		buffer = AppendNull(buffer)
	}
	if element.Descending {
		InvertElements(buffer[start:])
	}
	return buffer
}

// getDirectionMask returns the byte whose XOR with each byte of an element gives the ascending form.
func getDirectionMask(firstByte byte) byte { return byte(int8(firstByte) >> 7) }

// GetElementLength returns the length of the first element of tuple, or 0 if tuple does not start with
// a whole element. Span bounds such as the results of Next and PrefixEnd can end in a partial element.
func GetElementLength(tuple []byte) int {
	if len(tuple) == 0 {
		return 0
	}
	mask, length := getDirectionMask(tuple[0]), 0
	switch tag := int(tuple[0] ^ mask); {
	case tag == tagNull, tag >= tagZero && tag <= tagInlineMax:
		return 1
	case tag >= tagZero-8 && tag < tagZero:
		length = 1 + tagZero - tag
	case tag > tagInlineMax && tag <= tagInlineMax+8:
		length = 1 + tag - tagInlineMax
	case tag == tagBytes:
		for length = 1; ; {
			index := bytes.IndexByte(tuple[length:], mask)
			if length += index + 2; index < 0 || length > len(tuple) {
				return 0
			}
			if marker := tuple[length-1] ^ mask; marker == terminator {
				break
			} else if marker != escapedZero {
				return 0
			}
		}
	}
	if length > len(tuple) {
		return 0
	}
	return length
}

// DecodeElement returns the first element of tuple and the remaining bytes. ok is false if tuple does
// not start with a whole element.
func DecodeElement(tuple []byte) (element Element, rest []byte, ok bool) {
	length := GetElementLength(tuple)
	if length == 0 {
		return Element{}, tuple, false
	}
	mask := getDirectionMask(tuple[0])
	element = Element{Kind: IntegerElement, Descending: mask != 0}
	switch tuple[0] ^ mask {
	case tagNull:
		element.Kind = NullElement
	case tagBytes:
		element.Kind, element.Bytes = BytesElement, tuple[1:length-2:length-2]
		if element.Descending {
			element.Bytes = bytes.Clone(element.Bytes)
			InvertElements(element.Bytes)
		}
		if bytes.IndexByte(element.Bytes, 0) >= 0 {
			element.Bytes = bytes.ReplaceAll(element.Bytes, []byte{0, escapedZero}, []byte{0})
		}
	default:
		element.Integer, _ = DecodeInteger(tuple)
	}
	return element, tuple[length:], true
}

// DecodeInteger returns the first element of tuple and its length, which is 0 unless that is a whole integer.
func DecodeInteger(tuple []byte) (value int64, length int) {
	length = GetElementLength(tuple)
	if length == 0 {
		return 0, 0
	}
	mask := getDirectionMask(tuple[0])
	switch tag := tuple[0] ^ mask; {
	case tag >= tagBytes:
		return 0, 0
	case length == 1:
		return int64(tag - tagZero), 1
	case tag < tagZero:
		value = -1
	}
	for _, digit := range tuple[1:length] {
		value = value<<8 | int64(digit^mask)
	}
	return value, length
}

// SplitTuple returns the encoded elements of tuple, and the trailing bytes that are not a whole element.
func SplitTuple(tuple []byte) (elements [][]byte, rest []byte) {
	for {
		length := GetElementLength(tuple)
		if length == 0 {
			return elements, tuple
		}
		elements, tuple = append(elements, tuple[:length:length]), tuple[length:]
	}
}

// SplitRoute is SplitTuple for the tuple of route.
func SplitRoute(route []byte) (elements [][]byte, rest []byte) {
	if len(route) < GroupLength {
		return nil, route
	}
	return SplitTuple(route[GroupLength:])
}

// TruncateRoute returns the prefix of route that holds its group and at most elementCount whole elements.
func TruncateRoute(route []byte, elementCount int) []byte {
	length := min(len(route), GroupLength)
	for ; elementCount > 0 && length < len(route); elementCount-- {
		elementLength := GetElementLength(route[length:])
		if elementLength == 0 {
			break
		}
		length += elementLength
	}
	return route[:length:length]
}
