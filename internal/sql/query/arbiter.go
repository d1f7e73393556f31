package query

import (
	"spate/internal/base/collect"
	"spate/internal/sql/catalog"
	"spate/internal/sql/failure"
	"spate/internal/sql/tree"
)

type inferredArbiters struct{ indexes []*catalog.Index }

func (a *inferredArbiters) reset(*frame) { a.indexes = nil }

// withArbiterInference returns run, preceded by the inference of the arbiters of n.ParameterizedTarget, if that is set.
func (n *insertionPlanner) withArbiterInference(run step) step {
	target := n.ParameterizedTarget
	if target == nil {
		return run
	}
	return func(f *frame) error {
		if err := failure.Catch(func() {
			keys, conjuncts := collect.Map(target.Keys, f.substituteParameters), collect.Map(target.Conjuncts, f.substituteParameters)
			stateKey[inferredArbiters](target.ID).get(f).indexes = tree.InferArbiters(&tree.Budget{Context: f.runtime.ctx}, keys, conjuncts, target.Candidates)
		}); err != nil {
			f.runtime.UseWholeCatalog() // The absence of the index must be validated.
			return err
		}
		return run(f)
	}
}

// newArbiterGetter returns the function that gives the arbiters of an execution.
func (n *insertionPlanner) newArbiterGetter() func(f *frame) []*catalog.Index {
	arbiters, target := n.Arbiters, n.ParameterizedTarget
	if target == nil {
		return func(*frame) []*catalog.Index { return arbiters }
	}
	return func(f *frame) []*catalog.Index { return stateKey[inferredArbiters](target.ID).get(f).indexes }
}

// substituteParameters returns e with a constant for each part that folding would replace if f.parameters were constants.
func (f *frame) substituteParameters(e *tree.Expression) *tree.Expression {
	if !tree.HasParameter(e) {
		return e
	}
	if e.IsInvariant() && !e.IsUnknown() {
		if value, err := f.evaluate(e); err == nil {
			return tree.NewConstant(value, e.ValueType)
		}
	}
	substituted := *e
	substituted.Arguments = collect.Map(e.Arguments, f.substituteParameters)
	return &substituted
}
