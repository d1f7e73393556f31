package allocator

import (
	"cmp"
	"math"
	"slices"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// Reason names the cause of a Reshape.
type Reason string

// The causes of a Reshape.
const (
	ReasonManual   Reason = "manual"
	ReasonDrain    Reason = "drain"
	ReasonMerge    Reason = "merge"
	ReasonBurst    Reason = "burst"
	ReasonOverload Reason = "overload"
	ReasonSlowNode Reason = "slow-node"
	ReasonNewNode  Reason = "new-node"
	ReasonSize     Reason = "size"
	ReasonSpread   Reason = "spread"
	ReasonCoAccess Reason = "co-access"
)

// maxBackgroundTransferCount bounds the ranges in transit to one node for a drain or a merge.
const maxBackgroundTransferCount = 64

// Reshape is a proposed intent.
type Reshape struct {
	Inputs    []*cluster.Range
	Subranges []draft.Subrange
	// Load is that of the inputs, in cores, or 0 if the reshape does not depend on it.
	Load float64
	// Shares holds each output's part of the load, or is nil for equal parts.
	Shares []float64
	Reason Reason
}

// GetShare returns the part of the load that the output at index takes.
func (r Reshape) GetShare(index int) float64 {
	if r.Shares == nil {
		return 1 / float64(len(r.Subranges))
	}
	return r.Shares[index]
}

type planner struct {
	*Snapshot
	receivers []*Node
	// congested holds the receivers that are limited or have had a lasting queue.
	congested []*Node
	// cheapest caches the receiver with the lowest price.
	cheapest *Node
	// reason is that of the present step. It selects the rules of canTake.
	reason Reason
	// changed holds the ranges with a moved segment.
	changed []*Range
	merges  []Reshape
	mark    int
}

// Plan returns the moves, splits by load and merges that the snapshot calls for.
func (s *Snapshot) Plan() []Reshape {
	p := &planner{Snapshot: s, receivers: slices.DeleteFunc(s.getReceivers(), func(node *Node) bool { return node.isSlow })}
	if len(p.receivers) == 0 {
		return nil
	}
	p.congested = slices.DeleteFunc(slices.Clone(p.receivers), func(node *Node) bool { return !node.isBacklogged && !node.isLimited() })
	if !s.config.IsPlacementManual {
		p.spreadBursts()
	}
	if len(p.changed) == 0 && !s.isBurstInTransit { // nothing may delay the intents of a burst
		p.drainNodes()
		if !s.config.IsPlacementManual && !s.isGathering {
			p.offloadSlowNodes()
			p.offloadLimitedNodes()
			p.mergeColdRanges()
			p.rebalanceNodes()
		}
	}
	// A source releases ranges in the order of the intents. Neighbours with similar loads stay in one batch.
	slices.SortStableFunc(p.changed, func(a, b *Range) int { return compareLoadClasses(b, a) })
	reshapes := p.merges
	for _, current := range p.changed {
		reshapes = append(reshapes, current.buildReshape())
	}
	return reshapes
}

// compareLoadClasses compares loads by their powers of two, so that a stable sort keeps similar neighbours together.
func compareLoadClasses(a, b *Range) int { return cmp.Compare(math.Ilogb(a.Load), math.Ilogb(b.Load)) }

// spreadBursts splits each range with a burst, or moves it whole if it is small and indivisible.
func (p *planner) spreadBursts() {
	p.reason = ReasonBurst
	for index := range p.Ranges {
		candidate := &p.Ranges[index]
		if !candidate.hasBurst || !candidate.node.canReceive() || !candidate.isNewlyHot && p.getPrice(candidate.node) <= 1+handoffCost {
			continue
		}
		if burstRatio*candidate.Load > p.getLargeLoad(candidate.node) {
			p.splitByLoad(candidate)
		}
		if !candidate.canBeSeed() || p.isLarge(candidate) {
			continue
		}
		if best := p.evaluateMove(candidate.getWhole(), p.findTarget(candidate)); best.gain > 0 {
			p.moveSegments(best.segments, best.target)
		}
	}
}

func (p *planner) isAboveMean(node *Node) bool {
	return node.Load > getLastingLimit(p.meanLoad, p.targetUtilization)*node.Cores
}

func (p *planner) needsOffload(node *Node) bool { return node.isOverloaded && p.isAboveMean(node) }

// rebalanceNodes offloads the nodes that need it, fills new ones, and otherwise brings ranges together.
func (p *planner) rebalanceNodes() {
	hasOverload := slices.ContainsFunc(p.receivers, p.needsOffload)
	hasNewNode := slices.ContainsFunc(p.receivers, func(node *Node) bool { return node.isNew })
	reasons := map[*Node]Reason{}
	// The effect of a node's earlier moves is not known yet. Only a hot range or a new node cannot wait for it.
	isInTransit := map[*Node]bool{}
	for _, node := range p.receivers {
		isInTransit[node] = node.transferCount > 0
		switch {
		case hasOverload && p.isAboveMean(node): // simultaneous handoffs share one pause
			reasons[node] = ReasonOverload
		case p.hasOrphans:
		case hasNewNode && !node.isNew:
			reasons[node] = ReasonNewNode
		case p.isBackgroundDue && !node.isLimited() && p.hasExcessData(node):
			reasons[node] = ReasonSize
		}
	}
	if len(reasons) == 0 && (!p.isBackgroundDue || p.hasOrphans) {
		return
	}
	sources := slices.DeleteFunc(slices.Clone(p.receivers), func(node *Node) bool { return reasons[node] == "" })
	for _, source := range sources {
		source.smoothLoads()
	}
	p.indexTransactions()
	slices.SortStableFunc(sources, func(a, b *Node) int { return p.comparePrices(b, a) })
	for _, source := range sources {
		p.reason = reasons[source]
		if p.reason != ReasonSize {
			p.splitLargeRanges(source)
		}
		if hasNewNode {
			p.reason = ReasonNewNode
		}
		if hasNewNode || !isInTransit[source] {
			p.offloadNode(source)
		}
	}
	if p.isBackgroundDue && len(p.changed) == 0 {
		p.regroupRanges()
		p.colocateRanges()
	}
}

// hasExcessData reports whether the size of node alone makes its price far higher than another's. In a busy cluster it never
// does, because size counts for little there.
func (p *planner) hasExcessData(node *Node) bool {
	cheapest := p.getCheapest()
	sizePrice := p.sizeLoad * ((node.size-1)/node.Cores - cheapest.size/cheapest.Cores) / p.meanWeight
	return min(2*sizePrice, p.getPrice(node)-p.getPrice(cheapest)) > 1-handoffCost
}

// getLoadWithFollowers returns the load that the owner of seed loses if seed moves with its followers.
func (p *planner) getLoadWithFollowers(seed *Range) (total float64) {
	if len(seed.uses) == 0 {
		return seed.Load
	}
	for _, current := range p.addFollowers(seed.getWhole()) {
		if current.node == seed.node {
			total += current.Load
		}
	}
	return total
}

// isLarge reports whether a range and its followers have too much load for another node to take them whole.
func (p *planner) isLarge(candidate *Range) bool {
	return p.getLoadWithFollowers(candidate) > p.getLargeLoad(candidate.node)
}

// getLargeLoad follows the forecast. Early in a ramp, a hot range is then split instead of displacing hundreds of others.
func (p *planner) getLargeLoad(node *Node) float64 {
	return max(p.meanWeight, p.targetUtilization) * node.nominalCores / 2
}

func (s *Snapshot) getReceivers() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.canReceive() })
}

func (s *Snapshot) comparePrices(a, b *Node) int { return cmp.Compare(s.getPrice(a), s.getPrice(b)) }

func (p *planner) getCheapest() *Node {
	if p.cheapest == nil {
		p.cheapest = slices.MinFunc(p.receivers, p.comparePrices)
	}
	return p.cheapest
}

// findTarget returns the node with the lowest price that can take moved, or nil if there is none below the mean.
func (p *planner) findTarget(moved *Range) *Node { return p.findTargetBelow(moved, 1) }

func (p *planner) findTargetBelow(moved *Range, maxPrice float64) (target *Node) {
	candidates := p.receivers
	if cheapest := p.getCheapest(); p.canTake(cheapest, moved) {
		candidates = []*Node{cheapest}
	}
	lowestPrice := maxPrice
	for _, node := range candidates {
		if price := p.getPrice(node); price < lowestPrice && p.canTake(node, moved) {
			target, lowestPrice = node, price
		}
	}
	return target
}

// move is a candidate for the plan.
type move struct {
	segments []*segment
	target   *Node
	gain     float64
}

// evaluateMove returns the better of moving seed to target alone and with its followers.
func (p *planner) evaluateMove(seed *segment, target *Node) move {
	best := move{segments: []*segment{seed}, target: target}
	if target == nil || !p.canTake(target, seed.parent) {
		return best
	}
	best.gain = p.getGain(best.segments, target)
	together := slices.DeleteFunc(p.addFollowers(seed), func(current *segment) bool { return !p.canTake(target, current.parent) })
	if len(together) > 1 {
		if gain := p.getGain(together, target); gain > best.gain {
			return move{together, target, gain}
		}
	}
	return best
}

// getMinSourcePrice is below the mean while a new node has under half of its share. Those that joined just before it may have
// taken more than theirs, and give nothing back.
func (p *planner) getMinSourcePrice() float64 {
	if p.reason == ReasonNewNode && !p.hasJoiningNodes && 2*p.getPrice(p.getCheapest()) < 1 {
		return 1 - handoffCost
	}
	return 1
}

func (p *planner) isOffloaded(source *Node) bool {
	return p.getPrice(source) <= max(p.getMinSourcePrice(), p.getPrice(p.getCheapest())+handoffCost)
}

func (p *planner) splitLargeRanges(source *Node) {
	sampled := slices.DeleteFunc(slices.Clone(source.ranges), func(candidate *Range) bool { return len(candidate.samples) == 0 })
	slices.SortStableFunc(sampled, func(a, b *Range) int { return cmp.Compare(b.Load, a.Load) })
	for _, candidate := range sampled {
		canWait := p.isWaitingForOffload(source) || p.reason == ReasonNewNode && p.mustWaitForStage(source, p.getCheapest(), candidate.Load/2)
		if !p.isOffloaded(source) && !canWait && candidate.canBeSeed() && p.isLarge(candidate) {
			p.splitByLoad(candidate)
		}
	}
}

// offloadNode brings source down to the mean, by the moves that lower the cost. A large range moves only if the others have
// not been enough, and one that adds exchanges only after those that add fewer for their load. Otherwise the hottest
// move first, so that the fewest do.
func (p *planner) offloadNode(source *Node) {
	if p.isOffloaded(source) {
		return
	}
	var small, large []*Range
	exchangesPerLoad := map[*Range]float64{}
	for _, candidate := range source.ranges {
		switch {
		case !candidate.canBeSeed() || p.reason == ReasonSize && candidate.size == 0:
			continue
		case p.isLarge(candidate):
			large = append(large, candidate)
		default:
			small = append(small, candidate)
		}
		if len(candidate.uses) >= minIntervalScore && candidate.Load > 0 {
			moved := p.addFollowers(candidate.getWhole())
			exchangeRate, _ := p.estimateExchanges(moved, p.getCheapest())
			exchangesPerLoad[candidate] = exchangeRate / sumUsage(moved).Load
		}
	}
	slices.SortStableFunc(small, func(a, b *Range) int {
		return cmp.Or(cmp.Compare(exchangesPerLoad[a], exchangesPerLoad[b]), compareLoadClasses(b, a))
	})
	var target *Node
	for _, candidate := range slices.Concat(small, large) {
		if p.getPrice(source) <= p.getMinSourcePrice() || p.isWaitingForOffload(source) {
			return
		} else if !candidate.canBeSeed() {
			continue
		}
		// The target changes only when it is full, which keeps neighbours together.
		var best move
		if target != nil && !p.hasReachedStage(target) && p.getWeight(target.usage)+p.getWeight(candidate.usage) <= p.meanWeight*target.Cores {
			best = p.evaluateMove(candidate.getWhole(), target)
		}
		if best.gain <= 0 {
			best = p.evaluateMove(candidate.getWhole(), p.findTarget(candidate))
		}
		if best.gain > 0 && !p.mustWaitForStage(source, best.target, sumUsage(best.segments).Load) {
			target = best.target
			p.moveSegments(best.segments, target)
		}
	}
}

// drainNodes gives the ranges of draining nodes to the others, in runs of neighbours.
func (p *planner) drainNodes() {
	p.reason = ReasonDrain
	for _, node := range p.Nodes {
		if !node.IsDraining {
			continue
		}
		for index, target := range p.placeRanges(node.ranges, p.receivers) {
			if target.transferCount < maxBackgroundTransferCount {
				p.moveSegments([]*segment{node.ranges[index].getWhole()}, target)
			}
		}
	}
}
