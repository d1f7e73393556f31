package partition

import (
	"bytes"
	"fmt"

	"spate/internal/hlc"
	"spate/internal/keys"
)

// Partition holds the versions of one route range in every index.
type Partition struct {
	store *Store
	// active receives new versions and lies above the layers of every segment. It is nil while empty.
	active         *memtable
	expectedCounts memtableCounts
	view           *View
	emptyRanges    emptyRanges
}

func (s *Store) newPartition(segments []segment, oldestSnapshot hlc.Timestamp) *Partition {
	return &Partition{store: s, view: newView(segments, oldestSnapshot)}
}

// Span returns the routes of p.
func (p *Partition) Span() keys.Span { return p.view.getSpan() }

// ClipSpan returns the keys of span, which lies within one index, that belong to p.
func (p *Partition) ClipSpan(span keys.Span) keys.Span {
	return p.store.workspace.clipSpan(span, p.Span())
}

// OldestSnapshot returns the lowest snapshot that p can serve.
func (p *Partition) OldestSnapshot() hlc.Timestamp { return p.view.oldestSnapshot }

// MemoryBytes estimates the memory of the unflushed versions. It is 0 only if there are none.
func (p *Partition) MemoryBytes() int64 { return p.view.memoryBytes + p.getActiveBytes() }

// SizeBytes estimates the data within the bounds of p, flushed or not.
func (p *Partition) SizeBytes() int64 { return p.view.sizeBytes + p.getActiveBytes() }

func (p *Partition) getActiveBytes() int64 {
	if p.active == nil {
		return 0
	}
	return p.active.bytes
}

// GetView returns the state of p without the versions since the last Freeze.
func (p *Partition) GetView() *View { return p.view }

// GetDescriptor returns the flushed state of p. The caller must not modify it.
func (p *Partition) GetDescriptor() *Descriptor { return p.view.getDescriptor() }

// Apply adds a version of key, whose route must lie within p. It may retain key and version.Value.
// The versions of a key must be applied in commit order, except that deltas may pass each other.
func (p *Partition) Apply(key []byte, version Version) {
	if p.active == nil {
		p.active = newMemtable(p.expectedCounts)
	}
	p.active.apply(key, &version)
	p.store.Counters.AppliedBytes.Add(int64(len(key) + len(version.Value)))
	p.emptyRanges.removeKey(key)
}

// Freeze returns everything applied so far as a View, which stays readable through p.
func (p *Partition) Freeze() *View {
	memory := p.active
	if memory == nil {
		p.expectedCounts = memtableCounts{}
		return p.view
	}
	p.active, p.expectedCounts = nil, memory.getCounts()
	// Every segment gets the layer, even without rows in it, so that segments which a compaction
	// makes equal stay equal and can be joined.
	p.view = p.view.pushLayer(func(routes keys.Span) (layer, bool) {
		top := newMemoryLayer(memory)
		if len(p.view.segments) > 1 {
			top.bytes = scaleBytes(memory.bytes, int64(memory.countRows(routes)), int64(len(memory.rows)))
		}
		return top, true
	})
	return p.view
}

// Split divides p at routes, which must ascend strictly within it. The children share its
// memtables and files. p must not be used afterwards.
func (p *Partition) Split(routes [][]byte) []*Partition {
	view := p.Freeze()
	children := make([]*Partition, 0, len(routes)+1)
	var pending []segment
	for _, whole := range view.segments {
		for _, piece := range p.store.cutSegment(whole, routes) {
			if len(pending) > 0 && len(children) < len(routes) && bytes.Equal(piece.routes.Start, routes[len(children)]) {
				children, pending = append(children, p.store.newPartition(pending, view.oldestSnapshot)), nil
			}
			piece.removeTables(func(reference *FileReference) bool { return !reference.mayOverlap(piece.routes) })
			pending = append(pending, piece)
		}
	}
	if len(children) != len(routes) {
		panic(fmt.Sprintf("partition: split routes %x do not ascend strictly within %x", routes, view.getSpan()))
	}
	return append(children, p.store.newPartition(pending, view.oldestSnapshot))
}

// Merge joins partitions of one Store whose spans touch, in ascending order. Each part keeps its
// own files until a compaction unites them. The inputs must not be used afterwards.
func Merge(adjacent []*Partition) *Partition {
	var segments []segment
	var oldestSnapshot hlc.Timestamp
	for index, p := range adjacent {
		if index > 0 && !bytes.Equal(adjacent[index-1].Span().End, p.Span().Start) {
			panic(fmt.Sprintf("partition: merged spans %x and %x do not touch", adjacent[index-1].Span(), p.Span()))
		}
		view := p.Freeze()
		segments, oldestSnapshot = append(segments, view.segments...), max(oldestSnapshot, view.oldestSnapshot)
	}
	return adjacent[0].store.newPartition(segments, oldestSnapshot)
}
