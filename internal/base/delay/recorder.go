package delay

import (
	"context"
	"sync"
	"time"
)

// Recorder collects the waits of one request on its node. It is the root of the request's context, so that the code that
// waits can find it. It is safe for concurrent use. Add, AddRemote and StartSpan accept a nil receiver.
type Recorder struct {
	context.Context

	mu        sync.Mutex
	breakdown Breakdown
	// total is the sum of breakdown, and longestCall the duration of the call to its RemoteNode.
	total, longestCall time.Duration
}

type recorderKey struct{}

// Value implements context.Context.
func (r *Recorder) Value(key any) any {
	if key == (recorderKey{}) {
		return r
	}
	return r.Context.Value(key)
}

// FindRecorder returns nil if ctx does not belong to a client's request.
func FindRecorder(ctx context.Context) *Recorder {
	r, _ := ctx.Value(recorderKey{}).(*Recorder)
	return r
}

// Reset starts the next request.
func (r *Recorder) Reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.breakdown, r.total, r.longestCall = Breakdown{}, 0, 0
}

// Add records a wait that has ended.
func (r *Recorder) Add(cause Cause, duration time.Duration) {
	if r == nil || duration <= 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.breakdown.Durations[cause] += duration
	r.total += duration
}

// AddRemote records a call that took elapsed, of which call.RemoteNode has reported call.Durations. The rest is RemoteNetwork.
func (r *Recorder) AddRemote(call *Breakdown, elapsed time.Duration) {
	if r == nil || elapsed <= 0 {
		return
	}
	call.FitTo(elapsed, Network)
	r.mu.Lock()
	defer r.mu.Unlock()
	for cause := range RemoteNetwork {
		target := cause
		if cause >= Network {
			target += RemoteNetwork - Network
		}
		r.breakdown.Durations[target] += call.Durations[cause]
	}
	r.total += elapsed
	if elapsed > r.longestCall {
		r.longestCall, r.breakdown.RemoteNode = elapsed, call.RemoteNode
	}
}

// DiscardAttempt moves the time of the steps that a further attempt repeats to Retry. Waits in queues keep their cause.
func (r *Recorder) DiscardAttempt() {
	r.mu.Lock()
	defer r.mu.Unlock()
	durations := &r.breakdown.Durations
	for _, cause := range []Cause{Log, Release, RemoteNetwork, RemoteCPU, RemoteLog} {
		durations[Retry] += durations[cause]
		durations[cause] = 0
	}
}

// GetBreakdown divides elapsed, the request's time on the node. What no wait covers is CPU.
func (r *Recorder) GetBreakdown(elapsed time.Duration) Breakdown {
	r.mu.Lock()
	breakdown := r.breakdown
	r.mu.Unlock()
	breakdown.FitTo(elapsed, CPU)
	return breakdown
}

func (r *Recorder) getTotal() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.total
}

// Span is a wait in progress. It excludes the waits that are recorded before it ends, so spans may nest, and a span that is
// ended again records only the time since. The zero value records nothing.
type Span struct {
	recorder     *Recorder
	start        time.Time
	totalAtStart time.Duration
}

// StartSpan starts a wait.
func (r *Recorder) StartSpan() Span {
	if r == nil {
		return Span{}
	}
	return Span{r, time.Now(), r.getTotal()}
}

// StartSpan starts a wait of the request of ctx, if there is one.
func StartSpan(ctx context.Context) Span { return FindRecorder(ctx).StartSpan() }

func (s Span) getUnrecorded() time.Duration {
	if s.recorder == nil {
		return 0
	}
	return time.Since(s.start) - (s.recorder.getTotal() - s.totalAtStart)
}

// End records the wait under cause.
func (s Span) End(cause Cause) { s.recorder.Add(cause, s.getUnrecorded()) }

// EndRemote records the wait as a call to another node, as Recorder.AddRemote does.
func (s Span) EndRemote(call Breakdown) { s.recorder.AddRemote(&call, s.getUnrecorded()) }
