package builtin

import (
	"strings"
	"unicode/utf8"

	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

func init() {
	for _, operands := range []string{"(text, text) bool", "(bpchar, text) bool", "(name, text) bool"} {
		defineWithNegation("~~"+operands, func(session Session, text, pattern value) (value, error) {
			return matchLike(session, text.Text(), pattern.Text(), getCharacterLength)
		})
		defineWithNegation("~~*"+operands, func(session Session, text, pattern value) (value, error) {
			l := getLocale(session)
			return matchLike(session, l.convertToLower(text.Text()), l.convertToLower(pattern.Text()), getCharacterLength)
		})
	}
	defineWithNegation("~~(bytea, bytea) bool", func(session Session, text, pattern value) (value, error) {
		return matchLike(session, text.Text(), pattern.Text(), func(string) int { return 1 })
	})
	define("like_escape(text, text) text", replaceLikeEscape)
}

// defineWithNegation defines a boolean operator and its negation, whose name starts with !.
func defineWithNegation(signature string, operator Binary) {
	define(signature, operator)
	define("!"+signature, func(session Session, left, right value) (value, error) {
		result, err := operator(session, left, right)
		return types.NewBool(!result.Bool()), err
	})
}

func getCharacterLength(text string) int {
	_, length := utf8.DecodeRuneInString(text)
	return length
}

// matchLike backtracks only to the latest %, so it needs no recursion.
func matchLike(session Session, text, pattern string, getLength func(string) int) (value, error) {
	var retryText, retryPattern string
	steps := stepCounter{session: session}
	for canRetry := false; text != ""; {
		if !steps.addSteps(1) {
			return null, steps.err
		}
		literal, rest := pattern[:min(1, len(pattern))], pattern[min(1, len(pattern)):]
		switch literal {
		case "%":
			if rest == "" {
				return types.NewBool(true), nil
			}
			pattern, retryText, retryPattern, canRetry = rest, text, rest, true
			continue
		case "_":
			text, pattern = text[getLength(text):], rest
			continue
		case `\`:
			if rest == "" {
				return null, sqlerr.New(sqlerr.InvalidEscapeSequence, "LIKE pattern must not end with escape character")
			}
			literal, rest = rest[:1], rest[1:]
		}
		switch {
		case literal == text[:1]:
			text, pattern = text[1:], rest
		case canRetry:
			retryText = retryText[getLength(retryText):]
			text, pattern = retryText, retryPattern
		default:
			return types.NewBool(false), nil
		}
	}
	return types.NewBool(strings.Trim(pattern, "%") == ""), nil
}

// getEscapeCharacter returns the character of an ESCAPE clause, or -1 if it is empty.
func getEscapeCharacter(escape value) (rune, error) {
	switch characters := []rune(escape.Text()); len(characters) {
	case 0:
		return -1, nil
	case 1:
		return characters[0], nil
	}
	return 0, sqlerr.New(sqlerr.InvalidEscapeSequence, "invalid escape string").WithHint("Escape string must be empty or one character.")
}

// replaceLikeEscape rewrites a pattern so that its escape character is the backslash.
func replaceLikeEscape(_ Session, pattern, escape value) (value, error) {
	escapeCharacter, err := getEscapeCharacter(escape)
	var rewritten []byte
	isEscaped := false
	for _, character := range pattern.Text() {
		switch {
		case isEscaped:
			isEscaped = false
		case character == escapeCharacter:
			character, isEscaped = '\\', true
		case character == '\\':
			rewritten = append(rewritten, '\\')
		}
		rewritten = utf8.AppendRune(rewritten, character)
	}
	return types.NewBytes(rewritten), err
}
