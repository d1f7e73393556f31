package cluster

import (
	"bytes"
	"slices"
	"sort"

	"spate/internal/kv/keys"
)

// hint is the part of a learned range that no hint with a higher epoch covers.
type hint struct {
	keys.Span
	assignment *Range
}

// hintList is ascending and disjoint.
type hintList []hint

// search returns the index of the first hint that ends above route.
func (l hintList) search(route []byte) int {
	return sort.Search(len(l), func(index int) bool { return bytes.Compare(l[index].End, route) > 0 })
}

// insert returns a list in which learned covers the routes for which l has no equal or higher epoch,
// and whether there are any. It may modify l.
func (l hintList) insert(learned *Range) (result hintList, isChanged bool) {
	var pieces hintList
	appendPiece := func(start, end []byte, assignment *Range) {
		if span := (keys.Span{Start: start, End: end}); !span.IsEmpty() {
			pieces = append(pieces, hint{span, assignment})
			isChanged = isChanged || assignment == learned
		}
	}
	first := l.search(learned.Start)
	end, uncovered := first, learned.Start
	var remainder hint
	for ; end < len(l) && l[end].Overlaps(learned.Span()); end++ {
		if old := l[end]; old.assignment.Epoch >= learned.Epoch {
			appendPiece(uncovered, old.Start, learned)
			pieces, uncovered = append(pieces, old), old.End
		} else {
			appendPiece(old.Start, learned.Start, old.assignment)
			remainder = old
		}
	}
	appendPiece(uncovered, learned.End, learned)
	appendPiece(learned.End, remainder.End, remainder.assignment)
	return slices.Replace(l, first, end, pieces...), isChanged
}

// isCurrent reports whether v has epoch or a higher one for every route of span.
func (v *View) isCurrent(span keys.Span, epoch uint64) bool {
	for _, current := range v.Ranges[v.FindRangeIndex(span.Start):] {
		if !current.Span().Overlaps(span) {
			break
		}
		if current.Epoch < epoch {
			return false
		}
	}
	return true
}
