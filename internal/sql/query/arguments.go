package query

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/builtin"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Argument is an argument of an EXECUTE statement.
type Argument struct {
	Expression string
	// TypeName, unless empty, is the type that PREPARE has declared. If that is a domain, the parameter has its base type.
	TypeName string
}

// EvaluateArguments returns the values of the expressions of an EXECUTE statement, one for each of parameterTypes.
func (e *Engine) EvaluateArguments(ctx context.Context, txn kv.Txn, session *Session, arguments []Argument, parameterTypes []*types.Type) (values []types.Value, err error) {
	if len(arguments) != len(parameterTypes) {
		return nil, sqlerr.New(sqlerr.SyntaxError, "wrong number of parameters for prepared statement")
	}
	r := e.acquireRuntime(foldingContext, txn, session)
	values = make([]types.Value, len(arguments))
	p, err := r.compile(nil, func(c *compiler, p *Program) {
		s := c.newRootScope().inClause("EXECUTE parameters", 0)
		s.isStored = true
		expressions := make([]*expression, len(arguments))
		for index, source := range arguments {
			argument, target := s.bind(must(parser.ParseExpression(source.Expression))), parameterTypes[index]
			if source.TypeName != "" {
				target = must(r.ResolveType(source.TypeName))
			}
			if !argument.isUnknown() && argument.kind != rowKind && !builtin.CanCast(argument.valueType, target, builtin.Assignment) {
				panic(newFailure(sqlerr.DatatypeMismatch, "parameter $%d of type %s cannot be coerced to the expected type %s",
					index+1, argument.valueType.GetSQLName(), target.GetSQLName()))
			}
			expressions[index] = c.coerce(c.coerce(argument, target, builtin.Assignment), parameterTypes[index], builtin.Assignment)
		}
		p.run = func(f *frame) error { return f.evaluateAll(getEvaluators(expressions), values) }
	})
	e.releaseRuntime(r)
	if err == nil {
		_, _, err = e.Execute(ctx, txn, session, p, Request{})
	}
	return values, err
}
