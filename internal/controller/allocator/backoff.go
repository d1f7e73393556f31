package allocator

import (
	"slices"
	"time"

	"spate/internal/controller/load"
)

// recentSampleCount is the number of samples that show which keys of a range are hot now.
const recentSampleCount = 128

// splitOrigin describes the split by load that has created a range, for as long as its result can cause a backoff.
type splitOrigin struct {
	parentLoad float64
	// childIDs includes the ID of the range itself, and samples holds those that the range has inherited.
	childIDs []uint64
	samples  []sample
}

// hasHotKeysShifted reports whether most of the load of h is on other keys than at the split that has created it.
func (h *rangeHistory) hasHotKeysShifted() bool {
	recent := h.samples[max(0, len(h.samples)-recentSampleCount):]
	first := slices.IndexFunc(recent, func(current sample) bool { return current.at.After(h.changedAt) })
	return first >= 0 && haveDifferentKeys(h.origin.samples, recent[first:])
}

// updateBackoff ends the backoff of h once other keys are hot, about which the earlier splits say nothing.
func (h *rangeHistory) updateBackoff(now time.Time) {
	switch age := now.Sub(h.changedAt); {
	case h.origin == nil:
	case age >= h.splitBackoff+2*load.SlowTimeConstant:
		h.origin = nil
	case age >= cooldown && age < h.splitBackoff && h.hasHotKeysShifted():
		h.splitBackoff, h.origin = cooldown, nil
	}
}

// getChildBackoff returns the splitBackoff of the children of a split of parent by load. The previous split has been useless
// if parent has kept two thirds of the load, on the same keys, and its siblings do not have as much.
func (t *Tracker) getChildBackoff(now time.Time, parent *rangeHistory) time.Duration {
	parent.updateBackoff(now)
	if parent.origin == nil {
		return cooldown
	}
	var siblingLoad float64
	for _, id := range parent.origin.childIDs {
		if sibling := t.ranges[id]; sibling != nil && sibling != parent {
			siblingLoad += sibling.load.getValue(now)
		}
	}
	if minLoad := 2 * parent.origin.parentLoad / 3; parent.load.value < minLoad || siblingLoad >= minLoad || parent.hasHotKeysShifted() {
		return cooldown
	}
	return min(max(cooldown, 4*parent.splitBackoff), returnDelay)
}
