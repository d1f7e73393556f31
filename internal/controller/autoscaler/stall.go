package autoscaler

import (
	"math"
	"time"
)

// levelWindow is the time over which a rate counts as the level before a stall.
const levelWindow = trendWindow / trendBucketCount

// stall is a time in which arrivals were below two thirds of their earlier level. Clients with full connection pools cause one
// whenever their requests wait, and send the backlog afterwards.
type stall struct {
	// endAge is that of the end of the backlog. It is negative if that is still expected.
	startAge, endAge time.Duration
	earlierRate      float64
}

// findStalls returns the stalls that began within trendWindow. A lower rate that lasts for half of that is a new level.
func (h History) findStalls() (stalls []stall) {
	getAge := func(index int) time.Duration { return h[len(h)-1].at.Sub(h[index].at) }
	for index := h.findYoungerThan(trendWindow); index < len(h); index++ {
		startAge := getAge(index)
		earlierRate := h.getMedian(startAge, startAge+levelWindow, observation.getRequestRate)
		limit := earlierRate - max(earlierRate/3, minTrendDeviations*math.Sqrt(earlierRate/DecisionInterval.Seconds()))
		if h[index].requestRate >= limit {
			continue
		}
		for index+1 < len(h) && h[index+1].requestRate < limit {
			index++
		}
		if duration := startAge - getAge(index) + DecisionInterval; duration <= trendWindow/2 {
			endAge, peakRate := getAge(index)-2*duration, 0.0
			for next := index + 1; next < len(h); next++ {
				peakRate = max(peakRate, h[next].requestRate)
				if peakRate-h[next].requestRate > earlierRate-limit {
					endAge = getAge(next)
					break
				}
			}
			stalls = append(stalls, stall{startAge, endAge, earlierRate})
		}
	}
	return stalls
}

// limitSlope returns slope, which was measured over window, or less if window may contain the backlog of a stall. The limit
// is the slope that explains all arrivals since the stall began, because a stall delays requests but adds none.
func (h History) limitSlope(slope float64, window time.Duration) float64 {
	for _, current := range h.findStalls() {
		if current.endAge < window {
			addedRate := h.getMeanRate(current.startAge+DecisionInterval) - hysteresisRatio*current.earlierRate
			slope = min(slope, 2*addedRate/(current.startAge+levelWindow).Seconds())
		}
	}
	return slope
}
