package coordinator

import (
	"context"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/txn/host"
	"spate/internal/txn/interceptor"
	"spate/internal/txn/wire"
)

// callbacks is a Txn as its local participant and its interceptors see it.
type callbacks Txn

// RecordOutcome implements participant.Coordinator.
func (c *callbacks) RecordOutcome(hasCommitted bool) { c.interceptors.RecordOutcome(hasCommitted) }

// CompleteCommit implements participant.Coordinator.
func (c *callbacks) CompleteCommit(done func(error)) { (*Txn)(c).completeCommit(done) }

// GetState implements interceptor.Transaction.
func (c *callbacks) GetState() interceptor.TransactionState {
	return interceptor.TransactionState{
		Position:           c.position,
		IsActive:           !c.isFinished && c.failure == nil && c.conflict == nil,
		HoldsContendedLock: c.isContended && c.hasLocks && c.options.MayTakeOverLocks && c.options.IsRerunnable,
		MayYieldLocks:      c.options.MayYieldLocks,
	}
}

// ReadCopies implements interceptor.Transaction.
func (c *callbacks) ReadCopies(owner uint64, excluded host.NodeSet, op *wire.Request, result *wire.Result) bool {
	if op.LocksKeys && c.options.IsInteractive { // Confirm would take the lock, and could not wait for it
		return false
	}
	op.Snapshot, op.Position = c.snapshot, c.position
	isRead := c.local.ReadCopies(owner, excluded, op, result)
	c.mayHaveLostLocks = c.mayHaveLostLocks || result.HasMovedPartition
	return isRead
}

// CountLockWaiters implements interceptor.Transaction.
func (c *callbacks) CountLockWaiters() int { return c.local.CountLockWaiters() }

// RollBackAndLoad implements interceptor.Transaction.
func (c *callbacks) RollBackAndLoad(ctx context.Context, op *wire.Operation, maxRowCount int) ([]kv.Entry, keys.Span, bool) {
	op = op.CloneVT() // op is part of the scratch, which Rollback releases
	(*Txn)(c).Rollback()
	return c.db.loadRows(ctx, op, maxRowCount)
}

// loadRows reads the latest versions of the rows of op, with all columns. ok is false if they cannot predict op.
func (db *DB) loadRows(ctx context.Context, op *wire.Operation, maxRowCount int) (entries []kv.Entry, complete keys.Span, ok bool) {
	reader, err := db.beginTransaction(ctx, kv.Options{MayTakeOverLocks: true, IsRerunnable: true}, false)
	if err != nil {
		return nil, complete, false
	}
	defer reader.Rollback()
	reader.SetOwnerDeadline(time.Now().Add(host.ConnectTimeout))
	reader.hasDependencies = true // see readsLatest
	if op.Kind == wire.Operation_GET {
		values, err := reader.GetBatch(ctx, op.Keys, kv.ReadOptions{})
		for index, value := range values {
			entries = append(entries, kv.Entry{Key: op.Keys[index], Value: value})
		}
		return entries, complete, err == nil
	}
	scan := kv.ScanRequest{Span: keys.Span{Start: op.SpanStart, End: op.SpanEnd}, Limit: maxRowCount}
	entries, err = reader.Scan(ctx, &scan, nil)
	isSufficient := len(entries) < maxRowCount || op.Limit > 0 && int(op.Limit) <= maxRowCount
	return entries, keys.Span{Start: op.SpanStart, End: scan.Span.Start}, err == nil && isSufficient
}
