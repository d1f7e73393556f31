package policy

import (
	"math"
	"slices"
	"sort"
	"time"

	"spate/internal/cluster"
)

const (
	// A trend compares the median arrival rates of trendBucketCount consecutive buckets. Their length doubles from one
	// heartbeat interval until they cover trendWindow, so a steep ramp is found early and a slow one is found at all.
	trendBucketCount = 4
	trendWindow      = 16 * trendBucketCount * cluster.HeartbeatInterval
	// A rise is noise below minTrendDeviations standard deviations of random arrivals, or if delaying the arrivals of
	// maxArrivalJitter explains it.
	minTrendDeviations = 4
	maxArrivalJitter   = 25 * time.Millisecond
	// rateMemory covers an outage of 30 s and the load before it, so that its end is not taken for a ramp.
	rateMemory = 8 * trendWindow
)

type observation struct {
	at                                time.Time
	load, requestRate, completionRate float64
}

func (o observation) getLoad() float64           { return o.load }
func (o observation) getRequestRate() float64    { return o.requestRate }
func (o observation) getCompletionRate() float64 { return o.completionRate }
func (o observation) getCost() float64           { return o.load / max(o.requestRate, 1) }

// history holds the observations of rateMemory, oldest first.
type history []observation

func (h history) add(latest observation) history {
	h = append(h, latest)
	return h[h.findYoungerThan(rateMemory):]
}

func (h history) findYoungerThan(age time.Duration) int {
	return sort.Search(len(h), func(index int) bool { return h[len(h)-1].at.Sub(h[index].at) < age })
}

func (h history) getMedian(minAge, maxAge time.Duration, getValue func(observation) float64) float64 {
	return h.getQuantile(0.5, minAge, maxAge, getValue)
}

// getQuantile covers the observations from minAge up to maxAge before the latest. It returns NaN if there is none.
func (h history) getQuantile(quantile float64, minAge, maxAge time.Duration, getValue func(observation) float64) float64 {
	observations := h[h.findYoungerThan(maxAge):h.findYoungerThan(minAge)]
	if len(observations) == 0 {
		return math.NaN()
	}
	values := make([]float64, len(observations))
	for index, observed := range observations {
		values[index] = getValue(observed)
	}
	slices.Sort(values)
	rank := quantile * float64(len(values)-1)
	return (values[int(rank)] + values[int(math.Ceil(rank))]) / 2
}

// estimatePresent returns the medians of the longest bucket. Load that rises without more arrivals is an incident,
// such as a compaction, until it has lasted for half of trendWindow.
func (h history) estimatePresent() observation {
	const bucket = trendWindow / trendBucketCount
	rate := max(h.getMedian(0, bucket, observation.getRequestRate), 1)
	return observation{
		at: h[len(h)-1].at, requestRate: rate, completionRate: h.getMedian(0, bucket, observation.getCompletionRate),
		load: min(h.getMedian(0, bucket, observation.getLoad), min(rate, h.getMeanRate())*h.getMedian(0, trendWindow, observation.getCost)),
	}
}

// getUsualRate returns the recent median of the arrival rate, or the rate of a third of the history if that is higher.
func (h history) getUsualRate() float64 {
	recent := h.getMedian(0, 2*trendWindow, observation.getRequestRate)
	if earlier := h.getQuantile(2.0/3, trendWindow, rateMemory, observation.getRequestRate); earlier > recent {
		return earlier
	}
	return recent
}

// getMeanRate covers half of trendWindow. A stall and its backlog leave it unchanged.
func (h history) getMeanRate() (mean float64) {
	observations := h[h.findYoungerThan(trendWindow/2):]
	for _, observed := range observations {
		mean += observed.requestRate / float64(len(observations))
	}
	return max(mean, 1)
}

// hasBaseline reports whether the time before the latest half of trendWindow was observed. A controller that has just
// started or resumed may have missed an outage, and cannot tell its backlog from a ramp.
func (h history) hasBaseline() bool {
	return h.findYoungerThan(trendWindow) < h.findYoungerThan(trendWindow/2)
}

// hasBacklog reports whether fewer requests than usual have arrived recently. A rise then only makes up for them.
func (h history) hasBacklog() bool {
	return h.getMeanRate() < h.getMedian(0, 2*trendWindow, observation.getRequestRate)
}

// estimateSlope returns the growth of the arrival rate per second. The rate must have risen in every bucket, and
// above usualRate, so neither a step nor the end of a stall is extrapolated.
func (h history) estimateSlope(bucket time.Duration, usualRate float64) float64 {
	var rates [trendBucketCount]float64
	leastRise := math.Inf(1)
	for index := range rates {
		age := time.Duration(index) * bucket
		rates[index] = max(h.getMedian(age, age+bucket, observation.getRequestRate), usualRate)
		if index > 0 {
			leastRise = min(leastRise, rates[index-1]-rates[index])
		}
	}
	newest, oldest := rates[0], rates[trendBucketCount-1]
	noise := max(minTrendDeviations*math.Sqrt((newest+oldest)/bucket.Seconds()), oldest*maxArrivalJitter.Seconds()/bucket.Seconds())
	if rise := min((newest-oldest)/(trendBucketCount-1), 2*leastRise); rise*(trendBucketCount-1) > noise {
		return rise / bucket.Seconds()
	}
	return 0
}

// getMaxSlope bounds the slope of a ramp that has lasted for two trend windows by its mean over each. The backlog after
// a saturation would otherwise look like a much steeper ramp.
func (h history) getMaxSlope() float64 {
	const bucket = trendWindow / trendBucketCount
	var slope float64
	for _, age := range []time.Duration{0, trendWindow} {
		newer := h.getMedian(age, age+bucket, observation.getRequestRate)
		older := h.getMedian(age+trendWindow, age+trendWindow+bucket, observation.getRequestRate)
		if !(newer > math.Sqrt(scaleOutRatio)*older) {
			return math.Inf(1)
		}
		slope = max(slope, (newer-older)/trendWindow.Seconds())
	}
	return slope
}
