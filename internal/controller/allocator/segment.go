package allocator

import (
	"bytes"
	"slices"

	"spate/internal/cluster"
	"spate/internal/controller/draft"
)

// segment is the unit that a plan moves: a range, or a part of one. The plan divides ranges freely while it compares
// candidates. Only a boundary between segments that end up on different nodes becomes a split.
type segment struct {
	usage
	parent *Range
	start  []byte
	next   *segment
	// share is the part of the parent's load.
	share float64
	// node is the owner after the moves that are planned so far.
	node *Node
	uses []*use
}

func (s *segment) isMoved() bool { return s.node != s.parent.node }

// canBeSeed reports whether the plan may still choose to move or split r for its own sake.
func (r *Range) canBeSeed() bool { return !r.IsBusy && r.reason == "" }

// getWhole returns the one segment of r, after undoing any division. No segment of r may have been moved.
func (r *Range) getWhole() *segment {
	if r.firstSegment == nil || r.firstSegment.next != nil {
		r.firstSegment = &segment{usage: r.usage, parent: r, start: r.Start, share: 1, node: r.node}
		r.firstSegment.setUses(r.uses)
	}
	return r.firstSegment
}

func (s *segment) setUses(uses []*use) {
	s.uses = uses
	for _, current := range uses {
		current.segment = s
	}
}

func countUsesBelow(uses []*use, route []byte) int {
	count, _ := slices.BinarySearchFunc(uses, route, func(current *use, route []byte) int { return bytes.Compare(current.route, route) })
	return count
}

// divideAt returns a new segment that starts at route, inside s. It takes upperShare of the usage of s.
func (s *segment) divideAt(route []byte, upperShare float64) *segment {
	upper := &segment{parent: s.parent, start: route, next: s.next, share: s.share * upperShare, node: s.node}
	upper.add(s.usage, upperShare)
	count := countUsesBelow(s.uses, route)
	upper.setUses(s.uses[count:])
	s.uses = s.uses[:count]
	s.add(upper.usage, -1)
	s.share -= upper.share
	s.next = upper
	return upper
}

// buildReshape returns the move or the split that gives the segments of r to their nodes.
func (r *Range) buildReshape() Reshape {
	reshape := Reshape{Inputs: []*cluster.Range{r.Range}, Load: r.Load, Reason: r.reason}
	var previous *Node
	for current := r.firstSegment; current != nil; current = current.next {
		if current.node != previous {
			reshape.Subranges = append(reshape.Subranges, draft.Subrange{Start: current.start, Owner: current.node.ID})
			reshape.Shares = append(reshape.Shares, 0)
		}
		reshape.Shares[len(reshape.Shares)-1] += current.share
		previous = current.node
	}
	return reshape
}
