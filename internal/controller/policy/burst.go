package policy

import (
	"time"

	"spate/internal/cluster"
)

// burstMargin splits a range wider than its first transactions call for: they miss the cache, and a second split
// would cost another handoff.
const burstMargin = 2

// observeBursts sets the load of each range whose burst began too recently for an average to show it, and reports
// whether there is one. See journal/hot-shift.md.
func (t *Tracker) observeBursts(now time.Time, history *nodeHistory, bursts []*cluster.Burst) (hasBurst bool) {
	for _, burst := range bursts {
		tracked := t.getRange(now, burst.RangeId)
		load := min(burstMargin*burst.RequestRate*history.arrivalCost.getSeconds(), maxPieceCount*history.cores)
		// The backlog of a warm range looks like a burst to its new owner.
		isNew := now.Sub(tracked.changedAt) < slowTimeConstant && tracked.load.value > coldLoadShare*t.config.getMinPieceLoad(history.cores)
		if isNew || !(load > 2*burstMargin*tracked.load.value) || history.offered+load <= saturatedUtilization*history.cores ||
			load < t.config.TargetUtilization*history.cores {
			continue
		}
		tracked.load = average{load, now}
		tracked.burstAt = now
		tracked.samples = nil
		for _, route := range burst.Routes {
			weight := load * cluster.HeartbeatInterval.Seconds() / float64(len(burst.Routes))
			tracked.samples = append(tracked.samples, Sample{route, route, weight, now})
		}
		hasBurst = true
	}
	return hasBurst
}
