package allocator

import (
	"cmp"
	"maps"
	"slices"

	"spate/internal/cluster"
)

// maxSuccessorCount bounds the nodes that share the ranges of a draining node, or of a failed one with little load.
const maxSuccessorCount = 8

// minPlacedWeight makes ranges without load or size spread by their count.
const minPlacedWeight = 1e-6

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

// needsAllCandidates reports whether ranges or the other nodes have much load, and no empty node waits for them. A new
// controller may not know the load of ranges.
func (s *Snapshot) needsAllCandidates(ranges []*Range, candidates []*Node) bool {
	return len(candidates) > 0 && 3*max(sumLoads(ranges)/candidates[0].nominalCores, s.meanLoad) > s.config.TargetUtilization &&
		!slices.ContainsFunc(candidates, func(node *Node) bool { return node.RangeCount == 0 && node.Load == 0 })
}

func sumLoads(ranges []*Range) (totalLoad float64) {
	for _, current := range ranges {
		totalLoad += current.Load
	}
	return totalLoad
}

// getShares returns the part of totalLoad that each of candidates takes. Half is divided so that it evens out their loads, and half by
// their cores, because an outage distorts the measured loads and each range costs its successor the loading of its cache.
func getShares(candidates []*Node, totalLoad float64) map[*Node]float64 {
	shares := map[*Node]float64{}
	for _, allocated := range fillEvenly(candidates, len(candidates), 1, func(*Node) float64 { return 0 }) {
		shares[allocated.node] = allocated.amount
	}
	if totalLoad > 0 {
		for _, allocated := range fillEvenly(candidates, len(candidates), totalLoad, func(node *Node) float64 { return node.Load }) {
			shares[allocated.node] += allocated.amount / totalLoad
		}
	}
	return shares
}

// spreadRanges returns a new owner for each of ranges, and adds the range to it. Hot ranges go to the least loaded nodes. The others go
// to all nodes in turn, because neighbours tend to become hot together. See journal/decisions/pool-exhaustion.md.
func (s *Snapshot) spreadRanges(ranges []*Range, candidates []*Node) []*Node {
	sorted := slices.SortedStableFunc(slices.Values(ranges), func(a, b *Range) int { return cmp.Compare(b.Load, a.Load) })
	owners := map[*Range]*Node{}
	assignRange := func(placed *Range, getLevel func(*Node) float64) *Node {
		owner := slices.MinFunc(candidates, func(a, b *Node) int { return cmp.Compare(getLevel(a), getLevel(b)) })
		owner.add(placed.usage, 1)
		owner.RangeCount++
		owners[placed] = owner
		return owner
	}
	for ; len(sorted) > 0 && 4*sorted[0].Load > s.config.getMinChildLoad(candidates[0].nominalCores); sorted = sorted[1:] {
		assignRange(sorted[0], func(node *Node) float64 { return (node.Load + sorted[0].Load) / node.Cores })
	}
	coldLoad := sumLoads(sorted)
	shares, weights := getShares(candidates, coldLoad), map[*Node]float64{}
	for _, placed := range sorted {
		weight := placed.Load + coldLoad/float64(len(sorted)) + minPlacedWeight
		weights[assignRange(placed, func(node *Node) float64 { return (weights[node] + weight) / shares[node] })] += weight
	}
	nodes := make([]*Node, len(ranges))
	for index, placed := range ranges {
		nodes[index] = owners[placed]
	}
	return nodes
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
	if s.needsAllCandidates(ranges, candidates) {
		return getIDs(s.spreadRanges(ranges, candidates))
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
// Nodes that cannot be stopped postpone the rest of a scale-in, rather than take the places of other zones.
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
		if evenSize := max(ceiling/len(zoneSizes), 1); zoneSizes[chosen.zone] <= evenSize && zoneSizes[chosen.zone] < slices.Max(slices.Collect(maps.Values(zoneSizes))) {
			break
		}
		serving = slices.DeleteFunc(serving, func(node *Node) bool { return node == chosen })
		zoneSizes[chosen.zone]--
		drained = append(drained, chosen.ID)
	}
	return drained
}
