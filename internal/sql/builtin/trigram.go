package builtin

import (
	"maps"
	"slices"

	"spate/internal/sql/types"
)

func init() {
	define("spate_similarity(text, text) float4", func(_ Session, left, right value) (value, error) {
		return types.NewFloat(float64(computeSimilarity(left.Text(), right.Text()))), nil
	})
}

// ListTrigrams returns the distinct trigrams of the words of text in lower case, in ascending order.
func ListTrigrams(text string) []string {
	set := map[string]bool{}
	AddTrigrams(set, " "+text+" ")
	return slices.Sorted(maps.Keys(set))
}

// AddTrigrams adds the trigrams of each word of fragment, with two spaces before it and one after it. A word at an end of fragment may
// continue there, so it gets no spaces on that side.
func AddTrigrams(set map[string]bool, fragment string) {
	properties := getUnicodeLocale()
	alphanumeric := properties.classes["alnum"]
	var window []rune
	push := func(character rune) {
		if window = append(window, character); len(window) == 3 {
			set[string(window)] = true
			window = append(window[:0], window[1:]...)
		}
	}
	for _, character := range fragment {
		if character = properties.lower.mapCharacter(character); alphanumeric.contains(character) {
			push(character)
			continue
		}
		if len(window) > 0 && window[len(window)-1] != ' ' {
			push(' ')
		}
		window = append(window[:0], ' ', ' ')
	}
}

// computeSimilarity returns the share of their trigrams that two texts have in common.
func computeSimilarity(left, right string) float32 {
	leftTrigrams, rightTrigrams := ListTrigrams(left), ListTrigrams(right)
	unionCount := len(slices.Compact(slices.Sorted(slices.Values(slices.Concat(leftTrigrams, rightTrigrams)))))
	return float32(len(leftTrigrams)+len(rightTrigrams)-unionCount) / float32(max(unionCount, 1))
}
