package types

import (
	"math"
	"slices"
	"strings"
	"unsafe"
)

const valueBytes = int(unsafe.Sizeof(Value{}))

// extent measures a value with everything that it nests. A shared part counts once per use, as it does in the time that
// a comparison or a conversion takes.
type extent struct {
	// byteCount is that of the strings and the large numerics.
	byteCount           int
	elementCount, depth int32
}

func measureElements(elements []Value) extent {
	byteCount, elementCount, depth := 0, len(elements), int32(0)
	for index := range elements {
		if element := &elements[index]; element.pointer != nil {
			nested := element.getExtent()
			byteCount, elementCount, depth = byteCount+nested.byteCount, elementCount+int(nested.elementCount), max(depth, nested.depth)
		}
	}
	return extent{min(byteCount, math.MaxInt32), int32(min(elementCount, math.MaxInt32)), depth + 1}
}

func (v Value) getExtent() extent {
	switch {
	case v.pointer == nil:
		return extent{}
	case v.kind == KindArray:
		return (*Array)(v.pointer).extent
	case v.kind == KindRecord:
		return (*Record)(v.pointer).extent
	case v.kind == KindNumeric:
		return extent{byteCount: v.Numeric().Coeff.BitLen() / 8}
	}
	return extent{byteCount: int(v.number)}
}

// GetSize estimates the bytes of memory that a clone of v occupies, for enforcing memory limits. It takes constant time.
func (v Value) GetSize() int {
	if v.pointer == nil {
		return valueBytes
	}
	return v.getIndirectSize()
}

func (v Value) getIndirectSize() int {
	measured := v.getExtent()
	return measured.byteCount + (1+int(measured.elementCount))*valueBytes
}

// Clone returns v with strings of its own. A string may alias a block of stored rows, or the longer string of which it is
// a part, and keeps all of that in memory. Whatever retains the values of many rows must therefore clone them.
func (v Value) Clone() Value {
	switch {
	case v.isString():
		return newString(v.kind, strings.Clone(v.Text()))
	case v.kind < KindArray || v.getExtent().byteCount == 0:
		return v
	}
	elements := slices.Clone(v.Elements())
	CloneValues(elements)
	if v.kind == KindArray {
		return NewShapedArray(elements, v.Array().dimensions)
	}
	return NewRecord(v.Record().Type, elements)
}

// CloneValues replaces each of values by its clone.
func CloneValues(values []Value) {
	for index := range values {
		if values[index].pointer != nil {
			values[index] = values[index].Clone()
		}
	}
}
