package cluster

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"spate/internal/kv/keys"
)

// An index is built after one search per rangesPerSearch ranges, which have then cost about as much as building it. With the
// index of an earlier view, it is one per inheritedRangesPerSearch.
const (
	rangesPerSearch          = 16
	inheritedRangesPerSearch = 512
)

// rangeIndex speeds up the searches in a view. A search without it takes two cache misses per step.
type rangeIndex struct {
	built atomic.Pointer[rangeStarts]
	// inherited is that of an earlier view, or nil. It is cleared once built is set.
	inherited   atomic.Pointer[rangeStarts]
	searchCount atomic.Int64
}

// rangeStarts holds the abbreviated start of each of ranges.
type rangeStarts struct {
	ranges []*Range
	starts []keys.Abbreviation
}

// newSuccessor returns the view of state, which shares most of its ranges with v.
func (v *View) newSuccessor(state *State) *View {
	next := &View{State: state}
	next.index.inherited.Store(cmp.Or(v.index.inherited.Load(), v.index.built.Load()))
	return next
}

// abbreviateStarts reads only those of ranges that previous lacks. If no boundary has changed, it returns the starts of
// previous, which are in the processor's cache.
func abbreviateStarts(ranges []*Range, previous *rangeStarts) []keys.Abbreviation {
	var changed []keys.Abbreviation
	position := 0
	for index, r := range ranges {
		var start keys.Abbreviation
		if position < len(previous.ranges) && previous.ranges[position] == r {
			start = previous.starts[position]
			position++
		} else {
			start = keys.Abbreviate(r.Start, 0)
			for ; position < len(previous.starts); position++ {
				if isBelow, _ := start.IsBelow(&previous.starts[position]); isBelow {
					break
				}
			}
		}
		if changed == nil && (index >= len(previous.starts) || previous.starts[index] != start) {
			changed = append(make([]keys.Abbreviation, 0, len(ranges)), previous.starts[:index]...)
		}
		if changed != nil {
			changed = append(changed, start)
		}
	}
	if changed == nil {
		return slices.Clip(previous.starts[:len(ranges)])
	}
	return changed
}

// countUnindexedSearch builds the index once that pays.
func (v *View) countUnindexedSearch() {
	previous, divisor := v.index.inherited.Load(), inheritedRangesPerSearch
	if previous == nil {
		previous, divisor = &rangeStarts{}, rangesPerSearch
	}
	if v.index.searchCount.Add(1) == int64(1+len(v.Ranges)/divisor) {
		v.index.built.Store(&rangeStarts{v.Ranges, abbreviateStarts(v.Ranges, previous)})
		v.index.inherited.Store(nil)
	}
}

// FindRange is State.FindRange, and faster when it is called often.
func (v *View) FindRange(route []byte) *Range {
	built := v.index.built.Load()
	if built == nil {
		v.countUnindexedSearch()
		return v.State.FindRange(route)
	}
	starts, target := built.starts, keys.Abbreviate(route, 0)
	low, high := 1, len(starts)
	for low < high {
		middle := (low + high) / 2
		isBelow, isKnown := target.IsBelow(&starts[middle])
		if isBelow || !isKnown && bytes.Compare(route, built.ranges[middle].Start) < 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return built.ranges[low-1]
}
