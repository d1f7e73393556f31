package session

import (
	"cmp"
	"context"
	"slices"
	"time"

	"spate/internal/admission"
	"spate/internal/admission/credit"
	"spate/internal/base/cpu"
	"spate/internal/base/delay"
	"spate/internal/cluster"
	"spate/internal/protocol"
)

const (
	// A request that has waited for relocateDelay is redirected if its route has moved meanwhile.
	relocateDelay = time.Millisecond
	// maxPauseDuration ends the wait for a release or an acquisition that does not follow.
	maxPauseDuration          = 250 * time.Millisecond
	maxPrefetchedRequestBytes = 256
)

// findQueue returns the queue of a first request, or a reply that redirects it.
func (s *Server) findQueue(request *protocol.Request) (key admission.Key, redirectReply *protocol.Reply) {
	if len(request.Route) > 0 {
		located, isLocal := s.config.Node.Locate(request.Route)
		if !isLocal && request.Placement == protocol.Placement_BY_ROUTE {
			return 0, newRedirect(request.Route, located)
		}
		return located.GetId(), nil
	}
	if request.Placement != protocol.Placement_THIS_NODE && s.isRestricted() {
		return 0, newRedirect(nil, nil)
	}
	if !hasExecution(request) {
		return admission.DescribeKey, nil
	}
	return 0, nil
}

// submitRequest queues the current request or redirects it. With mayWait, it first waits for a range that is on its way
// to this node: the source tells the proxies at the same time, and their held requests often arrive first.
func (t *transaction) submitRequest(mayWait bool) {
	server, request := t.link.server, t.request
	ticket := admission.Ticket{
		Key: admission.ContinuingKey, Arrival: t.arrival,
		Credit: admission.Scope(request.Credit), HeldDelay: time.Duration(request.HeldNanos), IsCounted: request.IsRetry,
	}
	if !mayWait {
		ticket.Arrival = time.Now() // the wait does not show overload
		t.delays.Add(delay.Move, ticket.Arrival.Sub(t.arrival))
	}
	var redirectReply *protocol.Reply
	if request.IsFirst {
		ticket.Key, redirectReply = server.findQueue(request)
		ticket.Route, ticket.Statement = request.Route, t.hashExecutedStatements()
	}
	switch {
	case redirectReply == nil:
		if len(request.Route) > 0 && !request.IsReported {
			server.config.Node.CountArrival(ticket.Key, request.Route)
		}
		t.queuedAt = ticket.Arrival
		credit.SubmitTask(t.link.conn, &t.task, ticket)
	case mayWait && t.hasNewerRoute():
		go t.submitAfterAcquisition()
	default:
		if !request.IsRetry {
			server.config.Scheduler.CountUnsubmitted(ticket.Key, 1, 0)
		}
		t.endTransaction()
		server.sendReply(t.call, t.addDelays(redirectReply))
	}
}

// hashExecutedStatements returns admission.Ticket.Statement for the current request.
func (t *transaction) hashExecutedStatements() (hash uint64) {
	for index, step := range t.request.Steps {
		if !step.IsDescribeOnly {
			hash += t.statements[index].hash
		}
	}
	return hash
}

func (t *transaction) hasNewerRoute() bool {
	if len(t.request.Route) == 0 {
		return false
	}
	located, _ := t.link.server.config.Node.Locate(t.request.Route)
	return located.GetEpoch() < t.request.RouteEpoch
}

func (t *transaction) submitAfterAcquisition() {
	node := t.link.server.config.Node
	ctx, cancel := context.WithTimeout(t.ctx, maxPauseDuration)
	for changed := node.GetRoutesChanged(); ctx.Err() == nil && t.hasNewerRoute(); changed = node.GetRoutesChanged() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	cancel()
	t.submitRequest(false)
}

func (s *Server) countHeldArrival(route []byte) {
	if located, isLocal := s.config.Node.Locate(route); isLocal {
		s.config.Node.CountArrival(located.Id, route)
	}
}

// Run implements admission.Job.
func (t *transaction) Run() {
	t.prefetch()
	cpu.Prefetch(t.request)
	cpu.PrefetchSlice(t.encodedRequest[:min(len(t.encodedRequest), maxPrefetchedRequestBytes)])
	if len(t.request.Steps) > 0 {
		cpu.Prefetch(t.request.Steps[0])
	}
	server := t.link.server
	queueDelay := time.Since(t.queuedAt)
	t.delays.Add(delay.Admission, queueDelay)
	if t.request.IsFirst && t.queuedAt.Sub(t.arrival)+queueDelay >= relocateDelay {
		if _, redirectReply := server.findQueue(t.request); redirectReply != nil {
			t.endRequest(false, false)
			server.sendReply(t.call, t.addDelays(redirectReply))
			return
		}
	}
	w, _ := server.workers.Get().(*worker)
	if w == nil {
		w = newWorker(server)
	}
	w.serveRequest(t)
	server.workers.Put(w)
}

// Refuse implements admission.Job.
func (t *transaction) Refuse() {
	t.delays.Add(delay.Admission, time.Since(t.queuedAt))
	t.endTransaction()
	t.link.server.sendReply(t.call, t.addDelays(newErrorReply(protocol.ErrOverloaded)))
}

// TakeLoad returns the traffic since the previous call.
func (s *Server) TakeLoad() *cluster.RequestLoad {
	load := s.config.Scheduler.TakeLoad()
	s.Counters.Refusals.Add(int64(load.RefusedCount))
	return &cluster.RequestLoad{
		CompletedCount: load.CompletedCount, RefusedCount: load.RefusedCount, QueueDelayNanos: int64(load.QueueDelay),
		ArrivalCount: load.ArrivalCount, RemoteArrivalCount: load.RemoteArrivalCount,
	}
}

// PauseRanges makes the proxies hold the new requests for ranges that are about to be released, until PublishRanges.
func (s *Server) PauseRanges(inputs []*cluster.Range) {
	s.setPaused(inputs, true)
	time.AfterFunc(maxPauseDuration, func() { s.setPaused(inputs, false) })
}

// PublishRanges sends each proxy, in one message, the outputs that have replaced inputs. Node.Locate must return them already.
func (s *Server) PublishRanges(inputs, outputs []*cluster.Range) {
	var links []*link
	for _, value := range s.links.Range {
		links = append(links, value.(*link))
	}
	// The order of s.links depends on addresses, which the simulator's seed does not fix.
	slices.SortFunc(links, func(a, b *link) int { return cmp.Compare(a.id, b.id) })
	for _, l := range links {
		l.conn.Send(protocol.MethodUpdateRoutes, &cluster.Intent{Outputs: outputs})
	}
	s.setPaused(inputs, false)
}

func (s *Server) setPaused(ranges []*cluster.Range, isPaused bool) {
	for _, r := range ranges {
		s.config.Scheduler.SetPaused(r.Id, isPaused)
	}
}
