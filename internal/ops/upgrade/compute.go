package upgrade

import (
	"context"
	"sync/atomic"

	"spate/internal/cluster"
	"spate/internal/compute"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
)

// StageCompute returns once a node may start with config. Until then it caches the files of one old node: the staged nodes, in the order
// of their start, succeed the old ones in the order of their IDs.
func (m *Member) StageCompute(ctx context.Context, config *compute.Config) error {
	if !m.IsStaged(m.GetUpgrade()) {
		return nil
	}
	m.logger.Info("the node is staged, and loads its cache")
	files, token := config.Stage()
	warmer, nodes := &cacheWarmer{Member: m, files: files, client: cluster.NewClient(m.store, nil)}, newReportSet(m.store, m.generation, stagedCompute)
	warmer.rank.Store(-1)
	defer startSteps(ctx, warmer.warmCache)()
	_, err := m.runUntil(ctx, m.isCurrent, func(ctx context.Context) {
		nodes.writeReport(ctx, report{Predecessor: warmer.cachedNode.Load(), Token: token})
		warmer.rank.Store(int64(nodes.getRank(ctx)))
	})
	return err
}

// cacheWarmer keeps the files of one node's latest checkpoint in the cache.
type cacheWarmer struct {
	*Member
	files  *lsm.Store
	client *cluster.Client
	rank   atomic.Int64
	// cachedNode and cachedSequence identify the last checkpoint that was loaded as far as it fits.
	cachedNode     atomic.Uint64
	cachedSequence uint64
}

func (w *cacheWarmer) warmCache(ctx context.Context) {
	view, err := w.client.Refresh(ctx)
	if err == nil {
		if owners, rank := listOwners(view), int(w.rank.Load()); rank >= 0 && rank < len(owners) {
			err = w.loadCheckpoint(ctx, owners[rank])
		}
	}
	if err != nil && ctx.Err() == nil && w.GetUpgrade().Phase == cluster.Staged {
		w.logger.Warn("the cache is not loaded yet", "error", err) // A compaction can have replaced a file.
	}
}

func (w *cacheWarmer) loadCheckpoint(ctx context.Context, node *cluster.Node) (err error) {
	sequence := node.Checkpoint.GetSequence()
	if node.Id == w.cachedNode.Load() && sequence == w.cachedSequence {
		return nil
	}
	var descriptors []*lsm.Descriptor
	if sequence != 0 {
		checkpoint, err := nodestate.ReadCheckpoint(ctx, w.store, node.Id, sequence)
		if err != nil {
			return err
		}
		for _, owned := range checkpoint.Partitions {
			descriptors = append(descriptors, owned.Image.Layout)
		}
	}
	for hasMore := true; hasMore; {
		if hasMore, err = w.files.WarmCache(ctx, descriptors); err != nil {
			return err
		}
	}
	w.cachedSequence = sequence
	w.cachedNode.Store(node.Id)
	return nil
}
