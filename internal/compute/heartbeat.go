package compute

import (
	"context"
	"fmt"
	"runtime/metrics"
	"time"

	"spate/internal/cluster"
	"spate/internal/wakeup"
	"spate/internal/wal"
)

const (
	heartbeatTimeout = time.Second
	// minHeartbeatGap bounds the rate of early heartbeats.
	minHeartbeatGap = 25 * time.Millisecond
	// reportTimeout is how long a heartbeat waits for the engine's figures. It then leaves without them, so
	// that a node busy with one large commit is not taken for dead.
	reportTimeout = 50 * time.Millisecond
	sizeInterval  = time.Second
	// maxMissedReportCount is how many consecutive heartbeats may lack the engine's figures before the node stops.
	// Unlike a duration, a count does not advance while the process is paused.
	maxMissedReportCount = 50
)

var errEngineStuck = fmt.Errorf("the transaction engine has not answered for %d heartbeats", maxMissedReportCount)

func (n *Node) requestHeartbeat() { wakeup.Send(n.heartbeatNeeded) }

// reporter collects the parts of a heartbeat that need the engine's mutex.
type reporter struct {
	node               *Node
	reportedAt, sizeAt time.Time
	cpuTime            time.Duration
}

func (r *reporter) collectReport(previous *cluster.HeartbeatResponse) *cluster.Heartbeat {
	n := r.node
	n.Engine.ForgetDecisions(previous.ResolvedBefore, previous.NextNodeId)
	if previous.NeedsAllSizes {
		n.Engine.ForgetReportedSizes()
	}
	includesSizes := time.Since(r.sizeAt) >= sizeInterval
	report := &cluster.Heartbeat{
		ResolvedBefore: n.Engine.GetResolvedBefore(), Partitions: n.Engine.TakeLoad(includesSizes), Requests: n.sessions.TakeLoad(),
		OpenTransactionCount: uint32(n.sessions.GetTransactionCount()), Bursts: n.bursts.takeBursts(),
		Transactions: n.Engine.TakeTransactionSamples(),
	}
	now, cpuTime := time.Now(), n.config.ReadCPUTime()
	report.IntervalNanos, report.CpuNanos = int64(now.Sub(r.reportedAt)), int64(cpuTime-r.cpuTime)
	r.reportedAt, r.cpuTime = now, cpuTime
	if includesSizes {
		r.sizeAt = now
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	report.MemoryBytes = int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	return report
}

func (n *Node) runHeartbeats() {
	collector := reporter{node: n, reportedAt: time.Now(), cpuTime: n.config.ReadCPUTime()}
	reports := make(chan *cluster.Heartbeat, 1)
	missedReportCount := 0
	response := &cluster.HeartbeatResponse{}
	var resolvedBefore uint64
	ticker := time.NewTicker(cluster.HeartbeatInterval)
	defer ticker.Stop()
	for n.ctx.Err() == nil {
		if missedReportCount == 0 {
			go func(previous *cluster.HeartbeatResponse) { reports <- collector.collectReport(previous) }(response)
		}
		heartbeat := &cluster.Heartbeat{ResolvedBefore: resolvedBefore}
		select {
		case heartbeat = <-reports:
			resolvedBefore = heartbeat.ResolvedBefore
			missedReportCount = 0
		case <-time.After(reportTimeout):
			missedReportCount++
		}
		if missedReportCount == maxMissedReportCount {
			n.stop(errEngineStuck)
			return
		}
		response = n.sendHeartbeat(heartbeat)
		time.Sleep(minHeartbeatGap)
		select {
		case <-ticker.C:
		case <-n.heartbeatNeeded:
		case <-n.ctx.Done():
		}
	}
}

func (n *Node) sendHeartbeat(heartbeat *cluster.Heartbeat) *cluster.HeartbeatResponse {
	log, clock := n.Engine.Log, n.Engine.Clock
	heartbeat.Node, heartbeat.Clock = n.ID, clock.Now()
	heartbeat.DurableSlot, heartbeat.LogStallNanos = log.GetDurableSlot(), int64(log.GetStall())
	heartbeat.Checkpoint = n.checkpoints.latest.Load()
	heartbeat.IsReady, heartbeat.IsLeaving = n.isReady.Load(), n.isLeaving.Load()
	heartbeat.Usage = cluster.NewUsage(n.Store)
	heartbeat.Usage.SingleNodeCommits = n.Engine.Statistics.SingleNodeCommits.Load()
	heartbeat.Usage.MultiNodeCommits = n.Engine.Statistics.MultiNodeCommits.Load()
	ctx, cancel := context.WithTimeout(n.ctx, heartbeatTimeout)
	defer cancel()
	response := &cluster.HeartbeatResponse{}
	if err := n.cluster.CallController(ctx, cluster.MethodHeartbeat, heartbeat, response); err != nil {
		response = &cluster.HeartbeatResponse{}
	}
	clock.Observe(response.Clock)
	n.adaptToLoad(heartbeat)
	if err := n.checkHistory(n.cluster.GetView()); err != nil {
		n.stop(err)
	}
	if response.IsFenced || n.cluster.GetView().IsFenced(n.ID) {
		log.StartProof() // only storage can fence the node, so an idle one must write to find out
	}
	return response
}

// adaptToLoad sets the intervals of slots and witness checks.
func (n *Node) adaptToLoad(heartbeat *cluster.Heartbeat) {
	liveCount := 0
	for _, node := range n.cluster.GetView().Nodes {
		if node.IsLive() {
			liveCount++
		}
	}
	pace := wal.ChoosePace(liveCount)
	if fixed := n.config.SlotInterval; fixed != 0 {
		pace = wal.Pace{Shortest: fixed, Longest: fixed}
	}
	n.Engine.Log.SetPace(pace)
	if capacity := float64(heartbeat.IntervalNanos) * n.config.Cores; capacity > 0 {
		n.witnesses.ObserveLoad(float64(heartbeat.CpuNanos)/capacity, liveCount)
	}
}
