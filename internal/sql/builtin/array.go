package builtin

import (
	"slices"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	defineEach("|| array_cat", "T(anycompatiblearray, anycompatiblearray) anycompatiblearray nonstrict", concatenateArrays)
	defineEach("|| array_append", "T(anycompatiblearray, anycompatible) anycompatiblearray nonstrict", appendElement)
	defineEach("|| array_prepend", "T(anycompatible, anycompatiblearray) anycompatiblearray nonstrict", prependElement)
	for signature, implementation := range map[string]any{
		"@>(anyarray, anyarray) bool": containsElements,
		"<@(anyarray, anyarray) bool": swapOperands(containsElements),
		"&&(anyarray, anyarray) bool": overlapsElements,

		"array_position(anycompatiblearray, anycompatible) int4 nonstrict":                             findFirstPosition,
		"array_position(anycompatiblearray, anycompatible, int4) int4 nonstrict":                       findFirstPosition,
		"array_positions(anycompatiblearray, anycompatible) _int4 nonstrict":                           findPositions,
		"array_remove(anycompatiblearray, anycompatible) anycompatiblearray nonstrict":                 removeElements,
		"array_replace(anycompatiblearray, anycompatible, anycompatible) anycompatiblearray nonstrict": replaceElements,

		"array_sort(anyarray) anyarray":             sortArray,
		"array_sort(anyarray, bool) anyarray":       sortArray,
		"array_sort(anyarray, bool, bool) anyarray": sortArray,
	} {
		define(signature, implementation).needsOrder = true
	}
	define("array_reverse(anyarray) anyarray", func(_ Session, array value) (value, error) {
		return rearrangeArray(array, slices.Reverse), nil
	})
	define("trim_array(anyarray, int4) anyarray", trimArray)
	defineOptional("array_fill(anyelement, _int4 [_int4]) anyarray nonstrict", fillArray)
	defineOptional("array_to_string(anyarray, text [text]) text stable nonstrict", bindArrayToString)
	define("unnest(anyarray) anyelement", func(_ Session, arguments []value, emit func([]value) error) error {
		return emitEach(arguments[0].Elements(), emit)
	})
	defineOptional("generate_subscripts(anyarray, int4 [bool]) int4", generateSubscripts)
	defineArrayShapeFunctions()
}

func defineArrayShapeFunctions() {
	define("cardinality(anyarray) int4", func(_ Session, array value) (value, error) { return newInt(len(array.Elements())), nil })
	for name, get := range map[string]func(types.Dimension) int{
		"array_length": func(dimension types.Dimension) int { return dimension.Length },
		"array_lower":  func(dimension types.Dimension) int { return dimension.LowerBound },
		"array_upper":  types.Dimension.GetUpperBound,
	} {
		define(name+"(anyarray, int4) int4", func(_ Session, array, axis value) (value, error) {
			if dimension, ok := findDimension(array, axis); ok {
				return newInt(get(dimension)), nil
			}
			return null, nil
		})
	}
	for signature, describe := range map[string]func([]types.Dimension) value{
		"array_ndims(anyarray) int4": func(dimensions []types.Dimension) value { return newInt(len(dimensions)) },
		"array_dims(anyarray) text":  func(dimensions []types.Dimension) value { return types.NewBytes(types.AppendBounds(nil, dimensions)) },
	} {
		define(signature, func(_ Session, array value) (value, error) {
			if len(array.Elements()) == 0 {
				return null, nil
			}
			return describe(getDimensions(array)), nil
		})
	}
}

// getDimensions returns nil for NULL and for an empty array.
func getDimensions(array value) []types.Dimension {
	if array.IsNull() {
		return nil
	}
	return array.Array().GetDimensions()
}

func findDimension(array, axis value) (types.Dimension, bool) {
	dimensions := getDimensions(array)
	if axis.Int() < 1 || axis.Int() > int64(len(dimensions)) {
		return types.Dimension{}, false
	}
	return dimensions[axis.Int()-1], true
}

// replaceOuterSlices returns an array of elements with the lower bounds and inner dimensions of template.
func replaceOuterSlices(template value, elements []value) value {
	dimensions := slices.Clone(getDimensions(template))
	if dimensions != nil {
		dimensions[0].Length = dimensions[0].Length * len(elements) / len(template.Elements())
	}
	return types.NewShapedArray(elements, dimensions)
}

func concatenateArrays(_ Session, left, right value) (value, error) {
	leftShape, rightShape := getDimensions(left), getDimensions(right)
	template := left
	switch {
	case left.IsNull() || leftShape == nil && !right.IsNull():
		return right, nil
	case rightShape == nil:
		return left, nil
	case len(leftShape) < len(rightShape):
		template, rightShape = right, rightShape[1:]
	case len(leftShape) > len(rightShape):
		leftShape = leftShape[1:]
	default:
		leftShape, rightShape = leftShape[1:], rightShape[1:]
	}
	if !slices.Equal(leftShape, rightShape) {
		return null, sqlerr.New(sqlerr.ArraySubscriptError, "cannot concatenate incompatible arrays")
	}
	if err := types.CheckArrayLength(int64(len(left.Elements()) + len(right.Elements()))); err != nil {
		return null, err
	}
	if len(left.Elements()) < len(right.Elements()) { // The shorter operand is what a loop adds to the longer one.
		left = left.Clone()
	} else {
		right = right.Clone()
	}
	return replaceOuterSlices(template, slices.Concat(left.Elements(), right.Elements())), nil
}

func extendArray(array value, elements []value) (value, error) {
	if len(getDimensions(array)) > 1 {
		return null, sqlerr.New(sqlerr.DataException, "argument must be empty or one-dimensional array")
	}
	return replaceOuterSlices(array, elements), types.CheckArrayLength(int64(len(elements)))
}

func appendElement(_ Session, array, element value) (value, error) {
	return extendArray(array, slices.Concat(array.Elements(), []value{element.Clone()}))
}

func prependElement(_ Session, element, array value) (value, error) {
	return extendArray(array, slices.Concat([]value{element.Clone()}, array.Elements()))
}

// newMembershipTest returns a function that reports whether array has an element. NULL is never one.
func newMembershipTest(steps *stepCounter, array value) func(value) bool {
	sorted := slices.SortedFunc(slices.Values(array.Elements()), steps.compareValues)
	return func(element value) bool {
		_, found := slices.BinarySearchFunc(sorted, element, steps.compareValues)
		return found && !element.IsNull()
	}
}

func containsElements(session Session, container, contained value) (value, error) {
	steps := stepCounter{session: session}
	isMember := newMembershipTest(&steps, container)
	isContained := !slices.ContainsFunc(contained.Elements(), func(element value) bool { return !isMember(element) })
	return types.NewBool(isContained), steps.err
}

func overlapsElements(session Session, left, right value) (value, error) {
	steps := stepCounter{session: session}
	overlaps := slices.ContainsFunc(right.Elements(), newMembershipTest(&steps, left))
	return types.NewBool(overlaps), steps.err
}

func checkOneDimension(array value, operation string) error {
	if len(getDimensions(array)) > 1 {
		return sqlerr.NewUnsupported("%s multidimensional arrays", operation)
	}
	return nil
}

func findPositions(session Session, array, target value) (value, error) {
	if err := checkOneDimension(array, "searching for elements in"); err != nil || array.IsNull() {
		return null, err
	}
	var positions []value
	steps := stepCounter{session: session}
	for index, element := range array.Elements() {
		if steps.compareValues(element, target) == 0 {
			positions = append(positions, newInt(getDimensions(array)[0].LowerBound+index))
		}
	}
	return types.NewArray(positions), steps.err
}

func findFirstPosition(session Session, arguments []value) (value, error) {
	positions, err := findPositions(session, arguments[0], arguments[1])
	if err != nil {
		return null, err
	}
	if len(arguments) > 2 && arguments[2].IsNull() && len(arguments[0].Elements()) > 0 &&
		(!arguments[1].IsNull() || len(positions.Elements()) > 0) {
		return null, sqlerr.New(sqlerr.NullValueNotAllowed, "initial position must not be null")
	}
	for _, position := range positions.Elements() {
		if len(arguments) == 2 || position.Int() >= arguments[2].Int() {
			return position, nil
		}
	}
	return null, nil
}

func removeElements(session Session, array, target value) (value, error) {
	if err := checkOneDimension(array, "removing elements from"); err != nil || array.IsNull() {
		return null, err
	}
	steps := stepCounter{session: session}
	kept := slices.DeleteFunc(slices.Clone(array.Elements()), func(element value) bool { return steps.compareValues(element, target) == 0 })
	return replaceOuterSlices(array, kept), steps.err
}

func replaceElements(session Session, arguments []value) (value, error) {
	if arguments[0].IsNull() {
		return null, nil
	}
	elements, steps := slices.Clone(arguments[0].Elements()), stepCounter{session: session}
	for index, element := range elements {
		if steps.compareValues(element, arguments[1]) == 0 {
			elements[index] = arguments[2]
		}
	}
	return replaceOuterSlices(arguments[0], elements), steps.err
}

// rearrangeArray applies rearrange to the slices of array along its first dimension.
func rearrangeArray(array value, rearrange func(outerSlices [][]value)) value {
	if len(array.Elements()) == 0 {
		return array
	}
	outerSlices := slices.Collect(slices.Chunk(array.Elements(), len(array.Elements())/getDimensions(array)[0].Length))
	rearrange(outerSlices)
	return replaceOuterSlices(array, slices.Concat(outerSlices...))
}

func sortArray(session Session, arguments []value) (value, error) {
	isDescending := getOptional(arguments, 1, null).Bool()
	areNullsFirst := getOptional(arguments, 2, types.NewBool(isDescending)).Bool()
	isFlat := len(getDimensions(arguments[0])) == 1
	steps := stepCounter{session: session}
	sorted := rearrangeArray(arguments[0], func(outerSlices [][]value) {
		slices.SortStableFunc(outerSlices, func(a, b []value) int {
			isReversed := isDescending
			if isFlat && (a[0].IsNull() || b[0].IsNull()) {
				isReversed = areNullsFirst
			}
			if isReversed {
				a, b = b, a
			}
			return slices.CompareFunc(a, b, steps.compareValues)
		})
	})
	return sorted, steps.err
}

func trimArray(_ Session, array, count value) (value, error) {
	dimension, _ := findDimension(array, newInt(1))
	if count.Int() < 0 || count.Int() > int64(dimension.Length) {
		return null, sqlerr.New(sqlerr.ArraySubscriptError, "number of elements to trim must be between 0 and %d", dimension.Length)
	}
	return array.Array().GetSlice([]int64{int64(dimension.LowerBound)}, []int64{int64(dimension.GetUpperBound()) - count.Int()}), nil
}

func fillArray(_ Session, arguments []value) (value, error) {
	lengths := arguments[1].Elements()
	lowerBounds := getOptional(arguments, 2, types.NewArray(slices.Repeat([]value{newInt(1)}, len(lengths)))).Elements()
	if countNulls(arguments[1:]) > 0 {
		return null, sqlerr.New(sqlerr.NullValueNotAllowed, "dimension array or low bound array cannot be null")
	}
	for _, array := range arguments[1:] {
		switch {
		case len(getDimensions(array)) > 1:
			return null, sqlerr.New(sqlerr.ArraySubscriptError, "wrong number of array subscripts")
		case countNulls(array.Elements()) > 0:
			return null, sqlerr.New(sqlerr.NullValueNotAllowed, "dimension values cannot be null")
		case len(lengths) > types.MaxArrayDimensions:
			return null, sqlerr.New(sqlerr.ProgramLimitExceeded, "number of array dimensions exceeds the maximum allowed (%d)", types.MaxArrayDimensions)
		case len(array.Elements()) != len(lengths):
			return null, sqlerr.New(sqlerr.ArraySubscriptError, "wrong number of array subscripts")
		}
	}
	dimensions, elementCount := make([]types.Dimension, len(lengths)), int64(min(1, len(lengths)))
	for axis, length := range lengths {
		dimensions[axis] = types.Dimension{Length: int(length.Int()), LowerBound: int(lowerBounds[axis].Int())}
		elementCount *= int64(uint32(length.Int())) // A negative length counts as too large.
		if err := types.CheckArrayLength(elementCount); err != nil {
			return null, err
		}
	}
	return types.NewShapedArray(slices.Repeat(arguments[:1], int(elementCount)), dimensions), nil
}

func bindArrayToString(resolved *Function) any {
	elementType := resolved.Arguments[0].Element
	return func(session Session, arguments []value) (value, error) {
		if arguments[0].IsNull() || arguments[1].IsNull() {
			return null, nil
		}
		joined := concatenation{text: []byte{}}
		for _, element := range arguments[0].Elements() {
			text := getOptional(arguments, 2, null)
			if !element.IsNull() {
				text = types.NewText(elementType.FormatText(element, session))
			}
			if err := joined.Add(nil, []value{text, arguments[1]}); err != nil {
				return null, err
			}
		}
		return types.NewBytes(joined.text), nil
	}
}

func generateSubscripts(session Session, arguments []value, emit func([]value) error) error {
	dimension, ok := findDimension(arguments[0], arguments[1])
	if !ok {
		return nil
	}
	lower, upper := newInt(dimension.LowerBound), newInt(dimension.GetUpperBound())
	if getOptional(arguments, 2, null).Bool() {
		return generateIntegers(session, []value{upper, lower, newInt(-1)}, emit)
	}
	return generateIntegers(session, []value{lower, upper}, emit)
}
