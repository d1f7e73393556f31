package policy

import (
	"cmp"
	"slices"
	"time"
)

const (
	// Above overloadUtilization, a node gets attention at once.
	overloadUtilization = 0.75
	// A range surges if it has minSurgeShare of its node's load, and has grown surgeRatio times as much as the
	// node's other ranges, which share the backlog after a stall.
	minSurgeShare = 0.25
	surgeRatio    = 3
	// surgeMargin splits a surging range wider than its measured load needs, because most of that load is
	// still in the queue, and a second split would cost another handoff.
	surgeMargin = 3
	// A node is out of balance above highRatio times the mean, or below lowRatio times the mean.
	highRatio       = 1.3
	lowRatio        = 0.5
	hysteresisRatio = 1.12
	// Below balancedLoadShare of the target utilization, a node keeps its load while no other is underloaded.
	// A range that is split later than that has no headroom to absorb the pause.
	balancedLoadShare = 0.75
	// Below lowLoadShare of the target utilization, a node is balanced by range count instead of load.
	lowLoadShare = 0.5
	// fitTolerance lets a move overshoot, so that it does not take many small ones to finish.
	fitTolerance = 1.25
	// urgentRestTime is how long a range stays in place before it moves again because of overload.
	urgentRestTime = 2 * time.Second
	// Above swampedUtilization a node serves so little of its load that the loads of its ranges are a sparse and
	// inflated sample. See journal/swamped-node.md.
	swampedUtilization = 2
	// minEvacuatedRangeCount keeps evacuation from a node whose few ranges are all measured.
	minEvacuatedRangeCount = 64
	// With fewer receivers, half of a swamped node's load would swamp them.
	minEvacuationReceiverCount = 8
)

// getHighUtilization returns the sustained utilization above which a node gives up load.
func (p *planner) getHighUtilization() float64 {
	target, mean := p.config.TargetUtilization, p.mean[Sustained]
	// Near full utilization, a smaller excess already causes queues.
	return max(min(highRatio*mean, 0.9), 1.1*mean, balancedLoadShare*target)
}

// sortByUtilization returns the healthy nodes, busiest first.
func (p *planner) sortByUtilization(horizon Horizon) []*Node {
	nodes := slices.DeleteFunc(slices.Clone(p.Nodes), func(node *Node) bool { return !node.IsHealthy })
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(b.getUtilization(horizon), a.getUtilization(horizon)) })
	return nodes
}

// relieveOverload acts on the last few heartbeats, because clients are already waiting.
func (p *planner) relieveOverload() {
	// Above the limit of balanceLoad, that rule would split a surging range by its lagging sustained load.
	surgeLimit := min(overloadUtilization, p.getHighUtilization())
	for _, node := range p.sortByUtilization(Recent) {
		utilization := node.getUtilization(Recent)
		isOverloaded := utilization > overloadUtilization
		if utilization <= highRatio*p.mean[Recent] || !node.IsSaturated && utilization <= surgeLimit || p.evacuate(node) || node.IsSettling {
			continue
		}
		if !p.splitSurgingRanges(node) && isOverloaded && p.hasStandingQueue(node) {
			p.shedLoad(node, Recent, ReasonOverload)
		}
	}
}

func (p *planner) hasStandingQueue(node *Node) bool {
	return node.IsSaturated && p.now.Sub(node.saturatedSince) >= backlogTime
}

// evacuate moves up to half of the ranges of a node that has been swamped for a second, whole and busiest first,
// to nodes that have room. It waits for most of its earlier moves, leaves a node with a dominant range to the other
// rules, and reports whether it moved any.
func (p *planner) evacuate(source *Node) (hasMoved bool) {
	if source.getUtilization(Recent) < swampedUtilization || !source.IsSaturated || p.now.Sub(source.saturatedSince) < time.Second ||
		source.RangeCount < minEvacuatedRangeCount {
		return false
	}
	ranges := slices.DeleteFunc(slices.Clone(source.ranges), func(candidate *Range) bool { return candidate.IsBusy })
	slices.SortStableFunc(ranges, func(a, b *Range) int { return cmp.Compare(b.Load[Sustained], a.Load[Sustained]) })
	if len(ranges) == 0 || ranges[0].Load[Sustained] > minSurgeShare*source.Load[Sustained] || source.transferCount > len(ranges)/4 {
		return false
	}
	// What a range will really cost is unknown, so receivers are judged by their own load and share the ranges evenly.
	receivers := slices.DeleteFunc(slices.Clone(p.receivers), func(node *Node) bool {
		return node.IsSaturated || node.getUtilization(Sustained) > overloadUtilization
	})
	slices.SortStableFunc(receivers, func(a, b *Node) int { return cmp.Compare(a.getUtilization(Recent), b.getUtilization(Recent)) })
	if len(receivers) < minEvacuationReceiverCount {
		return false
	}
	for index, moved := range ranges[:len(ranges)/2] {
		target := receivers[index%len(receivers)]
		if source.transferCount < maxTransferCount && p.canTake(target, moved) {
			p.addMove(moved, target, ReasonOverload)
			hasMoved = true
		}
	}
	return hasMoved
}

// splitSurgingRanges splits the ranges of node that have just become hot, and reports whether
// there were any.
func (p *planner) splitSurgingRanges(node *Node) (hasSplit bool) {
	minLoad := minSurgeShare * node.Load[Recent]
	for _, candidate := range node.ranges {
		// A new piece always looks like a surge, because its share was estimated before the queue drained.
		isNew := p.now.Sub(candidate.changedAt) < urgentRestTime
		load, other := candidate.Load, node.Load.add(candidate.Load.scale(-1))
		otherGrowth := max(1, other[Recent]/max(other[Sustained], p.config.getMinPieceLoad(node.Cores)))
		if !candidate.IsBusy && (node.IsSaturated || !isNew) && load[Recent] > max(minLoad, surgeRatio*otherGrowth*load[Sustained]) {
			hasSplit = p.splitWithMargin(candidate, surgeMargin) || hasSplit
		}
	}
	return hasSplit
}

// splitWithMargin splits hot as if its recent load were margin times as high, and reports whether it could.
func (p *planner) splitWithMargin(hot *Range, margin float64) bool {
	node, hidden := hot.node, Load{Recent: (margin - 1) * hot.Load[Recent]}
	hot.Load, node.Load = hot.Load.add(hidden), node.Load.add(hidden)
	if p.splitByLoad(hot, Recent, ReasonOverload) {
		return true
	}
	hot.Load, node.Load = hot.Load.add(hidden.scale(-1)), node.Load.add(hidden.scale(-1))
	return false
}

// balanceLoad relieves nodes that risk overload, and puts idle nodes to work.
func (p *planner) balanceLoad() {
	mean := p.mean[Sustained]
	isUnderloaded := func(node *Node) bool {
		return !node.isSteady && max(node.getUtilization(Sustained), node.getUtilization(Recent)) < lowRatio*min(mean, p.mean[Recent])
	}
	limit := p.getHighUtilization()
	// Once one node is above the limit, those near it are relieved too. Otherwise noise would push them over
	// it one by one, long after the load last changed.
	nearLimit := limit / hysteresisRatio
	for _, node := range p.sortByUtilization(Sustained) {
		utilization := min(node.getUtilization(Sustained), node.getUtilization(Recent))
		if node.IsSettling || utilization <= 1.1*mean {
			continue
		}
		isHigh := utilization > limit && !node.isSteady
		if isHigh {
			limit = nearLimit
		}
		if isHigh || (utilization > lowLoadShare*p.config.TargetUtilization && slices.ContainsFunc(p.receivers, isUnderloaded)) {
			p.shedLoad(node, Sustained, ReasonLoad)
		}
	}
}

// shedLoad brings source down to the mean with few intents, by taking its busiest ranges first.
func (p *planner) shedLoad(source *Node, horizon Horizon, reason Reason) {
	level := p.mean[horizon] * source.Cores
	minRest := restTime
	if reason == ReasonOverload {
		minRest = urgentRestTime
	}
	var candidates []*Range
	var remainingLoad float64
	for _, candidate := range source.ranges {
		// A range with less load would not pay for its move.
		if !candidate.IsBusy && candidate.Load[horizon] > source.Load[horizon]/float64(4*max(source.RangeCount, 25)) {
			candidates, remainingLoad = append(candidates, candidate), remainingLoad+candidate.Load[horizon]
		}
	}
	slices.SortStableFunc(candidates, func(a, b *Range) int { return cmp.Compare(b.Load[horizon], a.Load[horizon]) })
	for _, candidate := range candidates {
		load, excess := candidate.Load[horizon], source.Load[horizon]-level
		remainingLoad -= load
		if excess < 0.05*level || source.transferCount >= maxTransferCount {
			return
		}
		target := p.findReceiver(candidate, func(node *Node) float64 { return node.getUtilization(horizon) })
		if target == nil {
			continue
		} else if p.hasStandingQueue(target) {
			return // no node has room, and a move would cost both of them
		}
		room := p.mean[horizon]*target.Cores - target.Load[horizon]
		isRested := p.now.Sub(candidate.changedAt) >= minRest
		if isRested && load <= fitTolerance*min(excess, room) {
			p.addMove(candidate, target, reason)
			continue
		}
		if (load > level/2 || remainingLoad < excess/2) && p.splitByLoad(candidate, horizon, reason) {
			continue
		}
		// The range cannot be divided. Move it only if both nodes end up well below the source's present
		// load, so that a single hot row is never passed around.
		gain := source.getUtilization(horizon) - (target.Load[horizon]+load)/target.Cores
		if isRested && gain > max(load/2/source.Cores, 0.2*p.mean[horizon]) {
			p.addMove(candidate, target, reason)
		}
	}
}
