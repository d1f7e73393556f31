package participant

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/hlc"
	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/txn/catalog"
	"spate/internal/txn/locktable"
)

// versionRetention is how old a snapshot may be when it first reaches a node without having to advance.
const versionRetention = hlc.Timestamp(time.Second)

const (
	compactionInterval = 500 * time.Millisecond
	// These follow a compaction that did not fit into the store. Each attempt fills the store, which stops the commits.
	smallFullStoreDelay, largeFullStoreDelay = 10 * time.Second, 10 * time.Minute
)

// addUnflushed requires the central mutex or a latch.
func (e *Engine) addUnflushed(byteCount int64) {
	totalBytes := e.unflushedBytes.Add(byteCount)
	if totalBytes > e.MaxUnflushedBytes {
		e.isFlushOverdue.Store(true)
	}
	if totalBytes > e.MaxUnflushedBytes/3 {
		wakeup.Send(e.flushNeeded)
	}
}

// FlushNeeded receives a value when unflushed data approaches its limit.
func (e *Engine) FlushNeeded() <-chan struct{} { return e.flushNeeded }

// GetLastRecord returns the stamp of the node's latest record.
func (e *Engine) GetLastRecord() hlc.Timestamp {
	e.mu.Lock()
	defer e.mu.Unlock()
	return max(e.lastRecord, e.getLastChange(locktable.AllShards))
}

const (
	// An idle transaction loses its snapshot once commits have superseded or dropped MaxIdleHistoryBytes of versions, and minIdleRetention has passed.
	minIdleRetention = 10 * time.Second
	historyMarkCount = 16
)

// historyEstimate estimates the size of the versions that a participant supersedes, from the rows that it has read in order to
// write them. A flush sees only those within its own memtables, and an ingest none.
type historyEstimate struct {
	lockedRowCount, lockedRowBytes int64
	replacedRowCount               int64
	// otherBytes counts keys and deltas.
	otherBytes int64
}

func (h *historyEstimate) addLockedRow(stored []byte) {
	if stored != nil {
		h.lockedRowCount++
		h.lockedRowBytes += int64(len(stored))
	}
}

func (h *historyEstimate) addWrite(key []byte, write *locktable.Write) {
	if write.Kind == lsm.Delta {
		h.otherBytes += int64(len(write.Value))
	} else if !isNewRow(write) {
		h.replacedRowCount++
		h.otherBytes += int64(len(key))
	}
}

func (h *historyEstimate) getSupersededBytes() int64 {
	return h.otherBytes + h.lockedRowBytes/max(h.lockedRowCount, 1)*min(h.replacedRowCount, h.lockedRowCount)
}

// historyMark holds the values of lsm.Counters.FlushedHistoryBytes and Engine.supersededBytes at a time.
type historyMark struct {
	time                          time.Time
	flushedBytes, supersededBytes int64
}

// getBytesSince takes the larger difference, because most versions count in both.
func (m historyMark) getBytesSince(earlier historyMark) int64 {
	return max(m.flushedBytes-earlier.flushedBytes, m.supersededBytes-earlier.supersededBytes)
}

// getIdleCutoff returns the time after which a transaction must have been used to keep its snapshot. It requires the exclusive level.
func (e *Engine) getIdleCutoff() (cutoff time.Time) {
	marks, limit := e.retention.historyMarks, e.MaxIdleHistoryBytes
	current := historyMark{time.Now(), e.Files.Counters.FlushedHistoryBytes.Load(), e.supersededBytes.Load()}
	if len(marks) == 0 || current.getBytesSince(marks[len(marks)-1]) > limit/historyMarkCount {
		marks = append(marks, current)
	}
	e.retention.historyMarks = marks
	for index, mark := range marks {
		if current.getBytesSince(mark) > limit && current.time.Sub(mark.time) > minIdleRetention {
			cutoff = mark.time
			e.retention.historyMarks = marks[index:]
		}
	}
	return cutoff
}

// getRetention requires the exclusive level.
func (e *Engine) getRetention() lsm.Retention {
	e.mu.assertExclusive()
	// A version that is not durable must stay, even a tombstone, so that its readers wait for it (I1).
	horizon := min(max(e.Clock.Now(), versionRetention)-versionRetention, e.Log.GetDurableClock())
	idleCutoff := e.getIdleCutoff()
	horizon = min(horizon, e.getRetainedSnapshot(idleCutoff))
	earliestStart := horizon
	for _, p := range e.listActive() {
		earliestStart = min(earliestStart, p.id.Start)
		if !p.isIdle() || p.idleSince.After(idleCutoff) {
			horizon = min(horizon, p.snapshot)
		}
	}
	e.catalog.ForgetChanges(earliestStart)
	e.catalog.MergeDrops(horizon)
	dropped := e.catalog.Dropped
	if !dropped.HasDropTime(func(droppedAt hlc.Timestamp) bool { return droppedAt <= horizon }) {
		return lsm.Retention{Horizon: horizon}
	}
	return lsm.Retention{Horizon: horizon, IsDropped: func(index keys.IndexID) bool { return dropped.GetDropTime(index) <= horizon }}
}

// countRetainedDrops adds the size in views of the dropped indexes that only a snapshot at horizon still needs to supersededBytes, except
// what countedBytes holds, and returns the next countedBytes. The size of a dropped index still grows while its last writes are flushed.
func (e *Engine) countRetainedDrops(views []*lsm.View, dropped catalog.DroppedIndexes, horizon hlc.Timestamp, countedBytes map[keys.IndexID]int64) map[keys.IndexID]int64 {
	regularHorizon := max(e.Clock.Now(), versionRetention) - versionRetention
	isRetained := func(droppedAt hlc.Timestamp) bool { return droppedAt > horizon && droppedAt < regularHorizon }
	if !dropped.HasDropTime(isRetained) {
		return nil
	}
	sizes := map[keys.IndexID]int64{}
	for index := range countedBytes {
		if isRetained(dropped.GetDropTime(index)) {
			sizes[index] = 0
		}
	}
	for _, view := range views {
		e.Files.VisitIndexSizes(view, func(index keys.IndexID, byteCount int64) {
			if isRetained(dropped.GetDropTime(index)) {
				sizes[index] += byteCount
			}
		})
	}
	for index, size := range sizes {
		sizes[index] = max(size, countedBytes[index])
		e.supersededBytes.Add(sizes[index] - countedBytes[index])
	}
	return sizes
}

// Flush writes everything applied so far to files, and returns it as a checkpoint of durable records. The
// caller assigns the reference's sequence. Calls must not overlap.
func (e *Engine) Flush(ctx context.Context) (*nodestate.Checkpoint, *cluster.CheckpointReference, error) {
	reference := &cluster.CheckpointReference{}
	e.mu.Lock()
	reference.UploadWatermark = e.Files.GetUploadWatermark()
	reference.Timestamp, reference.ReplaySlot = e.Log.StartProof()
	checkpoint, retention, flushedBytes := e.state.NewCheckpoint(), e.getRetention(), e.unflushedBytes.Load()
	for _, file := range e.Files.ListPendingFiles() {
		checkpoint.PendingFiles = append(checkpoint.PendingFiles, &nodestate.File{Node: file.Node, Sequence: file.Sequence})
	}
	views := make([]*lsm.View, len(e.state.Partitions))
	for index, owned := range e.state.Partitions {
		views[index] = owned.Freeze()
	}
	e.mu.Unlock()
	checkpoint.Timestamp = reference.Timestamp
	checkpoint.Floor = reference.Timestamp + wal.LeaseDuration
	rewrite, err := e.Files.Flush(ctx, views, retention)
	if err != nil {
		return nil, nil, err
	}
	for index, descriptor := range rewrite.Descriptors {
		checkpoint.Partitions[index].Image = &lsm.Image{Layout: descriptor}
	}
	e.mu.Lock()
	e.installRewrite(rewrite)
	e.isFlushOverdue.Store(false)
	e.wakeStalled()
	select {
	case <-e.flushNeeded:
	default:
	}
	e.addUnflushed(-flushedBytes)
	e.mu.Unlock()
	return checkpoint, reference, e.Log.Wait(ctx, wal.Barrier{Stamp: reference.Timestamp})
}

func (e *Engine) installRewrite(rewrite *lsm.Rewrite) {
	e.mu.assertExclusive()
	for _, owned := range e.state.Partitions {
		owned.Install(rewrite)
	}
	rewrite.Finish()
}

// removeDroppedTables reports whether it has removed a table that holds only dropped indexes.
func (e *Engine) removeDroppedTables(views []*lsm.View, retention lsm.Retention) bool {
	if !slices.ContainsFunc(views, func(view *lsm.View) bool { return view.HasDroppedTables(retention) }) {
		return false
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, owned := range e.state.Partitions {
		owned.RemoveDroppedTables(retention)
	}
	return true
}

// RunCompactions compacts until ctx ends, with at most one small and one large compaction at a time. It calls onResult after each,
// also concurrently. The next checkpoint publishes the change.
func (e *Engine) RunCompactions(ctx context.Context, onResult func(error)) {
	var large atomic.Pointer[lsm.Compaction]
	var background sync.WaitGroup
	defer background.Wait()
	compact := func(planned *lsm.Compaction, retention lsm.Retention) {
		err := e.runCompaction(ctx, planned, retention)
		onResult(err)
		switch isFull := errors.Is(err, objstore.ErrFull); {
		case isFull && planned.IsLarge:
			ctxtime.Sleep(ctx, largeFullStoreDelay)
		case isFull:
			ctxtime.Sleep(ctx, smallFullStoreDelay)
		case err != nil:
			ctxtime.Sleep(ctx, compactionInterval)
		}
	}
	var countedBytes map[keys.IndexID]int64
	for ctx.Err() == nil {
		running := large.Load() // If it ends after this, views may still have its inputs.
		e.mu.Lock()
		retention, views := e.getRetention(), e.listViews()
		dropped := e.catalog.Dropped
		e.mu.Unlock()
		countedBytes = e.countRetainedDrops(views, dropped, retention.Horizon, countedBytes)
		if e.removeDroppedTables(views, retention) {
			onResult(nil)
			continue
		}
		switch planned := e.Files.PlanCompaction(views, retention, running); {
		case planned == nil:
			ctxtime.Sleep(ctx, compactionInterval)
		case planned.IsLarge:
			large.Store(planned)
			background.Go(func() {
				compact(planned, retention)
				large.Store(nil)
			})
		default:
			compact(planned, retention)
		}
	}
}

// CompactAll rewrites all files of the node. Simulations use it to check that a compaction changes no row.
func (e *Engine) CompactAll(ctx context.Context) error {
	e.mu.Lock()
	retention, views := e.getRetention(), e.listViews()
	e.mu.Unlock()
	return e.runCompaction(ctx, lsm.PlanFullCompaction(views), retention)
}

func (e *Engine) runCompaction(ctx context.Context, planned *lsm.Compaction, retention lsm.Retention) error {
	rewrite, err := e.Files.Compact(ctx, planned, retention)
	if err == nil {
		e.mu.Lock()
		e.installRewrite(rewrite)
		e.mu.Unlock()
	}
	return err
}

// listViews requires the exclusive level.
func (e *Engine) listViews() []*lsm.View {
	e.mu.assertExclusive()
	views := make([]*lsm.View, len(e.state.Partitions))
	for index, owned := range e.state.Partitions {
		views[index] = owned.GetView()
	}
	return views
}
