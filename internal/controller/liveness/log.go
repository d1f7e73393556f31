package liveness

import (
	"fmt"
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
)

const (
	// A log stalled for stallTimeout is the node's fault if storage works for the controller and for most other nodes.
	// It is in any case after maxStallTimeout in which another log or the controller could write.
	stallTimeout    = 1200 * time.Millisecond
	maxStallTimeout = 10 * time.Second
	// An unresponsive node is alive if it has written growthProbeTime's worth of slots, and minGrowthProbeDistance
	// more, since its last heartbeat. One that was paused has written about half as many.
	growthProbeTime        = 200 * time.Millisecond
	minGrowthProbeDistance = 4
	// stallProbeDistance is more slots than are in flight while storage is fast, and fewer than a busy log starts
	// behind a stalled one.
	stallProbeDistance = 22
	probesPerInterval  = 16
	// ProbeTimeout is the time after which a probe's result is NoResponse.
	ProbeTimeout = time.Second
)

// logEvidence describes the progress of a node's log.
type logEvidence struct {
	durableSlot, proofSlot, acknowledgedSlotEnd uint64
	slotRate                                    float64
	stall                                       time.Duration
	advancedAt, stalledAt                       time.Time
	// probedAt is the start of the last probe, and foundAt the end of the last one that found its slot.
	probedAt, foundAt time.Time
	isProbing         bool
	// isStorageFast means that storage responded to the last probe of the stalled slot within lateThreshold.
	isStorageFast bool
	// entryOutageAt is when storage last failed to respond to the controller for two entries of the stalled slot.
	entryOutageAt time.Time
	// slowEntriesAt is when it last responded slowly for them, or throttledAt.
	slowEntriesAt time.Time
	// throttledAt is when the node last reported a throttled PUT during a stall. That response shows that it reaches storage.
	throttledAt       time.Time
	throttledPutCount uint64
	series            stallSeries
}

// observeHeartbeat returns the length of the stall that has ended, or 0.
func (l *logEvidence) observeHeartbeat(now time.Time, gap time.Duration, heartbeat *cluster.Heartbeat) (endedStall time.Duration) {
	slotCount := max(heartbeat.DurableSlot, l.durableSlot) - l.durableSlot
	if gap > 0 {
		decay.UpdateAverage(&l.slotRate, float64(slotCount)/gap.Seconds(), gap, time.Second)
	}
	if slotCount > 0 {
		endedStall = l.stall
		l.series.recordEnd(now, l)
		l.durableSlot = heartbeat.DurableSlot
		l.advancedAt = now
		l.isStorageFast = false
	}
	l.proofSlot, l.acknowledgedSlotEnd = heartbeat.ProofSlot, heartbeat.AcknowledgedSlotEnd
	l.stall = time.Duration(heartbeat.LogStallNanos)
	if l.stall >= lateThreshold {
		l.stalledAt = now
	}
	if heartbeat.IsStoreFull { // The node reaches storage, and no seal could replace the refused entries.
		l.entryOutageAt, l.slowEntriesAt, l.throttledAt = now, now, now
	}
	return endedStall
}

// observeThrottledPuts takes the node's total. A rate limit may stall one log and no other, and does not delay the reads of a probe.
func (n *node) observeThrottledPuts(now time.Time, count uint64) {
	if count > n.log.throttledPutCount && n.log.stall >= cluster.HeartbeatInterval {
		n.log.throttledAt = now
		n.discardLogDelays(now)
	}
	n.log.throttledPutCount = count
}

// Probe asks the controller to look for slots of a node's log in storage, in order.
type Probe struct {
	Node  uint64
	Slots []uint64
	// NeedsWrite also asks for a write of any object, and then a call of ObserveWrite.
	NeedsWrite bool
	// NeedsEntries also asks for a test of the stalled slot's entries, a call of ObserveEntryLatency, and one of ObserveEntryOutage if storage does not respond.
	NeedsEntries bool
	// NeedsIsolationReport also asks for a call of ObserveIsolationReport.
	NeedsIsolationReport bool

	startedAt      time.Time
	isUnresponsive bool
}

// ProbeResult describes the last slot of a Probe.
type ProbeResult uint8

// Results of a probe.
const (
	NoResponse ProbeResult = iota
	SlotAbsent
	SlotFound
)

// startProbe returns a probe if n is unresponsive or its log stalls. The more such nodes there are, the rarer are
// the probes of each, except for sentinels.
func (n *node) startProbe(now time.Time, probedNodeCount int) (probe Probe, isDue bool) {
	l, interval := &n.log, cluster.HeartbeatInterval
	if !n.isSentinel {
		interval *= time.Duration(1 + probedNodeCount/probesPerInterval)
	}
	continuesSeries := l.series.count > 0 && l.stall >= lateThreshold
	if l.isProbing || now.Sub(l.probedAt) < interval || !n.isLate(now) && l.stall < stallTimeout/2 && !continuesSeries {
		return Probe{}, false
	}
	l.isProbing = true
	l.probedAt = now
	probe = Probe{Node: n.id, startedAt: now, isUnresponsive: n.isLate(now), NeedsEntries: continuesSeries || l.stall >= maxStallTimeout/2, NeedsIsolationReport: n.isSentinel && n.isLate(now)}
	switch {
	case probe.isUnresponsive && n.heartbeatGap.foundSlot > 0:
		probe.Slots = []uint64{n.heartbeatGap.foundSlot + minGrowthProbeDistance}
	case probe.isUnresponsive && n.heartbeatGap.search.absentSlot > 0:
		probe.Slots = []uint64{(n.heartbeatGap.search.lowerBound + n.heartbeatGap.search.absentSlot) / 2}
	case probe.isUnresponsive:
		probe.Slots = []uint64{l.durableSlot + minGrowthProbeDistance + uint64(l.slotRate*growthProbeTime.Seconds())}
	case l.proofSlot > l.durableSlot:
		probe.Slots = []uint64{l.durableSlot, min(l.proofSlot, l.durableSlot+stallProbeDistance)}
	default:
		probe.Slots = []uint64{l.durableSlot, l.durableSlot + stallProbeDistance}
	}
	return probe, true
}

// logEndSearch is an isolated controller's binary search for the end of an unresponsive sentinel's log. A cut can stop the
// node's load, and the log then takes longer than longHeartbeatTimeout to reach the slot that slotRate predicts.
type logEndSearch struct {
	// absentSlot is the lowest slot that a probe did not find, or 0 before the search. lowerBound is at most absentSlot.
	lowerBound, absentSlot uint64
}

// narrowLogEndSearch returns result, or SlotAbsent for a found slot that may have been written before the heartbeat gap.
func (n *node) narrowLogEndSearch(slot uint64, result ProbeResult) ProbeResult {
	switch search := &n.heartbeatGap.search; {
	case n.heartbeatGap.foundSlot > 0:
	case result == SlotAbsent:
		search.lowerBound = min(slot, max(search.lowerBound, n.log.durableSlot+minGrowthProbeDistance))
		search.absentSlot = slot
	case result == SlotFound && slot < search.absentSlot:
		search.lowerBound = slot + 1
		return SlotAbsent
	}
	return result
}

// ObserveProbe must follow each probe that Check returns.
func (d *Detector) ObserveProbe(now time.Time, probe Probe, result ProbeResult) {
	n := d.nodes[probe.Node]
	if n == nil {
		return
	}
	n.log.isProbing = false
	isFast := result != NoResponse && now.Sub(probe.startedAt) < lateThreshold
	if !probe.isUnresponsive {
		d.ObserveEntryLatency(now, n.id, now.Sub(probe.startedAt))
	}
	if n.log.series.count > 0 && !probe.isUnresponsive {
		n.log.series.observeProbe(isFast)
	}
	switch {
	case probe.isUnresponsive && n.heartbeatAt.Before(probe.startedAt):
		if n.heartbeatGap.search.absentSlot > 0 || n.isSentinel && !d.isolation.since.IsZero() {
			result = n.narrowLogEndSearch(probe.Slots[0], result)
		}
		n.heartbeatGap.observeProbe(now, probe, result)
	case !probe.isUnresponsive && n.log.durableSlot == probe.Slots[0]:
		n.log.isStorageFast = isFast
		if end := n.log.acknowledgedSlotEnd; end > 0 && end <= probe.Slots[len(probe.Slots)-1] {
			return // The node's requests may arrive while the responses do not.
		}
	default:
		return
	}
	if result == SlotFound {
		n.log.foundAt = now
	}
}

// ObserveEntryOutage records that the servers of two entries of a node's stalled slot do not respond. That explains a stall, and no seal could complete.
func (d *Detector) ObserveEntryOutage(now time.Time, id uint64) {
	if n := d.nodes[id]; n != nil {
		n.log.entryOutageAt = now
	}
}

// HasEntryOutage reports whether the log of node id stalls, and a recent call of ObserveEntryOutage explains that.
func (d *Detector) HasEntryOutage(now time.Time, id uint64) bool {
	n := d.nodes[id]
	return n != nil && n.log.stall >= stallTimeout && now.Sub(n.log.entryOutageAt) < 3*ProbeTimeout
}

// writeEvidence shows whether storage accepts writes. A full store still responds to the reads that keep the controller active.
type writeEvidence struct {
	// advancedAt is when any log last advanced, and writtenAt when a write of the controller last succeeded.
	advancedAt, writtenAt time.Time
	requestedAt           time.Time
	// outageAt is the last time at which a stall could be blamed on storage.
	outageAt time.Time
}

// requestWrite reports whether the controller should test storage with a write, because no log does.
func (w *writeEvidence) requestWrite(now time.Time, counts logCounts) bool {
	if counts.stalledCount == 0 || now.Sub(w.advancedAt) < stallTimeout/2 || now.Sub(w.requestedAt) < lateThreshold {
		return false
	}
	w.requestedAt = now
	return true
}

func (w *writeEvidence) observeLogs(now time.Time, nodes []*node) {
	hasStall := false
	for _, n := range nodes {
		hasStall = hasStall || n.log.stall >= stallTimeout
		if n.log.advancedAt.After(w.advancedAt) {
			w.advancedAt = n.log.advancedAt
		}
	}
	if hasStall && min(now.Sub(w.advancedAt), now.Sub(w.writtenAt)) >= stallTimeout {
		w.outageAt = now
	}
}

// ObserveWrite records the result of the write that a Probe has asked for.
func (d *Detector) ObserveWrite(now time.Time, hasSucceeded bool) {
	if hasSucceeded {
		d.writes.writtenAt = now
	} else {
		d.writes.outageAt = now
	}
}

// logCounts counts the logs of the nodes that send heartbeats.
type logCounts struct{ stalledCount, advancingCount, nodeCount int }

// isStorageSlow reports whether more logs stall than faults of single nodes explain.
func (c logCounts) isStorageSlow() bool {
	return c.stalledCount > max(1, c.advancingCount, c.nodeCount/3)
}

func countLogs(now time.Time, nodes []*node) (counts logCounts) {
	counts.nodeCount = len(nodes)
	for _, n := range nodes {
		switch {
		case n.isLate(now):
		case n.log.stall >= lateThreshold:
			counts.stalledCount++
		case now.Sub(n.log.advancedAt) < lateThreshold && now.Sub(n.log.stalledAt) > stallTimeout:
			counts.advancingCount++
		}
	}
	return counts
}

// diagnoseStall returns why n has lost storage, or "". A seal would not help if storage is slow with the stalled slot,
// which the seal must replace, or if the node's later slots arrive and are acknowledged.
func (d *Detector) diagnoseStall(now time.Time, n *node, counts logCounts) string {
	l := &n.log
	if l.stall < stallTimeout {
		return ""
	}
	worksForOthers := 2*counts.stalledCount <= counts.nodeCount && counts.advancingCount >= min(counts.stalledCount, cluster.MaxSentinelCount/2)
	isPartitioned := l.isStorageFast && now.Sub(l.probedAt) < lateThreshold && now.Sub(l.foundAt) >= stallTimeout/2 &&
		now.Sub(l.throttledAt) >= stallTimeout && worksForOthers && !n.isLate(now)
	ownStall := min(l.stall, now.Sub(d.writes.outageAt), now.Sub(l.entryOutageAt), now.Sub(d.startedAt)) // An outage may have ended the previous term.
	if isPartitioned && ownStall >= d.endedStalls.extendTimeout(now, stallTimeout) ||
		ownStall >= d.endedStalls.extendTimeout(now, maxStallTimeout) {
		return fmt.Sprintf("its log has stalled for %s", l.stall.Round(time.Millisecond))
	}
	return ""
}
