package query

import (
	"context"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"spate/internal/kv"
	"spate/internal/sql/bind"
	"spate/internal/sql/exec"
	"spate/internal/sql/types"
)

// CompileTemplate is Compile for a statement without parameters whose literals are given. IsVariable marks the
// literals whose values may differ in the statements that the program runs. After an error, the caller must use Compile.
func (e *Engine) CompileTemplate(ctx context.Context, txn kv.Txn, session *Session, statement *ast.Node, text string, literals []bind.Literal) (p *Program, isVariable []bool, err error) {
	r := e.acquireCompilingRuntime(ctx, txn, session)
	defer e.releaseRuntime(r)
	t := &bind.Template{Literals: literals, IsFixed: make([]bool, len(literals))}
	for isComplete := false; !isComplete; {
		t.IsVariable, t.Conversions = make([]bool, len(literals)), nil
		if p, err = r.compileSpeculatively(nil, enableVariants(func(c *compiler, p *Program) {
			c.Text, c.Template = text, t
			if c.planningParameters != nil { // Other sessions read t by now.
				c.Template = &bind.Template{Literals: literals, IsVariable: make([]bool, len(literals)), IsFixed: slices.Clone(t.IsFixed), Conversions: slices.Clone(t.Conversions)}
			}
			c.compileStatement(p, statement)
		})); err != nil {
			return nil, nil, err
		}
		isComplete = true
		for index, isFixed := range t.IsFixed {
			isComplete = isComplete && (!isFixed || !t.IsVariable[index])
		}
	}
	p.conversions = t.Conversions
	return p, t.IsVariable, nil
}

// BindLiterals returns the value of Request.Literals with which the template p runs the statement that has literals.
func (p *Program) BindLiterals(session *Session, literals []bind.Literal) ([]types.Value, error) {
	values := make([]types.Value, len(literals), len(literals)+len(p.conversions))
	for index, literal := range literals {
		values[index] = literal.Value
	}
	r := &Runtime{statementState: statementState{Execution: exec.Execution{Context: exec.FoldingContext}, session: session}}
	for _, conversion := range p.conversions {
		value, err := conversion.Convert(&environmentProbe{Runtime: r, namespace: p.namespace}, values[conversion.LiteralIndex])
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}
