package compute

import (
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/cluster"
	"spate/internal/rpc"
)

// The time without a response is counted in ticks, so that a node that was itself paused does not report its peers.
const (
	peerTickInterval = cluster.HeartbeatInterval
	// evidenceDelay is the response gap of the controller, or the stall of the log, from which the node writes a slot per tick.
	evidenceDelay = 3 * cluster.HeartbeatInterval
)

// evidence is what the node contributes to the controller's failure detector, besides its heartbeats.
type evidence struct {
	// requests is the controller's last response.
	requests atomic.Pointer[cluster.HeartbeatResponse]
	peers    atomic.Pointer[peerReport]
	// proofSlot is a slot that started at least one tick ago.
	proofSlot       atomic.Uint64
	timerDelayNanos atomic.Int64
}

func (n *Node) handlePoll(request rpc.Request, poll *cluster.PollRequest) {
	n.cluster.ObserveTerm(n.ctx, poll.Term)
	request.Reply(&cluster.PollResponse{DurableSlot: n.GetDurableSlot()})
}

// runEvidenceSlots writes slots while the controller needs them to tell its own failure, or that of storage, from a node's.
func (n *Node) runEvidenceSlots() {
	var startedSlot uint64
	for sleptAt := time.Now(); ctxtime.Sleep(n.ctx, peerTickInterval); sleptAt = time.Now() {
		n.evidence.timerDelayNanos.Store(int64(time.Since(sleptAt) - peerTickInterval))
		n.evidence.proofSlot.Store(startedSlot)
		if n.needsEvidenceSlot() {
			_, startedSlot = n.Engine.Log.StartProof()
		}
	}
}

func (n *Node) needsEvidenceSlot() bool {
	// A few slots follow a stalled one, which shows whether only that one is slow. More would add to an overload of storage.
	if stall := n.Engine.Log.GetStall(); stall > 0 {
		return stall >= evidenceDelay && stall < 2*evidenceDelay
	}
	if n.cluster.GetControllerResponseGap() < evidenceDelay {
		return n.evidence.requests.Load().GetNeedsSlot()
	}
	_, isSentinel := cluster.SearchByID(n.cluster.GetView().ListSentinels(), n.ID)
	return isSentinel
}

// runIsolationReports tells a controller that cannot receive from the node that no proxy uses it either.
func (n *Node) runIsolationReports() {
	for sequence := uint64(1); ctxtime.Sleep(n.ctx, peerTickInterval); sequence++ {
		if n.cluster.GetControllerResponseGap() >= evidenceDelay && !n.sessions.HasProxy() {
			_ = n.cluster.WriteIsolationReport(n.ctx, &cluster.IsolationReport{Node: n.ID, Sequence: sequence}) // the next one replaces it
		}
	}
}
