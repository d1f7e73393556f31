package exec

import (
	"context"

	"spate/internal/admission"
	"spate/internal/base/quota"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
	"spate/internal/sql/builtin"
	"spate/internal/sql/catalog"
	"spate/internal/sql/pgcatalog"
	"spate/internal/sql/plan"
	"spate/internal/sql/sqlerr"
	"spate/internal/sql/table"
	"spate/internal/sql/types"
)

// Host is the session in which programs run.
type Host interface {
	table.Host
	pgcatalog.Host
	builtin.DomainChecker
	GetExecution() *Execution
	GetKeyBuffers() *plan.KeyBuffers
	GetSequences() *table.Sequences
	// ReserveFromPool waits until the statement may use byteCount bytes of the memory that the node's statements share.
	ReserveFromPool(byteCount int64) error
	// ShrinkReservation returns to that pool what exceeds Execution.MemoryBytes.
	ShrinkReservation()
	ReserveWorkingMemory(byteCount int) (release func(), err error)
	ReserveDocumentMemory(textBytes int) error
	// RecordKeyChange records that the statement with savepoint has changed a row, if a cursor or a caller must know that.
	RecordKeyChange(target *catalog.Table, key []byte, savepoint kv.Savepoint) error
	// IsKeyChangedSince and IsRowChangedSince find the recorded changes.
	IsKeyChangedSince(key []byte, savepoint kv.Savepoint) bool
	IsRowChangedSince(target *catalog.Table, values []types.Value, savepoint kv.Savepoint) bool
}

// Execution is the state that the frames of one client statement and of its routines share.
type Execution struct {
	Host Host
	// CallSession is the host, converted once for the calls of functions.
	CallSession builtin.Session
	Context     context.Context
	Txn         kv.Txn
	Switches    tuning.Switches
	// CursorPosition is the savepoint from which on a cursor does not see the transaction's writes, or 0.
	CursorPosition kv.Savepoint
	SequenceUsage  table.SequenceUsage
	// MemoryBytes is the sum of the memoryAccounts, which the account covers and MemoryLimit bounds.
	MemoryBytes, MemoryLimit int64
	Account                  quota.Account
	// SettingChangeCount and SequenceChangeCount count the changes that can alter the result of a stable call.
	SettingChangeCount, SequenceChangeCount int
	// stepCount counts the steps since the statement last yielded.
	stepCount int
	// builtBytes is the size of the results of calls since the last check of the heap.
	builtBytes int
}

// GetKeyBuffers implements plan.ValueSource.
func (f *Frame) GetKeyBuffers() *plan.KeyBuffers { return f.Execution.Host.GetKeyBuffers() }

const (
	// yieldInterval is the number of steps between two calls of admission.Yield. A step is a row, or stepBytes of the
	// operands or results of expressions.
	yieldInterval = 256
	stepBytes     = 256
)

// FoldingContext is already canceled. A constant expression that runs long enough to check it is therefore
// not folded, but left for the execution, which the client can cancel.
var FoldingContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// addSteps returns an error if the statement is canceled, and otherwise lets other statements run from time to time.
func (r *Execution) addSteps(count int) error {
	if r.stepCount += count; r.stepCount < yieldInterval {
		return r.Context.Err()
	}
	r.stepCount = 0
	return r.Yield()
}

// Yield implements builtin.Session.
func (r *Execution) Yield() error {
	if err := admission.Yield(r.Context); err != nil || r.Txn == nil {
		return err
	}
	return r.Txn.ValidateOverdueReads(r.Context)
}

// CheckCancellation is addSteps for one row.
func (r *Execution) CheckCancellation() error { return r.addSteps(1) }

// countBytes is addSteps for a computation on byteCount bytes. Whether a constant is folded must not depend on the context.
func (f *Frame) countBytes(byteCount int) error {
	if f.IsFolding || f.Execution.Context == FoldingContext {
		return nil
	}
	return f.Execution.addSteps(byteCount / stepBytes)
}

func (f *Frame) getThreshold(threshold tuning.Threshold, regularValue int) int {
	return f.Execution.Switches.GetThreshold(threshold, regularValue)
}

// memoryAccount is the share of one buffer in the statement's memory.
type memoryAccount struct{ bytes int64 }

func (a *memoryAccount) reserve(f *Frame, bytes int) error {
	r := f.Execution
	a.bytes += int64(bytes)
	r.MemoryBytes += int64(bytes)
	if limit := r.MemoryLimit; r.MemoryBytes > limit {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "statement memory exceeds the limit of %d bytes", limit).
			WithHint("Sorts, hash tables and materialized rows are held in memory. Add an index or select fewer rows.")
	} else if r.Account.Covers(r.MemoryBytes) {
		return nil
	}
	return r.Host.ReserveFromPool(r.MemoryBytes)
}

func (a *memoryAccount) Release(f *Frame) {
	f.Execution.MemoryBytes -= a.bytes
	a.bytes = 0
}
