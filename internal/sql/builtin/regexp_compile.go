package builtin

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"github.com/maypok86/otter/v2"

	"spate/internal/base/quota"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// pattern is a PostgreSQL regular expression, translated for Go's engine, which runs in linear time.
type pattern struct {
	*regexp.Regexp
	// continuation matches one character and then the pattern, so that anchors and word boundaries see what
	// precedes a search that starts inside the text. Group 1 is the match.
	continuation *regexp.Regexp
	// alphabet is nil, or translates the text for both expressions.
	alphabet *alphabet
	// hasDefinedExtent is false if the engines agree on whether there is a match, but not on where it ends.
	// hasDefinedGroups is false if they may disagree on the captured groups.
	hasDefinedExtent, hasDefinedGroups bool
	// size estimates the bytes of both programs, and runeCost the steps that one character of the text takes.
	size, runeCost int
	allowsOnePass  bool
}

type patternKey struct {
	source, flags string
	locale        *locale
	// isTextASCII lets the pattern omit the rest of each character class, which is far larger.
	isTextASCII bool
}

var getPatternCache = sync.OnceValue(func() *otter.Cache[patternKey, *pattern] {
	return otter.Must(&otter.Options[patternKey, *pattern]{
		MaximumWeight: uint64(getMaxPatternSize()),
		Weigher:       func(_ patternKey, p *pattern) uint32 { return uint32(p.size) },
	})
})

var getCompilationPool = sync.OnceValue(func() *quota.Pool { return quota.NewPool(int64(getMaxPatternSize()), types.HasFreeMemory) })

const (
	maxPatternBytes = 64 << 10
	// maxTranslatedBytes bounds a pattern with its character classes expanded.
	maxTranslatedBytes = 4 << 20
	// patternOverheadBytes is the fixed size of a pattern, and instructionBytes that of one instruction in both of its programs.
	patternOverheadBytes = 16 << 10
	instructionBytes     = 128
	// maxOnePassBytes bounds Go's one-pass form of an anchored pattern, which gives each instruction a copy of its character class.
	maxOnePassBytes = 256 << 10
	// classBoundBytes is the size of one bound of a range of characters in both programs.
	classBoundBytes = 16
	// From largePatternSize on, a compilation reserves its memory.
	largePatternSize = 1 << 20
)

// getMaxPatternSize bounds the memory of one pattern with a search, and that of the cache.
func getMaxPatternSize() int { return types.GetMaxValueSize() }

// measureProgram estimates the instructions of node, and the bounds in their character classes, with counted repetitions expanded.
func measureProgram(node *syntax.Regexp) (instructionCount, boundCount int) {
	switch node.Op {
	case syntax.OpLiteral:
		return len(node.Rune), 0
	case syntax.OpCharClass:
		return 1, len(node.Rune)
	}
	for _, child := range node.Sub {
		childInstructionCount, childBoundCount := measureProgram(child)
		instructionCount, boundCount = instructionCount+childInstructionCount+1, boundCount+childBoundCount
	}
	copyCount := 1
	if node.Op == syntax.OpRepeat {
		copyCount = max(1, node.Min, node.Max)
	}
	return copyCount*instructionCount + 1, copyCount * boundCount
}

// newPattern returns a pattern that has only its estimates. Compiling tree takes as much memory as they say.
func newPattern(tree *syntax.Regexp, translated string) (*pattern, error) {
	instructionCount, boundCount := measureProgram(tree)
	size := patternOverheadBytes + classBoundBytes*len(translated)/4 + instructionBytes*instructionCount
	allowsOnePass := classBoundBytes*boundCount <= maxOnePassBytes
	if allowsOnePass {
		size += classBoundBytes * boundCount
	}
	// Each thread of a search, of which an instruction can have one, holds the offsets of all groups.
	if searchSize := 8 * instructionCount * tree.MaxCap(); size+searchSize > getMaxPatternSize() {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "compiled regular expression exceeds the limit of %d bytes", getMaxPatternSize())
	}
	return &pattern{size: size, runeCost: 1 + instructionCount, allowsOnePass: allowsOnePass}, nil
}

// compilePattern accepts the flags of PostgreSQL's functions, except g.
func compilePattern(session Session, key patternKey) (*pattern, error) {
	if cached, ok := getPatternCache().GetIfPresent(key); ok {
		return cached, nil
	}
	if len(key.source) > maxPatternBytes {
		return nil, sqlerr.New(sqlerr.ProgramLimitExceeded, "regular expression exceeds the limit of %d bytes", maxPatternBytes)
	}
	translated, err := translatePattern(key)
	if err != nil {
		return nil, err
	}
	tree, err := syntax.Parse(translated, syntax.Perl)
	if err != nil {
		return nil, convertPatternError(err)
	}
	// PostgreSQL takes the longest match, or the shortest if the first quantifier is lazy. Go's rule for
	// lazy quantifiers gives the shortest only if every choice in the pattern is lazy.
	choices := listChoices(tree, translated)
	hasLazy, hasGreedy := slices.ContainsFunc(choices, isLazy), slices.ContainsFunc(choices, func(node *syntax.Regexp) bool { return !isLazy(node) })
	compiled, err := newPattern(tree, translated)
	if err != nil {
		return nil, err
	}
	if session != nil && compiled.size >= largePatternSize {
		release, err := getCompilationPool().ReserveTemporarily(session.GetContext(), int64(compiled.size), false)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	compiled.hasDefinedExtent = !hasLazy || !hasGreedy
	compiled.hasDefinedGroups = tree.MaxCap() == 0 || !containsNode(tree, isAmbiguousGroup) && !containsNode(tree, isAmbiguousChoice)
	if hasGreedy && isLazy(choices[0]) && !slices.ContainsFunc(choices, func(node *syntax.Regexp) bool { return !repeatsOneCharacter(node) }) {
		for _, node := range choices {
			node.Flags |= syntax.NonGreedy
		}
		translated, compiled.hasDefinedExtent, compiled.hasDefinedGroups = tree.String(), true, tree.MaxCap() == 0
	}
	if preferEmptyCaptures(choices) {
		translated = tree.String()
	}
	if !key.isTextASCII && containsNode(tree, isWordBoundary) {
		compiled.alphabet, err = replaceAlphabet(tree, key.locale.classes["word"])
		if err != nil {
			return nil, err
		}
		translated = tree.String()
	}
	if !compiled.allowsOnePass {
		translated = "(?:)" + translated // That form must start with its anchor.
	}
	compiled.Regexp, err = regexp.Compile(translated)
	if err != nil {
		return nil, convertPatternError(err)
	}
	compiled.continuation, err = regexp.Compile("(?s:.)(" + translated + ")")
	if err != nil {
		return nil, convertPatternError(err)
	}
	if !hasLazy {
		compiled.Longest()
		compiled.continuation.Longest()
	}
	key.source, key.flags = strings.Clone(key.source), strings.Clone(key.flags)
	getPatternCache().Set(key, compiled)
	return compiled, nil
}

// findMatch returns the offsets of the first match that starts at or after offset, and of its groups.
func (p *pattern) findMatch(session Session, text string, offset int) ([]int, error) {
	if offset == 0 {
		return p.findSubmatches(session, p.Regexp, text)
	}
	_, previousLength := utf8.DecodeLastRuneInString(text[:offset])
	offset -= previousLength
	match, err := p.findSubmatches(session, p.continuation, text[offset:])
	if match == nil {
		return nil, err
	}
	for index, position := range match {
		if position >= 0 {
			match[index] += offset
		}
	}
	return match[2:], err
}

func (p *pattern) findSubmatches(session Session, expression *regexp.Regexp, text string) ([]int, error) {
	if reader := p.newReader(session, text); reader != nil {
		match := expression.FindReaderSubmatchIndex(reader)
		return match, reader.steps.err
	}
	return expression.FindStringSubmatchIndex(text), nil
}

// cancellableReader supplies the text of a search, and ends early if the statement is canceled.
type cancellableReader struct {
	text  strings.Reader
	steps stepCounter
	// runeCost estimates the steps that one character takes.
	runeCost int
	alphabet *alphabet
}

// newReader returns nil if the search is short and needs no alphabet, because a search in a string is faster.
func (p *pattern) newReader(session Session, text string) *cancellableReader {
	if len(text)*p.runeCost < 16*cancellationInterval && p.alphabet == nil {
		return nil
	}
	return &cancellableReader{*strings.NewReader(text), stepCounter{session: session}, p.runeCost, p.alphabet}
}

func (r *cancellableReader) ReadRune() (character rune, size int, err error) {
	if !r.steps.addSteps(r.runeCost) {
		return 0, 0, r.steps.err
	}
	character, size, err = r.text.ReadRune()
	if r.alphabet != nil {
		character = r.alphabet.getSymbol(character)
	}
	return character, size, err
}

func isRepetition(node *syntax.Regexp) bool {
	return node.Op >= syntax.OpStar && node.Op <= syntax.OpQuest || node.Op == syntax.OpRepeat && node.Min != node.Max
}

// listChoices returns the nodes that are greedy or lazy in PostgreSQL, outermost and leftmost first. That includes {n,n} but
// not {n}, which only the text of the pattern distinguishes.
func listChoices(tree *syntax.Regexp, text string) (choices []*syntax.Regexp) {
	isRange := map[string]bool{}
	for _, bounds := range boundRange.FindAllString(text, -1) {
		isRange[bounds] = true
	}
	containsNode(tree, func(node *syntax.Regexp) bool {
		if node.Op == syntax.OpAlternate || isRepetition(node) || node.Op == syntax.OpRepeat && isRange[fmt.Sprintf("{%d,%d}", node.Min, node.Max)] {
			choices = append(choices, node)
		}
		return false
	})
	return choices
}

var boundRange = regexp.MustCompile(`\{\d+,\d+\}`)

func isLazy(node *syntax.Regexp) bool {
	return node.Op != syntax.OpAlternate && node.Flags&syntax.NonGreedy != 0
}

// preferEmptyCaptures makes greedy those of choices that repeat a group without characters or choices, and reports whether there
// is one. PostgreSQL applies a lazy quantifier only to the length of a match, so it captures such a group wherever it can.
func preferEmptyCaptures(choices []*syntax.Regexp) (isChanged bool) {
	for _, node := range choices {
		if isLazy(node) && node.MaxCap() > 0 && !containsNode(node.Sub[0], func(inner *syntax.Regexp) bool {
			return inner.Op >= syntax.OpLiteral && inner.Op <= syntax.OpAnyChar || isRepetition(inner)
		}) {
			node.Flags, isChanged = node.Flags&^syntax.NonGreedy, true
		}
	}
	return isChanged
}

func repeatsOneCharacter(node *syntax.Regexp) bool {
	atom := node.Sub[0]
	return node.Op != syntax.OpAlternate && (atom.Op >= syntax.OpCharClass && atom.Op <= syntax.OpAnyChar || atom.Op == syntax.OpLiteral && len(atom.Rune) == 1)
}

// isAmbiguousGroup reports whether node repeats a group that has choices of its own. PostgreSQL divides
// the text among such repetitions by a rule that Go does not have.
func isAmbiguousGroup(node *syntax.Regexp) bool {
	return (node.Op == syntax.OpStar || node.Op == syntax.OpPlus || node.Op == syntax.OpRepeat) && node.MaxCap() > 0 &&
		containsNode(node.Sub[0], func(inner *syntax.Regexp) bool { return isRepetition(inner) || inner.Op == syntax.OpAlternate })
}

// isAmbiguousChoice reports whether node has alternatives that may match at one position. Go prefers the
// first of them, and PostgreSQL the longest.
func isAmbiguousChoice(node *syntax.Regexp) bool {
	if node.Op != syntax.OpAlternate {
		return false
	}
	var ranges [][]rune
	for _, branch := range node.Sub {
		for branch.Op == syntax.OpConcat || branch.Op == syntax.OpCapture || branch.Op == syntax.OpPlus || branch.Op == syntax.OpRepeat && branch.Min > 0 {
			branch = branch.Sub[0]
		}
		switch branch.Op {
		case syntax.OpCharClass:
			ranges = slices.AppendSeq(ranges, slices.Chunk(branch.Rune, 2))
		case syntax.OpLiteral:
			if ranges = append(ranges, []rune{branch.Rune[0], branch.Rune[0]}); branch.Flags&syntax.FoldCase != 0 {
				ranges = append(ranges, slices.Repeat([]rune{unicode.SimpleFold(branch.Rune[0])}, 2))
			}
		default:
			return true
		}
	}
	slices.SortFunc(ranges, slices.Compare)
	for index := 1; index < len(ranges); index++ {
		if ranges[index][0] <= ranges[index-1][1] {
			return true
		}
	}
	return false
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
