package query

import (
	"context"

	"spate/internal/kv"
	"spate/internal/sql/exec"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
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

// raiseCancellation returns err, the error of binding a definition, unless the running statement is canceled. It then panics for
// sqlerr.RecoverPanic, because several callers continue after an error, and would take it for an invalid definition.
func (r *Runtime) raiseCancellation(err error) error {
	if ctx := r.getCompilationContext(); err != nil && len(r.running) > 0 && ctx != nil && ctx.Err() != nil {
		panic(sqlerr.Convert(ctx.Err()))
	}
	return err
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
