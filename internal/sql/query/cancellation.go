package query

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/exec"
	"spate/internal/sql/parser"
)

// acquireCompilingRuntime returns a runtime that evaluates only constants, and whose compilations ctx ends.
func (e *Engine) acquireCompilingRuntime(ctx context.Context, txn kv.Txn, session *Session) *Runtime {
	r := e.acquireRuntime(exec.FoldingContext, txn, session)
	r.compilationContext = ctx
	return r
}

// getCompilationContext returns the context that ends the compilation of a statement, or nil.
func (r *Runtime) getCompilationContext() context.Context {
	if r.Context == exec.FoldingContext {
		return r.compilationContext
	}
	return r.Context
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
