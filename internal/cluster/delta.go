package cluster

import (
	"bytes"
	"fmt"
	"slices"

	"spate/internal/kv/keys"
)

// copyHeader returns s without its nodes, ranges and intents.
func (s *State) copyHeader() *State {
	return &State{
		Version: s.Version, Term: s.Term, ControllerAddress: s.ControllerAddress, NextNodeId: s.NextNodeId,
		NextEpoch: s.NextEpoch, Counters: s.Counters.CloneVT(), PinnedNodeCount: s.PinnedNodeCount, Witnesses: s.Witnesses,
		ControllerId: s.ControllerId, NodeFloors: s.NodeFloors, ScaledNodeCount: s.ScaledNodeCount, NodeStartNanos: s.NodeStartNanos,
	}
}

// Copy returns a state whose fields, counters and slices can be modified without affecting s. It shares
// the nodes, ranges, intents, floors and witnesses, which must be replaced instead of modified.
func (s *State) Copy() *State {
	result := s.copyHeader()
	result.Nodes, result.Ranges, result.Intents = slices.Clone(s.Nodes), slices.Clone(s.Ranges), slices.Clone(s.Intents)
	return result
}

// computeDelta compares elements by pointer, so next must derive from previous through Copy.
func computeDelta(previous, next *State) *Delta {
	delta := &Delta{Changes: next.copyHeader()}
	delta.Changes.Nodes, delta.RemovedNodes = compareByID(previous.Nodes, next.Nodes)
	delta.Changes.Intents, delta.RemovedIntents = compareByID(previous.Intents, next.Intents)
	remaining := previous.Ranges
	for _, current := range next.Ranges {
		for len(remaining) > 0 && remaining[0] != current && bytes.Compare(remaining[0].Start, current.Start) < 0 {
			remaining = remaining[1:]
		}
		if len(remaining) > 0 && remaining[0] == current {
			remaining = remaining[1:]
		} else {
			delta.Changes.Ranges = append(delta.Changes.Ranges, current)
		}
	}
	return delta
}

func compareByID[T Identified](previous, next []T) (changed []T, removed []uint64) {
	for _, item := range next {
		if index, ok := SearchByID(previous, item.GetId()); !ok || previous[index] != item {
			changed = append(changed, item)
		}
	}
	for _, item := range previous {
		if _, ok := SearchByID(next, item.GetId()); !ok {
			removed = append(removed, item.GetId())
		}
	}
	return changed, removed
}

// applyDeltas skips the deltas that v already reflects.
func (v *View) applyDeltas(deltas []*Delta) (*View, error) {
	for _, delta := range deltas {
		version := delta.GetChanges().GetVersion()
		if version <= v.Version {
			continue
		}
		if version != v.Version+1 {
			return nil, fmt.Errorf("cluster state delta %d does not follow version %d", version, v.Version)
		}
		next := delta.Changes.copyHeader()
		next.Nodes = applyByID(v.Nodes, delta.Changes.Nodes, delta.RemovedNodes)
		next.Intents = applyByID(v.Intents, delta.Changes.Intents, delta.RemovedIntents)
		var ok bool
		if next.Ranges, ok = v.replaceRanges(delta.Changes.Ranges); !ok {
			return nil, fmt.Errorf("ranges of cluster state version %d overlap or leave a gap", version)
		}
		v = v.newSuccessor(next)
	}
	return v, nil
}

func applyByID[T Identified](items, changed []T, removed []uint64) []T {
	if len(changed)+len(removed) == 0 {
		return items
	}
	items = slices.Clone(items)
	for _, id := range removed {
		if index, ok := SearchByID(items, id); ok {
			items = slices.Delete(items, index, index+1)
		}
	}
	for _, item := range changed {
		if index, ok := SearchByID(items, item.GetId()); ok {
			items[index] = item
		} else {
			items = slices.Insert(items, index, item)
		}
	}
	return items
}

// replaceRanges reports whether the result covers every route exactly once.
func (v *View) replaceRanges(changed []*Range) (result []*Range, ok bool) {
	if len(changed) == 0 {
		return v.Ranges, true
	}
	result = make([]*Range, 0, len(v.Ranges)+len(changed))
	all := keys.AllRoutes()
	covered := all.Start
	// keepUntil appends the existing ranges between covered and end.
	keepUntil := func(end []byte) bool {
		if bytes.Equal(covered, end) {
			return true
		}
		first, last := v.FindRangeIndex(covered), v.FindRangeIndex(end)
		if bytes.Equal(end, all.End) {
			last++
		}
		if first >= last || !bytes.Equal(v.Ranges[first].Start, covered) || !bytes.Equal(v.Ranges[last-1].End, end) {
			return false
		}
		result = append(result, v.Ranges[first:last]...)
		return true
	}
	for _, current := range changed {
		if current.Span().IsEmpty() || !keepUntil(current.Start) {
			return nil, false
		}
		result, covered = append(result, current), current.End
	}
	ok = keepUntil(all.End)
	return result, ok
}
