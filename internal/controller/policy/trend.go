package policy

import (
	"math"
	"slices"
	"time"
)

const (
	// A trend compares the median request rates of trendBucketCount consecutive buckets.
	trendBucketCount = 4
	trendBucket      = 1500 * time.Millisecond
	trendWindow      = trendBucketCount * trendBucket
	// A steep trend is taken from shorter buckets, because it outgrows the running nodes within a start time.
	steepTrendBucket = 600 * time.Millisecond
	// A rise over all buckets is taken for noise below these shares of the rate, or below minTrendDeviations
	// standard deviations of random arrivals.
	minTrendShare      = 0.03
	minSteepTrendShare = 0.25
	minTrendDeviations = 4
	// maxRampGrowth, per second, is that of a linear ramp from zero that has lasted for all steep buckets. A larger
	// slope relative to the median rate comes from a step in the latest buckets.
	maxRampGrowth = 0.75
	// maxCostRatio bounds the present load per request relative to its median over trendWindow. A higher one is
	// an incident, such as a hot shift, until it has lasted for half of that window.
	maxCostRatio = 1.05
	// A backlog that drains looks like a much steeper ramp. So a slope may exceed the steepest one that is
	// between trendWindow and slopeMemory old by at most maxSlopeRatio, if there was a ramp then.
	maxSlopeRatio = 1.25
	slopeMemory   = 20 * time.Second
	// rateMemory covers an outage of 30 s and the load before it, so that its end is not taken for a ramp.
	rateMemory = 8 * trendWindow
)

type observation struct {
	at                time.Time
	load, requestRate float64
}

func (o observation) getLoad() float64        { return o.load }
func (o observation) getRequestRate() float64 { return o.requestRate }
func (o observation) getCost() float64        { return o.load / max(o.requestRate, 1) }

// history holds the observations of rateMemory, oldest first.
type history []observation

func (h history) add(latest observation) history {
	return slices.DeleteFunc(append(h, latest), func(old observation) bool { return latest.at.Sub(old.at) >= rateMemory })
}

// getMedian covers the observations from minAge up to maxAge before the latest. It returns NaN if there is none.
func (h history) getMedian(minAge, maxAge time.Duration, getValue func(observation) float64) float64 {
	var values []float64
	for _, observed := range h {
		if age := h[len(h)-1].at.Sub(observed.at); age >= minAge && age < maxAge {
			values = append(values, getValue(observed))
		}
	}
	if len(values) == 0 {
		return math.NaN()
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// estimateTrend returns present load and its relative growth per second. Growth is that of the request rate,
// which unlike load depends neither on background work nor on the node count.
func (h history) estimateTrend(earlier *slopeHistory) (load, growth float64) {
	rate := max(h.getMedian(0, trendBucket, observation.getRequestRate), 1)
	load = min(h.getMedian(0, trendBucket, observation.getLoad), maxCostRatio*rate*h.getMedian(0, trendWindow, observation.getCost))
	slope := max(h.estimateSlope(trendBucket, minTrendShare), h.estimateSlope(steepTrendBucket, minSteepTrendShare))
	if slope > maxRampGrowth*rate {
		slope = 0
	}
	return load, earlier.limit(h[len(h)-1].at, slope, rate) / rate
}

type timedSlope struct {
	at          time.Time
	slope, rate float64
}

// slopeHistory holds the slopes of the ramps within slopeMemory, oldest first.
type slopeHistory []timedSlope

// limit returns slope, bounded by the earlier ones, and records the result.
func (h *slopeHistory) limit(now time.Time, slope, rate float64) float64 {
	*h = slices.DeleteFunc(*h, func(old timedSlope) bool {
		// If the rate did not go on to rise, that was a step and not a ramp.
		age := now.Sub(old.at)
		return age > slopeMemory || age >= trendBucket && age < 2*trendBucket && rate-old.rate < old.slope*age.Seconds()/2
	})
	var steepest float64
	for _, old := range *h {
		if now.Sub(old.at) >= trendWindow {
			steepest = max(steepest, old.slope)
		}
	}
	if steepest > 0 {
		slope = min(slope, maxSlopeRatio*steepest)
	}
	// A drift that would take minutes to double the rate must not hold back a ramp that follows it.
	if slope*time.Minute.Seconds() > rate {
		*h = append(*h, timedSlope{now, slope, rate})
	}
	return slope
}

// estimateSlope returns the growth of the request rate per second. The rate must have risen in every bucket,
// and above what it was before them, so neither a step nor the end of an outage is extrapolated.
func (h history) estimateSlope(bucket time.Duration, minShare float64) float64 {
	var rates [trendBucketCount]float64
	earlierRate := h.getMedian(trendBucketCount*bucket, 2*trendWindow, observation.getRequestRate)
	// Before that, only a rate that lasted counts: a burst must not hide a later ramp.
	for age := trendWindow; age+3*trendWindow <= rateMemory; age += trendWindow {
		rate := math.Inf(1)
		for start := age; start < age+3*trendWindow; start += trendWindow {
			rate = min(rate, h.getMedian(start, start+trendWindow, observation.getRequestRate))
		}
		if rate > earlierRate {
			earlierRate = rate
		}
	}
	leastRise := math.Inf(1)
	for index := range rates {
		age := time.Duration(index) * bucket
		if rates[index] = h.getMedian(age, age+bucket, observation.getRequestRate); rates[index] < earlierRate {
			rates[index] = earlierRate
		}
		if index > 0 {
			leastRise = min(leastRise, rates[index-1]-rates[index])
		}
	}
	totalRise, deviation := rates[0]-rates[trendBucketCount-1], math.Sqrt(rates[0]/bucket.Seconds())
	if leastRise > 0 && totalRise > max(minShare*rates[0], minTrendDeviations*deviation) {
		return min(totalRise/(trendBucketCount-1), 2*leastRise) / bucket.Seconds()
	}
	return 0
}
