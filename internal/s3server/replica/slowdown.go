package replica

import (
	"slices"
	"time"

	"spate/internal/base/latency"
)

// A node whose disk or links are much slower than those of the other replicas of a shard reports itself as unhealthy, and so
// leads no shard whose other replicas are both healthy. That changes timing only. See journal/bugs/object-storage/slow-storage-node-stalls-commits.md.
const (
	// A node is slow if its latency exceeds slowdownRatio times that of the other replicas by slowdownMargin.
	// It has recovered below half of that.
	slowdownRatio  = 3
	slowdownMargin = 15 * time.Millisecond
	// slowdownOnsetTicks is below stableTicks, so that a node that starts with slow links gets no shard.
	slowdownOnsetTicks    = 20
	slowdownRecoveryTicks = int(10 * time.Second / tickInterval)
	// diskProbeTicks is the time without an fsync after which a suspected node measures one.
	diskProbeTicks     = 4
	latencySampleCount = 5
)

// latencySamples holds the latest measurements, the newest first.
type latencySamples [latencySampleCount]time.Duration

func (s *latencySamples) add(sample time.Duration) {
	copy(s[1:], s[:])
	s[0] = sample
}

func (s *latencySamples) getMedian() time.Duration {
	sorted := *s
	slices.Sort(sorted[:])
	return sorted[len(sorted)/2]
}

// slowdown is a node's comparison of itself with its peers. The node's lock guards it.
type slowdown struct {
	latency.Hysteresis
	startedAt     time.Time
	syncDurations latencySamples
	// idleTicks counts the ticks since the last fsync.
	idleTicks int
	// reportedLatency is what the pings carry. It rises with the first slow fsync, so a slowdown of all disks singles out no node.
	reportedLatency time.Duration
}

// pingTiming ends a ping. Builds that lack it ignore it, and their pings give the zero value.
type pingTiming struct {
	// sentAt is the sender's uptime. echo is the sentAt of the last ping that it has received, plus the time since then, or 0.
	sentAt, echo time.Duration
	latency      time.Duration
}

// linkTiming measures the round trips of a stream. Each node compares only readings of its own clock.
type linkTiming struct {
	lastPing   pingTiming
	receivedAt time.Time
	roundTrips latencySamples
}

func (p *peer) appendPingTiming(buffer []byte) []byte {
	link, own := &p.stream.timing, &p.node.slowdown
	var echo time.Duration
	if link.lastPing.sentAt != 0 {
		echo = link.lastPing.sentAt + time.Since(link.receivedAt)
	}
	return appendUvarints(buffer, uint64(time.Since(own.startedAt)), uint64(echo), uint64(own.reportedLatency))
}

func (d *decoder) readPingTiming() pingTiming {
	if len(d.rest) == 0 {
		return pingTiming{}
	}
	return pingTiming{time.Duration(d.readUvarint()), time.Duration(d.readUvarint()), time.Duration(d.readUvarint())}
}

func (p *peer) receivePingTiming(timing pingTiming, receivedAt time.Time) {
	link := &p.stream.timing
	link.lastPing, link.receivedAt = timing, receivedAt
	if timing.echo != 0 {
		link.roundTrips.add(max(receivedAt.Sub(p.node.slowdown.startedAt)-timing.echo, 0))
	}
}

// getRoundTripTicks rounds down, and returns 0 for a dead peer.
func (p *peer) getRoundTripTicks() int {
	if !p.isAlive || p.stream == nil {
		return 0
	}
	return int(p.stream.timing.roundTrips.getMedian() / tickInterval)
}

func (s *slowdown) recordSync(duration time.Duration) {
	s.syncDurations.add(duration)
	s.idleTicks = 0
}

// measurePeers returns the round trip to the nearest live replica, and the latency of the slower other replica in
// the shard where that is lowest. isKnown is false if no live replica has reported a latency.
func (n *Node) measurePeers() (roundTrip, peerLatency time.Duration, isKnown bool) {
	var roundTrips, shardLatencies []time.Duration
	for _, s := range n.localShards {
		var highest time.Duration
		for _, p := range s.getPeers() {
			if p.isAlive {
				roundTrips = append(roundTrips, p.stream.timing.roundTrips.getMedian())
				highest = max(highest, p.stream.timing.lastPing.latency)
			}
		}
		if highest > 0 {
			shardLatencies = append(shardLatencies, highest)
		}
	}
	if len(roundTrips) > 0 {
		roundTrip = slices.Min(roundTrips)
	}
	if len(shardLatencies) == 0 {
		return roundTrip, 0, false
	}
	return roundTrip, slices.Min(shardLatencies), true
}

// detectSlowdown runs at each tick. A node's latency is that of an fsync plus a round trip to its nearest replica.
func (n *Node) detectSlowdown() {
	own := &n.slowdown
	roundTrip, peerLatency, isKnown := n.measurePeers()
	syncDuration := own.syncDurations.getMedian()
	own.reportedLatency = roundTrip + max(syncDuration, own.syncDurations[0])
	limit, wasSlow := slowdownRatio*peerLatency+slowdownMargin, own.IsSlow()
	if wasSlow {
		limit /= 2
	}
	own.Record(isKnown && roundTrip+syncDuration > limit, slowdownOnsetTicks, slowdownRecoveryTicks)
	if own.IsSlow() != wasSlow {
		n.logger.Warn("the latency relative to the other replicas crossed the limit", "avoids_leadership", own.IsSlow(),
			"fsync", syncDuration, "round_trip", roundTrip, "peer_latency", peerLatency)
	}
	// Without writes, the samples of a past slowdown would stay.
	if own.idleTicks++; own.idleTicks > diskProbeTicks && isKnown && syncDuration > limit/2 && own.IsSuspected() && len(n.afterSync) == 0 {
		s := n.localShards[0]
		s.appendHardState(s.journaledHardState)
		n.runAfterSync(func() {})
	}
}
