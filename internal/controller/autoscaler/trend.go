package autoscaler

import (
	"math"
	"time"

	"spate/internal/cluster"
)

const (
	// A trend compares the median arrival rates of trendBucketCount consecutive buckets. Their length doubles from one
	// heartbeat interval until they cover trendWindow, so a steep ramp is found early and a slow one is found at all.
	trendBucketCount = 4
	minTrendWindow   = trendBucketCount * cluster.HeartbeatInterval
	trendWindow      = 16 * minTrendWindow
	// A rise is noise below minTrendDeviations standard deviations of random arrivals, or if delaying the arrivals of
	// maxArrivalJitter explains it.
	minTrendDeviations = 4
	maxArrivalJitter   = 25 * time.Millisecond
	// rateMemory covers an outage of 30 s and the load before it, so that its end is not taken for a ramp.
	rateMemory = 8 * trendWindow
)

// estimatePresent returns the medians of the longest bucket. Load that rises without more arrivals is an incident,
// such as a compaction, until it has lasted for half of trendWindow.
func (h History) estimatePresent() observation {
	const bucket = trendWindow / trendBucketCount
	rate := max(h.getMedian(0, bucket, observation.getRequestRate), 1)
	return observation{
		at: h[len(h)-1].at, requestRate: rate, completionRate: h.getMedian(0, bucket, observation.getCompletionRate),
		load: min(h.getMedian(0, bucket, observation.getLoad), min(rate, h.getMeanRate(trendWindow/2))*h.getMedian(0, trendWindow, observation.getCost)),
	}
}

// getBaselineRate returns the recent median of the arrival rate, or the rate of a third of the history if that is higher.
func (h History) getBaselineRate() float64 {
	recent := h.getMedian(0, 2*trendWindow, observation.getRequestRate)
	if earlier := h.getQuantile(2.0/3, trendWindow, rateMemory, observation.getRequestRate); earlier > recent {
		return earlier
	}
	return recent
}

// getMeanRate covers the latest window. A stall and its backlog leave it unchanged.
func (h History) getMeanRate(window time.Duration) (mean float64) {
	observations := h[h.findYoungerThan(window):]
	for _, observed := range observations {
		mean += observed.requestRate / float64(len(observations))
	}
	return max(mean, 1)
}

// hasBaseline reports whether the time before the latest half of trendWindow was observed. A controller that has just
// started or resumed may have missed an outage, and cannot tell its backlog from a ramp.
func (h History) hasBaseline() bool {
	return h.findYoungerThan(trendWindow) < h.findYoungerThan(trendWindow/2)
}

// hasBacklog reports whether fewer requests than the baseline have arrived recently. A rise then only makes up for them.
func (h History) hasBacklog() bool {
	return h.getMeanRate(trendWindow/2) < h.getMedian(0, 2*trendWindow, observation.getRequestRate)
}

// estimateAddedRate returns the arrivals per second that the trend adds within horizon. A trend is extrapolated no further
// than it has been observed, or than minHorizon. isFirstScaleOut reports that no earlier scale-out provides for the trend.
func (h History) estimateAddedRate(minHorizon, horizon time.Duration, isFirstScaleOut bool) float64 {
	if !h.hasBaseline() || h.hasBacklog() {
		return 0
	}
	var slope float64
	var observedTime time.Duration
	baselineRate := h.getBaselineRate()
	for window := trendWindow; window >= minTrendWindow; window /= 2 {
		// A shorter window is less exact, so it counts only if the ramp has clearly become steeper.
		if shorter := h.estimateSlope(window/trendBucketCount, baselineRate); shorter > trendBucketCount*slope && !h.isExplainedByStall(window) {
			slope, observedTime = shorter, window
		}
	}
	horizon = min(horizon, max(minHorizon, observedTime))
	if !isFirstScaleOut || !h.hasEarlierStep() {
		slope = min(slope, h.getMaxSlope())
	}
	return min(slope*horizon.Seconds(), maxRateGrowth*baselineRate)
}

// isExplainedByStall reports whether a rise within window may be a backlog. A stall much shorter than a bucket changes no
// median, and the longest window always counts, so that a stall does not interrupt the forecast of a ramp.
func (h History) isExplainedByStall(window time.Duration) bool {
	return window < trendWindow && window/trendBucketCount <= 4*h.findPendingStall()
}

// estimateSlope returns the growth of the arrival rate per second. The rate must have risen in every bucket, and
// above baselineRate, so neither a step nor the end of a stall is extrapolated.
func (h History) estimateSlope(bucket time.Duration, baselineRate float64) float64 {
	var rates [trendBucketCount]float64
	leastRise := math.Inf(1)
	for index := range rates {
		age := time.Duration(index) * bucket
		rates[index] = max(h.getMedian(age, age+bucket, observation.getRequestRate), baselineRate)
		if index > 0 {
			leastRise = min(leastRise, rates[index-1]-rates[index])
		}
	}
	newest, oldest := rates[0], rates[trendBucketCount-1]
	rise := (newest - oldest) / (trendBucketCount - 1)
	deviation, baselineDeviation := math.Sqrt((newest+oldest)/bucket.Seconds()), math.Sqrt(baselineRate/bucket.Seconds())
	exceedsNoise := func(reference, deviation float64) bool {
		return newest-reference > max(minTrendDeviations*deviation, reference*maxArrivalJitter.Seconds()/bucket.Seconds())
	}
	// At the onset of a ramp the reference is the baseline, which has no noise, and one bucket may be level by chance.
	// That needs a baseline with enough arrivals to stand out from 0.
	baselineNoise := minTrendDeviations * baselineDeviation
	isOnset := baselineRate > baselineNoise && oldest-baselineRate < baselineNoise && exceedsNoise(baselineRate, math.Sqrt(newest/bucket.Seconds()))
	if isOnset && leastRise+deviation > rise/2 && rise > baselineDeviation {
		return rise / bucket.Seconds()
	}
	rise = min(rise, 2*leastRise)
	if exceedsNoise(newest-rise*(trendBucketCount-1), deviation) {
		return rise / bucket.Seconds()
	}
	return 0
}

// getMaxSlope bounds the slope of a ramp that has lasted for two trend windows by its mean over each. The backlog after
// a saturation would otherwise look like a much steeper ramp.
func (h History) getMaxSlope() float64 {
	const bucket = trendWindow / trendBucketCount
	var slope float64
	for _, age := range []time.Duration{0, trendWindow} {
		newer := h.getMedian(age, age+bucket, observation.getRequestRate)
		older := h.getMedian(age+trendWindow, age+trendWindow+bucket, observation.getRequestRate)
		if !(newer > math.Sqrt(hysteresisRatio)*older) {
			return math.Inf(1)
		}
		slope = max(slope, (newer-older)/trendWindow.Seconds())
	}
	return slope
}

// hasEarlierStep reports whether the rate rose in only one half of the previous trend window. getMaxSlope takes that for a ramp.
func (h History) hasEarlierStep() bool {
	getRate := func(age time.Duration) float64 { return h.getMedian(age, age+levelWindow, observation.getRequestRate) }
	middleRate := getRate(3 * trendWindow / 2)
	firstRise, secondRise := middleRate-getRate(2*trendWindow), getRate(trendWindow)-middleRate
	return minStepRatio*min(firstRise, secondRise) < max(firstRise, secondRise)
}
