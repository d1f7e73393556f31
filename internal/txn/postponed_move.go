package txn

import (
	"slices"
	"time"
)

// A move aborts the transactions that have read the range or keep a lock in it. The client of an interactive one sees that, so a
// move that is not urgent leaves the range open until none uses it. See journal/open-transactions-in-moves.md.

const (
	maxPostponement = 2 * time.Second
	// A transaction with more than maxAwaitedReadCount reads on a node would make each poll too costly.
	maxAwaitedReadCount = 256
)

func (p *participant) isInteractiveWriter() bool {
	return !p.isOneRequest && !p.isRerunnable && !p.hasFixedSnapshot
}

// isAwaitedByMoves reports whether p postpones the moves of what it has read or locked.
func (p *participant) isAwaitedByMoves() bool {
	return p.isInteractiveWriter() && p.readLease == nil && p.spill == nil && len(p.pinnedKeys) == 0 && len(p.reads) <= maxAwaitedReadCount
}

func isPostponed(c *closingRoutes) bool { return c.isPostponed }

// endPostponements closes the postponed routes that need not wait any longer. It requires the exclusive level.
func (e *Engine) endPostponements() {
	if !slices.ContainsFunc(e.closing, isPostponed) {
		return
	}
	e.scanHolders()
	for _, c := range e.closing {
		if !c.isPostponed {
			continue
		}
		d := c.drain
		// While such routes are closed for a prepared holder, the next interactive transaction would read them.
		d.isUsedInteractively = d.isUsedInteractively || slices.ContainsFunc(d.holders, (*participant).isAwaitedByMoves)
		if !d.isUsedInteractively || len(d.holders) == 0 || time.Since(d.startedAt) >= maxPostponement || d.isUrgent() {
			c.isPostponed = false
			d.startedAt = time.Now()
		}
	}
}
