package pgcatalog

import (
	"slices"
	"strings"
	"sync"

	"github.com/sqlc-dev/oliphant"
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

var keywordCategories = map[ast.KeywordKind]struct{ code, description string }{
	ast.KeywordKind_UNRESERVED_KEYWORD:     {"U", "unreserved"},
	ast.KeywordKind_COL_NAME_KEYWORD:       {"C", "unreserved (cannot be function or type name)"},
	ast.KeywordKind_TYPE_FUNC_NAME_KEYWORD: {"T", "reserved (can be function or type name)"},
	ast.KeywordKind_RESERVED_KEYWORD:       {"R", "reserved"},
}

// listKeywords returns the rows of pg_get_keywords. The parser exports its keywords only as the names of their tokens, some with the suffix _P.
var listKeywords = sync.OnceValue(func() (rows [][]types.Value) {
	for _, tokenName := range ast.Token_name {
		word := strings.ToLower(strings.TrimSuffix(tokenName, "_P"))
		scanned, err := oliphant.Scan(word)
		if err != nil || scanned.Tokens[0].KeywordKind == ast.KeywordKind_NO_KEYWORD {
			continue
		}
		category := keywordCategories[scanned.Tokens[0].KeywordKind]
		parsed, err := parser.ParseOne("SELECT 1 " + word)
		isBareLabel := err == nil && parsed.GetSelectStmt().TargetList[0].GetResTarget().Name == word
		rows = append(rows, []types.Value{
			types.NewText(word), types.NewText(category.code), types.NewBool(isBareLabel), types.NewText(category.description),
			convertValue(types.Text, chooseValue(isBareLabel, "can be bare label", "requires AS")),
		})
	}
	slices.SortFunc(rows, func(a, b []types.Value) int { return strings.Compare(a[0].Text(), b[0].Text()) })
	return rows
})

func (r registry) defineKeywordFunction() {
	r.defineSet("pg_get_keywords", nil, emitKeywords, types.Field{Name: "word", Type: types.Text}, types.Field{Name: "catcode", Type: types.Char},
		types.Field{Name: "barelabel", Type: types.Bool}, types.Field{Name: "catdesc", Type: types.Text}, types.Field{Name: "baredesc", Type: types.Text})
}

func emitKeywords(_ builtin.Session, _ []types.Value, emit func(row []types.Value) error) error {
	for _, row := range listKeywords() {
		if err := emit(slices.Clone(row)); err != nil {
			return err
		}
	}
	return nil
}
