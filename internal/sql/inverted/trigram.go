package inverted

import (
	"maps"
	"slices"
	"strings"
	"unicode"

	"spate/internal/base/collect"
	"spate/internal/sql/types"
)

var trigramClass = &Class{
	Name: "gin_trgm_ops", Extension: "pg_trgm",
	acceptsType:    func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) },
	listTokens:     func(text types.Value) ([]Token, error) { return hashTrigrams(listTrigrams(text.Text())), nil },
	searchBuilders: map[string]searchBuilder{"~~": requirePatternTrigrams, "~~*": requirePatternTrigrams},
}

func hashTrigrams(trigrams []string) []Token {
	return collect.Map(trigrams, func(trigram string) Token { return hashBytes([]byte(trigram)) })
}

// listTrigrams returns the distinct trigrams of the words of text in lower case, in ascending order.
func listTrigrams(text string) []string {
	set := map[string]bool{}
	addTrigrams(set, " "+text+" ")
	return slices.Sorted(maps.Keys(set))
}

// addTrigrams adds the trigrams of each word of fragment, with two spaces before it and one after it. A word at an end of fragment may
// continue there, so it gets no spaces on that side.
func addTrigrams(set map[string]bool, fragment string) {
	var window []rune
	push := func(character rune) {
		if window = append(window, character); len(window) == 3 {
			set[string(window)] = true
			window = append(window[:0], window[1:]...)
		}
	}
	for _, character := range fragment {
		if character = unicode.ToLower(character); unicode.IsLetter(character) || unicode.IsDigit(character) {
			push(character)
			continue
		}
		if len(window) > 0 && window[len(window)-1] != ' ' {
			push(' ')
		}
		window = append(window[:0], ' ', ' ')
	}
}

func requirePatternTrigrams(pattern types.Value) (Search, error) {
	set, isEscaped := map[string]bool{}, false
	var fragment strings.Builder
	fragment.WriteByte(' ')
	for _, character := range pattern.Text() {
		switch {
		case isEscaped || !strings.ContainsRune(`\%_`, character):
			isEscaped = false
			fragment.WriteRune(character)
		case character == '\\':
			isEscaped = true
		default:
			addTrigrams(set, fragment.String())
			fragment.Reset()
		}
	}
	addTrigrams(set, fragment.String()+" ")
	return Search{Tokens: hashTrigrams(slices.Collect(maps.Keys(set)))}, nil
}

// ComputeSimilarity returns the share of their trigrams that two texts have in common.
func ComputeSimilarity(left, right string) float32 {
	leftTrigrams, rightTrigrams := listTrigrams(left), listTrigrams(right)
	unionCount := len(sortDistinct(slices.Concat(leftTrigrams, rightTrigrams)))
	return float32(len(leftTrigrams)+len(rightTrigrams)-unionCount) / float32(max(unionCount, 1))
}
