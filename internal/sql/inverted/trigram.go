package inverted

import (
	"maps"
	"slices"
	"strings"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

var trigramClass = &Class{
	Name: "gin_trgm_ops", Extension: "pg_trgm",
	acceptsType:    func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) || t.Is(types.Citext) },
	listTokens:     func(text types.Value) ([]Token, error) { return hashTrigrams(builtin.ListTrigrams(text.Text())), nil },
	searchBuilders: map[string]searchBuilder{"~~": requirePatternTrigrams, "~~*": requirePatternTrigrams},
}

func hashTrigrams(trigrams []string) []Token {
	return collect.Map(trigrams, func(trigram string) Token { return hashBytes([]byte(trigram)) })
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
			builtin.AddTrigrams(set, fragment.String())
			fragment.Reset()
		}
	}
	builtin.AddTrigrams(set, fragment.String()+" ")
	return Search{Tokens: hashTrigrams(slices.Collect(maps.Keys(set)))}, nil
}
