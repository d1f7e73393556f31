// Package credit is flow control at the senders of new work, proxies and coordinators alike. A sender needs no credit
// until a congested node throttles it. It then holds its requests, and probes the node's queue for credits until the
// congestion has ended. Package admission makes the decisions.
package credit

import (
	"spate/internal/admission"
	"spate/internal/rpc"
)

const (
	methodThrottle rpc.Method = 224 + iota // Throttle, no reply
	methodProbe                            // Probe, Grant
)

// RegisterReceiver makes handlers respond to probes from scheduler. countArrival, which must not block, is called with a route for
// each request that a sender has held or refused.
func RegisterReceiver(handlers *rpc.Handlers, scheduler *admission.Scheduler, countArrival func(route []byte)) {
	rpc.HandleInline(handlers, methodProbe, func(call rpc.Request, probe *Probe) {
		scheduler.CountUnsubmitted(probe.Key, int(probe.ArrivalCount), int(probe.RefusedCount))
		for index := 0; index < int(probe.ArrivalCount) && len(probe.Routes) > 0; index++ {
			if route := probe.Routes[index%len(probe.Routes)]; len(route) > 0 {
				countArrival(route)
			}
		}
		scheduler.Probe(probe.Key, int(probe.PreviousCreditCount), func(grant admission.Grant) {
			call.Reply(&Grant{
				CreditCount: uint32(grant.CreditCount), DelayNanos: int64(grant.Delay),
				StartCount: uint32(grant.StartCount), NodeStartCount: uint32(grant.NodeStartCount),
			})
		})
	})
}

// SubmitTask submits a task that has arrived on conn, and throttles its sender if the queue is congested.
func SubmitTask(conn *rpc.Conn, task *admission.Task, ticket admission.Ticket) {
	switch task.Submit(ticket) {
	case admission.KeyCredit:
		conn.Send(methodThrottle, &Throttle{Key: ticket.Key})
	case admission.NodeCredit:
		conn.Send(methodThrottle, &Throttle{Key: admission.NodeKey})
	case admission.NoCredit:
	}
}
