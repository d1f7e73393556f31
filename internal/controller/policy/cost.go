package policy

import (
	"math"
	"slices"
	"time"
)

// The allocator lowers one cost, in cores, with three terms. See journal/allocator.md.
//
//   - Each node costs the squares of its load and its size, scaled so that one more unit of weight costs about 1 at the mean.
//   - A link between ranges on two nodes adds its load to both, and a charge for its latency.
//   - A handoff costs a share of the weight that it pauses.
const (
	// handoffCost is the least difference of prices at which a range moves. It is rebalancingHandoffCost for an urgent
	// node, and for rebalancingPeriod after a node has joined or a move has been worth the full cost. So no node is
	// left where noise would cause a move later.
	handoffCost            = 0.5
	rebalancingHandoffCost = 0.2
	rebalancingPeriod      = 10 * time.Second
	// latencyCost is the charge for the latency of a link between idle nodes, relative to its load. It falls to 0 as one
	// of the nodes approaches saturation, because a queue is slower than a remote access.
	latencyCost = 20
	// returnDelay is how long a range stays away from a node that it left.
	returnDelay = time.Minute
)

// transfer is a candidate for a move: ranges of one node, or a share of one range.
type transfer struct {
	ranges []*Range
	share  float64
	// crossingLoad is the load of the link between a share and the rest of its range.
	crossingLoad float64
}

func newTransfer(ranges ...*Range) transfer { return transfer{ranges: ranges, share: 1} }

func (t transfer) getSource() *Node { return t.ranges[0].node }

func (t transfer) getUsage() (total usage) {
	for _, moved := range t.ranges {
		total.add(moved.usage, t.share)
	}
	return total
}

// getLinkLoads returns the load of the links that a move to target makes remote, and of those that it makes local.
func (t transfer) getLinkLoads(target *Node) (separated, joined float64) {
	separated = t.crossingLoad
	for _, moved := range t.ranges {
		for _, linked := range moved.links {
			if linked.peer.node == target {
				joined += t.share * linked.load
			} else if linked.peer.node == moved.node && !slices.Contains(t.ranges, linked.peer) {
				separated += t.share * linked.load
			}
		}
	}
	return separated, joined
}

// canTake reports whether node may be the target of a move of moved. The load of a saturated node is only a lower
// bound, so it takes nothing.
func (p *planner) canTake(node *Node, moved *Range) bool {
	return node != moved.node && node.canReceive() && !node.wasSaturated &&
		(node.ID != moved.previousOwner || p.now.Sub(moved.changedAt) >= returnDelay)
}

// getHandoffCost returns the cost of moving one unit of weight away from source.
func (p *planner) getHandoffCost(source *Node) float64 {
	if source.isUrgent || p.isRebalancing && !p.isShifting {
		return rebalancingHandoffCost
	}
	return handoffCost * max(1, p.config.TargetUtilization/p.meanLevel)
}

// getGain returns the amount by which moving candidate to target lowers the cost.
func (p *planner) getGain(candidate transfer, target *Node) float64 {
	if target == nil || slices.ContainsFunc(candidate.ranges, func(moved *Range) bool { return !p.canTake(target, moved) }) {
		return math.Inf(-1)
	}
	source, used := candidate.getSource(), candidate.getUsage()
	separated, joined := candidate.getLinkLoads(target)
	utilization := max(source.Load/source.Cores, (target.Load+used.Load-2*joined)/target.Cores)
	latency := latencyCost * max(0, 1-utilization/saturatedUtilization) * (separated - joined)
	sourceIncrease := p.getCostIncrease(source, usage{separated - used.Load, -used.size})
	targetIncrease := p.getCostIncrease(target, usage{used.Load + separated - 2*joined, used.size})
	return -sourceIncrease - targetIncrease - latency - p.getWeight(used)*p.getHandoffCost(source)
}

// getCostIncrease returns the amount by which the cost of node rises if its usage changes.
func (p *planner) getCostIncrease(node *Node, change usage) float64 {
	load := max(change.Load, -node.Load)
	loadCost := load * (node.Load + load/2) / p.meanLevel
	sizeCost := p.sizeLoad * change.size * (node.size + change.size/2) / p.meanSize
	return (loadCost + sizeCost) / node.Cores
}

// applyTransfer accounts for a move of moved to target.
func (p *planner) applyTransfer(moved transfer, target *Node) {
	source, used := moved.getSource(), moved.getUsage()
	source.add(used, -1)
	target.add(used, 1)
	source.transferCount += len(moved.ranges)
	target.transferCount += len(moved.ranges)
	for _, current := range moved.ranges {
		current.IsBusy = true
	}
	p.cheapest = nil
}
