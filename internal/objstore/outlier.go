package objstore

import (
	"context"
	"time"

	"spate/internal/base/latency"
)

// A key's small requests avoid its endpoint while another endpoint serves the same key much sooner. A key that is slow
// through every endpoint, because its server is loaded or all are slow, stays. See journal/bugs/object-storage/slow-storage-node-stalls-commits.md.
const (
	// A latency is slow if it exceeds 1.5 times that of another endpoint by slowEndpointMargin.
	slowEndpointMargin = 15 * time.Millisecond
	// minSlowCallCount consecutive slow calls start the comparisons.
	minSlowCallCount = 3
	// An endpoint is avoided after it has lost outlierOnsetCount comparisons more than it has won, and until the reverse
	// holds for outlierRecoveryCount, which are minComparisonInterval or more apart.
	outlierOnsetCount     = 4
	outlierRecoveryCount  = 40
	minComparisonInterval = 250 * time.Millisecond
	// comparisonPause, for each endpoint of the set, follows a comparison that ends a suspicion.
	comparisonPause = 250 * time.Millisecond
)

// outlier is an endpoint's comparison with the others.
type outlier struct {
	latency.Hysteresis
	slowCallCount    int
	isComparing      bool
	nextComparisonAt time.Time
}

func getSlowLatency(other time.Duration) time.Duration { return other*3/2 + slowEndpointMargin }

// checkOutlier follows a first attempt at a small object. A hedge may have cancelled it. The caller holds s.mu.
func (s *endpointSet) checkOutlier(c *call, outcome callOutcome) {
	homeIndex := s.getHomeIndex(c.keyHash)
	home, alternative := s.endpoints[homeIndex], s.findAlternative(homeIndex, false)
	if alternative == nil {
		return
	}
	state := &home.outlier
	switch {
	case c.endpoint != home:
	case time.Since(c.start) > getSlowLatency(alternative.meanLatency):
		state.slowCallCount++
	case outcome == callResponded:
		state.slowCallCount = 0
	}
	isDue := !home.isDown && !state.isComparing && !time.Now().Before(state.nextComparisonAt)
	if isDue && (state.IsSuspected() || state.slowCallCount >= minSlowCallCount) {
		state.isComparing, state.slowCallCount = true, 0
		go s.compareEndpoints(home, alternative, c.key)
	}
}

// compareEndpoints repeats its comparison while home loses and is not yet avoided.
func (s *endpointSet) compareEndpoints(home, alternative *endpoint, key string) {
	for isRepeated := true; isRepeated; {
		isSlower := s.probeBoth(home, alternative, key)
		s.mu.Lock()
		state := &home.outlier
		state.Record(isSlower, outlierOnsetCount, outlierRecoveryCount)
		isRepeated = isSlower && !state.IsSlow()
		pause := max(minComparisonInterval, time.Duration(len(s.endpoints))*watchdogInterval)
		if !state.IsSuspected() {
			pause = time.Duration(len(s.endpoints)) * comparisonPause
		}
		state.isComparing, state.nextComparisonAt = isRepeated, time.Now().Add(pause)
		s.mu.Unlock()
	}
}

// probeBoth requests key through both endpoints at once, and reports whether only alternative responds in time.
func (s *endpointSet) probeBoth(home, alternative *endpoint, key string) (isHomeSlower bool) {
	homeEnded := make(chan struct{})
	go func() {
		defer close(homeEnded)
		s.measureProbe(home, key)
	}()
	elapsed, hasResponse := s.measureProbe(alternative, key)
	if !hasResponse {
		return false
	}
	s.mu.Lock()
	alternative.recordProbeLatency(elapsed) // It may get no other request.
	s.mu.Unlock()
	select {
	case <-homeEnded:
		return false
	case <-time.After(getSlowLatency(elapsed) - elapsed):
		return true
	}
}

func (s *endpointSet) measureProbe(e *endpoint, key string) (elapsed time.Duration, hasResponse bool) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	start := time.Now()
	hasResponse = s.probe(ctx, e, key)
	return time.Since(start), hasResponse
}
