package parser

import (
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"
)

// parseDoublePrecision is oliphant.Parse, but also accepts DOUBLE PRECISION as an unnamed argument of a routine, where the library takes DOUBLE
// for the name. It substitutes FLOAT, which has the same syntax tree, and pads it to preserve every location.
func parseDoublePrecision(text string) (*ast.ParseResult, error) {
	tree, err := oliphant.Parse(text)
	if err == nil || !strings.Contains(strings.ToLower(err.Error()), `near "precision"`) {
		return tree, err
	}
	tokens, err := scanTokens(text)
	if err != nil {
		return nil, err
	}
	rewritten := []byte(text)
	for index := 1; index < len(tokens); index++ {
		if first, second := tokens[index-1], tokens[index]; first.Token == ast.Token_DOUBLE_P && second.Token == ast.Token_PRECISION {
			copy(rewritten[first.Start:], "float ")
			copy(rewritten[second.Start:], strings.Repeat(" ", len("precision")))
		}
	}
	return oliphant.Parse(string(rewritten))
}
