package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/ddl"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// findCastTarget returns the domain or enum that syntax names, if it has one argument and can mean no function. Otherwise it returns nil.
func (s *scope) findCastTarget(syntax *ast.FuncCall) *ast.TypeName {
	if len(syntax.Args) != 1 || syntax.Args[0].GetNamedArgExpr() != nil || syntax.FuncVariadic || syntax.Over != nil {
		return nil
	}
	schema, name := s.splitCallName(syntax)
	target := s.Namespace.Catalog.FindType(s.Namespace.Path.WithoutTemporarySchema(), schema, name)
	if target == nil || target.Domain == 0 && target.Category != types.CategoryEnum || schema == "" && ddl.IsSystemFunctionName(name) ||
		slices.ContainsFunc(s.findFunctions(schema, name), func(f *catalog.Function) bool { return newCandidate(f, []string{""}, false) != nil }) {
		return nil
	}
	return &ast.TypeName{Names: syntax.Funcname, Typemod: types.NoModifier, Location: syntax.Location}
}

// bindCastCall binds the call in node as a cast. Text that is being stored gets the cast, which follows a renaming of the type.
func (s *scope) bindCastCall(node *ast.Node, typeName *ast.TypeName) *tree.Expression {
	syntax, name := node.GetFuncCall(), getLastName(typeName.Names)
	checkPlainCall(syntax, name)
	target, argument := s.resolveType(typeName), s.bind(syntax.Args[0])
	if !builtin.AllowsCastCall(argument.ValueType, target) {
		panic(s.newFailureAt(syntax.Location, sqlerr.New(sqlerr.UndefinedFunction, "function %s(%s) does not exist", name, argument.ValueType.GetSQLName())))
	}
	if s.PinsLiterals && s.Bindings != nil {
		node.Node = &ast.Node_TypeCast{TypeCast: &ast.TypeCast{Arg: syntax.Args[0], TypeName: typeName, Location: syntax.Location}}
	}
	return s.castExplicitly(argument, target)
}
