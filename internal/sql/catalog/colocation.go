package catalog

import (
	"bytes"

	"spate/internal/kv/keys"
)

// Colocation says which entries of an index are stored in the shard of their row, so that writing them needs no further node.
// A scan of those entries reads every shard. The values are part of the stored format. See journal/decisions/colocated-entries.md.
type Colocation uint8

// Values of Colocation.
const (
	NoEntries Colocation = iota
	AllEntries
	// NullEntries are those whose first element, which ascends, is NULL.
	NullEntries
)

// IndexRange is a range of tuples of one index, in one group.
type IndexRange struct {
	keys.Span
	isColocated bool
}

// IsSharded reports whether r is not empty and its group has shards.
func (r IndexRange) IsSharded() bool {
	return !r.IsEmpty() && keys.GetGroup(keys.GetRoute(r.Start)).IsSharded()
}

// ListSpans returns the spans that hold the tuples of r. If isOrdered, the tuples ascend from span to span; otherwise there
// is one span for each shard.
func (r IndexRange) ListSpans() (spans []keys.Span, isOrdered bool) {
	switch {
	case !r.IsSharded():
		return []keys.Span{r.Span}, true
	case r.isColocated:
		return keys.ListShardSpans(r.Span), false
	}
	return keys.SplitByShard(r.Span)
}

var nullTuple = keys.AppendNull(nil)

// IsColocated reports whether the entry with tuple is stored in the shard of its row.
func (i *Index) IsColocated(tuple []byte) bool {
	return i.Colocation == AllEntries || i.Colocation == NullEntries && bytes.Compare(tuple, nullTuple) >= 0
}

// AppendRanges appends the one or two ascending ranges that hold the tuples of span, whose bounds are in i.Group.
func (i *Index) AppendRanges(ranges []IndexRange, span keys.Span) []IndexRange {
	if i.Colocation != NullEntries || span.IsEmpty() {
		return append(ranges, IndexRange{span, i.Colocation == AllEntries})
	}
	first, last := span.GetTuples()
	if len(last) > 0 && bytes.Compare(last, nullTuple) <= 0 {
		return append(ranges, IndexRange{Span: span})
	}
	if !i.IsColocated(first) {
		ranges = append(ranges, IndexRange{Span: keys.NewTupleSpan(i.ID, i.Group, first, nullTuple)})
		first = nullTuple
	}
	return append(ranges, IndexRange{keys.NewTupleSpan(i.ID, i.RowGroup, first, last), true})
}

// ListGroups returns the ascending groups that hold entries of i.
func (i *Index) ListGroups() []keys.GroupID {
	if i.Colocation == NoEntries || i.RowGroup == i.Group {
		return []keys.GroupID{i.Group}
	}
	return []keys.GroupID{min(i.Group, i.RowGroup), max(i.Group, i.RowGroup)}
}

// ListSpans returns the spans that hold the tuples of span, which is as in AppendRanges.
func (i *Index) ListSpans(span keys.Span) (spans []keys.Span) {
	if span.IsEmpty() {
		return nil
	}
	var buffer [2]IndexRange
	for _, indexRange := range i.AppendRanges(buffer[:0], span) {
		parts, _ := indexRange.ListSpans()
		spans = append(parts, spans...)
	}
	return spans
}

// GetEnclosingSpan returns the smallest span that contains every group of i.
func (i *Index) GetEnclosingSpan() keys.Span {
	groups := i.ListGroups()
	return keys.Span{Start: keys.GetIndexSpan(i.ID, groups[0]).Start, End: keys.GetIndexSpan(i.ID, groups[len(groups)-1]).End}
}
