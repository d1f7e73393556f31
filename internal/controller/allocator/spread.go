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
	// Pieces holds the ranges that overlap the span.
	Pieces   []*cluster.Range
	Reshapes []Reshape
	Splits   []SizeSplit
	// IsComplete reports that the pieces are spread, and have no load yet that would keep them in the cache.
	IsComplete bool
	nodeCount  int
}

// SizeSplit is a range to be split in place into PieceCount pieces of equal size.
type SizeSplit struct {
	Range      *Range
	PieceCount int
}

// PlanSpread makes the ends of span boundaries, then divides it into a piece for each node, and then gives each node its
// piece. It leaves a span with much load to Plan.
func (s *Snapshot) PlanSpread(span keys.Span) (step SpreadStep) {
	var pieces []*Range
	var totalLoad float64
	for index := s.state.FindRangeIndex(span.Start); index < len(s.Ranges) && s.Ranges[index].Span().Overlaps(span); index++ {
		pieces = append(pieces, &s.Ranges[index])
		step.Pieces = append(step.Pieces, s.Ranges[index].Range)
		totalLoad += s.Ranges[index].Load
	}
	receivers := s.getReceivers()
	isSettled := !slices.ContainsFunc(pieces, func(piece *Range) bool { return piece.IsBusy || piece.SizeBytes < 0 })
	if !isSettled || len(receivers) == 0 || totalLoad > s.config.TargetUtilization*receivers[0].Cores {
		return step
	}
	step.Reshapes = splitAtEnds(span, pieces)
	if len(step.Reshapes) > 0 {
		return step
	}
	step.Splits = listSizeSplits(pieces, len(receivers))
	if len(step.Splits) > 0 {
		return step
	}
	step.Reshapes = s.distributePieces(pieces, receivers)
	step.IsComplete, step.nodeCount = len(step.Reshapes) == 0, len(receivers)
	return step
}

func splitAtEnds(span keys.Span, pieces []*Range) (reshapes []Reshape) {
	for _, piece := range pieces {
		split := Reshape{Inputs: []*cluster.Range{piece.Range}, Pieces: []draft.Piece{{Owner: piece.Owner}}, Reason: ReasonSpread}
		for _, end := range [][]byte{span.Start, span.End} {
			if piece.Span().Contains(end) && !bytes.Equal(end, piece.Start) {
				split.Pieces = append(split.Pieces, draft.Piece{Start: end, Owner: piece.Owner})
			}
		}
		if len(split.Pieces) > 1 {
			reshapes = append(reshapes, split)
		}
	}
	return reshapes
}

// listSizeSplits returns the pieces that hold the share of more than one node.
func listSizeSplits(pieces []*Range, nodeCount int) (splits []SizeSplit) {
	totalBytes := int64(1)
	for _, piece := range pieces {
		totalBytes += piece.SizeBytes
	}
	for _, piece := range pieces {
		count := int(math.Round(float64(nodeCount) * float64(piece.SizeBytes) / float64(totalBytes)))
		if count > 1 && len(pieces) < nodeCount && !piece.IsIndivisible {
			splits = append(splits, SizeSplit{piece, count})
		}
	}
	return splits
}

// distributePieces returns the moves after which the piece counts of the nodes differ by at most 1.
func (s *Snapshot) distributePieces(pieces []*Range, receivers []*Node) (moves []Reshape) {
	counts := map[*Node]int{}
	for _, piece := range pieces {
		counts[piece.node]++
	}
	for _, piece := range pieces {
		target := slices.MinFunc(receivers, func(a, b *Node) int { return cmp.Or(cmp.Compare(counts[a], counts[b]), s.comparePrices(a, b)) })
		if counts[piece.node] > counts[target]+1 {
			counts[piece.node]--
			counts[target]++
			moves = append(moves, Reshape{Inputs: []*cluster.Range{piece.Range}, Pieces: []draft.Piece{{Owner: target.ID}}, Load: piece.Load, Reason: ReasonSpread})
		}
	}
	return moves
}

// RecordSpread keeps the pieces of step from being merged. Once they are spread, their bursts are expected and cause no split.
func (t *Tracker) RecordSpread(now time.Time, step SpreadStep) {
	for _, piece := range step.Pieces {
		history := t.getRange(now, piece.Id)
		history.warmAt = now
		if step.IsComplete && 2*len(step.Pieces) > step.nodeCount {
			history.spreadAt = now
		}
	}
}

// RecordIndivisible records that the owner has found no boundary for split. That holds until the size changes.
func (t *Tracker) RecordIndivisible(now time.Time, split SizeSplit) {
	t.getRange(now, split.Range.Id).indivisibleBytes = split.Range.SizeBytes
}
