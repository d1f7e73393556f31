package liveness

import (
	"fmt"
	"slices"
	"time"

	"spate/internal/base/decay"
	"spate/internal/cluster"
)

const (
	// A node is an outlier while a mean delay exceeds outlierRatio times the median of all nodes, plus a margin.
	outlierRatio    = 4
	roundTripMargin = 25 * time.Millisecond
	logDelayMargin  = 200 * time.Millisecond
	// delayWindow is the time constant of the means. Lost packets raise them through their retransmissions.
	delayWindow = 2 * time.Second
	// slowTimeout is by how much the time as an outlier must exceed the other time before a node is drained. After
	// drainTimeout more, it is sealed.
	slowTimeout  = 3 * time.Second
	drainTimeout = 2 * time.Second
	// maxDelaySample keeps one long delay, such as a pause, from making a node an outlier for slowTimeout.
	maxDelaySample = 400 * time.Millisecond
)

// delayEvidence holds a node's mean delays.
type delayEvidence struct {
	// logDelay is the age of the oldest log write in flight, or 0 if it is unknown.
	roundTrip, logDelay time.Duration
	outlierTime         time.Duration
	// sampledTime is how long the node has been measured. The means start at 0.
	sampledTime time.Duration
}

// addSample moves mean toward delay. A long delay has the weight of all the heartbeats that it displaced.
func addSample(mean *time.Duration, delay, gap time.Duration) {
	delay = min(delay, maxDelaySample)
	decay.UpdateAverage(mean, delay, max(min(gap, cluster.HeartbeatInterval), delay), delayWindow)
}

func (n *node) observeDelays(gap, roundTrip time.Duration) {
	n.delays.sampledTime += gap
	addSample(&n.delays.roundTrip, roundTrip, gap)
	// Neither an idle log, one slot that stalls nor slow storage says how fast the network is.
	if n.log.stall > 0 && n.log.advancedAt.Equal(n.heartbeatAt) && n.heartbeatAt.Sub(n.log.slowEntriesAt) >= delayWindow {
		addSample(&n.delays.logDelay, n.log.stall, gap)
	} else if n.heartbeatAt.Sub(n.log.advancedAt) >= delayWindow {
		n.delays.logDelay = 0
	}
}

// diagnoseDelays returns the nodes whose network is much slower, or loses more packets, than that of most others.
func diagnoseDelays(elapsed time.Duration, nodes []*node) (failures []Failure) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.delays.sampledTime < delayWindow && !n.peers.isOnProbation })
	var medianRoundTrip, medianLogDelay time.Duration
	if slices.ContainsFunc(nodes, func(n *node) bool { return n.delays.isOutlier(0, 0) }) {
		medianRoundTrip = getMedian(nodes, func(n *node) time.Duration { return n.delays.roundTrip })
		medianLogDelay = getMedian(nodes, func(n *node) time.Duration { return max(n.delays.logDelay, n.log.stall) })
	}
	for _, n := range nodes {
		e := &n.delays
		// An overloaded node needs fewer ranges, not a replacement. Its means then take a while to fall.
		wasOverloaded := n.heartbeatAt.Sub(n.overloadedAt) < overloadMemory+delayWindow
		if !n.isSlow && (wasOverloaded || !e.isOutlier(medianRoundTrip, medianLogDelay) && !n.peers.isLossy && !n.log.series.isLossy) {
			e.outlierTime = max(e.outlierTime-elapsed, 0)
			continue
		}
		e.outlierTime += elapsed
		if n.log.series.isLasting { // that evidence spans slowTimeout already
			e.outlierTime = max(e.outlierTime, slowTimeout)
		}
		if !n.isSlow {
			e.outlierTime = min(e.outlierTime, slowTimeout)
		}
		if e.outlierTime >= slowTimeout && !n.isSlow || e.outlierTime >= slowTimeout+drainTimeout {
			reason := fmt.Sprintf("its round trips take %d ms and its log writes wait %d ms, against medians of %d and %d ms",
				e.roundTrip.Milliseconds(), e.logDelay.Milliseconds(), medianRoundTrip.Milliseconds(), medianLogDelay.Milliseconds())
			if n.peers.isLossy {
				reason += fmt.Sprintf(", and its paths to %d other nodes lose packets", len(n.peers.history))
			}
			if n.log.series.isLossy {
				reason += fmt.Sprintf(", and its log has stalled %d times in a row", n.log.series.count)
			}
			failures = append(failures, Failure{Node: n.id, Reason: reason, CanDrain: !n.isSlow})
		}
	}
	return failures
}

func (e *delayEvidence) isOutlier(medianRoundTrip, medianLogDelay time.Duration) bool {
	return e.roundTrip > outlierRatio*medianRoundTrip+roundTripMargin || e.logDelay > outlierRatio*medianLogDelay+logDelayMargin
}

// getMedian returns the lower median of the delays that are not 0, or 0.
func getMedian(nodes []*node, getDelay func(*node) time.Duration) time.Duration {
	var delays []time.Duration
	for _, n := range nodes {
		if delay := getDelay(n); delay > 0 {
			delays = append(delays, delay)
		}
	}
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
