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

func (h *heldRequests) allowShedding(now time.Time) { h.sheddingEnd.Store(new(now.Add(sheddingTime))) }

// getShedding returns what to refuse early of the heldCount requests for one node, so that at most a quarter of the connections wait for
// credits. Others wait at the nodes.
func (r *router) getShedding(heldCount int) admission.Shedding {
	if end := r.held.sheddingEnd.Load(); end == nil || time.Now().After(*end) {
		return admission.ShedNone
	}
	limit, firstAttemptCount := r.counters.OpenConnections.Load()/4, r.held.firstAttemptCount.Load()
	switch {
	case int64(heldCount*len(*r.nodes.Load())) < limit: // the node is within its share
		return admission.ShedNone
	case firstAttemptCount > limit:
		return admission.ShedAll
	case firstAttemptCount+r.held.retryCount.Load() > limit:
		return admission.ShedRetries
	}
	return admission.ShedNone
}
