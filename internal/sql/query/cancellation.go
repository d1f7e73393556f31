package query

import "spate/internal/admission"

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
