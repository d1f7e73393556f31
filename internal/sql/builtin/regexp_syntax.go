package builtin

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// patternTranslator rewrites PostgreSQL's syntax to Go's.
type patternTranslator struct {
	rest    string
	output  strings.Builder
	locale  *locale
	classes map[string]runeSet

	ignoresCase, isExpanded, isLiteral bool
	// dotStopsAtNewline also applies to negated brackets.
	dotStopsAtNewline, anchorsMatchLines bool
}

var embeddedOptions = regexp.MustCompile(`^\(\?([a-z]+)\)`)

func translatePattern(key patternKey) (string, error) {
	source := key.source
	t := patternTranslator{rest: source, locale: key.locale, classes: key.locale.classes}
	if key.isTextASCII {
		t.classes = getASCIILocale().classes
	}
	if err := t.applyFlags(key.flags); err != nil {
		return "", err
	}
	if match := embeddedOptions.FindStringSubmatch(source); match != nil && !t.isLiteral {
		if t.rest = source[len(match[0]):]; t.applyFlags(match[1]) != nil {
			return "", sqlerr.NewUnsupported("regular expression option %s", match[0])
		}
	}
	if strings.HasPrefix(t.rest, "***") {
		return "", sqlerr.NewUnsupported("regular expression prefix ***")
	}
	for canRepeat := false; t.rest != ""; {
		var err error
		if canRepeat, err = t.translateItem(canRepeat); err != nil {
			return "", err
		}
	}
	if t.output.Len() > maxTranslatedBytes {
		return "", sqlerr.New(sqlerr.ProgramLimitExceeded, "regular expression exceeds the limit of %d bytes with its character classes expanded", maxTranslatedBytes)
	}
	return t.output.String(), nil
}

func (t *patternTranslator) applyFlags(flags string) error {
	for _, flag := range flags {
		switch flag {
		case 'i', 'c':
			t.ignoresCase = flag == 'i'
		case 'x', 't':
			t.isExpanded = flag == 'x'
		case 'q':
			t.isLiteral = true
		case 'm', 'n', 'p', 'w', 's':
			t.dotStopsAtNewline, t.anchorsMatchLines = flag != 'w' && flag != 's', flag != 'p' && flag != 's'
		case 'b', 'e':
			return sqlerr.NewUnsupported(`regular expression option "%c"`, flag)
		default:
			return sqlerr.New(sqlerr.InvalidParameterValue, `invalid regular expression option: "%c"`, flag)
		}
	}
	return nil
}

func (t *patternTranslator) readCharacter() rune {
	character, length := utf8.DecodeRuneInString(t.rest)
	t.rest = t.rest[length:]
	return character
}

func (t *patternTranslator) accept(prefix string) (found bool) {
	t.rest, found = strings.CutPrefix(t.rest, prefix)
	return found
}

var quantifier = regexp.MustCompile(`^(?:[*+?]|\{(?:25[0-5]|2[0-4]\d|1?\d?\d)(?:,(?:25[0-5]|2[0-4]\d|1?\d?\d)?)?\})\??`)

// translateItem reports whether a quantifier may follow the item.
func (t *patternTranslator) translateItem(canRepeat bool) (bool, error) {
	if text := quantifier.FindString(t.rest); text != "" && !t.isLiteral {
		if !canRepeat {
			return false, newPatternError("quantifier operand invalid")
		}
		t.rest = t.rest[len(text):]
		t.output.WriteString(text)
		return false, nil
	}
	character := t.readCharacter()
	switch {
	case t.isLiteral:
		t.writeLiteral(character)
	case t.isExpanded && t.locale.classes["space"].contains(character):
		return canRepeat, nil
	case t.isExpanded && character == '#':
		_, t.rest, _ = strings.Cut(t.rest, "\n")
		return canRepeat, nil
	case character == '{' && t.rest != "" && isDigit(rune(t.rest[0])):
		return false, newPatternError("invalid repetition count(s)")
	case character == '(':
		return false, t.translateGroupStart()
	case character == '^' || character == '$':
		t.writeWithFlag("m", t.anchorsMatchLines, character)
		return false, nil
	case character == '.':
		t.writeWithFlag("s", !t.dotStopsAtNewline, character)
	case character == '|' || character == ')':
		t.output.WriteRune(character)
		return character == ')', nil
	case character == '[':
		return true, t.translateBracket()
	case character == '\\':
		return t.translateEscape()
	default:
		t.writeLiteral(character)
	}
	return true, nil
}

func (t *patternTranslator) writeWithFlag(flag string, isSet bool, operator rune) {
	if !isSet {
		flag = ""
	}
	fmt.Fprintf(&t.output, "(?%s:%c)", flag, operator)
}

func (t *patternTranslator) translateGroupStart() error {
	switch {
	case t.accept("?:"):
		t.output.WriteString("(?:")
	case t.accept("?="), t.accept("?!"), t.accept("?<="), t.accept("?<!"), t.accept("?#"):
		return sqlerr.NewUnsupported("a lookaround constraint or a comment in a regular expression")
	default:
		t.output.WriteByte('(')
	}
	return nil
}

func (t *patternTranslator) writeLiteral(character rune) {
	t.output.WriteByte('[')
	t.writeCharacter(character)
	t.output.WriteByte(']')
}

// writeSet writes members of a bracket expression.
func (t *patternTranslator) writeSet(set runeSet) {
	for bounds := range slices.Chunk(set, 2) {
		if t.output.Len() <= maxTranslatedBytes {
			fmt.Fprintf(&t.output, `\x{%x}-\x{%x}`, bounds[0], bounds[1])
		}
	}
}

// writeCharacter writes a member of a bracket expression. As in PostgreSQL, a title case letter that ignores case
// matches only its other two forms.
func (t *patternTranslator) writeCharacter(character rune) {
	if !t.ignoresCase {
		t.writeSet(runeSet{character, character})
		return
	}
	lower, upper := t.locale.lower.mapCharacter(character), t.locale.upper.mapCharacter(character)
	t.writeSet(runeSet{lower, lower, upper, upper})
}

// writeRange writes a member of a bracket expression.
func (t *patternTranslator) writeRange(low, high rune) {
	t.writeSet(runeSet{low, high})
	if !t.ignoresCase {
		return
	}
	first, _ := slices.BinarySearch(t.locale.casedCharacters, low)
	end, _ := slices.BinarySearch(t.locale.casedCharacters, high+1)
	for _, character := range t.locale.casedCharacters[first:end] {
		t.writeCharacter(character)
	}
}

// writeClass writes a member of a bracket expression. A prefix ^ of name negates the class.
func (t *patternTranslator) writeClass(name string) {
	if name, isNegated := strings.CutPrefix(name, "^"); isNegated {
		t.writeSet(t.classes[name].getComplement())
	} else {
		t.writeSet(t.classes[name])
	}
}

var (
	classEscapes      = map[rune]string{'d': "digit", 'D': "^digit", 's': "space", 'S': "^space", 'w': "word", 'W': "^word"}
	constraintEscapes = map[string]string{"A": `\A`, "Z": `\z`, "y": `\b`, "Y": `\B`}
	characterEscapes  = map[rune]rune{'a': '\a', 'b': '\b', 'B': '\\', 'e': 0x1b, 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t', 'v': '\v'}
	codePointEscape   = regexp.MustCompile(`^(?:u[[:xdigit:]]{4}|U[[:xdigit:]]{8}|x[[:xdigit:]]+)`)
)

func (t *patternTranslator) translateEscape() (canRepeat bool, err error) {
	if constraint, ok := constraintEscapes[t.rest[:min(1, len(t.rest))]]; ok {
		t.rest = t.rest[1:]
		t.output.WriteString(constraint)
		return false, nil
	}
	character, class, err := t.readEscape()
	if class != "" {
		t.output.WriteByte('[')
		t.writeClass(class)
		t.output.WriteByte(']')
	} else {
		t.writeLiteral(character)
	}
	return true, err
}

// readEscape reads what follows a backslash: a character, or a class for writeClass.
func (t *patternTranslator) readEscape() (character rune, class string, err error) {
	if escape := codePointEscape.FindString(t.rest); escape != "" {
		t.rest = t.rest[len(escape):]
		if _, err := fmt.Sscanf(escape[1:], "%x", &character); err == nil && utf8.ValidRune(character) {
			return character, "", nil
		}
		return 0, "", sqlerr.NewUnsupported(`regular expression escape \%s`, escape)
	}
	isAtEnd := t.rest == ""
	switch character = t.readCharacter(); {
	case classEscapes[character] != "":
		return 0, classEscapes[character], nil
	case characterEscapes[character] != 0:
		return characterEscapes[character], "", nil
	case isDigit(character) || strings.ContainsRune("mMc", character):
		return 0, "", sqlerr.NewUnsupported(`regular expression escape \%c`, character)
	case isAtEnd || isAlphanumeric(character):
		return 0, "", newPatternError(`invalid escape \ sequence`)
	}
	return character, "", nil
}

// readBracketItem reads a character or a class inside brackets.
func (t *patternTranslator) readBracketItem() (character rune, class string, err error) {
	switch {
	case t.rest == "":
		return 0, "", newPatternError("brackets [] not balanced")
	case t.accept(`\`):
		return t.readEscape()
	case t.accept("[."), t.accept("[="), t.accept("[:<:]"), t.accept("[:>:]"):
		return 0, "", sqlerr.NewUnsupported("a collating element, equivalence class or word constraint in brackets")
	case t.accept("[:"):
		if class, t.rest, _ = strings.Cut(t.rest, ":]"); t.ignoresCase && (class == "upper" || class == "lower") {
			class = "alpha"
		}
		if t.classes[class] == nil {
			return 0, "", newPatternError("invalid character class")
		}
		return 0, class, nil
	}
	return t.readCharacter(), "", nil
}

func (t *patternTranslator) translateBracket() error {
	if t.output.WriteByte('['); t.accept("^") {
		if t.output.WriteByte('^'); t.dotStopsAtNewline {
			t.writeSet(runeSet{'\n', '\n'})
		}
	}
	isAtRange := func() bool { return strings.HasPrefix(t.rest, "-") && !strings.HasPrefix(t.rest, "-]") }
	for isFirst := true; isFirst || !t.accept("]"); isFirst = false {
		low, class, err := t.readBracketItem()
		high := low
		isRange := err == nil && class == "" && isAtRange()
		if isRange {
			t.accept("-")
			if high, class, err = t.readBracketItem(); class != "" {
				high = -1
			}
		}
		switch {
		case err != nil:
			return err
		case high < low || isAtRange():
			return newPatternError("invalid character range")
		case class != "":
			t.writeClass(class)
		case !isRange:
			t.writeCharacter(low)
		default:
			t.writeRange(low, high)
		}
	}
	return t.output.WriteByte(']')
}

// translateSimilarPattern turns the pattern of SIMILAR TO into a regular expression.
func translateSimilarPattern(_ Session, arguments []value) (value, error) {
	escape, err := getEscapeCharacter(getOptional(arguments, 1, types.NewText(`\`)))
	output, isEscaped, isInBracket := []byte("^(?:"), false, false
	for _, character := range arguments[0].Text() {
		replacement := string(character)
		switch {
		case isEscaped && character == '"' && !isInBracket:
			return null, sqlerr.NewUnsupported("a substring marker in a SIMILAR pattern")
		case isEscaped:
			replacement, isEscaped = `\`+replacement, false
		case character == escape:
			replacement, isEscaped = "", true
		case character == '\\':
			replacement = `\\`
		case isInBracket:
			text := string(output[max(0, len(output)-2):])
			isInBracket = character != ']' || text[1] == '[' || text == "[^" || text[1] == ':'
		case character == '[':
			isInBracket = true
		case character == '%':
			replacement = ".*"
		case character == '_':
			replacement = "."
		case character == '(':
			replacement = "(?:"
		case strings.ContainsRune(".^$", character):
			replacement = `\` + replacement
		}
		output = append(output, replacement...)
	}
	return types.NewBytes(append(output, ")$"...)), err
}
