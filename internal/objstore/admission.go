package objstore

import (
	"context"
	"slices"
	"sync"
	"time"

	"spate/internal/base/priority"
)

// Requests of the classes Read and Background wait for a window of bytes in flight. Each endpoint has its own windows, which
// halve while it is congested and grow otherwise. Control and Log never wait. See journal/decisions/storage-overload.md.
const (
	// requestOverheadBytes is added to the size of each request.
	requestOverheadBytes = 16 << 10
	maxWindowBytes       = 256 << 20
	// Latency shrinks the windows of all endpoints together to latencyFloorBytes, and each to minLatencyFloorBytes: a store may
	// be slow whatever its load. Only refusals shrink a window further, to one request.
	latencyFloorBytes    = 1 << 20
	minLatencyFloorBytes = 256 << 10
	// A response is slow if it exceeds twice the baseline by slowResponseMargin.
	slowResponseMargin = 20 * time.Millisecond
	// The baseline rises with baselineTimeConstant, and falls by 1/baselineSampleCount of the difference.
	baselineTimeConstant = 2 * time.Second
	baselineSampleCount  = 32
	// An endpoint is congested if more than maxCongestedShare of about the last congestionSampleCount attempts were slow. A refusal counts twice.
	congestionSampleCount = 8
	maxCongestedShare     = 0.3
	// congestionMemory is the time without congestion or waiters after which a window is maxWindowBytes again.
	congestionMemory = 3 * time.Second
)

// requestKind is what admission knows of a request.
type requestKind struct {
	op    Operation
	class priority.Class
	// size is 0 if it is unknown.
	size int64
}

func (k requestKind) isWrite() bool { return k.op == OpPut || k.op == OpDelete }

// window admits requests in order while the bytes in flight are below its limit, so one can always run.
type window struct {
	limit, inFlightBytes  int64
	decreasedAt, neededAt time.Time
	waiters               []*permit
}

func (w *window) getLimit() int64 {
	if len(w.waiters) == 0 && time.Since(w.neededAt) > congestionMemory {
		return maxWindowBytes
	}
	return w.limit
}

// halveLimit halves the limit, unless that has happened since attemptStart.
func (w *window) halveLimit(attemptStart time.Time, floorBytes int64) {
	w.limit, w.neededAt = w.getLimit(), time.Now()
	if attemptStart.After(w.decreasedAt) {
		w.limit, w.decreasedAt = min(w.limit, max(min(w.limit, w.inFlightBytes)/2, floorBytes)), w.neededAt
	}
}

// latencyBaseline is the mean latency of small requests that this client's own load has not delayed.
type latencyBaseline struct {
	mean      time.Duration
	updatedAt time.Time
}

// addSample reports whether elapsed is slow.
func (b *latencyBaseline) addSample(elapsed time.Duration, isLoaded bool) (isSlow bool) {
	if b.updatedAt.IsZero() {
		b.mean = elapsed
	}
	isSlow = elapsed > 2*b.mean+slowResponseMargin
	weight := 1.0 / baselineSampleCount
	if isLoaded && elapsed > b.mean/2 {
		weight = 0
	} else if isSlow {
		weight = min(float64(time.Since(b.updatedAt))/float64(baselineTimeConstant), 1.0/congestionSampleCount)
	}
	b.mean, b.updatedAt = b.mean+time.Duration(weight*float64(elapsed-b.mean)), time.Now()
	return isSlow
}

// endpointAdmission holds the windows of the keys of one endpoint.
type endpointAdmission struct {
	floorBytes int64

	mu                                       sync.Mutex
	reads, backgroundReads, backgroundWrites window
	readCongestion, writeCongestion          congestion
}

type congestion struct {
	baseline latencyBaseline
	// share is a moving average of the attempts that were slow or refused.
	share float64
}

// permit is an attempt's part of a window.
type permit struct {
	requestKind
	window  *window // nil for Control and Log
	granted chan struct{}
	start   time.Time
	// isLoaded is set if more than floorBytes were in flight before the attempt.
	isLoaded bool
}

func (p *permit) getWeight() int64 { return p.size + requestOverheadBytes }

// acquirePermit waits until an attempt may start. The caller must pass the permit to releasePermit.
func (a *endpointAdmission) acquirePermit(ctx context.Context, kind requestKind) (*permit, error) {
	p := &permit{requestKind: kind}
	switch {
	case kind.class < priority.Read:
	case kind.class == priority.Read:
		p.window = &a.reads
	case kind.isWrite():
		p.window = &a.backgroundWrites
	default:
		p.window = &a.backgroundReads
	}
	a.mu.Lock()
	if p.window == nil || len(p.window.waiters) == 0 && a.hasCapacity(p.window) {
		a.grantPermit(p)
		a.mu.Unlock()
		return p, nil
	}
	p.granted = make(chan struct{})
	p.window.limit = p.window.getLimit()
	p.window.waiters = append(p.window.waiters, p)
	a.mu.Unlock()
	select {
	case <-p.granted:
		return p, nil
	case <-ctx.Done():
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if index := slices.Index(p.window.waiters, p); index >= 0 {
		p.window.waiters = slices.Delete(p.window.waiters, index, index+1)
	} else {
		p.window.inFlightBytes -= p.getWeight()
	}
	a.wakeWaiters()
	return nil, ctx.Err()
}

// hasCapacity leaves each background window one request while reads wait, so that flushes never stop.
func (a *endpointAdmission) hasCapacity(w *window) bool {
	return w.inFlightBytes == 0 || w.inFlightBytes < w.getLimit() && (w == &a.reads || len(a.reads.waiters) == 0)
}

func (a *endpointAdmission) grantPermit(p *permit) {
	p.start, p.isLoaded = time.Now(), max(a.reads.inFlightBytes, a.backgroundReads.inFlightBytes) > a.floorBytes
	if p.window != nil {
		p.window.inFlightBytes += p.getWeight()
	}
}

func (a *endpointAdmission) wakeWaiters() {
	for _, w := range [...]*window{&a.reads, &a.backgroundWrites, &a.backgroundReads} {
		for len(w.waiters) > 0 && a.hasCapacity(w) {
			a.grantPermit(w.waiters[0])
			close(w.waiters[0].granted)
			w.waiters, w.neededAt = w.waiters[1:], time.Now()
		}
	}
}

// releasePermit ends an attempt that returned err, and adapts the windows.
func (a *endpointAdmission) releasePermit(p *permit, err error, hasTimedOut bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	state := &a.readCongestion
	if p.isWrite() {
		state = &a.writeCongestion
	}
	isCongested := hasTimedOut || isThrottled(err)
	// The latency of any other request depends on its size.
	if !IsTransient(err) && (p.op == OpPut || p.op == OpGetRange) && getSizeClass(p.size) == 0 {
		isCongested = state.baseline.addSample(time.Since(p.start), p.isLoaded)
	}
	state.share -= state.share / congestionSampleCount
	if isThrottled(err) {
		state.share += 2.0 / congestionSampleCount
	} else if isCongested {
		state.share += 1.0 / congestionSampleCount
	}
	if isCongested && state.share > maxCongestedShare {
		a.decreaseWindows(p, isThrottled(err))
	}
	if p.window != nil {
		if !IsTransient(err) && state.share <= maxCongestedShare {
			p.window.limit = min(p.window.limit+p.getWeight()/2, maxWindowBytes)
		}
		p.window.inFlightBytes -= p.getWeight()
	}
	a.wakeWaiters()
}

// decreaseWindows follows a congested attempt. A store limits the rates of reads and writes separately, but they share its links.
func (a *endpointAdmission) decreaseWindows(p *permit, isRefused bool) {
	floorBytes := a.floorBytes
	if isRefused {
		floorBytes = requestOverheadBytes
	}
	if !p.isWrite() && p.class <= priority.Read {
		a.reads.halveLimit(p.start, floorBytes)
	}
	if !p.isWrite() || !isRefused {
		a.backgroundReads.halveLimit(p.start, floorBytes)
	}
	if p.isWrite() || !isRefused {
		a.backgroundWrites.halveLimit(p.start, floorBytes)
	}
}

// getAdmission returns the windows of the endpoint that the hash of name selects, or unused ones if name is empty.
func (r *Reliable) getAdmission(name string) *endpointAdmission {
	if name == "" {
		return &endpointAdmission{}
	}
	index, endpointCount := 0, 1
	if client, isS3 := r.store.(*S3); isS3 {
		endpoints := client.location.Load().endpoints
		index, endpointCount = endpoints.getHomeIndex(client.hashKey(client.keys.GetReadKey(name))), len(endpoints.endpoints)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for len(r.admissions) <= index {
		r.admissions = append(r.admissions, &endpointAdmission{floorBytes: max(latencyFloorBytes/int64(endpointCount), minLatencyFloorBytes)})
	}
	return r.admissions[index]
}
