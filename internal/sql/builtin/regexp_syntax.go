package builtin

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/maypok86/otter/v2"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// pattern is a PostgreSQL regular expression, translated for Go's engine, which runs in linear time.
type pattern struct {
	*regexp.Regexp
	// continuation matches one character and then the pattern, so that anchors and word boundaries see what
	// precedes a search that starts inside the text. Group 1 is the match.
	continuation *regexp.Regexp
	// hasDefinedExtent is false if the engines agree on whether there is a match, but not on where it ends.
	// hasDefinedGroups is false if they may disagree on the captured groups.
	hasDefinedExtent, hasDefinedGroups bool
}

type patternKey struct{ source, flags string }

var getPatternCache = sync.OnceValue(func() *otter.Cache[patternKey, *pattern] {
	return otter.Must(&otter.Options[patternKey, *pattern]{MaximumSize: 256})
})

const maxPatternBytes = 64 << 10

// compilePattern accepts the flags of PostgreSQL's functions, except g.
func compilePattern(source, flags string) (*pattern, error) {
	if cached, ok := getPatternCache().GetIfPresent(patternKey{source, flags}); ok {
		return cached, nil
	}
	if len(source) > maxPatternBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "regular expression exceeds the limit of %d bytes", maxPatternBytes)
	}
	translated, err := translatePattern(source, flags)
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(translated, syntax.Perl)
	if err != nil {
		return nil, convertPatternError(err)
	}
	compiled := new(pattern)
	if compiled.Regexp, err = regexp.Compile(translated); err != nil {
		return nil, convertPatternError(err)
	}
	if compiled.continuation, err = regexp.Compile("(?s:.)(" + translated + ")"); err != nil {
		return nil, convertPatternError(err)
	}
	// PostgreSQL takes the longest match, or the shortest if the first quantifier is lazy. Go's rule for
	// lazy quantifiers gives the shortest only if every choice in the pattern is lazy.
	hasLazy := containsNode(tree, func(node *syntax.Regexp) bool { return isRepetition(node) && node.Flags&syntax.NonGreedy != 0 })
	hasGreedy := containsNode(tree, func(node *syntax.Regexp) bool {
		return node.Op == syntax.OpAlternate || isRepetition(node) && node.Flags&syntax.NonGreedy == 0
	})
	if !hasLazy {
		compiled.Longest()
		compiled.continuation.Longest()
	}
	compiled.hasDefinedExtent = !hasLazy || !hasGreedy
	compiled.hasDefinedGroups = !containsNode(tree, isAmbiguousGroup)
	getPatternCache().Set(patternKey{strings.Clone(source), strings.Clone(flags)}, compiled)
	return compiled, nil
}

// findMatch returns the offsets of the first match that starts at or after offset, and of its groups.
func (p *pattern) findMatch(text string, offset int) []int {
	if offset == 0 {
		return p.FindStringSubmatchIndex(text)
	}
	_, previousLength := utf8.DecodeLastRuneInString(text[:offset])
	offset -= previousLength
	match := p.continuation.FindStringSubmatchIndex(text[offset:])
	if match == nil {
		return nil
	}
	for index, position := range match {
		if position >= 0 {
			match[index] += offset
		}
	}
	return match[2:]
}

func isRepetition(node *syntax.Regexp) bool {
	return node.Op >= syntax.OpStar && node.Op <= syntax.OpQuest || node.Op == syntax.OpRepeat && node.Min != node.Max
}

// isAmbiguousGroup reports whether node repeats a group that has choices of its own. PostgreSQL divides
// the text among such repetitions by a rule that Go does not have.
func isAmbiguousGroup(node *syntax.Regexp) bool {
	return (node.Op == syntax.OpStar || node.Op == syntax.OpPlus || node.Op == syntax.OpRepeat) && node.MaxCap() > 0 &&
		containsNode(node.Sub[0], func(inner *syntax.Regexp) bool { return isRepetition(inner) || inner.Op == syntax.OpAlternate })
}

func containsNode(node *syntax.Regexp, matches func(*syntax.Regexp) bool) bool {
	return matches(node) || slices.ContainsFunc(node.Sub, func(child *syntax.Regexp) bool { return containsNode(child, matches) })
}

func newPatternError(cause string) error {
	return sqlerr.New(sqlerr.InvalidRegularExpression, "invalid regular expression: %s", cause)
}

func convertPatternError(err error) error {
	if failure, ok := errors.AsType[*syntax.Error](err); ok {
		return newPatternError(failure.Code.String())
	}
	return newPatternError(err.Error())
}

// patternTranslator rewrites PostgreSQL's syntax to Go's. Case is ignored for ASCII letters only.
type patternTranslator struct {
	rest   string
	output strings.Builder

	ignoresCase, isExpanded, isLiteral bool
	// dotStopsAtNewline also applies to negated brackets.
	dotStopsAtNewline, anchorsMatchLines bool
}

var embeddedOptions = regexp.MustCompile(`^\(\?([a-z]+)\)`)

func translatePattern(source, flags string) (string, error) {
	t := patternTranslator{rest: source}
	if err := t.applyFlags(flags); err != nil {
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
	case t.isExpanded && strings.ContainsRune(" \t\n\r\f\v", character):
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
	t.writeRange(character, character)
	t.output.WriteByte(']')
}

// writeRange writes a member of a bracket expression.
func (t *patternTranslator) writeRange(low, high rune) {
	const format = `\x{%x}-\x{%x}`
	fmt.Fprintf(&t.output, format, low, high)
	for _, first := range "aA" {
		if letterLow, letterHigh := max(low, first), min(high, first+25); t.ignoresCase && letterLow <= letterHigh {
			fmt.Fprintf(&t.output, format, letterLow^0x20, letterHigh^0x20)
		}
	}
}

var (
	classEscapes      = map[rune]string{'d': "[:digit:]", 'D': "[:^digit:]", 's': "[:space:]", 'S': "[:^space:]", 'w': "[:word:]", 'W': "[:^word:]"}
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
		t.output.WriteString("[" + class + "]")
	} else {
		t.writeLiteral(character)
	}
	return true, err
}

// readEscape reads what follows a backslash: a character, or a class in Go's syntax.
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
		if class == "" || strings.IndexFunc(class, func(letter rune) bool { return !isLowerLetter(letter) }) >= 0 {
			return 0, "", newPatternError("invalid character class")
		}
		return 0, "[:" + class + ":]", nil
	}
	return t.readCharacter(), "", nil
}

func (t *patternTranslator) translateBracket() error {
	if t.output.WriteByte('['); t.accept("^") {
		if t.output.WriteByte('^'); t.dotStopsAtNewline {
			t.writeRange('\n', '\n')
		}
	}
	isAtRange := func() bool { return strings.HasPrefix(t.rest, "-") && !strings.HasPrefix(t.rest, "-]") }
	for isFirst := true; isFirst || !t.accept("]"); isFirst = false {
		low, class, err := t.readBracketItem()
		high := low
		if err == nil && class == "" && isAtRange() && t.accept("-") {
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
			t.output.WriteString(class)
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
