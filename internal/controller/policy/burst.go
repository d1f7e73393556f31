package policy

import (
	"time"

	"spate/internal/cluster"
)

const (
	// burstLifetime covers the time from a report to the plan that follows it.
	burstLifetime = 50 * time.Millisecond
	// burstMargin splits a range wider than its first transactions call for: its owner may not have kept up
	// with them, and a second split would cost another handoff.
	burstMargin = 2
)

// observeBursts sets the recent load of each range whose burst began too recently for any average to show it,
// and reports whether there is one. See journal/hot-shift.md.
func (t *Tracker) observeBursts(now time.Time, history *nodeHistory, bursts []*cluster.Burst) (hasBurst bool) {
	requestCost := min(history.usualLoad/max(history.usualRequestRate, 1), maxOperationCost.Seconds())
	for _, burst := range bursts {
		tracked, load := t.getRange(now, burst.RangeId), min(burst.RequestRate*requestCost, maxPieceCount*history.cores)
		// A range that has just arrived has no usual rate at its owner.
		if !(load > surgeRatio*tracked.load.value[Sustained]) || now.Sub(tracked.changedAt) < urgentRestTime ||
			history.offered[Sustained]+burstMargin*load <= overloadUtilization*history.cores {
			continue
		}
		tracked.load.value[Recent], tracked.load.updatedAt, tracked.burstAt, tracked.samples, hasBurst = load, now, now, nil, true
		for _, route := range burst.Routes {
			tracked.samples = append(tracked.samples, Sample{route, route, load * burstLifetime.Seconds() / float64(len(burst.Routes)), now})
		}
	}
	return hasBurst
}

// splitBursts divides the ranges whose burst would overload their owner, before its queue has grown.
func (p *planner) splitBursts() {
	for _, node := range p.Nodes {
		for _, candidate := range node.ranges {
			if p.now.Sub(candidate.burstAt) < burstLifetime && !candidate.IsBusy && p.splitWithMargin(candidate, burstMargin) {
				node.IsSettling = true
			}
		}
	}
}
