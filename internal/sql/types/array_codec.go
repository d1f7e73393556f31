package types

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"spate/internal/sql/sqlerr"
)

type arrayCodec struct{}

// arrayParser reads an array literal such as [0:1]={1,"2"}.
type arrayParser struct {
	elementType *Type
	environment Environment
	literal     string
	rest        string
	elements    []Value
	byteCount   int
	// lengths holds the length at each depth, or 0 while it is unknown. leafDepth is the depth of the elements.
	lengths   [MaxArrayDimensions]int
	leafDepth int
}

func (arrayCodec) parseText(t *Type, text string, environment Environment) (Value, error) {
	p := arrayParser{elementType: t.Element, environment: environment, literal: text, rest: text}
	declared, err := p.parseBounds()
	if err != nil {
		return Null, err
	}
	if !p.accept('{') {
		return Null, p.newError(`Array value must start with "{" or dimension information.`)
	}
	if err := p.parseLevel(1); err != nil {
		return Null, err
	}
	if trimSpace(p.rest) != "" {
		return Null, p.newError("Junk after closing right brace.")
	}
	dimensions := make([]Dimension, p.leafDepth)
	for axis := range dimensions {
		dimensions[axis] = Dimension{Length: p.lengths[axis], LowerBound: 1}
	}
	if declared != nil {
		if !slices.EqualFunc(declared, dimensions, func(a, b Dimension) bool { return a.Length == b.Length }) {
			return Null, p.newError("Specified array dimensions do not match array contents.")
		}
		dimensions = declared
	}
	return NewShapedArray(p.elements, dimensions), nil
}

func (p *arrayParser) newError(detail string) error {
	return sqlerr.New(sqlerr.InvalidTextRepresentation, `malformed array literal: "%s"`, p.literal).WithDetail("%s", detail)
}

// accept skips whitespace, and consumes character if it is next.
func (p *arrayParser) accept(character byte) bool {
	for p.rest != "" && isSpace(p.rest[0]) {
		p.rest = p.rest[1:]
	}
	if p.rest == "" || p.rest[0] != character {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func (p *arrayParser) parseBounds() (dimensions []Dimension, err error) {
	for p.accept('[') {
		if len(dimensions) == MaxArrayDimensions {
			return nil, newDimensionCountError()
		}
		bounds, rest, isClosed := strings.Cut(p.rest, "]")
		lowerText, upperText, hasLower := strings.Cut(bounds, ":")
		if !hasLower {
			lowerText, upperText = "1", bounds
		}
		lower, lowerErr := strconv.ParseInt(lowerText, 10, 32)
		upper, upperErr := strconv.ParseInt(upperText, 10, 32)
		if !isClosed || lowerErr != nil || upperErr != nil {
			return nil, p.newError("Invalid array dimensions.")
		}
		if upper < lower {
			return nil, sqlerr.New(sqlerr.ArraySubscriptError, "upper bound cannot be less than lower bound")
		}
		dimensions, p.rest = append(dimensions, Dimension{Length: int(upper - lower + 1), LowerBound: int(lower)}), rest
	}
	if dimensions != nil && !p.accept('=') {
		return nil, p.newError(`Missing "=" after array dimensions.`)
	}
	return dimensions, nil
}

// parseLevel reads the items after an opening brace.
func (p *arrayParser) parseLevel(depth int) error {
	if depth > MaxArrayDimensions {
		return newDimensionCountError()
	}
	const raggedDetail = "Multidimensional arrays must have sub-arrays with matching dimensions."
	length, hasSubarrays := 0, false
	for ; !p.accept('}'); length++ {
		if length > 0 && !p.accept(',') {
			return p.newError(`Expected "," or "}".`)
		}
		var err error
		isSubarray := p.accept('{')
		switch {
		case length > 0 && isSubarray != hasSubarrays:
			return p.newError(raggedDetail)
		case isSubarray:
			hasSubarrays, err = true, p.parseLevel(depth+1)
		default:
			err = cmp.Or(p.parseElement(), p.checkSize())
		}
		if err != nil {
			return err
		}
	}
	if !hasSubarrays && p.leafDepth == 0 {
		p.leafDepth, p.lengths[depth-1] = depth, length
	} else if hasSubarrays && p.lengths[depth-1] == 0 {
		p.lengths[depth-1] = length
	}
	if p.lengths[depth-1] != length || hasSubarrays == (depth == p.leafDepth) {
		return p.newError(raggedDetail)
	}
	return CheckArrayLength(int64(len(p.elements)))
}

func (p *arrayParser) parseElement() error {
	isQuoted, terminators := p.accept('"'), `,{}"\`
	if isQuoted {
		terminators = `"\`
	}
	var unescaped []byte // the element up to its last escaped character
	end := strings.IndexAny(p.rest, terminators)
	for end >= 0 && p.rest[end] == '\\' && end+1 < len(p.rest) {
		unescaped, p.rest = append(append(unescaped, p.rest[:end]...), p.rest[end+1]), p.rest[end+2:]
		end = strings.IndexAny(p.rest, terminators)
	}
	if end < 0 || p.rest[end] == '\\' {
		return p.newError("Unexpected end of input.")
	}
	text, terminator := p.rest[:end], p.rest[end]
	if p.rest = p.rest[end:]; isQuoted {
		p.rest = p.rest[1:]
	} else if text = strings.TrimRight(text, whitespace); text == "" && unescaped == nil || terminator == '{' || terminator == '"' {
		return p.newError(fmt.Sprintf(`Unexpected "%c" character.`, terminator))
	}
	if unescaped != nil {
		text = string(unescaped) + text
	} else if !isQuoted && strings.EqualFold(text, "NULL") {
		p.elements = append(p.elements, Null)
		return nil
	}
	element, err := p.elementType.ParseText(text, p.environment)
	p.elements, p.byteCount = append(p.elements, element), p.byteCount+len(element.Bytes())
	return err
}

// checkSize ends the parsing at the first element beyond a limit. Only padding makes the elements larger than the literal.
func (p *arrayParser) checkSize() error {
	switch {
	case len(p.elements) > GetMaxArrayLength():
		return CheckArrayLength(int64(len(p.elements)))
	case p.byteCount > max(len(p.literal), maxValueSize):
		return CheckValueSize(int64(p.byteCount))
	}
	return nil
}

func (arrayCodec) appendText(t *Type, buffer []byte, value Value, environment Environment) []byte {
	dimensions := value.Array().GetDimensions()
	if slices.ContainsFunc(dimensions, func(dimension Dimension) bool { return dimension.LowerBound != 1 }) {
		buffer = append(AppendBounds(buffer, dimensions), '=')
	}
	return value.Array().AppendNested(buffer, "{", ",", "}", func(buffer []byte, element Value) []byte {
		if element.IsNull() {
			return append(buffer, "NULL"...)
		}
		start := len(buffer)
		buffer = t.Element.AppendText(buffer, element, environment)
		if text := buffer[start:]; len(text) == 0 || bytes.ContainsAny(text, `{},"\`+whitespace) || bytes.EqualFold(text, []byte("NULL")) {
			return quoteSuffix(buffer, start, arrayEscaper)
		}
		return buffer
	})
}

var arrayEscaper = strings.NewReplacer(`"`, `\"`, `\`, `\\`)

// quoteSuffix replaces buffer[start:] with its escaped form in double quotes.
func quoteSuffix(buffer []byte, start int, escaper *strings.Replacer) []byte {
	escaped := escaper.Replace(string(buffer[start:]))
	return append(append(append(buffer[:start], '"'), escaped...), '"')
}

// AppendBounds appends dimensions in the form [1:2][1:3].
func AppendBounds(buffer []byte, dimensions []Dimension) []byte {
	for _, dimension := range dimensions {
		buffer = fmt.Appendf(buffer, "[%d:%d]", dimension.LowerBound, dimension.GetUpperBound())
	}
	return buffer
}

// AppendNested appends the elements of a, with one level of brackets per dimension.
func (a *Array) AppendNested(buffer []byte, opening, separator, closing string, appendElement func([]byte, Value) []byte) []byte {
	remaining, start := a.Elements, len(buffer)
	var appendLevel func(dimensions []Dimension)
	appendLevel = func(dimensions []Dimension) {
		buffer = append(buffer, opening...)
		for index := 0; len(dimensions) > 0 && index < dimensions[0].Length; index++ {
			if index > 0 {
				buffer = append(buffer, separator...)
			}
			if len(dimensions) > 1 {
				appendLevel(dimensions[1:])
			} else {
				buffer, remaining = appendElement(buffer, remaining[0]), remaining[1:]
				enforceFormattedSize(len(buffer) - start)
			}
		}
		buffer = append(buffer, closing...)
	}
	appendLevel(a.GetDimensions())
	return buffer
}

// binaryReader reads the binary format of arrays and records. After a short read, isShort is set.
type binaryReader struct {
	data    []byte
	isShort bool
}

func (r *binaryReader) readInt32() int {
	if len(r.data) < 4 {
		r.isShort = true
		return 0
	}
	number := int32(binary.BigEndian.Uint32(r.data))
	r.data = r.data[4:]
	return int(number)
}

// readElement reads a length and a value of type t.
func (r *binaryReader) readElement(t *Type) (Value, error) {
	length := r.readInt32()
	switch {
	case r.isShort || length < -1 || length > len(r.data):
		return Null, newBinaryError(t)
	case length == -1:
		return Null, nil
	}
	data := r.data[:length:length]
	r.data = r.data[length:]
	return t.ParseBinary(data)
}

func appendBinaryElement(buffer []byte, t *Type, element Value) []byte {
	buffer = append(buffer, 0xff, 0xff, 0xff, 0xff)
	if !element.IsNull() {
		start := len(buffer)
		buffer = t.AppendBinary(buffer, element)
		binary.BigEndian.PutUint32(buffer[start-4:], uint32(len(buffer)-start))
	}
	return buffer
}

func newBinaryTypeError(actual OID, expected *Type) error {
	return sqlerr.New(sqlerr.DatatypeMismatch, "binary data has type %d instead of expected %d (%s)", actual, expected.OID, expected.GetSQLName())
}

func (arrayCodec) parseBinary(t *Type, data []byte) (Value, error) {
	reader := binaryReader{data: data}
	dimensionCount, _, elementOID := reader.readInt32(), reader.readInt32(), OID(reader.readInt32())
	if reader.isShort || dimensionCount < 0 || dimensionCount > MaxArrayDimensions {
		return Null, newBinaryError(t)
	}
	if elementOID != t.Element.OID && LookupOID(elementOID) != nil {
		return Null, newBinaryTypeError(elementOID, t.Element)
	}
	dimensions, elementCount := make([]Dimension, dimensionCount), min(1, dimensionCount)
	for axis := range dimensions {
		dimensions[axis] = Dimension{Length: reader.readInt32(), LowerBound: reader.readInt32()}
		if elementCount *= dimensions[axis].Length; dimensions[axis].Length < 0 || elementCount > len(reader.data)/4 {
			return Null, newBinaryError(t)
		}
	}
	if err := CheckArrayLength(int64(elementCount)); err != nil {
		return Null, err
	}
	// ParseBinary applies the modifier, within the limit on values.
	elements, elementType := make([]Value, elementCount), t.Element.WithModifier(NoModifier)
	for index := range elements {
		var err error
		if elements[index], err = reader.readElement(elementType); err != nil {
			return Null, err
		}
	}
	if reader.isShort || len(reader.data) > 0 {
		return Null, newBinaryError(t)
	}
	return NewShapedArray(elements, dimensions), nil
}

func (arrayCodec) appendBinary(t *Type, buffer []byte, value Value) []byte {
	dimensions, hasNull := value.Array().GetDimensions(), slices.ContainsFunc(value.Elements(), Value.IsNull)
	for _, field := range [...]uint32{uint32(len(dimensions)), uint32(NewBool(hasNull).number), t.Element.OID} {
		buffer = binary.BigEndian.AppendUint32(buffer, field)
	}
	for _, dimension := range dimensions {
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(dimension.Length))
		buffer = binary.BigEndian.AppendUint32(buffer, uint32(dimension.LowerBound))
	}
	start := len(buffer)
	for _, element := range value.Elements() {
		buffer = appendBinaryElement(buffer, t.Element, element)
		enforceFormattedSize(len(buffer) - start)
	}
	return buffer
}

// vectorCodec separates elements by spaces.
type vectorCodec struct{ arrayCodec }

func (vectorCodec) parseText(t *Type, text string, _ Environment) (Value, error) {
	var elements []Value
	for field := range strings.FieldsSeq(text) {
		element, err := t.Element.ParseText(field, nil)
		if err != nil {
			return Null, err
		}
		elements = append(elements, element)
	}
	return NewVector(elements), nil
}

func (vectorCodec) appendText(t *Type, buffer []byte, value Value, _ Environment) []byte {
	return value.Array().AppendNested(buffer, "", " ", "", func(buffer []byte, element Value) []byte {
		return t.Element.AppendText(buffer, element, nil)
	})
}
