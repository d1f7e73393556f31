package liveness

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// isolationTimeout is how long the controller must have lost most nodes before it offers its term to a standby. That
// happens before longHeartbeatTimeout ends.
const isolationTimeout = 700 * time.Millisecond

// isInMinority reports whether most nodes are lost, which suggests a fault at the controller's end. If exactly half are, it
// reports whether most of the proxies that ran with them have been unresponsive after since.
func (d *Detector) isInMinority(since time.Time, isLost func(*node) bool) bool {
	var nodeCount, lostCount int
	var lostAt time.Time
	for _, n := range d.nodes {
		if n.isFailed || !n.isVoter {
			continue
		}
		nodeCount++
		if isLost(n) {
			lostCount++
			if lostAt.IsZero() || n.heartbeatAt.Before(lostAt) {
				lostAt = n.heartbeatAt
			}
		}
	}
	if lostCount == 0 || 2*lostCount != nodeCount {
		return 2*lostCount > nodeCount
	}
	proxyCount, unresponsiveCount := 0, 0
	for _, report := range d.proxies {
		if report.isCurrent(lostAt) {
			proxyCount++
			if !report.receivedAt.After(since) {
				unresponsiveCount++
			}
		}
	}
	return 2*unresponsiveCount > proxyCount
}

// HasMajoritySince reports whether most of the cluster has sent a heartbeat after since, and accepts the controller's connections.
func (d *Detector) HasMajoritySince(since time.Time) bool {
	return !d.isInMinority(since, func(n *node) bool { return !n.hasReported || !n.heartbeatAt.After(since) || n.pings.isFailing() })
}

// admitVoters lets new nodes count toward a majority only while the controller has one. Otherwise an isolated controller
// would gain it by starting nodes on its own machine.
func (d *Detector) admitVoters(now time.Time, nodes []*node) {
	if slices.ContainsFunc(nodes, func(n *node) bool { return !n.isVoter }) && d.HasMajoritySince(now.Add(-lateThreshold)) {
		for _, n := range nodes {
			n.isVoter = true
		}
	}
}

// isolation describes the controller's own loss of most nodes.
type isolation struct {
	// since is zero unless the loss lasts. observedAt is when it was last seen, or the start of the term.
	since, observedAt time.Time
}

func (d *Detector) updateIsolation(now time.Time) {
	if d.isInMinority(now.Add(-lateThreshold), func(n *node) bool { return n.isLate(now) || n.pings.isFailing() }) {
		d.isolation = isolation{since: cmp.Or(d.isolation.since, now), observedAt: now}
	} else {
		d.isolation.since = time.Time{}
	}
}

// IsIsolated reports whether a standby that reaches most nodes should take over.
func (d *Detector) IsIsolated() bool {
	return !d.isolation.since.IsZero() && d.isolation.observedAt.Sub(d.isolation.since) >= isolationTimeout
}

// proxyLossTimeout lets a proxy that has just started, or was paused, connect to the controller.
const proxyLossTimeout = 2 * time.Second

// proxyLoss describes the controller's own loss of all proxies.
type proxyLoss struct {
	// heartbeatAt is zero until a proxy sends a heartbeat in this term. since is zero unless the loss lasts.
	heartbeatAt, since time.Time
}

func (d *Detector) updateProxyLoss(now time.Time, nodes []*node) {
	loss, usedCount := &d.proxyLoss, 0
	for _, n := range nodes {
		if n.hasProxy && !n.isLate(now) {
			usedCount++
		}
	}
	if !loss.heartbeatAt.IsZero() && now.Sub(loss.heartbeatAt) >= proxyReportTimeout && 2*usedCount > len(nodes) {
		loss.since = cmp.Or(loss.since, now)
	} else {
		loss.since = time.Time{}
	}
}

// HasLostProxies reports whether all proxies have become unresponsive in this term, although most nodes still receive from one. It is
// false for a successor that receives from none either, so two such controllers do not alternate.
func (d *Detector) HasLostProxies() bool {
	return !d.proxyLoss.since.IsZero() && d.checkedAt.Sub(d.proxyLoss.since) >= proxyLossTimeout
}

// pingEvidence describes the controller's own connection to a node, over which it delivers ranges.
type pingEvidence struct {
	hasResponse bool
	// firstFailureAt and lastFailureAt span the failed pings since the last response.
	firstFailureAt, lastFailureAt time.Time
}

func (p pingEvidence) isFailing() bool { return !p.firstFailureAt.IsZero() }

// ObservePing records the result of a ping from the controller.
func (d *Detector) ObservePing(now time.Time, id uint64, hasResponse bool) {
	if n := d.getNode(now, id); hasResponse {
		n.pings = pingEvidence{hasResponse: true}
	} else {
		n.pings = pingEvidence{firstFailureAt: cmp.Or(n.pings.firstFailureAt, now), lastFailureAt: now}
	}
}

// diagnosePings returns the nodes that send heartbeats, but that the controller cannot connect to.
func (d *Detector) diagnosePings(now time.Time, nodes []*node) (failures []Failure) {
	for _, n := range nodes {
		if n.isLate(now) {
			n.pings.firstFailureAt = n.pings.lastFailureAt
		} else if duration := n.pings.lastFailureAt.Sub(n.pings.firstFailureAt); duration >= d.getReportTimeout(now, n) {
			failures = append(failures, Failure{Node: n.id, Reason: fmt.Sprintf("the controller could not connect to it for %s", duration.Round(time.Millisecond))})
		}
	}
	return failures
}
