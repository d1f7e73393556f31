package allocator

import (
	"cmp"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/load"
)

const (
	// slowQueueDelay is the least queue delay that is worth a move to a cold cache.
	slowQueueDelay = 40 * time.Millisecond
	// maxShedCount is the number of moves that an overloaded compute node releases without waiting for their targets to warm up.
	maxShedCount = 16
)

// deficit describes the latest consecutive reports in which a node had a queue that it did not shorten. Unlike CPU time, it
// shows a node whose host withholds its cores. The backlog of a stall is no deficit, because it shrinks.
type deficit struct {
	duration                     time.Duration
	arrivalCount, completedCount uint64
}

func (d *deficit) observe(heartbeat *cluster.Heartbeat) {
	requests := heartbeat.Requests
	hasQueue := requests.GetRefusedCount() > 0 || time.Duration(requests.GetQueueDelayNanos()) >= slowQueueDelay
	if !hasQueue || float64(requests.GetCompletedCount()) >= (1+handoffCost)*float64(requests.GetArrivalCount()) {
		*d = deficit{}
		return
	}
	// One long report is a stall.
	d.duration += min(time.Duration(heartbeat.IntervalNanos), cluster.HeartbeatInterval)
	d.arrivalCount += requests.GetArrivalCount()
	d.completedCount += requests.GetCompletedCount()
}

// getShedShare returns the part of its load that a node must lose to work off its queue, or 0 if it is not slow. A queue that
// grows counts after load.FastTimeConstant, and a constant one after cooldown.
func (d *deficit) getShedShare() float64 {
	completedShare := min(1, float64(d.completedCount)/float64(max(d.arrivalCount, 1)))
	if d.duration < load.FastTimeConstant || d.duration < cooldown && completedShare > 1-handoffCost/2 {
		return 0
	}
	return min(0.5, 1-completedShare/(1+2*handoffCost))
}

// relieveSlowNodes moves the hottest ranges of slow nodes, even if other moves are in transit. If over a quarter of the nodes
// have a queue, the cause is shared and moves would add to it. See journal/slow-node.md.
func (p *planner) relieveSlowNodes() {
	if 4*len(p.backlogged) > len(p.receivers) || p.hasOrphans {
		return
	}
	p.reason = ReasonSlowNode
	for _, source := range p.backlogged {
		// rebalanceNodes relieves a node in one plan if its load explains the queue.
		if source.shedShare > 0 && (!p.needsRelief(source) || source.transferCount > 0) {
			p.indexTransactions()
			p.shedHottestRanges(source)
		}
	}
}

func (p *planner) shedHottestRanges(source *Node) {
	candidates := slices.DeleteFunc(slices.Clone(source.ranges), func(candidate *Range) bool { return !candidate.canBeSeed() || candidate.Load == 0 })
	slices.SortStableFunc(candidates, func(a, b *Range) int { return cmp.Compare(b.Load, a.Load) })
	if len(candidates) == 0 || 2*candidates[0].Load > source.Load {
		return // the queue would follow that range, which needs a split
	}
	remainingLoad, movedCount := source.shedShare*source.Load, 0
	for _, candidate := range candidates {
		if remainingLoad <= 0 || movedCount == maxShedCount {
			return
		}
		moved, target := []*segment{candidate.getWhole()}, p.findTargetBelow(candidate, 1+handoffCost)
		if target == nil || target.Load+candidate.Load > (1+3*handoffCost)*p.config.TargetUtilization*target.Cores {
			continue
		}
		if exchangeRate, _ := p.estimateExchanges(moved, target); exchangeRate <= 0 {
			p.moveSegments(moved, target)
			remainingLoad -= candidate.Load
			movedCount++
			source.isShedding = true
		}
	}
}
