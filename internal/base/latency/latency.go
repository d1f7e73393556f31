// Package latency computes quantiles. Its histogram has fixed buckets, so that the counts of many processes can be added.
package latency

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// BucketCount buckets reach to about 16 s. The last one also holds everything above that.
	BucketCount      = 64
	bucketsPerOctave = 4
	firstUpperBound  = 300 * time.Microsecond
)

// Histogram counts durations. The zero value is empty, and it is safe for concurrent use.
type Histogram struct {
	counts   [BucketCount]atomic.Uint64
	sumNanos atomic.Int64
}

// GetUpperBound returns the greatest duration of a bucket.
func GetUpperBound(bucket int) time.Duration { return interpolateBucket(float64(bucket)) }

func interpolateBucket(bucket float64) time.Duration {
	return time.Duration(float64(firstUpperBound) * math.Exp2(bucket/bucketsPerOctave))
}

// Record counts one duration.
func (h *Histogram) Record(duration time.Duration) {
	bucket := math.Ceil(bucketsPerOctave * math.Log2(float64(max(duration, firstUpperBound))/float64(firstUpperBound)))
	h.counts[min(int(bucket), BucketCount-1)].Add(1)
	h.sumNanos.Add(int64(duration))
}

// RecordSince counts the time since start.
func (h *Histogram) RecordSince(start time.Time) { h.Record(time.Since(start)) }

// GetCounts returns the count of each bucket.
func (h *Histogram) GetCounts() []uint64 {
	counts := make([]uint64, BucketCount)
	for bucket := range counts {
		counts[bucket] = h.counts[bucket].Load()
	}
	return counts
}

// GetSum returns the sum of the recorded durations.
func (h *Histogram) GetSum() time.Duration { return time.Duration(h.sumNanos.Load()) }

// EstimateQuantile returns the duration below which the share quantile of counts lies, or 0 if there are none.
func EstimateQuantile(counts []uint64, quantile float64) time.Duration {
	bucket, fraction := FindBucket(counts, quantile)
	if bucket < 0 {
		return 0
	}
	return interpolateBucket(float64(bucket-1) + fraction)
}
