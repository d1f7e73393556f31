package tree

import (
	"slices"

	"spate/internal/base/collect"
)

// SlotSet is an immutable ascending list of slots.
type SlotSet []int

func NewSlotRange(first, count int) SlotSet {
	set := make(SlotSet, count)
	for index := range set {
		set[index] = first + index
	}
	return set
}

func (s SlotSet) Union(others ...SlotSet) SlotSet {
	merged := slices.Clip(s)
	for _, other := range others {
		merged = append(merged, other...)
	}
	if len(merged) == len(s) {
		return s
	}
	slices.Sort(merged)
	return slices.Compact(merged)
}

func (s SlotSet) Contains(slot int) bool {
	_, found := slices.BinarySearch(s, slot)
	return found
}

func (s SlotSet) Overlaps(other SlotSet) bool { return slices.ContainsFunc(s, other.Contains) }

func (s SlotSet) Intersect(other SlotSet) SlotSet {
	return collect.Filter(s, other.Contains)
}

func (s SlotSet) Subtract(other SlotSet) SlotSet {
	return collect.Filter(s, func(slot int) bool { return !other.Contains(slot) })
}

// GetInputs returns the slots that expressions read. It ignores nil entries.
func GetInputs(expressions ...*Expression) SlotSet {
	sets := make([]SlotSet, 0, len(expressions))
	for _, e := range expressions {
		if e != nil {
			sets = append(sets, e.Inputs)
		}
	}
	return SlotSet(nil).Union(sets...)
}
