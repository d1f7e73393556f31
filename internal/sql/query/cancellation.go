package query

import (
	"context"

	"spate/internal/admission"
	"spate/internal/kv"
	"spate/internal/sql/parser"
)

const (
	// yieldInterval is the number of steps between two calls of admission.Yield. A step is a row, or stepBytes of the
	// operands or results of expressions.
	yieldInterval = 256
	stepBytes     = 256
)

// addSteps returns an error if the statement is canceled, and otherwise lets other statements run from time to time.
func (r *Runtime) addSteps(count int) error {
	if r.stepCount += count; r.stepCount < yieldInterval {
		return r.ctx.Err()
	}
	r.stepCount = 0
	return admission.Yield(r.ctx)
}

// checkCancellation is addSteps for one row.
func (r *Runtime) checkCancellation() error { return r.addSteps(1) }

// countBytes is addSteps for a computation on byteCount bytes. Whether a constant is folded must not depend on the context.
func (f *frame) countBytes(byteCount int) error {
	if f.isFolding || f.runtime.ctx == foldingContext {
		return nil
	}
	return f.runtime.addSteps(byteCount / stepBytes)
}

// acquireCompilingRuntime returns a runtime that evaluates only constants, and whose compilations ctx ends.
func (e *Engine) acquireCompilingRuntime(ctx context.Context, txn kv.Txn, session *Session) *Runtime {
	r := e.acquireRuntime(foldingContext, txn, session)
	r.compilationContext = ctx
	return r
}

// getCompilationContext returns the context that ends the compilation of a statement, or nil.
func (r *Runtime) getCompilationContext() context.Context {
	if r.ctx == foldingContext {
		return r.compilationContext
	}
	return r.ctx
}

// parseStoredText is parser.Parse until ctx, which may be nil, ends. It reserves no memory, because the caller may hold some.
func (e *Engine) parseStoredText(ctx context.Context, text string) ([]parser.Statement, error) {
	if ctx == nil || !parser.IsLong(text) {
		return parser.Parse(text)
	}
	select {
	case e.storedParses <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var parsing parser.Cancelable
	defer parsing.ReleaseMemory(func() { <-e.storedParses })
	return parsing.Parse(ctx, text)
}
