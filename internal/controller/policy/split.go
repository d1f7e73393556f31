package policy

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/keys"
)

const (
	samplesPerPiece = 6
	maxPieceCount   = 128
	// maxCrossingShare bounds the transactions that one boundary may cut. The median cuts half of those with two random keys.
	maxCrossingShare = 0.6
	// depthPenalty prefers a boundary with fewer tuple elements, even at this error relative to the
	// piece's load, because a sample misses most transactions that cross a deep boundary.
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
type distribution []Sample

func newDistribution(samples []Sample, getRoute func(Sample) []byte) distribution {
	result := make(distribution, len(samples))
	for index, sample := range samples {
		age := samples[len(samples)-1].At.Sub(sample.At)
		result[index] = Sample{Low: getRoute(sample), Weight: sample.Weight * math.Exp(-age.Seconds()/fastTimeConstant.Seconds())}
	}
	slices.SortFunc(result, func(a, b Sample) int { return bytes.Compare(a.Low, b.Low) })
	for index := 1; index < len(result); index++ {
		result[index].Weight += result[index-1].Weight
	}
	return result
}

func (d distribution) getShareBelow(route []byte) float64 {
	count := sort.Search(len(d), func(index int) bool { return bytes.Compare(d[index].Low, route) >= 0 })
	if count == 0 {
		return 0
	}
	return d[count-1].Weight / d[len(d)-1].Weight
}

// isSequential reports whether the newer samples lie above the older ones. Then the load is at the end of
// ever-increasing keys, and would follow the last piece of any split.
func isSequential(samples []Sample) bool {
	older, newer := samples[:len(samples)/3], samples[len(samples)*2/3:]
	highest := slices.MaxFunc(older, func(a, b Sample) int { return bytes.Compare(a.High, b.High) }).High
	aboveCount := 0
	for _, sample := range newer {
		if bytes.Compare(sample.High, highest) > 0 {
			aboveCount++
		}
	}
	return aboveCount > len(newer)*3/4
}

// findBoundaries returns, in ascending order, the tuple prefixes of the sampled routes that divide the
// load of span and that few transactions cross.
func findBoundaries(span keys.Span, samples []Sample) []boundary {
	if isSequential(samples) {
		return nil
	}
	lows := newDistribution(samples, func(sample Sample) []byte { return sample.Low })
	highs := newDistribution(samples, func(sample Sample) []byte { return sample.High })
	var boundaries []boundary
	for _, endpoints := range []distribution{lows, highs} {
		for index := 1; index < len(endpoints); index++ {
			// The shortest prefix that separates this route from the previous one.
			route, previous := endpoints[index].Low, endpoints[index-1].Low
			elements, _ := keys.SplitRoute(route)
			for depth := range len(elements) + 1 {
				if prefix := keys.TruncateRoute(route, depth); bytes.Compare(prefix, previous) > 0 {
					startedShare, endedShare := lows.getShareBelow(prefix), highs.getShareBelow(prefix)
					boundaries = append(boundaries, boundary{prefix, depth, (startedShare + endedShare) / 2, startedShare - endedShare})
					break
				}
			}
		}
	}
	boundaries = slices.DeleteFunc(boundaries, func(b boundary) bool {
		return len(b.route) < keys.GroupLength || !span.Contains(b.route) || bytes.Equal(b.route, span.Start) || !(b.crossingShare <= maxCrossingShare)
	})
	slices.SortFunc(boundaries, func(a, b boundary) int { return bytes.Compare(a.route, b.route) })
	return slices.CompactFunc(boundaries, func(a, b boundary) bool { return bytes.Equal(a.route, b.route) })
}

// chooseBoundaries returns boundaries that give pieces near the expected shares, and none below minShare.
// It returns fewer if the load cannot be divided that finely.
func chooseBoundaries(candidates []boundary, expectedShares []float64, minShare float64) (chosen []boundary) {
	var usedShare, expectedBelow float64
	leastCrossingShare := slices.MinFunc(candidates, func(a, b boundary) int { return cmp.Compare(a.crossingShare, b.crossingShare) }).crossingShare
	for _, share := range expectedShares[:len(expectedShares)-1] {
		expectedBelow += share
		if expectedBelow-usedShare < share/2 {
			continue // an indivisible part has taken this piece's share too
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
		chosen, usedShare = append(chosen, candidates[best]), candidates[best].shareBelow
		candidates = candidates[best+1:]
	}
	return chosen
}

// splitByLoad divides hot among the least busy nodes in one intent, if that lowers the cost.
func (p *planner) splitByLoad(hot *Range) {
	source := hot.node
	minPieceLoad := p.config.getMinPieceLoad(source.Cores)
	pieceCount := min(int(hot.Load/minPieceLoad), maxPieceCount, len(hot.samples)/samplesPerPiece)
	nodes := slices.DeleteFunc(slices.Clone(p.receivers), func(node *Node) bool { return node != source && !p.canTake(node, hot) })
	allocations := fillEvenly(nodes, pieceCount, hot.Load, func(node *Node) float64 {
		if node == source {
			return p.getWeight(node.usage) - hot.Load
		}
		return p.getWeight(node.usage)
	})
	allocations = slices.DeleteFunc(allocations, func(a allocation) bool { return a.amount < minPieceLoad/2 })
	if len(allocations) < 2 {
		return
	}
	candidates := findBoundaries(hot.Span(), hot.samples)
	if len(candidates) == 0 {
		return
	}
	var total float64
	for _, allocated := range allocations {
		total += allocated.amount
	}
	expectedShares := make([]float64, len(allocations))
	for index, allocated := range allocations {
		expectedShares[index] = allocated.amount / total
	}
	if chosen := chooseBoundaries(candidates, expectedShares, minPieceLoad/2/hot.Load); len(chosen) > 0 {
		p.addSplit(hot, chosen, allocations)
	}
}

// addSplit offers the largest piece to the node with the largest allocation, and so on. A piece whose move would not
// lower the cost stays at the source.
func (p *planner) addSplit(hot *Range, boundaries []boundary, allocations []allocation) {
	source := hot.node
	reshape := Reshape{Inputs: []*cluster.Range{hot.Range}, Reason: source.getReason()}
	transactionRate := hot.Load / max(source.arrivalSeconds, remoteAccessCost.Seconds())
	boundaries = slices.Concat([]boundary{{}}, boundaries, []boundary{{shareBelow: 1}})
	var order []int
	for index, lower := range boundaries[:len(boundaries)-1] {
		reshape.Pieces = append(reshape.Pieces, draft.Piece{Start: lower.route, Owner: source.ID})
		reshape.Shares = append(reshape.Shares, boundaries[index+1].shareBelow-lower.shareBelow)
		order = append(order, index)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(reshape.Shares[b], reshape.Shares[a]) })
	for rank, index := range order {
		share, target := reshape.Shares[index], allocations[rank].node
		crossingShare := min(share, boundaries[index].crossingShare+boundaries[index+1].crossingShare)
		piece := transfer{ranges: []*Range{hot}, share: share, crossingLoad: crossingShare * transactionRate * remoteAccessCost.Seconds()}
		if p.getGain(piece, target) > 0 {
			p.applyTransfer(piece, target)
			reshape.Pieces[index].Owner = target.ID
		}
	}
	if hot.IsBusy {
		p.reshapes = append(p.reshapes, reshape)
	}
}
