package inverted

import (
	"strings"
	"unicode/utf8"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/types"
)

var trigramClass = &Class{
	Name: "gin_trgm_ops", Extension: "pg_trgm",
	acceptsType:    func(t *types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) || t.Is(types.Citext) },
	listTokens:     func(text types.Value) ([]Token, error) { return hashTrigrams(builtin.ListTrigrams(nil, text.Text())) },
	searchBuilders: map[string]searchBuilder{"~~": requirePatternTrigrams, "~~*": requirePatternTrigrams},
}

func hashTrigrams(trigrams []builtin.Trigram, err error) ([]Token, error) {
	var buffer [3 * utf8.UTFMax]byte
	return collect.Map(trigrams, func(trigram builtin.Trigram) Token { return hashBytes(trigram.AppendUTF8(buffer[:0])) }), err
}

func requirePatternTrigrams(pattern types.Value) (Search, error) {
	set, isEscaped := new(builtin.TrigramSet), false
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
			set.AddFragment(fragment.String())
			fragment.Reset()
		}
	}
	set.AddFragment(fragment.String() + " ")
	tokens, err := hashTrigrams(set.ListSorted())
	return Search{Tokens: tokens}, err
}
