package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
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
	// A throttled delete continues in throttledDeleteStreamCount streams. Each adds one name to its requests for every
	// deletesPerExtraName that it has deleted since it was throttled, which bounds the share of repeated names.
	throttledDeleteStreamCount = 16
	deletesPerExtraName        = 8

	// preconnectParallelism keeps one processor busy if a handshake takes 8 ms.
	preconnectParallelism = 16
)

// Reliable is a Store that retries transient errors until the context ends, bounds each attempt
// and hedges slow ones. One call may send a write several times, so a conditional PUT can return
// ErrPreconditionFailed against itself (see Create), and a copy can take effect after the call returns.
type Reliable struct {
	store      Store
	budget     hedgeBudget
	operations [OperationCount]operationState
	domains    slowDomains
	failures   failureSet
	atomicity  atomicityCheck

	mu     sync.Mutex
	jitter *rand.Rand
}

type operationState struct {
	windows                          [sizeClassCount]latencyWindow
	requests, retries, hedges, bytes atomic.Int64
	throttledAt                      atomic.Pointer[time.Time]
}

// Counters holds the totals of one operation. The store saw Requests + Retries + Hedges attempts.
type Counters struct {
	Requests, Retries, Hedges int64
	// Bytes counts the object bytes of successful requests.
	Bytes int64
}

// NewReliable wraps store. It returns store itself if that is already a Reliable.
func NewReliable(store Store) *Reliable {
	if reliable, ok := store.(*Reliable); ok {
		return reliable
	}
	// The clock is the seed so that a simulation in virtual time repeats exactly.
	jitter := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
	return &Reliable{
		store: store, jitter: jitter, domains: slowDomains{byName: map[string]slowDomain{}},
		failures: failureSet{retrying: map[*failingRequest]struct{}{}}, atomicity: atomicityCheck{lock: make(chan struct{}, 1)},
	}
}

// Preconnect opens about count TLS connections in the background, spread over all endpoints, so that a burst of requests
// within the next few seconds waits for no handshake.
func (r *Reliable) Preconnect(count int) {
	client, isS3 := r.store.(*S3)
	if !isS3 || client.transport.proxied != nil {
		return
	}
	endpoints := client.location.Load().endpoints.endpoints
	getShare := func(total int) int { return (total + len(endpoints) - 1) / len(endpoints) }
	for _, e := range endpoints {
		if e.scheme != "https" {
			continue
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
			defer cancel()
			// The first response brings a session ticket, with which the other handshakes skip the certificates.
			isUp := client.probeEndpoint(ctx, e, "")
			if isUp {
				client.transport.connections.addConnections(e, getShare(count)-1, getShare(preconnectParallelism))
			}
		}()
	}
}

// GetCounters returns the totals so far, indexed by Operation.
func (r *Reliable) GetCounters() (counters [OperationCount]Counters) {
	for op := range r.operations {
		state := &r.operations[op]
		counters[op] = Counters{state.requests.Load(), state.retries.Load(), state.hedges.Load(), state.bytes.Load()}
	}
	return counters
}

// WasThrottledSince reports whether the store has answered op with a response such as 503 SlowDown after start.
func (r *Reliable) WasThrottledSince(op Operation, start time.Time) bool {
	throttledAt := r.operations[op].throttledAt.Load()
	return throttledAt != nil && throttledAt.After(start)
}

// Put implements Store.
func (r *Reliable) Put(ctx context.Context, name string, data []byte, condition Condition) (string, error) {
	return r.runPut(ctx, data, func(ctx context.Context) (string, error) { return r.store.Put(ctx, name, data, condition) })
}

func (r *Reliable) runPut(ctx context.Context, data []byte, attempt func(context.Context) (string, error)) (string, error) {
	etag, err := runWithRetries(ctx, r, OpPut, int64(len(data)), attempt)
	if err == nil {
		r.operations[OpPut].bytes.Add(int64(len(data)))
	}
	return etag, err
}

// Get implements Store.
func (r *Reliable) Get(ctx context.Context, name string) ([]byte, string, error) {
	type contents struct {
		data []byte
		etag string
	}
	result, err := runWithRetries(ctx, r, OpGet, 0, func(ctx context.Context) (contents, error) {
		data, etag, err := r.store.Get(ctx, name)
		return contents{data, etag}, err
	})
	r.operations[OpGet].bytes.Add(int64(len(result.data)))
	return result.data, result.etag, err
}

// GetRange implements Store.
func (r *Reliable) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := runWithRetries(ctx, r, OpGetRange, max(length, 0), func(ctx context.Context) ([]byte, error) {
		return r.store.GetRange(ctx, name, offset, length)
	})
	r.operations[OpGetRange].bytes.Add(int64(len(data)))
	return data, err
}

// Head implements Store.
func (r *Reliable) Head(ctx context.Context, name string) (Object, error) {
	return runWithRetries(ctx, r, OpHead, 0, func(ctx context.Context) (Object, error) {
		return r.store.Head(ctx, name)
	})
}

// pagedLister is a Store whose listing can be retried page by page.
type pagedLister interface {
	listPage(ctx context.Context, prefix, token string) (listPage, error)
}

// List implements Store.
func (r *Reliable) List(ctx context.Context, prefix string) ([]Object, error) {
	lister, isPaged := r.store.(pagedLister)
	if !isPaged {
		return runWithRetries(ctx, r, OpList, 0, func(ctx context.Context) ([]Object, error) {
			return r.store.List(ctx, prefix)
		})
	}
	return collectPages(func(token string) (listPage, error) {
		return runWithRetries(ctx, r, OpList, 0, func(ctx context.Context) (listPage, error) {
			return lister.listPage(ctx, prefix, token)
		})
	})
}

// Delete implements Store.
func (r *Reliable) Delete(ctx context.Context, names []string) error {
	return forEachDeleteBatch(names, func(batch []string) error { return r.deleteBatch(ctx, batch) })
}

// deleteBatch divides names among parallel streams if the store throttles it. Every name counts against the store's write
// rate limit, so the concurrent PUTs of the logs would starve one large request, and outpace one stream of small ones.
func (r *Reliable) deleteBatch(ctx context.Context, names []string) error {
	wasThrottled, err := runWithRetries(ctx, r, OpDelete, 0, func(ctx context.Context) (bool, error) {
		err := r.store.Delete(ctx, names)
		if isThrottled(err) {
			return true, nil
		}
		return false, err
	})
	if !wasThrottled {
		return err
	}
	queue := make(chan string, len(names))
	for _, name := range names {
		queue <- name
	}
	var streams errgroup.Group
	for range throttledDeleteStreamCount {
		streams.Go(func() error { return r.deleteThrottled(ctx, queue) })
	}
	return streams.Wait()
}

// deleteThrottled deletes names until queue is empty. The store may execute and count part of a throttled request, and
// counts that part again at the retry. So a retry has one name, and requests grow slowly while none is throttled.
func (r *Reliable) deleteThrottled(ctx context.Context, queue chan string) error {
	for unthrottledCount := 0; ; {
		names := dequeueNames(queue, 1+unthrottledCount/deletesPerExtraName)
		if len(names) == 0 {
			return nil
		}
		_, err := runWithRetries(ctx, r, OpDelete, 0, func(ctx context.Context) (struct{}, error) {
			err := r.store.Delete(ctx, names)
			if isThrottled(err) {
				for _, name := range names[1:] {
					queue <- name
				}
				names, unthrottledCount = names[:1], 0
			}
			return struct{}{}, err
		})
		if err != nil {
			return err
		}
		unthrottledCount += len(names)
	}
}

// dequeueNames receives up to maxCount names from queue without blocking.
func dequeueNames(queue <-chan string, maxCount int) (names []string) {
	for range maxCount {
		select {
		case name := <-queue:
			names = append(names, name)
		default:
			return names
		}
	}
	return names
}

type retriedRejectionsKey struct{}

// WithRetriedRejections makes a Reliable also retry the responses that mean ErrRejected, for a caller that could only
// exit otherwise. An operator can repair a key, a policy or a proxy. An oversized body is still an error.
func WithRetriedRejections(ctx context.Context) context.Context {
	return context.WithValue(ctx, retriedRejectionsKey{}, true)
}

func shouldRetry(ctx context.Context, err error) bool {
	if !errors.Is(err, ErrRejected) {
		return IsTransient(err)
	}
	failure, isResponse := errors.AsType[*ResponseError](err)
	return isResponse && failure.Code != "EntityTooLarge" && failure.StatusCode != http.StatusRequestEntityTooLarge &&
		ctx.Value(retriedRejectionsKey{}) != nil
}

func runWithRetries[T any](ctx context.Context, r *Reliable, op Operation, size int64,
	attempt func(context.Context) (T, error),
) (T, error) {
	state := &r.operations[op]
	state.requests.Add(1)
	r.budget.addRequest()
	timeout := baseAttemptTimeout + time.Duration(size/(minBytesPerSecond/1000))*time.Millisecond
	if op == OpGet || op == OpList || op == OpDelete {
		timeout = unsizedAttemptTimeout
	}
	window := &state.windows[getSizeClass(size)]
	var failing *failingRequest
	firstTimeout, endpointOffset := timeout, 0
	for backoff := initialBackoff; ; {
		start, next := time.Now(), attempt
		if timeout > 2*firstTimeout {
			next = func(ctx context.Context) (T, error) { return runWithShortAttempts(ctx, state, firstTimeout, attempt) }
		}
		result, err := runWithHedge(withEndpointOffset(ctx, endpointOffset), r, op, time.Duration(window.hedgeDelay.Load()), timeout, next)
		elapsed := time.Since(start)
		if !shouldRetry(ctx, err) {
			window.addSample(elapsed)
			r.failures.recordAnswer(op, failing)
			return result, err
		}
		failing = r.failures.recordFailure(op, failing, start, err)
		if isThrottled(err) {
			state.throttledAt.Store(new(time.Now()))
		} else if !errors.Is(err, errStaleConnection) && !errors.Is(err, errEndpointSilent) {
			endpointOffset++
		}
		if elapsed >= timeout {
			timeout = min(2*timeout, maxAttemptTimeout)
		}
		if ctx.Err() == nil {
			select {
			case <-time.After(r.addJitter(backoff)):
				state.retries.Add(1)
				backoff = getNextBackoff(backoff, err)
				continue
			case <-ctx.Done():
			}
		}
		r.failures.recordAbandonment(op, failing)
		return result, fmt.Errorf("object store %s: %w (last attempt: %w)", op, ctx.Err(), err)
	}
}

func getNextBackoff(backoff time.Duration, err error) time.Duration {
	if isThrottled(err) {
		return min(throttledBackoffFactor*backoff, maxBackoff)
	}
	return min(2*backoff, maxBackoff)
}

// runWithHedge makes one attempt on the calling goroutine, and a further one after each hedgeDelay, up to
// maxHedgesPerAttempt. The first definite result cancels the others.
func runWithHedge[T any](ctx context.Context, r *Reliable, op Operation, hedgeDelay, timeout time.Duration,
	attempt func(context.Context) (T, error),
) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if hedgeDelay == 0 || op == OpList || op == OpDelete {
		return attempt(ctx)
	}
	type outcome struct {
		result T
		err    error
	}
	var hedgeOutcome atomic.Pointer[outcome]
	var runHedge func(number int)
	runHedge = func(number int) {
		if ctx.Err() != nil || r.WasThrottledSince(op, time.Now().Add(-throttledHedgePause)) {
			return
		}
		hasBudget := r.budget.takeHedge()
		if !hasBudget {
			return
		}
		if number < maxHedgesPerAttempt {
			time.AfterFunc(hedgeDelay, func() { runHedge(number + 1) })
		}
		r.operations[op].hedges.Add(1)
		if result, err := attempt(ctx); !IsTransient(err) {
			hedgeOutcome.CompareAndSwap(nil, &outcome{result, err})
			cancel()
		}
	}
	defer time.AfterFunc(hedgeDelay, func() { runHedge(1) }).Stop()
	result, err := attempt(ctx)
	if hedge := hedgeOutcome.Load(); hedge != nil && IsTransient(err) {
		return hedge.result, hedge.err
	}
	return result, err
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
