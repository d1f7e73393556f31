package exec

import (
	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/tree"
)

type inferredArbiters struct{ indexes []*catalog.Index }

func (a *inferredArbiters) reset(*Frame) { a.indexes = nil }

// withArbiterInference returns run, preceded by the inference of the arbiters of n.ParameterizedTarget, if that is set.
func (n *insertionBuilder) withArbiterInference(run Step) Step {
	target := n.ParameterizedTarget
	if target == nil {
		return run
	}
	return func(f *Frame) error {
		if err := failure.Catch(func() {
			keys, conjuncts := collect.Map(target.Keys, f.substituteParameters), collect.Map(target.Conjuncts, f.substituteParameters)
			stateKey[inferredArbiters](target.ID).get(f).indexes = tree.InferArbiters(&tree.Budget{Context: f.Execution.Context}, keys, conjuncts, target.Candidates)
		}); err != nil {
			f.Execution.Host.UseWholeCatalog() // The absence of the index must be validated.
			return err
		}
		return run(f)
	}
}

// newArbiterGetter returns the function that gives the arbiters of an execution.
func (n *insertionBuilder) newArbiterGetter() func(f *Frame) []*catalog.Index {
	arbiters, target := n.Arbiters, n.ParameterizedTarget
	if target == nil {
		return func(*Frame) []*catalog.Index { return arbiters }
	}
	return func(f *Frame) []*catalog.Index { return stateKey[inferredArbiters](target.ID).get(f).indexes }
}

// substituteParameters returns e with a constant for each part that folding would replace if f.parameters were constants.
func (f *Frame) substituteParameters(e *tree.Expression) *tree.Expression {
	if !tree.HasParameter(e) {
		return e
	}
	if e.IsInvariant() && !e.IsUnknown() {
		if value, err := f.Evaluate(e); err == nil {
			return tree.NewConstant(value, e.ValueType)
		}
	}
	substituted := *e
	substituted.Arguments = collect.Map(e.Arguments, f.substituteParameters)
	return &substituted
}
