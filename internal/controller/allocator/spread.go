package allocator

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
	"spate/internal/kv/keys"
)

// SpreadStep is the next step in spreading a span over all nodes before its load arrives. See journal/decisions/announced-sale.md.
type SpreadStep struct {
	// Subranges holds the ranges that overlap the span.
	Subranges []*cluster.Range
	Reshapes  []Reshape
	Splits    []SizeSplit
	// IsComplete reports that the subranges are spread, and have no load yet that would keep them in the cache.
	IsComplete bool
	nodeCount  int
}

// SizeSplit is a range to be split in place into SubrangeCount subranges of equal size.
type SizeSplit struct {
	Range         *Range
	SubrangeCount int
}

// PlanSpread makes the ends of span boundaries, then divides it into a subrange for each node, and then gives each node its
// subrange. It leaves a span with much load to Plan.
func (s *Snapshot) PlanSpread(span keys.Span) (step SpreadStep) {
	var subranges []*Range
	var totalLoad float64
	for index := s.state.FindRangeIndex(span.Start); index < len(s.Ranges) && s.Ranges[index].Span().Overlaps(span); index++ {
		subranges = append(subranges, &s.Ranges[index])
		step.Subranges = append(step.Subranges, s.Ranges[index].Range)
		totalLoad += s.Ranges[index].Load
	}
	receivers := s.getReceivers()
	isSettled := !slices.ContainsFunc(subranges, func(subrange *Range) bool { return subrange.IsBusy || subrange.SizeBytes < 0 })
	if !isSettled || len(receivers) == 0 || totalLoad > s.config.TargetUtilization*receivers[0].Cores {
		return step
	}
	step.Reshapes = splitAtEnds(span, subranges)
	if len(step.Reshapes) > 0 {
		return step
	}
	step.Splits = listSizeSplits(subranges, len(receivers))
	if len(step.Splits) > 0 {
		return step
	}
	step.Reshapes = s.distributeSubranges(subranges, receivers)
	step.IsComplete, step.nodeCount = len(step.Reshapes) == 0, len(receivers)
	return step
}

func splitAtEnds(span keys.Span, subranges []*Range) (reshapes []Reshape) {
	for _, subrange := range subranges {
		split := Reshape{Inputs: []*cluster.Range{subrange.Range}, Subranges: []draft.Subrange{{Owner: subrange.Owner}}, Reason: ReasonSpread}
		for _, end := range [][]byte{span.Start, span.End} {
			if subrange.Span().Contains(end) && !bytes.Equal(end, subrange.Start) {
				split.Subranges = append(split.Subranges, draft.Subrange{Start: end, Owner: subrange.Owner})
			}
		}
		if len(split.Subranges) > 1 {
			reshapes = append(reshapes, split)
		}
	}
	return reshapes
}

// listSizeSplits returns the subranges that hold the share of more than one node.
func listSizeSplits(subranges []*Range, nodeCount int) (splits []SizeSplit) {
	totalBytes := int64(1)
	for _, subrange := range subranges {
		totalBytes += subrange.SizeBytes
	}
	for _, subrange := range subranges {
		count := int(math.Round(float64(nodeCount) * float64(subrange.SizeBytes) / float64(totalBytes)))
		if count > 1 && len(subranges) < nodeCount && !subrange.IsIndivisible {
			splits = append(splits, SizeSplit{subrange, count})
		}
	}
	return splits
}

// distributeSubranges returns the moves after which the subrange counts of the nodes differ by at most 1.
func (s *Snapshot) distributeSubranges(subranges []*Range, receivers []*Node) (moves []Reshape) {
	counts := map[*Node]int{}
	for _, subrange := range subranges {
		counts[subrange.node]++
	}
	for _, subrange := range subranges {
		target := slices.MinFunc(receivers, func(a, b *Node) int { return cmp.Or(cmp.Compare(counts[a], counts[b]), s.comparePrices(a, b)) })
		if counts[subrange.node] > counts[target]+1 {
			counts[subrange.node]--
			counts[target]++
			moves = append(moves, Reshape{Inputs: []*cluster.Range{subrange.Range}, Subranges: []draft.Subrange{{Owner: target.ID}}, Load: subrange.Load, Reason: ReasonSpread})
		}
	}
	return moves
}

// RecordSpread keeps the subranges of step from being merged. Once they are spread, their bursts are expected and cause no split.
func (t *Tracker) RecordSpread(now time.Time, step SpreadStep) {
	for _, subrange := range step.Subranges {
		history := t.getRange(now, subrange.Id)
		history.warmAt = now
		if step.IsComplete && 2*len(step.Subranges) > step.nodeCount {
			history.spreadAt = now
		}
	}
}

// RecordIndivisible records that the owner has found no boundary for split. That holds until the size changes.
func (t *Tracker) RecordIndivisible(now time.Time, split SizeSplit) {
	t.getRange(now, split.Range.Id).indivisibleBytes = split.Range.SizeBytes
}
