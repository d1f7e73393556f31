package txn

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"spate/internal/keys"
)

const (
	// releaseGrace is how long open transactions may keep their locks in routes that are leaving.
	releaseGrace = 150 * time.Millisecond
	// rerunGrace applies to a transaction of at most maxRerunBytes whose abort the client does not see. It may be
	// waiting for storage or for another drain, while every other writer of the routes waits for it.
	rerunGrace, maxRerunBytes = 10 * time.Millisecond, 32 << 10
	// releaseTimeout is how long a release waits for prepared transactions before it declines.
	releaseTimeout    = time.Second
	drainPollInterval = time.Millisecond
	// pollDelayPerTransaction is about five times what a poll spends on one transaction, which bounds the
	// share of time for which polls hold the engine's mutex. See journal/drain-polling.md.
	pollDelayPerTransaction = 2 * time.Microsecond
)

// drain is a wait until no transaction holds a lock in some closingRoutes. One goroutine polls all of an engine's drains.
type drain struct {
	ctx       context.Context
	startedAt time.Time
	// holders were found by the last scan. No other transaction may become one.
	holders []*participant
	finish  func(error)
}

func isDraining(c *closingRoutes) bool { return c.drain != nil }

// startDrain calls finish once, with e.mu held: with nil while nobody holds a lock in closing, or with the
// reason for giving up. It requires e.mu.
func (e *Engine) startDrain(ctx context.Context, closing *closingRoutes, finish func(error)) {
	if len(closing.spans) == 0 {
		finish(nil)
		return
	}
	if !slices.ContainsFunc(e.closing, isDraining) {
		go e.runDrains(e.getPollDelay())
	}
	closing.drain = &drain{ctx: ctx, startedAt: time.Now(), finish: finish}
}

func (e *Engine) getPollDelay() time.Duration {
	return time.Duration(len(e.active)) * pollDelayPerTransaction
}

// runDrains polls until no drain is left.
func (e *Engine) runDrains(delay time.Duration) {
	for hasDrains := true; hasDrains; {
		time.Sleep(delay)
		e.mu.Lock()
		e.pollDrains()
		hasDrains, delay = slices.ContainsFunc(e.closing, isDraining), max(drainPollInterval, e.getPollDelay())
		e.mu.Unlock()
	}
}

func (e *Engine) pollDrains() {
	var candidates []*closingRoutes
	for _, c := range slices.Clone(e.closing) {
		if c.drain == nil {
			continue
		}
		if err := e.pruneHolders(c); err != nil {
			c.finishDrain(err)
		} else if len(c.drain.holders) == 0 {
			candidates = append(candidates, c)
		}
	}
	if len(candidates) > 0 {
		e.scanHolders()
	}
	for _, c := range candidates {
		if len(c.drain.holders) == 0 {
			c.finishDrain(nil)
		}
	}
}

func (c *closingRoutes) finishDrain(err error) {
	finish := c.drain.finish
	c.drain = nil
	finish(err)
}

// pruneHolders drops the holders of c that have left, ends open ones after releaseGrace, and returns an
// error if the release must decline.
func (e *Engine) pruneHolders(c *closingRoutes) error {
	d := c.drain
	elapsed := time.Since(d.startedAt)
	d.holders = slices.DeleteFunc(d.holders, func(p *participant) bool { return p.hasEnded || p.proposal == 0 && !c.isLockedBy(p) })
	isBlocked := false
	for _, p := range d.holders {
		switch {
		case p.proposal == 0 && p.spill != nil:
			return errors.New("a large transaction is writing to the range")
		case p.proposal == 0 && slices.ContainsFunc(p.pinnedKeys, c.containsKey):
			if elapsed >= releaseGrace {
				return errors.New("a transaction holds an advisory lock in the range")
			}
			isBlocked = true
		case p.proposal == 0 && elapsed >= p.getReleaseGrace():
			e.Statistics.MoveAborts.Add(1)
			p.end(errMoved)
		default:
			if isBlocked = true; p.loan != nil {
				p.loan.revoke()
			}
		}
	}
	if !isBlocked {
		d.holders = nil
	} else if elapsed >= releaseTimeout || d.ctx.Err() != nil {
		return fmt.Errorf("a prepared transaction had no outcome within %v", releaseTimeout)
	}
	return nil
}

func (p *participant) getReleaseGrace() time.Duration {
	if p.txn != nil && p.txn.options.IsRerunnable && p.memoryBytes <= maxRerunBytes {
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
	for _, p := range e.active {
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
		for _, h := range p.holds {
			if c := e.findClosing(h.entry.key); c != nil {
				addHolder(c)
			}
		}
		for _, lock := range p.rangeLocks {
			addSpanHolder(lock.span)
		}
		if p.spill != nil {
			for _, span := range p.listPinnedSpans() {
				addSpanHolder(span)
			}
		}
	}
}
