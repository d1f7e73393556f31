package allocator

import (
	"time"

	"spate/internal/controller/load"
)

// minInheritedLoad is the load in cores below which a range is left out of RangeLoads.
const minInheritedLoad = 1e-5

// RangeLoads is what a standby copies from the active controller. A node that fails together with that controller never
// reports to the next one, which must still divide its ranges by their load.
type RangeLoads struct {
	// IDs and Loads have the same length.
	IDs   []uint64
	Loads []float32
}

// GetRangeLoads returns the average loads at now.
func (t *Tracker) GetRangeLoads(now time.Time) (loads RangeLoads) {
	coverage := t.getCoverage(now)
	for id, history := range t.ranges {
		if value := history.load.getValue(now) / coverage; value >= minInheritedLoad {
			loads.IDs = append(loads.IDs, id)
			loads.Loads = append(loads.Loads, float32(value))
		}
	}
	return loads
}

// InheritRangeLoads starts the averages of a new tracker at loads. It must precede Observe.
func (t *Tracker) InheritRangeLoads(now time.Time, loads RangeLoads) {
	for index := range min(len(loads.IDs), len(loads.Loads)) {
		t.getRange(now, loads.IDs[index]).load = average{float64(loads.Loads[index]), now}
		t.firstReportAt = now.Add(-5 * load.SlowTimeConstant) // the averages have converged
	}
}
