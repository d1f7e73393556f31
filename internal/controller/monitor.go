package controller

import (
	"fmt"
	"maps"
	"math"
	"sync"
	"time"

	"spate/internal/base/decay"
	"spate/internal/base/hlc"
	"spate/internal/cluster"
	"spate/internal/controller/liveness"
	"spate/internal/rpc"
)

const (
	// processTimeout is how long a proxy or standby counts as present after a heartbeat.
	processTimeout = 4 * cluster.ProxyHeartbeatInterval
	// rateWindow is the time constant of the request rates in Status.
	rateWindow = time.Second
	// A node is starved if its withheldShare, which has the time constant starvationWindow, exceeds maxWithheldShare.
	starvationWindow = 2 * time.Second
	maxWithheldShare = 0.5
	// Transactions can delay the drain of a leaving node for plannedDrainDelay, which leaves half of the time after SIGTERM for
	// the rest. For a node that is replaced after a fault, failureDrainDelay permits one postponement.
	plannedDrainDelay = 12 * time.Second
	failureDrainDelay = 2 * time.Second
)

// health is what a node's heartbeats say about it.
type health struct {
	hasReported bool
	conn        *rpc.Conn

	durableSlot    uint64
	checkpoint     *cluster.CheckpointReference
	resolvedBefore uint64

	isReady, isAlarmed bool
	// isLeaving means that the node must be drained: it has asked for that, is slow, or is in a zone with too many.
	isLeaving bool
	// urgentAt is when the moves of a leaving node stop waiting for transactions.
	urgentAt time.Time
	// isDrained means that the node is sealed because it has given up its ranges.
	isDrained bool
	// activeAt is when the node last coordinated a transaction.
	activeAt                 time.Time
	requestRate, refusalRate float64
	queueDelay               time.Duration
	memoryBytes              int64
	// withheldShare is the recent share of time in which the node should have run and got no CPU time.
	withheldShare float64
}

// setLeaving never postpones the urgency of a node that is leaving already.
func (h *health) setLeaving(urgentAt time.Time) {
	if !h.isLeaving || urgentAt.Before(h.urgentAt) {
		h.isLeaving, h.urgentAt = true, urgentAt
	}
}

// hasUrgentMoves reports whether the moves from the node abort even protected transactions, without a postponement.
func (h health) hasUrgentMoves() bool {
	return h.isAlarmed || h.isLeaving && time.Now().After(h.urgentAt)
}

type processKey struct {
	address string
	pid     int64
	host    string
}

// processReport describes the last heartbeat of a proxy or a standby.
type processReport struct {
	receivedAt time.Time
	zone       string
}

// monitor holds the latest heartbeats, and the failure detector that they feed. Its lock is never held for long, so
// heartbeats stay off the busy path.
type monitor struct {
	clock *hlc.Clock

	mu                sync.Mutex
	detector          *liveness.Detector
	nodes             map[uint64]*health
	proxies, standbys map[processKey]processReport
	// These are fields of cluster.HeartbeatResponse, and come from one view.
	resolvedBefore, othersResolvedBefore, nextNodeID uint64
	laggingNodes                                     []uint64
}

func newMonitor(now time.Time, view *cluster.View) *monitor {
	return &monitor{
		clock: hlc.NewRelayClock(time.Now), detector: liveness.NewDetector(now), nodes: map[uint64]*health{}, nextNodeID: view.NextNodeId,
		proxies: map[processKey]processReport{}, standbys: map[processKey]processReport{},
	}
}

func (m *monitor) inheritHeartbeatGaps(view *cluster.View, observer *liveness.Observer) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, durableSlot := range m.detector.InheritHeartbeatGaps(time.Now(), view, observer) {
		m.getNode(time.Now(), id).durableSlot = durableSlot
	}
}

// getNode requires m.mu.
func (m *monitor) getNode(now time.Time, id uint64) *health {
	node := m.nodes[id]
	if node == nil {
		node = &health{activeAt: now}
		m.nodes[id] = node
	}
	return node
}

func (m *monitor) getHealth(id uint64) health {
	m.mu.Lock()
	defer m.mu.Unlock()
	if node := m.nodes[id]; node != nil {
		return *node
	}
	return health{}
}

func (m *monitor) updateDetector(update func(*liveness.Detector)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	update(m.detector)
}

// isHealthy reports whether the node can take part in a handoff.
func (m *monitor) isHealthy(id uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.detector.IsHealthy(time.Now(), id)
}

// isReady reports whether the node is healthy and has loaded the catalog.
func (m *monitor) isReady(id uint64) bool { return m.getHealth(id).isReady && m.isHealthy(id) }

func (m *monitor) getResolvedBefore() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.resolvedBefore
}

func (m *monitor) observeHeartbeat(now time.Time, conn *rpc.Conn, heartbeat *cluster.Heartbeat) *cluster.HeartbeatResponse {
	m.clock.Observe(min(heartbeat.Clock, hlc.Max))
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.getNode(now, heartbeat.Node)
	evidence := m.detector.ObserveHeartbeat(now, heartbeat)
	response := &cluster.HeartbeatResponse{
		Clock: m.clock.Now(), ResolvedBefore: m.resolvedBefore, NextNodeId: m.nextNodeID, NeedsAllSizes: node.conn != conn,
		OthersResolvedBefore: m.othersResolvedBefore, LaggingNodes: m.laggingNodes,
		NeedsSlot: evidence.NeedsSlot, SuspectNodes: evidence.Suspects,
	}
	node.hasReported = true
	node.conn = conn
	node.durableSlot = max(node.durableSlot, heartbeat.DurableSlot)
	if heartbeat.Checkpoint != nil && (node.checkpoint == nil || heartbeat.Checkpoint.Sequence > node.checkpoint.Sequence) {
		node.checkpoint = heartbeat.Checkpoint
	}
	node.resolvedBefore = heartbeat.ResolvedBefore
	node.memoryBytes = heartbeat.MemoryBytes
	node.isReady = heartbeat.IsReady
	if heartbeat.IsLeaving {
		node.setLeaving(now.Add(plannedDrainDelay))
	}
	requests := heartbeat.Requests
	if requests.GetCompletedCount() > 0 || heartbeat.OpenTransactionCount > 0 {
		node.activeAt = now
	}
	if interval := time.Duration(heartbeat.IntervalNanos); interval > 0 {
		decay.UpdateAverage(&node.requestRate, float64(requests.GetCompletedCount())/interval.Seconds(), interval, rateWindow)
		decay.UpdateAverage(&node.refusalRate, float64(requests.GetRefusedCount())/interval.Seconds(), interval, rateWindow)
		withheldShare := min(max(float64(heartbeat.PausedNanos)/float64(interval), float64(heartbeat.StolenShare)), 1)
		// One long pause has ended by the time it is reported.
		decay.UpdateAverage(&node.withheldShare, withheldShare, min(interval, 2*cluster.HeartbeatInterval), starvationWindow)
		node.queueDelay = time.Duration(requests.GetQueueDelayNanos())
	}
	return response
}

func (m *monitor) setAlarmed(id uint64, isAlarmed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.getNode(time.Now(), id).isAlarmed = isAlarmed
}

func (m *monitor) markLeaving(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.getNode(time.Now(), id).setLeaving(time.Now().Add(plannedDrainDelay))
}

func (m *monitor) markDrained(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.getNode(time.Now(), id).isDrained = true
}

// findings is the result of one tick of failure detection.
type findings struct {
	failures []liveness.Failure
	probes   []liveness.Probe
	// disconnected holds the live nodes that have no connection to the controller.
	disconnected []uint64
}

func (m *monitor) checkNodes(now time.Time, view *cluster.View) (found findings) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pruneAbsent(now, view)
	m.updateResolvedBefore(now, view)
	found.failures, found.probes = m.detector.Check(now, view)
	for _, failure := range found.failures {
		if node := m.nodes[failure.Node]; failure.CanDrain {
			node.setLeaving(now.Add(failureDrainDelay))
		} else {
			node.isLeaving = false
		}
	}
	for _, node := range view.Nodes {
		if conn := m.nodes[node.Id].conn; node.IsLive() && (conn == nil || conn.Context().Err() != nil) {
			found.disconnected = append(found.disconnected, node.Id)
		}
	}
	return found
}

// pruneAbsent requires m.mu.
func (m *monitor) pruneAbsent(now time.Time, view *cluster.View) {
	if len(m.nodes) > len(view.Nodes) {
		maps.DeleteFunc(m.nodes, func(id uint64, _ *health) bool { return id < view.NextNodeId && view.GetNode(id) == nil })
	}
	isAbsent := func(_ processKey, report processReport) bool { return now.Sub(report.receivedAt) > processTimeout }
	maps.DeleteFunc(m.proxies, isAbsent)
	maps.DeleteFunc(m.standbys, isAbsent)
}

// maxLaggingNodes bounds the nodes whose unresolved prepares make only their own participants keep votes.
const maxLaggingNodes = 16

// updateResolvedBefore also creates the health of every node in view. It requires m.mu.
func (m *monitor) updateResolvedBefore(now time.Time, view *cluster.View) {
	const maxLag = uint64(2 * time.Second)
	clock := m.clock.Now()
	var lowest, lowestOfOthers uint64 = math.MaxUint64, math.MaxUint64
	var laggingNodes []uint64
	for _, node := range view.Nodes {
		state := m.getNode(now, node.Id)
		if node.State == cluster.NodeState_RECOVERED {
			continue
		}
		lowest = min(lowest, state.resolvedBefore)
		if state.resolvedBefore+maxLag < clock && len(laggingNodes) < maxLaggingNodes {
			laggingNodes = append(laggingNodes, node.Id)
		} else {
			lowestOfOthers = min(lowestOfOthers, state.resolvedBefore)
		}
	}
	if lowest == math.MaxUint64 {
		lowest = 0
	}
	if lowestOfOthers == math.MaxUint64 {
		lowestOfOthers = 0
	}
	m.resolvedBefore = lowest
	m.nextNodeID = view.NextNodeId
	m.othersResolvedBefore = lowestOfOthers
	m.laggingNodes = laggingNodes
}

func (m *monitor) observeProxy(key processKey, heartbeat *cluster.ProxyHeartbeat, isLocal bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.proxies[key] = processReport{time.Now(), heartbeat.Zone}
	m.detector.ObserveProxy(time.Now(), fmt.Sprint(key), heartbeat, isLocal)
}

func (m *monitor) observeStandby(key processKey, zone string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.standbys[key] = processReport{time.Now(), zone}
}

// hasLateStandby reports whether a standby has missed a heartbeat within processTimeout.
func (m *monitor) hasLateStandby() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, report := range m.standbys {
		if time.Since(report.receivedAt) >= challengeDelay {
			return true
		}
	}
	return false
}
