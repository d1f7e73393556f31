package parser

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
)

// The library refuses an operator after a complete postfix test of the same precedence, as in x IS NULL IS TRUE, although that is
// not ambiguous. A COLLATE clause between them ends its check, and is removed from the tree afterwards.

var (
	testOperators       = []ast.Token{ast.Token_IS, ast.Token_ISNULL, ast.Token_NOTNULL}
	membershipOperators = []ast.Token{ast.Token_IN_P, ast.Token_BETWEEN, ast.Token_LIKE, ast.Token_ILIKE, ast.Token_SIMILAR}
	comparisonOperators = []ast.Token{'<', '>', '=', ast.Token_LESS_EQUALS, ast.Token_GREATER_EQUALS, ast.Token_NOT_EQUALS}
	// testKeywords can follow IS in a postfix test.
	testKeywords = []ast.Token{
		ast.Token_NOT, ast.Token_NULL_P, ast.Token_TRUE_P, ast.Token_FALSE_P, ast.Token_UNKNOWN, ast.Token_DOCUMENT_P,
		ast.Token_NFC, ast.Token_NFD, ast.Token_NFKC, ast.Token_NFKD, ast.Token_NORMALIZED,
		ast.Token_JSON, ast.Token_VALUE_P, ast.Token_ARRAY, ast.Token_OBJECT_P, ast.Token_SCALAR,
		ast.Token_WITH, ast.Token_WITHOUT, ast.Token_UNIQUE, ast.Token_KEYS,
	}
)

// parseTree is parseDoublePrecision, but also accepts those chains, and the names of listKeywordNames.
func parseTree(text string) (*ast.ParseResult, error) {
	tree, err := parseDoublePrecision(text)
	if err == nil {
		return tree, nil
	}
	tokens, _ := scanTokens(text) // An invalid token leaves no separator, so err stands.
	if names := listKeywordNames(text, tokens); names != nil {
		return parseWithQuotedNames(text, names)
	}
	separators := listChainSeparators(tokens)
	if separators == nil {
		return nil, err
	}
	tree, separatedErr := parseRange(text, "", 0, len(text), separators)
	if separatedErr != nil && strings.Contains(separatedErr.Error(), `near "COLLATE"`) { // The tokens are not in an expression.
		return nil, err
	}
	return tree, separatedErr
}

// listChainSeparators returns a separatorFragment for each such operator among tokens.
func listChainSeparators(tokens []*ast.ScanToken) (separators []*fragment) {
	getKind := func(index int) ast.Token { return getTokenKind(tokens, index) }
	var beforeParentheses []ast.Token // the token before each open parenthesis
	isInTest := false                 // set if the token is one of testKeywords, and only others of them separate it from IS
	for index, token := range tokens {
		isInTest = (isInTest || getKind(index-1) == ast.Token_IS) && slices.Contains(testKeywords, token.Token)
		var refused []ast.Token
		switch token.Token {
		case '(':
			beforeParentheses = append(beforeParentheses, getKind(index-1))
		case ')':
			if last := len(beforeParentheses) - 1; last >= 0 {
				refused, beforeParentheses = listRefusedAfterList(beforeParentheses[last]), beforeParentheses[:last]
			}
		case ast.Token_ISNULL, ast.Token_NOTNULL:
			refused = testOperators
		default:
			if isInTest {
				refused = testOperators
			}
		}
		operator := getKind(index + 1)
		if operator == ast.Token_NOT {
			operator = getKind(index + 2)
		}
		if slices.Contains(refused, operator) {
			offset := int(token.End)
			separators = append(separators, &fragment{kind: separatorFragment, start: offset, end: offset, placeholder: ` COLLATE "C" `})
		}
	}
	return separators
}

// listRefusedAfterList returns the operators that the library refuses after keyword (...).
func listRefusedAfterList(keyword ast.Token) []ast.Token {
	switch keyword {
	case ast.Token_IN_P:
		return membershipOperators
	case ast.Token_ANY, ast.Token_SOME, ast.Token_ALL:
		return slices.Concat(comparisonOperators, membershipOperators)
	}
	return nil
}
