package ddl

import (
	"regexp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"
	"google.golang.org/protobuf/proto"

	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/types"
)

// No setting affects these types, their casts, or these functions and operators, whose results have such types again.
// That excludes dates, times, floats and bytea, whose text formats depend on the session.
var (
	pureTypeNames     = strings.Fields("bool bpchar citext int2 int4 int8 json jsonb numeric text uuid varchar")
	pureOperatorNames = strings.Fields("= <> < <= > >= + - * / % || ~ ~* !~ !~* ~~ ~~* !~~ !~~* -> ->> #> #>>")
	pureFunctionNames = strings.Fields(`ascii btrim char_length concat concat_ws initcap left length lower lpad ltrim md5 regexp_replace
		replace reverse right rpad rtrim split_part strpos substr substring translate upper`)
)

// returnBlockPattern captures what follows RETURN in a PL/pgSQL block that starts with that statement.
var returnBlockPattern = regexp.MustCompile(`(?is)^\s*BEGIN\s+RETURN\s(.*;)\s*END[\s;]*$`)

// mayDependOnSession reports whether index can call a routine that isPureRoutine rejects.
func mayDependOnSession(schema *catalog.Catalog, index *catalog.Index) bool {
	for _, expression := range index.ListExpressions() {
		sources := schema.ListReachable(expression.Text)
		for _, oid := range expression.Dependencies {
			sources = append(sources, schema.GetObject(oid))
		}
		for _, source := range sources {
			if function, isFunction := source.(*catalog.Function); isFunction && !isPureRoutine(schema, function) {
				return true
			}
		}
	}
	return false
}

// isPureRoutine reports whether function is one expression of its arguments and of the listed types, operators and functions.
func isPureRoutine(schema *catalog.Catalog, function *catalog.Function) bool {
	isPureType := func(t *types.Type) bool {
		return t != nil && slices.Contains(pureTypeNames, t.Name) && t.Is(types.LookupName(t.Name))
	}
	isPure := isPureType(function.Result.Type)
	for _, argument := range function.Arguments {
		isPure = isPure && isPureType(argument.Type) && argument.Default == nil
	}
	query := function.Body
	if function.Language == "plpgsql" {
		query = returnBlockPattern.ReplaceAllString(query, "SELECT $1")
	}
	root, err := parser.ParseOne(query)
	if err != nil {
		return false
	}
	_ = visitTree(root, func(message proto.Message) error {
		isPure = isPure && isPureNode(schema, message)
		return nil
	})
	return isPure
}

// isPureNode does not examine the children of message.
func isPureNode(schema *catalog.Catalog, message proto.Message) bool {
	switch message := message.(type) {
	case *ast.Node, *ast.List, *ast.SelectStmt, *ast.ResTarget, *ast.ParamRef, *ast.A_Const, *ast.String, *ast.Integer, *ast.Float, *ast.Boolean,
		*ast.BoolExpr, *ast.CaseExpr, *ast.CaseWhen, *ast.CoalesceExpr, *ast.NullTest, *ast.CollateClause, *ast.TypeCast:
		return true
	case *ast.ColumnRef:
		return len(message.Fields) == 1 // argument.name can be a function call.
	case *ast.A_Expr:
		return slices.Contains(pureOperatorNames, getLastName(message.Name))
	case *ast.FuncCall:
		return isListedBuiltin(schema, pureFunctionNames, getLastName(message.Funcname))
	case *ast.TypeName:
		return isListedBuiltin(schema, pureTypeNames, getLastName(message.Names))
	}
	return false
}

// isListedBuiltin reports whether name is in allowedNames, and no search path resolves it to a user-defined function or type.
func isListedBuiltin(schema *catalog.Catalog, allowedNames []string, name string) bool {
	return slices.Contains(allowedNames, name) && !slices.ContainsFunc(schema.ListReachable(name+"()"), func(source any) bool {
		switch source.(type) {
		case *catalog.Function, *catalog.Domain, *catalog.Enum, *catalog.Table, *catalog.View:
			return true
		}
		return false
	})
}
