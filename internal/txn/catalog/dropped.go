package catalog

import (
	"cmp"
	"slices"
	"sort"

	"spate/internal/base/hlc"
	"spate/internal/kv"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// A dropped index is remembered forever, because any file may still hold its keys. IDs are consecutive, so adjacent ones share an
// entry, in storage and in memory, and the entries number about as many as the live indexes.

// endColumn of a stored entry holds the entry ID after its last one. An empty row stands for one index.
const endColumn row.ColumnID = 1

// DecodeDroppedRange returns the entry IDs that a stored entry covers. ok is false unless those are dropped indexes.
func DecodeDroppedRange(entry kv.Entry) (start, end uint64, ok bool) {
	element, _, ok := keys.DecodeElement(entry.Key[keys.PrefixLength:])
	if start = uint64(element.Integer); !ok || start < DroppedIndexBase {
		return 0, 0, false
	} else if len(entry.Value) == 0 {
		return start, start + 1, true
	}
	return start, uint64(row.FindField(entry.Value, endColumn).Integer), true
}

// MergeDroppedEntries replaces each run of adjacent dropped indexes in the ascending entries with one entry. It overwrites entries,
// and returns the writes that do the same in storage.
func MergeDroppedEntries(entries []kv.Entry) (merged []kv.Entry, writes []kv.Mutation) {
	merged = entries[:0]
	for len(entries) > 0 {
		first, count := entries[0], 1
		_, end, isDropped := DecodeDroppedRange(first)
		for ; isDropped && count < len(entries); count++ {
			nextStart, nextEnd, _ := DecodeDroppedRange(entries[count])
			if nextStart != end {
				break
			}
			end, writes = nextEnd, append(writes, kv.Mutation{Key: entries[count].Key})
		}
		if count > 1 {
			first.Value = row.AppendInteger(nil, endColumn, int64(end))
			writes = append(writes, kv.Mutation{Key: first.Key, Value: first.Value})
		}
		merged, entries = append(merged, first), entries[count:]
	}
	return merged, writes
}

// droppedRange holds the entry IDs from start to before end, which were all dropped at or before droppedAt.
type droppedRange struct {
	start, end uint64
	droppedAt  hlc.Timestamp
}

// DroppedIndexes holds disjoint, ascending ranges. It is immutable.
type DroppedIndexes []droppedRange

// mergeRanges returns the union of d and added. It joins adjacent ranges whose timestamps are equal or at most horizon.
func (d DroppedIndexes) mergeRanges(added []droppedRange, horizon hlc.Timestamp) DroppedIndexes {
	ranges := slices.Concat(d, added)
	slices.SortFunc(ranges, func(a, b droppedRange) int { return cmp.Compare(a.start, b.start) })
	merged := ranges[:0]
	for _, next := range ranges {
		if count := len(merged); count > 0 && merged[count-1].canAbsorb(next, horizon) {
			last := &merged[count-1]
			last.end, last.droppedAt = max(last.end, next.end), max(last.droppedAt, next.droppedAt)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (r droppedRange) canAbsorb(next droppedRange, horizon hlc.Timestamp) bool {
	return next.start < r.end || next.start == r.end && max(r.droppedAt, horizon) == max(next.droppedAt, horizon)
}

// GetDropTime returns an upper bound of the commit timestamp that dropped index, or hlc.Max if none has.
func (d DroppedIndexes) GetDropTime(index keys.IndexID) hlc.Timestamp {
	entry := DroppedIndexBase + uint64(index)
	if position := sort.Search(len(d), func(position int) bool { return d[position].end > entry }); position < len(d) && d[position].start <= entry {
		return d[position].droppedAt
	}
	return hlc.Max
}

// HasDropTime reports whether matches accepts the result of GetDropTime for a dropped index.
func (d DroppedIndexes) HasDropTime(matches func(hlc.Timestamp) bool) bool {
	return slices.ContainsFunc(d, func(dropped droppedRange) bool { return matches(dropped.droppedAt) })
}

// MergeDrops forgets the differences between the drop times up to horizon.
func (c *State) MergeDrops(horizon hlc.Timestamp) {
	for position := 1; position < len(c.Dropped); position++ {
		if c.Dropped[position-1].canAbsorb(c.Dropped[position], horizon) {
			c.Dropped = c.Dropped.mergeRanges(nil, horizon)
			return
		}
	}
}
