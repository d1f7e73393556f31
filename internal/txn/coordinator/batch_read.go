package coordinator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/wire"
)

// A batch of reads that waits for no lock first goes to all its owners at once. Whatever that round leaves unread takes the
// ordinary path, which waits for owners and advances the snapshot.

// canReadInParallel reports whether reads with options, of which one covers span, may use callAll.
func (t *Txn) canReadInParallel(options *kv.ReadOptions, span keys.Span) bool {
	return (options.Mode == kv.Snapshot && options.Scope != kv.LatestRow || options.Mode == kv.Unlocked) && !t.isAboutToRedirect(span) &&
		t.chooseImplicitLock(options, span) == wire.Operation_NO_LOCK
}

// minParallelLockCount is the size from which a batch gives up the order of its locks to save round trips.
const minParallelLockCount = 8

// canLockInParallel reports whether a GetBatch may take its locks out of order. That can cause a deadlock, so the caller must be
// able to run the transaction again, which then keeps the order.
func (t *Txn) canLockInParallel(batch [][]byte, options *kv.ReadOptions) bool {
	return options.Mode == kv.Exclusive && !t.isAboutToRedirect(keys.Span{Start: batch[0]}) &&
		(options.Wait == kv.Skip || len(batch) >= t.db.Switches.GetThreshold(tuning.ParallelLocks, minParallelLockCount) &&
			t.options.IsRerunnable && t.options.Priority == 0 && !t.hasConfirmed)
}

func (t *Txn) isAboutToRedirect(span keys.Span) bool {
	return t.options.Redirect && !t.hasOperated && t.isRedirectedTo(t.locateOwner(keys.GetRoute(span.Start)))
}

// ownerGroup holds the indexes of those elements of a batch that node owns.
type ownerGroup struct {
	node    uint64
	indexes []int
}

// groupReads omits a single node with buffered operations, which must run first and may wait for locks. If there are several,
// it runs those operations.
func (t *Txn) groupReads(ctx context.Context, indexes []int, getRoute func(index int) []byte) (groups []ownerGroup, err error) {
	for _, index := range indexes {
		node := t.locateOwner(getRoute(index))
		position := slices.IndexFunc(groups, func(group ownerGroup) bool { return group.node == node })
		if position < 0 {
			position = len(groups)
			groups = append(groups, ownerGroup{node: node})
		}
		groups[position].indexes = append(groups[position].indexes, index)
	}
	hasBuffered := func(group ownerGroup) bool { return t.interceptors.HasBufferedFor(group.node) }
	if first := slices.IndexFunc(groups, hasBuffered); slices.ContainsFunc(groups[first+1:], hasBuffered) {
		return groups, t.flushBufferedOperations(ctx)
	}
	return slices.DeleteFunc(groups, hasBuffered), nil
}

func newReadCall(node uint64, op *wire.Request) *nodeCall {
	op.ImplicitLock = wire.Operation_NO_LOCK // its site may have started to lock meanwhile
	batch := op.Keys
	op.Keys = nil // they outlive the call, and need no copy
	call := &nodeCall{node: node, op: wire.Request{Operation: op.CloneVT(), RowConditions: op.RowConditions, ElementConditions: op.ElementConditions}}
	call.op.Keys = batch
	return call
}

// runReadRound runs reads on different nodes at once. A result that is not OK can be tried again.
func (t *Txn) runReadRound(ctx context.Context, calls []*nodeCall) error {
	t.dropLostReaders()
	if err := t.callAllWithCredits(ctx, calls); err != nil {
		return err
	}
	var advanceTo uint64
	for _, call := range calls {
		t.hasOperated = true
		if status := call.result.Status; status != wire.Result_NOT_OWNER && status != wire.Result_SNAPSHOT_TOO_OLD && status != wire.Result_LOCK_UNAVAILABLE {
			if err := t.convertStatus(&call.result); err != nil {
				return err
			}
		}
		if call.hasUsableRows() {
			advanceTo = max(advanceTo, call.result.AdvanceTo)
		}
	}
	return t.requireSnapshot(ctx, advanceTo)
}

// hasUsableRows is also true for the rows that a Get has locked before it stopped. Locking them again would defeat Unlock.
func (c *nodeCall) hasUsableRows() bool {
	status := c.result.Status
	return status == wire.Result_OK || kv.ReadMode(c.op.Mode) == kv.Exclusive && (status == wire.Result_NOT_OWNER || status == wire.Result_LOCK_UNAVAILABLE)
}

// isScatteredBatch reports whether getInParallel applies. An expected read may need no call at all.
func (t *Txn) isScatteredBatch(batch [][]byte, options *kv.ReadOptions) bool {
	if options.IsExpected || len(batch) < 2 || !t.canReadInParallel(options, keys.Span{Start: batch[0]}) && !t.canLockInParallel(batch, options) {
		return false
	}
	owner := t.locateOwner(keys.GetRoute(batch[0]))
	return slices.ContainsFunc(batch, func(key []byte) bool { return t.locateOwner(keys.GetRoute(key)) != owner })
}

// The rows of one round of a GetBatch take about maxGetBytes, or MaxTransactionBytes / getDivisor if that is less.
const (
	maxGetBytes = 8 << 20
	getDivisor  = 8
)

func (db *DB) getRoundBytes() int { return int(min(maxGetBytes, db.MaxTransactionBytes/getDivisor)) }

func (t *Txn) getInSeries(ctx context.Context, batch [][]byte, options kv.ReadOptions) ([][]byte, error) {
	values, remainingBytes := make([][]byte, len(batch)), t.db.getRoundBytes()
	getKey := func(index int) []byte { return batch[index] }
	build := func(indexes []int) *wire.Request {
		op := t.newGetRequest(selectKeys(batch, indexes), &options)
		op.ReplyBytes = uint32(t.db.getRoundBytes())
		return op
	}
	collect := func(indexes []int, result *wire.Result) {
		remainingBytes -= wire.SumLengths(result.Values)
		for offset, value := range result.Values {
			values[indexes[offset]] = value
		}
	}
	var deadline time.Time
	var err error
	for pending := t.startBatch(len(batch), options.Mode == kv.Exclusive, getKey); len(pending) > 0 && err == nil; {
		if options.AllowsPrefix && remainingBytes <= 0 && pending[0] > 0 {
			return values[:pending[0]], nil
		}
		pending, err = t.runAtNextOwner(ctx, pending, getKey, build, collect, &deadline)
	}
	return values, err
}

func (t *Txn) getInParallel(ctx context.Context, batch [][]byte, options kv.ReadOptions) ([][]byte, error) {
	values, unread := make([][]byte, len(batch)), make([]int, len(batch))
	for index := range unread {
		unread[index] = index
	}
	t.recordAnchor(keys.GetRoute(batch[0]), options.Mode == kv.Exclusive)
	groups, err := t.groupReads(ctx, unread, func(index int) []byte { return keys.GetRoute(batch[index]) })
	if err != nil {
		return nil, err
	}
	roundOptions := options
	if options.Mode == kv.Exclusive && options.Wait == kv.Block {
		roundOptions.Wait = wire.TryLock // a transaction waits for locks on one node at a time
	}
	var calls, uncached []*nodeCall
	for _, group := range groups {
		call := newReadCall(group.node, t.newGetRequest(selectKeys(batch, group.indexes), &roundOptions))
		call.op.ReplyBytes = uint32(1 + t.db.getRoundBytes()*len(group.indexes)/len(batch))
		isCached := false
		if group.node != t.db.Node {
			if isCached, err = t.interceptors.ReadCachedRows(ctx, group.node, &call.op, &call.result); err != nil {
				return nil, err
			}
		}
		if !isCached {
			uncached = append(uncached, call)
		}
		calls = append(calls, call)
	}
	t.hasOperated = true
	t.local.RecordOperation(false)
	if err := t.runReadRound(ctx, uncached); err != nil {
		if options.Mode == kv.Exclusive { // it may have locked a version above the snapshot
			t.conflict = cmp.Or(t.conflict, error(wire.ErrConflict))
		}
		return nil, err
	}
	const isRead = -1
	hasFullReply := false
	for position, call := range calls {
		if indexes := groups[position].indexes; call.hasUsableRows() {
			hasFullReply = hasFullReply || call.result.Status == wire.Result_OK && len(call.result.Values) < len(indexes)
			for offset, value := range call.result.Values {
				values[indexes[offset]] = value
				unread[indexes[offset]] = isRead
			}
		}
	}
	unread = slices.DeleteFunc(unread, func(index int) bool { return index == isRead })
	if options.AllowsPrefix && hasFullReply && unread[0] > 0 {
		return values[:unread[0]], nil
	}
	remaining, err := t.getInSeries(ctx, selectKeys(batch, unread), options)
	for offset, value := range remaining {
		values[unread[offset]] = value
	}
	if len(remaining) < len(unread) {
		values = values[:unread[len(remaining)]]
	}
	return values, err
}

// ScanBatch implements kv.Txn.
func (t *Txn) ScanBatch(ctx context.Context, scan *kv.ScanRequest, reduction *kv.Reduction, spans []keys.Span) (batches [][]kv.Entry, err error) {
	var encoded []byte
	if reduction != nil {
		encoded = reduction.Encode()
	}
	var unread []int
	isParallel := true
	for index, span := range spans {
		if !span.IsEmpty() {
			unread = append(unread, index)
			isParallel = isParallel && wire.IsValidSpan(span)
		}
	}
	if len(unread) == 1 {
		scan.Span = spans[unread[0]]
		if t.isWideScan(scan) {
			err = t.joinOwners(ctx, scan.Span)
		}
	}
	batches = make([][]kv.Entry, len(spans))
	for len(unread) > 0 && err == nil {
		switch first := spans[unread[0]]; {
		case !isParallel || len(unread) < 2 || t.isAboutToRedirect(first):
		case t.chooseImplicitLock(&scan.ReadOptions, first) != wire.Operation_NO_LOCK:
			unread, err = t.scanWithImplicitLocks(ctx, scan, encoded, spans, unread, batches)
		case t.canReadInParallel(&scan.ReadOptions, first):
			unread, err = t.scanInParallel(ctx, scan, encoded, spans, unread, batches, false)
		}
		if len(unread) > 0 && err == nil { // What stopped this span has usually stopped the others too.
			index := unread[0]
			scan.Span = spans[index]
			batches[index], err = t.scanBatch(ctx, scan, encoded, nil)
			spans[index] = scan.Span
			unread = unread[1:]
		}
	}
	return batches, err
}

// scanWithImplicitLocks is scanInParallel for one owner after another, because a transaction waits for locks on one node at
// a time. Adaptive locks need only queue the site's transactions, so they are taken on the first owner alone.
func (t *Txn) scanWithImplicitLocks(
	ctx context.Context, scan *kv.ScanRequest, reduction []byte, spans []keys.Span, indexes []int, batches [][]kv.Entry,
) (unread []int, err error) {
	for _, index := range indexes {
		t.interceptors.RecordSiteLock(scan.Site, spans[index], cmp.Or(scan.Columns, row.AllColumns)|row.Existence)
	}
	for takesLocks := true; len(indexes) > 0; takesLocks = t.options.LockReads {
		group := indexes
		if takesLocks {
			_, group = t.groupByOwner(indexes, func(index int) []byte { return spans[index].Start })
		}
		skipped, err := t.scanInParallel(ctx, scan, reduction, spans, slices.Clone(group), batches, takesLocks)
		if err != nil {
			return nil, err
		}
		unread = append(unread, skipped...)
		indexes = slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return slices.Contains(group, index) })
	}
	return unread, nil
}

// scanInParallel scans the spans at indexes into batches. It returns the indexes that it has not read.
func (t *Txn) scanInParallel(
	ctx context.Context, scan *kv.ScanRequest, reduction []byte, spans []keys.Span, indexes []int, batches [][]kv.Entry, takesLocks bool,
) (unread []int, err error) {
	t.recordAnchor(keys.GetRoute(spans[indexes[0]].Start), false)
	groups, err := t.groupReads(ctx, indexes, func(index int) []byte {
		if scan.Reverse {
			return t.db.GetRouteBefore(keys.GetRoute(spans[index].End))
		}
		return keys.GetRoute(spans[index].Start)
	})
	if err != nil {
		return nil, err
	}
	calls := make([]*nodeCall, len(groups))
	for position, group := range groups {
		scan.Span = spans[group.indexes[0]]
		op := t.newScanRequest(scan, reduction)
		for _, index := range group.indexes[1:] {
			op.FurtherBounds = append(op.FurtherBounds, spans[index].Start, spans[index].End)
		}
		implicitLock := op.ImplicitLock
		calls[position] = newReadCall(group.node, op)
		if takesLocks && len(groups) == 1 {
			calls[position].op.ImplicitLock = implicitLock
		}
	}
	if err := t.runReadRound(ctx, calls); err != nil {
		return nil, err
	}
	isRead := make([]bool, len(spans))
	for position, call := range calls {
		for offset, result := range append([]*wire.Result{&call.result}, call.result.Further...) {
			if index := groups[position].indexes[offset]; call.result.Status == wire.Result_OK && result.Status == wire.Result_OK {
				scan.Span = spans[index]
				batches[index] = collectEntries(scan, result, nil)
				spans[index] = scan.Span
				isRead[index] = true
			}
		}
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return isRead[index] }), nil
}
