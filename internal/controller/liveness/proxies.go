package liveness

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"spate/internal/cluster"
)

const (
	// A proxy's report counts for proxyReportTimeout. The proxy is remembered for proxyMemory, because one that
	// became unresponsive together with a node may still be using it.
	proxyReportTimeout = 4 * cluster.ProxyHeartbeatInterval
	proxyMemory        = 10 * time.Minute
	// A gap of proxyLateThreshold between two heartbeats suggests a retransmission.
	proxyLateThreshold = cluster.ProxyHeartbeatInterval + 150*time.Millisecond
	// proxyDialTimeout bounds the wait for a proxy's first dial of a node. A proxy with a stale view never makes it.
	proxyDialTimeout = 5 * time.Second
)

type proxyReport struct {
	receivedAt time.Time
	// unreachable and connecting are ascending.
	unreachable, connecting []uint64
	highestNode             uint64
	delayed                 []uint64
	// history and lateAt, the arrival of the last late heartbeat, pass from one report to the next.
	history pathHistory
	lateAt  time.Time
	// isLossy is the result of isLossyEnd.
	isLossy bool
	// isLocal means that the proxy runs on the controller's machine, and so shares its network faults.
	isLocal bool
}

func (r proxyReport) isCurrent(now time.Time) bool { return now.Sub(r.receivedAt) < proxyReportTimeout }

func (r proxyReport) isLate(now time.Time) bool { return now.Sub(r.receivedAt) >= proxyLateThreshold }

// hasOtherDelay reports whether the proxy has had a delay within window that its unreachable nodes do not explain.
func (r proxyReport) hasOtherDelay(now time.Time, window time.Duration) bool {
	for _, recoveredAt := range r.history {
		if now.Sub(recoveredAt) < window {
			return true
		}
	}
	return len(r.delayed) > len(r.unreachable) || r.isLate(now) || now.Sub(r.lateAt) < window
}

func (r proxyReport) isReporting(now time.Time, id uint64) bool {
	_, isFound := slices.BinarySearch(r.unreachable, id)
	return isFound && r.isCurrent(now)
}

// ObserveProxy records the heartbeat of the proxy with the given name. isLocal means that it runs on the controller's machine.
func (d *Detector) ObserveProxy(now time.Time, name string, heartbeat *cluster.ProxyHeartbeat, isLocal bool) {
	d.proxyLoss.heartbeatAt = now
	previous := d.proxies[name]
	report := proxyReport{
		receivedAt: now, highestNode: heartbeat.HighestNode, isLocal: isLocal, delayed: heartbeat.DelayedNodes,
		history: previous.history, lateAt: previous.lateAt,
		unreachable: slices.Compact(slices.Sorted(slices.Values(heartbeat.UnreachableNodes))),
		connecting:  slices.Sorted(slices.Values(heartbeat.ConnectingNodes)),
	}
	for _, id := range listRecoveredNodes(previous.delayed, report.delayed) {
		report.history.recordRecovery(now, id)
	}
	d.pruneHistory(now, report.history)
	if !previous.receivedAt.IsZero() && previous.isLate(now) {
		report.lateAt = now
	}
	delayedCount := report.history.countPaths(report.delayed)
	if now.Sub(report.lateAt) < pathMemory {
		delayedCount++ // the path to the controller
	}
	report.isLossy = d.isLossyEnd(now, report.history, delayedCount, len(d.nodes)+1)
	d.proxies[name] = report
}

// isReportReliable reports whether the proxy reaches at least half of the nodes without loss. Otherwise the fault is its own.
func (d *Detector) isReportReliable(now time.Time, report proxyReport) bool {
	return d.reachesHalfOfNodes(now, report) && !report.isLossy
}

func (d *Detector) reachesHalfOfNodes(now time.Time, report proxyReport) bool {
	return report.isCurrent(now) && 2*len(report.unreachable) <= len(d.nodes)
}

// updateProxyLinks sets n.isLinked once every reliable proxy has connected to n, and at least one that reaches any node.
func (d *Detector) updateProxyLinks(now time.Time, n *node) {
	if n.isLinked {
		return
	}
	for _, report := range d.proxies {
		_, isConnecting := slices.BinarySearch(report.connecting, n.id)
		isPending := (isConnecting || n.id > report.highestNode) && now.Sub(n.addedAt) < proxyDialTimeout
		if d.isReportReliable(now, report) && (isPending || report.isReporting(now, n.id)) ||
			report.isReporting(now, n.id) && len(report.unreachable) < len(d.nodes) && d.IsUnreachableForAllProxies(now, n.id) {
			return
		}
	}
	n.isLinked = true
}

// isUnreachableForMostProxies considers the proxies that ran at the last heartbeat of n, or since.
func (d *Detector) isUnreachableForMostProxies(now time.Time, n *node) bool {
	proxyCount, reportCount := 0, 0
	for _, report := range d.proxies {
		if report.isCurrent(n.heartbeatAt) {
			proxyCount++
		}
		if report.isReporting(now, n.id) {
			reportCount++
		}
	}
	return 2*reportCount > proxyCount
}

// isUnreachableForAnyProxy considers the proxies that reach half of the nodes. An idle one notices a loss late.
func (d *Detector) isUnreachableForAnyProxy(now time.Time, n *node) bool {
	for _, report := range d.proxies {
		if d.reachesHalfOfNodes(now, report) && report.isReporting(now, n.id) {
			return true
		}
	}
	return false
}

// isLossConfirmedByProxies is isUnreachableForMostProxies, unless only the proxies on the controller's machine say so.
func (d *Detector) isLossConfirmedByProxies(now time.Time, n *node) bool {
	for _, report := range d.proxies {
		if !report.isLocal && report.isReporting(now, n.id) {
			return d.isUnreachableForMostProxies(now, n)
		}
	}
	return false
}

// IsUnreachableForAllProxies reports whether proxies run, and none of them reaches the node.
func (d *Detector) IsUnreachableForAllProxies(now time.Time, id uint64) (isReported bool) {
	for _, report := range d.proxies {
		if report.isReporting(now, id) {
			isReported = true
		} else if report.isCurrent(now) {
			return false
		}
	}
	return isReported
}

// diagnoseProxies returns the nodes that a proxy cannot reach, although it reaches at least half of the cluster. A minority
// of the proxies must report a node for twice as long, and so must proxies that may turn out to be lossy. The first loss of
// a proxy looks like a cut, so a report that no second proxy shares needs reportTimeout more.
// One interruption also makes a proxy lossy, so a lossy proxy counts once it has had no other delay for that long.
func (d *Detector) diagnoseProxies(now time.Time, nodes []*node) (failures []Failure) {
	maps.DeleteFunc(d.proxies, func(_ string, report proxyReport) bool { return now.Sub(report.receivedAt) >= proxyMemory })
	reportCounts, isSuspect := map[uint64]int{}, map[uint64]bool{}
	isConfirmed, isConfirmedWithoutLoss, isConfirmedAfterLoss := map[uint64]bool{}, map[uint64]bool{}, map[uint64]bool{}
	for _, report := range d.proxies {
		if !d.reachesHalfOfNodes(now, report) {
			continue
		}
		for _, id := range report.unreachable {
			reportCounts[id]++
			isSuspect[id] = isSuspect[id] || !report.isLossy
			isConfirmed[id] = isConfirmed[id] || !report.isLossy && !report.isLate(now)
			isConfirmedWithoutLoss[id] = isConfirmedWithoutLoss[id] || !report.isLossy && !report.hasOtherDelay(now, delayWindow)
			isConfirmedAfterLoss[id] = isConfirmedAfterLoss[id] || !report.hasOtherDelay(now, 2*reportTimeout)
		}
	}
	for _, n := range nodes {
		d.updateProxyLinks(now, n)
		duration := updateDuration(now, &n.peers.proxyReportedSince, reportCounts[n.id] > 0 && !n.isLate(now))
		suspectDuration := updateDuration(now, &n.peers.proxySuspectSince, isSuspect[n.id] && !n.isLate(now))
		timeout := d.getReportTimeout(now, n)
		majorityTimeout := timeout
		if reportCounts[n.id] == 1 {
			majorityTimeout += reportTimeout
		}
		if duration >= 2*timeout && isConfirmedAfterLoss[n.id] || suspectDuration >= 2*timeout && isConfirmed[n.id] ||
			suspectDuration >= majorityTimeout && isConfirmedWithoutLoss[n.id] && d.isUnreachableForMostProxies(now, n) {
			failures = append(failures, Failure{Node: n.id, Reason: fmt.Sprintf("proxies have not reached it for %s", duration.Round(time.Millisecond))})
		}
	}
	return failures
}

// updateDuration returns how long isActive has held without a break. since holds the start of that time, or zero.
func updateDuration(now time.Time, since *time.Time, isActive bool) time.Duration {
	if !isActive {
		*since = time.Time{}
		return 0
	}
	*since = cmp.Or(*since, now)
	return now.Sub(*since)
}
