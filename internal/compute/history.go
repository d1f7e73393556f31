package compute

import (
	"fmt"

	"spate/internal/cluster"
	"spate/internal/engine/wal"
)

// checkHistory fails if view shows that the log has advanced without this process. An idle node would observe that only at its next slot.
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
	cause := wal.ErrReverted
	if !node.IsLive() {
		cause = wal.ErrFenced // A node that was only paused has not seen the replies for its last slots either.
	}
	return fmt.Errorf("the log is at slot %d, but the cluster state has recorded slot %d: %w", durableSlot, recordedSlot, cause)
}
