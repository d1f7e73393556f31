package query

import (
	"slices"

	"spate/internal/sql/catalog"
	"spate/internal/sql/sqlerr"
)

// arbiterCandidate is a unique index, with its keys and the conjuncts of its predicate.
type arbiterCandidate struct {
	index           *catalog.Index
	keys, predicate []*expression
}

// inferArbiters returns the candidates that have keys and whose predicate conjuncts imply. It fails if there is none.
func (c *compiler) inferArbiters(keys, conjuncts []*expression, candidates []arbiterCandidate) (arbiters []*catalog.Index) {
	for _, candidate := range candidates {
		if containsAll(keys, candidate.keys) && containsAll(candidate.keys, keys) && c.implies(conjuncts, candidate.predicate) {
			arbiters = append(arbiters, candidate.index)
		}
	}
	if arbiters == nil {
		panic(newFailure(sqlerr.InvalidColumnReference, "there is no unique or exclusion constraint matching the ON CONFLICT specification"))
	}
	return arbiters
}

func containsAll(set, members []*expression) bool {
	return !slices.ContainsFunc(members, func(member *expression) bool { return !slices.ContainsFunc(set, member.isEqual) })
}

// parameterizedTarget is a conflict target whose arbiters depend on parameter values, so each execution infers its own.
type parameterizedTarget struct {
	keys, conjuncts []*expression
	candidates      []arbiterCandidate
	state           stateKey[inferredArbiters]
}

type inferredArbiters struct{ indexes []*catalog.Index }

func (a *inferredArbiters) reset(*frame) { a.indexes = nil }

// withArbiterInference returns run, preceded by the inference of the arbiters of n.parameterizedTarget, if that is set.
func (n *insertion) withArbiterInference(run step) step {
	target := n.parameterizedTarget
	if target == nil {
		return run
	}
	return func(f *frame) error {
		if err := catchFailure(func() {
			c := &compiler{ctx: f.runtime.ctx, runtime: f.runtime}
			keys, conjuncts := mapItems(target.keys, f.substituteParameters), mapItems(target.conjuncts, f.substituteParameters)
			target.state.get(f).indexes = c.inferArbiters(keys, conjuncts, target.candidates)
		}); err != nil {
			f.runtime.UseWholeCatalog() // The absence of the index must be validated.
			return err
		}
		return run(f)
	}
}

// newArbiterGetter returns the function that gives the arbiters of an execution.
func (n *insertion) newArbiterGetter() func(f *frame) []*catalog.Index {
	arbiters, target := n.arbiters, n.parameterizedTarget
	if target == nil {
		return func(*frame) []*catalog.Index { return arbiters }
	}
	return func(f *frame) []*catalog.Index { return target.state.get(f).indexes }
}

// substituteParameters returns e with a constant for each part that folding would replace if f.parameters were constants.
func (f *frame) substituteParameters(e *expression) *expression {
	if !hasParameter(e) {
		return e
	}
	if e.isInvariant() && !e.isUnknown() {
		if value, err := e.evaluate(f); err == nil {
			return newConstant(value, e.valueType)
		}
	}
	substituted := *e
	substituted.arguments = mapItems(e.arguments, f.substituteParameters)
	return &substituted
}
