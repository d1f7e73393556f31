package cluster

import (
	"bytes"
	"slices"
	"sort"

	"spate/internal/kv/keys"
)

// hint is the part of a received range that no hint with a higher epoch covers.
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

// insert returns a list in which received covers the routes for which l has no equal or higher epoch,
// and whether there are any. It may modify l.
func (l hintList) insert(received *Range) (result hintList, isChanged bool) {
	var merged hintList
	appendHint := func(start, end []byte, assignment *Range) {
		if span := (keys.Span{Start: start, End: end}); !span.IsEmpty() {
			merged = append(merged, hint{span, assignment})
			isChanged = isChanged || assignment == received
		}
	}
	first := l.search(received.Start)
	end, uncovered := first, received.Start
	var remainder hint
	for ; end < len(l) && l[end].Overlaps(received.Span()); end++ {
		if old := l[end]; old.assignment.Epoch >= received.Epoch {
			appendHint(uncovered, old.Start, received)
			merged, uncovered = append(merged, old), old.End
		} else {
			appendHint(old.Start, received.Start, old.assignment)
			remainder = old
		}
	}
	appendHint(uncovered, received.End, received)
	appendHint(received.End, remainder.End, remainder.assignment)
	return slices.Replace(l, first, end, merged...), isChanged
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
