package txn

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/vote"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
)

// Txn is the coordinator of one transaction. Within a handle it implements kv.Txn.
type Txn struct {
	engine  *Engine
	options kv.Options
	local   participant
	// remotes changes under the central mutex.
	remotes []*remote

	snapshot hlc.Timestamp
	// requiredSnapshot is what the snapshot must reach before a result is confirmed.
	requiredSnapshot hlc.Timestamp
	// round is set, under the central mutex, once the snapshot is fixed. isSnapshotGlobal says that no version is uncertain (I10).
	round            *clockRound
	isSnapshotGlobal bool
	// hasAwaitedVerification limits the transaction to one wait for the verification of round.
	hasAwaitedVerification bool
	// hasLostReads is set once a participant has been dropped whose reads a later validation would need.
	hasLostReads bool
	// position is the latest savepoint in use, and lastPosition the latest one created.
	position, lastPosition uint32
	lockTimeout            time.Duration
	// pinnedLockPosition is the highest position of a read with kv.ReadOptions.IsPinned.
	pinnedLockPosition uint32
	// ownerWaitBudget is what remains for the waits that start before options.OwnerDeadline.
	ownerWaitBudget time.Duration
	lockEpoch       lockEpoch
	skippingScans   skippingScans
	// hasOperated is set once an operation has had an effect.
	hasOperated bool
	isFinished  bool
	// hasLocks and isContended are set once a participant has reported them.
	hasLocks, isContended bool
	// hasPinnedLocks is set once a read has had kv.ReadOptions.IsPinned, and hasRequestedRowLock once any other access may have locked.
	hasPinnedLocks, hasRequestedRowLock bool
	// hasUpdateLock is set once a Snapshot read has asked for an update lock.
	hasUpdateLock      bool
	allowsLearnedLocks bool
	siteLocks          []siteLock
	// mayHaveLostLocks is set if a read since the last Confirm went to a partition's new owner. The old one may have ended
	// its participant, and with it writes that the read should have seen.
	mayHaveLostLocks bool
	// hasConfirmed is set once the client may know of the transaction's reads and locks.
	hasConfirmed   bool
	isRollbackOnly bool
	// needsCommitProof is set by UseTenure.
	needsCommitProof bool
	// hasDependencies is set if Confirm must first call resolveDependencies.
	hasDependencies     bool
	firstReadNode       uint64
	hasReadSeveralNodes bool
	// conflict is the error that RestartFrom can clear; failure is final.
	conflict, failure error
	// cancelledPosition is the earliest position of the operations of errCancelledBuffer.
	cancelledPosition uint32

	// joinedIndex is the index of the latest joinOwners, or 0.
	joinedIndex keys.IndexID
	hasDeletes  bool
	// writtenBytes estimates the memory that the writes would take in lock tables.
	writtenBytes int
	isLarge      bool

	speculation speculation
	lockedRows  lockedRows
	predictions predictionUse
	// copyUses changes under the central mutex. requiredNodes has bit (ID mod 64) set for each node that no copy can stand for.
	copyUses      []copyUse
	requiredNodes uint64
	deferral      deferral
	// located is the range of the last route, which the next one usually shares.
	located *cluster.Range

	catalog      catalogUse
	anchorRoute  []byte
	isAnchorLock bool
	statistics   kv.Statistics

	// sample is nil unless the transaction is in the load report.
	sample *cluster.TransactionSample

	anchorBuffer [24]byte
	// scratch is set by newRequest.
	*scratch

	// With a fixed snapshot, each operation sets hasNewOperation, from which the sweeper derives lastOperationAt.
	hasNewOperation atomic.Bool
	lastOperationAt time.Time
}

// scratch holds the buffers that each operation reuses. A transaction returns them before it waits for
// storage, so that few are in use and they stay in the CPU's cache.
type scratch struct {
	operation    Operation
	request      request
	result       Result
	keyBuffer    [1][]byte
	indexBuffer  [8]int
	commitRecord nodestate.Record
	// These two describe the partition that the previous transaction on this processor used last.
	lastShardIndex int
	lastCursor     partitionCursor
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (t *Txn) acquireScratch() {
	if t.scratch == nil {
		t.scratch = scratchPool.Get().(*scratch)
	}
}

func (t *Txn) releaseScratch() {
	if t.scratch != nil {
		if t.local.shard != nil {
			t.lastShardIndex = t.local.shard.index
		}
		t.lastCursor = t.local.cursor
		scratchPool.Put(t.scratch)
		t.scratch = nil
	}
}

var _ kv.DB = (*Engine)(nil)

var errFinished = errors.New("transaction has already ended")

// Begin implements kv.DB.
func (e *Engine) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	e.applySwitches(&options)
	t, err := e.beginTransaction(ctx, options, true)
	if err != nil {
		return nil, err
	}
	if options.Resumes != nil {
		err = t.resumeSnapshot(options.Resumes)
	} else if options.Deferrable || options.FixesSnapshot {
		err = t.takeGlobalSnapshot(ctx)
	}
	if err != nil {
		t.Rollback()
		return nil, err
	}
	t.SetOwnerDeadline(options.OwnerDeadline)
	return &handle{Txn: t}, nil
}

func (e *Engine) applySwitches(options *kv.Options) {
	options.MayTakeOverLocks = options.MayTakeOverLocks && e.Switches.IsEnabled(tuning.CommitDependencies)
	options.LockReads = options.LockReads && e.Switches.IsEnabled(tuning.RetryLocks)
	options.MayYieldLocks = options.MayYieldLocks && e.Switches.IsEnabled(tuning.LockYielding)
	options.FixesSnapshot = options.FixesSnapshot && e.Switches.IsEnabled(tuning.FixedSnapshots)
}

func (e *Engine) beginTransaction(ctx context.Context, options kv.Options, needsCatalog bool) (*Txn, error) {
	defer exitOnPanic()
	t := txnPool.Get().(*Txn)
	t.engine = e
	t.options = options
	p := &t.local
	p.engine = e
	p.txn = t
	t.acquireScratch()
	p.cursor = t.lastCursor
	p.lockForStart(t.lastShardIndex)
	p.start()
	p.allowLatchOnlySteps()
	t.snapshot = p.observedTimestamp
	p.snapshot = p.observedTimestamp
	p.id = vote.TransactionID{Coordinator: e.Node, Start: p.observedTimestamp}
	p.owner.IsInternal = options.IsInternal
	p.owner.Priority = cmp.Or(options.Priority, p.observedTimestamp)
	isCatalogCurrent := e.catalog.isCurrent()
	t.catalog.committed = e.catalog.current
	t.catalog.lastCommit = e.catalog.lastCommit
	t.catalog.stamp = p.observedTimestamp
	p.unlockAfterStart()
	if needsCatalog && !isCatalogCurrent {
		waitCtx, cancel := context.WithTimeoutCause(ctx, unavailableTimeout, errUnavailable)
		defer cancel()
		if err := t.refreshCatalog(waitCtx); err != nil {
			t.Rollback()
			return nil, err
		}
	}
	return t, nil
}

// newRequest resets the reused request.
func (t *Txn) newRequest(kind Operation_Kind) *request {
	t.acquireScratch()
	t.operation = Operation{Kind: kind}
	t.request = request{Operation: &t.operation}
	return &t.request
}

// newReadRequest returns a request that reads span, or a batch whose first key is span.Start if span.End is nil.
func (t *Txn) newReadRequest(kind Operation_Kind, options *kv.ReadOptions, span keys.Span, conditions []row.Condition) *request {
	op := t.newRequest(kind)
	op.Mode = uint32(options.Mode)
	op.Wait = uint32(options.Wait)
	op.Columns = options.Columns
	op.Before = uint32(options.Before)
	op.IsPinned, op.InheritsLock = options.IsPinned, options.InheritsLock
	op.Scope = uint32(options.Scope)
	op.GuardsKeys, op.UnlockedColumns = options.GuardsKeys, options.UnlockedColumns
	op.HighColumns = options.HighColumns
	if (options.Mode == kv.Shared || options.Mode == kv.Exclusive) && (options.IsPinned || keys.GetIndex(span.Start) >= keys.FirstUserID) {
		t.lockEpoch.hasNewLock = true
	}
	if options.IsPinned {
		t.hasPinnedLocks, t.pinnedLockPosition = true, max(t.pinnedLockPosition, t.position)
	}
	op.Site = uint32(options.Site)
	op.conditions = conditions
	op.ImplicitLock = t.chooseImplicitLock(options, span)
	t.hasUpdateLock = t.hasUpdateLock || op.ImplicitLock == Operation_UPDATE_LOCK
	if op.ImplicitLock != Operation_NO_LOCK {
		t.recordSiteLock(options.Site, span, getReadColumns(op))
	}
	t.hasRequestedRowLock = t.hasRequestedRowLock || !options.IsPinned && (options.Mode != kv.Snapshot || op.ImplicitLock != Operation_NO_LOCK)
	if options.Mode == kv.Exclusive && !options.IsPinned {
		t.statistics.UpdatedIndexes.Add(keys.GetIndex(span.Start))
	} else if options.Mode == kv.Shared && keys.GetIndex(span.Start) >= keys.FirstUserID {
		t.statistics.NeedsLatestVersions = true
	}
	if options.Mode == kv.Exclusive || op.ImplicitLock == Operation_UPDATE_LOCK {
		t.lockedRows.lockedIndexes.Add(keys.GetIndex(span.Start))
	}
	return op
}

func (t *Txn) newGetRequest(batch [][]byte, options *kv.ReadOptions) *request {
	var filter []row.Condition
	if options.Mode != kv.Shared && (options.Mode != kv.Snapshot || !t.options.LockReads) {
		filter = options.Filter
	}
	op := t.newReadRequest(Operation_GET, options, keys.Span{Start: batch[0]}, filter)
	op.Keys = batch
	if options.IsExpected {
		op.expectedCount = len(batch)
	}
	return op
}

func (t *Txn) recordAnchor(route []byte, isLock bool) {
	t.sampleUse(route, isLock)
	if t.anchorRoute == nil || isLock && !t.isAnchorLock {
		t.anchorRoute = append(t.anchorBuffer[:0], route...)
		t.isAnchorLock = isLock
	}
}

// Get implements kv.Txn.
func (t *Txn) Get(ctx context.Context, key []byte, options kv.ReadOptions) ([]byte, error) {
	t.recordAnchor(keys.GetRoute(key), options.Mode == kv.Exclusive)
	t.acquireScratch()
	op := t.newGetRequest(append(t.keyBuffer[:0], key), &options)
	if t.mayShareRead(op) && t.engine.Switches.IsEnabled(tuning.SharedReads) {
		return t.getShared(ctx, op)
	}
	result, err := t.runAtOwner(ctx, keys.GetRoute(key), op)
	if err != nil {
		return nil, err
	}
	return result.Values[0], nil
}

// GetBatch implements kv.Txn.
func (t *Txn) GetBatch(ctx context.Context, batch [][]byte, options kv.ReadOptions) ([][]byte, error) {
	if t.isScatteredBatch(batch, &options) {
		return t.getInParallel(ctx, batch, options)
	}
	return t.getInSeries(ctx, batch, options)
}

// Scan implements kv.Txn.
func (t *Txn) Scan(ctx context.Context, scan *kv.ScanRequest, entries []kv.Entry) ([]kv.Entry, error) {
	if t.isWideScan(scan) {
		if err := t.joinOwners(ctx, scan.Span); err != nil {
			return entries, err
		}
	}
	return t.scanBatch(ctx, scan, nil, entries)
}

// scanBatch is Scan with an encoded kv.Reduction, which may be empty.
func (t *Txn) scanBatch(ctx context.Context, scan *kv.ScanRequest, reduction []byte, entries []kv.Entry) ([]kv.Entry, error) {
	span := &scan.Span
	if span.IsEmpty() {
		return entries, nil
	} else if !isValidSpan(*span) {
		return entries, fmt.Errorf("scan span [%x, %x) is not within one index", span.Start, span.End)
	}
	route := keys.GetRoute(span.Start)
	t.recordAnchor(route, scan.Mode == kv.Unlocked) // it finds rows to lock
	if scan.Reverse {
		route = t.engine.getRouteBefore(keys.GetRoute(span.End))
	}
	result, err := t.runAtOwner(ctx, route, t.newScanRequest(scan, reduction))
	if err != nil {
		return entries, err
	}
	return collectEntries(scan, result, entries), nil
}

func (t *Txn) newScanRequest(scan *kv.ScanRequest, reduction []byte) *request {
	op := t.newReadRequest(Operation_SCAN, &scan.ReadOptions, scan.Span, scan.Conditions)
	op.SpanStart = scan.Span.Start
	op.SpanEnd = scan.Span.End
	op.IsReverse = scan.Reverse
	op.IsCountOnly = scan.CountOnly
	op.Limit = uint32(min(max(scan.Limit, 0), t.engine.getMaxScanEntries()))
	op.Reduction = reduction
	op.keyConditions = scan.KeyConditions
	op.IsCoordinatorBusy = t.engine.Scheduler.HasPreemptedTasks()
	return op
}

// collectEntries appends the entries of result, and moves scan past them.
func collectEntries(scan *kv.ScanRequest, result *Result, entries []kv.Entry) []kv.Entry {
	if scan.Reverse {
		scan.Span.End = result.Resume
	} else {
		scan.Span.Start = result.Resume
	}
	if scan.CountOnly {
		scan.Count += result.Count
	}
	entries = slices.Grow(entries, len(result.Keys))
	for index, key := range result.Keys {
		value := result.Values[index]
		if value == nil { // the wire cannot tell an empty row from none
			value = []byte{}
		}
		entries = append(entries, kv.Entry{Key: key, Value: value})
	}
	return entries
}

// Add implements kv.Txn.
func (t *Txn) Add(ctx context.Context, key []byte, deltas []kv.Delta) (kv.AddResult, error) {
	t.recordAnchor(keys.GetRoute(key), true)
	t.sampleEscrow()
	for _, delta := range deltas {
		t.recordWrite(key, row.GetMask(delta.Column))
	}
	op := t.newRequest(Operation_ADD)
	op.Keys = append(t.keyBuffer[:0], key)
	op.deltas = deltas
	isRemote := t.locateOwner(keys.GetRoute(key)) != t.engine.Node
	if isRemote && t.isAddExpected(key) {
		op.expectedCount = 1
	}
	result, err := t.runAtOwner(ctx, keys.GetRoute(key), op)
	if err != nil {
		return 0, err
	}
	if isRemote {
		t.recordAddResult(key, result)
	}
	outcome := kv.AddResult(result.Count)
	if outcome == kv.Applied {
		t.statistics.HasWrites = true
		t.writtenBytes += len(key) + lockOverheadBytes
	}
	return outcome, t.markLarge(ctx)
}

// CreateSavepoint implements kv.Txn.
func (t *Txn) CreateSavepoint() kv.Savepoint {
	t.lastPosition++
	t.position = t.lastPosition
	return kv.Savepoint(t.position)
}

// GetSavepoint implements kv.Txn.
func (t *Txn) GetSavepoint() kv.Savepoint { return kv.Savepoint(t.position) }

// ReleaseSavepoints implements kv.Txn. For each savepoint in use, an operation still follows it exactly if its position is
// not lower.
func (t *Txn) ReleaseSavepoints(kept kv.Savepoint) { t.position = uint32(kept) }

// RollbackTo implements kv.Txn.
func (t *Txn) RollbackTo(ctx context.Context, savepoint kv.Savepoint) error {
	return t.rollBackTo(ctx, savepoint, false)
}

// RollbackAndUnlock implements kv.Txn.
func (t *Txn) RollbackAndUnlock(ctx context.Context, savepoint kv.Savepoint) error {
	t.speculation.dropSince(uint32(savepoint))
	return t.rollBackTo(ctx, savepoint, false)
}

func (t *Txn) rollBackTo(ctx context.Context, savepoint kv.Savepoint, discardsReads bool) error {
	t.lockedRows.entries = nil // any rollback releases spilled locks
	t.recoverFromCancellation(uint32(savepoint))
	if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	}
	t.catalog.rollBackTo(uint32(savepoint), discardsReads)
	t.dropLostReaders()
	for _, node := range t.listNodes(func(r *remote) bool {
		return discardsReads || r.hasLocks && t.pinnedLockPosition >= uint32(savepoint) || !t.isFixedReader()
	}) {
		op := t.newRequest(Operation_ROLLBACK_TO)
		op.Before = uint32(savepoint)
		op.DiscardsReads = discardsReads
		if _, err := t.runAt(ctx, node, op); err != nil {
			t.failure = cmp.Or(t.failure, t.conflict, err)
			return err
		}
	}
	return nil
}

// RestartFrom implements kv.Txn.
func (t *Txn) RestartFrom(ctx context.Context, savepoint kv.Savepoint) error {
	if t.isRollbackOnly { // its writes may be discarded
		return errEnded
	}
	t.speculation.dropSince(uint32(savepoint))
	t.removeCopyUses(func(use copyUse) bool { return use.position >= uint32(savepoint) })
	if !errors.Is(t.conflict, errCancelledBuffer) {
		t.conflict = nil
	}
	t.speculation.isDisabled = true
	err := t.rollBackTo(ctx, savepoint, true)
	if err == nil {
		err = t.refreshCatalog(ctx)
	}
	t.failure = cmp.Or(t.failure, err)
	return err
}

// SetLockTimeout implements kv.Txn.
func (t *Txn) SetLockTimeout(timeout time.Duration) { t.lockTimeout = timeout }

// GetPriority implements kv.Txn.
func (t *Txn) GetPriority() uint64 { return t.local.owner.Priority }

// GetAnchorRoute implements kv.Txn.
func (t *Txn) GetAnchorRoute() []byte { return bytes.Clone(t.anchorRoute) }

// GetStatistics implements kv.Txn.
func (t *Txn) GetStatistics() kv.Statistics {
	statistics := t.statistics
	statistics.NodeCount = 1 + len(t.remotes)
	return statistics
}

// selectKeys returns the elements of batch at the ascending indexes.
func selectKeys(batch [][]byte, indexes []int) [][]byte {
	if len(indexes) == len(batch) {
		return batch
	}
	selected := make([][]byte, len(indexes))
	for offset, index := range indexes {
		selected[offset] = batch[index]
	}
	return selected
}
