package tree

import (
	"context"

	"spate/internal/sql/failure"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/types"
)

// Limits on one compiled statement.
const (
	maxBindDepth       = 1000
	maxExpressionNodes = 2 << 20
	// maxNestedFields bounds the time of the functions that visit each field of a row type.
	maxNestedFields = 1 << 14
	// maxWork bounds the steps of the searches that take more than linear time.
	maxWork = 20_000_000
	// nodesPerCheck and workPerCheck are the nodes and the steps between two checks for cancellation.
	nodesPerCheck = 1 << 10
	workPerCheck  = 1 << 14
)

// Budget limits the time, the memory and the stack of one compilation.
type Budget struct {
	// Context ends the compilation. It is nil if the caller continues after an error.
	Context context.Context
	// MaxDepth is the highest depth so far.
	depth, MaxDepth int
	NodeCount, work int
	// checkedNodeCount is NodeCount at the last check for cancellation.
	checkedNodeCount int
}

// Enter counts one level of recursion, which leave ends.
func (b *Budget) Enter() {
	if b.NodeCount++; b.NodeCount-b.checkedNodeCount >= nodesPerCheck {
		b.checkedNodeCount = b.NodeCount
		b.checkCancellation()
	}
	if b.depth++; b.depth > maxBindDepth {
		panic(failure.New(sqlerr.StatementTooComplex, "statement nesting exceeds the limit of %d levels", maxBindDepth))
	}
	b.MaxDepth = max(b.MaxDepth, b.depth)
	CheckNodeCount(b.NodeCount)
}

func (b *Budget) Leave() { b.depth-- }

// NodeBytes estimates the memory that one node adds to a compiled statement.
const NodeBytes = 400

// AddConversion counts the memory by which result, a constant of the plan, exceeds the literal from which it was converted.
func (b *Budget) AddConversion(literal, result types.Value) {
	b.NodeCount += max(0, result.GetSize()-literal.GetSize()) / NodeBytes
}

// AddWork counts steps that are about to run.
func (b *Budget) AddWork(steps int) {
	if (b.work+steps)/workPerCheck > b.work/workPerCheck {
		b.checkCancellation()
	}
	if b.work += steps; b.work > maxWork {
		panic(failure.New(sqlerr.StatementTooComplex, "statement exceeds the limit of %d planning steps", maxWork))
	}
}

func CheckNodeCount(count int) {
	if count > maxExpressionNodes {
		panic(failure.New(sqlerr.StatementTooComplex, "statement exceeds the limit of %d expression nodes", maxExpressionNodes))
	}
}

func (b *Budget) checkCancellation() {
	if b.Context != nil {
		failure.RaiseIfError(b.Context.Err())
	}
}
