package compute

import (
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
)

const (
	tailRetentionInterval = 3 * time.Second
	// tailGatherDelay lets the batches of one failover share a pass. A later batch would wait for the pass of the first.
	tailGatherDelay = 5 * time.Millisecond
)

// runTailRetention keeps the index of every table of the node in the cache, and loads narrow rows while it has room.
func (n *Node) runTailRetention() {
	if n.config.stagedFiles != nil {
		ctxtime.Sleep(n.ctx, stagedCacheLifetime)
	}
	for {
		select {
		case <-n.tailsNeeded:
			time.Sleep(tailGatherDelay)
		case <-time.After(tailRetentionInterval):
		case <-n.ctx.Done():
			return
		}
		// A file can be compacted and collected meanwhile. A read that needs a damaged one reports it.
		hasMore, err := n.Engine.Files.WarmCache(n.ctx, n.Engine.ListDescriptors())
		if hasMore {
			wakeup.Send(n.tailsNeeded)
		}
		if err != nil {
			n.logger.Debug("tails were not loaded", "error", err)
		}
	}
}
