package query

import (
	"context"

	"spate/internal/base/quota"
	"spate/internal/sql/types"
)

// Working memory holds a syntax tree or a parsed document for the time of one computation, which waits for nothing else. It has a
// pool of its own, so that these short computations do not wait for a long sort.

const (
	// minWorkingBytes is the least working memory that is reserved. A computation that needs less usually finishes within
	// its time slice, so only about one per core is in progress.
	minWorkingBytes = 1 << 20
	// syntaxExpansion is the ratio of the memory of tokens, syntax tree and plan to the text of a statement.
	syntaxExpansion = 100
	// planExpansion is the part of that which remains after compilation.
	planExpansion = 24
)

func reserveIfLarge(ctx context.Context, pool *quota.Pool, byteCount int) (release func(), err error) {
	if byteCount < minWorkingBytes {
		return func() {}, nil
	}
	return pool.ReserveTemporarily(ctx, int64(byteCount))
}

// ParseParameter is Type.ParseWire within the working memory.
func (e *Engine) ParseParameter(ctx context.Context, t *types.Type, data []byte, isBinary bool, environment types.Environment) (types.Value, error) {
	if t.Kind >= types.KindJSONB {
		release, err := reserveIfLarge(ctx, e.workingMemory, len(data)*documentExpansion)
		if err != nil {
			return types.Null, err
		}
		defer release()
	}
	return t.ParseWire(data, isBinary, environment)
}

// ReserveCompilationMemory waits until the node has the memory to parse and compile text.
func (e *Engine) ReserveCompilationMemory(ctx context.Context, text string) (release func(), err error) {
	return reserveIfLarge(ctx, e.workingMemory, len(text)*syntaxExpansion)
}

// ReservePlanMemory waits until the node has the memory to hold the plan of text while it runs. Its pool is separate too, because the
// statement needs the other two meanwhile.
func (e *Engine) ReservePlanMemory(ctx context.Context, text string) (release func(), err error) {
	return reserveIfLarge(ctx, e.planMemory, len(text)*planExpansion)
}

// reserveWorkingMemory reserves nothing within another reservation, for which it could wait.
func (r *Runtime) reserveWorkingMemory(byteCount int) (release func(), err error) {
	if r.hasWorkingMemory {
		return func() {}, nil
	}
	releaseAccount, err := reserveIfLarge(r.ctx, r.engine.workingMemory, byteCount)
	if err != nil {
		return nil, err
	}
	r.hasWorkingMemory = true
	return func() {
		r.hasWorkingMemory = false
		releaseAccount()
	}, nil
}
