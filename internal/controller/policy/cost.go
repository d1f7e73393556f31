package policy

import (
	"math"
	"slices"
	"time"
)

// The allocator lowers one cost, in cores, with three terms. See journal/allocator.md.
//
//   - Each node costs the squares of its load and its size, scaled so that one more unit of weight costs about 1 at the mean.
//   - A link between ranges on two nodes adds its load to both, and charges for its latency and its lock waits.
//   - A handoff costs a share of the weight that it pauses.
const (
	// handoffCost is the least difference of prices at which a range moves.
	handoffCost = 0.2
	// fixedHandoffShare of the mean weight of the ranges of a node is added to that of each one that leaves.
	fixedHandoffShare = 0.25
	// latencyCost is the charge for the latency of a link between idle nodes, relative to its load. It falls to 0 as one
	// of the nodes approaches saturation, because a queue is slower than a remote access.
	latencyCost = 20
	// returnDelay is how long a range stays away from a node that it left.
	returnDelay = time.Minute
)

// transfer is a candidate for a move: whole ranges, or a share of one range.
type transfer struct {
	ranges []*Range
	share  float64
	// crossingLoad is the load of the link between a share and the rest of its range.
	crossingLoad float64
}

func newTransfer(ranges ...*Range) transfer { return transfer{ranges: ranges, share: 1} }

func (t transfer) getUsage() (total usage) {
	for _, moved := range t.ranges {
		total.add(moved.usage, t.share)
	}
	return total
}

// nodeChange is the effect of a transfer on one node.
type nodeChange struct {
	usage
	node *Node
}

// getEffects returns the changes that a move to target causes on each node, and to the sum of the remote links.
func (t transfer) getEffects(target *Node) (changes []nodeChange, remote linkCost) {
	addUsage := func(node *Node, added usage, factor float64) {
		index := slices.IndexFunc(changes, func(change nodeChange) bool { return change.node == node })
		if index < 0 {
			index = len(changes)
			changes = append(changes, nodeChange{node: node})
		}
		changes[index].add(added, factor)
	}
	// The measured load of a range includes that of its remote links, and moves with it.
	addLink := func(first, second *Node, cost linkCost, factor float64) {
		remote.add(cost, factor)
		addUsage(first, usage{Load: cost.load}, factor)
		addUsage(second, usage{Load: cost.load}, factor)
	}
	addLink(t.ranges[0].node, target, linkCost{load: t.crossingLoad}, 1)
	for _, moved := range t.ranges {
		addUsage(moved.node, moved.usage, -t.share)
		addUsage(target, moved.usage, t.share)
		for _, linked := range moved.links {
			switch isPeerMoved := slices.Contains(t.ranges, linked.peer); {
			case linked.peer.node == target:
				addLink(target, target, linked.linkCost, -t.share)
			case linked.peer.node == moved.node && !isPeerMoved:
				addLink(moved.node, target, linked.linkCost, t.share)
			case linked.peer.node != moved.node && isPeerMoved:
				addLink(target, target, linked.linkCost, -0.5) // the peer has the other half
			}
		}
	}
	return changes, remote
}

// canTake reports whether node may be the target of a move of moved. The load of a backlogged node is only a lower
// bound, so it takes nothing.
func (p *planner) canTake(node *Node, moved *Range) bool {
	isReturn := slices.Contains(moved.previousOwners[:], node.ID) && p.now.Sub(moved.changedAt) < returnDelay
	if node == moved.node || isReturn || !node.canReceive() || p.isOnlyFilling && !node.isNew {
		return false
	}
	if moved.hasBurst {
		return !node.isSaturated
	}
	return !moved.isHeld && !node.isBacklogged
}

// getGain returns the amount by which moving candidate to target lowers the cost.
func (p *planner) getGain(candidate transfer, target *Node) float64 {
	if target == nil || slices.ContainsFunc(candidate.ranges, func(moved *Range) bool { return !p.canTake(target, moved) }) {
		return math.Inf(-1)
	}
	changes, remote := candidate.getEffects(target)
	var increase, utilization float64
	for _, change := range changes {
		node := change.node
		increase += p.getCostIncrease(node, change.usage)
		utilization = max(utilization, (node.Load+max(change.Load, 0))/node.Cores)
	}
	for _, moved := range candidate.ranges {
		fixedWeight := fixedHandoffShare * p.getWeight(moved.node.usage) / float64(moved.node.RangeCount)
		increase += candidate.share * (p.getWeight(moved.usage) + fixedWeight) * handoffCost
	}
	return -increase - remote.contention - latencyCost*max(0, 1-utilization/saturatedUtilization)*remote.load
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
	for _, current := range moved.ranges {
		current.node.add(current.usage, -moved.share)
		target.add(current.usage, moved.share)
		current.node.transferCount++
		target.transferCount++
		current.IsBusy = true
	}
	p.cheapest = nil
}
