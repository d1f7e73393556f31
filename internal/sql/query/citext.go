package query

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/parser"
	"spate/internal/sql/table"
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
func (c *compiler) splitCallName(syntax *ast.FuncCall) (schema, name string) {
	schema, name = catalog.SplitName(parser.GetNames(syntax.Funcname))
	if isCitextAggregate(name) && schema == getCitextSchema(c.namespace.catalog) && len(c.findFunctions(schema, name)) == 0 {
		return "", name
	}
	return schema, name
}

func isCitextAggregate(name string) bool { return name == "min" || name == "max" }

// caselessDefinition marks the results of newCaselessFunction, which must not be folded.
type caselessDefinition struct{}

// newCaselessFunction returns the overload for citext of function, which is that for text. Within an index expression it matches
// case, as it did for the entries that earlier versions have stored, and a routine gets 0A000 where that can matter.
func (c *compiler) newCaselessFunction(function *builtin.Function, collation types.Collation) *builtin.Function {
	caseless, indexed := builtin.NewCaselessOverload(function).WithCollation(collation), function
	if c.stored == nil {
		indexed = builtin.RejectCaseDependentValues(function)
	}
	indexed = indexed.WithCollation(collation)
	selectOverload := func(session builtin.Session) *builtin.Function {
		if session.(*Runtime).isInIndexExpression {
			return indexed
		}
		return caseless
	}
	result := *caseless
	if result.Definition = (caselessDefinition{}); result.CallSet != nil {
		result.CallSet = func(session builtin.Session, values []types.Value, emit func(row []types.Value) error) error {
			return selectOverload(session).CallSet(session, values, emit)
		}
	} else {
		result.Call = func(session builtin.Session, values []types.Value) (types.Value, error) {
			return selectOverload(session).Call(session, values)
		}
	}
	return &result
}

type caselessCallKey string

// mayMatchCase reports whether index, or a routine that it can call, may have a call of newCaselessFunction. Its entries can
// then differ from the values in a query.
func mayMatchCase(version *catalog.Catalog, index *catalog.Index) bool {
	return getCitextSchema(version) != "" && slices.ContainsFunc(index.ListExpressions(), func(stored *catalog.Expression) bool {
		isFound, _ := catalog.Memoize(version, caselessCallKey(stored.Text), func() (bool, error) {
			return slices.ContainsFunc(version.ListReachable(stored.Text), func(source any) bool {
				text, _ := source.(string)
				return slices.ContainsFunc(parser.ListCallsOnUntypedLiterals(text), builtin.HasCaselessOverload)
			}), nil
		})
		return isFound
	})
}

// CompileIndexExpression implements table.Compiler.
func (r *Runtime) CompileIndexExpression(version *catalog.Catalog, index *catalog.Index, stored *catalog.Expression, target *types.Type) (table.Expression, error) {
	compiled, err := r.CompileStoredExpression(version, index.Table, stored, target)
	return indexExpression{compiled}, err
}

type indexExpression struct{ table.Expression }

func (e indexExpression) Evaluate(session builtin.Session, row []types.Value) (types.Value, error) {
	r := session.(*Runtime)
	enclosing := r.isInIndexExpression
	r.isInIndexExpression = true
	value, err := e.Expression.Evaluate(r, row)
	r.isInIndexExpression = enclosing
	return value, err
}
