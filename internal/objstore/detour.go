package objstore

import (
	"context"
	"sync"
	"time"

	"spate/internal/base/latency"
)

// A key's small requests avoid its endpoint while another endpoint serves the same key much sooner. A key that is slow
// through every endpoint, because its server is loaded or all are slow, stays. See journal/bug-slow-storage-node-stalls-commits.md.
const (
	// A latency is much higher than another if it exceeds 1.5 times that by slowEndpointMargin.
	slowEndpointMargin = 15 * time.Millisecond
	// minSlowCallCount consecutive slow calls start the comparisons.
	minSlowCallCount = 3
	// An endpoint is avoided after it has lost detourOnsetCount comparisons more than it has won, and until the reverse
	// holds for detourRecoveryCount, which are minComparisonInterval or more apart.
	detourOnsetCount      = 4
	detourRecoveryCount   = 40
	minComparisonInterval = 250 * time.Millisecond
	// comparisonPause, for each endpoint of the set, follows a comparison that ends a suspicion.
	comparisonPause = 250 * time.Millisecond
)

// detour is an endpoint's comparison with the others.
type detour struct {
	latency.Hysteresis
	slowCallCount    int
	isComparing      bool
	nextComparisonAt time.Time
}

func isMuchSlower(latency, other time.Duration) bool { return latency > other*3/2+slowEndpointMargin }

// checkDetour follows an answered first attempt at a small object. The caller holds s.mu.
func (s *endpointSet) checkDetour(c *call) {
	homeIndex := int(c.keyHash % uint32(len(s.endpoints)))
	home, alternative := s.endpoints[homeIndex], s.findAlternative(homeIndex, c.keyHash)
	if alternative == nil || home.isDown {
		return
	}
	state := &home.detour
	if state.slowCallCount++; c.endpoint != home || !isMuchSlower(time.Since(c.start), alternative.meanLatency) {
		state.slowCallCount = 0
	}
	if (state.IsSuspected() || state.slowCallCount >= minSlowCallCount) && !state.isComparing && !time.Now().Before(state.nextComparisonAt) {
		state.isComparing = true
		go s.compareEndpoints(home, alternative, c.key)
	}
}

// compareEndpoints probes key through both endpoints at once. It repeats that while home is suspected and not yet avoided.
func (s *endpointSet) compareEndpoints(home, alternative *endpoint, key string) {
	for isRepeated := true; isRepeated; {
		var homeLatency time.Duration
		var probes sync.WaitGroup
		probes.Go(func() { homeLatency, _ = s.measureProbe(home, key) })
		alternativeLatency, isAnswered := s.measureProbe(alternative, key)
		probes.Wait()

		s.mu.Lock()
		state := &home.detour
		if isAnswered {
			alternative.recordProbeLatency(alternativeLatency) // It may get no other request.
		}
		isSlower := isAnswered && isMuchSlower(homeLatency, alternativeLatency)
		state.Record(isSlower, detourOnsetCount, detourRecoveryCount)
		isRepeated = isSlower && !state.IsSlow()
		pause := max(minComparisonInterval, time.Duration(len(s.endpoints))*watchdogInterval)
		if !state.IsSuspected() {
			pause = time.Duration(len(s.endpoints)) * comparisonPause
		}
		state.isComparing, state.nextComparisonAt = isRepeated, time.Now().Add(pause)
		s.mu.Unlock()
	}
}

func (s *endpointSet) measureProbe(e *endpoint, key string) (elapsed time.Duration, isAnswered bool) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	start := time.Now()
	isAnswered = s.probe(ctx, e, key)
	return time.Since(start), isAnswered
}
