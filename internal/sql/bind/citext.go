package bind

import (
	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// In PostgreSQL the operators of citext belong to the extension's schema. Where that is not in the search path, as
// during a restore, an unqualified operator silently means that of text.

// getCitextSchema returns "" if the extension is not installed.
func getCitextSchema(version *catalog.Catalog) string {
	if extension := version.GetTypeOwner(types.Citext); extension != nil {
		return version.GetSchemaName(extension.GetHeader().Schema)
	}
	return ""
}

// splitCallName returns no schema for an aggregate of citext, which is built in.
func (b *Binder) splitCallName(syntax *ast.FuncCall) (schema, name string) {
	schema, name = catalog.SplitName(parser.GetNames(syntax.Funcname))
	if isCitextAggregate(name) && schema == getCitextSchema(b.Namespace.Catalog) && len(b.findFunctions(schema, name)) == 0 {
		return "", name
	}
	return schema, name
}

func isCitextAggregate(name string) bool { return name == "min" || name == "max" }

// inferCitextParameters gives the type citext to the untyped parameters among arguments, which it replaces.
func (b *Binder) inferCitextParameters(arguments []*tree.Expression) {
	for index, argument := range arguments {
		if argument = b.refreshParameter(argument); argument.Kind == tree.ParameterKind && argument.IsUnknown() {
			arguments[index] = b.inferParameter(argument, types.Citext)
		}
	}
}

// newCaselessFunction returns the overload for citext of function, which is that for text.
func (s *scope) newCaselessFunction(syntax *ast.FuncCall, function *builtin.Function, collation types.Collation) *builtin.Function {
	s.recordOperand(syntax.Location, types.Citext)
	return builtin.NewCaselessOverload(function).WithCollation(collation)
}
