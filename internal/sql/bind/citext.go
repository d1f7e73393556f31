package bind

import (
	"slices"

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

// isCitextHidden reports whether an operator or function with the qualifier schema, which may be empty, lacks the overloads of citext.
// A definition always has them, so that it keeps its meaning in a restore, and so does a routine whose results may be stored.
func (b *Binder) isCitextHidden(schema string) bool {
	names := b.Namespace
	if b.Stored != nil || b.Bindings != nil || b.isInferringArbiters || names.Access == nil || b.usesOldBinding() {
		return false
	} else if schema != "" {
		return schema != getCitextSchema(names.Catalog)
	}
	return names.HidesCitext()
}

// HidesCitext reports whether the extension citext is installed outside the search path.
func (n *Namespace) HidesCitext() bool {
	schema := getCitextSchema(n.Catalog)
	return schema != "" && schema != "pg_catalog" && !slices.Contains(n.Path, schema) && !slices.Contains(n.DeclaredPath, catalog.CitextOverloads)
}

func replaceCitext(t *types.Type) *types.Type {
	if t.Is(types.Citext) {
		return types.Text
	}
	return t
}

// convertHiddenCitext converts the citext among arguments to text, if syntax cannot mean the overload of the extension.
func (s *scope) convertHiddenCitext(syntax *ast.FuncCall, arguments []*tree.Expression) {
	schema, name := catalog.SplitName(parser.GetNames(syntax.Funcname))
	if !isCitextAggregate(name) && !builtin.HasCaselessOverload(name) || !IsSystemSchema(schema) || len(s.findFunctions(schema, name)) > 0 {
		return
	}
	for index, argument := range arguments {
		if argument.ValueType.Is(types.Citext) && s.isCitextHidden(schema) {
			arguments[index] = s.coerce(argument, types.Text, builtin.Implicit)
		}
	}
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
