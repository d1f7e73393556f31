package compute

import (
	"context"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/wakeup"
)

const (
	// A round trip of slowRoundTrip suggests a retransmission, which takes at least 200 ms.
	slowRoundTrip  = 150 * time.Millisecond
	lossProbeCount = 40
	// If a stall of the controller makes every node probe, it gets at most one probe per lossProbeIntervalPerNode.
	minLossProbeInterval     = 25 * time.Millisecond
	lossProbeIntervalPerNode = 250 * time.Microsecond
)

// lossProbes adds samples of the round trip to the controller after a slow one. Ten heartbeats a second can miss 20% of packet
// loss for seconds. See journal/decisions/failure-detection.md.
type lossProbes struct {
	needed chan struct{}
	// slowNanos is the duration of a slow probe since the last heartbeat, or 0.
	slowNanos atomic.Int64
}

// takeSample returns the round trip to report after a heartbeat that took roundTrip.
func (p *lossProbes) takeSample(roundTrip time.Duration) time.Duration {
	slowProbe := time.Duration(p.slowNanos.Swap(0))
	sample := max(roundTrip, slowProbe)
	if sample >= slowRoundTrip {
		wakeup.Send(p.needed)
	}
	return sample
}

func (n *Node) runLossProbes() {
	for {
		select {
		case <-n.lossProbes.needed:
		case <-n.ctx.Done():
			return
		}
		interval := max(minLossProbeInterval, time.Duration(len(n.cluster.GetView().Nodes))*lossProbeIntervalPerNode)
		for count := 0; count < lossProbeCount && ctxtime.Sleep(n.ctx, interval); count++ {
			n.sendLossProbe()
		}
	}
}

func (n *Node) sendLossProbe() {
	ctx, cancel := context.WithTimeout(n.ctx, heartbeatTimeout)
	defer cancel()
	start := time.Now()
	err := n.Engine.Pool.Ping(ctx, n.cluster.GetView().GetControllerPeer())
	if roundTrip := time.Since(start); err == nil && roundTrip >= slowRoundTrip {
		n.lossProbes.slowNanos.Store(int64(roundTrip))
	}
}
