package branch

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/history"
	"spate/internal/kv/keys"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
	"spate/internal/sql/catalog"
)

const (
	// One checkpoint takes partitions until it has maxBatchLength, or their commits since the base have maxBatchBytes.
	maxBatchLength   = 256
	maxBatchBytes    = 16 << 20
	batchConcurrency = 8
	cacheBytes       = 512 << 20
)

// writeObjects stores all objects of a branch but its first cluster state, which it returns.
func writeObjects(ctx context.Context, parent objstore.Store, request Request) (*cluster.State, error) {
	files := lsm.NewStore(request.Store, layout.FirstBranchNode, cacheBytes)
	cut, floor, err := OpenCut(ctx, parent, files, request.Instant)
	if err == nil {
		err = editSystemRows(ctx, files, cut, cut, keys.CatalogIndex, floor, catalog.RemovePassword)
	}
	if err != nil {
		return nil, err
	}
	state, inherited, err := WriteCheckpoints(ctx, request.Store, files, layout.FirstBranchNode, cut, floor)
	if err != nil {
		return nil, err
	}
	if err := checkFilesExist(ctx, parent, inherited); err != nil {
		return nil, err
	}
	return state, history.WriteInheritedFiles(ctx, parent, request.ID, maps.Keys(inherited))
}

// WriteCheckpoints stores cut as the final checkpoints of nodes that never ran, from which the first controller grants the ranges as in
// a failover. Their IDs start at firstNode, which is that of files. It returns the first cluster state, and the files of lower IDs.
func WriteCheckpoints(
	ctx context.Context, store objstore.Store, files *lsm.Store, firstNode uint64, cut *history.Cut, floor hlc.Timestamp,
) (*cluster.State, map[lsm.FileID]bool, error) {
	state := &cluster.State{Version: 1, NextNodeId: firstNode, NextEpoch: 1, Counters: &cluster.Counters{}}
	var mu sync.Mutex
	inherited := map[lsm.FileID]bool{}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(batchConcurrency)
	for _, batch := range SplitIntoBatches(cut.Partitions) {
		node := addRecoveredNode(state, batch, floor)
		group.Go(func() error {
			checkpoint, err := newCheckpoint(groupCtx, files, batch, floor)
			if err != nil {
				return err
			}
			mu.Lock()
			for _, file := range checkpoint.ListFiles() {
				if file.Node < firstNode {
					inherited[file] = true
				}
			}
			mu.Unlock()
			return nodestate.WriteCheckpoint(groupCtx, store, node.Id, node.Checkpoint.Sequence, checkpoint)
		})
	}
	return state, inherited, group.Wait()
}

// SplitIntoBatches returns the partitions of each checkpoint.
func SplitIntoBatches(partitions []*history.Partition) (batches [][]*history.Partition) {
	first, byteCount := 0, 0
	for index, p := range partitions {
		if byteCount += p.GetCommitBytes() + int(p.MemoryBytes()); byteCount >= maxBatchBytes || index+1-first == maxBatchLength || index+1 == len(partitions) {
			batches, first, byteCount = append(batches, partitions[first:index+1]), index+1, 0
		}
	}
	return batches
}

func addRecoveredNode(state *cluster.State, partitions []*history.Partition, floor hlc.Timestamp) *cluster.Node {
	node := &cluster.Node{
		Id: state.NextNodeId, State: cluster.NodeState_RECOVERED, HasRing: true,
		Checkpoint: &cluster.CheckpointReference{Sequence: 1, Timestamp: floor, LastCommit: floor},
	}
	state.Nodes, state.NextNodeId = append(state.Nodes, node), node.Id+1
	for _, p := range partitions {
		p.Range.Id, p.Range.Epoch, p.Range.Owner = state.NextEpoch, state.NextEpoch, node.Id
		state.Ranges, state.NextEpoch = append(state.Ranges, p.Range), state.NextEpoch+1
	}
	return node
}

// newCheckpoint writes the commits since the base to files, and frees their memory.
func newCheckpoint(ctx context.Context, files *lsm.Store, partitions []*history.Partition, floor hlc.Timestamp) (*nodestate.Checkpoint, error) {
	var views []*lsm.View
	for _, p := range partitions {
		if err := p.ApplyCommits(); err != nil {
			return nil, err
		}
		views, p.Partition = append(views, p.Freeze()), nil
	}
	rewrite, err := files.Flush(ctx, views, lsm.Retention{Horizon: floor})
	if err != nil {
		return nil, err
	}
	checkpoint := &nodestate.Checkpoint{Timestamp: floor, Floor: floor}
	for index, descriptor := range rewrite.Descriptors {
		checkpoint.Partitions = append(checkpoint.Partitions, &nodestate.OwnedImage{Range: partitions[index].Range, Image: &lsm.Image{Layout: descriptor}})
	}
	return checkpoint, nil
}

func checkFilesExist(ctx context.Context, parent objstore.Store, files map[lsm.FileID]bool) error {
	missing := maps.Clone(files)
	err := objstore.VisitObjects(ctx, parent, layout.File, func(node, sequence uint64, _ objstore.Object) {
		delete(missing, lsm.FileID{Node: node, Sequence: sequence})
	})
	if err == nil && len(missing) > 0 {
		example := slices.Collect(maps.Keys(missing))[0]
		return fmt.Errorf("%w: storage has lost %d files of that instant, such as %s; choose another time", objstore.ErrNotFound, len(missing), layout.FileName(example.Node, example.Sequence))
	}
	return err
}
