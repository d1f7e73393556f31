package builtin

import (
	_ "embed"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"sync"
	"unicode/utf8"

	"spate/internal/sql/types"
)

// unicodeData holds the case mappings and character classes of Unicode 16, as PostgreSQL 18 applies them. Index keys
// depend on them, so they must not follow package unicode, which changes with the toolchain.
//
//go:embed unicode.txt
var unicodeData string

// runeSet holds ascending, disjoint ranges as pairs of their first and last characters.
type runeSet []rune

func (s runeSet) contains(character rune) bool {
	index := sort.Search(len(s)/2, func(index int) bool { return s[2*index+1] >= character })
	return 2*index < len(s) && s[2*index] <= character
}

func (s runeSet) getComplement() (complement runeSet) {
	next := rune(0)
	for bounds := range slices.Chunk(append(slices.Clip(s), utf8.MaxRune+1, 0), 2) {
		if bounds[0] > next {
			complement = append(complement, next, bounds[0]-1)
		}
		next = bounds[1] + 1
	}
	return complement
}

// caseMapping holds the distance from each character to its other case.
type caseMapping struct {
	asciiOffsets [utf8.RuneSelf]rune
	offsets      map[rune]rune
}

func (m *caseMapping) mapCharacter(character rune) rune {
	if character < utf8.RuneSelf {
		return character + m.asciiOffsets[character]
	}
	return character + m.offsets[character]
}

func (m *caseMapping) mapText(text string) string { return strings.Map(m.mapCharacter, text) }

// locale holds the character properties that a collation selects.
type locale struct {
	lower, upper, folded caseMapping
	// casedCharacters ascends, and holds those that lower or upper changes.
	casedCharacters []rune
	// classes is keyed by the names of regular expressions, such as alpha.
	classes map[string]runeSet
}

var (
	getUnicodeLocale = sync.OnceValue(func() *locale { return loadLocale(utf8.MaxRune) })
	getASCIILocale   = sync.OnceValue(func() *locale { return loadLocale(utf8.RuneSelf - 1) })
)

// loadLocale reads the properties of the characters up to maxCharacter. A line of unicodeData is a class with
// items FIRST-LAST, or a mapping with items FIRST-LAST/STRIDE±OFFSET.
func loadLocale(maxCharacter rune) *locale {
	l := &locale{classes: map[string]runeSet{}}
	mappings := map[string]*caseMapping{"lower()": &l.lower, "upper()": &l.upper, "casefold()": &l.folded}
	for _, mapping := range mappings {
		mapping.offsets = map[rune]rune{}
	}
	for line := range strings.Lines(unicodeData) {
		name, items, _ := strings.Cut(line, " ")
		for item := range strings.FieldsSeq(items) {
			var first, last, stride, offset rune
			fieldCount, _ := fmt.Sscanf(item, "%x-%x/%d%d", &first, &last, &stride, &offset)
			if name != "cntrl" { // which is the same in every locale
				last = min(last, maxCharacter)
			}
			if fieldCount == 2 && first <= last {
				l.classes[name] = append(l.classes[name], first, last)
			}
			for character := first; fieldCount == 4 && character <= last; character += stride {
				mappings[name].offsets[character] = offset
				if character < utf8.RuneSelf {
					mappings[name].asciiOffsets[character] = offset
				}
			}
		}
	}
	l.casedCharacters = slices.AppendSeq(slices.Collect(maps.Keys(l.lower.offsets)), maps.Keys(l.upper.offsets))
	slices.Sort(l.casedCharacters)
	return l
}

func (l *locale) convertToLower(text string) string { return l.lower.mapText(text) }
func (l *locale) convertToUpper(text string) string { return l.upper.mapText(text) }
func (l *locale) foldCase(text string) string       { return l.folded.mapText(text) }

func (l *locale) capitalizeWords(text string) string {
	output, alphanumeric, mapping := make([]byte, 0, len(text)), l.classes["alnum"], &l.upper
	for _, character := range text {
		output = utf8.AppendRune(output, mapping.mapCharacter(character))
		mapping = &l.upper
		if alphanumeric.contains(character) {
			mapping = &l.lower
		}
	}
	return string(output)
}

func isASCII(text string) bool {
	return !strings.ContainsFunc(text, func(character rune) bool { return character >= utf8.RuneSelf })
}

// asciiSession is the session of a call whose collation is C.
type asciiSession struct{ Session }

// getLocale returns the locale of the running call. Its function must be in localizedNames.
func getLocale(session Session) *locale {
	if _, ok := session.(asciiSession); ok {
		return getASCIILocale()
	}
	return getUnicodeLocale()
}

var localizedNames = strings.Fields("lower upper initcap casefold substring ~ !~ ~* !~* ~~* !~~*")

// DependsOnCollation reports whether the result of some function or operator called name depends on the collation.
func DependsOnCollation(name string) bool {
	return slices.Contains(localizedNames, name) || strings.HasPrefix(name, "regexp_")
}

// WithCollation returns the resolved function f for arguments of collation.
func (f *Function) WithCollation(collation types.Collation) *Function {
	if collation == types.DefaultCollation {
		return f
	}
	collated := *f
	collated.Result = f.Result.WithCollation(collation)
	if !collation.IsASCII() || f.Definition != nil || !DependsOnCollation(f.Name) {
		return &collated
	}
	collated.Call1, collated.Call2 = nil, nil
	if f.CallSet != nil {
		collated.CallSet = func(session Session, arguments []value, emit func([]value) error) error {
			return f.CallSet(asciiSession{session}, arguments, emit)
		}
	} else {
		collated.Call = func(session Session, arguments []value) (value, error) {
			return f.Call(asciiSession{session}, arguments)
		}
	}
	return &collated
}
