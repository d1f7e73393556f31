package allocator

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"spate/internal/kv/keys"
)

const (
	samplesPerChild = 3
	maxChildCount   = 128
	// maxCrossingRatio bounds the transactions that a boundary cuts, relative to the load on its smaller side. The ratio is 1
	// at the median of transactions with two random keys, and 2 if no transaction stays on that side.
	maxCrossingRatio = 1.5
	// depthPenalty prefers a boundary with fewer tuple elements, even at this error relative to the
	// child's load, because a sample misses most transactions that cross a deep boundary.
	depthPenalty = 0.35
)

// boundary is a route at which a range could be split.
type boundary struct {
	route []byte
	// depth is the number of tuple elements in route.
	depth int
	// shareBelow is the part of the load below route, and crossingShare the part of the transactions with
	// routes on both sides.
	shareBelow, crossingShare float64
}

// distribution is the cumulative weight over sorted routes.
type distribution []weightedRoute

type weightedRoute struct {
	route  []byte
	weight float64
}

func (s sample) getLow() []byte  { return s.low }
func (s sample) getHigh() []byte { return s.high }

func newDistribution(samples []sample, getRoute func(sample) []byte) distribution {
	result := make(distribution, len(samples))
	for index, current := range samples {
		result[index] = weightedRoute{getRoute(current), current.weight}
	}
	slices.SortFunc(result, func(a, b weightedRoute) int { return bytes.Compare(a.route, b.route) })
	for index := 1; index < len(result); index++ {
		result[index].weight += result[index-1].weight
	}
	return result
}

func (d distribution) getShareBelow(route []byte) float64 {
	count := sort.Search(len(d), func(index int) bool { return bytes.Compare(d[index].route, route) >= 0 })
	if count == 0 {
		return 0
	}
	return d[count-1].weight / d[len(d)-1].weight
}

// isDrifting reports whether half of the load has passed some route between the first and the last third of samples, by
// weight. Then the load is at the end of keys that only grow, and would leave any child range that the samples suggest.
func isDrifting(samples []sample) bool {
	var totalWeight, weightBefore float64
	for _, current := range samples {
		totalWeight += current.weight
	}
	var first, last []sample
	for _, current := range samples {
		if 3*weightBefore < totalWeight {
			first = append(first, current)
		} else if 3*weightBefore >= 2*totalWeight {
			last = append(last, current)
		}
		weightBefore += current.weight
	}
	return haveDifferentKeys(first, last)
}

// haveDifferentKeys reports whether the shares of first and of last below some route differ by more than a half.
func haveDifferentKeys(first, last []sample) bool {
	older, newer := newDistribution(first, sample.getHigh), newDistribution(last, sample.getHigh)
	return slices.ContainsFunc(slices.Concat(older, newer), func(point weightedRoute) bool {
		return math.Abs(older.getShareBelow(point.route)-newer.getShareBelow(point.route)) > 0.5
	})
}

// findSeparator returns the shortest tuple prefix of upper that is above lower, or nil, and its number of elements.
func findSeparator(lower, upper []byte) (route []byte, depth int) {
	elements, _ := keys.SplitRoute(upper)
	for depth := range len(elements) + 1 {
		if prefix := keys.TruncateRoute(upper, depth); bytes.Compare(prefix, lower) > 0 {
			return prefix, depth
		}
	}
	return nil, 0
}

// isInSpreadShard reports whether route lies in a shard other than shard 0 of its group.
func isInSpreadShard(route []byte) bool {
	return len(route) >= keys.GroupLength && !IsGroupStart(route[:keys.GroupLength])
}

// listShardBoundaries returns the boundaries between the shards in span, if most samples lie in spread shards. Over time,
// those have equal loads, although a second of samples finds runs of serial IDs in only a few.
func listShardBoundaries(span keys.Span, samples []sample) (boundaries []boundary) {
	spread := slices.DeleteFunc(slices.Clone(samples), func(current sample) bool { return !isInSpreadShard(current.high) })
	if 2*len(spread) <= len(samples) {
		return nil
	}
	group := keys.GetGroup(spread[0].high)
	var starts [][]byte
	for shard := group + 1; shard < group.GetEnd(); shard++ {
		if common := span.Intersect(keys.Span{Start: keys.AppendGroup(nil, shard), End: keys.AppendGroup(nil, shard+1)}); !common.IsEmpty() {
			starts = append(starts, common.Start)
		}
	}
	spreadShare := float64(len(spread)) / float64(len(samples))
	for index, start := range starts {
		if !bytes.Equal(start, span.Start) {
			boundaries = append(boundaries, boundary{route: start, shareBelow: 1 - spreadShare*float64(len(starts)-index)/float64(len(starts))})
		}
	}
	return boundaries
}

// findBoundaries returns, in ascending order, the tuple prefixes of the sampled routes that divide the
// load of span and that few transactions cross.
func findBoundaries(span keys.Span, samples []sample) []boundary {
	boundaries := listShardBoundaries(span, samples)
	if len(boundaries) > 0 || isDrifting(samples) {
		return boundaries
	}
	lows, highs := newDistribution(samples, sample.getLow), newDistribution(samples, sample.getHigh)
	for _, endpoints := range []distribution{lows, highs} {
		for index := 1; index < len(endpoints); index++ {
			route, depth := findSeparator(endpoints[index-1].route, endpoints[index].route)
			startedShare, endedShare := lows.getShareBelow(route), highs.getShareBelow(route)
			boundaries = append(boundaries, boundary{route, depth, (startedShare + endedShare) / 2, startedShare - endedShare})
		}
	}
	boundaries = slices.DeleteFunc(boundaries, func(b boundary) bool {
		return len(b.route) < keys.GroupLength || !span.Contains(b.route) || bytes.Equal(b.route, span.Start) ||
			!(b.crossingShare <= maxCrossingRatio*min(b.shareBelow, 1-b.shareBelow))
	})
	slices.SortFunc(boundaries, func(a, b boundary) int { return bytes.Compare(a.route, b.route) })
	return slices.CompactFunc(boundaries, func(a, b boundary) bool { return bytes.Equal(a.route, b.route) })
}

// chooseBoundaries returns boundaries that give children near the expected shares, and none below minShare.
// It returns fewer if the load cannot be divided that finely.
func chooseBoundaries(candidates []boundary, expectedShares []float64, minShare float64) (chosen []boundary) {
	var usedShare, expectedBelow float64
	leastCrossingShare := slices.MinFunc(candidates, func(a, b boundary) int { return cmp.Compare(a.crossingShare, b.crossingShare) }).crossingShare
	for _, share := range expectedShares[:len(expectedShares)-1] {
		expectedBelow += share
		if expectedBelow-usedShare < share/2 {
			continue // an indivisible part has taken this child's share too
		}
		best, bestCost := -1, math.Inf(1)
		for index, candidate := range candidates {
			cost := (math.Abs(candidate.shareBelow-expectedBelow)+2*candidate.crossingShare)/share + depthPenalty*float64(candidate.depth)
			isLargeEnough := min(candidate.shareBelow-usedShare, 1-candidate.shareBelow) >= max(minShare, share/3)
			if cost < bestCost && isLargeEnough && candidate.crossingShare-leastCrossingShare <= share/4 {
				best, bestCost = index, cost
			}
		}
		if best < 0 {
			continue
		}
		chosen = append(chosen, candidates[best])
		usedShare = candidates[best].shareBelow
		candidates = candidates[best+1:]
	}
	return chosen
}

// divideByLoad divides hot so that its children even out the nodes, and returns a move of each. loads holds what each node
// loses with hot and its followers. The target of one child may be its present node.
func (p *planner) divideByLoad(hot *Range, loads map[*Node]float64) (moves []move) {
	source := hot.node
	var totalLoad float64
	for _, node := range p.Nodes {
		totalLoad += loads[node]
	}
	sampledCount := len(hot.samples) / samplesPerChild
	if p.reason == ReasonBurst {
		totalLoad *= burstRatio
		if hot.isNewlyHot {
			totalLoad *= burstRatio
			sampledCount = len(hot.samples) // many inexact children have a smaller maximum than a few exact ones
		}
	}
	minChildLoad := p.config.getMinChildLoad(source.nominalCores)
	childCount := min(int(totalLoad/minChildLoad), maxChildCount, sampledCount)
	nodes := slices.DeleteFunc(slices.Clone(p.receivers), func(node *Node) bool { return node != source && !p.canTake(node, hot) })
	allocations := fillEvenly(nodes, childCount, totalLoad, func(node *Node) float64 { return p.getWeight(node.usage) - loads[node] })
	allocations = slices.DeleteFunc(allocations, func(a allocation) bool { return a.amount < minChildLoad/2 })
	if len(allocations) < 2 {
		return nil
	}
	candidates := findBoundaries(hot.Span(), hot.samples)
	if hot.Load < p.config.TargetUtilization*source.Cores { // a shard keeps new rows with their index entries
		candidates = slices.DeleteFunc(candidates, func(b boundary) bool { return b.depth > 0 && isInSpreadShard(b.route) })
	}
	if len(candidates) == 0 {
		return nil
	}
	var total float64
	for _, allocated := range allocations {
		total += allocated.amount
	}
	expectedShares := make([]float64, len(allocations))
	for index, allocated := range allocations {
		expectedShares[index] = allocated.amount / total
	}
	children := []*segment{hot.getWhole()}
	for _, chosen := range chooseBoundaries(candidates, expectedShares, minChildLoad/2/totalLoad) {
		last := children[len(children)-1]
		children = append(children, last.divideAt(chosen.route, (1-chosen.shareBelow)/last.share))
	}
	if len(children) == 1 {
		return nil
	}
	// The largest child is offered to the node with the largest allocation, and so on.
	slices.SortStableFunc(children, func(a, b *segment) int { return cmp.Compare(b.share, a.share) })
	for rank, child := range children {
		moves = append(moves, move{segments: []*segment{child}, target: allocations[rank].node})
	}
	return moves
}

// splitByLoad moves each child of hot, alone or with its followers, if that lowers the cost. The load of a newly hot range
// is only a lower bound, so all of its children move.
func (p *planner) splitByLoad(hot *Range) {
	for _, child := range p.divideByLoad(hot, map[*Node]float64{hot.node: p.getLoadWithFollowers(hot)}) {
		if best := p.evaluateMove(child.segments[0], child.target); best.gain > 0 || hot.isNewlyHot && p.reason == ReasonBurst && child.target != hot.node {
			p.moveSegments(best.segments, best.target)
		}
	}
}
