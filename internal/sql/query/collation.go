package query

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/types"
)

func (s *scope) bindCollation(clause *ast.CollateClause) *expression {
	argument := s.bind(clause.Arg)
	return argument.withType(must(argument.valueType.ApplyCollateClause(getLastName(clause.Collname), types.ExplicitCollation)))
}

// deriveCollation returns the collation of an operation on arguments.
func deriveCollation(arguments ...*expression) (collation types.Collation) {
	for _, argument := range arguments {
		collation = max(collation, argument.valueType.Collation)
	}
	return collation
}

// inheritCollation returns the type of a result that is computed from arguments.
func inheritCollation(result *types.Type, arguments ...*expression) *types.Type {
	if collation := deriveCollation(arguments...); collation != types.DefaultCollation {
		return result.WithCollation(collation)
	}
	return result
}
