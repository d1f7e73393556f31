package allocator

import (
	"cmp"
	"slices"

	"spate/internal/cluster"
)

// maxSuccessorCount bounds the nodes that share the ranges of a failed or draining node.
const maxSuccessorCount = 8

// allocation is the part of an amount that one node takes.
type allocation struct {
	node   *Node
	amount float64
}

// fillEvenly divides amount among at most maxCount of nodes so that the highest resulting level, which
// is getAmount per core, is as low as possible.
func fillEvenly(nodes []*Node, maxCount int, amount float64, getAmount func(*Node) float64) []allocation {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b *Node) int { return cmp.Compare(getAmount(a)/a.Cores, getAmount(b)/b.Cores) })
	var allocations []allocation
	var cores float64
	for _, node := range nodes[:min(len(nodes), maxCount)] {
		if cores > 0 && getAmount(node)/node.Cores >= amount/cores {
			break
		}
		amount += getAmount(node)
		cores += node.Cores
		allocations = append(allocations, allocation{node: node})
	}
	for index := range allocations {
		node := allocations[index].node
		allocations[index].amount = amount/cores*node.Cores - getAmount(node)
	}
	return allocations
}

// assignRuns returns a node for each of the amounts, so that every allocation gets consecutive ones.
func assignRuns(amounts []float64, allocations []allocation) []*Node {
	if len(allocations) == 0 {
		return nil
	}
	nodes := make([]*Node, len(amounts))
	remaining := allocations[0].amount
	for index, amount := range amounts {
		for remaining < amount/2 && len(allocations) > 1 {
			allocations = allocations[1:]
			remaining += allocations[0].amount
		}
		nodes[index] = allocations[0].node
		remaining -= amount
	}
	return nodes
}

// placeRanges returns a new owner for each of ranges, or nil if there is no candidate. It evens out the weights.
func (s *Snapshot) placeRanges(ranges []*Range, candidates []*Node) []*Node {
	amounts := make([]float64, len(ranges))
	var totalAmount float64
	for index, placed := range ranges {
		amounts[index] = s.getWeight(placed.usage)
		totalAmount += amounts[index]
	}
	getWeight := func(node *Node) float64 { return s.getWeight(node.usage) }
	return assignRuns(amounts, fillEvenly(candidates, min(maxSuccessorCount, len(ranges)), totalAmount, getWeight))
}

func getIDs(nodes []*Node) (ids []uint64) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// ChooseSuccessors returns a new owner for each of orphans, which are ranges of the snapshot in route
// order, or nil if no node is healthy. Later calls take these choices into account.
func (s *Snapshot) ChooseSuccessors(orphans []*cluster.Range) []uint64 {
	var ranges []*Range
	for _, orphan := range orphans {
		ranges = append(ranges, &s.Ranges[s.state.FindRangeIndex(orphan.Start)])
	}
	candidates := s.getReceivers()
	if len(candidates) == 0 {
		candidates = slices.DeleteFunc(slices.Clone(s.Nodes), func(node *Node) bool { return !node.IsHealthy })
	}
	successors := s.placeRanges(ranges, candidates)
	for index, successor := range successors {
		successor.add(ranges[index].usage, 1)
	}
	return getIDs(successors)
}

// SpreadChildren returns owners for the children of a range of source. It evens out the range counts, and
// leaves a few children where they are.
func (s *Snapshot) SpreadChildren(source uint64, childCount int) []uint64 {
	receivers := s.getReceivers()
	if len(receivers) == 0 || childCount < 4 {
		return slices.Repeat([]uint64{source}, childCount)
	}
	nodes := assignRuns(slices.Repeat([]float64{1}, childCount),
		fillEvenly(receivers, childCount, float64(childCount), func(node *Node) float64 { return float64(node.RangeCount) }))
	for _, node := range nodes {
		node.RangeCount++
	}
	return getIDs(nodes)
}

// ChooseNodesToDrain returns the nodes to drain so that ceiling remain, or none while any node is unhealthy.
// They all drain at once, so that each range moves only once. Each comes from a zone with the most remaining nodes.
func (s *Snapshot) ChooseNodesToDrain(ceiling int, canStop func(node uint64) bool) []uint64 {
	serving := s.getReceivers()
	if slices.ContainsFunc(s.Nodes, func(node *Node) bool { return !node.IsHealthy }) {
		return nil
	}
	count, zoneSizes := len(serving)-ceiling, map[string]int{}
	for _, node := range serving {
		zoneSizes[node.zone]++
	}
	serving = slices.DeleteFunc(serving, func(node *Node) bool { return !canStop(node.ID) })
	slices.SortFunc(serving, func(a, b *Node) int {
		return cmp.Or(cmp.Compare(s.getWeight(a.usage), s.getWeight(b.usage)), cmp.Compare(b.ID, a.ID))
	})
	var drained []uint64
	for range min(count, len(serving)) {
		chosen := slices.MaxFunc(serving, func(a, b *Node) int { return cmp.Compare(zoneSizes[a.zone], zoneSizes[b.zone]) })
		serving = slices.DeleteFunc(serving, func(node *Node) bool { return node == chosen })
		zoneSizes[chosen.zone]--
		drained = append(drained, chosen.ID)
	}
	return drained
}
