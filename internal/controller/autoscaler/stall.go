package autoscaler

import (
	"math"
	"time"

	"spate/internal/controller/load"
)

const (
	// levelWindow is the time over which a rate counts as the level before a stall.
	levelWindow = trendWindow / trendBucketCount
	// Arrivals exceed the backlog of a stall once they do so by backlogDeviations standard deviations.
	backlogDeviations = 2
	// maxBacklogRatio bounds the arrivals after an outage, relative to the usual ones.
	maxBacklogRatio = 1.75
)

// findPendingStall returns the duration of the longest recent stall whose backlog can explain all later arrivals, or 0.
// In a stall, arrivals are below two thirds of their earlier level. Clients with full connection pools cause one whenever
// their requests wait, and send the missing requests afterwards.
func (h History) findPendingStall() (longest time.Duration) {
	getAge := func(index int) time.Duration { return h[len(h)-1].at.Sub(h[index].at) }
	var previousLevel float64
	previousEndAge := rateMemory
	for index := h.findYoungerThan(trendWindow + levelWindow); index < len(h); index++ {
		age := getAge(index) + DecisionInterval
		level := h.getMedian(age, age+levelWindow, observation.getRequestRate)
		if previousEndAge-age < trendWindow/2 { // the median may be that of the previous stall's backlog
			level = min(level, previousLevel)
		}
		limit := level - max(level/3, minTrendDeviations*math.Sqrt(level/DecisionInterval.Seconds()))
		if !(h[index].requestRate < limit) {
			continue
		}
		for index+1 < len(h) && h[index+1].requestRate < limit {
			index++
		}
		previousLevel, previousEndAge = level, getAge(index)
		if age > trendWindow-levelWindow {
			continue
		}
		deviation := math.Sqrt(level/age.Seconds() + level/levelWindow.Seconds())
		if h.getMeanRate(age) < level+backlogDeviations*deviation && !h[index+1:].hasSettled(level, (level-limit)/2) {
			longest = max(longest, age-previousEndAge)
		}
	}
	return longest
}

// hasSettled reports whether the rate has stayed within tolerance of level for load.FastTimeConstant. Clients then have no backlog.
func (h History) hasSettled(level, tolerance float64) bool {
	firstIndex := 0
	for index, observed := range h {
		if math.Abs(observed.requestRate-level) > tolerance {
			firstIndex = index + 1
		} else if observed.at.Sub(h[firstIndex].at) >= load.FastTimeConstant {
			return true
		}
	}
	return false
}

// isOutageBacklog reports whether an outage under steady load can explain a rise. One of a few nodes causes no stall.
func (a *Autoscaler) isOutageBacklog(demand Demand, present observation) bool {
	if demand.HasOutage && present.at.Sub(a.trendAt) > levelWindow {
		a.outageAt = present.at
	}
	return present.at.Sub(a.outageAt) < 2*trendWindow && demand.RequestRate < maxBacklogRatio*a.recent.getBaselineRate()
}
