// Package gc deletes the objects that nothing can refer to any more (I3, I7).
//
// Each decision rests on one durable version of the cluster state, and what is garbage in one version is
// garbage in every later one. So a collector may pause anywhere, and may outlive its controller's term.
// Garbage stays for as long as the history or a branch pins it.
package gc

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/recovery"
	"spate/internal/history"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	deleteBatchSize = 1000
	concurrency     = 8
	// sweepPeriod is the number of cycles between listings of all log segments, which are costly.
	sweepPeriod = 40
	// listedObjectsPerCycle makes the listings of spare names and of entries rarer as the tombstones of ended nodes accumulate.
	listedObjectsPerCycle = 100_000
	// deletionsPerCycle spreads the deletion of slots, which shares the store's write rate limit with the logs.
	deletionsPerCycle = 15
)

// Config configures a collector.
type Config struct {
	Store objstore.Store
	// GetView returns a durable version of the cluster state.
	GetView func() *cluster.View
	// GetUsage, if not nil, returns the totals of all processes.
	GetUsage func() *cluster.Usage
	// RecordCollected stores Node.CollectedSlot for the nodes with the given IDs.
	RecordCollected func(ctx context.Context, slots map[uint64]uint64) error
	// History is that of history.Config. Its store and logger are set by New.
	History history.Config
	// IsSpaceLow may be nil.
	IsSpaceLow func() bool
	// ReportHistory, if not nil, is called after each cycle.
	ReportHistory func(HistoryStatus)
	Interval      time.Duration
	Logger        *slog.Logger
}

// Collector holds what one cycle leaves for the next. Losing it costs only time.
type Collector struct {
	config Config
	budget deletionBudget
	// garbageFiles are deleted one cycle after they were found, so that a read that began before a
	// compaction can finish.
	garbageFiles []string
	keeper       *history.Keeper
	// listedView and listedReleaseCount are the version and history.Keeper.ReleaseCount at the last complete listing.
	listedView                         *cluster.View
	listedReleaseCount                 uint64
	retainedFiles, retainedCheckpoints retainedTotals
	// spareVersion is the version at the last listing of spare names, and spareListingDelay the cycles until the next.
	spareVersion      uint64
	spareListingDelay int
	// ringListingDelay is the number of sweeps until the next listing of all entries.
	ringListingDelay int
	// bodyVersion is the version at the last listing of bodies.
	bodyVersion uint64
}

// New returns a collector.
func New(config Config) *Collector {
	config.History.Store, config.History.Logger = objstore.NewReliable(config.Store), config.Logger
	return &Collector{config: config, keeper: history.NewKeeper(config.History)}
}

// Run collects every Config.Interval until ctx ends.
func Run(ctx context.Context, config Config) {
	ctx, collector := priority.WithClass(ctx, priority.Background), New(config)
	_, _ = collector.updateHistory(ctx) // Collect repeats it and reports the error
	// Counting from the clock lets short terms reach a sweep too.
	for cycle := time.Now().UnixNano()/int64(config.Interval) + 1; ; cycle++ {
		for start := time.Now(); time.Since(start) < config.Interval; {
			if !ctxtime.Sleep(ctx, config.Interval/deletionsPerCycle) {
				return
			}
			_ = collector.collectBetweenCycles(ctx) // Collect repeats it and reports the error
		}
		if err := collector.Collect(ctx, cycle%sweepPeriod == 0); err != nil && ctx.Err() == nil {
			config.Logger.Warn("garbage collection is postponed", "error", err)
		}
	}
}

func (c *Collector) updateHistory(ctx context.Context) (*cluster.View, error) {
	defer c.reportHistory()
	return c.keeper.Update(ctx, c.config.GetView(), c.isSpaceLow())
}

func (c *Collector) reportHistory() {
	if c.config.ReportHistory == nil {
		return
	}
	status := c.getHistoryStatus()
	if c.listedView == nil { // The totals lack the objects of earlier collectors.
		status.ByteCount, status.ObjectCount, status.BranchByteCount = 0, 0, 0
	}
	c.config.ReportHistory(status)
}

// collectBetweenCycles deletes the truncated slots. If storage is full, it also discards the history at once.
func (c *Collector) collectBetweenCycles(ctx context.Context) error {
	if c.keeper.IsFillingStore() {
		return c.collectVersion(ctx, false)
	}
	return c.deleteTruncatedSlots(ctx, c.keeper.LimitTruncation(c.config.GetView()))
}

// Collect runs one cycle. isSweep also finds the objects that a fenced node or a late duplicate of a PUT
// created after they were collected.
func (c *Collector) Collect(ctx context.Context, isSweep bool) error {
	err := c.deleteObjects(ctx, c.garbageFiles)
	if c.garbageFiles = nil; err != nil {
		c.listedView = nil // The next listing finds the remaining files again.
	}
	return errors.Join(err, c.collectVersion(ctx, isSweep))
}

func (c *Collector) collectVersion(ctx context.Context, isSweep bool) error {
	view, err := c.updateHistory(ctx)
	if err != nil {
		return err
	} else if !isSweep && !c.isListingDue(view) {
		return c.deleteLogObjects(ctx, view, false)
	}
	defer c.reportHistory()
	// Files come first: marking reads the checkpoints and slots that later versions allow to be deleted.
	if err = c.findGarbageFiles(ctx, view); err != nil { // One failed read would otherwise keep every file for another cycle.
		if view, err = c.updateHistory(ctx); err != nil {
			return err
		}
		err = c.findGarbageFiles(ctx, view)
	}
	err = errors.Join(err, c.deleteExpiredHistory(ctx, view), c.deleteLogObjects(ctx, view, isSweep && err == nil), c.deleteCheckpoints(ctx, view),
		cluster.DeleteOldSnapshots(ctx, c.config.Store))
	if err == nil && isSweep {
		err = c.deleteExpiredProbes(ctx)
	}
	if err == nil {
		c.listedView, c.listedReleaseCount = view, c.keeper.ReleaseCount
	}
	return err
}

func isRemoved(view *cluster.View, node uint64) bool {
	return node < view.NextNodeId && view.GetNode(node) == nil
}

func newGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	return group, ctx
}

// getDeletionRate is deletionBudget.updateRate.
func (c *Collector) getDeletionRate(startedAt time.Time) float64 {
	if c.config.GetUsage == nil {
		return 0
	}
	return c.budget.updateRate(time.Now(), time.Since(startedAt), c.config.GetUsage())
}

// deleteObjects continues after a name that the store refuses to delete, and returns one such refusal.
func (c *Collector) deleteObjects(ctx context.Context, names []string) error {
	var rejection atomic.Pointer[error]
	err := c.writeWithinBudget(ctx, names, deleteBatchSize, func(ctx context.Context, batch []string) error {
		err := c.config.Store.Delete(ctx, batch)
		if errors.Is(err, objstore.ErrRejected) {
			rejection.Store(&err)
			return nil
		}
		return err
	})
	if err == nil && rejection.Load() != nil {
		return *rejection.Load()
	}
	return err
}

// writeWithinBudget passes names to write, up to maxBatchSize at a time.
func (c *Collector) writeWithinBudget(ctx context.Context, names []string, maxBatchSize int, write func(context.Context, []string) error) error {
	group, groupCtx := newGroup(ctx)
	for startedAt := time.Now(); len(names) > 0 && groupCtx.Err() == nil; {
		batch := names[:min(len(names), maxBatchSize)]
		if rate := c.getDeletionRate(startedAt); rate > 0 {
			batch = batch[:min(len(batch), 1+int(rate/throttledBatchesPerSecond))]
			ctxtime.Sleep(groupCtx, time.Duration(float64(len(batch))/rate*float64(time.Second)))
		}
		names = names[len(batch):]
		group.Go(func() error { return write(groupCtx, batch) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (c *Collector) deleteCheckpoints(ctx context.Context, view *cluster.View) error {
	var names []string
	var retained retainedTotals
	err := objstore.VisitObjects(ctx, c.config.Store, layout.Checkpoint, func(node, sequence uint64, object objstore.Object) {
		isReplaced := isRemoved(view, node) || sequence < view.GetNode(node).GetCheckpoint().GetSequence()
		if isReplaced && retained.addObject(c.keeper.GetPin(layout.Checkpoint, node, sequence), object) {
			names = append(names, object.Name)
		}
	})
	if err != nil {
		return err
	}
	c.retainedCheckpoints = retained
	return c.deleteObjects(ctx, names)
}

func (c *Collector) findGarbageFiles(ctx context.Context, view *cluster.View) error {
	candidates := map[lsm.FileID]objstore.Object{}
	err := objstore.VisitObjects(ctx, c.config.Store, layout.File, func(node, sequence uint64, object objstore.Object) {
		writer := view.GetNode(node)
		if isRemoved(view, node) || writer.GetState() == cluster.NodeState_RECOVERED || sequence < writer.GetCheckpoint().GetUploadWatermark() {
			candidates[lsm.FileID{Node: node, Sequence: sequence}] = object
		}
	})
	if err != nil || len(candidates) == 0 {
		return err
	}
	marks, err := recovery.MarkFiles(ctx, c.config.Store, view)
	if err != nil {
		return err
	}
	c.retainedFiles = retainedTotals{}
	for file, object := range candidates {
		if !marks.Files[file] && c.retainedFiles.addObject(c.keeper.GetPin(layout.File, file.Node, file.Sequence), object) {
			c.garbageFiles = append(c.garbageFiles, object.Name)
		}
	}
	return nil
}
