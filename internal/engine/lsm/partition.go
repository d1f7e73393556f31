package lsm

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"

	"spate/internal/base/cpu"
	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// Partition holds the versions of one route range in every index. Its methods may run concurrently. A read takes no lock, and
// sees every version whose Apply or Ingest returned before the read started.
type Partition struct {
	store *Store
	state atomic.Pointer[partitionState]

	// mutex serializes the replacements of state and the writes to its active memtable, and guards the fields below.
	mutex        sync.Mutex
	expectedSize memtableSize
	// isReplaced is set by Split and Merge.
	isReplaced bool
}

// partitionState is what one read uses. Only the contents of active change.
type partitionState struct {
	// active receives new versions and lies above the layers of every segment. It is nil while empty.
	active      *memtable
	view        *View
	emptyRanges emptyRanges
	// segments is view.segments. It usually points to onlySegment, which saves a read two misses of the processor's cache.
	segments    []segment
	onlySegment [1]segment
}

// prefetchLayers overlaps the first misses of the processor's cache in layers with those in the active memtable.
func (s *partitionState) prefetchLayers(layers []layer) {
	if s.active != nil {
		cpu.Prefetch(&s.active.memtableHeader)
	}
	for index := range layers {
		if tables := layers[index].tables; len(tables) == 1 {
			cpu.Prefetch(&tables[0].cachedPointer)
		}
	}
}

// setState requires p.mutex.
func (p *Partition) setState(active *memtable, view *View, ranges emptyRanges) {
	state := &partitionState{active: active, view: view, emptyRanges: ranges, segments: view.segments}
	if len(view.segments) == 1 {
		state.segments = append(state.onlySegment[:0], view.segments...)
	}
	p.state.Store(state)
}

func (s *Store) newPartition(segments []segment, oldestSnapshot hlc.Timestamp) *Partition {
	p := &Partition{store: s}
	p.setState(nil, newView(segments, oldestSnapshot), nil)
	return p
}

// setView requires p.mutex.
func (p *Partition) setView(view *View) {
	if state := p.state.Load(); state.view != view {
		p.setState(state.active, view, state.emptyRanges)
	}
}

// Span returns the routes of p.
func (p *Partition) Span() keys.Span { return p.GetView().getSpan() }

// ClipSpan returns the keys of span, which lies within one index, that belong to p.
func (p *Partition) ClipSpan(span keys.Span) keys.Span {
	w := acquireWorkspace()
	defer w.release()
	return w.clipSpan(span, p.Span())
}

// OldestSnapshot returns the lowest snapshot that p can serve. It never falls, so a call after a read covers that read.
func (p *Partition) OldestSnapshot() hlc.Timestamp { return p.GetView().oldestSnapshot }

// MemoryBytes estimates the memory of the unflushed versions. It is 0 only if there are none.
func (p *Partition) MemoryBytes() int64 {
	view, activeBytes := p.getViewAndActiveBytes()
	return view.memoryBytes + activeBytes
}

// SizeBytes estimates the data within the bounds of p, flushed or not.
func (p *Partition) SizeBytes() int64 {
	view, activeBytes := p.getViewAndActiveBytes()
	return view.sizeBytes + activeBytes
}

func (p *Partition) getViewAndActiveBytes() (*View, int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.state.Load()
	if state.active == nil {
		return state.view, 0
	}
	return state.view, state.active.getMemoryBytes()
}

// GetView returns the state of p without the versions since the last Freeze.
func (p *Partition) GetView() *View { return p.state.Load().view }

// GetDescriptor returns the flushed state of p. The caller must not modify it.
func (p *Partition) GetDescriptor() *Descriptor { return p.GetView().getDescriptor() }

// Apply adds a version of key, whose route must lie within p. It may retain version.Value.
// The versions of a key must be applied in commit order, except that deltas may pass each other.
func (p *Partition) Apply(key []byte, version Version) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkWritable()
	state := p.state.Load()
	active := state.active
	if active == nil {
		active = newMemtable(p.expectedSize)
	}
	if active != state.active || state.emptyRanges.find(key) != nil {
		p.setState(active, state.view, state.emptyRanges.removeKey(key))
	}
	active.apply(key, &version)
	active.appliedBytes += int64(len(key) + len(version.Value))
	if active.getMemoryBytes() >= p.store.limits.flushRunBytes {
		p.freezeLocked()
	}
}

// checkWritable requires p.mutex.
func (p *Partition) checkWritable() {
	if p.isReplaced {
		panic(fmt.Sprintf("partition: write to routes %x after a split or merge", p.Span()))
	}
}

// Freeze returns everything applied so far as a View, which stays readable through p.
func (p *Partition) Freeze() *View {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.freezeLocked()
}

// freezeForReplacement is Freeze that forbids further writes.
func (p *Partition) freezeForReplacement() *View {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isReplaced = true
	return p.freezeLocked()
}

func (p *Partition) freezeLocked() *View {
	state := p.state.Load()
	memory := state.active
	if memory == nil {
		p.expectedSize = memtableSize{}
		return state.view
	}
	p.expectedSize = memory.getSize()
	p.store.Counters.AppliedBytes.Add(memory.appliedBytes)
	// Every segment gets the layer, even without rows in it, so that segments which a compaction
	// makes equal stay equal and can be joined.
	var totalWeight int64
	if len(state.view.segments) > 1 {
		totalWeight = memory.weighRows(state.view.getSpan())
	}
	view := state.view.pushLayer(func(routes keys.Span) layer {
		top := newMemoryLayer(memory)
		if totalWeight > 0 {
			top.bytes = scaleBytes(top.bytes, memory.weighRows(routes), totalWeight)
		}
		return top
	})
	p.setState(nil, view, state.emptyRanges)
	return view
}

// Split divides p at routes, which must ascend strictly within it. The children share its
// memtables and files. p must not be written afterwards.
func (p *Partition) Split(routes [][]byte) []*Partition {
	view := p.freezeForReplacement()
	children := make([]*Partition, 0, len(routes)+1)
	var pending []segment
	for _, whole := range view.segments {
		for _, subrange := range p.store.cutSegment(whole, routes) {
			if len(pending) > 0 && len(children) < len(routes) && bytes.Equal(subrange.routes.Start, routes[len(children)]) {
				children, pending = append(children, p.store.newPartition(pending, view.oldestSnapshot)), nil
			}
			subrange.removeTables(func(reference *FileReference) bool { return !reference.mayOverlap(subrange.routes) })
			pending = append(pending, subrange)
		}
	}
	if len(children) != len(routes) {
		panic(fmt.Sprintf("partition: split routes %x do not ascend strictly within %x", routes, view.getSpan()))
	}
	return append(children, p.store.newPartition(pending, view.oldestSnapshot))
}

// Merge joins partitions of one Store whose spans touch, in ascending order. Each part keeps its
// own files until a compaction unites them. The inputs must not be written afterwards.
func Merge(adjacent []*Partition) *Partition {
	var segments []segment
	var oldestSnapshot hlc.Timestamp
	for index, p := range adjacent {
		if index > 0 && !bytes.Equal(adjacent[index-1].Span().End, p.Span().Start) {
			panic(fmt.Sprintf("partition: merged spans %x and %x do not touch", adjacent[index-1].Span(), p.Span()))
		}
		view := p.freezeForReplacement()
		segments, oldestSnapshot = append(segments, view.segments...), max(oldestSnapshot, view.oldestSnapshot)
	}
	return adjacent[0].store.newPartition(segments, oldestSnapshot)
}
