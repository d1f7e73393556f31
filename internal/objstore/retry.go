package objstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
)

const (
	// baseAttemptTimeout bounds a first attempt, plus the transfer time at minBytesPerSecond. Each
	// attempt that times out doubles the timeout, so a slow store still makes progress.
	baseAttemptTimeout = time.Second
	// unsizedAttemptTimeout is for requests whose transfer size is unknown in advance.
	unsizedAttemptTimeout = 5 * time.Second
	maxAttemptTimeout     = 5 * time.Minute
	minBytesPerSecond     = 512 << 10

	initialBackoff = 2 * time.Millisecond
	maxBackoff     = time.Second
	// throttledBackoffFactor replaces the factor 2 after a response such as 503 SlowDown.
	throttledBackoffFactor = 4

	// Each class has a budget of one prompt retry for every requestsPerRetry requests, and saves up to maxSavedRetries.
	requestsPerRetry = 5
	maxSavedRetries  = 128
)

// unbudgetedBackoffs holds, by class, the least back-off of a retry beyond the budget.
var unbudgetedBackoffs = [priority.ClassCount]time.Duration{50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond}

// maxThrottledBackoffs orders the classes on a store whose rate limit does not know them: who asks more often gets more of it.
var maxThrottledBackoffs = [priority.ClassCount]time.Duration{100 * time.Millisecond, 250 * time.Millisecond, maxBackoff, maxBackoff}

type retriedRejectionsKey struct{}

// WithRetriedRejections makes a Reliable also retry the responses that mean ErrRejected, for a caller that could only
// exit otherwise. An operator can repair a key, a policy or a proxy. An oversized body is still an error.
func WithRetriedRejections(ctx context.Context) context.Context {
	return context.WithValue(ctx, retriedRejectionsKey{}, true)
}

type finalThrottlingKey struct{}

// WithFinalThrottling makes a Reliable return a response such as 503 SlowDown. The retries of probes would sustain the overload.
func WithFinalThrottling(ctx context.Context) context.Context {
	return context.WithValue(ctx, finalThrottlingKey{}, true)
}

func shouldRetry(ctx context.Context, err error) bool {
	if !errors.Is(err, ErrRejected) {
		return IsTransient(err)
	}
	failure, isResponse := errors.AsType[*ResponseError](err)
	return isResponse && failure.Code != "EntityTooLarge" && failure.StatusCode != http.StatusRequestEntityTooLarge &&
		ctx.Value(retriedRejectionsKey{}) != nil
}

// recordRefusal counts a repeated refusal of one request only if several prefixes have been refused recently. Otherwise it shows no limit
// of the whole store, and would slow a log for as long as one upload waits for its prefix.
func (s *operationState) recordRefusal(name string, isRepeated bool) {
	const horizon = 10 * time.Second
	now := time.Now()
	prefix, _, _ := strings.Cut(name, "/")
	if previous := s.refusedPrefix.Swap(&prefix); previous != nil && *previous != prefix {
		s.prefixChangedAt.Store(&now)
	}
	if changedAt := s.prefixChangedAt.Load(); !isRepeated || changedAt != nil && now.Sub(*changedAt) < horizon {
		s.refusals.Add(1)
	}
	s.throttledAt.Store(&now)
}

// runWithRetries is runObjectRequest for a request without a single object name. It waits for no window.
func runWithRetries[T any](ctx context.Context, r *Reliable, op Operation, size int64, attempt func(context.Context) (T, error)) (T, error) {
	return runObjectRequest(ctx, r, op, "", size, attempt)
}

// runObjectRequest repeats attempt until it has a definite result or ctx ends.
func runObjectRequest[T any](ctx context.Context, r *Reliable, op Operation, name string, size int64,
	attempt func(context.Context) (T, error),
) (result T, err error) {
	kind := requestKind{op, getClass(ctx, op, name), size}
	state, class, admission := &r.operations[op], &r.classes[kind.class], r.getAdmission(name)
	state.requests.Add(1)
	class.Requests.Add(1)
	defer class.Latency.RecordSince(time.Now())
	r.hedges.addToken(maxSavedHedges * requestsPerHedge)
	class.retries.addToken(maxSavedRetries * requestsPerRetry)
	timeout := baseAttemptTimeout + time.Duration(size/(minBytesPerSecond/1000))*time.Millisecond
	if op == OpGet || op == OpList || op == OpDelete {
		timeout = unsizedAttemptTimeout
	}
	window := &state.windows[getSizeClass(size)]
	var failing *failingRequest
	firstTimeout, endpointOffset, wasRefused := timeout, 0, false
	for backoff := initialBackoff; ; backoff = getNextBackoff(backoff, err) {
		granted, waitErr := admission.acquirePermit(ctx, kind)
		if waitErr != nil {
			break
		}
		next := &hedgedAttempt[T]{store: r, kind: kind, endpointOffset: endpointOffset, hedgeDelay: time.Duration(window.hedgeDelay.Load()), send: attempt}
		if timeout > 2*firstTimeout {
			next.send = func(ctx context.Context) (T, error) { return runWithShortAttempts(ctx, state, firstTimeout, attempt) }
			next.hedgeDelay = 0 // The short attempts replace hedges and failovers, which would multiply them.
			next.failoverCount.Store(maxFailoversPerAttempt)
		}
		reserve := priority.NoReserve
		if op == OpPut {
			reserve = priority.GetReserve(ctx)
		}
		result, err = next.run(ctx, timeout)
		elapsed := time.Since(granted.start)
		admission.releasePermit(granted, err, elapsed >= timeout)
		if !shouldRetry(ctx, err) {
			if next.hedgeDelay > 0 && getQuorumRound(ctx).isFinished() { // A slow server that is bypassed must not postpone the hedges.
				elapsed = min(elapsed, max(next.hedgeDelay, time.Duration(window.outlierLatency.Load())))
			}
			window.addSample(elapsed)
			r.failures.recordResponse(op, failing, reserve)
			return result, err
		}
		failing = r.failures.recordFailure(op, name, failing, granted.start, reserve, err)
		if isThrottled(err) {
			class.Refusals.Add(1)
			state.recordRefusal(name, wasRefused)
			wasRefused = true
		} else if !errors.Is(err, errStaleConnection) {
			endpointOffset++
		}
		if elapsed >= timeout {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		if isThrottled(err) {
			if ctx.Value(finalThrottlingKey{}) != nil {
				r.failures.recordAbandonment(op, failing)
				return result, err
			}
			backoff = min(backoff, maxThrottledBackoffs[kind.class])
		}
		round := getQuorumRound(ctx)
		if !isThrottled(err) || backoff > initialBackoff*throttledBackoffFactor { // Under a rate limit, a third replica that is not needed costs another request its turn.
			round.useReserve()
		}
		if ctx.Err() != nil || !r.waitForRetry(ctx, kind.class, backoff) || round.isFinished() {
			break
		}
		state.retries.Add(1)
	}
	if failing == nil {
		return result, fmt.Errorf("object store %s: %w while the store was congested", op, ctx.Err())
	}
	r.failures.recordAbandonment(op, failing)
	return result, fmt.Errorf("object store %s: %w (last attempt: %w)", op, ctx.Err(), err)
}

// waitForRetry sleeps for up to backoff, or longer if class has used its budget. It reports false if ctx ends first.
func (r *Reliable) waitForRetry(ctx context.Context, class priority.Class, backoff time.Duration) bool {
	hasBudget := r.classes[class].retries.takeTokens(requestsPerRetry)
	if !hasBudget {
		backoff = max(backoff, unbudgetedBackoffs[class])
	}
	return ctxtime.Sleep(ctx, r.addJitter(backoff))
}

func getNextBackoff(backoff time.Duration, err error) time.Duration {
	if isThrottled(err) {
		return min(throttledBackoffFactor*backoff, maxBackoff)
	}
	return min(2*backoff, maxBackoff)
}

// runWithShortAttempts makes one attempt that may last as long as ctx, which a slow store needs. That attempt may also
// be lost, so after each timeout a further one replaces the previous further one. The first definite result ends all.
func runWithShortAttempts[T any](ctx context.Context, state *operationState, timeout time.Duration, attempt func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	var shortAttempts sync.WaitGroup
	var shortResult T
	shortErr := context.Canceled
	shortAttempts.Go(func() {
		defer cancel()
		ticker := time.NewTicker(timeout)
		defer ticker.Stop()
		for offset := getEndpointOffset(ctx) + 1; IsTransient(shortErr) && ctx.Err() == nil; offset++ {
			select {
			case <-ticker.C:
				state.hedges.Add(1)
				shortCtx, cancelShort := context.WithTimeout(withEndpointOffset(ctx, offset), timeout)
				shortResult, shortErr = attempt(shortCtx)
				cancelShort()
			case <-ctx.Done():
			}
		}
	})
	result, err := attempt(ctx)
	cancel()
	shortAttempts.Wait()
	if IsTransient(err) && !IsTransient(shortErr) {
		return shortResult, shortErr
	}
	return result, err
}

func (r *Reliable) addJitter(backoff time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return backoff/2 + time.Duration(r.jitter.Int64N(int64(backoff/2)))
}
