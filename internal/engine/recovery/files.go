package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/objstore"
)

// ListHeldEpochs returns, by node ID, the epochs of the ranges whose contents view expects each node to hold.
func ListHeldEpochs(view *cluster.View) map[uint64][]uint64 {
	epochs := map[uint64][]uint64{}
	for _, current := range view.Ranges {
		if current.Source != 0 {
			epochs[current.Source] = append(epochs[current.Source], current.SourceEpoch)
		} else {
			epochs[current.Owner] = append(epochs[current.Owner], current.Epoch)
		}
	}
	return epochs
}

// ListFiles returns, with repeats, the files that node protects from collection (I7). node and heldEpochs must come
// from one version of the cluster state.
//
// It reads the log only if the recorded checkpoint lacks one of heldEpochs. Otherwise a file that only the log refers to
// is at or above the node's upload watermark, or belongs to a range that another node holds.
func ListFiles(ctx context.Context, store objstore.Store, node *cluster.Node, heldEpochs []uint64) ([]lsm.FileID, error) {
	checkpoint, err := readRecordedCheckpoint(ctx, store, node.Id, node.Checkpoint)
	if err != nil {
		return nil, err
	}
	isListed := map[uint64]bool{}
	for _, owned := range checkpoint.Partitions {
		isListed[owned.Range.Epoch] = true
	}
	for _, release := range checkpoint.Releases {
		isListed[release.Handoff.GetRange().GetEpoch()] = true
	}
	files, lacksRange := checkpoint.ListFiles(), slices.ContainsFunc(heldEpochs, func(epoch uint64) bool { return !isListed[epoch] })
	if node.State == cluster.NodeState_RECOVERED || !lacksRange {
		return files, nil
	}
	first, end := node.Checkpoint.GetReplaySlot(), uint64(wal.UnknownEnd)
	if node.State == cluster.NodeState_SEALED {
		end = node.EndSlot
	}
	_, readErr := readRecords(ctx, store, node.Id, first, end, func(_ hlc.Timestamp, record *nodestate.Record) error {
		referenced, err := record.ListFiles()
		files = append(files, referenced...)
		return err
	})
	if readErr != nil && !errors.Is(readErr, wal.ErrLostSlot) {
		return nil, readErr
	}
	// An absent slot is the end of the log, or lost, only if no collector can have deleted it.
	view, err := cluster.NewClient(store, nil).Refresh(ctx)
	if err != nil {
		return nil, err
	}
	if current := view.GetNode(node.Id); current == nil || current.TruncatedSlot > first {
		return nil, fmt.Errorf("log of node %d was truncated past slot %d while it was read", node.Id, first)
	}
	return files, readErr
}
