package query

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/exec"
	"spate/internal/sql/failure"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// Argument is an argument of an EXECUTE statement.
type Argument struct {
	Expression string
	// TypeName, unless empty, is the type that PREPARE has declared. If that is a domain, the parameter has its base type.
	TypeName string
}

// EvaluateArguments returns the values of the expressions of an EXECUTE statement, one for each of ParameterTypes.
func (e *Engine) EvaluateArguments(ctx context.Context, txn kv.Txn, session *Session, arguments []Argument, parameterTypes []*types.Type) (values []types.Value, err error) {
	if len(arguments) != len(parameterTypes) {
		return nil, sqlerr.New(sqlerr.SyntaxError, "wrong number of parameters for prepared statement")
	}
	r := e.acquireRuntime(exec.FoldingContext, txn, session)
	values = make([]types.Value, len(arguments))
	p, err := r.compile(nil, func(c *compiler, p *Program) {
		expressions := make([]*tree.Expression, len(arguments))
		for index, source := range arguments {
			target := parameterTypes[index]
			if source.TypeName != "" {
				target = failure.Must(r.ResolveType(source.TypeName))
			}
			expressions[index] = c.BindExecuteArgument(failure.Must(parser.ParseExpression(source.Expression)), index, target, parameterTypes[index])
		}
		c.effects = tree.GetEffects(expressions...)
		p.run = func(f *exec.Frame) error { return f.EvaluateAll(expressions, values) }
	})
	e.releaseRuntime(r)
	if err == nil {
		_, _, err = e.Execute(ctx, txn, session, p, Request{})
	}
	return values, err
}
