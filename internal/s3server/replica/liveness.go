package replica

import (
	"context"

	"spate/internal/base/ctxtime"
)

// An unresponsive peer is first suspected, which starts elections, and later lost, which fails the requests that need it. Its stream
// stays open in both states. See journal/decisions/storage-overload.md.
const (
	// failureTicks is the shortest response gap after which a peer is suspected.
	failureTicks = 5
	// That response gap is at least 1.5 times the longest recent one, up to maxFailureTicks. The memory of one shrinks by a tick every gapDecayTicks.
	maxFailureTicks = 25
	gapDecayTicks   = 25
	// lostTicks is the response gap, or the time under suspicion, after which a peer is lost.
	lostTicks = 50
	// disconnectTicks is the response gap after which a stream is closed even if nothing responds at the peer's address.
	disconnectTicks = 500
	// distantPingTicks slows pings, and failure detection, between nodes that share no shard.
	distantPingTicks = 4
)

// liveness is what a node knows about a peer's reachability. The node's lock guards it.
type liveness struct {
	tickCount, unresponsiveTicks, suspectedTicks, longestGapTicks int
	// A peer is alive, and otherwise suspected, while its frames arrive and report that it receives those of this node. So a one-way cut is a failure.
	isAlive, receivesFromThisNode bool
	isCheckingStream              bool
	// aliveCtx ends when the peer is suspected.
	aliveCtx    context.Context
	cancelAlive context.CancelFunc
}

func (p *peer) setAlive(isAlive bool) {
	if isAlive == p.isAlive {
		return
	}
	p.isAlive, p.healthyTicks, p.suspectedTicks = isAlive, 0, 0
	if isAlive {
		p.aliveCtx, p.cancelAlive = context.WithCancel(p.node.ctx)
	} else {
		p.cancelAlive()
		p.node.suspicionCount++
	}
	p.node.logger.Info("peer changed state", "peer", p.index, "alive", isAlive)
}

func (p *peer) isLost() bool {
	return p.stream == nil || max(p.unresponsiveTicks, p.suspectedTicks) > lostTicks
}

func (p *peer) getPingTicks() int {
	if len(p.sharedShards) == 0 {
		return distantPingTicks
	}
	return 1
}

// isReplaceable reports whether a shard of the peer could have a majority without it. Otherwise a suspicion gains nothing.
func (p *peer) isReplaceable() bool {
	for shardIndex := range p.node.shards {
		isReplica, otherCount := false, 0
		for _, nodeIndex := range p.node.getReplicas(shardIndex) {
			if other := p.node.peers[nodeIndex]; other == p {
				isReplica = true
			} else if other == nil || !other.isLost() {
				otherCount++
			}
		}
		if isReplica && otherCount > replicaCount/2 {
			return true
		}
	}
	return false
}

func (p *peer) hasContact() bool {
	return p.unresponsiveTicks <= max(failureTicks*p.getPingTicks(), min(p.longestGapTicks*3/2, maxFailureTicks)) ||
		p.unresponsiveTicks <= lostTicks && !p.isReplaceable()
}

func (p *peer) recordContact() {
	if p.unresponsiveTicks <= lostTicks {
		p.longestGapTicks = max(p.longestGapTicks, min(p.unresponsiveTicks, maxFailureTicks))
	}
	p.unresponsiveTicks = 0
}

func (p *peer) tick() {
	if p.unresponsiveTicks++; !p.hasContact() {
		p.setAlive(false)
	}
	if !p.isAlive {
		p.suspectedTicks++
	}
	if p.healthyTicks++; !p.isAlive || !p.isHealthy {
		p.healthyTicks = 0
	}
	switch current := p.stream; {
	case current == nil:
	case p.unresponsiveTicks > disconnectTicks:
		current.close()
	case p.unresponsiveTicks > lostTicks && !p.isCheckingStream:
		p.isCheckingStream = true
		p.node.spawn(func() { p.checkUnresponsiveStream(current) })
	}
	if p.tickCount++; p.tickCount%gapDecayTicks == 0 {
		p.longestGapTicks = max(p.longestGapTicks-1, 0)
	}
	if p.tickCount%p.getPingTicks() == 0 {
		p.sendPing()
	}
}

// checkUnresponsiveStream closes current if it stays unresponsive although a new connection works. After a network cut, TCP's retransmission
// back-off would keep it idle for long. A peer that was only slow responds on current first.
func (p *peer) checkUnresponsiveStream(current *stream) {
	_, err := p.fetchIdentity(current.ctx)
	ctxtime.Sleep(current.ctx, p.getRedialInterval())
	p.node.runUnderLock(func() {
		p.isCheckingStream = false
		if err == nil && p.unresponsiveTicks > lostTicks {
			current.close()
		}
	})
}
