package builtin

import (
	"slices"
	"strings"
	"testing"

	"spate/internal/sql/types"
)

// FuzzPatterns passes arbitrary text to the functions that parse a pattern or a template. None may panic.
func FuzzPatterns(f *testing.F) {
	calls := []string{
		"~~ text text", "like_escape text text", "similar_to_escape text", "~* text text", "regexp_matches text text",
		"regexp_replace text text text", "regexp_split_to_array text text", "format text text", "to_timestamp text text",
		"to_char timestamptz text", "to_char interval text", "to_char numeric text", "timezone text timestamp",
		"#> jsonb text[]", "#- jsonb text[]", "jsonb_insert jsonb text[] jsonb", "^ numeric numeric", "* interval real",
	}
	patterns := slices.Concat(regexpSamples, likeSamples, dateTemplateSamples, numberTemplateSamples, []string{"{a,0}", "2.5"})
	for index, pattern := range patterns {
		for call := range calls {
			if texts := []string{"2024-02-29 01:02", "-12.5", `{"a": [1]}`, "%2$*1$s é"}; (index+call)%5 == 0 {
				f.Add(uint8(call), texts[index%len(texts)], pattern)
			}
		}
	}
	f.Fuzz(func(_ *testing.T, call uint8, text, pattern string) {
		words := strings.Fields(calls[int(call)%len(calls)])
		if types.ValidateEncoding(text) == nil && types.ValidateEncoding(pattern) == nil {
			testCase{Name: words[0], Types: words[1:], Rows: [][]*string{[]*string{&text, &pattern, &text}[:len(words)-1]}}.evaluate()
		}
	})
}
