package parser

import (
	"strings"

	"spate/internal/sql/sqlerr"
)

// bracket is an open parenthesis, square bracket or CASE.
type bracket struct {
	// depth is that just inside the bracket, to which a separator returns.
	depth  int
	isCase bool
}

// checkNesting bounds the recursion of the grammar before it runs. The library's scanner allocates
// about 100 bytes per token before any limit could apply, so this pass tokenizes without allocation.
// It leaves malformed text for the grammar to report.
func checkNesting(text string) error {
	var (
		enclosing    = make([]bracket, 1, 16)
		depth        int
		betweenCount int
	)
	for tokenCount := 0; ; tokenCount++ {
		var token string
		if token, text = splitToken(text); token == "" {
			return nil
		}
		innermost := enclosing[len(enclosing)-1]
		switch {
		case token == "(" || token == "[" || strings.EqualFold(token, "case"):
			depth++
			enclosing = append(enclosing, bracket{depth, len(token) > 1})
		case (token == ")" || token == "]") && len(enclosing) > 1 || innermost.isCase && strings.EqualFold(token, "end"):
			depth = innermost.depth
			enclosing = enclosing[:len(enclosing)-1]
		case strings.EqualFold(token, "between"):
			betweenCount++
		case strings.EqualFold(token, "and") && betweenCount > 0:
			betweenCount--
			depth++
		case isSeparator(token):
			depth = innermost.depth
		default:
			depth++
		}
		if depth > MaxDepth {
			return sqlerr.New(sqlerr.StatementTooComplex, "statement nesting exceeds the limit of %d levels", MaxDepth)
		}
		if tokenCount >= MaxTokens {
			return sqlerr.New(sqlerr.ProgramLimitExceeded, "statement exceeds the limit of %d tokens", MaxTokens)
		}
	}
}

// CountTokens returns an upper bound on the tokens of text, without its comments. It allocates nothing.
func CountTokens(text string) (count int) {
	for token, rest := splitToken(text); token != ""; token, rest = splitToken(rest) {
		count++
	}
	return count
}

// CountSemicolons returns the number of semicolons in text outside literals, quoted identifiers and comments.
func CountSemicolons(text string) (count int) {
	for token, rest := splitToken(text); token != ""; token, rest = splitToken(rest) {
		if token == ";" {
			count++
		}
	}
	return count
}

func isSeparator(token string) bool {
	return token == "," || token == ";" ||
		strings.EqualFold(token, "and") || strings.EqualFold(token, "or") || strings.EqualFold(token, "when")
}

// splitToken returns the first token of text, which is empty at the end, and the text after it.
// Each operator character counts as a token.
func splitToken(text string) (token, rest string) {
	text = skipSpace(text)
	var length int
	switch {
	case text == "":
	case len(text) > 1 && (text[0] == 'e' || text[0] == 'E') && text[1] == '\'':
		length = 1 + measureQuoted(text[1:], true)
	case text[0] == '\'' || text[0] == '"':
		length = measureQuoted(text, false)
	case text[0] == '$':
		length = measureDollarToken(text)
	default:
		// A name can contain dollar signs, and a number cannot.
		length = max(1, measureWord(text, text[0] > '9'))
	}
	return text[:length], text[length:]
}

func skipSpace(text string) string {
	for {
		switch {
		case text != "" && (text[0] == ' ' || text[0] >= '\t' && text[0] <= '\r'):
			text = text[1:]
		case strings.HasPrefix(text, "--"):
			text = skipLine(text)
		case strings.HasPrefix(text, "/*"):
			text = skipBlockComment(text)
		default:
			return text
		}
	}
}

func skipLine(text string) string {
	if end := strings.IndexAny(text, "\r\n"); end >= 0 {
		return text[end:]
	}
	return ""
}

func skipBlockComment(text string) string {
	for depth := 0; text != ""; {
		switch {
		case strings.HasPrefix(text, "/*"):
			depth, text = depth+1, text[2:]
		case strings.HasPrefix(text, "*/"):
			if depth, text = depth-1, text[2:]; depth == 0 {
				return text
			}
		default:
			text = text[1:]
		}
	}
	return ""
}

func measureWord(text string, allowsDollar bool) int {
	for index := range len(text) {
		character := text[index]
		isLetter := character|0x20 >= 'a' && character|0x20 <= 'z' || character == '_' || character >= 0x80
		if !isLetter && (character < '0' || character > '9') && (character != '$' || !allowsDollar) {
			return index
		}
	}
	return len(text)
}

// measureQuoted returns the length of the quoted token at the start of text. It continues in a doubled
// quote. An escape string also continues, with its escapes, in a string on a following line.
func measureQuoted(text string, hasEscapes bool) int {
	for index := 1; index < len(text); index++ {
		switch {
		case text[index] == '\\' && hasEscapes:
			index++
		case text[index] == text[0] && index+1 < len(text) && text[index+1] == text[0]:
			index++
		case text[index] == text[0]:
			rest := skipSpace(text[index+1:])
			if !hasEscapes || !strings.HasPrefix(rest, "'") {
				return index + 1
			}
			index = len(text) - len(rest)
		}
	}
	return len(text)
}

// measureDollarToken returns the length of a parameter or of a dollar-quoted string.
func measureDollarToken(text string) int {
	length := 1 + measureWord(text[1:], false)
	if length == len(text) || text[length] != '$' || text[1] >= '0' && text[1] <= '9' {
		return length
	}
	delimiter := text[:length+1]
	if end := strings.Index(text[len(delimiter):], delimiter); end >= 0 {
		return end + 2*len(delimiter)
	}
	return len(text)
}
