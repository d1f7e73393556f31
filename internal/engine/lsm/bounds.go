package lsm

import (
	"bytes"
	"slices"

	"spate/internal/kv/keys"
)

// getRouteBounds returns the lowest and the highest route of the table. isKnown is false only for format versions 1 and 2.
func (r *FileReference) getRouteBounds() (lowest, highest []byte, isKnown bool) {
	if len(r.FirstKey) > 0 {
		return keys.GetRoute(r.FirstKey), keys.GetRoute(r.LastKey), true
	}
	return r.LowestRoute, r.HighestRoute, len(r.Indexes) > 0
}

// mayOverlap reports whether the table may have keys within routes.
func (r *FileReference) mayOverlap(routes keys.Span) bool {
	lowest, highest, isKnown := r.getRouteBounds()
	return !isKnown || bytes.Compare(lowest, routes.End) < 0 && bytes.Compare(highest, routes.Start) >= 0
}

// isWithin reports whether the table is known to have no keys outside routes.
func (r *FileReference) isWithin(routes keys.Span) bool {
	lowest, highest, isKnown := r.getRouteBounds()
	return isKnown && routes.Contains(lowest) && routes.Contains(highest)
}

// mayHoldKeys reports whether the bounds of the table, if it has any, overlap span, which lies within one index. If span.End is
// nil, span is the single key span.Start.
func (r *FileReference) mayHoldKeys(span keys.Span) bool {
	lowest, highest, start, end := r.FirstKey, r.LastKey, span.Start, span.End
	switch {
	case len(r.FirstKey) > 0:
	case len(r.Indexes) == 0:
		return true
	case !slices.Contains(r.Indexes, uint32(keys.GetIndex(start))):
		return false
	case end != nil:
		return r.mayOverlap(keys.Span{Start: keys.GetRoute(start), End: keys.GetRoute(end)})
	default:
		lowest, highest, start = r.LowestRoute, r.HighestRoute, keys.GetRoute(start)
	}
	if end == nil {
		return bytes.Compare(lowest, start) <= 0 && bytes.Compare(start, highest) <= 0
	}
	return bytes.Compare(lowest, end) < 0 && bytes.Compare(start, highest) <= 0
}

// mayHoldKeys is FileReference.mayHoldKeys, except that it may also return true for a table whose tail is cached: the reference
// and its keys are rarely in the processor's cache.
func (t *table) mayHoldKeys(span keys.Span) bool {
	if !t.hasKeyBounds {
		return t.cachedPointer.Load() != nil || t.reference.mayHoldKeys(span)
	}
	start := keys.Abbreviate(span.Start, 0)
	isAboveFirst, _ := t.firstKey.IsBelow(&start)
	isBelowLast, _ := start.IsBelow(&t.lastKey)
	return isAboveFirst && isBelowLast || t.reference.mayHoldKeys(span)
}

func (t *tableTail) mayHoldKey(key []byte) bool {
	route := keys.GetRoute(key)
	return t.hasIndex(keys.GetIndex(key)) && bytes.Compare(t.lowestRoute, route) <= 0 && bytes.Compare(route, t.highestRoute) <= 0
}
