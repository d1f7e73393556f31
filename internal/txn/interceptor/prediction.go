package interceptor

import (
	"bytes"
	"context"
	"time"

	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

// A call under a contended lock limits its row to one transaction per round trip. The holder of such a lock therefore takes the
// result of a remote read from the node's predictionCache. The read is buffered, and its owner fails the transaction unless the
// real result is the same. If the cache lacks the rows and others wait for the lock, the transaction releases it, loads the rows
// and runs again. See journal/decisions/predicted-reads.md.

const (
	// maxPredictedRows bounds the rows of one predicted read, and maxPredictedBytes its encoded result.
	maxPredictedRows  = 128
	maxPredictedBytes = 16 << 10
	// minWaiterCount is the length of a lock's queue from which its holder starts to cache an index.
	minWaiterCount = 4
)

var errYieldedLocks = &kv.RetryError{Cause: kv.Cascade, Detail: "the transaction released a contended lock in order to read from another node"}

// predictionUse is what a transaction has done with the predictionCache.
type predictionUse struct {
	indexes []*cachedIndex
	// writes holds the transaction's writes to cached indexes.
	writes []nodestate.Write
}

// UsesPredictions reports whether the transaction has read or written a cached index.
func (c *Chain) UsesPredictions() bool {
	return len(c.predictions.indexes) > 0 || len(c.predictions.writes) > 0
}

// RecordOutcome follows the outcome of a prepare, or a failed speculation.
func (c *Chain) RecordOutcome(hasCommitted bool) {
	c.shared.predictions.recordOutcome(c.predictions.indexes, hasCommitted)
}

func (*predictionUse) getOptimization() tuning.Optimization { return tuning.PredictedReads }

func (*predictionUse) recordReply(*Chain, uint64, *wire.Request, *wire.Result) {}

// prepareUnlock leaves the decision to speculation, in whose buffer the predicted reads are.
func (*predictionUse) prepareUnlock([]byte) bool { return true }

func (c *Chain) mayPredict(op *wire.Request) bool {
	if !c.maySpeculate() || !c.transaction.GetState().HoldsContendedLock ||
		op.ImplicitLock != wire.Operation_NO_LOCK || kv.WaitPolicy(op.Wait) != kv.Block || op.IsPinned || op.IsTrackingOnly || op.UnlockedColumns != 0 {
		return false
	}
	mode := kv.ReadMode(op.Mode)
	return op.Kind == wire.Operation_GET && mode != kv.Unlocked && len(op.Keys) <= maxPredictedRows ||
		op.Kind == wire.Operation_SCAN && mode == kv.Snapshot && !op.IsReverse
}

func (u *predictionUse) interceptOperation(ctx context.Context, c *Chain, node uint64, op *wire.Request, result *wire.Result) (bool, error) {
	if !c.mayPredict(op) {
		return false, nil
	}
	key := op.SpanStart
	if op.Kind == wire.Operation_GET {
		key = op.Keys[0]
	}
	// A lock in a system index guards more than its row, so an equal result would not verify it.
	if index := keys.GetIndex(key); index < keys.FirstUserID || c.writtenIndexes.Contains(index) {
		return false, nil
	}
	cached, predicted := c.lookUpPrediction(key, op)
	if predicted == nil {
		return false, c.yieldLocks(ctx, key, op, cached != nil)
	}
	kept := op.CloneForBuffer()
	kept.ExpectedResult = op.EncodeReadResult(predicted)
	if len(kept.ExpectedResult) > maxPredictedBytes || !c.addBuffered(node, kept) {
		return false, nil
	}
	u.indexes = addUsedIndex(u.indexes, cached)
	c.shared.Statistics.PredictedReads.Add(1)
	result.Keys = predicted.Keys
	result.Values = predicted.Values
	result.Resume = predicted.Resume
	result.Count = predicted.Count
	result.DoneCount = predicted.DoneCount
	return true, nil
}

// lookUpPrediction returns a nil result if the cache lacks a row of op, whose first key is key.
func (c *Chain) lookUpPrediction(key []byte, op *wire.Request) (*cachedIndex, *wire.Result) {
	partitionEnd := keys.Join(keys.GetIndex(key), c.shared.Cluster.Locate(keys.GetRoute(key)).End)
	cache, result := &c.shared.predictions, &wire.Result{}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cached := cache.findIndex(key)
	switch {
	case cached == nil || cached.isInvalid,
		op.Kind == wire.Operation_GET && !cached.predictGet(op, result),
		op.Kind == wire.Operation_SCAN && !cached.predictScan(op, keys.Span{Start: key, End: op.SpanEnd}.Intersect(keys.Span{End: partitionEnd}), result):
		return cached, nil
	}
	cached.expiresAt = time.Now().Add(cachedIndexLifetime)
	return cached, result
}

// yieldLocks does nothing unless others wait for a lock of the transaction on this node. Otherwise it ends the transaction, loads
// the rows of op, and returns the error that makes the caller run it again.
func (c *Chain) yieldLocks(ctx context.Context, key []byte, op *wire.Request, isIndexCached bool) error {
	if !c.transaction.GetState().MayYieldLocks {
		return nil
	}
	cache, count := &c.shared.predictions, c.transaction.CountLockWaiters()
	if count == 0 || !isIndexCached && count < c.shared.Switches.GetThreshold(tuning.PredictionWaiters, minWaiterCount) {
		return nil
	}
	cached := cache.ensureIndex(key)
	if cached == nil {
		return nil
	}
	entries, complete, ok := c.transaction.RollBackAndLoad(ctx, op.Operation, maxPredictedRows)
	cache.mu.Lock()
	defer cache.mu.Unlock()
	if ok {
		cached.addLoadedRows(entries, complete)
	} else {
		cached.invalidate(true)
	}
	return errYieldedLocks
}

// recordWrite keeps write for PublishWrites if its index is cached.
func (u *predictionUse) recordWrite(cache *predictionCache, write *nodestate.Write) {
	if cache.isActive(write.Key) && len(u.writes) < maxPredictedRows && len(write.Value) <= maxPredictedBytes {
		u.writes = append(u.writes, nodestate.Write{Key: bytes.Clone(write.Key), Value: bytes.Clone(write.Value), Kind: write.Kind})
	}
}

// PublishWrites must run before another transaction follows the prepared one, so that it predicts its writes.
func (c *Chain) PublishWrites() {
	if use := &c.predictions; len(use.writes) > 0 {
		use.indexes = c.shared.predictions.applyWrites(use.writes, use.indexes)
	}
}
