package compute

import (
	"context"
	"fmt"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"spate/internal/base/wakeup"
	"spate/internal/cluster"
	"spate/internal/engine/nodestate"
	"spate/internal/engine/wal"
	"spate/internal/kv/tuning"
	"spate/internal/objstore"
)

const (
	heartbeatTimeout = time.Second
	// minHeartbeatGap bounds the rate of early heartbeats.
	minHeartbeatGap = 25 * time.Millisecond
	// reportTimeout is the time since the last heartbeat after which the next leaves without the engine's figures, so
	// that a node busy with one large commit is not taken for dead.
	reportTimeout = cluster.HeartbeatInterval + minHeartbeatGap
	sizeInterval  = time.Second
	// maxMissedReportCount is how many consecutive heartbeats may lack the engine's figures, while no slot becomes durable,
	// before the node stops.
	// Unlike a duration, a count does not advance while the process is paused.
	maxMissedReportCount = 40
)

var errEngineStuck = fmt.Errorf("the transaction engine has not responded for %d heartbeats", maxMissedReportCount)

func (n *Node) requestHeartbeat() { wakeup.Send(n.heartbeatNeeded) }

// reporter collects the parts of a heartbeat that need the engine's mutex.
type reporter struct {
	node               *Node
	reportedAt, sizeAt time.Time
	cpuTime            time.Duration
	// stolenShare is measured only once a second on an idle node.
	stolenShare float32
	missCount   int64
	// needsAllSizes is set by a response, and cleared by the next report.
	needsAllSizes atomic.Bool
}

func (r *reporter) collectReport(previous *cluster.HeartbeatResponse) *cluster.Heartbeat {
	n := r.node
	n.Engine.PruneDecisions(nodestate.Watermark{
		NextNode: previous.GetNextNodeId(), All: previous.GetResolvedBefore(),
		Others: previous.GetOthersResolvedBefore(), LaggingNodes: previous.GetLaggingNodes(),
	})
	if r.needsAllSizes.Load() {
		r.needsAllSizes.Store(false)
		n.Engine.ResetReportedSizes()
	}
	includesSizes := time.Since(r.sizeAt) >= sizeInterval
	report := &cluster.Heartbeat{
		ResolvedBefore: n.Engine.GetResolvedBefore(), Partitions: n.Engine.TakeLoad(includesSizes, n.Engine.Scheduler.TakeLongWork()),
		Requests:     n.sessions.TakeLoad(),
		Bursts:       n.bursts.takeBursts(),
		Transactions: n.Engine.TakeTransactionSamples(),
	}
	report.PausedNanos = int64(n.pauses.takePausedTime(report.Requests.ArrivalCount > 0))
	if n.config.TakeStolenShare != nil && (includesSizes || len(report.Partitions) > 0) {
		r.stolenShare = float32(n.config.TakeStolenShare())
	}
	report.StolenShare = r.stolenShare
	missCount := n.Engine.Files.Counters.CapacityMisses.Load()
	report.Cache = &cluster.CacheLoad{
		CapacityBytes: n.config.MemoryBytes / cacheDivisor, IndexBytes: n.Engine.Files.GetIndexBytes(), CapacityMissCount: missCount - r.missCount,
	}
	r.missCount = missCount
	if n.IsDraining() {
		report.OpenTransactionCount = uint32(n.sessions.GetTransactionCount())
	}
	now, cpuTime := time.Now(), n.config.ReadCPUTime()
	report.IntervalNanos = int64(now.Sub(r.reportedAt))
	report.CpuNanos = int64(cpuTime - r.cpuTime)
	if previous == nil {
		report.CpuNanos = 0 // the work of starting up is no load
	}
	r.reportedAt = now
	r.cpuTime = cpuTime
	if includesSizes {
		r.sizeAt = now
	}
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	report.MemoryBytes = int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
	return report
}

// runReports sends a report every HeartbeatInterval, and early on request. Only this goroutine waits for the engine.
func (r *reporter) runReports(reports chan<- *cluster.Heartbeat) {
	n := r.node
	ticker := time.NewTicker(cluster.HeartbeatInterval)
	defer ticker.Stop()
	for n.ctx.Err() == nil {
		select {
		case reports <- r.collectReport(n.evidence.requests.Load()):
		case <-n.ctx.Done():
		}
		time.Sleep(minHeartbeatGap)
		select {
		case <-ticker.C:
		case <-n.heartbeatNeeded:
		case <-n.ctx.Done():
		}
	}
}

func (n *Node) runHeartbeats() {
	collector := &reporter{node: n, reportedAt: time.Now(), cpuTime: n.config.ReadCPUTime()}
	reports := make(chan *cluster.Heartbeat)
	go collector.runReports(reports)
	previous, reportedAt, missedReportCount := &cluster.Heartbeat{}, time.Now(), 0
	var roundTrip time.Duration
	for {
		heartbeat := &cluster.Heartbeat{ResolvedBefore: previous.ResolvedBefore, MemoryBytes: previous.MemoryBytes, OpenTransactionCount: previous.OpenTransactionCount}
		select {
		case heartbeat = <-reports:
			reportedAt = time.Now()
			missedReportCount = 0
		case <-time.After(reportTimeout):
			heartbeat.EngineStallNanos = int64(time.Since(reportedAt))
			missedReportCount++
		case <-n.ctx.Done():
			return
		}
		if n.GetDurableSlot() > previous.DurableSlot {
			missedReportCount = 0 // other goroutines do get the mutex
		}
		if missedReportCount == maxMissedReportCount {
			n.stop(errEngineStuck)
			return
		}
		heartbeat.RoundTripNanos = int64(roundTrip)
		start := time.Now()
		response := n.sendHeartbeat(heartbeat)
		roundTrip = n.lossProbes.takeSample(time.Since(start))
		previous = heartbeat
		n.evidence.requests.Store(response)
		if response.NeedsAllSizes {
			collector.needsAllSizes.Store(true)
		}
	}
}

func (n *Node) sendHeartbeat(heartbeat *cluster.Heartbeat) *cluster.HeartbeatResponse {
	log, clock := n.Engine.Log, n.Engine.Clock
	heartbeat.Node = n.ID
	heartbeat.Clock = clock.Now()
	heartbeat.DurableSlot = log.GetDurableSlot()
	heartbeat.PeerDurableSlots = n.collectPeerDurableSlots()
	heartbeat.LogStallNanos = int64(log.GetStall())
	heartbeat.IsStoreFull = heartbeat.LogStallNanos > 0 && objstore.NewReliable(n.Store).IsFull()
	peers := n.evidence.peers.Load()
	heartbeat.DelayedNodes, heartbeat.UnreachableNodes = peers.delayed, peers.unreachable
	heartbeat.TimerDelayNanos = n.evidence.timerDelayNanos.Load()
	heartbeat.ProofSlot = n.evidence.proofSlot.Load()
	heartbeat.AcknowledgedSlotEnd = log.GetAcknowledgedSlotEnd()
	heartbeat.Checkpoint = n.checkpoints.latest.Load()
	heartbeat.HasProxy = n.sessions.HasProxy()
	heartbeat.IsReady = n.isReady.Load()
	heartbeat.IsLeaving = n.isLeaving.Load()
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

// collectPeerDurableSlots omits the peers that show no sign of a failure, so that heartbeats do not grow with the cluster.
func (n *Node) collectPeerDurableSlots() map[uint64]uint64 {
	durableSlots, suspects := map[uint64]uint64{}, n.evidence.requests.Load().GetSuspectNodes()
	for _, peer := range n.cluster.GetView().Nodes {
		durableSlot := n.Engine.GetPeerDurableSlot(peer.Id)
		if durableSlot == 0 {
			continue
		}
		if conn := n.Engine.Pool.FindConn(peer.GetPeer()); conn == nil || conn.Context().Err() != nil || !peer.IsLive() || slices.Contains(suspects, peer.Id) {
			durableSlots[peer.Id] = durableSlot
		}
	}
	return durableSlots
}

// adaptToLoad sets the intervals of slots and witness checks, and the sample size of bursts.
func (n *Node) adaptToLoad(heartbeat *cluster.Heartbeat) {
	liveCount := 0
	for _, node := range n.cluster.GetView().Nodes {
		if node.IsLive() {
			liveCount++
		}
	}
	n.bursts.setNodeCount(liveCount)
	pace := wal.ChoosePace(liveCount)
	if fixed := n.config.SlotInterval; fixed != 0 {
		pace = wal.Pace{Shortest: fixed, Longest: fixed}
	}
	if !n.config.Switches.IsEnabled(tuning.RedundantSlots) {
		pace.Redundant = 0
	}
	pace.RedundantRecordRate = n.config.Switches.GetThreshold(tuning.RedundantRecordRate, pace.RedundantRecordRate)
	n.Engine.Log.SetPace(pace)
	if capacity := float64(heartbeat.IntervalNanos) * n.config.Cores; capacity > 0 {
		arrivalCount := heartbeat.Requests.GetArrivalCount() + heartbeat.Requests.GetRemoteArrivalCount()
		n.witnesses.ObserveLoad(float64(heartbeat.CpuNanos)/capacity, float64(arrivalCount)/time.Duration(capacity).Seconds(), liveCount)
	}
}
