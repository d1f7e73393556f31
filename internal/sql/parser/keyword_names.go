package parser

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	grammar "github.com/sqlc-dev/oliphant/parser"
)

// listKeywordNames returns a quoted spelling for each of tokens for which isMisreadName or isInfixLabel holds.
func listKeywordNames(text string, tokens []*ast.ScanToken) (names []*fragment) {
	// isInOutputs has an entry for each open bracket.
	isInOutputs := []bool{false}
	for index, token := range tokens {
		switch last := len(isInOutputs) - 1; {
		case token.Token == '(' || token.Token == '[':
			isInOutputs = append(isInOutputs, false)
		case (token.Token == ')' || token.Token == ']') && last > 0:
			isInOutputs = isInOutputs[:last]
		case token.Token == ast.Token_SELECT || token.Token == ast.Token_RETURNING:
			isInOutputs[last] = true
		case slices.Contains(outputTerminators, token.Token) && !slices.Contains([]ast.Token{ast.Token_DISTINCT, ast.Token_WITHIN, '.'}, getTokenKind(tokens, index-1)):
			isInOutputs[last] = false
		}
		if isMisreadName(tokens, index) || isInOutputs[len(isInOutputs)-1] && isInfixLabel(tokens, index) {
			quoted := ` "` + strings.ToLower(text[token.Start:token.End]) + `" `
			names = append(names, &fragment{kind: identifierFragment, start: int(token.Start), end: int(token.End), placeholder: quoted})
		}
	}
	return names
}

var (
	// outputTerminators can follow the last output of SELECT or RETURNING.
	outputTerminators = []ast.Token{
		0, ';', ')', ast.Token_INTO, ast.Token_FROM, ast.Token_WHERE, ast.Token_GROUP_P, ast.Token_HAVING, ast.Token_WINDOW, ast.Token_ORDER,
		ast.Token_LIMIT, ast.Token_OFFSET, ast.Token_FETCH, ast.Token_FOR, ast.Token_UNION, ast.Token_INTERSECT, ast.Token_EXCEPT,
	}
	infixKeywords = []ast.Token{
		ast.Token_AND, ast.Token_AT, ast.Token_BETWEEN, ast.Token_COLLATE, ast.Token_ILIKE, ast.Token_IN_P, ast.Token_IS, ast.Token_LIKE,
		ast.Token_OR, ast.Token_SIMILAR,
	}
)

// isInfixLabel reports whether the token at index, in a list of outputs, is the keyword of an operator that no operand follows.
func isInfixLabel(tokens []*ast.ScanToken, index int) bool {
	previous, next := getTokenKind(tokens, index-1), getTokenKind(tokens, index+1)
	return slices.Contains(infixKeywords, tokens[index].Token) && (next == ',' || slices.Contains(outputTerminators, next)) &&
		previous != ',' && previous != ast.Token_SELECT && previous != ast.Token_RETURNING
}

// quotedKeywordPattern matches such a spelling in an error message.
var quotedKeywordPattern = regexp.MustCompile(`"("[a-z]+")"`)

// parseWithQuotedNames is parseTree with the results of listKeywordNames.
func parseWithQuotedNames(text string, names []*fragment) (*ast.ParseResult, error) {
	tree, err := parseRange(text, "", 0, len(text), names)
	if failure, ok := errors.AsType[*grammar.Error](err); ok {
		failure.Message = quotedKeywordPattern.ReplaceAllString(failure.Message, "$1")
	}
	return tree, err
}

// isMisreadName reports whether the token at index is a name that the library can take for a keyword, because it does not look ahead.
func isMisreadName(tokens []*ast.ScanToken, index int) bool {
	isAt := func(offset int, kinds ...ast.Token) bool {
		return slices.Contains(kinds, getTokenKind(tokens, index+offset))
	}
	switch tokens[index].Token {
	case ast.Token_OPERATOR:
		return !isAt(-1, ast.Token_CREATE, ast.Token_ALTER, ast.Token_DROP) && !startsWithQualifiedOperator(tokens[index+1:])
	case ast.Token_EXCLUDE:
		return isAt(-1, '(', ',', ast.Token_ADD_P) && !isAt(1, '(', ast.Token_USING)
	case ast.Token_IF_P:
		return !isAt(1, ast.Token_EXISTS) && !isAt(2, ast.Token_EXISTS)
	case ast.Token_RECURSIVE:
		return isAt(1, '(', ast.Token_AS)
	case ast.Token_DATABASE, ast.Token_DOMAIN_P, ast.Token_FUNCTION, ast.Token_LANGUAGE, ast.Token_LARGE_P, ast.Token_PARAMETER, ast.Token_PROCEDURE,
		ast.Token_ROUTINE, ast.Token_SCHEMA, ast.Token_SEQUENCE, ast.Token_TABLESPACE, ast.Token_TYPE_P:
		return isAt(-1, ast.Token_ON) && isAt(1, ast.Token_TO, ast.Token_FROM, ast.Token_IS, ',', '.')
	case ast.Token_ALTER:
		return isAt(1, ast.Token_TO, ast.Token_FROM, ',')
	case ast.Token_MAPPING:
		return isAt(-1, ast.Token_ROLE, ast.Token_USER) && !isAt(1, ast.Token_FOR, ast.Token_IF_P)
	case ast.Token_VALUES:
		return isAt(-1, '(') && !isAt(1, '(')
	}
	return false
}

// getTokenKind returns 0 for an index outside tokens.
func getTokenKind(tokens []*ast.ScanToken, index int) ast.Token {
	if index < 0 || index >= len(tokens) {
		return 0
	}
	return tokens[index].Token
}

// startsWithQualifiedOperator reports whether tokens start with an operator in parentheses, which may have a schema.
func startsWithQualifiedOperator(tokens []*ast.ScanToken) bool {
	index := 1
	for index+1 < len(tokens) && tokens[index+1].Token == '.' {
		index += 2
	}
	return index+1 < len(tokens) && tokens[0].Token == '(' && tokens[index+1].Token == ')' &&
		(slices.Contains(comparisonOperators, tokens[index].Token) || slices.Contains([]ast.Token{ast.Token_Op, '+', '-', '*', '/', '%', '^'}, tokens[index].Token))
}
