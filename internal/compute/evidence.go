package compute

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/cluster"
	"spate/internal/ctxtime"
	"spate/internal/rpc"
)

// Silence is counted in ticks, so that a node that was itself paused does not report its peers.
const (
	peerTickInterval = cluster.HeartbeatInterval
	// unreachableTickCount ticks without an answer to a ping, or any other frame, make a peer unreachable.
	unreachableTickCount = 4
	// outageTickCount, the ticks before the ping and the polls of a lock wait stay within the 2 s of I12.
	outageTickCount = 13
	// After each redialTickCount ticks, a ping is repeated on a new connection. After a cut, an old one waits for TCP's backoff.
	redialTickCount = 15
	// evidenceDelay is the silence of the controller, or the stall of the log, from which the node writes a slot per tick.
	evidenceDelay = 3 * cluster.HeartbeatInterval
)

// evidence is what the node contributes to the controller's failure detector, besides its heartbeats.
type evidence struct {
	// requests is the controller's last response.
	requests    atomic.Pointer[cluster.HeartbeatResponse]
	unreachable atomic.Pointer[[]uint64]
	// proofSlot is a slot that started at least one tick ago.
	proofSlot       atomic.Uint64
	timerDelayNanos atomic.Int64
}

// ping is a test of the path to one peer.
type ping struct {
	silentTickCount       int
	isRunning, isAnswered atomic.Bool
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
	if n.cluster.GetControllerSilence() < evidenceDelay {
		return n.evidence.requests.Load().GetNeedsSlot()
	}
	_, isSentinel := cluster.SearchByID(n.cluster.GetView().ListSentinels(), n.ID)
	return isSentinel
}

// runPeerPings pings the peers that leave calls unanswered and those that the controller suspects, each until it answers.
func (n *Node) runPeerPings() {
	pings, pool := map[uint64]*ping{}, n.Engine.Pool
	for ctxtime.Sleep(n.ctx, peerTickInterval) {
		view := n.cluster.GetView()
		maps.DeleteFunc(pings, func(_ uint64, p *ping) bool { return p.isAnswered.Load() })
		suspects := slices.Clone(n.evidence.requests.Load().GetSuspectNodes())
		for _, peer := range pool.ListUnresponsive(2 * peerTickInterval) {
			suspects = append(suspects, peer.Node)
		}
		for _, id := range suspects {
			if pings[id] == nil && id != n.ID {
				pings[id] = &ping{}
			}
		}
		var unreachable, outages []uint64
		for id, p := range pings {
			peer, err := view.FindLivePeer(id)
			conn := pool.FindConn(peer)
			if err != nil || conn != nil && conn.HasReceivedWithin(2*peerTickInterval) {
				delete(pings, id)
				continue
			}
			if p.silentTickCount >= unreachableTickCount {
				unreachable = append(unreachable, id)
			}
			if p.silentTickCount >= outageTickCount {
				outages = append(outages, id)
			}
			p.silentTickCount++
			if conn != nil && p.silentTickCount%redialTickCount == 0 {
				conn.Close()
			}
			if !p.isRunning.Load() {
				p.isRunning.Store(true)
				go p.sendPing(n.ctx, pool, peer)
			}
		}
		n.evidence.unreachable.Store(&unreachable)
		n.Engine.SetOutages(outages)
	}
}

func (p *ping) sendPing(ctx context.Context, pool *rpc.Pool, peer rpc.Peer) {
	defer p.isRunning.Store(false)
	p.isAnswered.Store(pool.Ping(ctx, peer) == nil)
}
