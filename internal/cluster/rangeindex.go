package cluster

import (
	"bytes"
	"sync/atomic"

	"spate/internal/kv/keys"
)

// An index is built after one search per rangesPerSearch ranges, which have then cost about as much as building it.
const rangesPerSearch = 16

// rangeIndex holds the abbreviated start of each range of a view. A search without it takes two cache misses per step.
type rangeIndex struct {
	starts      atomic.Pointer[[]keys.Abbreviation]
	searchCount atomic.Int64
}

// FindRange is State.FindRange, and faster when it is called often.
func (v *View) FindRange(route []byte) *Range {
	built := v.index.starts.Load()
	if built == nil {
		if v.index.searchCount.Add(1) == int64(1+len(v.Ranges)/rangesPerSearch) {
			starts := make([]keys.Abbreviation, len(v.Ranges))
			for index, r := range v.Ranges {
				starts[index] = keys.Abbreviate(r.Start, 0)
			}
			v.index.starts.Store(&starts)
		}
		return v.State.FindRange(route)
	}
	starts, target := *built, keys.Abbreviate(route, 0)
	low, high := 1, len(starts)
	for low < high {
		middle := (low + high) / 2
		isBelow, isKnown := target.IsBelow(&starts[middle])
		if isBelow || !isKnown && bytes.Compare(route, v.Ranges[middle].Start) < 0 {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return v.Ranges[low-1]
}
