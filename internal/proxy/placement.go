package proxy

import (
	"bytes"
	"context"
	"errors"
	"time"

	"spate/internal/admission"
	"spate/internal/base/delay"
	"spate/internal/cluster"
	"spate/internal/protocol"
	"spate/internal/sql/types"
)

// predictRoute places a first request by the route that its first statement is expected to use.
func (c *client) predictRoute(first *step) {
	e, q := &c.exchange, first.statement.query
	e.request.Placement = protocol.Placement_BY_FIRST_KEY
	if q.isCopy {
		e.request.Placement = protocol.Placement_ANY_NODE
		e.request.ForbidsWrites = e.request.IsLast && c.batch.looksReadOnly()
		return
	}
	e.predictor, e.literalTypes = &q.predictor, nil
	if c.binding.Decode(first.portal.binding) != nil || len(c.binding.Parameters) == 0 {
		var shape string
		shape, e.literalTypes = extractLiterals(first.portal.statement.query.definition.Text, &c.binding)
		e.predictor = c.proxy.queries.getShapePredictor(shape)
	}
	e.request.ForbidsWrites = e.request.IsLast && !e.predictor.mayWrite.Load() && c.batch.looksReadOnly()
	e.request.NeedsAnchorRoute = e.predictor.needsSample()
	e.route = e.predictor.appendRoute(e.route[:0], &c.binding)
	if len(e.route) > 0 {
		e.request.Route, e.request.Placement = e.route, protocol.Placement_BY_ROUTE
	}
}

// trainRoutePredictor compares the prediction with the anchor route in reply.
func (c *client) trainRoutePredictor(reply *protocol.Reply) {
	e, q := &c.exchange, c.batch.steps[c.batch.firstExecute-1].statement.query
	parameterTypes := e.literalTypes
	if e.predictor == &q.predictor {
		for _, oid := range protocol.DecodeTypes(q.description.Load().GetParameterTypes()) {
			parameterTypes = append(parameterTypes, types.LookupOID(oid))
		}
	}
	e.predictor.completedHash.Store(c.hashFirstStatement())
	e.predictor.addSample(reply.Route, e.route, &c.binding, parameterTypes)
}

// sendFirstRequest finds a node that runs the first request of a transaction.
func (c *client) sendFirstRequest() (*protocol.Reply, error) {
	request, t, start := &c.exchange.request, &c.transaction, c.exchange.start
	wasLost := t.isLost
	for redirectCount, rerunCount, exitCount := 0, 0, 0; ; {
		if !c.exchange.isSentAhead {
			l, err := c.waitForLink(start)
			if err != nil {
				return nil, err
			}
			// After an exit, the round trip shows that the next node has not exited at the same time.
			if c.batch.isLarge() || exitCount > 0 {
				waitStart := time.Now()
				err := c.reserveNodeMemory(l)
				c.exchange.timer.endInterval(delay.Credit)
				if err != nil {
					return nil, err
				}
				if l.isUsable() { // otherwise the time counts as a wait for the partition (I12)
					start = start.Add(time.Since(waitStart))
				}
			}
			c.beginTransaction(l)
		}
		l, calledAt := t.link, start
		if !c.exchange.isSentAhead {
			calledAt = time.Now()
		}
		isSent := c.exchange.isSentAhead || l.isUsable()
		reply, err := c.callNode(nil)
		if errors.Is(err, errRerouted) {
			request.IsReported = true // its new owner must not take the backlog for a burst
			// A short wait is not recorded, so that a route which now spans several ranges is placed by its first key.
			if waited := time.Since(start); waited > admission.MaxDelay {
				request.WaitedNanos = int64(waited)
			}
			continue
		} else if errors.Is(err, protocol.ErrOverloaded) || bytes.Equal(reply.GetError(), encodedRefusal) {
			c.recordRefusal(start)
		}
		request.IsRetry = true
		request.Credit, request.HeldNanos, request.IsReported = 0, 0, false
		if reply.GetResumeToken() != nil && !bytes.Equal(reply.ResumeToken, request.ResumeToken) {
			// The statement has made progress, so its limits start again.
			request.ResumeToken, start = reply.ResumeToken, time.Now()
			redirectCount, rerunCount, exitCount = 0, 0, 0
		}
		if errors.Is(err, errNodeLost) && isSent && c.mayHaveEndedNode(l) {
			exitCount++
		}
		switch {
		case errors.Is(err, errNodeLost) && rerunCount < maxReruns && exitCount < maxNodeExits:
			rerunCount++
			c.proxy.Counters.Reruns.Add(1)
			// The node's last response gap counts as waiting (I12). The time in which it worked does not, nor a lookup that outlasted its recovery.
			waited := min(time.Since(start), c.exchange.lostResponseGap)
			start, request.WaitedNanos = time.Now().Add(-waited), int64(waited)
			continue
		case err != nil || reply.State != protocol.Reply_REDIRECTED:
			t.isLost = wasLost || t.isLost && err != nil // The loss of an earlier attempt with a snapshot has set it.
			return reply, err
		}
		t.link = nil
		request.RedirectedNanos += int64(time.Since(calledAt))
		if reply.MayWrite {
			if predictor := c.exchange.predictor; predictor != nil { // nil for COPY
				predictor.mayWrite.Store(true)
			}
			request.ForbidsWrites = false
			continue
		}
		c.proxy.Counters.Redirects.Add(1)
		if located := (&cluster.Range{}); len(reply.Range) > 0 && located.UnmarshalVT(reply.Range) == nil {
			c.proxy.router.cluster.UpdateRouteCache(located)
		}
		if len(reply.Route) > 0 {
			request.Route, request.Placement = reply.Route, protocol.Placement_BY_ROUTE
		}
		redirectCount++
		if redirectCount >= maxRedirects {
			request.Placement = protocol.Placement_THIS_NODE
		}
		request.WaitedNanos = int64(time.Since(start))
	}
}

// mayHaveEndedNode reports whether the request may be why l was lost. A node that was draining or unresponsive had another cause, and
// a statement that has completed with the same parameters is taken for a bystander.
func (c *client) mayHaveEndedNode(l *link) bool {
	predictor := c.exchange.predictor
	wasUnresponsive := time.Duration(l.responseGapNanos.Load()) >= (suspectTicks+undetectedTicks)*tickInterval
	hasCompleted := predictor != nil && c.batch.firstExecute == len(c.batch.steps) && predictor.completedHash.Load() == c.hashFirstStatement()
	return !wasUnresponsive && !l.isRestricted.Load() && !hasCompleted
}

// waitForLink returns the link on which to send a first request, whose wait began at start (I12).
func (c *client) waitForLink(start time.Time) (*link, error) {
	e, r := &c.exchange, c.proxy.router
	if e.isCancelled.Load() {
		return nil, context.Canceled
	}
	remaining := protocol.MaxPartitionWait - time.Duration(e.request.WaitedNanos)
	if l := r.findLink(&e.request); l != nil && remaining > 0 {
		return l, nil
	}
	defer e.timer.endInterval(delay.Move)
	r.outages.waiterCount.Add(1)
	defer r.outages.waiterCount.Add(-1)
	timer := time.NewTimer(min(protocol.MaxPartitionWait-time.Since(start), outageWait))
	defer timer.Stop()
	for remaining > 0 {
		changed := r.getChanged()
		if l := r.findLink(&e.request); l != nil {
			e.request.WaitedNanos = int64(time.Since(start))
			e.request.IsReported = true // the successor must not take the backlog for a burst
			return l, nil
		}
		select {
		case <-changed:
		case <-e.cancelled:
			if e.isCancelled.Load() {
				return nil, context.Canceled
			}
		case <-timer.C:
			remaining = protocol.MaxPartitionWait - time.Since(start)
			if !r.mayWait(&e.request) {
				remaining = 0
			}
			timer.Reset(min(remaining, tickInterval))
		}
	}
	c.proxy.Counters.UnavailableErrors.Add(1)
	c.recordRefusal(start)
	e.attempts.timedOutAt = time.Now()
	return nil, c.proxy.getUnavailableError()
}
