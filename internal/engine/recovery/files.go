package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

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
		holder, _ := GetHolder(current)
		ranges[holder] = append(ranges[holder], current)
	}
	return ranges
}

// GetHolder returns the node that has the contents of a range, and the epoch under which it has them.
func GetHolder(held *cluster.Range) (node, epoch uint64) {
	return cmp.Or(held.Source, held.Owner), getHeldEpoch(held)
}

func getHeldEpoch(held *cluster.Range) uint64 {
	if held.Source != 0 {
		return held.SourceEpoch
	}
	return held.Epoch
}

// Marks holds the files that one version of the cluster state protects from collection (I7).
type Marks struct {
	Files map[lsm.FileID]bool
	// Timestamp is the highest of the checkpoints and ACQUIRE records that were read.
	Timestamp hlc.Timestamp
}

// MarkFiles is ListFiles for every node of view.
func MarkFiles(ctx context.Context, store objstore.Store, view *cluster.View) (*Marks, error) {
	// One read at a time for nodesPerMarker nodes spreads the load over several seconds.
	const nodesPerMarker = 16
	var mu sync.Mutex
	marks, heldRanges := &Marks{Files: map[lsm.FileID]bool{}}, ListHeldRanges(view)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + len(view.Nodes)/nodesPerMarker)
	for _, node := range view.Nodes {
		group.Go(func() error {
			timestamp := node.Checkpoint.GetTimestamp()
			files, err := listFiles(ctx, store, node, heldRanges[node.Id], func(stamp hlc.Timestamp) { timestamp = max(timestamp, stamp) })
			if err != nil {
				return fmt.Errorf("list the files of node %d: %w", node.Id, err)
			}
			mu.Lock()
			defer mu.Unlock()
			marks.Timestamp = max(marks.Timestamp, timestamp)
			for _, file := range files {
				marks.Files[file] = true
			}
			return nil
		})
	}
	return marks, group.Wait()
}

// ListFiles returns, with repeats, the files that node protects from collection (I7). node and heldRanges must come
// from one version of the cluster state.
//
// It reads the log only if the recorded checkpoint lacks one of heldRanges. Otherwise a file that only the log refers to
// is at or above the node's upload watermark, or belongs to a range that another node holds.
func ListFiles(ctx context.Context, store objstore.Store, node *cluster.Node, heldRanges []*cluster.Range) ([]lsm.FileID, error) {
	return listFiles(ctx, store, node, heldRanges, func(hlc.Timestamp) {})
}

func listFiles(ctx context.Context, store objstore.Store, node *cluster.Node, heldRanges []*cluster.Range, observeAcquire func(hlc.Timestamp)) ([]lsm.FileID, error) {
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
	_, readErr := readRecords(ctx, store, node.Id, first, end, options, func(stamp hlc.Timestamp, record *nodestate.Record) error {
		for _, handoff := range record.Handoffs {
			observeAcquire(stamp)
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
