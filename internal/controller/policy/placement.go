package policy

import (
	"cmp"
	"slices"
	"time"

	"spate/internal/cluster"
)

const (
	// maxSuccessorCount bounds the nodes that share the ranges of a failed or draining node.
	maxSuccessorCount = 8
	// restTime is how long a range stays in place before a move that is not urgent.
	restTime = 10 * time.Second
	// joinDelay lets nodes that were started together all join before counts are evened out.
	joinDelay = time.Second
)

// allotment is the part of an amount that one node takes.
type allotment struct {
	node   *Node
	amount float64
}

// fillEvenly divides amount among at most maxCount of nodes so that the highest resulting level, which
// is getAmount per core, is as low as possible.
func fillEvenly(nodes []*Node, maxCount int, amount float64, getAmount func(*Node) float64) []allotment {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(getAmount(a)/a.Cores, getAmount(b)/b.Cores) })
	var allotments []allotment
	var cores float64
	for _, node := range nodes[:min(len(nodes), maxCount)] {
		if cores > 0 && getAmount(node)/node.Cores >= amount/cores {
			break
		}
		amount, cores = amount+getAmount(node), cores+node.Cores
		allotments = append(allotments, allotment{node: node})
	}
	for index := range allotments {
		node := allotments[index].node
		allotments[index].amount = amount/cores*node.Cores - getAmount(node)
	}
	return allotments
}

// assignRuns returns a node for each of the amounts, so that every allotment gets consecutive ones.
func assignRuns(amounts []float64, allotments []allotment) []*Node {
	if len(allotments) == 0 {
		return nil
	}
	nodes := make([]*Node, len(amounts))
	room := allotments[0].amount
	for index, amount := range amounts {
		for room < amount/2 && len(allotments) > 1 {
			allotments = allotments[1:]
			room += allotments[0].amount
		}
		nodes[index], room = allotments[0].node, room-amount
	}
	return nodes
}

// placeRanges returns a new owner for each of ranges, or nil if there is no candidate. It evens out load,
// and weight while the load is low.
func (s *Snapshot) placeRanges(ranges []*Range, candidates []*Node) []*Node {
	if len(ranges) == 0 || len(candidates) == 0 {
		return nil
	}
	var totalWeight, totalCores, totalAmount float64
	for _, node := range s.Nodes {
		totalWeight, totalCores = totalWeight+node.weight, totalCores+node.Cores
	}
	// An average node's weight counts as much as a quarter of its target load.
	weightLoad := 0.25 * s.config.TargetUtilization * totalCores / max(totalWeight, float64(len(s.Ranges)))
	amounts := make([]float64, len(ranges))
	for index, placed := range ranges {
		amounts[index] = placed.Load[Sustained] + weightLoad*placed.getWeight()
		totalAmount += amounts[index]
	}
	return assignRuns(amounts, fillEvenly(candidates, min(maxSuccessorCount, len(ranges)), totalAmount,
		func(node *Node) float64 { return node.Load[Sustained] + weightLoad*node.weight }))
}

func getIDs(nodes []*Node) (ids []uint64) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// ChooseSuccessors returns a new owner for each of orphans, which are ranges of the snapshot in route
// order, or nil if no node is healthy.
func (s *Snapshot) ChooseSuccessors(orphans []*cluster.Range) []uint64 {
	var ranges []*Range
	for index := range s.Ranges {
		if len(ranges) < len(orphans) && s.Ranges[index].Id == orphans[len(ranges)].Id {
			ranges = append(ranges, &s.Ranges[index])
		}
	}
	candidates := s.getReceivers()
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.IsHealthy })
	}
	return getIDs(s.placeRanges(ranges, candidates))
}

// SpreadPieces returns owners for the pieces of a range of source. It evens out the range counts, and
// leaves a few pieces where they are.
func (s *Snapshot) SpreadPieces(source uint64, pieceCount int) []uint64 {
	receivers := s.getReceivers()
	if len(receivers) == 0 || pieceCount < 4 {
		return slices.Repeat([]uint64{source}, pieceCount)
	}
	nodes := assignRuns(slices.Repeat([]float64{1}, pieceCount),
		fillEvenly(receivers, pieceCount, float64(pieceCount), func(node *Node) float64 { return float64(node.RangeCount) }))
	for _, node := range nodes {
		node.RangeCount++
	}
	return getIDs(nodes)
}

// balanceCounts evens out the number and size of ranges among the nodes whose load is low.
func (p *planner) balanceCounts() {
	if p.isOversized || slices.ContainsFunc(p.receivers, func(node *Node) bool { return p.now.Sub(node.joinedAt) < joinDelay }) {
		return
	}
	var totalWeight, totalCores float64
	getLevel := func(node *Node) float64 { return node.weight / node.Cores }
	lightest := p.receivers[0]
	for _, node := range p.receivers {
		totalWeight, totalCores = totalWeight+node.weight, totalCores+node.Cores
		if getLevel(node) < getLevel(lightest) {
			lightest = node
		}
	}
	mean := totalWeight / totalCores
	hasUnderweight := getLevel(lightest) < 0.5*mean
	lowUtilization := p.config.TargetUtilization * lowLoadShare
	for _, source := range p.receivers {
		limit := 1.5*mean*source.Cores + 2
		if hasUnderweight {
			limit = 1.1 * mean * source.Cores
		}
		if source.weight <= limit || source.IsSaturated || max(source.getUtilization(Sustained), p.mean[Sustained]) > lowUtilization {
			continue
		}
		var target *Node
		for _, moved := range source.ranges {
			if source.weight-moved.getWeight()/2 <= mean*source.Cores || source.transferCount >= maxBackgroundTransferCount {
				break
			}
			if moved.IsBusy || p.now.Sub(moved.changedAt) < restTime {
				continue
			}
			// The target changes only when it is full, which keeps neighbours together.
			if target == nil || getLevel(target) >= mean || !p.canTake(target, moved) {
				if target = p.findReceiver(moved, getLevel); target == nil {
					continue
				}
			}
			staysLow := (target.Load[Sustained]+max(moved.Load[Recent], moved.Load[Sustained]))/target.Cores <= lowUtilization
			if staysLow && (target.weight+moved.getWeight())/target.Cores <= (source.weight-moved.getWeight())/source.Cores {
				p.addMove(moved, target, ReasonCount)
			}
		}
	}
}
