package allocator

import (
	"math"
	"slices"
	"time"
)

// The allocator lowers one cost, in cores, with three terms. See journal/decisions/sampled-placement.md.
//
//   - Each node costs the squares of its load and its size, scaled so that one more unit of weight costs about 1 at the mean.
//   - Each exchange of a transaction with another node adds load to both, and costs a part of its round trip.
//   - A handoff costs a share of the weight that it pauses. In a move for load, a cold range costs as much as an average one.
const (
	// handoffCost is the least difference of prices at which a range moves.
	handoffCost = 0.2
	// exchangeCost is the CPU time of one exchange on each of the two nodes. Between busy nodes, many share a packet and cost
	// batchedExchangeCost. Moves for load assume that, so that an overloaded node does not keep its ranges beside empty nodes.
	exchangeCost        = 60 * time.Microsecond
	batchedExchangeCost = 15 * time.Microsecond
	// A change of the exchange rate is sampling noise below minDeviations standard deviations.
	minDeviations = 3
	// returnDelay is how long a range stays away from a node that it left.
	returnDelay = time.Minute
)

func sumUsage(segments []*segment) (total usage) {
	for _, current := range segments {
		total.add(current.usage, 1)
	}
	return total
}

func (p *planner) getExchangeLatency() time.Duration { return p.roundTrip + 2*exchangeCost }

// estimateExchanges replays the sampled transactions of moved, before and after its move to target. It returns the change
// of the exchanges per second, and of those for which another transaction waits.
func (p *planner) estimateExchanges(moved []*segment, target *Node) (exchangeRate, blockingRate float64) {
	transactions := p.selectTransactions(moved)
	if len(transactions) < minDeviations {
		return 0, 0
	}
	previousCounts := make([]float64, len(transactions))
	for index, current := range transactions {
		previousCounts[index] = current.countExchanges()
	}
	for _, current := range moved {
		current.node = target
	}
	var sumOfSquares float64
	for index, current := range transactions {
		difference := current.rate * (current.countExchanges() - previousCounts[index])
		exchangeRate += difference
		blockingRate += difference * min(1, current.contenderRate*p.getExchangeLatency().Seconds())
		sumOfSquares += difference * difference
	}
	for _, current := range moved {
		current.node = current.parent.node
	}
	if math.Abs(exchangeRate) < minDeviations*math.Sqrt(max(0, sumOfSquares-exchangeRate*exchangeRate/float64(len(transactions)))) {
		return 0, 0
	}
	return exchangeRate, blockingRate
}

// nodeChange is the effect of a move on one node.
type nodeChange struct {
	usage
	node *Node
}

// listChanges returns the change of target, and then that of each source. The measured load of a segment includes its
// present exchanges and moves with it, so only exchangeLoad, their change, is added, at both ends.
func listChanges(moved []*segment, target *Node, exchangeLoad float64) []nodeChange {
	exchanges := usage{Load: exchangeLoad}
	changes := []nodeChange{{exchanges, target}}
	for _, current := range moved {
		index := slices.IndexFunc(changes, func(change nodeChange) bool { return change.node == current.node })
		if index < 0 {
			index = len(changes)
			changes = append(changes, nodeChange{node: current.node})
		}
		changes[0].add(current.usage, 1)
		changes[index].add(current.usage, -1)
		changes[index].add(exchanges, 1/float64(len(moved)))
	}
	return changes
}

// canTake reports whether node may be the target of a move of moved, for p.reason.
func (p *planner) canTake(node *Node, moved *Range) bool {
	if node == moved.node || !node.canReceive() || node.isSlow {
		return false
	} else if p.reason == ReasonBurst {
		return !node.isBacklogged && !node.isLimited() || 2*len(p.congested) > len(p.receivers) // as after a stall of the whole cluster
	}
	isReturn := slices.Contains(moved.previousOwners[:], node.ID) && p.now.Sub(moved.changedAt) < returnDelay
	if isReturn || moved.isHeld || p.reason == ReasonNewNode && !node.isNew {
		return false
	}
	if p.mustWaitForStage(moved.node, node, 0) {
		return false
	}
	// The load of a backlogged node is only a lower bound.
	return p.reason == ReasonCoAccess || !node.isBacklogged || p.canOffloadDespiteBacklog(moved.node, node)
}

// canOffloadDespiteBacklog reports whether target only has intermittent queues, like most nodes, while source is saturated.
// See journal/bugs/cluster/intermittent-queues-block-relief.md.
func (p *planner) canOffloadDespiteBacklog(source, target *Node) bool {
	return p.reason == ReasonOverload && source.isSaturated && !target.isSaturated && !p.isClusterSaturated && 2*len(p.congested) > len(p.receivers)
}

// getGain returns the amount by which moving segments to target lowers the cost. None may have been moved.
func (p *planner) getGain(moved []*segment, target *Node) float64 {
	if target == nil || slices.ContainsFunc(moved, func(current *segment) bool { return !p.canTake(target, current.parent) }) {
		return math.Inf(-1)
	}
	exchangeRate, blockingRate := p.estimateExchanges(moved, target)
	cost := batchedExchangeCost
	if p.reason == ReasonCoAccess {
		cost = exchangeCost
	}
	changes := listChanges(moved, target, exchangeRate*cost.Seconds())
	utilization := (target.Load + changes[0].Load) / target.Cores
	var increase, minWeight float64
	if p.reason == ReasonNewNode || p.reason == ReasonOverload {
		minWeight = min(p.meanRangeWeight, p.config.getMinChildLoad(target.Cores)/4)
		if source := moved[0].node; p.needsOffload(source) { // all of its ranges may be colder than the average
			minWeight = min(minWeight, p.getWeight(source.usage)/float64(source.RangeCount))
		}
	}
	for _, change := range changes {
		increase += p.getCostIncrease(change.node, change.usage)
	}
	for _, current := range moved {
		source := current.node
		increase += handoffCost * max(p.getWeight(current.usage), minWeight)
		if exchangeRate > 0 {
			utilization = max(utilization, source.Load/source.Cores)
		}
	}
	// Latency counts while the nodes have free capacity, and always where others wait for a lock. A queue is slower than
	// an exchange.
	freeShare := max(0, 1-utilization/p.targetUtilization)
	return -increase - p.getExchangeLatency().Seconds()*(blockingRate+freeShare*exchangeRate)
}

// getCostIncrease returns the amount by which the cost of node rises if its usage changes.
func (p *planner) getCostIncrease(node *Node, change usage) float64 {
	added := max(change.Load, -node.Load)
	loadCost := added * (node.Load + added/2) / p.meanWeight
	sizeCost := p.sizeLoad * change.size * (node.size + change.size/2) / p.meanSize
	return (loadCost + sizeCost) / node.Cores
}

// moveSegments adds a move to the plan, for p.reason.
func (p *planner) moveSegments(moved []*segment, target *Node) {
	for _, current := range moved {
		current.node.add(current.usage, -1)
		current.node.transferCount++
		target.add(current.usage, 1)
		target.transferCount++
		current.node = target
		if current.parent.reason == "" {
			current.parent.reason = p.reason
			p.changed = append(p.changed, current.parent)
		}
	}
	p.cheapest = nil
}
