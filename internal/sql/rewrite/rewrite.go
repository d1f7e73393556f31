package rewrite

import (
	"time"

	"spate/internal/kv/tuning"
	"spate/internal/sql/tree"
)

// Rewriter applies the rules to one statement.
type Rewriter struct {
	switches  tuning.Switches
	evaluator ConstantEvaluator
	// foldingDuration is the time that the evaluation of constants has taken.
	foldingDuration time.Duration
}

// NewRewriter returns a rewriter that omits the rules that switches disables.
func NewRewriter(switches tuning.Switches, evaluator ConstantEvaluator) Rewriter {
	return Rewriter{switches: switches, evaluator: evaluator}
}

// RewriteStatement applies the rules that need the whole statement.
func (r *Rewriter) RewriteStatement(statement *tree.Statement) {
	for _, q := range statement.Queries {
		// With side effects, these two rules decide the number of calls.
		if q.HasSideEffects() || r.switches.IsEnabled(tuning.HavingPushdown) {
			copyHavingToWhere(q)
		}
		if q.From.ContainsSideEffects() || r.switches.IsEnabled(tuning.OuterJoinReduction) {
			reduceOuterJoins(q.From)
		}
	}
	if r.switches.IsEnabled(tuning.SemiJoins) {
		findSemiJoins(statement)
	}
}
