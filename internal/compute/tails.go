package compute

import (
	"time"

	"spate/internal/ctxtime"
)

const (
	tailRetentionInterval = 3 * time.Second
	minTailRetentionGap   = 500 * time.Millisecond
)

// runTailRetention keeps the index and filter of every table of the node in the cache.
func (n *Node) runTailRetention() {
	for ctxtime.Sleep(n.ctx, minTailRetentionGap) {
		select {
		case <-n.tailsNeeded:
		case <-time.After(tailRetentionInterval):
		case <-n.ctx.Done():
		}
		// A file can be compacted and collected meanwhile. A read that needs a damaged one reports it.
		if err := n.Engine.Files.RetainTails(n.ctx, n.Engine.ListDescriptors()); err != nil {
			n.logger.Debug("tails were not loaded", "error", err)
		}
	}
}
