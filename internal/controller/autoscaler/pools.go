package autoscaler

import "time"

const (
	// poolFillTime is how long before and after the onset of saturation the arrivals can still show all demand.
	poolFillTime = time.Second
	// Client pools count as full if arrivals have fallen from their peak by minPeakRatio. Demand is then taken to be at most
	// maxPeakRatio times the completions.
	minPeakRatio = 1.5
	maxPeakRatio = 10
	minStepRatio = 4
)

// poolTracker estimates the demand of clients whose connection pools are full. They send only as many requests as saturated
// nodes complete, so their demand shows only while the pools fill.
type poolTracker struct {
	// onsetAt and saturatedAt bound the latest saturation, which may have gaps of up to trendWindow.
	onsetAt, saturatedAt time.Time
	// peakRate is the highest arrival rate around onsetAt, or 0 unless a step has caused the saturation. The peak of a ramp
	// would be out of date, and that of a backlog too high.
	peakRate float64
	// fullAt is when the pools last hid demand.
	fullAt time.Time
}

func (p *poolTracker) observeSaturation(now time.Time, hasOutage bool, recent History) {
	if now.Sub(p.saturatedAt) > trendWindow {
		*p = poolTracker{onsetAt: now}
		if !hasOutage && recent.hasStep() {
			p.peakRate = recent.getPeakRate()
		}
	} else if p.peakRate > 0 && now.Sub(p.onsetAt) < poolFillTime {
		p.peakRate = max(p.peakRate, recent.getPeakRate())
	}
	p.saturatedAt = now
}

// correctDemand returns demand with the rate and the load that clients would offer with unlimited pools.
func (p *poolTracker) correctDemand(now time.Time, demand Demand, recent History) Demand {
	if demand.IsSaturated && len(recent) > 0 {
		p.observeSaturation(now, demand.HasOutage, recent)
	}
	isFull := demand.IsSaturated && p.peakRate > minPeakRatio*demand.RequestRate
	if isFull {
		p.fullAt = now
	}
	// The requests that have waited in the pools are no new demand.
	if isFull || now.Sub(p.fullAt) < trendWindow && demand.RequestRate > p.peakRate {
		demand.OfferedLoad = demand.ServedLoad * min(p.peakRate/max(demand.CompletionRate, 1), maxPeakRatio)
		demand.RequestRate = p.peakRate
	}
	return demand
}

// hasStep reports whether arrivals have just risen to minStepRatio times their earlier rates.
func (h History) hasStep() bool {
	earlierRate := max(h.getBaselineRate(), h.getMedian(poolFillTime, trendWindow/2, observation.getRequestRate))
	return h.hasBaseline() && h.getPeakRate() > minStepRatio*earlierRate && h.findPendingStall() == 0
}

// getPeakRate returns the highest rate that two observations within poolFillTime have reached, which is one heartbeat interval.
func (h History) getPeakRate() float64 {
	return h.getQuantile(1-DecisionInterval.Seconds()/poolFillTime.Seconds(), 0, poolFillTime, observation.getRequestRate)
}
