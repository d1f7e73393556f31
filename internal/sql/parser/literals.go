package parser

import (
	"slices"
	"strings"
	"unicode/utf8"
)

// maxLiteralTextBytes bounds the statements in which FindLiterals looks.
const maxLiteralTextBytes = 4 << 10

// Literal is a token that may be a constant: a number with its minus sign, or a string in plain quotes.
// The grammar decides whether it is one.
type Literal struct {
	// Start and End are byte offsets in the statement.
	Start, End int
	// Text is the number, or the contents of the string.
	Text     string
	IsString bool
}

// FindLiterals returns the literals of a short query or data change without parameters, and otherwise nil.
// Replacing one by another of its kind leaves the other tokens of the statement as they are.
func FindLiterals(text string) (literals []Literal) {
	first, rest := splitToken(text)
	isKeyword := func(keyword string) bool { return strings.EqualFold(first, keyword) }
	if len(text) > maxLiteralTextBytes || !slices.ContainsFunc([]string{"select", "insert", "update", "delete", "with"}, isKeyword) ||
		strings.IndexByte(text, 0) >= 0 || !utf8.ValidString(text) {
		return nil
	}
	for {
		var token string
		if token, rest = splitToken(rest); token == "" {
			return literals
		}
		literal := Literal{Start: len(text) - len(rest) - len(token), End: len(text) - len(rest)}
		previous := text[literal.Start-1]
		switch {
		case token[0] == '$':
			return nil
		case token[0] == '\'':
			literal.IsString = true
			quoted := text[literal.Start+1 : literal.End]
			if strings.Count(quoted, "'")%2 == 0 {
				return nil
			}
			literal.Text = strings.ReplaceAll(quoted[:len(quoted)-1], "''", "'")
		case isDigits(token):
			if fraction, after := splitToken(strings.TrimPrefix(rest, ".")); strings.HasPrefix(rest, "."+fraction) && isDigits(fraction) {
				literal.End, rest = len(text)-len(after), after
			}
			if previous == '-' {
				literal.Start--
			}
			literal.Text = text[literal.Start:literal.End]
		default:
			continue
		}
		// A prefix, an exponent or a continuation on the next line makes the literal part of a longer token.
		next := skipSpace(rest)
		if measureWord(string(previous), true) == 0 && previous != '.' && previous != '&' && previous != '\'' &&
			!strings.HasPrefix(rest, ".") && measureWord(rest, true) == 0 {
			literals = append(literals, literal)
		}
		if literal.IsString && strings.HasPrefix(next, "'") {
			return nil
		}
	}
}

func isDigits(token string) bool { return token != "" && skipDigits(token) == "" }
