package latency

// Hysteresis turns noisy comparisons of two latencies into a stable state. The zero value is not slow.
type Hysteresis struct {
	isSlow bool
	// score counts the slow comparisons minus the others.
	score int
}

// Record adds a comparison. The state becomes slow once slow comparisons outnumber the others by onsetCount, and
// ends once the others outnumber them by recoveryCount.
func (h *Hysteresis) Record(isSlow bool, onsetCount, recoveryCount int) {
	switch {
	case !isSlow:
		h.score = max(h.score-1, 0)
		h.isSlow = h.isSlow && h.score > 0
	case h.isSlow:
		h.score = min(h.score+1, recoveryCount)
	case h.score+1 < onsetCount:
		h.score++
	default:
		h.isSlow, h.score = true, recoveryCount
	}
}

// IsSlow returns the state.
func (h *Hysteresis) IsSlow() bool { return h.isSlow }

// IsSuspected reports whether the state is slow or approaches it.
func (h *Hysteresis) IsSuspected() bool { return h.score > 0 }
