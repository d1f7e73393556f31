package query

import (
	"spate/internal/base/quota"
	"spate/internal/sql/parser"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// largeWriteBytes approximates the batch, the locks and the file buffers of a statement that writes many rows.
const largeWriteBytes = 6 << 20

// queueMemoryFactor times the statement memory bounds pending foreign-key work. That is three quarters of a node, so its free
// memory usually decides.
const queueMemoryFactor = 6

// resourceUsage is what one client statement, with its routines, has used.
type resourceUsage struct {
	// documentAccount belongs to Engine.documentMemory.
	documentAccount quota.Account
	// stackBytes estimates the stack and the slots of the programs that are running.
	stackBytes int64
	// hasWorkingMemory is set during a computation for which the statement has reserved working memory.
	hasWorkingMemory bool
	parsing          parser.Cancelable
}

func (r *Runtime) releaseAccounts() {
	r.engine.memory.Release(&r.Account)
	r.engine.documentMemory.Release(&r.documentAccount)
}

// GetSpillOptions implements table.Host. A statement holds up to two segments, and its transaction one of deferred checks.
func (r *Runtime) GetSpillOptions() table.SpillOptions {
	return table.SpillOptions{Directories: r.engine.SpillDirectories, ThresholdBytes: r.engine.memoryLimit / 2}
}

// ReserveWriteMemory implements table.Host.
func (r *Runtime) ReserveWriteMemory(queuedBytes int64) error {
	if limit := queueMemoryFactor * r.engine.memoryLimit; queuedBytes > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "pending foreign-key checks, actions and AFTER triggers exceed the limit of %d bytes", limit).
			WithHint("Change fewer rows per statement, or give the node space for temporary files.")
	}
	if queuedBytes < types.LargeValueSize {
		queuedBytes = 0 // largeWriteBytes covers them.
	} else if err := types.CheckHeap(max(types.LargeValueSize, queuedBytes/4)); err != nil { // Growth copies the queue.
		return err
	}
	return r.ReserveFromPool(r.MemoryBytes + largeWriteBytes + queuedBytes)
}

// rowCopyCount is the number of copies that a write makes of a row: in its batch, its request and its log record.
const rowCopyCount = 3

// ReserveRowMemory implements table.Host.
func (r *Runtime) ReserveRowMemory(rowBytes int) error {
	return r.ReserveFromPool(r.MemoryBytes + max(largeWriteBytes, rowCopyCount*int64(rowBytes)))
}

// ReserveFromPool waits while other statements of the node hold the memory that they share.
func (r *Runtime) ReserveFromPool(byteCount int64) error {
	// The statement's own writes do not count, or every large writer that waits for a lock would be taken for its holder.
	if r.Account.TransactionTime.IsZero() {
		r.Account.TransactionTime, r.Account.HoldsLocks = r.session.TransactionTime, r.Txn.GetStatistics().HoldsLocks()
	}
	return r.engine.memory.Reserve(r.Context, &r.Account, byteCount)
}

// ShrinkReservation implements exec.Host.
func (r *Runtime) ShrinkReservation() { r.engine.memory.Shrink(&r.Account, r.MemoryBytes) }
