package parser

import (
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/types"
)

// Identifier is a name or a keyword, as the catalog would spell it.
type Identifier struct {
	Name string
	// IsCall is set if a parenthesis follows, so that Name may be that of a routine.
	IsCall bool
	// IsQualified is set if a period precedes Name.
	IsQualified bool
}

// ListIdentifiers returns the identifiers of SQL or PL/pgSQL text. isComplete is false if text may have others.
func ListIdentifiers(text string) (identifiers []Identifier, isComplete bool) {
	tokens, err := scanTokens(text)
	if err != nil {
		return nil, false
	}
	for index, token := range tokens {
		if token.Token == ast.Token_UIDENT {
			return nil, false
		}
		if token.Token != ast.Token_IDENT && token.KeywordKind == ast.KeywordKind_NO_KEYWORD {
			continue
		}
		names, err := types.SplitQualifiedName(text[token.Start:token.End])
		if err != nil || len(names) != 1 {
			return nil, false
		}
		identifiers = append(identifiers, Identifier{
			Name:        names[0],
			IsCall:      index+1 < len(tokens) && tokens[index+1].Token == ast.Token_ASCII_40,
			IsQualified: index > 0 && tokens[index-1].Token == ast.Token_ASCII_46,
		})
	}
	return identifiers, true
}

// ListCallsOnUntypedLiterals returns the lower-case names of the calls in SQL or PL/pgSQL text whose first argument is a quoted
// literal without a type.
func ListCallsOnUntypedLiterals(text string) (names []string) {
	tokens, _ := scanTokens(text)
	for index, token := range tokens {
		if token.Token != ast.Token_SCONST && token.Token != ast.Token_USCONST {
			continue
		}
		start, end := index-1, index+1
		for start >= 0 && tokens[start].Token == ast.Token_ASCII_40 {
			start--
		}
		hasType := end+1 < len(tokens) && tokens[end].Token == ast.Token_TYPECAST && tokens[end+1].Token != ast.Token_UNKNOWN
		if start >= 0 && start < index-1 && end < len(tokens) && !hasType {
			names = append(names, strings.ToLower(strings.Trim(text[tokens[start].Start:tokens[start].End], `"`)))
		}
	}
	return names
}

// ListStringConstants returns the values of the quoted constants in SQL or PL/pgSQL text.
func ListStringConstants(text string) (values []string) {
	tokens, _ := scanTokens(text)
	for _, token := range tokens {
		if token.Token != ast.Token_SCONST && token.Token != ast.Token_USCONST {
			continue
		}
		if node, err := ParseExpression(text[token.Start:token.End]); err == nil {
			values = append(values, node.GetAConst().GetSval().GetSval())
		}
	}
	return values
}

// scanTokens returns the tokens of text, without its comments.
func scanTokens(text string) ([]*ast.ScanToken, error) {
	scanned, err := oliphant.Scan(text)
	return slices.DeleteFunc(scanned.GetTokens(), func(token *ast.ScanToken) bool {
		return token.Token == ast.Token_C_COMMENT || token.Token == ast.Token_SQL_COMMENT
	}), err
}
