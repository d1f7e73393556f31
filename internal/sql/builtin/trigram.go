package builtin

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"spate/internal/sql/types"
)

func init() {
	define("spate_similarity(text, text) float4", func(session Session, left, right value) (value, error) {
		similarity, err := computeSimilarity(session, left.Text(), right.Text())
		return types.NewFloat(float64(similarity)), err
	})
}

// Trigram holds three characters of characterBits bits each.
type Trigram uint64

const (
	characterBits = 21
	characterMask = 1<<characterBits - 1
	trigramBytes  = 8
	// minTrigramCapacity is the number of trigrams from which a TrigramSet removes duplicates before it grows.
	minTrigramCapacity = 4096
)

// AppendUTF8 appends the characters of t.
func (t Trigram) AppendUTF8(buffer []byte) []byte {
	for shift := 2 * characterBits; shift >= 0; shift -= characterBits {
		buffer = utf8.AppendRune(buffer, rune(t>>shift&characterMask))
	}
	return buffer
}

// TrigramSet collects trigrams. The zero value is empty.
type TrigramSet struct {
	stepCounter
	trigrams []Trigram
}

// AddFragment adds the trigrams of each word of fragment in lower case, with two spaces before it and one after it. A word at an end of
// fragment may continue there, so it gets no spaces on that side.
func (s *TrigramSet) AddFragment(fragment string) {
	properties := getUnicodeLocale()
	alphanumeric := properties.classes["alnum"]
	var window Trigram // No character of a word is 0.
	push := func(character rune) {
		if window = window&(1<<(2*characterBits)-1)<<characterBits | Trigram(character); window>>(2*characterBits) != 0 {
			s.addTrigram(window)
		}
	}
	for _, character := range fragment {
		if !s.addSteps(1) {
			return
		}
		if character = properties.lower.mapCharacter(character); alphanumeric.contains(character) {
			push(character)
			continue
		}
		if window != 0 && window&characterMask != ' ' {
			push(' ')
		}
		window = ' '<<characterBits | ' '
	}
}

func (s *TrigramSet) addTrigram(trigram Trigram) {
	if len(s.trigrams) == cap(s.trigrams) && len(s.trigrams) >= minTrigramCapacity {
		if s.removeDuplicates(); s.err == nil && 2*len(s.trigrams) > cap(s.trigrams) {
			s.err = types.CheckHeap(int64(2 * len(s.trigrams) * trigramBytes))
		}
		if s.err != nil {
			return
		}
		s.trigrams = slices.Grow(s.trigrams, len(s.trigrams))
	}
	s.trigrams = append(s.trigrams, trigram)
}

func (s *TrigramSet) removeDuplicates() {
	slices.SortFunc(s.trigrams, func(left, right Trigram) int {
		if s.err != nil || !s.addSteps(1) {
			return 0
		}
		return cmp.Compare(left, right)
	})
	s.trigrams = slices.Compact(s.trigrams)
}

// ListSorted returns the distinct trigrams in ascending order.
func (s *TrigramSet) ListSorted() ([]Trigram, error) {
	s.removeDuplicates()
	return s.trigrams, s.err
}

// ListTrigrams returns the distinct trigrams of the words of text, in ascending order. session may be nil.
func ListTrigrams(session Session, text string) ([]Trigram, error) {
	set := TrigramSet{stepCounter: stepCounter{session: session}}
	set.AddFragment(" " + text + " ")
	return set.ListSorted()
}

// computeSimilarity returns the share of their trigrams that two texts have in common.
func computeSimilarity(session Session, leftText, rightText string) (float32, error) {
	left, err := ListTrigrams(session, leftText)
	if err != nil {
		return 0, err
	}
	right, err := ListTrigrams(session, rightText)
	if err != nil {
		return 0, err
	}
	totalCount, commonCount := len(left)+len(right), 0
	for _, trigram := range left {
		for len(right) > 0 && right[0] < trigram {
			right = right[1:]
		}
		if len(right) > 0 && right[0] == trigram {
			commonCount++
		}
	}
	return float32(commonCount) / float32(max(totalCount-commonCount, 1)), nil
}
