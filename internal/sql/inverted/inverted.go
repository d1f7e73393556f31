// Package inverted computes the tokens under which a GIN index lists a row, and those that a condition requires. A search may find
// rows that do not match, so its condition is tested again. The hashes are part of the stored format.
package inverted

import (
	"hash/fnv"
	"slices"

	"spate/internal/sql/types"
)

// Token is the hash of a part of a value.
type Token = int64

// Search describes the rows that can satisfy a condition: those with all of Tokens, or with one of them if IsUnion.
type Search struct {
	Tokens  []Token
	IsUnion bool
}

// MatchesAllRows reports whether the index cannot narrow s.
func (s Search) MatchesAllRows() bool { return !s.IsUnion && len(s.Tokens) == 0 }

// maxIntersectedTokens bounds the lists that a search intersects. Further ones would exclude few rows.
const maxIntersectedTokens = 16

// searchBuilder takes the right operand of an operator, which is not NULL.
type searchBuilder func(operand types.Value) (Search, error)

// Class is an operator class.
type Class struct {
	Name string
	// Extension is the name of the extension that provides the class, or empty.
	Extension string
	IsDefault bool

	acceptsType func(*types.Type) bool
	listTokens  func(types.Value) ([]Token, error)
	// searchBuilders is keyed by the name of an operator whose left operand is the indexed value.
	searchBuilders map[string]searchBuilder
}

// Classes lists all operator classes.
var Classes = []*Class{arrayClass, documentClass, documentPathClass, trigramClass}

// FindClass returns the class called name, or if that is empty the default class for t. It returns nil if there is none.
func FindClass(name string, t *types.Type) *Class {
	for _, class := range Classes {
		if class.Name == name || name == "" && class.IsDefault && class.AcceptsType(t) {
			return class
		}
	}
	return nil
}

// AcceptsType reports whether c can index values of t.
func (c *Class) AcceptsType(t *types.Type) bool { return c.acceptsType(t) }

// SupportsOperator reports whether BuildSearch accepts operator.
func (c *Class) SupportsOperator(operator string) bool { return c.searchBuilders[operator] != nil }

// ListTokens returns the distinct tokens of value in ascending order. NULL has none.
func (c *Class) ListTokens(value types.Value) ([]Token, error) {
	if value.IsNull() {
		return nil, nil
	}
	tokens, err := c.listTokens(value)
	return sortDistinct(tokens), err
}

// BuildSearch returns the search for the values for which "value operator operand" is true.
func (c *Class) BuildSearch(operator string, operand types.Value) (Search, error) {
	if operand.IsNull() {
		return Search{IsUnion: true}, nil
	}
	search, err := c.searchBuilders[operator](operand)
	if search.Tokens = sortDistinct(search.Tokens); !search.IsUnion {
		search.Tokens = search.Tokens[:min(len(search.Tokens), maxIntersectedTokens)]
	}
	return search, err
}

func sortDistinct[T Token | string](items []T) []T {
	slices.Sort(items)
	return slices.Compact(items)
}

func hashBytes(data []byte) Token {
	hash := fnv.New64a()
	hash.Write(data)
	return Token(hash.Sum64())
}

func hashValue(value types.Value) Token { return hashBytes(types.AppendKey(nil, value, false)) }

// hashElements omits NULL, which matches nothing.
func hashElements(array types.Value) (tokens []Token) {
	for _, element := range array.Elements() {
		if !element.IsNull() {
			tokens = append(tokens, hashValue(element))
		}
	}
	return tokens
}

func requireAllElements(array types.Value) (Search, error) {
	return Search{Tokens: hashElements(array)}, nil
}

func requireAnyElement(array types.Value) (Search, error) {
	return Search{Tokens: hashElements(array), IsUnion: true}, nil
}

// noElementToken is the token of an array that is empty or holds only NULL.
var noElementToken = hashBytes(nil)

func listArrayTokens(array types.Value) ([]Token, error) {
	if tokens := hashElements(array); tokens != nil {
		return tokens, nil
	}
	return []Token{noElementToken}, nil
}

var arrayClass = &Class{
	Name: "array_ops", IsDefault: true, listTokens: listArrayTokens,
	acceptsType: func(t *types.Type) bool { return t.Element != nil && t.IsOrdered() },
	searchBuilders: map[string]searchBuilder{
		"@>": requireAllElements, "&&": requireAnyElement,
		"<@": func(array types.Value) (Search, error) {
			return Search{Tokens: append(hashElements(array), noElementToken), IsUnion: true}, nil
		},
		"=": func(array types.Value) (Search, error) {
			tokens, err := listArrayTokens(array)
			return Search{Tokens: tokens}, err
		},
	},
}
