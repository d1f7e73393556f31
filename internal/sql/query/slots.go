package query

import "slices"

// slotSet is an immutable ascending list of indexes into frame.slots.
type slotSet []int

func newSlotRange(first, count int) slotSet {
	set := make(slotSet, count)
	for index := range set {
		set[index] = first + index
	}
	return set
}

func (s slotSet) union(others ...slotSet) slotSet {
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

func (s slotSet) contains(slot int) bool {
	_, found := slices.BinarySearch(s, slot)
	return found
}

func (s slotSet) overlaps(other slotSet) bool { return slices.ContainsFunc(s, other.contains) }

func (s slotSet) intersect(other slotSet) slotSet {
	return filterItems(s, other.contains)
}

func (s slotSet) subtract(other slotSet) slotSet {
	return filterItems(s, func(slot int) bool { return !other.contains(slot) })
}

// getInputs returns the slots that expressions read. It ignores nil entries.
func getInputs(expressions ...*expression) slotSet {
	sets := make([]slotSet, 0, len(expressions))
	for _, e := range expressions {
		if e != nil {
			sets = append(sets, e.inputs)
		}
	}
	return slotSet(nil).union(sets...)
}

func mapItems[T, U any](items []T, convert func(T) U) []U {
	converted := make([]U, len(items))
	for index, item := range items {
		converted[index] = convert(item)
	}
	return converted
}

func filterItems[S ~[]T, T any](items S, isKept func(T) bool) S {
	kept, _ := partitionItems(items, isKept)
	return kept
}

func partitionItems[S ~[]T, T any](items S, matches func(T) bool) (matching, others S) {
	for _, item := range items {
		if matches(item) {
			matching = append(matching, item)
		} else {
			others = append(others, item)
		}
	}
	return matching, others
}

func allItems[T any](items []T, matches func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !matches(item) })
}
