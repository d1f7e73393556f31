package controller

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"spate/internal/cluster"
	"spate/internal/hlc"
	"spate/internal/rpc"
)

const (
	// A node that is silent for lateThreshold gets no ranges, and is probed.
	lateThreshold = 3 * cluster.HeartbeatInterval
	// silenceTimeout without a heartbeat or a new log slot normally ends in a seal. maxSilenceTimeout applies
	// instead if most nodes are silent or the rate limit is reached. A node whose log still grows serves its
	// clients, and is sealed only after maxHeartbeatGap.
	silenceTimeout    = 600 * time.Millisecond
	maxSilenceTimeout = 1500 * time.Millisecond
	maxHeartbeatGap   = 4 * time.Second
	// A node that reported a queue of overloadQueueDelay within overloadMemory also gets maxSilenceTimeout.
	overloadQueueDelay = 90 * time.Millisecond
	overloadMemory     = 2 * time.Second
	// A silence or stall that ended by itself shows overload. It extends the timeouts of all nodes to a
	// multiple of its length, which halves every delayHalfLife. See journal/failure-detection.md.
	silenceRatio  = 2
	stallRatio    = 4
	delayHalfLife = 5 * time.Second
	// firstHeartbeatGrace lets a node find a new controller, or start its loops after it registered.
	firstHeartbeatGrace = time.Second
	// A log stalled for stallTimeout is the node's fault if most other active logs advanced meanwhile,
	// and a probe found it cut off. After maxStallTimeout it is, because this controller would have stepped
	// down in a storage outage.
	stallThreshold  = 300 * time.Millisecond
	stallTimeout    = 1200 * time.Millisecond
	maxStallTimeout = 10 * time.Second
	// unreachableTimeout is how long most proxies must report a node.
	unreachableTimeout = time.Second
	// processTimeout is how long a proxy or standby counts as present after a heartbeat.
	processTimeout = 4 * cluster.ProxyHeartbeatInterval
	// Seals on weak evidence are limited to a burst of a tenth of the nodes, renewed in sealBurstInterval.
	sealBurstInterval = 5 * time.Second
	// rateWindow is the time constant of the request rates in Status.
	rateWindow = time.Second
)

// health is what heartbeats and probes say about one node.
type health struct {
	// heardAt is the last heartbeat, or a later time before which silence does not count.
	heardAt     time.Time
	hasReported bool
	conn        *rpc.Conn
	isRefused   bool
	// loggedAt is when a probe last found a new slot of the silent node, and probedSlot is that slot.
	loggedAt   time.Time
	probedSlot uint64
	// isCutOff reports that storage answered the last probe promptly, and had none of the stalled log's later slots.
	isCutOff bool

	durableSlot           uint64
	slotRate              float64
	advancedAt, stalledAt time.Time
	logStall              time.Duration
	unreachableSince      time.Time
	isSuspected           bool

	checkpoint     *cluster.CheckpointReference
	resolvedBefore uint64

	isReady, isLeaving, isAlarmed bool
	// activeAt is when the node last coordinated a transaction, and overloadedAt when it last had a long queue.
	activeAt, overloadedAt   time.Time
	requestRate, refusalRate float64
	queueDelay               time.Duration
	memoryBytes              int64
}

// decayingPeak is the longest of the recorded delays, each halved every delayHalfLife.
type decayingPeak struct {
	delay      time.Duration
	recordedAt time.Time
}

func (p *decayingPeak) get(now time.Time) time.Duration {
	return time.Duration(float64(p.delay) * math.Exp2(-max(now.Sub(p.recordedAt), 0).Seconds()/delayHalfLife.Seconds()))
}

func (p *decayingPeak) record(now time.Time, delay time.Duration) {
	if delay > p.get(now) {
		p.delay, p.recordedAt = delay, now
	}
}

type processKey struct {
	address string
	pid     int64
	host    string
}

type processReport struct {
	heardAt          time.Time
	unreachableNodes []uint64
}

// monitor is the failure detector. It does no I/O, and its lock is never held for long, so heartbeats
// stay off the busy path.
type monitor struct {
	clock *hlc.Clock

	mu                         sync.Mutex
	nodes                      map[uint64]*health
	proxies, standbys          map[processKey]processReport
	startedAt                  time.Time
	checkedAt                  time.Time
	endedSilences, endedStalls decayingPeak
	// sealDebt is the used part of the rate limit's burst.
	sealDebt float64
	// resolvedBefore and nextNodeID come from one view.
	resolvedBefore, nextNodeID uint64
}

func newMonitor(now time.Time, view *cluster.View) *monitor {
	return &monitor{
		clock: hlc.NewClock(time.Now), nodes: map[uint64]*health{}, startedAt: now, checkedAt: now, nextNodeID: view.NextNodeId,
		proxies: map[processKey]processReport{}, standbys: map[processKey]processReport{},
	}
}

// getNode requires m.mu.
func (m *monitor) getNode(now time.Time, id uint64) *health {
	node := m.nodes[id]
	if node == nil {
		node = &health{heardAt: now.Add(firstHeartbeatGrace), activeAt: now}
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

func (m *monitor) editHealth(id uint64, edit func(*health)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	edit(m.getNode(time.Now(), id))
}

// isHealthy reports whether the node can take part in a handoff.
func (m *monitor) isHealthy(id uint64) bool {
	node := m.getHealth(id)
	return node.hasReported && !node.isSuspected && !node.isRefused && time.Since(node.heardAt) < lateThreshold && node.logStall < stallTimeout/2
}

func (m *monitor) getResolvedBefore() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.resolvedBefore
}

func (m *monitor) observe(now time.Time, conn *rpc.Conn, heartbeat *cluster.Heartbeat, isAlarmed bool) *cluster.HeartbeatResponse {
	m.clock.Observe(min(heartbeat.Clock, hlc.Max))
	m.mu.Lock()
	defer m.mu.Unlock()
	node := m.getNode(now, heartbeat.Node)
	response := &cluster.HeartbeatResponse{
		Clock: m.clock.Now(), ResolvedBefore: m.resolvedBefore, NextNodeId: m.nextNodeID, NeedsAllSizes: node.conn != conn,
	}
	// If this controller was paused, the gap says nothing about the node.
	if gap := now.Sub(node.heardAt); node.hasReported && gap > 0 && now.Sub(m.checkedAt) <= pauseThreshold {
		m.endedSilences.record(now, gap)
		slotCount := max(heartbeat.DurableSlot, node.durableSlot) - node.durableSlot
		node.slotRate += (1 - math.Exp(-gap.Seconds()/rateWindow.Seconds())) * (float64(slotCount)/gap.Seconds() - node.slotRate)
	}
	node.heardAt, node.hasReported, node.conn, node.isRefused, node.probedSlot = now, true, conn, false, 0
	if heartbeat.DurableSlot > node.durableSlot {
		m.endedStalls.record(now, node.logStall)
		node.durableSlot, node.advancedAt, node.isCutOff = heartbeat.DurableSlot, now, false
	}
	if node.logStall = time.Duration(heartbeat.LogStallNanos); node.logStall >= stallThreshold {
		node.stalledAt = now
	}
	if heartbeat.Checkpoint != nil && (node.checkpoint == nil || heartbeat.Checkpoint.Sequence > node.checkpoint.Sequence) {
		node.checkpoint = heartbeat.Checkpoint
	}
	node.resolvedBefore, node.memoryBytes = heartbeat.ResolvedBefore, heartbeat.MemoryBytes
	node.isReady, node.isLeaving, node.isAlarmed = heartbeat.IsReady, heartbeat.IsLeaving, isAlarmed
	requests := heartbeat.Requests
	if requests.GetCompletedCount() > 0 || heartbeat.OpenTransactionCount > 0 {
		node.activeAt = now
	}
	if interval := time.Duration(heartbeat.IntervalNanos).Seconds(); interval > 0 {
		weight := 1 - math.Exp(-interval/rateWindow.Seconds())
		node.requestRate += weight * (float64(requests.GetCompletedCount())/interval - node.requestRate)
		node.refusalRate += weight * (float64(requests.GetRefusedCount())/interval - node.refusalRate)
		if node.queueDelay = time.Duration(requests.GetQueueDelayNanos()); node.queueDelay >= overloadQueueDelay {
			node.overloadedAt = now
		}
	}
	return response
}

// suspicion is the decision to seal a node.
type suspicion struct {
	node   uint64
	reason string
}

// nodeCounts counts the live nodes by what their heartbeats show.
type nodeCounts struct{ live, late, stalled, advancing int }

// check returns the nodes to seal, and those whose silence or stall a probe could explain.
func (m *monitor) check(now time.Time, view *cluster.View) (suspicions []suspicion, late []*cluster.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	elapsed := now.Sub(m.checkedAt)
	m.checkedAt = now
	m.forgetAbsent(now, view)
	if elapsed > pauseThreshold {
		for _, node := range m.nodes {
			node.heardAt, node.logStall, node.unreachableSince = now, 0, time.Time{}
		}
	}
	m.updateResolvedBefore(now, view)
	var counts nodeCounts
	for _, node := range view.Nodes {
		state := m.nodes[node.Id]
		if !node.IsLive() || state.isSuspected {
			continue
		}
		counts.live++
		isLate := now.Sub(state.heardAt) >= lateThreshold
		if isLate || state.logStall >= stallTimeout/2 || state.conn == nil || state.conn.Context().Err() != nil {
			late = append(late, node)
		}
		switch {
		case isLate:
			counts.late++
		case state.logStall >= stallThreshold:
			counts.stalled++
		case now.Sub(state.advancedAt) < stallTimeout && now.Sub(state.stalledAt) > stallTimeout:
			counts.advancing++
		}
	}
	burst := math.Ceil(float64(counts.live) / 10)
	m.sealDebt = max(0, m.sealDebt-burst*elapsed.Seconds()/sealBurstInterval.Seconds())
	reportCounts := m.countUnreachableReports(counts.live)
	for _, node := range view.Nodes {
		state := m.nodes[node.Id]
		if !node.IsLive() || state.isSuspected {
			continue
		}
		if 2*reportCounts[node.Id] <= len(m.proxies) {
			state.unreachableSince = time.Time{}
		} else if state.unreachableSince.IsZero() {
			state.unreachableSince = now
		}
		reason, isCertain := m.diagnose(now, state, counts)
		if reason == "" || !isCertain && m.sealDebt+1 > burst {
			continue
		}
		if !isCertain {
			m.sealDebt++
		}
		state.isSuspected, suspicions = true, append(suspicions, suspicion{node.Id, reason})
	}
	return suspicions, late
}

// diagnose returns why the node should be sealed, or "". A certain failure is exempt from the rate limit.
func (m *monitor) diagnose(now time.Time, node *health, counts nodeCounts) (reason string, isCertain bool) {
	heartbeatGap := now.Sub(node.heardAt)
	silence := min(heartbeatGap, now.Sub(node.loggedAt))
	isExplained := counts.late > 1 && 2*counts.late > counts.live || node.heardAt.Sub(node.overloadedAt) < overloadMemory
	usualSilence, usualStall := silenceRatio*m.endedSilences.get(now), stallRatio*m.endedStalls.get(now)
	switch {
	case node.isRefused:
		return "it refuses connections", true
	case silence >= maxSilenceTimeout, heartbeatGap >= maxHeartbeatGap, silence >= max(silenceTimeout, usualSilence) && !isExplained:
		return fmt.Sprintf("no heartbeat for %s", heartbeatGap.Round(time.Millisecond)), silence >= maxSilenceTimeout
	case node.logStall >= max(stallTimeout, usualStall) && node.isCutOff && counts.advancing >= counts.stalled && heartbeatGap < lateThreshold,
		min(node.logStall, now.Sub(m.startedAt)) >= max(maxStallTimeout, usualStall):
		return fmt.Sprintf("its log has stalled for %s", node.logStall.Round(time.Millisecond)), false
	case !node.unreachableSince.IsZero() && now.Sub(node.unreachableSince) >= max(unreachableTimeout, 2*usualSilence):
		return "most proxies cannot reach it", false
	}
	return "", false
}

// countUnreachableReports ignores a proxy that reaches fewer than half of the nodes: it is the one cut off.
func (m *monitor) countUnreachableReports(liveCount int) map[uint64]int {
	counts := map[uint64]int{}
	for _, proxy := range m.proxies {
		if 2*len(proxy.unreachableNodes) <= liveCount {
			for _, id := range proxy.unreachableNodes {
				counts[id]++
			}
		}
	}
	return counts
}

func (m *monitor) forgetAbsent(now time.Time, view *cluster.View) {
	for id := range m.nodes {
		if id < view.NextNodeId && view.GetNode(id) == nil {
			delete(m.nodes, id)
		}
	}
	for _, processes := range []map[processKey]processReport{m.proxies, m.standbys} {
		for key, report := range processes {
			if now.Sub(report.heardAt) > processTimeout {
				delete(processes, key)
			}
		}
	}
}

// updateResolvedBefore also creates the health of every node in view.
func (m *monitor) updateResolvedBefore(now time.Time, view *cluster.View) {
	lowest := uint64(math.MaxUint64)
	for _, node := range view.Nodes {
		if state := m.getNode(now, node.Id); node.State != cluster.NodeState_RECOVERED {
			lowest = min(lowest, state.resolvedBefore)
		}
	}
	if lowest == math.MaxUint64 {
		lowest = 0
	}
	m.resolvedBefore, m.nextNodeID = lowest, view.NextNodeId
}

func (m *monitor) observeProcess(processes map[processKey]processReport, key processKey, unreachableNodes []uint64) {
	slices.Sort(unreachableNodes)
	m.mu.Lock()
	defer m.mu.Unlock()
	processes[key] = processReport{time.Now(), slices.Compact(unreachableNodes)}
}
