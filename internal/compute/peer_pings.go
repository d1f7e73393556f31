package compute

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"spate/internal/base/ctxtime"
	"spate/internal/rpc"
)

const (
	// After delayedTickCount ticks, a ping has waited for a retransmission, and the spare connection has not responded either.
	delayedTickCount = 2
	// unreachableTickCount ticks without a response to a ping, or any other frame, make a peer unreachable.
	unreachableTickCount = 4
	// outageTickCount, the ticks before the ping and the polls of a lock wait stay within the 2 s of I12.
	outageTickCount = 13
	// After each redialTickCount ticks, a ping is repeated on new connections. After a cut, old ones wait for TCP's backoff.
	redialTickCount = 15
	// maxBacklogDuration is how long a connection may be unresponsive while its peer responds on another.
	maxBacklogDuration = 10 * time.Second
	// Pings open up to maxPingDialBurst connections of each pool at once, and then one per pingDialInterval. On busy machines
	// all nodes are suspected in turn, and the handshakes of every pair would keep them busy. See journal/decisions/storage-overload.md.
	maxPingDialBurst = 6
	pingDialInterval = 2 * time.Second
)

// peerReport holds DelayedNodes and UnreachableNodes of cluster.Heartbeat.
type peerReport struct{ delayed, unreachable []uint64 }

// ping is a test of the path to one peer.
type ping struct {
	unresponsiveTickCount int
	// A ping first uses the connection of the transactions. It can wait there behind their messages, so a spare one follows.
	isRunning, isRunningOnSpare, hasResponse atomic.Bool
}

// peerPinger pings the peers that leave calls without a response and those that the controller suspects, each until it responds.
type peerPinger struct {
	ctx             context.Context
	pool, sparePool *rpc.Pool
	// spareDials counts only completed handshakes, so that dead peers do not use it up.
	suspectDials, spareDials *rate.Limiter
}

func (n *Node) runPeerPings() {
	pinger := peerPinger{
		ctx: n.ctx, pool: n.Engine.Pool, sparePool: rpc.NewPool(n.ctx, n.config.Network, nil),
		suspectDials: rate.NewLimiter(rate.Every(pingDialInterval), maxPingDialBurst), spareDials: rate.NewLimiter(rate.Every(pingDialInterval), maxPingDialBurst),
	}
	pings := map[uint64]*ping{}
	for ctxtime.Sleep(n.ctx, peerTickInterval) {
		view := n.cluster.GetView()
		pinger.sparePool.Disconnect(func(peer rpc.Peer) bool { return view.IsFenced(peer.Node) })
		maps.DeleteFunc(pings, func(_ uint64, p *ping) bool { return p.hasResponse.Load() })
		for _, id := range n.evidence.requests.Load().GetSuspectNodes() {
			peer, err := view.FindLivePeer(id)
			if err == nil && pings[id] == nil && id != n.ID && (pinger.pool.FindConn(peer) != nil || pinger.suspectDials.Allow()) {
				pings[id] = &ping{}
			}
		}
		for _, id := range n.listOwnSuspects() {
			if pings[id] == nil && id != n.ID {
				pings[id] = &ping{}
			}
		}
		var delayed, unreachable, outages []uint64
		for id, p := range pings {
			if view.GetNode(id).IsRecovering() { // its outage lasts until its ranges have new owners
				if p.unresponsiveTickCount++; p.unresponsiveTickCount > outageTickCount {
					outages = append(outages, id)
				}
				continue
			}
			peer, err := view.FindLivePeer(id)
			conn := pinger.pool.FindConn(peer)
			if err != nil || conn != nil && conn.HasReceivedWithin(2*peerTickInterval) {
				delete(pings, id)
				continue
			}
			if p.unresponsiveTickCount >= delayedTickCount {
				delayed = append(delayed, id)
			}
			if p.unresponsiveTickCount >= unreachableTickCount {
				unreachable = append(unreachable, id)
			}
			if p.unresponsiveTickCount >= outageTickCount {
				outages = append(outages, id)
			}
			pinger.advancePing(p, peer)
		}
		n.evidence.peers.Store(&peerReport{delayed, unreachable})
		n.Engine.SetOutages(outages)
	}
}

func (n *Node) listOwnSuspects() (suspects []uint64) {
	for _, peer := range n.Engine.Pool.ListUnresponsive(2 * peerTickInterval) {
		suspects = append(suspects, peer.Node)
	}
	for _, node := range n.cluster.GetView().Nodes {
		if node.IsRecovering() {
			suspects = append(suspects, node.Id)
		}
	}
	return suspects
}

func (g peerPinger) advancePing(p *ping, peer rpc.Peer) {
	p.unresponsiveTickCount++
	canDial := g.spareDials.Tokens() >= 1
	if p.unresponsiveTickCount%redialTickCount == 0 && canDial {
		for _, conn := range []*rpc.Conn{g.pool.FindConn(peer), g.sparePool.FindConn(peer)} {
			if conn != nil {
				conn.Close()
			}
		}
	}
	g.startPing(p, peer, g.pool, &p.isRunning)
	if p.unresponsiveTickCount > 1 && (canDial || g.sparePool.FindConn(peer) != nil) {
		g.startPing(p, peer, g.sparePool, &p.isRunningOnSpare)
	}
}

func (g peerPinger) startPing(p *ping, peer rpc.Peer, pool *rpc.Pool, isRunning *atomic.Bool) {
	wasRunning := isRunning.Swap(true)
	if wasRunning {
		return
	}
	go func() {
		defer isRunning.Store(false)
		isSpareDial := pool == g.sparePool && pool.FindConn(peer) == nil
		if pool.Ping(g.ctx, peer) != nil {
			return
		}
		if isSpareDial && g.spareDials.Tokens() > 0 {
			g.spareDials.Reserve()
		}
		p.hasResponse.Store(true)
		if conn := g.pool.FindConn(peer); conn != nil && conn.HasReceivedWithin(maxBacklogDuration) {
			conn.ResetUnresponsiveCount()
		}
	}()
}
