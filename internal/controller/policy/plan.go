package policy

import (
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// Reason names the rule that proposed a Reshape.
type Reason string

// The rules, in the order in which they apply.
const (
	ReasonOverload Reason = "overload"
	ReasonDrain    Reason = "drain"
	ReasonLoad     Reason = "load"
	ReasonMerge    Reason = "merge"
	ReasonCount    Reason = "count"
)

const (
	// maxTransferCount bounds the ranges in transit to or from one node. Moves that do not relieve load stop
	// at maxBackgroundTransferCount.
	maxTransferCount           = 1024
	maxBackgroundTransferCount = 64
	// returnDelay is how long a range stays away from a node that it left.
	returnDelay = time.Minute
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
	// mean is the mean utilization of the receivers, if they had all the load.
	mean     Load
	reshapes []Reshape
}

// Plan returns the moves, splits by load and merges that the snapshot calls for. With isUrgentOnly, it
// only relieves overloaded nodes.
func (s *Snapshot) Plan(isUrgentOnly bool) []Reshape {
	p := &planner{Snapshot: s, receivers: s.getReceivers()}
	if len(p.receivers) == 0 {
		return nil
	}
	var cores float64
	for _, node := range s.Nodes {
		if node.IsHealthy {
			p.mean = p.mean.add(node.Load)
		}
		if node.canReceive() {
			cores += node.Cores
		}
	}
	p.mean = p.mean.scale(1 / cores)
	p.splitBursts()
	p.relieveOverload()
	if !isUrgentOnly {
		p.drainNodes()
		p.balanceLoad()
		p.mergeColdRanges()
		p.balanceCounts()
	}
	return p.reshapes
}

func (s *Snapshot) getReceivers() []*Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.canReceive() })
}

// canTake reports whether node may be the target of a move of moved.
func (p *planner) canTake(node *Node, moved *Range) bool {
	return node != moved.node && node.transferCount < maxTransferCount &&
		(node.ID != moved.previousOwner || moved.node.IsDraining || p.now.Sub(moved.changedAt) >= returnDelay)
}

// findReceiver returns the node with the lowest cost that can take moved, or nil.
func (p *planner) findReceiver(moved *Range, getCost func(*Node) float64) (best *Node) {
	var bestCost float64
	for _, node := range p.receivers {
		if cost := getCost(node); (best == nil || cost < bestCost) && p.canTake(node, moved) {
			best, bestCost = node, cost
		}
	}
	return best
}

// transfer accounts for a share of moved going to target.
func transfer(moved *Range, share float64, target *Node) {
	load, weight := moved.Load.scale(share), moved.getWeight()*share
	moved.IsBusy = true
	moved.node.Load, moved.node.weight = moved.node.Load.add(load.scale(-1)), moved.node.weight-weight
	target.Load, target.weight = target.Load.add(load), target.weight+weight
	moved.node.transferCount++
	target.transferCount++
}

func (p *planner) addMove(moved *Range, target *Node, reason Reason) {
	transfer(moved, 1, target)
	p.reshapes = append(p.reshapes, Reshape{Inputs: []*cluster.Range{moved.Range}, Pieces: []draft.Piece{{Owner: target.ID}}, Reason: reason})
}

// drainNodes gives the ranges of draining nodes to the others, in runs of neighbours.
func (p *planner) drainNodes() {
	for _, node := range p.Nodes {
		if !node.IsDraining {
			continue
		}
		ranges := slices.DeleteFunc(slices.Clone(node.ranges), func(candidate *Range) bool { return candidate.IsBusy })
		ranges = ranges[:min(len(ranges), max(0, maxTransferCount-node.transferCount))]
		for index, target := range p.placeRanges(ranges, p.receivers) {
			if target.transferCount < maxBackgroundTransferCount {
				p.addMove(ranges[index], target, ReasonDrain)
			}
		}
	}
}
