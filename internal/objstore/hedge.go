package objstore

import (
	"context"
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
	// maxFailoversPerAttempt bounds the hedges that endpoints start by being down. They use the budget of retries.
	maxFailoversPerAttempt = 3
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

// tokenBucket is the budget of hedges or retries. Each request adds one token.
type tokenBucket struct {
	tokens atomic.Int64
}

func (b *tokenBucket) addToken(capacity int64) {
	if b.tokens.Load() < capacity {
		b.tokens.Add(1)
	}
}

func (b *tokenBucket) takeTokens(count int64) bool {
	if b.tokens.Add(-count) < 0 {
		b.tokens.Add(count)
		return false
	}
	return true
}

// hedgedAttempt is an attempt on the calling goroutine, a hedge after each hedgeDelay, and another whenever one of them
// waits for an endpoint that is marked as down. The first definite result ends the others.
type hedgedAttempt[T any] struct {
	store          *Reliable
	kind           requestKind
	endpointOffset int
	hedgeDelay     time.Duration
	send           func(context.Context) (T, error)

	ctx           context.Context
	cancel        context.CancelFunc
	hedgeOutcome  atomic.Pointer[attemptOutcome[T]]
	failoverCount atomic.Int32
}

type attemptOutcome[T any] struct {
	result T
	err    error
}

func (a *hedgedAttempt[T]) run(ctx context.Context, timeout time.Duration) (T, error) {
	a.ctx, a.cancel = context.WithTimeout(ctx, timeout)
	defer a.cancel()
	ctx = a.newSendContext(a.endpointOffset, 0)
	if a.hedgeDelay != 0 && a.kind.op != OpList && a.kind.op != OpDelete {
		defer time.AfterFunc(a.hedgeDelay, func() { a.runHedge(ctx, 1) }).Stop()
	}
	result, err := a.send(ctx)
	if hedge := a.hedgeOutcome.Load(); hedge != nil && IsTransient(err) {
		return hedge.result, hedge.err
	}
	return result, err
}

// newSendContext lets the requests that share failoverCount start one further failover.
func (a *hedgedAttempt[T]) newSendContext(endpointOffset int, failoverCount int32) context.Context {
	return withAttemptOptions(a.ctx, attemptOptions{endpointOffset, a.kind.class, func() {
		if failoverCount < maxFailoversPerAttempt && a.failoverCount.CompareAndSwap(failoverCount, failoverCount+1) {
			go a.runFailover(failoverCount + 1)
		}
	}})
}

func (a *hedgedAttempt[T]) sendHedge(ctx context.Context) error {
	a.store.operations[a.kind.op].hedges.Add(1)
	result, err := a.send(ctx)
	if !IsTransient(err) {
		a.hedgeOutcome.CompareAndSwap(nil, &attemptOutcome[T]{result, err})
		a.cancel()
	}
	return err
}

func (a *hedgedAttempt[T]) runHedge(ctx context.Context, number int) {
	round := getQuorumRound(ctx)
	if ctx.Err() != nil || round.isFinished() || a.store.WasThrottledSince(a.kind.op, time.Now().Add(-throttledHedgePause)) {
		return
	}
	hasBudget := a.store.hedges.takeTokens(requestsPerHedge)
	if !hasBudget {
		if round != nil && round.hasReserve.Load() { // Otherwise a log waits for the timeout of this attempt, although its budget refills.
			time.AfterFunc(a.hedgeDelay, func() { a.runHedge(ctx, number) })
		}
		return
	}
	if number < maxHedgesPerAttempt {
		time.AfterFunc(a.hedgeDelay, func() { a.runHedge(ctx, number+1) })
	}
	if !round.useReserve() {
		_ = a.sendHedge(ctx) // The first attempt continues.
	}
}

// runFailover retries at the endpoints that are not down, while the first attempt still waits.
func (a *hedgedAttempt[T]) runFailover(failoverCount int32) {
	round := getQuorumRound(a.ctx)
	round.useReserve()
	for endpointOffset, backoff := 0, initialBackoff; a.store.waitForRetry(a.ctx, a.kind.class, backoff) && !round.isFinished(); endpointOffset++ {
		err := a.sendHedge(a.newSendContext(endpointOffset, failoverCount))
		if a.ctx.Err() != nil {
			return
		}
		backoff = getNextBackoff(backoff, err)
	}
}
