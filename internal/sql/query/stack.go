package query

import "spate/internal/sql/sqlerr"

// Go cannot recover from the overflow of a stack. The compiler bounds the depth of one program, and this file the sum of
// those that run within each other: routines, triggers, defaults and the constraints of domains.

const (
	// levelBytes estimates the stack of one level of an expression or of one operator, and entryBytes that between two programs.
	levelBytes = 384
	entryBytes = 2 << 10
	// maxStackBytes is far below Go's limit of 1 GB.
	maxStackBytes = 128 << 20
	// uncountedStackBytes is the part that needs no statement memory.
	uncountedStackBytes = 1 << 20
)

// growStack records that the statement uses byteCount further bytes of stack, until it calls shrinkStack.
func (r *Runtime) growStack(byteCount int64) error {
	if r.stackBytes > uncountedStackBytes {
		if limit := min(r.engine.memoryLimit, maxStackBytes); r.stackBytes > limit {
			return sqlerr.New(sqlerr.StatementTooComplex, "stack depth exceeds the limit of %d bytes", limit)
		}
		if total := r.MemoryBytes + r.stackBytes; !r.Account.Covers(total) {
			if err := r.ReserveFromPool(total); err != nil {
				return err
			}
		}
	}
	r.stackBytes += byteCount
	return nil
}

func (r *Runtime) shrinkStack(byteCount int64) { r.stackBytes -= byteCount }

// estimateStack returns the argument of growStack for the compiled program. No single program needs statement memory.
func (c *compiler) estimateStack() int64 {
	const slotBytes = 32
	return int64(min(entryBytes+levelBytes*(c.MaxDepth+c.builder.OperatorCount)+slotBytes*c.SlotCount, uncountedStackBytes))
}
