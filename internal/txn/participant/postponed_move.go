package participant

import (
	"errors"
	"maps"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
)

// A move aborts the transactions that have read the range or keep a lock in it. The client of an interactive one sees that, so a
// move that is not urgent leaves the range open until none uses it. See journal/decisions/open-transactions-in-moves.md.

const (
	maxPostponement = 2 * time.Second
	// Beyond maxAwaitedReadCount reads of a transaction on a node, a poll examines only their partitions.
	maxAwaitedReadCount = 256
)

var errProtectedTransaction = errors.New("a transaction that an earlier move aborted is using the range")

// isProtectedFromMoves reports whether p is within its kv.Options.MoveProtection.
func (p *participant) isProtectedFromMoves() bool {
	return p.moveProtection > 0 && time.Duration(p.engine.Clock.Now()-p.id.Start) < p.moveProtection
}

func (p *participant) isInteractiveWriter() bool {
	return !p.isOneRequest && !p.isRerunnable && (!p.hasFixedSnapshot || p.mayBlockOthers())
}

// isAwaitedByMoves reports whether p postpones the moves of what it has read or locked.
func (p *participant) isAwaitedByMoves() bool {
	return p.isInteractiveWriter() && p.readLease == nil && p.spill == nil || p.isProtectedFromMoves()
}

// listAwaitedSpans yields spans that cover the reads of p.
func (p *participant) listAwaitedSpans(yield func(keys.Span) bool) {
	for index := range min(len(p.reads), maxAwaitedReadCount) {
		if !yield(p.reads[index].Span) {
			return
		}
	}
	maps.Values(p.readIndex.partitionSpans)(yield)
}

// recordReadPartition must precede the tracking of a read of owned.
func (p *participant) recordReadPartition(owned *nodestate.Owned, index keys.IndexID) {
	if len(p.reads) < maxAwaitedReadCount {
		return
	}
	if p.readIndex.partitionSpans == nil {
		p.readIndex.partitionSpans = map[*cluster.Range]keys.Span{}
	}
	if _, isRecorded := p.readIndex.partitionSpans[owned.Range]; !isRecorded {
		p.readIndex.partitionSpans[owned.Range] = keys.Span{Start: keys.Join(index, owned.Range.Start), End: keys.Join(index, owned.Range.End)}
	}
}

func isPostponed(c *closingRoutes) bool { return c.isPostponed }

// endPostponements closes the postponed routes that need not wait any longer, or declines their release if it would abort a
// protected transaction. It requires the exclusive level.
func (e *Engine) endPostponements() {
	if !slices.ContainsFunc(e.closing, isPostponed) {
		return
	}
	e.scanHolders()
	e.closing = slices.DeleteFunc(slices.Clone(e.closing), func(c *closingRoutes) (isDeclined bool) {
		if !c.isPostponed {
			return false
		}
		d := c.drain
		// While such routes are closed for a prepared holder, the next interactive transaction would read them.
		d.isUsedInteractively = d.isUsedInteractively || slices.ContainsFunc(d.holders, (*participant).isAwaitedByMoves)
		if !d.isUrgent() && d.isUsedInteractively && len(d.holders) > 0 {
			if time.Since(d.startedAt) < maxPostponement {
				return false
			} else if slices.ContainsFunc(d.holders, (*participant).isProtectedFromMoves) {
				d.results <- ReshapeResult{Intent: d.intent, Err: errProtectedTransaction}
				return true
			}
		}
		c.isPostponed = false
		d.startedAt = time.Now()
		return false
	})
}
