// Package liveness is the failure detector. It decides, from heartbeats, peers' reports and probes of storage, which
// compute nodes to replace. It does no I/O and reads no clock. See journal/decisions/failure-detection.md.
//
// A node needs four paths: to the controller, to storage, to the other nodes and to the proxies. A broken path has two
// ends, so each rule first collects evidence that the other end works.
package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
)

const (
	// PauseThreshold is a gap between two calls of Check which means that the controller itself was paused.
	PauseThreshold = 250 * time.Millisecond
	// lateThreshold is the delay of a heartbeat or a log slot from which the detector collects evidence.
	lateThreshold = 3 * cluster.HeartbeatInterval
	// firstHeartbeatGrace lets a node find a new controller, or start its loops after it registered.
	firstHeartbeatGrace = time.Second
	// engineStallThreshold is the wait for the engine's mutex from which a node takes no part in handoffs.
	engineStallThreshold = time.Second
	// A node counts as overloaded for overloadMemory after it reported one of these values.
	overloadQueueDelay  = 20 * time.Millisecond
	overloadTimerDelay  = 10 * time.Millisecond
	overloadUtilization = 0.7
	overloadMemory      = 2 * time.Second
	// A delay that ended by itself extends the timeouts of all nodes to delayRatio times its length, which halves
	// every delayHalfLife.
	delayRatio    = 3
	delayHalfLife = 5 * time.Second
)

// Failure is the decision to replace a node.
type Failure struct {
	Node   uint64
	Reason string
	// CanDrain means that the node is only slow, and can still release its ranges. Otherwise it must be sealed.
	CanDrain bool
	// HasExited means that the process has ended, which says nothing against its machine.
	HasExited bool
}

// Requests is the evidence that the detector asks of a node.
type Requests struct {
	// NeedsSlot asks for a log write, which shows whether storage works.
	NeedsSlot bool
	// Suspects are the nodes to ping. The slice is immutable.
	Suspects []uint64
}

// node is what the detector knows about one live node.
type node struct {
	id    uint64
	cores float64
	// isFailed and isSlow are set once Check has returned the node.
	isFailed, isSlow      bool
	hasReported, hasProxy bool
	// isSentinel is set for the nodes of cluster.State.ListSentinels.
	isSentinel bool
	// isVoter means that the node counts in isInMinority.
	isVoter bool
	// isLinked is set once the proxies have connected to the node.
	isLinked, isLogEndUnknown bool
	addedAt                   time.Time
	// heartbeatAt is the time of the last heartbeat, or a later time before which a heartbeat gap does not count.
	heartbeatAt  time.Time
	overloadedAt time.Time
	engineStall  time.Duration

	heartbeatGap heartbeatGapEvidence
	log          logEvidence
	peers        peerEvidence
	pings        pingEvidence
	delays       delayEvidence
}

func (n *node) isLate(now time.Time) bool { return now.Sub(n.heartbeatAt) >= lateThreshold }
func (n *node) isOverloaded() bool        { return n.heartbeatAt.Sub(n.overloadedAt) < overloadMemory }

// isReachable reports whether the controller and the proxies have connections to n.
func (n *node) isReachable() bool {
	return n.pings.hasResponse && n.isLinked && n.peers.proxySuspectSince.IsZero()
}

// Detector is not safe for concurrent use.
type Detector struct {
	nodes                map[uint64]*node
	proxies              map[string]proxyReport
	startedAt, checkedAt time.Time
	requests             Requests
	writes               writeEvidence
	isolation            isolation
	// endedHeartbeatGaps and endedStalls hold the delays of heartbeats and of log slots.
	endedHeartbeatGaps, endedStalls decayingPeak
	// partialFailureTimes holds when nodes that still served were replaced, within partialFailureMemory.
	partialFailureTimes []time.Time
	// A node that starts before probationEnd may run on the machine of one that was replaced.
	probationEnd time.Time
	proxyLoss    proxyLoss
	// slowStorageAt is when logCounts.isStorageSlow last held.
	slowStorageAt time.Time
}

// NewDetector returns the detector of a controller that became active at now.
func NewDetector(now time.Time) *Detector {
	return &Detector{
		nodes: map[uint64]*node{}, proxies: map[string]proxyReport{},
		startedAt: now, checkedAt: now, isolation: isolation{observedAt: now},
	}
}

func (d *Detector) getNode(now time.Time, id uint64) *node {
	n := d.nodes[id]
	if n == nil {
		n = &node{id: id, addedAt: now, heartbeatAt: now.Add(firstHeartbeatGrace)}
		n.peers.isOnProbation = now.Before(d.probationEnd)
		d.nodes[id] = n
	}
	return n
}

// ObserveHeartbeat records the heartbeat of a live node, and returns what to ask of it.
func (d *Detector) ObserveHeartbeat(now time.Time, heartbeat *cluster.Heartbeat) Requests {
	n := d.getNode(now, heartbeat.Node)
	gap := max(now.Sub(n.heartbeatAt), 0)
	if !n.hasReported || now.Sub(d.checkedAt) > PauseThreshold {
		gap = 0 // it says nothing about the node
	}
	d.endedHeartbeatGaps.record(now, min(gap, longHeartbeatTimeout)-cluster.HeartbeatInterval)
	n.hasReported = true
	n.hasProxy = heartbeat.HasProxy
	n.isLogEndUnknown = false
	d.updateProxyLinks(now, n)
	n.heartbeatAt = now
	n.heartbeatGap = heartbeatGapEvidence{}
	n.engineStall = time.Duration(heartbeat.EngineStallNanos)
	d.observePeers(now, n, heartbeat)
	isSaturated := float64(heartbeat.CpuNanos) > overloadUtilization*n.cores*float64(heartbeat.IntervalNanos)
	if isSaturated || time.Duration(heartbeat.TimerDelayNanos) >= overloadTimerDelay || time.Duration(heartbeat.Requests.GetQueueDelayNanos()) >= overloadQueueDelay {
		n.overloadedAt = now
	}
	d.endedStalls.record(now, n.log.observeHeartbeat(now, gap, heartbeat))
	n.observeThrottledPuts(now, heartbeat.Usage.GetThrottledPuts())
	n.observeDelays(gap, time.Duration(heartbeat.RoundTripNanos))
	return Requests{NeedsSlot: d.requests.NeedsSlot && n.isSentinel, Suspects: d.requests.Suspects}
}

// IsHealthy reports whether the node can take part in a handoff.
func (d *Detector) IsHealthy(now time.Time, id uint64) bool {
	n := d.nodes[id]
	return n != nil && n.hasReported && !n.isFailed && n.heartbeatGap.refusedAt.IsZero() && !n.isLate(now) && n.isReachable() &&
		n.log.stall < stallTimeout/2 && n.engineStall < engineStallThreshold && !n.peers.isOnProbation && !n.peers.isSuspected
}

// HasOutage reports whether an unresponsive node or slow storage holds up clients.
func (d *Detector) HasOutage(now time.Time) bool {
	for _, n := range d.nodes {
		if n.isLate(now) {
			return true
		}
	}
	return now.Sub(d.slowStorageAt) < stallTimeout
}

// WithdrawFailure discards the evidence against a failed node that sends heartbeats, and reports whether it has done so.
func (d *Detector) WithdrawFailure(now time.Time, id uint64) bool {
	n := d.nodes[id]
	if n == nil || n.isLate(now) {
		return false
	}
	delete(d.nodes, id)
	return true
}

// Check returns the nodes of view to replace, each once, and the probes whose results it needs. Call it several times per
// PauseThreshold.
func (d *Detector) Check(now time.Time, view *cluster.View) (failures []Failure, probes []Probe) {
	elapsed := now.Sub(d.checkedAt)
	d.checkedAt = now
	nodes := d.listNodes(now, view)
	d.admitVoters(now, nodes)
	if elapsed > PauseThreshold {
		d.discardEvidence(now, nodes)
		return nil, nil
	}
	d.updateIsolation(now)
	d.updateProxyLoss(now, nodes)
	heartbeatGaps, logs := d.countHeartbeatGaps(now, nodes), countLogs(now, nodes)
	d.requests.NeedsSlot = updateStallSeries(now, nodes) || logs.stalledCount > 0
	d.writes.observeLogs(now, nodes)
	if logs.isStorageSlow() {
		d.slowStorageAt = now
	}
	for _, n := range nodes {
		reason := cmp.Or(d.diagnoseHeartbeatGap(now, n, heartbeatGaps), d.diagnoseStall(now, n, logs))
		if reason != "" {
			n.isFailed = true
			failures = append(failures, Failure{Node: n.id, Reason: reason, HasExited: n.heartbeatGap.hasExited})
		} else if n.isLogEndUnknown {
			continue
		} else if probe, isDue := n.startProbe(now, heartbeatGaps.lateCount+logs.stalledCount); isDue {
			probe.NeedsWrite = d.writes.requestWrite(now, logs)
			probes = append(probes, probe)
		}
	}
	nodes = slices.DeleteFunc(nodes, func(n *node) bool { return n.isFailed || !n.hasReported })
	partial := slices.Concat(d.diagnosePeers(now, nodes), d.diagnoseProxies(now, nodes), d.diagnosePings(now, nodes), diagnoseDelays(elapsed, nodes))
	if now.Sub(d.isolation.observedAt) < longHeartbeatTimeout {
		partial = nil // after a cut, reports are stale until their senders have dialled anew
	}
	return append(failures, d.limitPartialFailures(now, partial, nodes)...), probes
}

// listNodes returns the live nodes of view that have not failed, and forgets the fenced ones.
func (d *Detector) listNodes(now time.Time, view *cluster.View) []*node {
	nodes, liveCount := make([]*node, 0, len(view.Nodes)), 0
	for _, entry := range view.Nodes {
		if !entry.IsLive() {
			continue
		}
		liveCount++
		n := d.getNode(now, entry.Id)
		n.cores = entry.Cores
		n.isSentinel = false
		if !n.isFailed {
			nodes = append(nodes, n)
		}
	}
	for _, entry := range view.ListSentinels() {
		d.nodes[entry.Id].isSentinel = true
	}
	if len(d.nodes) > liveCount {
		maps.DeleteFunc(d.nodes, func(id uint64, _ *node) bool { return view.IsFenced(id) })
	}
	return nodes
}

// discardEvidence restarts every timeout, after a pause in which the controller could receive nothing.
func (d *Detector) discardEvidence(now time.Time, nodes []*node) {
	clear(d.proxies)
	d.isolation.since = time.Time{}
	d.proxyLoss.since = time.Time{}
	for _, n := range nodes {
		if n.heartbeatAt.Before(now) {
			n.heartbeatAt = now
		}
		n.heartbeatGap = heartbeatGapEvidence{}
		n.pings = pingEvidence{hasResponse: n.pings.hasResponse}
		n.log.stall = 0
		n.peers = peerEvidence{isOnProbation: n.peers.isOnProbation}
	}
}

// partialFailureMemory is how long the replacement of a node that still served counts against further ones.
const partialFailureMemory = 30 * time.Second

// limitPartialFailures returns the candidates that may be replaced. They still serve, and the evidence is relative to the
// other nodes, so at most half of the cluster is replaced within partialFailureMemory. Nodes on probation own no
// ranges, and do not count.
func (d *Detector) limitPartialFailures(now time.Time, candidates []Failure, nodes []*node) (failures []Failure) {
	d.partialFailureTimes = slices.DeleteFunc(d.partialFailureTimes, func(at time.Time) bool { return now.Sub(at) >= partialFailureMemory })
	isCounted := func(n *node) bool { return !n.isSlow && !n.peers.isOnProbation }
	remainingCount := 0
	for _, n := range nodes {
		if isCounted(n) {
			remainingCount++
		}
	}
	for _, candidate := range candidates {
		n := d.nodes[candidate.Node]
		if n.isFailed || isCounted(n) && len(d.partialFailureTimes)+1 >= remainingCount {
			continue
		}
		d.probationEnd = now.Add(partialFailureMemory)
		if isCounted(n) {
			d.partialFailureTimes = append(d.partialFailureTimes, now)
			remainingCount--
		}
		n.isSlow = candidate.CanDrain
		n.isFailed = !candidate.CanDrain
		failures = append(failures, candidate)
	}
	return failures
}

// decayingPeak is the longest of the recorded delays, each halved every delayHalfLife.
type decayingPeak struct {
	delay      time.Duration
	recordedAt time.Time
}

func (p *decayingPeak) getDelay(now time.Time) time.Duration {
	return decay.ApplyHalfLife(p.delay, now.Sub(p.recordedAt), delayHalfLife)
}

func (p *decayingPeak) record(now time.Time, delay time.Duration) {
	if delay > 0 && delay > p.getDelay(now) {
		*p = decayingPeak{delay, now}
	}
}

// extendTimeout returns timeout, or more after recent delays.
func (p *decayingPeak) extendTimeout(now time.Time, timeout time.Duration) time.Duration {
	return max(timeout, delayRatio*p.getDelay(now))
}
