package allocator

import (
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/load"
)

// burstRatio is the least rise of a range's load that counts as a burst. A burst is also divided as if it rose as much again,
// because it is reported after its first milliseconds, when only some clients have turned to the range.
const burstRatio = 4

// burstTransitTime covers the handoff of a burst and the first requests at its targets.
const burstTransitTime = cooldown / 2

// minBurstRouteCount is the number of requests at which a compute node signals the burst of one range.
const minBurstRouteCount = 48

// isNewHotRange reports whether a burst is that of one range that was never hot. Its rate is then only a lower bound.
func isNewHotRange(wasSplitByLoad bool, routeCount int) bool {
	return !wasSplitByLoad && routeCount >= minBurstRouteCount
}

// observeBursts sets the load of the ranges whose bursts began too recently for an average to show them, if together they
// overload node. It reports whether they do. See journal/decisions/hot-shift.md.
func (t *Tracker) observeBursts(now time.Time, nodeID uint64, bursts []*cluster.Burst) bool {
	node := t.nodes[nodeID]
	if now.Sub(t.idleAt) < cooldown { // the first requests of all clients arrive together
		return false
	}
	getLoad := func(burst *cluster.Burst) float64 {
		return min(burst.RequestRate*node.GetArrivalCost(), maxChildCount*node.Cores)
	}
	minChildLoad := t.config.getMinChildLoad(node.Cores)
	bursts = slices.DeleteFunc(slices.Clone(bursts), func(burst *cluster.Burst) bool {
		tracked := t.getRange(now, burst.RangeId)
		if now.Sub(tracked.spreadAt) < 2*load.SlowTimeConstant { // all nodes get this burst
			return true
		}
		if t.isClusterSaturated(now) && (now.Sub(tracked.inTransitAt) < saturationMemory || !isNewHotRange(tracked.wasSplitByLoad, len(burst.Routes))) {
			return true
		}
		// The backlog of a hot range looks like a burst, at the target of a handoff or after a queue.
		hasArrived := now.Sub(tracked.inTransitAt) < load.SlowTimeConstant && nodeID != tracked.previousOwners[0]
		isBacklog := hasArrived && tracked.load.value > minChildLoad/burstRatio ||
			now.Sub(node.BackloggedAt) < load.SlowTimeConstant && tracked.load.value > 2*minChildLoad
		if isBacklog && isNewHotRange(tracked.wasSplitByLoad, len(burst.Routes)) && getLoad(burst) > burstRatio*burstRatio*tracked.load.value {
			isBacklog = now.Sub(tracked.ignoredBurstAt) >= load.FastTimeConstant // a backlog is reported only once
			tracked.ignoredBurstAt = now
		}
		// Each run of serial IDs looks like a burst to its shard.
		return isBacklog || slices.ContainsFunc(burst.Routes, isInSpreadShard) || !(getLoad(burst) > burstRatio*tracked.load.value)
	})
	var addedLoad float64
	for _, burst := range bursts {
		addedLoad += getLoad(burst)
	}
	// The first requests miss the cache, which doubles their cost.
	if 2*addedLoad < t.config.TargetUtilization*node.Cores || node.Offered+2*addedLoad <= t.overload.limit*node.Cores {
		return false
	}
	for _, burst := range bursts {
		tracked := t.getRange(now, burst.RangeId)
		tracked.load = average{getLoad(burst) * t.getCoverage(now), now}
		tracked.burstAt = now
		tracked.samples = nil
		weight := getLoad(burst) * cluster.HeartbeatInterval.Seconds() / float64(len(burst.Routes))
		for _, route := range burst.Routes {
			tracked.samples = append(tracked.samples, sample{route, route, weight, now})
		}
	}
	return true
}
