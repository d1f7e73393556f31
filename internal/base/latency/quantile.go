package latency

import "math"

// GetRank returns the rank, from 1, of quantile among sampleCount samples by the nearest-rank method, or 0 if there are
// none. quantile is in (0, 1].
func GetRank(sampleCount int, quantile float64) int {
	const roundingSlack = 1e-9
	return int(math.Ceil(quantile*float64(sampleCount) - roundingSlack))
}

// GetQuantile returns the sample at the rank of quantile. sorted must not be empty.
func GetQuantile[T any](sorted []T, quantile float64) T {
	return sorted[GetRank(len(sorted), quantile)-1]
}

// CountSamples returns the sum of counts.
func CountSamples(counts []uint64) (sampleCount int) {
	for _, count := range counts {
		sampleCount += int(count)
	}
	return sampleCount
}

// FindBucket returns the bucket of a histogram that holds quantile, or -1 if it is empty, and the fraction of that
// bucket's samples up to it.
func FindBucket(counts []uint64, quantile float64) (bucket int, fraction float64) {
	rank := uint64(GetRank(CountSamples(counts), quantile))
	for bucket, count := range counts {
		if count > 0 && rank <= count {
			return bucket, float64(rank) / float64(count)
		}
		rank -= count
	}
	return -1, 0
}
