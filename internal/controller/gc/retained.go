package gc

import (
	"context"
	"time"

	"spate/internal/cluster"
	"spate/internal/history"
	"spate/internal/objstore"
)

const (
	// A listing also returns every retained object. Beyond freeListedCount of them, it waits until one object has changed for
	// every listedPerChange, so its cost follows the changes and not the length of the history.
	freeListedCount = 1000
	listedPerChange = 16
	// A history below minShortenedBytes is not the reason why space is low.
	minShortenedBytes = 64 << 20
)

// HistoryStatus describes what storage holds only for the history and for branches.
type HistoryStatus struct {
	// Start is the zero time if there is no history.
	Start                  time.Time
	ByteCount, ObjectCount int64
	BranchCount            int
	BranchByteCount        int64
}

// retainedTotals counts the objects of one listing that only a pin keeps.
type retainedTotals [history.PinnedByBranch + 1]struct{ byteCount, objectCount int64 }

// addObject reports whether the object is garbage.
func (t *retainedTotals) addObject(pin history.Pin, object objstore.Object) bool {
	t[pin].byteCount += object.Size
	t[pin].objectCount++
	return pin == history.Unpinned
}

func (c *Collector) getHistoryStatus() HistoryStatus {
	status := HistoryStatus{Start: c.keeper.GetStart(), BranchCount: c.keeper.GetBranchCount(), BranchByteCount: c.retainedFiles[history.PinnedByBranch].byteCount}
	status.ByteCount, status.ObjectCount = c.keeper.GetSize()
	for _, totals := range []retainedTotals{c.retainedFiles, c.retainedCheckpoints} {
		status.ByteCount += totals[history.PinnedByHistory].byteCount
		status.ObjectCount += totals[history.PinnedByHistory].objectCount
	}
	return status
}

func (c *Collector) isSpaceLow() bool {
	return c.config.IsSpaceLow != nil && c.config.IsSpaceLow() && c.getHistoryStatus().ByteCount >= minShortenedBytes
}

// countWrittenObjects returns about how many files and checkpoints were written between two versions.
func countWrittenObjects(earlier, later *cluster.View) (count uint64) {
	for _, node := range later.Nodes {
		before, after := earlier.GetNode(node.Id).GetCheckpoint(), node.Checkpoint
		if node.State != cluster.NodeState_RECOVERED && after.GetSequence() > before.GetSequence() {
			count += after.Sequence - before.GetSequence() + after.UploadWatermark - before.GetUploadWatermark()
		}
	}
	return count
}

func (c *Collector) isListingDue(view *cluster.View) bool {
	if c.listedView == nil {
		return true
	}
	releaseCount := c.keeper.ReleaseCount - c.listedReleaseCount
	if view.Version == c.listedView.Version && releaseCount == 0 {
		return false
	}
	changeCount := int64(countWrittenObjects(c.listedView, view) + releaseCount)
	return c.keeper.GetStart().IsZero() || c.isSpaceLow() ||
		c.getHistoryStatus().ObjectCount <= freeListedCount+changeCount*listedPerChange
}

func (c *Collector) deleteExpiredHistory(ctx context.Context, view *cluster.View) error {
	if c.keeper.IsSuspended && !c.keeper.GetStart().IsZero() {
		return nil
	}
	names, err := c.keeper.ListGarbage(ctx, view)
	if err != nil {
		return err
	}
	return c.deleteObjects(ctx, names)
}
