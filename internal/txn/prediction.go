package txn

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
)

// A call under a contended lock limits its row to one transaction per round trip. The holder of such a lock therefore takes the
// result of a remote read from the node's predictionCache. The read is buffered, and its owner fails the transaction unless the
// real result is the same. If the cache lacks the rows and others wait for the lock, the transaction releases it, loads the rows
// and runs again. See journal/predicted-reads.md.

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

func (u *predictionUse) isEmpty() bool { return len(u.indexes) == 0 && len(u.writes) == 0 }

func (t *Txn) mayPredict(op *request) bool {
	if !t.isContended || !t.hasLocks || !t.maySpeculate() || !t.options.MayTakeOverLocks || !t.options.IsRerunnable ||
		op.ImplicitLock != Operation_NO_LOCK || kv.WaitPolicy(op.Wait) != kv.Block || op.IsPinned || op.IsTrackingOnly || op.UnlockedColumns != 0 {
		return false
	}
	mode := kv.ReadMode(op.Mode)
	return op.Kind == Operation_GET && mode != kv.Unlocked && len(op.Keys) <= maxPredictedRows ||
		op.Kind == Operation_SCAN && mode == kv.Snapshot && !op.IsReverse
}

// predictRead fills in the result of op, which is for another node, or returns false.
func (t *Txn) predictRead(ctx context.Context, node uint64, op *request, result *Result) (isPredicted bool, err error) {
	if !t.mayPredict(op) || !t.engine.Switches.IsEnabled(tuning.PredictedReads) {
		return false, nil
	}
	key := op.getNextKey(result)
	// A lock in a system index guards more than its row, so an equal result would not verify it.
	if index := keys.GetIndex(key); index < keys.FirstUserID || t.lockedRows.writtenIndexes.Contains(index) {
		return false, nil
	}
	cached, predicted := t.lookUpPrediction(key, op)
	if predicted == nil {
		return false, t.yieldLocks(ctx, key, op, cached != nil)
	}
	op.encode()
	kept := &Operation{
		Kind: op.Kind, Mode: op.Mode, Columns: getReadColumns(op), Before: op.Before, Keys: op.Keys, SpanStart: op.SpanStart, SpanEnd: op.SpanEnd,
		Limit: op.Limit, IsCountOnly: op.IsCountOnly, Reduction: op.Reduction, KeyConditions: op.KeyConditions, ExpectedResult: encodeReadResult(op, predicted),
		GuardsKeys: op.GuardsKeys, Scope: op.Scope,
	}
	if op.Kind == Operation_SCAN { // a GET may ignore its conditions
		kept.Conditions = op.Conditions
	}
	if len(kept.ExpectedResult) > maxPredictedBytes || !t.addBuffered(node, kept.CloneVT()) {
		return false, nil
	}
	t.predictions.indexes = addUsedIndex(t.predictions.indexes, cached)
	t.engine.Statistics.PredictedReads.Add(1)
	result.Keys = predicted.Keys
	result.Values = predicted.Values
	result.Resume = predicted.Resume
	result.Count = predicted.Count
	result.DoneCount = predicted.DoneCount
	return true, nil
}

// lookUpPrediction returns a nil result if the cache lacks a row of op, whose first key is key.
func (t *Txn) lookUpPrediction(key []byte, op *request) (*cachedIndex, *Result) {
	partitionEnd := keys.Join(keys.GetIndex(key), t.engine.Cluster.Locate(keys.GetRoute(key)).End)
	cache, result := &t.engine.predictions, &Result{}
	cache.mu.Lock()
	defer cache.mu.Unlock()
	cached := cache.findIndex(key)
	switch {
	case cached == nil || cached.isInvalid,
		op.Kind == Operation_GET && !cached.predictGet(op, result),
		op.Kind == Operation_SCAN && !cached.predictScan(op, keys.Span{Start: key, End: op.SpanEnd}.Intersect(keys.Span{End: partitionEnd}), result):
		return cached, nil
	}
	cached.expiresAt = time.Now().Add(cachedIndexLifetime)
	return cached, result
}

// yieldLocks does nothing unless transactions wait for a lock of t on this node. Otherwise it ends t, loads the rows of op, and
// returns the error that makes the caller run t again.
func (t *Txn) yieldLocks(ctx context.Context, key []byte, op *request, isIndexCached bool) error {
	if !t.options.MayYieldLocks {
		return nil
	}
	e, hasQueue := t.engine, false
	e.runLocked(func() {
		e.mu.latchShards(t.local.owner.ListShards())
		hasQueue = slices.ContainsFunc(t.local.owner.ListLocks(), func(lock *locktable.Lock) bool {
			count := lock.GetEntry().CountWaiters()
			return count >= e.Switches.GetThreshold(tuning.PredictionWaiters, minWaiterCount) || count > 0 && isIndexCached
		})
	})
	if !hasQueue {
		return nil
	}
	cached := e.predictions.ensureIndex(key)
	if cached == nil {
		return nil
	}
	load := op.CloneVT() // op is part of the scratch, which Rollback releases
	t.Rollback()
	entries, complete, ok := e.loadRows(ctx, load)
	e.predictions.mu.Lock()
	defer e.predictions.mu.Unlock()
	if ok {
		cached.addLoadedRows(entries, complete)
	} else {
		cached.invalidate(true)
	}
	return errYieldedLocks
}

// loadRows reads the latest versions of the rows of op, with all columns. ok is false if they cannot predict op.
func (e *Engine) loadRows(ctx context.Context, op *Operation) (entries []kv.Entry, complete keys.Span, ok bool) {
	reader, err := e.beginTransaction(ctx, kv.Options{MayTakeOverLocks: true, IsRerunnable: true}, false)
	if err != nil {
		return nil, complete, false
	}
	defer reader.Rollback()
	reader.SetOwnerDeadline(time.Now().Add(connectTimeout))
	reader.hasDependencies = true // see readsLatest
	if op.Kind == Operation_GET {
		values, err := reader.GetBatch(ctx, op.Keys, kv.ReadOptions{})
		for index, value := range values {
			entries = append(entries, kv.Entry{Key: op.Keys[index], Value: value})
		}
		return entries, complete, err == nil
	}
	scan := kv.ScanRequest{Span: keys.Span{Start: op.SpanStart, End: op.SpanEnd}, Limit: maxPredictedRows}
	entries, err = reader.Scan(ctx, &scan, nil)
	isSufficient := len(entries) < maxPredictedRows || op.Limit > 0 && op.Limit <= maxPredictedRows
	return entries, keys.Span{Start: op.SpanStart, End: scan.Span.Start}, err == nil && isSufficient
}

// encodeReadResult returns all that the caller of op may use of result. It is never empty.
func encodeReadResult(op *request, result *Result) []byte {
	encoded := protowire.AppendBytes(binary.AppendVarint(nil, result.Count), result.Resume)
	columns := getReadColumns(op)
	var fields []byte
	for index, value := range result.Values {
		if op.Kind == Operation_SCAN {
			encoded = protowire.AppendBytes(encoded, result.Keys[index])
		}
		encoded = protowire.AppendVarint(encoded, protowire.EncodeBool(value != nil))
		fields = fields[:0]
		for len(value) > 0 && len(op.Reduction) == 0 {
			field, rest := row.DecodeField(value)
			if columns&row.GetMask(field.Column) != 0 {
				fields = append(fields, value[:len(value)-len(rest)]...)
			}
			value = rest
		}
		encoded = protowire.AppendBytes(protowire.AppendBytes(encoded, fields), value)
	}
	return encoded
}

// recordPredictedWrite keeps write for publishWrites if its index is cached.
func (t *Txn) recordPredictedWrite(write nodestate.Write) {
	if t.engine.predictions.isActive(write.Key) && len(t.predictions.writes) < maxPredictedRows && len(write.Value) <= maxPredictedBytes {
		write.Key = bytes.Clone(write.Key)
		write.Value = bytes.Clone(write.Value)
		t.predictions.writes = append(t.predictions.writes, write)
	}
}

// publishWrites must precede passLocks, so that the next holder predicts the writes of t. It requires the central mutex.
func (t *Txn) publishWrites() {
	if use := &t.predictions; len(use.writes) > 0 && t.local.isPrepared() {
		use.indexes = t.engine.predictions.applyWrites(use.writes, use.indexes)
	}
}

// orderOperation makes op, which has just arrived for p, wait for the previous ordered prepare of its coordinator. Otherwise
// the scheduler could run it before the writes that it has predicted. It requires the central mutex.
func (p *participant) orderOperation(op *request) {
	if !op.IsOrdered {
		return
	}
	e := p.engine
	op.predecessor = e.distributed[vote.TransactionID{Coordinator: op.Coordinator, Start: e.lastOrderedStarts[op.Coordinator]}]
	if op.Kind == Operation_PREPARE {
		e.lastOrderedStarts[op.Coordinator] = op.Start
	}
}

// waitForPredecessor may run latch-only. A prepare waits only for admission and storage, so the wait cannot be part of a deadlock.
func (p *participant) waitForPredecessor(op *request) blocker {
	switch {
	case op.predecessor == nil:
	case p.isLatchOnly:
		return blocker{needsCentral: true}
	case op.predecessor.isOpen() && p.isOpen():
		return blocker{other: op.predecessor}
	}
	op.predecessor = nil
	return blocker{}
}
