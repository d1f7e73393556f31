package objstore

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/latency"
)

const (
	hedgeQuantile = 0.97
	// requestsPerHedge limits hedges to 5% of requests.
	requestsPerHedge    = 20
	maxHedgesPerAttempt = 2
	// maxSavedHedges limits the burst of hedges after a period without any.
	maxSavedHedges = 32
	minHedgeDelay  = 2 * time.Millisecond

	// throttledHedgePause is the time without hedges after the store has asked for fewer requests.
	throttledHedgePause = time.Second

	// An outlier exceeds the median by outlierSpreadCount times the distance from the lower quartile to the median,
	// and by minOutlierExcess.
	outlierSpreadCount = 3
	minOutlierExcess   = 10 * time.Millisecond

	latencyWindowSize = 512
	// samplesPerEstimate is also the number of samples before the first hedge.
	samplesPerEstimate = 64

	sizeClassCount = 6
)

// getSizeClass groups sizes by factors of four: below 64 KiB, below 256 KiB, ..., 16 MiB and above.
func getSizeClass(size int64) int {
	return min((bits.Len64(uint64(size)>>16)+1)/2, sizeClassCount-1)
}

// latencyWindow estimates the hedge percentile from the latest requests of one operation and size class.
type latencyWindow struct {
	// Each is a time.Duration, and 0 until the first estimate. outlierLatency comes from the faster half of the
	// samples, so it holds even if a third of the servers are slow.
	hedgeDelay, outlierLatency atomic.Int64

	mu          sync.Mutex
	samples     []time.Duration
	sampleCount int
}

func (w *latencyWindow) addSample(sample time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.samples) < latencyWindowSize {
		w.samples = append(w.samples, sample)
	} else {
		w.samples[w.sampleCount%latencyWindowSize] = sample
	}
	w.sampleCount++
	if w.sampleCount%samplesPerEstimate == 0 {
		sorted := slices.Clone(w.samples)
		slices.Sort(sorted)
		w.hedgeDelay.Store(int64(max(latency.GetQuantile(sorted, hedgeQuantile), minHedgeDelay)))
		quartile, median := latency.GetQuantile(sorted, 0.25), latency.GetQuantile(sorted, 0.5)
		w.outlierLatency.Store(int64(median + max(outlierSpreadCount*(median-quartile), minOutlierExcess)))
	}
}

func (w *latencyWindow) isOutlier(latency time.Duration) bool {
	limit := time.Duration(w.outlierLatency.Load())
	return limit > 0 && latency > limit
}

// hedgeBudget is a token bucket that each request adds one token to.
type hedgeBudget struct {
	tokens atomic.Int64
}

func (b *hedgeBudget) addRequest() {
	if b.tokens.Load() < maxSavedHedges*requestsPerHedge {
		b.tokens.Add(1)
	}
}

func (b *hedgeBudget) takeHedge() bool {
	if b.tokens.Add(-requestsPerHedge) < 0 {
		b.tokens.Add(requestsPerHedge)
		return false
	}
	return true
}
