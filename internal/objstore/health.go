package objstore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"spate/internal/base/ctxtime"
	"spate/internal/base/priority"
	"spate/internal/objstore/layout"
)

const (
	// unavailableAge is the age from which a request without a successful attempt makes the store unavailable.
	unavailableAge = 2 * time.Second
	// abandonmentMemory is how long a request is reported after its caller gave up. It covers the first attempt of the next.
	abandonmentMemory = unsizedAttemptTimeout + time.Second
	// expiryMemory is how long a response with an expiry date is reported. Every process reads the cluster state
	// more often than that.
	expiryMemory = 30 * time.Second
	// lowSpaceMemory exceeds a cycle of the collector, whose requests reach every endpoint.
	lowSpaceMemory = 20 * time.Second
)

var (
	// ErrFull reports that the store refuses writes for lack of space.
	ErrFull = errors.New("object storage is full")
	// ErrUnavailable reports that a request keeps failing or timing out.
	ErrUnavailable = errors.New("object storage is unavailable")
)

// CheckHealth reports what this client's recent requests show, and sends none. The error includes the store's
// last response, and wraps one of these:
//
//   - ErrFull, while a request whose last attempt got HTTP 507 or a quota error is being retried.
//   - ErrUnavailable, while a request that began at least 2 s ago is being retried, and none of its operation has had a response for 2 s.
//     Throttled uploads under a single prefix do not suffice, except those of the cluster state and of probes.
//   - ErrUnsupportedStore, if objects have an expiry date or CheckAtomicity has failed. Requests still work then.
//
// If the caller of such a request gives up, its error remains for 6 s, unless a request of that operation gets a response after its last attempt.
func (r *Reliable) CheckHealth() error {
	if err := r.failures.getError(); err != nil {
		return err
	}
	return r.CheckSafety()
}

// IsFull reports whether CheckHealth returns ErrFull.
func (r *Reliable) IsFull() bool { return r.failures.hasSpaceRefusal(priority.NoReserve) }

// RunUnlessFull cancels run, and returns ErrFull, once the store is full. It is for writes that must not wait for space. A refusal
// counts only if its write had at least the priority.Reserve of ctx.
func (r *Reliable) RunUnlessFull(ctx context.Context, run func(context.Context) error) error {
	return r.RunWithSpaceTimeout(ctx, 0, run)
}

// RunWithSpaceTimeout is RunUnlessFull for a store that has been full for timeout.
func (r *Reliable) RunWithSpaceTimeout(ctx context.Context, timeout time.Duration, run func(context.Context) error) error {
	const checkInterval = 250 * time.Millisecond
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for hadSpaceAt := time.Now(); ctxtime.Sleep(ctx, checkInterval); {
			if !r.failures.hasSpaceRefusal(priority.GetReserve(ctx)) {
				hadSpaceAt = time.Now()
			} else if time.Since(hadSpaceAt) >= timeout {
				cancel(ErrFull)
			}
		}
	}()
	err := run(ctx)
	if err != nil && errors.Is(context.Cause(ctx), ErrFull) {
		return ErrFull
	}
	return err
}

// IsSpaceLow reports whether a node of the built-in store has recently said that its disk is nearly full.
func (r *Reliable) IsSpaceLow() bool {
	client, isS3 := r.store.(*S3)
	return isS3 && client.lowSpaceAt.Load() != nil && time.Since(*client.lowSpaceAt.Load()) < lowSpaceMemory
}

// CheckSafety is the part of CheckHealth that returns ErrUnsupportedStore.
func (r *Reliable) CheckSafety() error {
	if violation := r.atomicity.violation.Load(); violation != nil {
		return *violation
	}
	return r.getExpiryError()
}

// expiryNotice is a response's X-Amz-Expiration header.
type expiryNotice struct {
	key, header string
	receivedAt  time.Time
}

func (r *Reliable) getExpiryError() error {
	client, isS3 := r.store.(*S3)
	if !isS3 {
		return nil
	}
	notice := client.lastExpiry.Load()
	if notice == nil || time.Since(notice.receivedAt) > expiryMemory {
		return nil
	}
	return fmt.Errorf("%w: a lifecycle rule of bucket %q will delete %q (%s); remove the rule", ErrUnsupportedStore, client.bucket, notice.key, notice.header)
}

// failingRequest is a request whose attempts have all failed. failureSet.mu guards its fields.
type failingRequest struct {
	op                               Operation
	name                             string
	startedAt, failedAt, abandonedAt time.Time
	lastErr                          error
	// reserve is that of the last attempt.
	reserve priority.Reserve
}

func (f *failingRequest) isRefusedAsFull() bool {
	failure, ok := errors.AsType[*ResponseError](f.lastErr)
	return ok && failure.isFull()
}

// areThrottledUploadsOfOnePrefix requires at least one request. A log bypasses one prefix, and an idle node sends no other PUT
// whose response could show that.
func areThrottledUploadsOfOnePrefix(requests []*failingRequest) bool {
	prefix, _, _ := strings.Cut(requests[0].name, "/")
	return !slices.ContainsFunc(requests, func(request *failingRequest) bool {
		return request.op != OpPut || !isThrottled(request.lastErr) || !strings.HasPrefix(request.name, prefix+"/") ||
			isControlName(request.name) || hasSpareName(request.name)
	})
}

// hasSpareName reports whether name is that of an object of CreateWithSpare, whose attempts alternate between two prefixes.
func hasSpareName(name string) bool {
	return strings.Contains(name, "/"+string(layout.Segment)+"/") || strings.Contains(name, "/"+string(layout.Body)+"/")
}

func (f *failingRequest) isReportable() bool {
	return time.Since(f.startedAt) >= unavailableAge || f.isRefusedAsFull()
}

// failureSet holds the failing requests of one client.
type failureSet struct {
	mu       sync.Mutex
	retrying map[*failingRequest]struct{}
	// abandoned holds, by operation, the last reportable request whose context ended.
	abandoned [OperationCount]atomic.Pointer[failingRequest]
	// respondedAt holds, by operation, the time of the last response.
	respondedAt [OperationCount]atomic.Pointer[time.Time]
}

// recordFailure records an attempt that began at start. request is nil for a first attempt, and otherwise the
// previous result.
func (s *failureSet) recordFailure(op Operation, name string, request *failingRequest, start time.Time, reserve priority.Reserve, err error) *failingRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	if request == nil {
		request = &failingRequest{op: op, name: name, startedAt: start}
		s.retrying[request] = struct{}{}
	}
	request.lastErr, request.failedAt, request.reserve = err, time.Now(), reserve
	return request
}

// recordResponse ends a request. request is nil if no attempt failed.
func (s *failureSet) recordResponse(op Operation, request *failingRequest, reserve priority.Reserve) {
	s.respondedAt[op].Store(new(time.Now()))
	// A write into the reserve does not show that there is space for others.
	if abandoned := s.abandoned[op].Load(); abandoned != nil && (reserve <= abandoned.reserve || !abandoned.isRefusedAsFull()) {
		s.abandoned[op].Store(nil)
	}
	if request != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.retrying, request)
	}
}

func (s *failureSet) recordAbandonment(op Operation, request *failingRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.retrying, request)
	if request.isReportable() && !s.hasResponseSince(op, request.failedAt) {
		request.abandonedAt = time.Now()
		s.abandoned[op].Store(request)
	}
}

func (s *failureSet) hasResponseSince(op Operation, start time.Time) bool {
	respondedAt := s.respondedAt[op].Load()
	return respondedAt != nil && respondedAt.After(start)
}

// listRequests requires s.mu.
func (s *failureSet) listRequests() []*failingRequest {
	requests := slices.Collect(maps.Keys(s.retrying))
	for op := range s.abandoned {
		if request := s.abandoned[op].Load(); request != nil && time.Since(request.abandonedAt) < abandonmentMemory {
			requests = append(requests, request)
		}
	}
	return requests
}

// hasSpaceRefusal reports whether a request with at least minReserve is refused as full.
func (s *failureSet) hasSpaceRefusal(minReserve priority.Reserve) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.listRequests(), func(request *failingRequest) bool {
		return request.isRefusedAsFull() && request.reserve >= minReserve
	})
}

func (s *failureSet) getError() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	requests := s.listRequests()
	slices.SortFunc(requests, func(a, b *failingRequest) int { return a.startedAt.Compare(b.startedAt) })
	if index := slices.IndexFunc(requests, (*failingRequest).isRefusedAsFull); index >= 0 {
		return fmt.Errorf("%w: %s", ErrFull, requests[index].lastErr.Error())
	}
	// One slow upload or unreadable object must not make the proxies refuse every transaction.
	requests = slices.DeleteFunc(requests, func(request *failingRequest) bool {
		return s.hasResponseSince(request.op, time.Now().Add(-unavailableAge))
	})
	if len(requests) > 0 && requests[0].isReportable() && !areThrottledUploadsOfOnePrefix(requests) {
		return fmt.Errorf("%w: %s", ErrUnavailable, requests[0].lastErr.Error())
	}
	return nil
}
