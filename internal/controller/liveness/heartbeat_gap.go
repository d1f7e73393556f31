package liveness

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// heartbeatTimeout without a heartbeat or a new log slot normally ends in a seal. longHeartbeatTimeout applies if the
	// node was overloaded, or more than one node and 1/correlationDivisor of all are unresponsive.
	heartbeatTimeout     = 600 * time.Millisecond
	longHeartbeatTimeout = 1500 * time.Millisecond
	correlationDivisor   = 10
	// cutTimeout replaces longHeartbeatTimeout for nodes that became unresponsive together and that a proxy has lost too, while
	// all others are prompt. Overload delays nodes at different times.
	cutTimeout = 800 * time.Millisecond
	// A node whose log still grows serves its clients, and is sealed only after maxHeartbeatGap.
	maxHeartbeatGap = 2300 * time.Millisecond
	// isolationReportTimeout is below longHeartbeatTimeout, so that one late ping of a proxy causes no seal.
	isolationReportTimeout = time.Second
)

// heartbeatGapEvidence is what probes have shown since a node's last heartbeat.
type heartbeatGapEvidence struct {
	// refusedAt is the time of the first refused dial. isPathConfirmed means that the controller's network has worked since,
	// and hasExited that a dial was refused after that.
	refusedAt                  time.Time
	isPathConfirmed, hasExited bool
	// isCut is set if heartbeatGapCounts.isSimultaneous has held after cutTimeout.
	isCut bool
	// pendingSince is the start of the first of the probes to which storage has not responded.
	pendingSince time.Time
	// countsFrom is the earliest time at which the heartbeat gap is not the controller's own. It is zero until storage responds.
	countsFrom time.Time
	// partitionedAt is when heartbeatGapCounts.isControllerPartitioned last held.
	partitionedAt time.Time
	// foundSlot is the last slot that a probe found.
	foundSlot uint64
	search    logEndSearch
	// isolationSequence is that of the node's last cluster.IsolationReport. isolatedAt is when it was last seen to rise,
	// because the first one that is read may be from an earlier cut.
	isolationSequence uint64
	isolatedAt        time.Time
}

// ObserveIsolationReport records the sequence number of an unresponsive node's cluster.IsolationReport, or 0 if there is none.
func (d *Detector) ObserveIsolationReport(now time.Time, id, sequence uint64) {
	if n := d.nodes[id]; n != nil && sequence > n.heartbeatGap.isolationSequence {
		if n.heartbeatGap.isolationSequence > 0 {
			n.heartbeatGap.isolatedAt = now
		}
		n.heartbeatGap.isolationSequence = sequence
	}
}

// isUnused reports whether unresponsive node n receives from no proxy, although proxies are trying to reach it.
func (d *Detector) isUnused(now time.Time, n *node) bool {
	return now.Sub(n.heartbeatGap.isolatedAt) < isolationReportTimeout && d.IsUnreachableForAllProxies(now, n.id)
}

// ObserveRefusal records that the node's connection has closed, and that a new one was refused at or after dialedAt.
// A firewall at the controller has the same effect, unless isLocal says that the node runs on the controller's machine.
func (d *Detector) ObserveRefusal(dialedAt time.Time, id uint64, isLocal bool) {
	n := d.nodes[id]
	if n == nil || n.hasReported && n.heartbeatAt.After(dialedAt) {
		return
	}
	s := &n.heartbeatGap
	s.hasExited = s.hasExited || isLocal || s.isPathConfirmed
	s.refusedAt = cmp.Or(s.refusedAt, dialedAt)
	s.isPathConfirmed = d.isLossConfirmedByProxies(dialedAt, n) || d.HasMajoritySince(s.refusedAt)
}

// ExpectLogEnd suspends the probes of a node from an earlier term until its first heartbeat or ObserveLogEnd. Without
// the end of its log, they cannot tell new slots from old ones.
func (d *Detector) ExpectLogEnd(now time.Time, id uint64) {
	n := d.getNode(now, id)
	n.isLogEndUnknown = !n.isLate(now) // InheritHeartbeatGaps has recorded the end of a late node's log
}

// ObserveLogEnd records the first absent slot of a node's log.
func (d *Detector) ObserveLogEnd(now time.Time, id, end uint64) {
	if n := d.nodes[id]; n != nil && n.isLogEndUnknown {
		n.isLogEndUnknown = false
		n.log.durableSlot = end
		if n.heartbeatAt.Before(now) {
			n.heartbeatAt = now
		}
	}
}

func (s *heartbeatGapEvidence) observeProbe(now time.Time, probe Probe, result ProbeResult) {
	if s.pendingSince.IsZero() {
		s.pendingSince = probe.startedAt
	}
	if result == NoResponse {
		s.countsFrom = time.Time{}
		return
	}
	// If the controller was cut off, TCP's backoff delays the heartbeats by up to as long again. Nodes then dial anew.
	if s.countsFrom.IsZero() {
		s.countsFrom = now.Add(min(2*now.Sub(s.pendingSince), longHeartbeatTimeout))
	}
	s.pendingSince = time.Time{}
	if result == SlotFound {
		s.foundSlot = probe.Slots[0]
	}
}

// heartbeatGapCounts describes the heartbeat gap of the whole cluster.
type heartbeatGapCounts struct {
	lateCount int
	// isCorrelated means that more nodes are unresponsive than one failure explains.
	isCorrelated bool
	// isSimultaneous means that several nodes are unresponsive, but not most, and all since the same time.
	isSimultaneous bool
	// isControllerPartitioned means that most nodes are unresponsive, and that most of the sentinels among them still serve.
	isControllerPartitioned bool
	// isUnused means that Detector.isUnused holds for most of the unresponsive sentinels.
	isUnused bool
}

func (d *Detector) countHeartbeatGaps(now time.Time, nodes []*node) (counts heartbeatGapCounts) {
	sentinelCount, servingCount, unusedCount := 0, 0, 0
	var shortestGap, longestGap time.Duration
	for _, n := range nodes {
		if !n.isLate(now) {
			continue
		}
		counts.lateCount++
		gap := now.Sub(n.heartbeatAt)
		shortestGap, longestGap = min(cmp.Or(shortestGap, gap), gap), max(longestGap, gap)
		if !n.isSentinel {
			continue
		}
		sentinelCount++
		if d.isUnused(now, n) {
			unusedCount++
		} else if now.Sub(n.log.foundAt) < longHeartbeatTimeout && !d.isLossConfirmedByProxies(now, n) {
			servingCount++
		}
	}
	counts.isUnused = 2*unusedCount > sentinelCount
	counts.isCorrelated = counts.lateCount > max(1, len(nodes)/correlationDivisor)
	counts.isSimultaneous = counts.lateCount > 1 && 2*counts.lateCount < len(nodes) && longestGap-shortestGap <= lateThreshold
	counts.isControllerPartitioned = !d.isolation.since.IsZero() && 2*servingCount > sentinelCount
	return counts
}

// isServing reports whether the log of unresponsive node n has grown within timeout, and proxies may still reach it.
func (d *Detector) isServing(now time.Time, n *node, timeout time.Duration) bool {
	return now.Sub(n.log.foundAt) < timeout && !d.isUnreachableForMostProxies(now, n)
}

// diagnoseHeartbeatGap returns why n has lost the controller, or "".
func (d *Detector) diagnoseHeartbeatGap(now time.Time, n *node, counts heartbeatGapCounts) string {
	if n.heartbeatGap.hasExited {
		return "it refuses connections"
	}
	if !n.isLate(now) {
		return ""
	}
	if counts.isControllerPartitioned {
		n.heartbeatGap.partitionedAt = now
	}
	gap := now.Sub(n.heartbeatAt)
	n.heartbeatGap.isCut = n.heartbeatGap.isCut || counts.isSimultaneous && gap >= cutTimeout
	isConfirmedCut := n.heartbeatGap.isCut && d.isolation.since.IsZero() && d.isUnreachableForAnyProxy(now, n)
	// After a cut at the controller, the nodes return one by one. Those that still report their isolation are not returning.
	mayReturn := now.Sub(n.heartbeatGap.partitionedAt) < longHeartbeatTimeout && (!counts.isUnused || gap < maxHeartbeatGap)
	if n.heartbeatGap.countsFrom.IsZero() || (mayReturn || now.Before(n.heartbeatGap.countsFrom)) && !isConfirmedCut {
		return ""
	}
	timeout := min(d.endedHeartbeatGaps.extendTimeout(now, heartbeatTimeout), longHeartbeatTimeout)
	if n.isOverloaded() || counts.isCorrelated || !d.isolation.since.IsZero() && !d.isUnreachableForMostProxies(now, n) {
		timeout = d.endedHeartbeatGaps.extendTimeout(now, longHeartbeatTimeout)
	}
	if isConfirmedCut {
		timeout = min(timeout, d.endedHeartbeatGaps.extendTimeout(now, cutTimeout))
	}
	if gap < timeout || d.isServing(now, n, timeout) && gap < d.endedHeartbeatGaps.extendTimeout(now, maxHeartbeatGap) {
		return ""
	}
	return fmt.Sprintf("no heartbeat for %s", gap.Round(time.Millisecond))
}
