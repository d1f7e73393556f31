package liveness

import (
	"time"

	"spate/internal/cluster"
)

// maxSeriesSlotGap bounds the slots between two stalls of a series, per lateThreshold of the first. A busy log meets the
// latency tail of storage often too, but with a smaller share of its slots.
const maxSeriesSlotGap = 24

// stallSeries describes stalls of one log, each of lateThreshold or more, that follow each other closely. Packet loss on the
// path to storage causes them. One stall, however long, may be that of a single request or server.
type stallSeries struct {
	count int
	// startedAt, countedAt and endedAt are the ends of the first stall, of the last one in count, and of the last one.
	startedAt, countedAt, endedAt time.Time
	// stalledTime is the total length of the stalls in count.
	stalledTime time.Duration
	// lastSlot is the highest slot whose stall continues the series.
	lastSlot uint64
	// isStorageFast means that storage has responded to a probe of a stalled slot promptly. A slow response, for its entries too, ends the series.
	isStorageFast bool
	// isLossy means that the fault is the node's, and isLasting that its stalls also add up to slowTimeout.
	isLossy, isLasting bool
}

// recordEnd adds the stall that l.stall describes. Those of slots that were in flight together count once.
func (s *stallSeries) recordEnd(now time.Time, l *logEvidence) {
	if l.stall < lateThreshold {
		return
	}
	if s.count == 0 {
		*s = stallSeries{count: 1, startedAt: now, countedAt: now, stalledTime: l.stall}
	} else if now.Sub(s.countedAt) >= l.stall {
		s.count, s.countedAt, s.stalledTime = s.count+1, now, s.stalledTime+l.stall
	}
	s.endedAt, s.lastSlot = now, l.durableSlot+uint64(maxSeriesSlotGap*l.stall/lateThreshold)
}

func (s *stallSeries) observeProbe(isFast bool) {
	if s.isStorageFast = isFast; !isFast {
		*s = stallSeries{}
	}
}

// ObserveEntryLatency records how long storage took for the requests of Probe.NeedsEntries.
func (d *Detector) ObserveEntryLatency(now time.Time, id uint64, latency time.Duration) {
	if n := d.nodes[id]; n != nil && latency >= lateThreshold {
		n.discardLogDelays(now)
	}
}

// discardLogDelays attributes the recent delays of the node's log to storage.
func (n *node) discardLogDelays(now time.Time) {
	n.log.series, n.log.slowEntriesAt, n.delays.logDelay = stallSeries{}, now, 0
}

// updateStallSeries ends the series that no stall continues, and blames a node for one if half of the logs that write have
// not stalled since its start. It reports whether a series needs such writes.
func updateStallSeries(now time.Time, nodes []*node) (needsSlot bool) {
	for _, n := range nodes {
		l, s := &n.log, &n.log.series
		if s.count > 0 && (now.Sub(s.endedAt)-l.stall >= delayWindow || l.durableSlot > s.lastSlot) {
			*s = stallSeries{}
		}
		count, stalledTime := s.count, s.stalledTime
		if count > 0 && l.stall >= stallTimeout && now.Sub(s.countedAt) >= l.stall { // A long stall counts before its end.
			count, stalledTime = count+1, stalledTime+l.stall
		}
		needsSlot = needsSlot || count > 1
		s.isLossy = count > 1 && s.isStorageFast && 2*countSteadyLogs(now, nodes, s.startedAt) >= min(len(nodes), cluster.MaxSentinelCount)
		s.isLasting = s.isLossy && stalledTime >= slowTimeout
	}
	return needsSlot
}

// countSteadyLogs counts the sentinels' logs that advance and have not stalled after since.
func countSteadyLogs(now time.Time, nodes []*node, since time.Time) (count int) {
	for _, n := range nodes {
		if n.isSentinel && now.Sub(n.log.advancedAt) < lateThreshold && n.log.stalledAt.Before(since) {
			count++
		}
	}
	return count
}
