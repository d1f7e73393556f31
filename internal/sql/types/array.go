package types

import (
	"cmp"
	"math"
	"slices"

	"spate/internal/sql/sqlerr"
)

// MaxArrayDimensions bounds the dimensions of an array.
const MaxArrayDimensions = 6

func newDimensionCountError() error {
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed (%d)", MaxArrayDimensions)
}

// GetUpperBound returns the highest subscript of d.
func (d Dimension) GetUpperBound() int { return d.LowerBound + d.Length - 1 }

// MapElements returns an array of the same shape whose elements other than NULL are converted.
func (a *Array) MapElements(convert func(Value) (Value, error)) (Value, error) {
	elements, byteCount := make([]Value, len(a.Elements)), 0
	for index, element := range a.Elements {
		if !element.IsNull() {
			var err error
			if elements[index], err = convert(element); err != nil {
				return Null, err
			}
			if byteCount += elements[index].getExtent().byteCount; byteCount > maxValueSize {
				return Null, CheckValueSize(int64(byteCount))
			}
		}
	}
	return NewShapedArray(elements, a.dimensions), nil
}

// findOffset returns the index in Elements of subscripts, or -1.
func (a *Array) findOffset(subscripts []int64) int {
	dimensions := a.dimensions
	if dimensions == nil {
		dimensions = []Dimension{{Length: len(a.Elements), LowerBound: 1}}
	}
	if len(subscripts) != len(dimensions) {
		return -1
	}
	offset := 0
	for axis, dimension := range dimensions {
		if subscripts[axis] < int64(dimension.LowerBound) || subscripts[axis] > int64(dimension.GetUpperBound()) {
			return -1
		}
		offset = offset*dimension.Length + int(subscripts[axis]) - dimension.LowerBound
	}
	return offset
}

// GetElement evaluates array[subscripts...]. A subscript out of range gives NULL.
func (a *Array) GetElement(subscripts ...int64) Value {
	if offset := a.findOffset(subscripts); offset >= 0 {
		return a.Elements[offset]
	}
	return Null
}

// GetSlice evaluates array[lower:upper]... Pass math.MinInt64 or math.MaxInt64 for an omitted bound.
func (a *Array) GetSlice(lower, upper []int64) Value {
	dimensions := a.GetDimensions()
	if len(lower) > len(dimensions) {
		return NewArray(nil)
	}
	elements, stride := a.Elements, len(a.Elements)
	shape := make([]Dimension, len(dimensions))
	for axis, dimension := range dimensions {
		first, last := int64(dimension.LowerBound), int64(dimension.GetUpperBound())
		if axis < len(lower) {
			first, last = max(first, lower[axis]), min(last, upper[axis])
		}
		if first > last {
			return NewArray(nil)
		}
		shape[axis] = Dimension{Length: int(last - first + 1), LowerBound: 1}
		var selected []Value
		innerStride := stride / dimension.Length
		for block := range slices.Chunk(elements, stride) {
			selected = append(selected, block[(int(first)-dimension.LowerBound)*innerStride:][:shape[axis].Length*innerStride]...)
		}
		elements, stride = selected, innerStride
	}
	return NewShapedArray(elements, shape)
}

// SetElement returns a copy of array (which may be NULL) after array[subscripts...] := element.
func SetElement(array, element Value, subscripts ...int64) (Value, error) {
	result, err := setElement(array, element.Clone(), subscripts)
	return result, cmp.Or(err, CheckValue(result))
}

func setElement(array, element Value, subscripts []int64) (Value, error) {
	if len(subscripts) > MaxArrayDimensions {
		return Null, newDimensionCountError()
	}
	var dimensions []Dimension
	if len(array.Elements()) == 0 {
		for _, subscript := range subscripts {
			dimensions = append(dimensions, Dimension{Length: 1, LowerBound: int(subscript)})
		}
		return NewShapedArray([]Value{element}, dimensions), nil
	}
	old := array.Array()
	dimensions = old.GetDimensions()
	switch offset := old.findOffset(subscripts); {
	case offset >= 0:
		elements := slices.Clone(old.Elements)
		elements[offset] = element
		return NewShapedArray(elements, dimensions), nil
	case len(subscripts) != len(dimensions):
		return Null, sqlerr.New(sqlerr.ArraySubscriptError, "wrong number of array subscripts")
	case len(dimensions) > 1 || subscripts[0] < math.MinInt32 || subscripts[0] > math.MaxInt32:
		return Null, sqlerr.New(sqlerr.ArraySubscriptError, "array subscript out of range")
	}
	subscript := int(subscripts[0])
	extended := Dimension{LowerBound: min(subscript, dimensions[0].LowerBound)}
	extended.Length = max(subscript, dimensions[0].GetUpperBound()) - extended.LowerBound + 1
	if err := CheckArrayLength(int64(extended.Length)); err != nil {
		return Null, err
	}
	elements := make([]Value, extended.Length)
	copy(elements[dimensions[0].LowerBound-extended.LowerBound:], old.Elements)
	elements[subscript-extended.LowerBound] = element
	return NewShapedArray(elements, []Dimension{extended}), nil
}

// StackArrays evaluates ARRAY[...] whose items are arrays, giving one more dimension.
func StackArrays(arrays []Value) (Value, error) {
	var elements []Value
	var inner []Dimension
	for index, array := range arrays {
		var dimensions []Dimension
		if !array.IsNull() {
			dimensions = array.Array().GetDimensions()
		}
		if index > 0 && !slices.Equal(dimensions, inner) {
			return Null, sqlerr.New(sqlerr.ArraySubscriptError, "multidimensional arrays must have array expressions with matching dimensions")
		}
		if err := CheckArrayLength(int64(len(arrays)) * int64(len(array.Elements()))); err != nil {
			return Null, err
		}
		elements, inner = append(elements, array.Elements()...), dimensions
	}
	if len(inner) >= MaxArrayDimensions {
		return Null, newDimensionCountError()
	}
	return NewShapedArray(elements, append([]Dimension{{Length: len(arrays), LowerBound: 1}}, inner...)), nil
}
