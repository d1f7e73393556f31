// Package gc deletes the objects that nothing can refer to any more (I3, I7).
//
// Each decision rests on one durable version of the cluster state, and what is garbage in one version is
// garbage in every later one. So a collector may pause anywhere, and may outlive its controller's term.
package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/recovery"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

const (
	deleteBatchSize = 1000
	concurrency     = 8
	// Marking reads the checkpoint of every node. One read at a time for nodesPerMarker nodes spreads that load
	// over several seconds.
	nodesPerMarker = 16
	// sweepPeriod is the number of cycles between listings of all log segments, which are costly.
	sweepPeriod = 40
	// listedObjectsPerCycle makes the listing of spare names rarer as the tombstones of ended nodes accumulate.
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
	RecordCollected func(slots map[uint64]uint64)
	Interval        time.Duration
	Logger          *slog.Logger
}

// Collector holds what one cycle leaves for the next. Losing it costs only time.
type Collector struct {
	config Config
	budget deletionBudget
	// garbageFiles are deleted one cycle after they were found, so that a read that began before a
	// compaction can finish.
	garbageFiles []string
	// collectedVersion is the version of the last complete cycle.
	collectedVersion uint64
	// spareVersion is the version at the last listing of spare names, and spareListingDelay the cycles until the next.
	spareVersion      uint64
	spareListingDelay int
}

// New returns a collector.
func New(config Config) *Collector { return &Collector{config: config} }

// Run collects every Config.Interval until ctx ends.
func Run(ctx context.Context, config Config) {
	ctx, collector := priority.WithClass(ctx, priority.Background), New(config)
	// Counting from the clock lets short terms reach a sweep too.
	for cycle := time.Now().UnixNano()/int64(config.Interval) + 1; ; cycle++ {
		for start := time.Now(); time.Since(start) < config.Interval; {
			if !ctxtime.Sleep(ctx, config.Interval/deletionsPerCycle) {
				return
			}
			_ = collector.deleteTruncatedSlots(ctx, config.GetView()) // Collect repeats it and reports the error
		}
		if err := collector.Collect(ctx, cycle%sweepPeriod == 0); err != nil && ctx.Err() == nil {
			config.Logger.Warn("garbage collection is postponed", "error", err)
		}
	}
}

// Collect runs one cycle. isSweep also finds the objects that a fenced node or a late duplicate of a PUT
// created after they were collected.
func (c *Collector) Collect(ctx context.Context, isSweep bool) error {
	if err := c.deleteObjects(ctx, c.garbageFiles); err != nil {
		return err
	}
	c.garbageFiles = nil
	view := c.config.GetView()
	if view.Version == c.collectedVersion && !isSweep {
		return c.deleteSpareObjects(ctx, view)
	}
	// Files come first: marking reads the checkpoints and slots that later versions allow to be deleted.
	err := c.findGarbageFiles(ctx, view)
	if err != nil { // One failed read would otherwise keep every file for another cycle.
		view = c.config.GetView()
		err = c.findGarbageFiles(ctx, view)
	}
	err = errors.Join(err, c.deleteTruncatedSlots(ctx, view), c.deleteSpareObjects(ctx, view), c.sweepLogObjects(ctx, view, layout.Body),
		c.deleteCheckpoints(ctx, view),
		cluster.DeleteOldSnapshots(ctx, c.config.Store))
	if err == nil && isSweep {
		err = c.sweepLogObjects(ctx, view, layout.Segment)
	}
	if err == nil {
		c.collectedVersion = view.Version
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

func (c *Collector) deleteObjects(ctx context.Context, names []string) error {
	return c.writeWithinBudget(ctx, names, deleteBatchSize, c.config.Store.Delete)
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

// visitObjects calls visit for every object of kind, one call at a time.
func (c *Collector) visitObjects(ctx context.Context, kind layout.Kind, visit func(node, sequence uint64, object objstore.Object)) error {
	var mu sync.Mutex
	group, ctx := newGroup(ctx)
	for _, prefix := range kind.ListPrefixes() {
		group.Go(func() error {
			objects, err := c.config.Store.List(ctx, prefix)
			mu.Lock()
			defer mu.Unlock()
			for _, object := range objects {
				if node, sequence, ok := kind.ParseName(object.Name); ok {
					visit(node, sequence, object)
				}
			}
			return err
		})
	}
	return group.Wait()
}

func (c *Collector) deleteCheckpoints(ctx context.Context, view *cluster.View) error {
	var names []string
	err := c.visitObjects(ctx, layout.Checkpoint, func(node, sequence uint64, _ objstore.Object) {
		if isRemoved(view, node) || sequence < view.GetNode(node).GetCheckpoint().GetSequence() {
			names = append(names, layout.Checkpoint.Name(node, sequence))
		}
	})
	if err != nil {
		return err
	}
	return c.deleteObjects(ctx, names)
}

func (c *Collector) findGarbageFiles(ctx context.Context, view *cluster.View) error {
	unmarked := map[lsm.FileID]bool{}
	err := c.visitObjects(ctx, layout.File, func(node, sequence uint64, _ objstore.Object) {
		writer := view.GetNode(node)
		if isRemoved(view, node) || writer.GetState() == cluster.NodeState_RECOVERED || sequence < writer.GetCheckpoint().GetUploadWatermark() {
			unmarked[lsm.FileID{Node: node, Sequence: sequence}] = true
		}
	})
	if err != nil || len(unmarked) == 0 {
		return err
	}
	var mu sync.Mutex
	group, ctx := newGroup(ctx)
	heldRanges := recovery.ListHeldRanges(view)
	group.SetLimit(1 + len(view.Nodes)/nodesPerMarker)
	for _, node := range view.Nodes {
		group.Go(func() error {
			files, err := recovery.ListFiles(ctx, c.config.Store, node, heldRanges[node.Id])
			if err != nil {
				return fmt.Errorf("list the files of node %d: %w", node.Id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			for _, file := range files {
				delete(unmarked, file)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for file := range unmarked {
		c.garbageFiles = append(c.garbageFiles, layout.FileName(file.Node, file.Sequence))
	}
	return nil
}
