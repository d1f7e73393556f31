// Package interceptor holds the optimizations of a coordinator. Each has its own state and its own tuning.Optimization, and none
// changes a result (I17).
package interceptor

import (
	"context"
	"slices"

	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/host"
	"spate/internal/txn/wire"
)

// Transaction is all that the interceptors call at their coordinator.
type Transaction interface {
	GetState() TransactionState
	// ReadCopies and CountLockWaiters are those of participant.Local.
	ReadCopies(owner uint64, excluded host.NodeSet, op *wire.Request, result *wire.Result) bool
	CountLockWaiters() int
	// RollBackAndLoad ends the transaction, and reads the latest versions of the rows of op with all columns. entries has every row
	// of complete. ok is false if they cannot predict op.
	RollBackAndLoad(ctx context.Context, op *wire.Operation, maxRowCount int) (entries []kv.Entry, complete keys.Span, ok bool)
}

// TransactionState describes a Transaction.
type TransactionState struct {
	// Position is the latest savepoint.
	Position uint32
	// IsActive is false after the end, a failure or a conflict.
	IsActive bool
	// HoldsContendedLock is set only for a transaction that is one request and can run again.
	HoldsContendedLock bool
	MayYieldLocks      bool
}

// Shared holds the state that the interceptors keep for all transactions of a node.
type Shared struct {
	*host.Host
	sites       siteTable
	failedSites failedSiteTable
	counters    counterTable
	useScores   useScoreTable
	predictions predictionCache
}

// interceptor saves calls to other nodes. Operations for the coordinator's own node bypass it.
type interceptor interface {
	getOptimization() tuning.Optimization
	// interceptOperation fills in the result of op, which is for node, or returns false.
	interceptOperation(ctx context.Context, c *Chain, node uint64, op *wire.Request, result *wire.Result) (bool, error)
	recordReply(c *Chain, node uint64, op *wire.Request, result *wire.Result)
	// prepareUnlock returns false if the lock on key must stay, because its owner does not know of every locking read.
	prepareUnlock(key []byte) bool
}

// Chain holds the interceptors of one transaction.
type Chain struct {
	shared      *Shared
	transaction Transaction
	// lockedIndexes holds the indexes in which the transaction may have an exclusive lock.
	writtenIndexes, lockedIndexes kv.IndexSet

	copies        copyReader
	lockedRows    lockedRows
	speculation   speculation
	predictions   predictionUse
	adaptiveLocks adaptiveLocks
	counterUses   counterUses
}

// cacheCount is the number of leading interceptors that only read caches.
const cacheCount = 2

func (c *Chain) listInterceptors() [4]interceptor {
	return [...]interceptor{&c.copies, &c.lockedRows, &c.speculation, &c.predictions}
}

// Initialize prepares a zero c.
func (c *Chain) Initialize(shared *Shared, transaction Transaction) {
	c.shared, c.transaction = shared, transaction
}

// InterceptOperation fills in the result of op, which is for another node, or returns false if op must be sent.
func (c *Chain) InterceptOperation(ctx context.Context, node uint64, op *wire.Request, result *wire.Result) (bool, error) {
	interceptors := c.listInterceptors()
	return c.runInterceptors(ctx, interceptors[:], node, op, result)
}

// ReadCachedRows is InterceptOperation that buffers nothing.
func (c *Chain) ReadCachedRows(ctx context.Context, node uint64, op *wire.Request, result *wire.Result) (bool, error) {
	interceptors := c.listInterceptors()
	return c.runInterceptors(ctx, interceptors[:cacheCount], node, op, result)
}

func (c *Chain) runInterceptors(ctx context.Context, interceptors []interceptor, node uint64, op *wire.Request, result *wire.Result) (bool, error) {
	if !c.transaction.GetState().IsActive {
		return false, nil
	}
	for _, next := range interceptors {
		if !c.shared.Switches.IsEnabled(next.getOptimization()) {
			continue
		}
		if isComplete, err := next.interceptOperation(ctx, c, node, op, result); isComplete || err != nil {
			return isComplete, err
		}
	}
	return false, nil
}

// RecordReply must follow every reply of another node.
func (c *Chain) RecordReply(node uint64, op *wire.Request, result *wire.Result) {
	for _, next := range c.listInterceptors() {
		if c.shared.Switches.IsEnabled(next.getOptimization()) {
			next.recordReply(c, node, op, result)
		}
	}
}

// PrepareUnlock returns those keys of batch that their owners may unlock.
func (c *Chain) PrepareUnlock(batch [][]byte) [][]byte {
	batch = slices.Clone(batch)
	for _, next := range c.listInterceptors() {
		batch = slices.DeleteFunc(batch, func(key []byte) bool { return !next.prepareUnlock(key) })
	}
	return batch
}

// RecordRead must precede every read on any node. span.End is nil for a batch whose first key is span.Start.
func (c *Chain) RecordRead(op *wire.Request, span keys.Span) {
	c.counterUses.recordRead(span, op.GetReadColumns())
	if op.ImplicitLock != wire.Operation_NO_LOCK {
		c.RecordSiteLock(kv.ReadSite(op.Site), span, op.GetReadColumns())
	}
	if kv.ReadMode(op.Mode) == kv.Exclusive || op.ImplicitLock == wire.Operation_UPDATE_LOCK {
		c.lockedIndexes.Add(keys.GetIndex(span.Start))
	}
}

// RecordWrite must precede every attempt to write on any node. A delta needs no Value.
func (c *Chain) RecordWrite(write *nodestate.Write) {
	c.writtenIndexes.Add(keys.GetIndex(write.Key))
	c.adaptiveLocks.recordWrite(write)
	if write.Kind != lsm.Delta {
		c.counterUses.setWritten(write.Key, true)
		c.lockedIndexes.Add(keys.GetIndex(write.Key))
		c.predictions.recordWrite(&c.shared.predictions, write)
	}
}

// DropLockedRows must precede a Confirm, and any rollback, which releases spilled locks.
func (c *Chain) DropLockedRows() { c.lockedRows.entries = nil }

// FillHeader sets the fields of op that order it after earlier buffered operations.
func (c *Chain) FillHeader(op *wire.Request, hasDependencies bool) {
	op.BufferedSince = c.speculation.bufferedSince
	op.IsOrdered = c.UsesPredictions() || hasDependencies && c.shared.predictions.activeIndexes.Load() != 0
}
