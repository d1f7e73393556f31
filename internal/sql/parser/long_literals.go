package parser

import (
	"slices"
	"strconv"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
)

// The grammar allocates 13 bytes for each byte of its text, for tokens that a long literal or comment does not have. So it gets a
// space in place of each long comment and a marker in place of each long literal, and the tree gets the values afterwards.

const (
	scannerExpansion      = 14
	minElidedLiteralBytes = 64
	// Converting the tree pays off from minElidedBytes in all, and minElidedBytesPerToken.
	minElidedBytes         = 128 << 10
	minElidedBytesPerToken = 16
	// A marker is markerPrefix and an index of elidedLiterals.
	markerPrefix = "\x01literal"
)

// elidedLiterals holds the literals that markers stand for.
type elidedLiterals struct {
	values []string
	// useCounts counts the occurrences of each marker in the tree.
	useCounts []int
}

// restoreValue returns the literal whose marker is text, or else text.
func (l *elidedLiterals) restoreValue(text string) string {
	digits, isMarker := strings.CutPrefix(text, markerPrefix)
	if !isMarker {
		return text
	}
	index, err := strconv.Atoi(digits)
	if err != nil || index < 0 || index >= len(l.values) || strconv.Itoa(index) != digits {
		return text
	}
	l.useCounts[index]++
	return l.values[index]
}

// parseWithoutLongLiterals returns the same as parseWhole.
func parseWithoutLongLiterals(text string) (*ast.ParseResult, error) {
	contents, _ := listElidedParts(text)
	if contents == nil {
		return parseWhole(text)
	}
	literals := &elidedLiterals{}
	for _, content := range contents {
		if content.kind == literalFragment {
			content.placeholder = markerPrefix + strconv.Itoa(len(literals.values))
			literals.values, literals.useCounts = append(literals.values, decodeLiteral(text, content)), append(literals.useCounts, 0)
		}
	}
	assembler := treeAssembler{literals: literals}
	tree, err := assembler.parseRange(text, "", 0, len(text), contents, parseWhole)
	// An escape can imitate a marker, and a syntax error can quote one.
	if err == nil && slices.ContainsFunc(literals.useCounts, func(count int) bool { return count != 1 }) ||
		err != nil && strings.Contains(err.Error(), markerPrefix) {
		return parseWhole(text)
	}
	return tree, err
}

// simpleEscapes holds the characters after a backslash that unescaper decodes. They are the ones that drivers write.
const simpleEscapes = `\'nrt`

var unescaper = strings.NewReplacer("''", "'", `\\`, `\`, `\'`, "'", `\n`, "\n", `\r`, "\r", `\t`, "\t")

// decodeLiteral returns a copy of the value of a literalFragment.
func decodeLiteral(text string, content *fragment) string {
	value := text[content.start:content.end]
	switch isQuoted := text[content.end] == '\''; {
	case isQuoted && content.start > 1 && text[content.start-2]|0x20 == 'e':
		return unescaper.Replace(value)
	case isQuoted && strings.Contains(value, "''"):
		return strings.ReplaceAll(value, "''", "'")
	}
	return strings.Clone(value)
}

// isSimpleEscapeString reports whether token is a complete escape string on its own, with only simpleEscapes.
func isSimpleEscapeString(token string) bool {
	for index := len("E'"); index < len(token)-1; index++ {
		switch character, next := token[index], token[index+1]; {
		case character == '\\' && strings.IndexByte(simpleEscapes, next) >= 0, character == '\'' && next == '\'':
			if index++; index == len(token)-1 {
				return false
			}
		case character == '\\' || character == '\'':
			return false
		}
	}
	return true
}

// EstimateScannerBytes returns the memory that the grammar allocates for the long tokens and comments of text that it must read.
func EstimateScannerBytes(text string) int {
	_, keptBytes := listElidedParts(text)
	return scannerExpansion * keptBytes
}

// isElidableSpace reports whether one space can replace the comments and white space at the start of text, which follow the token
// previous. Their form decides whether a string continues, and a comment without an end is an error.
func isElidableSpace(previous, text string) bool {
	if rest := skipSpace(text); rest != "" {
		return rest[0] != '\'' || !strings.HasSuffix(previous, "'")
	}
	return skipSpace(text+"\n;") != ""
}

// listElidedParts returns a fragment for each long comment, and each long literal that decodeLiteral can read, or nil if those are a
// small part of text. keptBytes is the size of the other long tokens and comments.
func listElidedParts(text string) (contents []*fragment, keptBytes int) {
	if len(text) < minElidedBytes {
		return nil, 0
	}
	elidedBytes, tokenCount, previous, previousEnd := 0, 0, "", 0
	for token, rest := splitToken(text); ; token, rest = splitToken(rest) {
		start, delimiter := len(text)-len(rest)-len(token), ""
		if length := start - previousEnd; length >= minElidedLiteralBytes && isElidableSpace(previous, text[previousEnd:]) {
			contents = append(contents, &fragment{kind: spaceFragment, start: previousEnd, end: start, placeholder: " "})
			elidedBytes += length
		} else if length >= minElidedLiteralBytes {
			keptBytes += length
		}
		if token == "" {
			break
		}
		switch {
		case token[0] == '\'' && strings.HasPrefix(skipSpace(rest), "'"): // The string continues.
		case token[0] == '\'':
			hasPrefix := start > 0 && (text[start-1] == '&' || measureWord(text[start-1:], true) > 0)
			if !hasPrefix && !strings.HasSuffix(previous, "'") && strings.Count(token, "'")%2 == 0 {
				delimiter = "'"
			}
		case len(token) > 1 && token[1] == '\'' && token[0]|0x20 == 'e' && isSimpleEscapeString(token):
			start, token, delimiter = start+1, token[1:], "'"
		case token[0] == '$' && len(token) > 1 && (token[1] < '0' || token[1] > '9'):
			delimiter = token[:strings.IndexByte(token[1:], '$')+2]
		}
		if length := len(token) - 2*len(delimiter); delimiter != "" && length >= minElidedLiteralBytes && strings.HasSuffix(token, delimiter) {
			contents = append(contents, &fragment{kind: literalFragment, start: start + len(delimiter), end: start + len(delimiter) + length})
			elidedBytes += length
		} else if len(token) >= minElidedLiteralBytes {
			keptBytes += len(token)
		}
		tokenCount, previous, previousEnd = tokenCount+1, token, len(text)-len(rest)
	}
	if elidedBytes < max(minElidedBytes, tokenCount*minElidedBytesPerToken) {
		return nil, keptBytes
	}
	return contents, keptBytes
}
