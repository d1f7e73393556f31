package bind

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/base/collect"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// BindRoutineExpression binds an expression of PL/pgSQL, which has the syntax of a query. See plpgsql.Expression for setsRowCount.
func (b *Binder) BindRoutineExpression(statement *ast.SelectStmt) (_ *tree.Expression, setsRowCount bool) {
	q := b.newRootScope().bindSelect(statement)
	if len(q.Columns) != 1 {
		panic(failure.New(sqlerr.SyntaxError, "query returned %d columns", len(q.Columns)))
	}
	isScalar := q.From.Kind == tree.InnerJoin && len(q.From.Children)+len(q.From.Conditions)+len(q.Level.Derived)+len(q.SortValues) == 0 &&
		!q.IsGrouped && q.Limit == nil && q.Offset == nil
	if len(b.TargetTables) > 0 {
		panic(failure.NewUnsupported("a data-modifying WITH query in an expression"))
	}
	if isScalar && len(b.Subqueries) == 0 {
		return q.Columns[0].Value, false
	}
	row := b.newRow(nil, []*tree.Expression{b.resolveUnknown(q.Columns[0].Value)})
	if isScalar {
		return row, true
	}
	return b.newSingleRowSubquery(q, row), true
}

// DeclareArguments makes the arguments of definition, a routine in the language SQL, visible.
func (b *Binder) DeclareArguments(definition *catalog.Function) {
	b.Variables = &argumentScope{definition, definition.GetInputTypes()}
}

func NewResultError(definition *catalog.Function, detail string, arguments ...any) error {
	return sqlerr.New(sqlerr.InvalidFunctionDefinition, "return type mismatch in function declared to return %s",
		definition.Result.Type.GetSQLName()).WithDetail(detail, arguments...)
}

// CoerceResult converts the columns of the last statement to one value.
func (b *Binder) CoerceResult(definition *catalog.Function, q *tree.Query) {
	result, values := definition.Result.Type, tree.GetValues(q.Columns)
	convert := func(value *tree.Expression, target *types.Type) *tree.Expression {
		if value.Kind == tree.RowKind && target.Fields != nil {
			if target.Is(types.AnyRecord) && !haveSameFields(b.newRow(nil, collect.Map(value.Arguments, b.resolveUnknown)).ValueType, target) {
				// PostgreSQL converts the fields only for a named type, and reports this at the call.
				return tree.NewRefusal(sqlerr.DatatypeMismatch, "function return row and query-specified return row do not match", target)
			}
			fields := slices.Clone(b.coerceRow(value, target, builtin.Assignment).Arguments)
			for index, field := range target.Fields {
				fields[index] = b.withNullCheck(fields[index], value.Arguments[index], field.Type)
			}
			return b.newRow(target, fields)
		}
		if !value.IsUnknown() && !builtin.CanCast(value.ValueType, target, builtin.Assignment) ||
			value.ValueType.Is(target) && target.Fields != nil && !haveSameFields(value.ValueType, target) {
			failure.RaiseIfError(NewResultError(definition, "Final statement returns %s instead of %s.", value.ValueType.GetSQLName(), target.GetSQLName()))
		}
		return b.withNullCheck(b.coerce(value, target, builtin.Assignment), value, target)
	}
	isWholeValue := len(values) == 1 && !definition.IsProcedure && (result.Kind != types.KindRecord || values[0].ValueType.Kind == types.KindRecord)
	var value *tree.Expression
	switch {
	case isWholeValue:
		value = convert(values[0], result)
	case result.Kind == types.KindRecord && result.Fields == nil:
		value = b.newRow(types.NewRecordType(tree.GetFields(q.Columns)), values)
	case result.Kind != types.KindRecord || len(values) != len(result.Fields):
		failure.RaiseIfError(NewResultError(definition, "Final statement returns %d columns.", len(values)))
	default:
		for index, field := range result.Fields {
			q.Columns[index].Value = convert(values[index], field.Type)
		}
		value = b.newRow(result, tree.GetValues(q.Columns))
	}
	q.Columns = []tree.Column{{Value: value}}
}

// argumentScope resolves the arguments in the body of a routine in the language SQL.
type argumentScope struct {
	definition *catalog.Function
	inputTypes []*types.Type
}

func (s *argumentScope) ResolveName(names []string) (_ plpgsql.Parameter, found bool, _ error) {
	if len(names) == 2 && names[0] == s.definition.Name {
		names = names[1:]
	}
	inputs := collect.Filter(s.definition.Arguments, (*catalog.Argument).IsInput)
	index := slices.IndexFunc(inputs, func(argument *catalog.Argument) bool { return len(names) == 1 && argument.Name == names[0] })
	parameter, found := s.ResolveNumber(index + 1)
	return parameter, found, nil
}

func (s *argumentScope) ResolveNumber(number int) (_ plpgsql.Parameter, found bool) {
	if number < 1 || number > len(s.inputTypes) {
		return plpgsql.Parameter{}, false
	}
	return plpgsql.Parameter{Index: number - 1, Type: s.inputTypes[number-1]}, true
}

func (*argumentScope) GetConflictPolicy() plpgsql.ConflictPolicy { return plpgsql.UseColumn }

func (s *argumentScope) HasOldBinding() bool { return s.definition.HasOldBinding }
