package policy

import (
	"cmp"
	"slices"
	"time"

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
	ReasonOverload Reason = "overload"
	ReasonLoad     Reason = "load"
	ReasonCoAccess Reason = "co-access"
)

const (
	// maxBackgroundTransferCount bounds the ranges in transit to one node for a drain or a merge.
	maxBackgroundTransferCount = 64
	// minImbalance is the difference of prices that starts a rebalancing, which continues down to handoffCost. It is
	// steadyImbalance once no node has joined for steadyTime, so that noise does not tip a node that rests just below it.
	minImbalance    = 0.5
	steadyImbalance = 0.8
	steadyTime      = 15 * time.Second
)

// Reshape is a proposed intent.
type Reshape struct {
	Inputs []*cluster.Range
	Pieces []draft.Piece
	// Shares holds each piece's part of the load, or is nil for equal parts.
	Shares []float64
	Reason Reason
}

type planner struct {
	*Snapshot
	receivers []*Node
	// cheapest caches the receiver with the lowest price.
	cheapest *Node
	// isOnlyFilling limits the targets of the present source to new nodes.
	isOnlyFilling bool
	reshapes      []Reshape
}

// Plan returns the moves, splits by load and merges that the snapshot calls for.
func (s *Snapshot) Plan() []Reshape {
	p := &planner{Snapshot: s, receivers: s.getReceivers()}
	if len(p.receivers) == 0 {
		return nil
	}
	p.drainNodes()
	if s.config.IsPlacementManual {
		return p.reshapes
	}
	p.mergeColdRanges()
	p.joinLinkedRanges()
	sources := slices.Clone(p.receivers)
	slices.SortStableFunc(sources, func(a, b *Node) int { return p.comparePrices(b, a) })
	isUnbalanced := slices.ContainsFunc(sources, p.isUnbalanced)
	hasNewNode := slices.ContainsFunc(sources, func(node *Node) bool { return node.isNew })
	for _, source := range sources {
		p.isOnlyFilling = false
		if source.hasBurst && p.splitBursts(source) && !hasNewNode {
			continue
		}
		needsRelief := source.isSaturated || isUnbalanced && p.hasExcess(source)
		p.isOnlyFilling = source.isInCooldown || !needsRelief
		if !p.isOnlyFilling || hasNewNode && !source.isNew {
			p.relieveNode(source)
		}
	}
	return p.reshapes
}

// hasExcess reports whether node is short of free capacity, or has far more data than another. Otherwise no client
// would gain from its moves.
func (p *planner) hasExcess(node *Node) bool {
	cheapest := p.getCheapest()
	maxRatio := 1 + minImbalance/2
	if slices.ContainsFunc(node.ranges, p.isLarge) {
		maxRatio = scaleInRatio // a later split would have no free capacity to absorb its pause
	}
	return node.Load > maxRatio*p.config.TargetUtilization*node.Cores ||
		node.size/node.Cores-cheapest.size/cheapest.Cores > minImbalance*p.meanSize
}

// isLarge reports whether a range has too much load for another node to take it whole.
func (p *planner) isLarge(candidate *Range) bool {
	return candidate.Load > max(p.meanLevel, p.config.TargetUtilization)*candidate.node.Cores/2
}

func (p *planner) isUnbalanced(node *Node) bool {
	limit := minImbalance
	if p.now.Sub(p.joinedAt) >= steadyTime {
		limit = steadyImbalance
	}
	return !node.isInCooldown && !node.hasBurst && p.hasExcess(node) && p.getPrice(node)-p.getPrice(p.getCheapest()) > limit
}

// splitBursts reports whether it split a range of source.
func (p *planner) splitBursts(source *Node) bool {
	previousCount := len(p.reshapes)
	for _, candidate := range source.ranges {
		if candidate.hasBurst && !candidate.IsBusy {
			p.splitByLoad(candidate)
		}
	}
	return len(p.reshapes) > previousCount
}

func (s *Snapshot) getReceivers() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.canReceive() })
}

func (s *Snapshot) comparePrices(a, b *Node) int { return cmp.Compare(s.getPrice(a), s.getPrice(b)) }

func (n *Node) getReason() Reason {
	if n.isSaturated || n.hasBurst {
		return ReasonOverload
	}
	return ReasonLoad
}

func (p *planner) getCheapest() *Node {
	if p.cheapest == nil {
		p.cheapest = slices.MinFunc(p.receivers, p.comparePrices)
	}
	return p.cheapest
}

// findTarget returns the node with the lowest price that can take moved, or nil if there is none below the mean.
func (p *planner) findTarget(moved *Range) (target *Node) {
	candidates := p.receivers
	if cheapest := p.getCheapest(); p.canTake(cheapest, moved) {
		candidates = []*Node{cheapest}
	}
	lowestPrice := 1.0
	for _, node := range candidates {
		if price := p.getPrice(node); price < lowestPrice && p.canTake(node, moved) {
			target, lowestPrice = node, price
		}
	}
	return target
}

func (p *planner) addMoves(moved transfer, target *Node, reason Reason) {
	p.applyTransfer(moved, target)
	for _, current := range moved.ranges {
		current.node = target
		p.reshapes = append(p.reshapes, Reshape{Inputs: []*cluster.Range{current.Range}, Pieces: []draft.Piece{{Owner: target.ID}}, Reason: reason})
	}
}

// relieveNode brings source down to the mean, by the splits and moves that lower the cost.
func (p *planner) relieveNode(source *Node) {
	isRelieved := func() bool {
		return p.getPrice(source) <= max(1, p.getPrice(p.getCheapest())+handoffCost)
	}
	if isRelieved() {
		return
	}
	// A large range is split. It moves whole only if the others have not relieved the node.
	var small, large []*Range
	for _, candidate := range source.ranges {
		if p.isLarge(candidate) {
			large = append(large, candidate)
		} else {
			small = append(small, candidate)
		}
	}
	slices.SortStableFunc(large, func(a, b *Range) int { return cmp.Compare(b.Load, a.Load) })
	for _, candidate := range large {
		if !candidate.IsBusy && !isRelieved() {
			p.splitByLoad(candidate)
		}
	}
	var target *Node
	for _, candidate := range slices.Concat(small, large) {
		if p.getPrice(source) <= 1 {
			return
		} else if candidate.IsBusy {
			continue
		}
		for _, moved := range listTransfers(candidate) {
			// The target changes only when it is full, which keeps neighbours together.
			isFull := target == nil || p.getWeight(target.usage)+p.getWeight(moved.getUsage()) > p.meanLevel*target.Cores
			if isFull || p.getGain(moved, target) <= 0 {
				target = p.findTarget(candidate)
			}
			if p.getGain(moved, target) > 0 {
				p.addMoves(moved, target, source.getReason())
				break
			}
		}
	}
}

// drainNodes gives the ranges of draining nodes to the others, in runs of neighbours.
func (p *planner) drainNodes() {
	for _, node := range p.Nodes {
		if !node.IsDraining {
			continue
		}
		ranges := slices.DeleteFunc(slices.Clone(node.ranges), func(candidate *Range) bool { return candidate.IsBusy })
		for index, target := range p.placeRanges(ranges, p.receivers) {
			if target.transferCount < maxBackgroundTransferCount {
				p.addMoves(newTransfer(ranges[index]), target, ReasonDrain)
			}
		}
	}
}
