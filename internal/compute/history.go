package compute

import (
	"context"
	"errors"
	"fmt"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
)

// ErrReverted reports that the cluster state knows log slots of this node that the process has not written.
var ErrReverted = errors.New("the machine was reverted to a memory snapshot")

// checkStoredHistory is checkHistory for the version that is in storage now.
func (n *Node) checkStoredHistory(ctx context.Context) error {
	view, err := n.cluster.Refresh(ctx)
	if err != nil {
		return fmt.Errorf("read the cluster state: %w", err)
	}
	return n.checkHistory(view)
}

// checkHistory fails if the node's next slot may have been written and collected, so that no object would reject it.
func (n *Node) checkHistory(view *cluster.View) error {
	node, durableSlot := view.GetNode(n.ID), n.GetDurableSlot()
	if node == nil && view.IsFenced(n.ID) {
		return fmt.Errorf("node %d has been removed from the cluster: %w", n.ID, wal.ErrFenced)
	}
	recordedSlot := node.GetTruncatedSlot()
	if node.IsLive() {
		recordedSlot = node.Checkpoint.GetReplaySlot()
	}
	if recordedSlot <= durableSlot {
		return nil
	}
	cause := ErrReverted
	if !node.IsLive() {
		cause = wal.ErrFenced // A node that was only paused has not seen the replies for its last slots either.
	}
	return fmt.Errorf("the log is at slot %d, but the cluster state has recorded slot %d: %w", durableSlot, recordedSlot, cause)
}
