package participant

import (
	"bytes"
	fmt "fmt"
	"iter"
	"slices"
	"sort"
	"time"

	"spate/internal/cluster"
	"spate/internal/engine/vote"
	"spate/internal/kv/keys"
	"spate/internal/txn/locktable"
	"spate/internal/txn/wire"
)

// closingRoutes are routes in which only transactions that already hold a lock there may take another.
// Engine.closing ascends by route.
type closingRoutes struct {
	spans       []keys.Span
	isAnnounced bool
	// isPostponed keeps the routes open to all, while the drain waits for a moment without an interactive transaction.
	isPostponed bool
	// drain is set while a release waits for the locks in spans.
	drain *drain
	// waiters holds the transactions that have yielded to the release.
	waiters map[vote.TransactionID]releaseWait
}

// releaseWait holds the times at which a transaction first and last yielded to one release.
type releaseWait struct {
	participant       *participant
	startedAt, lastAt time.Time
}

// mustYield reports whether p may take no lock in c, and if so records it as a waiter.
func (c *closingRoutes) mustYield(p *participant) bool {
	if c.isPostponed || c.isLockedBy(p) {
		return false
	}
	if p.isLatchOnly {
		return true // the step is repeated under the central mutex, which guards c.waiters
	}
	if c.waiters == nil {
		c.waiters = map[vote.TransactionID]releaseWait{}
	}
	wait, now := c.waiters[p.id], time.Now()
	if wait.participant != p {
		wait = releaseWait{participant: p, startedAt: now}
	}
	wait.lastAt = now
	c.waiters[p.id] = wait
	return true
}

// endOverdueWaiters ends the transactions that have waited for c for UnavailableTimeout (I12).
func (c *closingRoutes) endOverdueWaiters() {
	for id, wait := range c.waiters {
		p := wait.participant
		// A stalled operation repeats its step at least every maxProbeDelay, or else it has been cancelled.
		if p.id != id || time.Since(wait.lastAt) > wire.UnavailableTimeout {
			delete(c.waiters, id)
		} else if p.blocker.isStall && wait.lastAt.Sub(wait.startedAt) >= wire.UnavailableTimeout {
			delete(c.waiters, id)
			p.end(wire.ErrUnavailable)
		}
	}
}

// searchClosing returns the index of the first element of e.closing that ends above route.
func (e *Engine) searchClosing(route []byte) int {
	return sort.Search(len(e.closing), func(index int) bool {
		spans := e.closing[index].spans
		return bytes.Compare(spans[len(spans)-1].End, route) > 0
	})
}

func getRoutes(span keys.Span) keys.Span {
	if span.End == nil {
		span.End = keys.Next(span.Start)
	}
	return keys.Span{Start: keys.GetRoute(span.Start), End: keys.GetRoute(span.End)}
}

func (c *closingRoutes) containsKey(key []byte) bool {
	return slices.ContainsFunc(c.spans, func(span keys.Span) bool { return span.Contains(keys.GetRoute(key)) })
}

func (c *closingRoutes) overlapsKeys(span keys.Span) bool {
	return slices.ContainsFunc(c.spans, getRoutes(span).Overlaps)
}

func (c *closingRoutes) isLockedBy(p *participant) bool {
	return slices.ContainsFunc(p.owner.ListLocks(), func(lock *locktable.Lock) bool { return c.containsKey(lock.GetKey()) }) ||
		p.owner.HasRangeLock(c.overlapsKeys) ||
		p.spill != nil && slices.ContainsFunc(p.listPinnedSpans(), c.overlapsKeys)
}

// findClosing returns the closing routes that contain key, or nil.
func (e *Engine) findClosing(key []byte) *closingRoutes {
	if index := e.searchClosing(keys.GetRoute(key)); index < len(e.closing) && e.closing[index].containsKey(key) {
		return e.closing[index]
	}
	return nil
}

// listClosing yields the closing routes that overlap the keys of span.
func (e *Engine) listClosing(span keys.Span) iter.Seq[*closingRoutes] {
	return func(yield func(*closingRoutes) bool) {
		routes := getRoutes(span)
		for _, c := range e.closing[e.searchClosing(routes.Start):] {
			if bytes.Compare(c.spans[0].Start, routes.End) >= 0 || slices.ContainsFunc(c.spans, routes.Overlaps) && !yield(c) {
				return
			}
		}
	}
}

func (p *participant) mustYieldToRelease(key []byte) bool {
	c := p.engine.findClosing(key)
	return c != nil && c.mustYield(p)
}

func (p *participant) mustYieldRangeToRelease(span keys.Span) bool {
	for c := range p.engine.listClosing(span) {
		if c.mustYield(p) {
			return true
		}
	}
	return false
}

// hasReadClosingRoutes reports whether a prepare would add p to the transactions that a release waits for.
func (p *participant) hasReadClosingRoutes() bool {
	return len(p.engine.closing) > 0 &&
		slices.ContainsFunc(p.reads, func(tracked trackedRead) bool { return p.mustYieldRangeToRelease(tracked.Span) })
}

// closeRoutes stops new locks in the outputs of intent that go to other nodes. It requires the exclusive level, as does reopenRoutes.
func (e *Engine) closeRoutes(intent *cluster.Intent) (*closingRoutes, error) {
	e.mu.assertExclusive()
	if _, _, err := e.state.FindInputs(intent); err != nil {
		return nil, err
	}
	closing := &closingRoutes{}
	for _, output := range intent.Outputs {
		if output.Owner != e.Node {
			e.RecordPeer(output.Owner)
			closing.spans = append(closing.spans, output.Span())
		}
	}
	// These routes replace those of an announcement, which keeps e.closing disjoint.
	inputs := keys.Span{Start: intent.Inputs[0].Start, End: intent.Inputs[len(intent.Inputs)-1].End}
	first := e.searchClosing(inputs.Start)
	end := first
	for ; end < len(e.closing) && bytes.Compare(e.closing[end].spans[0].Start, inputs.End) < 0; end++ {
		if !e.closing[end].isAnnounced {
			return nil, fmt.Errorf("range %d is being released already", intent.Inputs[0].Id)
		}
	}
	e.closing = slices.Delete(e.closing, first, end)
	if len(closing.spans) > 0 {
		e.closing = slices.Insert(e.closing, first, closing)
	}
	return closing, nil
}

func (e *Engine) reopenRoutes(closing *closingRoutes) {
	e.mu.assertExclusive()
	e.closing = slices.DeleteFunc(e.closing, func(other *closingRoutes) bool { return other == closing })
	e.wakeStalled()
}
