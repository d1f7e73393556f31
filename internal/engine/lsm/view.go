package lsm

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// View is an immutable state of a partition.
type View struct {
	// segments are adjacent, ascending and never empty. Neighbours differ in their layers.
	segments       []segment
	oldestSnapshot hlc.Timestamp
	memoryBytes    int64
	sizeBytes      int64
	descriptor     atomic.Pointer[Descriptor]
	// needsNoMerge is set once PlanCompaction has found no runs to merge at any horizon.
	needsNoMerge atomic.Bool
}

// segment is a route range with one stack of layers, newest first. A layer may hold keys outside
// the range; they belong to other segments or are obsolete, and are never read through this one.
type segment struct {
	routes keys.Span
	layers []layer
}

// layer is a frozen memtable, or a run: tables with disjoint, ascending key ranges.
type layer struct {
	memory       *memtable
	tables       []table
	newestCommit hlc.Timestamp
	// maxEntryBytes is the highest FileReference.MaxEntryBytes.
	maxEntryBytes int64
	// bytes estimates the part within the segment, and blobFraction the fraction of that in blobs.
	bytes        int64
	blobFraction float64
}

// table is a handle on one table of a sorted file.
type table struct {
	cachedPointer atomic.Pointer[block] // to the cached tail
	tail          blockAddress
	reference     *FileReference
	// missCount counts the pages that reads have missed.
	missCount atomic.Uint32
	// These save most reads of reference and its keys, which are rarely in the processor's cache.
	hasKeyBounds                bool
	lowerKey, firstKey, lastKey keys.Abbreviation
}

func getKeySpan(index keys.IndexID, routes keys.Span) keys.Span {
	return keys.Span{Start: keys.Join(index, routes.Start), End: keys.Join(index, routes.End)}
}

func newMemoryLayer(memory *memtable) layer {
	return layer{memory: memory, newestCommit: memory.newestCommit.Load(), bytes: memory.getMemoryBytes()}
}

func newRun(references []*FileReference) layer {
	run := layer{tables: make([]table, len(references))}
	var blobBytes uint64
	for index, reference := range references {
		t := &run.tables[index]
		t.tail, t.reference, t.lowerKey = reference.getTailAddress(), reference, keys.Abbreviate(reference.LowerKey, 0)
		if len(reference.FirstKey) > 0 {
			t.hasKeyBounds, t.firstKey, t.lastKey = true, keys.Abbreviate(reference.FirstKey, 0), keys.Abbreviate(reference.LastKey, 0)
		}
		run.newestCommit = max(run.newestCommit, reference.NewestCommit)
		run.maxEntryBytes = max(run.maxEntryBytes, int64(reference.MaxEntryBytes))
		blobBytes += reference.BlobBytes
	}
	run.blobFraction = float64(blobBytes) / float64(max(run.getWholeBytes(), 1))
	run.bytes = max(run.getWholeBytes()-int64(references[0].ExcludedBytes), 0)
	return run
}

// getWholeBytes returns the size of l regardless of any bounds.
func (l *layer) getWholeBytes() int64 {
	if l.memory != nil {
		return l.memory.getMemoryBytes()
	}
	var total int64
	for index := range l.tables {
		total += l.tables[index].reference.getDataBytes()
	}
	return total
}

// findTable returns the index of the table whose range contains key.
func (l *layer) findTable(key []byte) int {
	if len(l.tables) == 1 {
		return 0
	}
	target := keys.Abbreviate(key, 0)
	return sort.Search(len(l.tables)-1, func(index int) bool {
		next := &l.tables[index+1]
		isBelow, isKnown := target.IsBelow(&next.lowerKey)
		return isBelow || !isKnown && bytes.Compare(key, next.reference.LowerKey) < 0
	})
}

// isSameLayer reports whether a and b have the same contents, even if they were opened separately.
func isSameLayer(a, b layer) bool {
	if a.memory != b.memory || a.newestCommit != b.newestCommit || len(a.tables) != len(b.tables) {
		return false
	}
	for index := range a.tables {
		if a.tables[index].tail != b.tables[index].tail {
			return false
		}
	}
	return true
}

func sumBytes(layers []layer) int64 {
	var total int64
	for index := range layers {
		total += layers[index].bytes
	}
	return total
}

// newView takes ownership of segments, but not of their layers, and joins equal neighbours.
func newView(segments []segment, oldestSnapshot hlc.Timestamp) *View {
	view := &View{segments: segments[:0], oldestSnapshot: oldestSnapshot}
	for _, next := range segments {
		for _, l := range next.layers {
			view.sizeBytes += l.bytes
			if l.memory != nil {
				view.memoryBytes += max(l.bytes, 1)
			}
		}
		count := len(view.segments)
		if count == 0 || !slices.EqualFunc(view.segments[count-1].layers, next.layers, isSameLayer) {
			view.segments = append(view.segments, next)
			continue
		}
		last := &view.segments[count-1]
		last.routes.End, last.layers = next.routes.End, slices.Clone(last.layers)
		for index := range last.layers {
			last.layers[index].bytes += next.layers[index].bytes
		}
	}
	return view
}

func (v *View) getSpan() keys.Span {
	return keys.Span{Start: v.segments[0].routes.Start, End: v.segments[len(v.segments)-1].routes.End}
}

// findSegment returns the index of the segment that contains route, or else of the nearest.
func findSegment(segments []segment, route []byte) int {
	if len(segments) == 1 {
		return 0
	}
	return sort.Search(len(segments)-1, func(index int) bool { return bytes.Compare(segments[index].routes.End, route) > 0 })
}

// pushLayer returns v with the result of getLayer as the newest layer of each segment.
func (v *View) pushLayer(getLayer func(routes keys.Span) layer) *View {
	segments := slices.Clone(v.segments)
	for index := range segments {
		segments[index].layers = slices.Concat([]layer{getLayer(segments[index].routes)}, segments[index].layers)
	}
	return newView(segments, v.oldestSnapshot)
}

// cutSegment divides whole at the ascending routes that lie strictly within it.
func (s *Store) cutSegment(whole segment, routes [][]byte) []segment {
	var subranges []segment
	start := whole.routes.Start
	for _, route := range routes {
		if bytes.Compare(route, start) > 0 && bytes.Compare(route, whole.routes.End) < 0 {
			subranges, start = append(subranges, segment{routes: keys.Span{Start: start, End: route}}), route
		}
	}
	if len(subranges) == 0 {
		return []segment{whole}
	}
	subranges = append(subranges, segment{routes: keys.Span{Start: start, End: whole.routes.End}})
	for _, l := range whole.layers {
		for index, share := range s.divideBytes(&l, subranges) {
			part := l
			part.bytes = share
			subranges[index].layers = append(subranges[index].layers, part)
		}
	}
	return subranges
}
