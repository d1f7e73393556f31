package query

import (
	"spate/internal/base/collect"
	"spate/internal/sql/exec"
	"spate/internal/sql/plpgsql"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// PostgreSQL evaluates constant subexpressions while it plans, so they fail even if no row reaches them. A plan here
// is shared by all values of its literals, so each execution starts with that evaluation.

// withConstantCheck returns run, preceded by the evaluation of the constant calls in the output and the WHERE clause of q.
func (c *compiler) withConstantCheck(q *tree.Query, run exec.Step) exec.Step {
	if c.Text == "" || len(q.From.Children) == 0 {
		return run
	}
	checked := collect.Filter(append(tree.GetValues(q.Columns), tree.NewJunction(tree.AndKind, q.From.Conditions)), exec.HasConstantCall)
	if len(checked) == 0 {
		return run
	}
	return func(f *exec.Frame) error {
		for _, e := range checked {
			if _, _, err := f.ReduceConstants(e); err != nil {
				return err
			}
		}
		return run(f)
	}
}

// listCheckedExpressions returns the outputs, the conditions and the limits of q.
func listCheckedExpressions(q *tree.Query) []*tree.Expression {
	expressions := append(tree.GetValues(q.Columns), q.Having, q.Limit, q.Offset)
	q.From.ContainsNode(func(node *tree.FromNode) bool {
		expressions = append(expressions, tree.NewJunction(tree.AndKind, node.Conditions))
		return false
	})
	return collect.Filter(expressions, func(e *tree.Expression) bool { return e != nil && (e.Kind != tree.AndKind || len(e.Arguments) > 0) })
}

// CheckConstants implements plpgsql.Statement.
func (p *Program) CheckConstants(host plpgsql.Host, parameters []types.Value) error {
	f := p.acquireFrame(host.(*Runtime), parameters)
	defer p.releaseFrame(f)
	for _, e := range p.cursorExpressions {
		if _, _, err := f.ReduceConstants(e); err != nil {
			return err
		}
	}
	return nil
}
