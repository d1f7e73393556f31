package liveness

import (
	"cmp"
	"fmt"
	"time"
)

const (
	// silenceTimeout without a heartbeat or a new log slot normally ends in a seal. longSilenceTimeout applies if the
	// node was overloaded, or more than one node and 1/correlationDivisor of all are silent.
	silenceTimeout     = 600 * time.Millisecond
	longSilenceTimeout = 1500 * time.Millisecond
	correlationDivisor = 10
	// cutTimeout replaces longSilenceTimeout for nodes that fell silent together and that a proxy has lost too, while
	// all others are prompt. Overload delays nodes at different times.
	cutTimeout = 800 * time.Millisecond
	// A node whose log still grows serves its clients, and is sealed only after maxHeartbeatGap.
	maxHeartbeatGap = 2300 * time.Millisecond
	// isolationReportTimeout is below longSilenceTimeout, so that one late ping of a proxy causes no seal.
	isolationReportTimeout = time.Second
)

// silenceEvidence is what probes have shown since a node's last heartbeat.
type silenceEvidence struct {
	// refusedAt is the time of the first refused dial. isPathConfirmed means that the controller's network has worked since,
	// and hasExited that a dial was refused after that.
	refusedAt                  time.Time
	isPathConfirmed, hasExited bool
	// isCut is set if silenceCounts.isSimultaneous has held after cutTimeout.
	isCut bool
	// unansweredSince is the start of the first of the probes that storage has not answered.
	unansweredSince time.Time
	// countsFrom is the earliest time at which the silence is not the controller's own. It is zero until storage answers.
	countsFrom time.Time
	// foundSlot is the last slot that a probe found.
	foundSlot uint64
	search    logEndSearch
	// isolationSequence is that of the node's last cluster.IsolationReport. isolatedAt is when it was last seen to rise,
	// because the first one that is read may be from an earlier cut.
	isolationSequence uint64
	isolatedAt        time.Time
}

// ObserveIsolationReport records the sequence number of a silent node's cluster.IsolationReport, or 0 if there is none.
func (d *Detector) ObserveIsolationReport(now time.Time, id, sequence uint64) {
	if n := d.nodes[id]; n != nil && sequence > n.silence.isolationSequence {
		if n.silence.isolationSequence > 0 {
			n.silence.isolatedAt = now
		}
		n.silence.isolationSequence = sequence
	}
}

// isUnused reports whether silent node n hears no proxy, although proxies are trying to reach it.
func (d *Detector) isUnused(now time.Time, n *node) bool {
	return now.Sub(n.silence.isolatedAt) < isolationReportTimeout && d.IsUnreachableForAllProxies(now, n.id)
}

// ObserveRefusal records that the node's connection has closed, and that a new one was refused at or after dialedAt.
// A firewall at the controller has the same effect, unless isLocal says that the node runs on the controller's machine.
func (d *Detector) ObserveRefusal(dialedAt time.Time, id uint64, isLocal bool) {
	n := d.nodes[id]
	if n == nil || n.hasReported && n.heartbeatAt.After(dialedAt) {
		return
	}
	s := &n.silence
	s.hasExited = s.hasExited || isLocal || s.isPathConfirmed
	s.refusedAt = cmp.Or(s.refusedAt, dialedAt)
	s.isPathConfirmed = d.isLossConfirmedByProxies(dialedAt, n) || d.HasMajoritySince(s.refusedAt)
}

// ExpectLogEnd suspends the probes of a node from an earlier term until its first heartbeat or ObserveLogEnd. Without
// the end of its log, they cannot tell new slots from old ones.
func (d *Detector) ExpectLogEnd(now time.Time, id uint64) {
	n := d.getNode(now, id)
	n.isLogEndUnknown = !n.isLate(now) // InheritSilences has recorded the end of a late node's log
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

func (s *silenceEvidence) observeProbe(now time.Time, probe Probe, result ProbeResult) {
	if s.unansweredSince.IsZero() {
		s.unansweredSince = probe.startedAt
	}
	if result == NoAnswer {
		s.countsFrom = time.Time{}
		return
	}
	// If the controller was cut off, TCP's backoff delays the heartbeats by up to as long again. Nodes then dial anew.
	if s.countsFrom.IsZero() {
		s.countsFrom = now.Add(min(2*now.Sub(s.unansweredSince), longSilenceTimeout))
	}
	s.unansweredSince = time.Time{}
	if result == SlotFound {
		s.foundSlot = probe.Slots[0]
	}
}

// silenceCounts describes the silence of the whole cluster.
type silenceCounts struct {
	lateCount int
	// isCorrelated means that more nodes are silent than one failure explains.
	isCorrelated bool
	// isSimultaneous means that several nodes are silent, but not most, and all since the same time.
	isSimultaneous bool
	// isControllerPartitioned means that most nodes are silent, and that most of the sentinels among them still serve.
	isControllerPartitioned bool
}

func (d *Detector) countSilences(now time.Time, nodes []*node) (counts silenceCounts) {
	sentinelCount, servingCount := 0, 0
	var shortestGap, longestGap time.Duration
	for _, n := range nodes {
		if !n.isLate(now) {
			continue
		}
		counts.lateCount++
		gap := now.Sub(n.heartbeatAt)
		shortestGap, longestGap = min(cmp.Or(shortestGap, gap), gap), max(longestGap, gap)
		if n.isSentinel {
			sentinelCount++
		}
		if n.isSentinel && now.Sub(n.log.foundAt) < longSilenceTimeout && !d.isLossConfirmedByProxies(now, n) && !d.isUnused(now, n) {
			servingCount++
		}
	}
	counts.isCorrelated = counts.lateCount > max(1, len(nodes)/correlationDivisor)
	counts.isSimultaneous = counts.lateCount > 1 && 2*counts.lateCount < len(nodes) && longestGap-shortestGap <= lateThreshold
	counts.isControllerPartitioned = !d.isolation.since.IsZero() && 2*servingCount > sentinelCount
	return counts
}

// isServing reports whether the log of silent node n has grown within timeout, and proxies may still reach it.
func (d *Detector) isServing(now time.Time, n *node, timeout time.Duration) bool {
	return now.Sub(n.log.foundAt) < timeout && !d.isUnreachableForMostProxies(now, n)
}

// diagnoseSilence returns why n has lost the controller, or "".
func (d *Detector) diagnoseSilence(now time.Time, n *node, counts silenceCounts) string {
	if n.silence.hasExited {
		return "it refuses connections"
	}
	if !n.isLate(now) {
		return ""
	}
	if counts.isControllerPartitioned {
		n.silence.countsFrom = now.Add(longSilenceTimeout) // after the cut, the nodes return one by one
	}
	gap := now.Sub(n.heartbeatAt)
	n.silence.isCut = n.silence.isCut || counts.isSimultaneous && gap >= cutTimeout
	isConfirmedCut := n.silence.isCut && d.isolation.since.IsZero() && d.isUnreachableForAnyProxy(now, n)
	if n.silence.countsFrom.IsZero() || now.Before(n.silence.countsFrom) && !isConfirmedCut {
		return ""
	}
	timeout := min(d.endedSilences.extendTimeout(now, silenceTimeout), longSilenceTimeout)
	if n.isOverloaded() || counts.isCorrelated || !d.isolation.since.IsZero() && !d.isUnreachableForMostProxies(now, n) {
		timeout = d.endedSilences.extendTimeout(now, longSilenceTimeout)
	}
	if isConfirmedCut {
		timeout = min(timeout, d.endedSilences.extendTimeout(now, cutTimeout))
	}
	if gap < timeout || d.isServing(now, n, timeout) && gap < d.endedSilences.extendTimeout(now, maxHeartbeatGap) {
		return ""
	}
	return fmt.Sprintf("no heartbeat for %s", gap.Round(time.Millisecond))
}
