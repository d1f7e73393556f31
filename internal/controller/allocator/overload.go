package allocator

import (
	"time"

	"spate/internal/base/decay"
	"spate/internal/controller/load"
)

// A load lasts once minAboveLimitShare of the recent reports show it, which takes about 3 s. See journal/decisions/slow-machine.md.
const minAboveLimitShare = 0.8

// minOverloadThreshold is the cost of a rebalancing, as the time at twice the limit.
const minOverloadThreshold = cooldown / 2

// overloadDetector is a CUSUM test on each node's load. A node is overloaded once its load above a limit, summed over
// time, equals what a rebalancing costs. So a large excess is acted on at once, a small one after seconds, and a
// stall or a compaction not at all. See journal/decisions/overload-test.md.
type overloadDetector struct {
	// limit is a load per core.
	limit float64
	// lastingLimit is the lower limit for a load that lasts, as opposed to one that a stall or a collection adds.
	lastingLimit float64
	// recentCount counts rebalancings, with a decay over returnDelay from rebalancedAt.
	recentCount  float64
	rebalancedAt time.Time
	// nodeAddedAt is the time of the latest first report.
	nodeAddedAt time.Time
}

// setLimit raises the margin above the target with the time since a node joined. So a node that is near the limit is
// offloaded early or never, and noise moves nothing under steady load.
func (d *overloadDetector) setLimit(now time.Time, meanUtilization, targetUtilization float64) {
	margin := 3*handoffCost - decay.Apply(2*handoffCost, now.Sub(d.nodeAddedAt), returnDelay/2)
	d.limit = max((1+handoffCost)*meanUtilization, (1+margin)*targetUtilization)
	d.lastingLimit = getLastingLimit(meanUtilization, targetUtilization)
}

// getLastingLimit returns the load per core above which a node lacks the CPU time for a garbage collection, and others have it.
func getLastingLimit(meanUtilization, targetUtilization float64) float64 {
	return max((1+handoffCost)*meanUtilization, targetUtilization)
}

// getThreshold rises with each recent rebalancing in the cluster. Its pauses leave backlogs on any node, which would
// otherwise cause the next one.
func (d *overloadDetector) getThreshold(now time.Time) float64 {
	return minOverloadThreshold.Seconds() * (1 + d.getRecentCount(now))
}

func (d *overloadDetector) getRecentCount(now time.Time) float64 {
	return decay.Apply(d.recentCount, now.Sub(d.rebalancedAt), returnDelay)
}

// recordRebalancing counts all intents within one cooldown as one.
func (d *overloadDetector) recordRebalancing(now time.Time) {
	if now.Sub(d.rebalancedAt) >= cooldown {
		d.recentCount = d.getRecentCount(now) + 1
		d.rebalancedAt = now
	}
}

// observeReport adds the latest report of node, which covers interval.
func (d *overloadDetector) observeReport(node *nodeHistory, interval time.Duration) {
	if node.ReportedAt.Sub(node.transferredAt) < cooldown {
		return
	}
	var isAbove float64
	if node.Served/node.Cores > d.lastingLimit && !node.hasDominantRange { // moving its other ranges would gain little
		isAbove = 1
	}
	decay.UpdateAverage(&node.aboveLimitShare, isAbove, interval, load.SlowTimeConstant)
	excess := (node.Served+node.Waiting)/node.Cores/d.limit - 1
	node.excessSeconds = min(max(node.excessSeconds+excess*interval.Seconds(), 0), d.getThreshold(node.ReportedAt))
}

func (d *overloadDetector) isOverloaded(node *nodeHistory) bool {
	// A node that refuses requests does not wait for a threshold that other rebalancings have raised.
	if node.IsSaturated && node.IsRefusing && node.excessSeconds >= cooldown.Seconds()/10 {
		return true
	}
	// Nor does one that a single range saturates, as after a shift of the hot keys.
	if node.IsSaturated && node.hasDominantRange && node.excessSeconds >= minOverloadThreshold.Seconds() {
		return true
	}
	return node.excessSeconds >= d.getThreshold(node.ReportedAt) || node.aboveLimitShare >= minAboveLimitShare
}
