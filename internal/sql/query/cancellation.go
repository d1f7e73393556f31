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
	if r.rowCounter += uint32(count); r.rowCounter < yieldInterval {
		return r.ctx.Err()
	}
	r.rowCounter = 0
	return admission.Yield(r.ctx)
}

// countBytes is addSteps for a computation on byteCount bytes. Whether a constant is folded must not depend on the context.
func (f *frame) countBytes(byteCount int) error {
	if f.isFolding {
		return nil
	}
	return f.runtime.addSteps(byteCount / stepBytes)
}
