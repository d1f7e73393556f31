package recovery

import (
	"cmp"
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

// ListHeldRanges returns, by node ID, the ranges whose contents view expects each node to hold.
func ListHeldRanges(view *cluster.View) map[uint64][]*cluster.Range {
	ranges := map[uint64][]*cluster.Range{}
	for _, current := range view.Ranges {
		holder := cmp.Or(current.Source, current.Owner)
		ranges[holder] = append(ranges[holder], current)
	}
	return ranges
}

func getHeldEpoch(held *cluster.Range) uint64 {
	if held.Source != 0 {
		return held.SourceEpoch
	}
	return held.Epoch
}

// ListFiles returns, with repeats, the files that node protects from collection (I7). node and heldRanges must come
// from one version of the cluster state.
//
// It reads the log only if the recorded checkpoint lacks one of heldRanges. Otherwise a file that only the log refers to
// is at or above the node's upload watermark, or belongs to a range that another node holds.
func ListFiles(ctx context.Context, store objstore.Store, node *cluster.Node, heldRanges []*cluster.Range) ([]lsm.FileID, error) {
	checkpoint, err := readRecordedCheckpoint(ctx, store, node.Id, node.Checkpoint)
	if err != nil {
		return nil, err
	}
	found := map[uint64]*cluster.Range{} // by epoch
	for _, owned := range checkpoint.Partitions {
		found[owned.Range.Epoch] = owned.Range
	}
	for _, release := range checkpoint.Releases {
		found[release.Handoff.GetRange().GetEpoch()] = release.Handoff.GetRange()
	}
	files, lacksRange := checkpoint.ListFiles(), slices.ContainsFunc(heldRanges, func(held *cluster.Range) bool { return found[getHeldEpoch(held)] == nil })
	if node.State == cluster.NodeState_RECOVERED || !lacksRange {
		return files, nil
	}
	first, end := node.Checkpoint.GetReplaySlot(), uint64(wal.UnknownEnd)
	if node.State == cluster.NodeState_SEALED {
		end = node.EndSlot
	}
	options := wal.ReadOptions{IsLegacy: !node.HasRing, ReducePayload: removeWrites}
	_, readErr := readRecords(ctx, store, node.Id, first, end, options, func(_ hlc.Timestamp, record *nodestate.Record) error {
		for _, handoff := range record.Handoffs {
			found[handoff.GetRange().GetEpoch()] = handoff.GetRange()
		}
		for _, output := range record.Intent.GetOutputs() {
			found[output.Epoch] = output
		}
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
	return files, cmp.Or(readErr, checkRangesFound(node.Id, heldRanges, found))
}

// checkRangesFound returns an error if found has neither a held range nor one that has replaced it. No later slot shows the
// loss of a log's last slots, and the range's files would be unmarked.
func checkRangesFound(node uint64, heldRanges []*cluster.Range, found map[uint64]*cluster.Range) error {
	for _, held := range heldRanges {
		epoch := getHeldEpoch(held)
		if held.IsInitial || found[epoch] != nil {
			continue
		}
		isReplaced := false
		for laterEpoch, later := range found {
			isReplaced = isReplaced || laterEpoch > epoch && later.Span().Overlaps(held.Span())
		}
		if !isReplaced {
			return fmt.Errorf("neither the checkpoint nor the log of node %d has range %d at epoch %d", node, held.Id, epoch)
		}
	}
	return nil
}
