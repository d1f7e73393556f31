package replica

import (
	"errors"
	"time"

	"spate/internal/base/ctxtime"
)

const (
	scrubInterval        = 6 * time.Hour
	scrubBytesPerSecond  = 16 << 20
	scrubPausesPerSecond = 10
	// minScrubCost charges each small read as this many bytes.
	minScrubCost = 8 << 10
)

// runScrubber reads every body, so that damage is repaired while the other copies are still good. Readiness waits for
// the first pass, so only the later ones have a limited rate.
func (n *Node) runScrubber() {
	for _, s := range n.localShards {
		// A body on this disk may belong to an entry that is not applied yet.
		for isCurrent := false; !isCurrent; {
			if !ctxtime.Sleep(n.ctx, tickInterval) {
				return
			}
			n.runUnderLock(func() { isCurrent = s.reports == nil && !s.isLagging() })
		}
		s.scrubBodies(func(int64) {})
		n.runUnderLock(func() { s.isScrubbed = true })
	}
	cost := int64(0)
	for ctxtime.Sleep(n.ctx, scrubInterval) {
		for _, s := range n.localShards {
			s.scrubBodies(func(length int64) {
				if cost += max(length, minScrubCost); cost >= scrubBytesPerSecond/scrubPausesPerSecond {
					cost = 0
					ctxtime.Sleep(n.ctx, time.Second/scrubPausesPerSecond)
				}
			})
		}
	}
}

// scrubBodies returns when each body is verified, missing or deleted, or the node has stopped.
func (s *shard) scrubBodies(beforeRead func(length int64)) {
	n := s.node
	for object := range s.getObjects() {
		for attempt := 1; n.ctx.Err() == nil; attempt++ {
			err := forEachChunk(object, func(encodedOffset, encodedLength int64) error {
				beforeRead(encodedLength)
				_, err := s.readLocalBlocks(object, encodedOffset, encodedLength)
				return errors.Join(err, n.ctx.Err())
			})
			if err == nil || errors.Is(err, ErrBodyUnavailable) {
				break
			}
			// The first attempt has marked a damaged body as missing, or has met one that was moved.
			if attempt > 1 {
				n.logger.Warn("cannot verify a stored body", "object", object.Name, "error", err)
				ctxtime.Sleep(n.ctx, repairRetryDelay)
			}
		}
	}
}
