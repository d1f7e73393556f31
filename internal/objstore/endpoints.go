package objstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"
)

// Failure detection counts watchdog ticks, not clock time, so that a pause of this process is not
// blamed on an endpoint.
const (
	watchdogInterval = 20 * time.Millisecond
	// minSilentTicks is the shortest silence after which an endpoint is down. A probe goes out halfway,
	// so one slow request alone never marks an endpoint down.
	minSilentTicks = 6
	// With many endpoints each gets few requests from one client, so silence says less, and many clients
	// share it, so a false alarm costs more. The shortest silence is then a tick for every two endpoints, up
	// to maxBaseSilentTicks. See journal/endpoint-cascade.md.
	maxBaseSilentTicks = 20
	// Each time that a silent endpoint answers its probe, that silence doubles, up to maxFalseAlarmCount times.
	// It returns to normal after falseAlarmMemory.
	maxFalseAlarmCount = 2
	falseAlarmMemory   = 10 * time.Second
	// silenceLatencyRatio lengthens that silence to a multiple of the endpoint's usual latency.
	silenceLatencyRatio = 4
	// transferSilenceRatio lengthens it again for large transfers, which are costly to repeat.
	transferSilenceRatio = 8
	probeTimeout         = time.Second
	probeIntervalTicks   = 5
	// watchdogIdleTicks is how long the watchdog goroutine outlives the last request.
	watchdogIdleTicks = 50
)

var errEndpointSilent = errors.New("the endpoint stopped answering")

// endpoint is one server. endpointSet.mu guards the fields below bucketPath.
type endpoint struct {
	scheme, host string
	tlsSessions  tls.ClientSessionCache
	maxDialCount int
	clockOffset  atomic.Int64 // The server's clock minus the local one, in nanoseconds.
	bucketPath   string       // "/bucket" with path addressing, else empty.

	calls       map[*call]struct{}
	silentTicks int // Ticks since the last response during which a call or probe was waiting.
	meanLatency time.Duration
	isDown      bool
	isProbing   bool

	falseAlarmCount int
	falseAlarmAt    time.Time

	detour detour
}

func (e *endpoint) recordProbeLatency(elapsed time.Duration) {
	e.meanLatency += (elapsed - e.meanLatency) / 16
}

// call is a request in flight.
type call struct {
	endpoint *endpoint
	// key is set if the call may take a detour: it is the first attempt at a small object.
	key     string
	keyHash uint32
	isLarge bool
	start   time.Time
	cancel  context.CancelCauseFunc
}

// probeFunc reports whether e answers a request for key, or for the bucket if key is empty.
type probeFunc func(ctx context.Context, e *endpoint, key string) bool

// endpointSet chooses an endpoint for each request. A paused or cut-off server resets no connection,
// so a watchdog cancels the calls that wait on a silent one, and their retries go elsewhere.
type endpointSet struct {
	endpoints []*endpoint
	probe     probeFunc

	mu              sync.Mutex
	watchdogRunning bool
	idleTicks       int
}

func newEndpointSet(endpoints []*endpoint, probe probeFunc) *endpointSet {
	for _, e := range endpoints {
		e.calls = map[*call]struct{}{}
	}
	return &endpointSet{endpoints: endpoints, probe: probe}
}

type endpointOffsetKey struct{}

// withEndpointOffset moves an attempt that many endpoints on. An endpoint may answer probes and still fail one key.
func withEndpointOffset(ctx context.Context, offset int) context.Context {
	if offset == getEndpointOffset(ctx) {
		return ctx
	}
	return context.WithValue(ctx, endpointOffsetKey{}, offset)
}

func getEndpointOffset(ctx context.Context) int {
	offset, _ := ctx.Value(endpointOffsetKey{}).(int)
	return offset
}

// beginCall picks the endpoint of keyHash, which lets a server that partitions by that hash answer without
// forwarding, unless that one is down or slow. key is empty for the bucket.
func (s *endpointSet) beginCall(ctx context.Context, key string, keyHash uint32, isLarge bool) (context.Context, *call) {
	if len(s.endpoints) == 1 {
		return ctx, &call{endpoint: s.endpoints[0]}
	}
	first := (int(keyHash%uint32(len(s.endpoints))) + getEndpointOffset(ctx)) % len(s.endpoints)
	c := &call{endpoint: s.endpoints[first], keyHash: keyHash, isLarge: isLarge, start: time.Now()}
	if !isLarge && getEndpointOffset(ctx) == 0 {
		c.key = key
	}
	ctx, c.cancel = context.WithCancelCause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.endpoint.isDown || c.key != "" && c.endpoint.detour.IsSlow() {
		c.endpoint = cmp.Or(s.findAlternative(first, keyHash), c.endpoint)
	}
	c.endpoint.calls[c] = struct{}{}
	s.idleTicks = 0
	if !s.watchdogRunning {
		s.watchdogRunning = true
		go s.runWatchdog()
	}
	return ctx, c
}

// findAlternative returns an endpoint other than that at index, or nil if all are down. It prefers one that is not slow.
// The keys are spread over all others: the neighbour alone would be overloaded next.
func (s *endpointSet) findAlternative(index int, keyHash uint32) (slow *endpoint) {
	otherCount, offset := len(s.endpoints)-1, int(keyHash/uint32(len(s.endpoints)))
	for i := range otherCount {
		switch e := s.endpoints[(index+1+(offset+i)%otherCount)%len(s.endpoints)]; {
		case e.isDown:
		case e.detour.IsSlow():
			slow = e
		default:
			return e
		}
	}
	return slow
}

// callOutcome is what a call shows about its endpoint.
type callOutcome int

const (
	callAnswered callOutcome = iota
	callCancelled
	// callUnavailable is a 5xx response, which may concern one request or the whole endpoint.
	callUnavailable
	callFailed
)

func (s *endpointSet) endCall(c *call, outcome callOutcome) {
	if c.cancel == nil {
		return
	}
	c.cancel(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	e := c.endpoint
	delete(e.calls, c)
	switch outcome {
	case callAnswered:
		e.silentTicks = 0
		if !c.isLarge {
			// The cap keeps one outlier from slowing detection.
			e.meanLatency += (min(time.Since(c.start), 2*e.meanLatency+watchdogInterval) - e.meanLatency) / 32
		}
	case callFailed:
		e.isDown = true
		s.startProbe(e)
	case callUnavailable:
		e.silentTicks = 0
		s.startProbe(e)
	case callCancelled:
	}
	if c.key != "" {
		s.checkDetour(c, outcome)
	}
}

func (s *endpointSet) runWatchdog() {
	ticker := time.NewTicker(watchdogInterval)
	defer ticker.Stop()
	for tick := 0; ; tick++ {
		<-ticker.C
		if !s.checkEndpoints(tick) {
			return
		}
	}
}

// checkEndpoints runs one tick and reports whether the watchdog is still needed.
func (s *endpointSet) checkEndpoints(tick int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idleTicks++
	for _, e := range s.endpoints {
		if e.isDown && tick%max(probeIntervalTicks, len(s.endpoints)) == 0 {
			s.startProbe(e)
		}
		if len(e.calls) > 0 {
			s.idleTicks = 0
		} else if !e.isProbing {
			continue
		}
		e.silentTicks++
		limit := s.getSilenceLimit(e)
		if e.silentTicks == limit/2 || (e.silentTicks > limit && !e.isDown) {
			s.startProbe(e)
		}
		if e.silentTicks < limit || !s.hasAlternative(e) {
			continue
		}
		e.isDown = true
		for c := range e.calls {
			if !c.isLarge || e.silentTicks >= transferSilenceRatio*limit {
				c.cancel(errEndpointSilent)
			}
		}
	}
	s.watchdogRunning = s.idleTicks < watchdogIdleTicks
	return s.watchdogRunning
}

// getSilenceLimit returns the ticks of silence after which e is down.
func (s *endpointSet) getSilenceLimit(e *endpoint) int {
	if e.falseAlarmCount > 0 && time.Since(e.falseAlarmAt) > falseAlarmMemory {
		e.falseAlarmCount = 0
	}
	baseTicks := max(minSilentTicks, min(len(s.endpoints)/2, maxBaseSilentTicks))
	return max(baseTicks<<e.falseAlarmCount, int(silenceLatencyRatio*e.meanLatency/watchdogInterval))
}

func (s *endpointSet) hasAlternative(silent *endpoint) bool {
	for _, e := range s.endpoints {
		if e != silent && !e.isDown {
			return true
		}
	}
	return false
}

// startProbe sets e.isDown by whether e answers a request. The caller holds s.mu.
func (s *endpointSet) startProbe(e *endpoint) {
	if e.isProbing {
		return
	}
	e.isProbing = true
	wasDown := e.isDown
	go func() {
		elapsed, isUp := s.measureProbe(e, "")
		s.mu.Lock()
		defer s.mu.Unlock()
		if isUp && e.isDown && !wasDown {
			e.falseAlarmCount, e.falseAlarmAt = min(e.falseAlarmCount+1, maxFalseAlarmCount), time.Now()
		}
		e.isProbing, e.isDown = false, !isUp
		if isUp {
			e.silentTicks = 0
			// If the store is slower than the limit, only probes complete, and they must raise it.
			e.recordProbeLatency(elapsed)
		}
	}()
}
