package objstore

import (
	"context"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"spate/internal/base/latency"
	"spate/internal/base/priority"
	"spate/internal/objstore/layout"
)

const (
	// A throttled delete continues in throttledDeleteStreamCount streams. Each adds one name to its requests for every
	// deletesPerExtraName that it has deleted since it was throttled, which bounds the share of repeated names.
	throttledDeleteStreamCount = 16
	deletesPerExtraName        = 8
)

// Reliable is a Store that retries transient errors until the context ends, bounds each attempt, hedges slow
// ones, and holds back requests of a low priority.Class while the store is congested.
// One call may send a write several times, so a conditional PUT can return
// ErrPreconditionFailed against itself (see Create), and a copy can take effect after the call returns.
type Reliable struct {
	store      Store
	hedges     tokenBucket
	classes    [priority.ClassCount]classState
	operations [OperationCount]operationState
	domains    slowDomains
	failures   failureSet
	atomicity  atomicityCheck

	mu         sync.Mutex
	jitter     *rand.Rand
	admissions []*endpointAdmission // By endpoint index.
}

// ClassCounters holds the totals of one priority.Class.
type ClassCounters struct {
	// Refusals counts responses such as 503 SlowDown.
	Requests, Bytes, Refusals atomic.Int64
	// Latency includes the wait for a window, and retries.
	Latency latency.Histogram
}

type classState struct {
	ClassCounters
	retries tokenBucket
}

type operationState struct {
	windows                                    [sizeClassCount]latencyWindow
	requests, retries, hedges, bytes, refusals atomic.Int64
	throttledAt                                atomic.Pointer[time.Time]
	// refusedPrefix is the first path segment of the name of the last refused request, and prefixChangedAt the time of its last change.
	refusedPrefix   atomic.Pointer[string]
	prefixChangedAt atomic.Pointer[time.Time]
}

// Counters holds the totals of one operation. The store saw Requests + Retries + Hedges attempts.
type Counters struct {
	Requests, Retries, Hedges int64
	// Bytes counts the object bytes of successful requests.
	Bytes int64
	// Refusals counts responses such as 503 SlowDown, but only one for each request while a single prefix is refused.
	Refusals int64
}

// NewReliable wraps store. It returns store itself if that is already a Reliable.
func NewReliable(store Store) *Reliable {
	if reliable, ok := store.(*Reliable); ok {
		return reliable
	}
	// The clock is the seed so that a simulation in virtual time repeats exactly.
	jitter := rand.New(rand.NewPCG(uint64(time.Now().UnixNano()), 0))
	r := &Reliable{
		store: store, jitter: jitter, domains: slowDomains{byName: map[string]slowDomain{}},
		failures: failureSet{retrying: map[*failingRequest]struct{}{}}, atomicity: atomicityCheck{lock: make(chan struct{}, 1)},
	}
	for class := range r.classes {
		r.classes[class].retries.tokens.Store(maxSavedRetries * requestsPerRetry)
	}
	return r
}

// Preconnect opens about count TLS connections in the background, spread over all endpoints, so that a burst of requests
// within the next few seconds waits for few handshakes. It opens one at a time, so a loaded store slows it down.
func (r *Reliable) Preconnect(count int) {
	client, isS3 := r.store.(*S3)
	if !isS3 || client.transport.proxied != nil {
		return
	}
	endpoints := client.location.Load().endpoints.endpoints
	go func() {
		for _, index := range rand.Perm(len(endpoints)) {
			done := make(chan struct{})
			go func() {
				defer close(done)
				client.preconnectEndpoint(endpoints[index], (count+len(endpoints)-1)/len(endpoints))
			}()
			select {
			case <-done:
			case <-time.After(stalledDialAge):
			}
		}
	}()
}

func (s *S3) preconnectEndpoint(e *endpoint, count int) {
	ctx, cancel := context.WithTimeout(context.Background(), connectTimeout)
	defer cancel()
	// The first response brings a session ticket, with which the other handshakes skip the certificates.
	if e.scheme == "https" && s.probeEndpoint(ctx, e, "") {
		s.transport.connections.addConnections(e, count-1)
	}
}

// GetClassCounters returns the live totals of class.
func (r *Reliable) GetClassCounters(class priority.Class) *ClassCounters {
	return &r.classes[class].ClassCounters
}

// GetEndpointCounters returns how many connections the client has dialed, and how often it has marked an endpoint as down.
func (r *Reliable) GetEndpointCounters() (dialCount, suspicionCount int64) {
	if client, isS3 := r.store.(*S3); isS3 {
		return client.transport.connections.totalDialCount.Load(), client.location.Load().endpoints.suspicionCount.Load()
	}
	return 0, 0
}

// getClass returns the class that ctx names, or else the usual one of op on name, which may be a prefix or empty.
func getClass(ctx context.Context, op Operation, name string) priority.Class {
	if strings.HasPrefix(name, "_") { // A spare name.
		_, name, _ = strings.Cut(name, "/")
	}
	directory, rest, _ := strings.Cut(name, "/")
	class := priority.Read
	switch {
	case op == OpDelete:
		class = priority.Background
	case isControlName(name):
		class = priority.Control
	case len(directory) == 2 && !strings.HasPrefix(rest, string(layout.File)): // Any other layout.Kind.
		class = priority.Log
	case op == OpPut:
		class = priority.Background
	}
	return priority.GetClass(ctx, class)
}

func isControlName(name string) bool {
	return name == "" || strings.HasPrefix(name, "cluster/") || strings.HasPrefix(name, ProbePrefix)
}

func (r *Reliable) countBytes(ctx context.Context, op Operation, name string, byteCount int) {
	r.operations[op].bytes.Add(int64(byteCount))
	r.classes[getClass(ctx, op, name)].Bytes.Add(int64(byteCount))
}

// GetCounters returns the totals so far, indexed by Operation.
func (r *Reliable) GetCounters() (counters [OperationCount]Counters) {
	for op := range r.operations {
		state := &r.operations[op]
		counters[op] = Counters{state.requests.Load(), state.retries.Load(), state.hedges.Load(), state.bytes.Load(), state.refusals.Load()}
	}
	return counters
}

// WasThrottledSince reports whether the store has responded to op with a response such as 503 SlowDown after start.
func (r *Reliable) WasThrottledSince(op Operation, start time.Time) bool {
	throttledAt := r.operations[op].throttledAt.Load()
	return throttledAt != nil && throttledAt.After(start)
}

// Put implements Store.
func (r *Reliable) Put(ctx context.Context, name string, data []byte, condition Condition) (string, error) {
	return r.runPut(ctx, name, data, func(ctx context.Context) (string, error) { return r.store.Put(ctx, name, data, condition) })
}

func (r *Reliable) runPut(ctx context.Context, name string, data []byte, attempt func(context.Context) (string, error)) (string, error) {
	etag, err := runObjectRequest(ctx, r, OpPut, name, int64(len(data)), attempt)
	if err == nil {
		r.countBytes(ctx, OpPut, name, len(data))
	}
	return etag, err
}

// Get implements Store.
func (r *Reliable) Get(ctx context.Context, name string) ([]byte, string, error) {
	type contents struct {
		data []byte
		etag string
	}
	result, err := runObjectRequest(ctx, r, OpGet, name, 0, func(ctx context.Context) (contents, error) {
		data, etag, err := r.store.Get(ctx, name)
		return contents{data, etag}, err
	})
	r.countBytes(ctx, OpGet, name, len(result.data))
	return result.data, result.etag, err
}

// GetRange implements Store.
func (r *Reliable) GetRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	data, err := runObjectRequest(ctx, r, OpGetRange, name, max(length, 0), func(ctx context.Context) ([]byte, error) {
		return r.store.GetRange(ctx, name, offset, length)
	})
	r.countBytes(ctx, OpGetRange, name, len(data))
	return data, err
}

// Head implements Store.
func (r *Reliable) Head(ctx context.Context, name string) (Object, error) {
	return runObjectRequest(ctx, r, OpHead, name, 0, func(ctx context.Context) (Object, error) {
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
		return runObjectRequest(ctx, r, OpList, prefix, 0, func(ctx context.Context) ([]Object, error) {
			return r.store.List(ctx, prefix)
		})
	}
	return collectPages(func(token string) (listPage, error) {
		return runObjectRequest(ctx, r, OpList, prefix, 0, func(ctx context.Context) (listPage, error) {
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
