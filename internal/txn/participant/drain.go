package participant

import (
	"errors"
	"slices"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

const (
	// releaseGrace is how long open transactions may keep their locks in routes that are leaving.
	releaseGrace = 150 * time.Millisecond
	// rerunGrace applies to a transaction of at most maxRerunBytes whose abort the client does not see. It may be
	// waiting for storage or for another drain, while every other writer of the routes waits for it.
	rerunGrace, maxRerunBytes = 10 * time.Millisecond, 32 << 10
	drainPollInterval         = time.Millisecond
	// pollDelayPerTransaction is about five times what a poll spends on one transaction, which bounds the
	// share of time for which polls hold the engine's mutex. See journal/decisions/drain-polling.md.
	pollDelayPerTransaction = 2 * time.Microsecond
)

// drain is a wait until no transaction holds a lock in some closingRoutes. One goroutine polls all of an engine's drains.
type drain struct {
	startedAt time.Time
	// holders were found by the last scan. Unless the routes are postponed, no other transaction may become one.
	holders []*participant
	intent  *cluster.Intent
	results chan<- ReshapeResult
	// isUrgent and isUsedInteractively decide when closingRoutes.isPostponed ends.
	isUrgent            func() bool
	isUsedInteractively bool
}

func isDraining(c *closingRoutes) bool { return c.drain != nil }

func (e *Engine) getPollDelay() time.Duration {
	return max(drainPollInterval, time.Duration(e.countActive())*pollDelayPerTransaction)
}

// runDrains polls until no drain is left or the engine stops.
func (e *Engine) runDrains(delay time.Duration) {
	for hasDrains := true; hasDrains && ctxtime.Sleep(e.Context, delay); {
		e.mu.Lock()
		e.pollDrains()
		hasDrains = slices.ContainsFunc(e.closing, isDraining)
		delay = e.getPollDelay()
		e.mu.Unlock()
	}
}

// pollDrains applies, together, the intents of all drains that have no holder left. It requires the exclusive level.
func (e *Engine) pollDrains() {
	e.mu.assertExclusive()
	closingCount, needsScan := len(e.closing), false
	e.endPostponements()
	e.closing = slices.DeleteFunc(slices.Clone(e.closing), func(c *closingRoutes) bool {
		if c.drain == nil || c.isPostponed {
			return false
		}
		if err := e.pruneHolders(c); err != nil {
			c.drain.results <- ReshapeResult{Intent: c.drain.intent, Err: err}
			return true
		}
		if time.Since(c.drain.startedAt) >= wire.UnavailableTimeout-announcementTimeout {
			c.endOverdueWaiters()
		}
		needsScan = needsScan || len(c.drain.holders) == 0
		return false
	})
	if needsScan {
		e.scanHolders()
		var drained []*drain
		e.closing = slices.DeleteFunc(e.closing, func(c *closingRoutes) bool {
			isDrained := c.drain != nil && !c.isPostponed && len(c.drain.holders) == 0
			if isDrained {
				drained = append(drained, c.drain)
			}
			return isDrained
		})
		e.applyIntents(drained)
	}
	if len(e.closing) < closingCount {
		e.wakeStalled()
	}
}

// pruneHolders drops the holders of c that have left, ends open ones after releaseGrace, and returns an
// error if the release must decline. It waits for prepared ones without a timeout: reopened routes would get new holders.
func (e *Engine) pruneHolders(c *closingRoutes) error {
	d := c.drain
	elapsed := time.Since(d.startedAt)
	d.holders = slices.DeleteFunc(d.holders, func(p *participant) bool { return p.hasEnded() || p.isOpen() && !c.isLockedBy(p) })
	if slices.ContainsFunc(d.holders, func(p *participant) bool { return p.isOpen() && p.spill != nil }) {
		return errors.New("a large transaction is writing to the range")
	}
	// No holder is aborted for a release that may still decline.
	mayDecline := slices.ContainsFunc(d.holders, func(p *participant) bool { return p.isOpen() && slices.ContainsFunc(p.pinnedKeys, c.containsKey) })
	if mayDecline && elapsed >= releaseGrace {
		return errors.New("a transaction holds an advisory lock in the range")
	}
	isBlocked := false
	for _, p := range d.holders {
		switch {
		case p.isOpen() && !mayDecline && elapsed >= p.getReleaseGrace():
			e.Statistics.MoveAborts.Add(1)
			p.end(wire.ErrMoved)
		default:
			isBlocked = true
			if p.readLease != nil {
				p.readLease.revoke()
			}
		}
	}
	if !isBlocked {
		d.holders = nil
	}
	return nil
}

func (p *participant) getReleaseGrace() time.Duration {
	isPreparing := p.rank != 0 // its coordinator is prepared, so an abort would cascade
	if p.isRerunnable && !isPreparing && p.memoryBytes <= maxRerunBytes {
		return rerunGrace
	}
	return releaseGrace
}

// scanHolders finds the holders of every drain in one pass over the transactions.
func (e *Engine) scanHolders() {
	for _, c := range e.closing {
		if c.drain != nil {
			c.drain.holders = c.drain.holders[:0]
		}
	}
	for _, p := range e.listActive() {
		addHolder := func(c *closingRoutes) {
			if d := c.drain; d != nil && (len(d.holders) == 0 || d.holders[len(d.holders)-1] != p) {
				d.holders = append(d.holders, p)
			}
		}
		addSpanHolder := func(span keys.Span) {
			for c := range e.listClosing(span) {
				addHolder(c)
			}
		}
		for _, lock := range p.owner.ListLocks() {
			if c := e.findClosing(lock.GetKey()); c != nil {
				addHolder(c)
			}
		}
		for span := range p.owner.ListRangeSpans {
			addSpanHolder(span)
		}
		if p.isAwaitedByMoves() {
			for span := range p.listAwaitedSpans {
				for c := range e.listClosing(span) {
					if c.isPostponed {
						addHolder(c)
					}
				}
			}
		}
		if p.spill != nil {
			for _, span := range p.listPinnedSpans() {
				addSpanHolder(span)
			}
		}
	}
}
