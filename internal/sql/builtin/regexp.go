package builtin

import (
	"math"
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	for _, operands := range []string{"(text, text) bool", "(bpchar, text) bool", "(name, text) bool"} {
		for name, flags := range map[string]string{"~": "", "~*": "i"} {
			defineWithNegation(name+operands, func(session Session, text, source value) (value, error) {
				return matchPattern(session, text, source, flags)
			})
		}
	}
	defineOptional("similar_to_escape(text [text]) text", translateSimilarPattern)
	defineOptional("regexp_like(text, text [text]) bool", func(session Session, arguments []value) (value, error) {
		return matchPattern(session, arguments[0], arguments[1], getOptional(arguments, 2, null).Text())
	})
	define("substring(text, text) text", func(session Session, text, source value) (value, error) {
		groups, err := matchGroups(session, []value{text, source})
		return getOptional(groups.Elements(), 0, null), err
	})
	// This overload must exist, or a call with quoted arguments would resolve to the one with integers.
	define("substring(text, text, text) text", func(*Function) any { return sqlerr.NewUnsupported("SUBSTRING ... SIMILAR") })
	defineOptional("regexp_match(text, text [text]) _text", matchGroups)
	defineOptional("regexp_matches(text, text [text]) _text", emitMatches)
	defineOptional("regexp_replace(text, text, text [text]) text", replaceMatches)
	defineOptional("regexp_replace(text, text, text, int4 [int4, text]) text", replaceMatches)
	defineOptional("regexp_count(text, text [int4, text]) int4", countMatches)
	defineOptional("regexp_substr(text, text [int4, int4, text, int4]) text", extractMatch)
	defineOptional("regexp_instr(text, text [int4, int4, int4, text, int4]) int4", locateMatch)
	defineOptional("regexp_split_to_array(text, text [text]) _text", splitAtMatches)
	defineOptional("regexp_split_to_table(text, text [text]) text", newElementSet(splitAtMatches))
}

func matchPattern(session Session, text, source value, flags string) (value, error) {
	compiled, err := compilePattern(session, patternKey{source.Text(), flags, getLocale(session), isASCII(text.Text())})
	if err != nil {
		return null, err
	}
	if reader := compiled.newReader(session, text.Text()); reader != nil {
		isMatch := compiled.MatchReader(reader)
		return types.NewBool(isMatch), reader.steps.err
	}
	return types.NewBool(compiled.MatchString(text.Text())), nil
}

// search describes a call that needs the positions of matches.
type search struct {
	session             Session
	text, source, flags string
	// start is the 1-based character at which the search begins, or NULL.
	start value
	// limit is the number of matches that are needed.
	limit       int
	needsGroups bool
}

const allMatches = math.MaxInt

// newSearch takes the text and the pattern from arguments, and the flags from arguments[flagsIndex].
func newSearch(session Session, arguments []value, flagsIndex, limit int) search {
	return search{session: session, text: arguments[0].Text(), source: arguments[1].Text(), flags: getOptional(arguments, flagsIndex, null).Text(), limit: limit}
}

// applyGlobalFlag removes the flag g, which asks for all matches.
func (s *search) applyGlobalFlag() {
	if strings.Contains(s.flags, "g") {
		s.flags, s.limit = strings.ReplaceAll(s.flags, "g", ""), allMatches
	}
}

func newPatternArgumentError(name string, number int64) error {
	return sqlerr.New(sqlerr.InvalidParameterValue, `invalid value for parameter "%s": %d`, name, number)
}

// findMatches returns the byte offsets of each match and of its groups.
func (s search) findMatches() ([][]int, error) {
	if !s.start.IsNull() && s.start.Int() <= 0 {
		return nil, newPatternArgumentError("start", s.start.Int())
	}
	compiled, err := compilePattern(s.session, patternKey{s.source, s.flags, getLocale(s.session), isASCII(s.text)})
	switch {
	case err != nil:
		return nil, err
	case !compiled.hasDefinedExtent:
		return nil, sqlerr.NewUnsupported("a regular expression that mixes greedy and non-greedy parts")
	case s.needsGroups && !compiled.hasDefinedGroups:
		return nil, sqlerr.NewUnsupported("capturing with a repeated group of variable length or with overlapping alternatives")
	}
	var matches [][]int
	skipped, _ := types.SplitAtCharacter(s.text, int(s.start.Int())-1)
	if s.start.Int()-1 > int64(utf8.RuneCountInString(skipped)) {
		return nil, nil
	}
	// Each match holds the offsets of all groups.
	groupCount, steps := max(1, compiled.NumSubexp()), stepCounter{session: s.session}
	for offset := len(skipped); len(matches) < min(s.limit, types.GetMaxArrayLength()/groupCount+1) && offset <= len(s.text); {
		match, err := compiled.findMatch(s.session, s.text, offset)
		if err != nil {
			return nil, err
		} else if match == nil {
			break
		}
		if !steps.addSteps((len(s.text) - offset) * compiled.runeCost) {
			return nil, steps.err
		}
		if matches, offset = append(matches, match), match[1]; match[0] == match[1] {
			offset += max(1, getCharacterLength(s.text[offset:]))
		}
	}
	if err := types.CheckArrayLength(int64(len(matches) * groupCount)); err != nil {
		return nil, err
	}
	return matches, nil
}

// getGroup returns the text of a group, where 0 is the whole match, or NULL if it took no part.
func (s search) getGroup(match []int, group int) value {
	if 2*group >= len(match) || match[2*group] < 0 {
		return null
	}
	return types.NewText(s.text[match[2*group]:match[2*group+1]])
}

// findGroupArrays returns, for each match, an array of its groups, or of itself if there are none.
func (s search) findGroupArrays() ([]value, error) {
	s.needsGroups = true
	matches, err := s.findMatches()
	arrays := make([]value, len(matches))
	for index, match := range matches {
		var groups []value
		for group := min(1, len(match)/2-1); group < len(match)/2; group++ {
			groups = append(groups, s.getGroup(match, group))
		}
		arrays[index] = types.NewArray(groups)
	}
	return arrays, err
}

func matchGroups(session Session, arguments []value) (value, error) {
	arrays, err := newSearch(session, arguments, 2, 1).findGroupArrays()
	return getOptional(arrays, 0, null), err
}

func emitMatches(session Session, arguments []value, emit func([]value) error) error {
	s := newSearch(session, arguments, 2, 1)
	s.applyGlobalFlag()
	arrays, err := s.findGroupArrays()
	if err != nil {
		return err
	}
	return emitEach(arrays, emit)
}

func countMatches(session Session, arguments []value) (value, error) {
	s := newSearch(session, arguments, 3, allMatches)
	s.start = getOptional(arguments, 2, null)
	matches, err := s.findMatches()
	return newInt(len(matches)), err
}

// findOccurrence takes the text, pattern, start and occurrence from arguments, and the flags and the group
// from flagsIndex onward. It returns the byte offsets of the group, or nil.
func findOccurrence(session Session, arguments []value, flagsIndex int) ([]int, error) {
	occurrence, group := getOptional(arguments, 3, newInt(1)).Int(), getOptional(arguments, flagsIndex+1, null).Int()
	if occurrence <= 0 {
		return nil, newPatternArgumentError("n", occurrence)
	} else if group < 0 {
		return nil, newPatternArgumentError("subexpr", group)
	}
	s := newSearch(session, arguments, flagsIndex, int(occurrence))
	s.start, s.needsGroups = getOptional(arguments, 2, null), group > 0
	matches, err := s.findMatches()
	if len(matches) < s.limit {
		return nil, err
	}
	match := matches[s.limit-1]
	if len(match) == 2 && group == 1 {
		group = 0
	}
	if s.getGroup(match, int(group)).IsNull() {
		return nil, err
	}
	return match[2*group:], err
}

func extractMatch(session Session, arguments []value) (value, error) {
	offsets, err := findOccurrence(session, arguments, 4)
	if offsets == nil {
		return null, err
	}
	return types.NewText(arguments[0].Text()[offsets[0]:offsets[1]]), err
}

func locateMatch(session Session, arguments []value) (value, error) {
	endOption := getOptional(arguments, 4, null).Int()
	if endOption != 0 && endOption != 1 {
		return null, newPatternArgumentError("endoption", endOption)
	}
	offsets, err := findOccurrence(session, arguments, 5)
	if offsets == nil {
		return newInt(0), err
	}
	return newInt(utf8.RuneCountInString(arguments[0].Text()[:offsets[endOption]]) + 1), err
}

func replaceMatches(session Session, arguments []value) (value, error) {
	s, replacement, skipCount := newSearch(session, arguments, len(arguments)-1, 1), arguments[2].Text(), 0
	if len(arguments) == 3 {
		s.flags = ""
	} else if arguments[3].Kind() == types.KindInt {
		s.start = arguments[3]
	}
	if s.applyGlobalFlag(); len(arguments) > 4 {
		switch occurrence := int(arguments[4].Int()); {
		case occurrence < 0:
			return null, newPatternArgumentError("n", int64(occurrence))
		case occurrence == 0:
			s.limit = allMatches
		default:
			s.limit, skipCount = occurrence, occurrence-1
		}
	}
	s.needsGroups = strings.Contains(replacement, `\`)
	matches, err := s.findMatches()
	var output []byte
	copiedEnd := 0
	for _, match := range matches[min(skipCount, len(matches)):] {
		if output, err = s.appendReplacement(append(output, s.text[copiedEnd:match[0]]...), replacement, match); err != nil {
			return null, err
		}
		copiedEnd = match[1]
	}
	return types.NewBytes(append(output, s.text[copiedEnd:]...)), err
}

// appendReplacement expands \1 to \9, \& and \\.
func (s search) appendReplacement(output []byte, replacement string, match []int) ([]byte, error) {
	for {
		literal, rest, found := strings.Cut(replacement, `\`)
		output = append(output, literal...)
		if err := types.CheckValueSize(int64(len(output))); err != nil || !found {
			return output, err
		}
		if group := strings.IndexByte("&123456789", (rest + " ")[0]); group >= 0 {
			output, replacement = append(output, s.getGroup(match, group).Text()...), rest[1:]
		} else {
			output, replacement = append(output, '\\'), strings.TrimPrefix(rest, `\`)
		}
	}
}

// splitAtMatches ignores empty matches at either end of the text and directly after another match.
func splitAtMatches(session Session, arguments []value) (value, error) {
	s := newSearch(session, arguments, 2, allMatches)
	matches, err := s.findMatches()
	var parts []value
	partStart := 0
	for _, match := range matches {
		if match[0] < len(s.text) && match[1] > partStart {
			parts, partStart = append(parts, types.NewText(s.text[partStart:match[0]])), match[1]
		}
	}
	return types.NewArray(append(parts, types.NewText(s.text[partStart:]))), err
}
