package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	fmt "fmt"
	"slices"
	sync "sync"
	"time"

	"spate/internal/base/hlc"
	"spate/internal/base/slab"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/txn/catalog"
	"spate/internal/txn/clockround"
	"spate/internal/txn/interceptor"
	"spate/internal/txn/participant"
	"spate/internal/txn/wire"
)

// Txn is the coordinator of one transaction. Within a handle it implements kv.Txn.
type Txn struct {
	db      *DB
	options kv.Options
	local   participant.Local
	remotes []*remote

	snapshot hlc.Timestamp
	// requiredSnapshot is what the snapshot must reach before a result is confirmed.
	requiredSnapshot hlc.Timestamp
	// validationDeferredAt is when requireSnapshot first left a validation for later, or zero.
	validationDeferredAt time.Time
	// round is set, under the central mutex, once the snapshot is fixed. isSnapshotGlobal says that no version is uncertain (I10).
	round            *clockround.Round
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
	// hasFailedToFixSnapshot is set once TryFixSnapshot has found a changed read.
	hasFailedToFixSnapshot bool
	lockRequestCount       int
	// hasOperated is set once an operation has had an effect.
	hasOperated bool
	isFinished  bool
	// hasLocks and isContended are set once a participant has reported them.
	hasLocks, isContended bool
	// hasPinnedLocks is set once a read has had kv.ReadOptions.IsPinned, and hasRequestedRowLock once any other access may have locked.
	hasPinnedLocks, hasRequestedRowLock bool
	// hasUpdateLock is set once a Snapshot read has asked for an update lock.
	hasUpdateLock bool
	// hasAbandonedLock is set once a result has had HasAbandonedLock. Each further locking read could wait as long for the same holder.
	hasAbandonedLock bool
	// mayWrite is the argument of AllowAdaptiveLocks.
	mayWrite bool
	// mayHaveLostLocks is set if a read since the last Confirm went to a partition's new owner. The old one may have ended
	// its participant, and with it writes that the read should have seen.
	mayHaveLostLocks bool
	// hasConfirmed is set once the client may know of the transaction's reads and locks.
	hasConfirmed   bool
	isRollbackOnly bool
	// needsLogWrite is set by RequireLogWrite. A commit without writes then sets requiredStamp.
	needsLogWrite bool
	requiredStamp hlc.Timestamp
	// hasDependencies is set if Confirm must first call resolveDependencies.
	hasDependencies bool
	// hasPartialDependency is set once a result has had HasPartialDependency, until the next wait for those.
	hasPartialDependency bool
	// hasUnvalidatedReads is set if a result since the last validateLatestReads may show the writes of others.
	hasUnvalidatedReads bool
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
	// announcedBytes is writtenBytes at the latest announcePosition.
	announcedBytes int
	isLarge        bool
	// memory counts the catalog changes and the calls of ReserveMemory.
	memory participant.MemoryAccount

	interceptors interceptor.Chain
	deferral     deferral
	// located is the range of the last route, which the next one usually shares.
	located *cluster.Range

	catalog       catalog.Use
	schemaChanges schemaChangeState
	anchorRoute   []byte
	isAnchorLock  bool
	statistics    kv.Statistics

	// sample is nil unless the transaction is in the load report.
	sample *cluster.TransactionSample

	anchorBuffer [24]byte
	// scratch is set by newRequest.
	*scratch
}

// scratch holds the buffers that each operation reuses. A transaction returns them before it waits for
// storage, so that few are in use and they stay in the CPU's cache.
type scratch struct {
	operation          wire.Operation
	request            wire.Request
	result             wire.Result
	keyBuffer          [1][]byte
	indexBuffer        [8]int
	encodedWrites      slab.Slab
	participantScratch participant.Scratch
}

var scratchPool = sync.Pool{New: func() any { return new(scratch) }}

func (t *Txn) acquireScratch() {
	if t.scratch == nil {
		t.scratch = scratchPool.Get().(*scratch)
	}
}

func (t *Txn) releaseScratch() {
	if t.scratch != nil {
		t.local.SaveHints(&t.participantScratch)
		if t.db.Switches.IsEnabled(tuning.ObjectPools) {
			scratchPool.Put(t.scratch)
		}
		t.scratch = nil
	}
}

var errFinished = errors.New("transaction has already ended")

// Begin implements kv.DB.
func (db *DB) Begin(ctx context.Context, options kv.Options) (kv.Txn, error) {
	db.applySwitches(&options)
	t, err := db.beginTransaction(ctx, options, true)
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

func (db *DB) applySwitches(options *kv.Options) {
	options.MayTakeOverLocks = options.MayTakeOverLocks && db.Switches.IsEnabled(tuning.CommitDependencies)
	options.LockReads = options.LockReads && db.Switches.IsEnabled(tuning.RetryLocks)
	options.MayYieldLocks = options.MayYieldLocks && db.Switches.IsEnabled(tuning.LockYielding)
	options.FixesSnapshot = options.FixesSnapshot && db.Switches.IsEnabled(tuning.FixedSnapshots)
}

func (db *DB) beginTransaction(ctx context.Context, options kv.Options, needsCatalog bool) (*Txn, error) {
	t := txnPool.Get().(*Txn)
	t.db = db
	t.options = options
	t.interceptors.Initialize(&db.interceptors, (*callbacks)(t))
	t.acquireScratch()
	isCatalogCurrent := t.local.Start(db.participants, (*callbacks)(t), &t.catalog, &t.options, &t.participantScratch)
	t.snapshot = t.local.GetID().Start
	if needsCatalog && !isCatalogCurrent {
		waitCtx, cancel := context.WithTimeoutCause(ctx, wire.UnavailableTimeout, wire.ErrUnavailable)
		defer cancel()
		if err := t.refreshCatalog(waitCtx); err != nil {
			t.Rollback()
			return nil, err
		}
	}
	return t, nil
}

// newRequest resets the reused request.
func (t *Txn) newRequest(kind wire.Operation_Kind) *wire.Request {
	t.acquireScratch()
	t.operation = wire.Operation{Kind: kind}
	t.request = wire.Request{Operation: &t.operation}
	return &t.request
}

// newReadRequest returns a request that reads span, or a batch whose first key is span.Start if span.End is nil.
func (t *Txn) newReadRequest(kind wire.Operation_Kind, options *kv.ReadOptions, span keys.Span, conditions []row.Condition) *wire.Request {
	op := t.newRequest(kind)
	t.hasUnvalidatedReads = true
	op.Mode = uint32(options.Mode)
	op.Wait = uint32(options.Wait)
	op.Columns = options.Columns
	op.Before = uint32(options.Before)
	op.IsPinned, op.InheritsLock = options.IsPinned, options.InheritsLock
	op.Scope = uint32(options.Scope)
	op.LocksKeys, op.UnlockedColumns = options.LocksKeys, options.UnlockedColumns
	op.HighColumns, op.UnusedColumns = options.HighColumns, options.UnusedColumns
	if options.Scope == kv.ReferencedRow { // only a check that has met another transaction counts as a lock request
		t.lockEpoch.hasNewLock = true
	} else if (options.Mode == kv.Shared || options.Mode == kv.Exclusive) && (options.IsPinned || keys.GetIndex(span.Start) >= keys.FirstUserID) {
		t.recordLockRequest()
	}
	if options.IsPinned {
		t.hasPinnedLocks, t.pinnedLockPosition = true, max(t.pinnedLockPosition, t.position)
	}
	op.Site = uint32(options.Site)
	op.RowConditions = conditions
	op.ImplicitLock = t.chooseImplicitLock(options, span)
	op.MayLock = op.ImplicitLock == wire.Operation_NO_LOCK && t.mayOwnerLock(options)
	t.hasUpdateLock = t.hasUpdateLock || op.ImplicitLock == wire.Operation_UPDATE_LOCK
	t.interceptors.RecordRead(op, span)
	t.hasRequestedRowLock = t.hasRequestedRowLock || !options.IsPinned && (options.Mode != kv.Snapshot || op.ImplicitLock != wire.Operation_NO_LOCK)
	if options.Mode == kv.Exclusive && !options.IsPinned {
		t.statistics.UpdatedIndexes.Add(keys.GetIndex(span.Start))
	} else if options.Mode == kv.Shared && keys.GetIndex(span.Start) >= keys.FirstUserID || options.Scope == kv.LatestRow {
		t.statistics.NeedsLatestVersions = true
	}
	return op
}

func (t *Txn) newGetRequest(batch [][]byte, options *kv.ReadOptions) *wire.Request {
	var filter []row.Condition
	if options.Mode != kv.Shared && (options.Mode != kv.Snapshot || !t.options.LockReads) {
		filter = options.Filter
	}
	op := t.newReadRequest(wire.Operation_GET, options, keys.Span{Start: batch[0]}, filter)
	op.Keys = batch
	if options.IsExpected {
		op.ExpectedCount = len(batch)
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
	if t.mayShareRead(op) && t.db.Switches.IsEnabled(tuning.SharedReads) {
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
	} else if !wire.IsValidSpan(*span) {
		return entries, fmt.Errorf("scan span [%x, %x) is not within one index", span.Start, span.End)
	}
	route := keys.GetRoute(span.Start)
	t.recordAnchor(route, scan.Mode == kv.Unlocked) // it finds rows to lock
	if scan.Reverse {
		route = t.db.GetRouteBefore(keys.GetRoute(span.End))
	}
	result, err := t.runAtOwner(ctx, route, t.newScanRequest(scan, reduction))
	if err != nil {
		return entries, err
	}
	return collectEntries(scan, result, entries), nil
}

func (t *Txn) newScanRequest(scan *kv.ScanRequest, reduction []byte) *wire.Request {
	op := t.newReadRequest(wire.Operation_SCAN, &scan.ReadOptions, scan.Span, scan.Conditions)
	op.SpanStart = scan.Span.Start
	op.SpanEnd = scan.Span.End
	op.IsReverse = scan.Reverse
	op.IsCountOnly = scan.CountOnly
	op.Limit = uint32(min(max(scan.Limit, 0), t.db.GetMaxScanEntries()))
	op.Reduction = reduction
	op.ElementConditions = scan.KeyConditions
	op.IsCoordinatorBusy = t.db.Scheduler.HasPreemptedTasks()
	return op
}

// collectEntries appends the entries of result, and moves scan past them.
func collectEntries(scan *kv.ScanRequest, result *wire.Result, entries []kv.Entry) []kv.Entry {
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
func (t *Txn) Add(ctx context.Context, key []byte, deltas []kv.Delta, constraints ...kv.Constraint) (kv.AddResult, error) {
	t.recordAnchor(keys.GetRoute(key), true)
	var columns row.Mask
	for index := range deltas {
		columns |= row.GetMask(deltas[index].Column)
	}
	if t.interceptors.PrepareAdd(key, columns) {
		return kv.NeedsLock, nil
	}
	t.sampleEscrow()
	t.recordLockRequest()
	t.hasUnvalidatedReads = true
	t.recordWrite(&nodestate.Write{Key: key, Columns: columns, Kind: lsm.Delta})
	op := t.newRequest(wire.Operation_ADD)
	op.Keys = append(t.keyBuffer[:0], key)
	op.ColumnDeltas, op.SumConstraints = deltas, constraints
	result, err := t.runAtOwner(ctx, keys.GetRoute(key), op)
	if err != nil {
		return 0, err
	}
	outcome := kv.AddResult(result.Count)
	if outcome == kv.Applied {
		t.interceptors.RecordAppliedAdd(key)
		t.statistics.HasWrites = true
		t.writtenBytes += len(key) + participant.LockOverheadBytes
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
	t.interceptors.DropBufferedSince(uint32(savepoint))
	return t.rollBackTo(ctx, savepoint, false)
}

func (t *Txn) rollBackTo(ctx context.Context, savepoint kv.Savepoint, discardsReads bool) error {
	t.interceptors.DropLockedRows()
	t.local.UnlockCopiesSince(uint32(savepoint))
	t.recoverFromCancellation(uint32(savepoint))
	if err := t.flushBufferedOperations(ctx); err != nil {
		return err
	}
	_ = t.ReserveMemory(-t.catalog.RollBackTo(uint32(savepoint), discardsReads))
	t.dropLostReaders()
	for _, node := range t.listNodes(func(r *remote) bool {
		return discardsReads || r.hasLocks && t.pinnedLockPosition >= uint32(savepoint) || !t.isFixedReader()
	}) {
		op := t.newRequest(wire.Operation_ROLLBACK_TO)
		op.Before = uint32(savepoint)
		op.DiscardsReads = discardsReads
		_, err := t.runAt(ctx, node, op)
		if err != nil && ctx.Err() != nil && !discardsReads && t.conflict == nil {
			t.requireRollbackTo(uint32(savepoint)) // It completes this one on every node.
			return err
		} else if err != nil {
			t.failure = cmp.Or(t.failure, t.conflict, err)
			return err
		}
	}
	return nil
}

// RestartFrom implements kv.Txn.
func (t *Txn) RestartFrom(ctx context.Context, savepoint kv.Savepoint) error {
	if t.isRollbackOnly { // its writes may be discarded
		return wire.ErrEnded
	}
	t.interceptors.DropBufferedSince(uint32(savepoint))
	t.local.DropCopyReadsSince(uint32(savepoint))
	if !errors.Is(t.conflict, errCancelledBuffer) {
		t.conflict = nil
	}
	t.interceptors.DisableSpeculation()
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
func (t *Txn) GetPriority() uint64 { return t.local.GetPriority() }

// GetAnchorRoute implements kv.Txn.
func (t *Txn) GetAnchorRoute() []byte { return bytes.Clone(t.anchorRoute) }

// GetStatistics implements kv.Txn.
func (t *Txn) GetStatistics() kv.Statistics {
	statistics := t.statistics
	statistics.NodeCount = 1 + len(t.remotes)
	return statistics
}

// ReserveMemory implements kv.Txn.
func (t *Txn) ReserveMemory(byteCount int64) error {
	if t.isFinished {
		return nil
	}
	return t.memory.Reserve(t.db.participants, byteCount)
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
