package rewrite

import (
	"slices"
	"time"

	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/tree"
	"spate/internal/sql/types"
)

// ConstantEvaluator runs expressions during compilation.
type ConstantEvaluator interface {
	// EvaluateConstant returns the value of e, whose arguments are constants. isValid is false after an error, or if the value
	// depends on the session.
	EvaluateConstant(e *tree.Expression) (_ types.Value, isValid bool)
}

const (
	// maxFoldedSize bounds the bytes of a constant that folding adds to a cached plan.
	maxFoldedSize = 4096
	// After maxFoldingDuration the remaining constants are left for the execution, which the client can cancel.
	maxFoldingDuration = time.Second
)

// FoldConstants replaces an immutable expression of constants by its value. An error is left for run time,
// because the expression may never be evaluated.
func (r *Rewriter) FoldConstants(e *tree.Expression) *tree.Expression {
	if e.Volatility != builtin.Immutable || e.IsCostly || r.foldingDuration > maxFoldingDuration || !r.switches.IsEnabled(tuning.ConstantFolding) ||
		slices.ContainsFunc(e.Arguments, func(argument *tree.Expression) bool { return argument.Kind != tree.ConstantKind }) {
		return e
	}
	start := time.Now()
	value, isValid := r.evaluator.EvaluateConstant(e)
	r.foldingDuration += min(time.Since(start), maxFoldingDuration/8) // One pause of the process must not end the folding.
	if isValid && value.GetSize() <= maxFoldedSize {
		folded := tree.NewConstant(value, e.ValueType)
		folded.IsRowValue = slices.ContainsFunc(e.Arguments, func(argument *tree.Expression) bool { return argument.IsRowValue })
		if slices.ContainsFunc(e.Arguments, func(argument *tree.Expression) bool { return argument.Origin != nil || argument.FoldedFrom != nil }) {
			folded.FoldedFrom = e
		}
		return folded
	}
	return e
}
