package proxy

import (
	"sync/atomic"
	"time"

	"spate/internal/admission"
)

// sheddingTime is how long requests may be refused early after one was refused for an outage or after admission.MaxDelay. Early
// refusals do not extend it, so they cannot sustain themselves under a load that the nodes would serve without an error.
const sheddingTime = 5 * time.Second

// heldRequests keeps the requests that wait for credits from occupying the clients' connection pools (I12).
// See journal/decisions/pool-exhaustion.md.
type heldRequests struct {
	firstAttemptCount, retryCount atomic.Int64
	sheddingEnd                   atomic.Pointer[time.Time]
}

func (h *heldRequests) getCounter(w *admission.Waiter) *atomic.Int64 {
	if w.FirstArrival.IsZero() {
		return &h.firstAttemptCount
	}
	return &h.retryCount
}

// allowShedding is called once the connection of a request that timed out at timedOutAt carries another request. Without that
// evidence of a pool, an early refusal frees no connection, and only adds a retry.
func (h *heldRequests) allowShedding(timedOutAt time.Time) {
	if end, previous := timedOutAt.Add(sheddingTime), h.sheddingEnd.Load(); previous == nil || end.After(*previous) {
		h.sheddingEnd.Store(&end)
	}
}

// retryDelayWindow is the period over which a retryDelayMeter takes the mean.
const retryDelayWindow = 100 * time.Millisecond

// retryDelayMeter measures the time from a refusal to its retry, which bounds the wait in the client's pool.
type retryDelayMeter struct {
	windowStart time.Time
	totalDelay  time.Duration
	delayCount  int
	// shortUntil is nil unless the last window's mean was below admission.MaxDelay.
	shortUntil atomic.Pointer[time.Time]
}

// addDelay is not safe for concurrent use.
func (m *retryDelayMeter) addDelay(delay time.Duration, now time.Time) {
	m.totalDelay += delay
	m.delayCount++
	if now.Sub(m.windowStart) < retryDelayWindow {
		return
	}
	var shortUntil *time.Time
	if m.totalDelay/time.Duration(m.delayCount) < admission.MaxDelay {
		shortUntil = new(now.Add(2 * retryDelayWindow))
	}
	m.shortUntil.Store(shortUntil)
	m.windowStart, m.totalDelay, m.delayCount = now, 0, 0
}

// isPoolWaitShort is false if no client retries.
func (m *retryDelayMeter) isPoolWaitShort(now time.Time) bool {
	end := m.shortUntil.Load()
	return end != nil && now.Before(*end)
}

// getShedding returns what to refuse early of the heldCount requests for one node, so that at most a quarter of the connections wait for
// credits. Others wait at the nodes. First attempts are spared while the wait in the pools is short: they would return as retries, and
// displace the first attempts from a pool with a timeout.
func (r *router) getShedding(heldCount int) admission.Shedding {
	if end := r.held.sheddingEnd.Load(); end == nil || time.Now().After(*end) {
		return admission.ShedNone
	}
	limit, firstAttemptCount := r.counters.OpenConnections.Load()/4, r.held.firstAttemptCount.Load()
	switch {
	case int64(heldCount*len(*r.nodes.Load())) < limit: // the node is within its share
		return admission.ShedNone
	case firstAttemptCount > limit && !r.refusals.retryDelays.isPoolWaitShort(time.Now()):
		return admission.ShedAll
	case firstAttemptCount+r.held.retryCount.Load() > limit:
		return admission.ShedRetries
	}
	return admission.ShedNone
}
