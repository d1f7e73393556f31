package policy

import (
	"cmp"
	"slices"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// Reason names the cause of a Reshape.
type Reason string

// The causes of a planned Reshape.
const (
	ReasonDrain    Reason = "drain"
	ReasonMerge    Reason = "merge"
	ReasonOverload Reason = "overload"
	ReasonLoad     Reason = "load"
	ReasonCoAccess Reason = "co-access"
)

// maxBackgroundTransferCount bounds the ranges in transit to one node for a drain or a merge.
const maxBackgroundTransferCount = 64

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
	reshapes []Reshape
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
	for _, source := range sources {
		p.relieveNode(source)
	}
	return p.reshapes
}

func (s *Snapshot) getReceivers() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.canReceive() })
}

func (s *Snapshot) comparePrices(a, b *Node) int { return cmp.Compare(s.getPrice(a), s.getPrice(b)) }

func (n *Node) getReason() Reason {
	if n.isUrgent {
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
		return p.getPrice(source) <= max(1, p.getPrice(p.getCheapest())+p.getHandoffCost(source))
	}
	if isRelieved() || source.isInCooldown && !source.isUrgent {
		return
	}
	meanWeight := p.meanLevel * source.Cores
	// A range that no node can take whole is split. It moves whole only if the others have not relieved the node.
	var small, large []*Range
	for _, candidate := range source.ranges {
		if candidate.Load <= max(meanWeight, p.config.TargetUtilization*source.Cores)/2 {
			small = append(small, candidate)
			continue
		}
		large = append(large, candidate)
	}
	slices.SortStableFunc(large, func(a, b *Range) int { return cmp.Compare(b.Load, a.Load) })
	for _, candidate := range large {
		if !candidate.IsBusy && !isRelieved() {
			p.splitByLoad(candidate)
		}
	}
	if source.isInCooldown {
		return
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

// findLinked returns first and the ranges that links connect to it, through ranges that match.
func findLinked(first *Range, matches func(*Range) bool) []*Range {
	group, isFound := []*Range{first}, map[*Range]bool{first: true}
	for index := 0; index < len(group); index++ {
		for _, linked := range group[index].links {
			if !isFound[linked.peer] && matches(linked.peer) {
				isFound[linked.peer] = true
				group = append(group, linked.peer)
			}
		}
	}
	return group
}

// listTransfers returns the ways to move first: with the ranges of its node that are linked to it, and alone.
func listTransfers(first *Range) []transfer {
	group := findLinked(first, func(peer *Range) bool { return peer.node == first.node && !peer.IsBusy })
	if len(group) == 1 || len(group) > maxBackgroundTransferCount {
		return []transfer{newTransfer(first)}
	}
	return []transfer{newTransfer(group...), newTransfer(first)}
}

// joinLinkedRanges moves each set of linked ranges to one node if that lowers the cost, and otherwise single ranges.
func (p *planner) joinLinkedRanges() {
	isVisited := map[*Range]bool{}
	for index := range p.Ranges {
		first := &p.Ranges[index]
		if len(first.links) == 0 || isVisited[first] {
			continue
		}
		group := findLinked(first, func(*Range) bool { return true })
		if len(group) <= maxBackgroundTransferCount {
			target, _ := findMostLinkedNode(group...)
			p.joinRanges(group, target)
		}
		for _, member := range group {
			isVisited[member] = true
			// With a smaller share, sampling noise would choose the node.
			if target, share := findMostLinkedNode(member); share > 0.5 {
				p.joinRanges([]*Range{member}, target)
			}
		}
	}
}

// findMostLinkedNode returns the node at which the largest share of the load of the links of ranges ends.
func findMostLinkedNode(ranges ...*Range) (node *Node, share float64) {
	loads := map[*Node]float64{}
	var total float64
	for _, current := range ranges {
		for _, linked := range current.links {
			loads[linked.peer.node] += linked.load
			total += linked.load
			if loads[linked.peer.node] > loads[node] {
				node = linked.peer.node
			}
		}
	}
	return node, loads[node] / total
}

func (p *planner) joinRanges(ranges []*Range, target *Node) {
	moved := newTransfer(slices.DeleteFunc(slices.Clone(ranges), func(current *Range) bool { return current.node == target })...)
	// The load of a range that has just moved is not known yet.
	isChanging := func(current *Range) bool { return current.IsBusy || p.now.Sub(current.changedAt) < slowTimeConstant }
	if len(moved.ranges) > 0 && !slices.ContainsFunc(moved.ranges, isChanging) && p.getGain(moved, target) > 0 {
		p.addMoves(moved, target, ReasonCoAccess)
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
