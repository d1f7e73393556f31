package proxy

import (
	"strings"

	"spate/internal/protocol/pgwire"
	"spate/internal/sql/types"
)

// maxShapeBytes bounds the prefix of a statement in which literals are sought.
const maxShapeBytes = 1 << 10

// Placeholders in a shape.
const (
	integerPlaceholder = "\x00i"
	stringPlaceholder  = "\x00s"
)

// extractLiterals makes the integer and string literals of text the parameters of binding, and returns the
// rest of text, its shape. Statements of one shape share a routePredictor.
//
// The result only guides routing, so this ignores comments, quoted names and escapes.
func extractLiterals(text string, binding *pgwire.Binding) (shape string, parameterTypes []*types.Type) {
	source := []byte(text[:min(len(text), maxShapeBytes)])
	*binding = pgwire.Binding{Parameters: binding.Parameters[:0]}
	var builder strings.Builder
	builder.Grow(len(source))
	for start, end := 0, 0; start < len(source); start = end {
		isString, isInteger := source[start] == '\'', isDigit(source[start])
		for end = start + 1; end < len(source); end++ {
			if isString && source[end] == '\'' || !isString && (!isWordByte(source[start]) || !isWordByte(source[end])) {
				break
			}
		}
		switch {
		case isString:
			binding.Parameters = append(binding.Parameters, source[start+1:end])
			parameterTypes = append(parameterTypes, types.Text)
			builder.WriteString(stringPlaceholder)
			end++
		case isInteger:
			binding.Parameters = append(binding.Parameters, source[start:end])
			parameterTypes = append(parameterTypes, types.Int8)
			builder.WriteString(integerPlaceholder)
		default:
			builder.Write(source[start:end])
		}
	}
	return builder.String(), parameterTypes
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func isLetter(character byte) bool { return character|0x20 >= 'a' && character|0x20 <= 'z' }

func isWordByte(character byte) bool {
	return isLetter(character) || isDigit(character) || character == '_' || character >= 0x80
}

// getShapePredictor returns the predictor for a result of extractLiterals.
func (cache *queryCache) getShapePredictor(shape string) *routePredictor {
	predictor, found := cache.shapes.GetIfPresent(shape)
	if !found {
		predictor, _ = cache.shapes.SetIfAbsent(shape, &routePredictor{})
	}
	return predictor
}
