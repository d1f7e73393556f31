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
// See journal/pool-exhaustion.md.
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

func (h *heldRequests) allowShedding(now time.Time) { h.sheddingEnd.Store(new(now.Add(sheddingTime))) }

// getShedding returns the requests that must be refused early so that at most half of the connections wait.
func (r *router) getShedding() admission.Shedding {
	if end := r.held.sheddingEnd.Load(); end == nil || time.Now().After(*end) {
		return admission.ShedNone
	}
	limit, firstAttemptCount := r.counters.OpenConnections.Load()/2, r.held.firstAttemptCount.Load()
	switch {
	case firstAttemptCount > limit:
		return admission.ShedAll
	case firstAttemptCount+r.held.retryCount.Load() > limit:
		return admission.ShedRetries
	}
	return admission.ShedNone
}
