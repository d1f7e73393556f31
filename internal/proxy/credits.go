package proxy

import (
	"context"
	"errors"
	"hash/maphash"
	"time"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/cluster"
	"spate/internal/protocol"
	"spate/internal/rpc"
)

// errRerouted ends the wait for a credit of a range that has been replaced.
var errRerouted = errors.New("the range of the request has changed")

// unsentError ends a call whose request has not left the proxy.
type unsentError struct{ cause error }

func (e unsentError) Error() string { return e.cause.Error() }

var requestHashSeed = maphash.MakeSeed()

// registerHandlers adds the methods that nodes call.
func (r *router) registerHandlers(handlers *rpc.Handlers) {
	r.senders.Register(handlers)
	rpc.HandleInline(handlers, protocol.MethodUpdateRoutes, func(_ rpc.Request, intent *cluster.Intent) {
		r.cluster.UpdateRouteCache(intent.Outputs...)
	})
}

// rerouteHeldRequests ends the waits for credits that no longer apply.
func (r *router) rerouteHeldRequests() {
	for _, n := range *r.nodes.Load() {
		if l := n.link.Load(); l != nil && l.sender.NeedsCredit(0) {
			l.sender.FailMatching(errRerouted, func(w *admission.Waiter) bool { return l.isOutdated(r, w) })
		}
	}
}

func (l *link) isOutdated(r *router, w *admission.Waiter) bool {
	if len(w.Route) == 0 {
		return false
	}
	located := r.cluster.Locate(w.Route)
	return located.Id != w.Key || located.Owner != l.peer.Node
}

// sendWithCredit sends a first request once its node has granted a credit. notifyDone follows.
func (c *client) sendWithCredit() {
	e, l, r := &c.exchange, c.transaction.link, c.proxy.router
	w := &admission.Waiter{
		Route: e.request.Route, ByteCount: c.batch.size, IsRetry: e.request.IsRetry,
		FirstArrival: e.attempts.firstStart, KeepsConnection: e.attempts.keepsConnection,
	}
	if len(w.Route) > 0 {
		w.Key = r.cluster.Locate(w.Route).Id
	}
	heldCount := r.held.getCounter(w)
	heldCount.Add(1)
	w.Done = func(err error) {
		heldCount.Add(-1)
		e.request.IsRetry = e.request.IsRetry || w.IsReported
		switch {
		case errors.Is(err, credit.ErrOverloaded):
			err = protocol.ErrOverloaded
			if w.HeldDelay >= admission.MaxDelay {
				e.attempts.timedOutAt = time.Now()
			}
		case errors.Is(err, rpc.ErrClosed):
			err = errNodeLost
		case err == nil && l.isOutdated(r, w):
			err = errRerouted
		case err == nil:
			c.sendAdmitted(l, w)
			return
		}
		e.notifyDone(unsentError{err})
	}
	e.mu.Lock()
	e.link = l
	e.transaction = c.transaction.id
	e.waiter = w
	e.mu.Unlock()
	l.sender.Admit(w)
	if e.isCancelled.Load() {
		l.sender.Cancel(w, context.Canceled)
	}
}

// sendAdmitted may run on any goroutine. exchange.mu keeps the client from going on before it has returned.
func (c *client) sendAdmitted(l *link, w *admission.Waiter) {
	e := &c.exchange
	e.mu.Lock()
	defer e.mu.Unlock()
	e.waiter = nil
	e.request.Credit = uint32(w.Credit)
	e.request.HeldNanos = int64(w.HeldDelay)
	e.request.IsReported = e.request.IsReported || w.IsReported
	c.sendOnLink(l)
	if e.isCancelled.Load() {
		l.conn.Send(protocol.MethodCancel, &protocol.TransactionID{Transaction: e.transaction})
	}
}

// hashFirstStatement identifies the batch, so that a client's retry after a refusal is not counted as new demand.
func (c *client) hashFirstStatement() uint64 {
	first := &c.batch.steps[c.batch.firstExecute-1]
	return maphash.String(requestHashSeed, first.statement.query.definition.Text) ^ maphash.Bytes(requestHashSeed, first.portal.binding)
}
