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

// inferCitextParameters gives the type citext to the untyped parameters among arguments, which it replaces.
func (c *compiler) inferCitextParameters(arguments []*expression) {
	for index, argument := range arguments {
		if argument = c.refreshParameter(argument); argument.kind == parameterKind && argument.isUnknown() {
			arguments[index] = c.inferParameter(argument, types.Citext)
		}
	}
}

// newCaselessFunction returns the overload for citext of function, which is that for text. The rows and index entries of earlier
// versions were computed with function. So it matches case in an expression or a standard body that those have stored, and in
// any body that an index calls. Under a unique index a quoted body gets 0A000 where case can matter.
func (s *scope) newCaselessFunction(syntax *ast.FuncCall, function *builtin.Function, collation types.Collation) *builtin.Function {
	caseless, indexed := builtin.NewCaselessOverload(function).WithCollation(collation), function.WithCollation(collation)
	result, unique := *caseless, indexed
	matchesCase := s.stored != nil && !s.stored.HasCaselessCall && (s.isStored || s.variables != nil)
	s.recordCaselessCall(syntax, matchesCase)
	switch {
	case matchesCase:
		caseless = indexed
	case s.isStored:
		indexed, unique = caseless, caseless
	case s.stored == nil:
		unique = builtin.RejectCaseDependentValues(indexed)
	}
	selectOverload := func(session builtin.Session) *builtin.Function {
		if index := session.(*Runtime).encodedIndex; index == nil {
			return caseless
		} else if index.IsDeclaredUnique() {
			return unique
		}
		return indexed
	}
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

type caselessCallKey struct{ *catalog.Expression }

// mayMatchCase reports whether index, or a routine that it can call, may have a call of newCaselessFunction. Its entries can
// then differ from the values in a query.
func mayMatchCase(version *catalog.Catalog, index *catalog.Index) bool {
	return getCitextSchema(version) != "" && slices.ContainsFunc(index.ListExpressions(), func(stored *catalog.Expression) bool {
		isFound, _ := catalog.Memoize(version, caselessCallKey{stored}, func() (bool, error) {
			return slices.ContainsFunc(version.ListReachable(stored.Text), func(source any) bool {
				text, _ := source.(string)
				return version.CallsRoutine(stored) && version.MayRunDynamicSQL(text) || slices.ContainsFunc(parser.ListCallsOnUntypedLiterals(text), builtin.HasCaselessOverload)
			}), nil
		})
		return isFound
	})
}

// CompileIndexExpression implements table.Compiler.
func (r *Runtime) CompileIndexExpression(version *catalog.Catalog, index *catalog.Index, stored *catalog.Expression, target *types.Type) (table.Expression, error) {
	compiled, err := r.CompileStoredExpression(version, index.Table, stored, target)
	return indexExpression{compiled, index}, err
}

type indexExpression struct {
	table.Expression
	index *catalog.Index
}

func (e indexExpression) Evaluate(session builtin.Session, row []types.Value) (types.Value, error) {
	r := session.(*Runtime)
	enclosing := r.encodedIndex
	r.encodedIndex = e.index
	value, err := e.Expression.Evaluate(r, row)
	r.encodedIndex = enclosing
	return value, err
}
