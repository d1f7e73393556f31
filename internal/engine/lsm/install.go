package lsm

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// Rewrite is the uploaded result of a flush or compaction.
type Rewrite struct {
	// Descriptors describes each view of a flush completely. It is nil for a compaction.
	Descriptors []*Descriptor

	store *Store
	files []FileID
	// replacements ascend. Their routes are disjoint or equal.
	replacements []*replacement
	// flushed holds the result for each view of a flush, which saves Install from computing it again.
	flushed map[*View]*View
}

// replacement says that within the routes of segment, its consecutive layers equal output.
type replacement struct {
	segment
	// sources is what the job reads: layers, or only some tables of its single run. keptBefore and keptAfter are the others.
	sources               []layer
	keptBefore, keptAfter []*FileReference
	// older holds the layers below.
	older []layer
	// output has no tables if nothing remains.
	output         layer
	oldestSnapshot hlc.Timestamp
	writtenBytes   int64
	isInstalled    atomic.Bool
}

// Install replaces the layers that rewrite has rewritten wherever p still has them all. It is valid
// for any partition of the Store, whatever has happened since Freeze or PlanCompaction, but not
// after Finish.
func (p *Partition) Install(rewrite *Rewrite) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	view := p.GetView()
	if flushed := rewrite.flushed[view]; flushed != nil {
		p.setView(flushed)
	} else if rewrite.flushed == nil || view.memoryBytes > 0 {
		p.setView(p.store.applyReplacements(view, rewrite.replacements))
	}
}

// Finish lets the upload watermark pass the files of r, and frees the cache of the tables that it
// has replaced. Call it after Install, or when r is abandoned.
func (r *Rewrite) Finish() {
	r.store.finishFiles(r.files)
	for _, change := range r.replacements {
		if !change.isInstalled.Swap(false) {
			continue
		}
		for _, l := range change.sources {
			for index := range l.tables {
				r.store.evictTable(l.tables[index].tail, change.routes)
			}
		}
	}
}

// evictTable removes the table with tail from the cache unless it has keys outside routes, which others may still read.
func (s *Store) evictTable(tail blockAddress, routes keys.Span) {
	found := s.cache.find(tail, nil)
	if found == nil || !found.tail.isWithin(routes) {
		return
	}
	for blockIndex := range found.tail.unpackedBlocks {
		s.cache.remove(found.tail.unpackedBlocks[blockIndex].Load())
	}
	for extent := range slices.Chunk(slices.Concat(found.tail.pageExtents, found.tail.filterExtents), extentBytes) {
		s.cache.remove(s.cache.find(decodeExtent(tail.file, extent), nil))
	}
	s.cache.remove(found)
}

// applyReplacements returns view itself if no replacement applies.
func (s *Store) applyReplacements(view *View, replacements []*replacement) *View {
	span := view.getSpan()
	first := sort.Search(len(replacements), func(index int) bool {
		return bytes.Compare(replacements[index].routes.End, span.Start) > 0
	})
	var segments []segment // a copy of view.segments from the first change onward
	current, oldestSnapshot := view.segments, view.oldestSnapshot
	for _, change := range replacements[first:] {
		if bytes.Compare(change.routes.Start, span.End) >= 0 {
			break
		}
		index := sort.Search(len(current), func(index int) bool {
			return bytes.Compare(current[index].routes.End, change.routes.Start) > 0
		})
		for ; index < len(current) && current[index].routes.Overlaps(change.routes); index++ {
			depth := change.findInputs(current[index].layers)
			if depth < 0 {
				continue
			}
			if segments == nil {
				segments = slices.Clone(current)
			}
			parts := s.replaceLayers(segments[index], change, depth)
			segments = slices.Replace(segments, index, index+1, parts...)
			current, index = segments, index+len(parts)-1
			oldestSnapshot = max(oldestSnapshot, change.oldestSnapshot)
			change.isInstalled.Store(true)
		}
	}
	if segments == nil {
		return view
	}
	return newView(segments, oldestSnapshot)
}

// findInputs returns the depth at which layers has the inputs of r, or -1.
func (r *replacement) findInputs(layers []layer) int {
	for depth := len(layers) - len(r.layers); depth >= 0; depth-- {
		if slices.EqualFunc(layers[depth:depth+len(r.layers)], r.layers, isSameLayer) {
			return depth
		}
	}
	return -1
}

// replaceLayers applies change to whole, which it divides if change covers only a part of it.
func (s *Store) replaceLayers(whole segment, change *replacement, depth int) []segment {
	parts := s.cutSegment(whole, [][]byte{change.routes.Start, change.routes.End})
	for index := range parts {
		part := &parts[index]
		if !part.routes.Overlaps(change.routes) {
			continue
		}
		var output []layer
		end := depth + len(change.layers)
		if len(change.output.tables) > 0 {
			output = []layer{change.output}
			output[0].bytes = min(change.output.bytes, scaleBytes(change.output.bytes, sumBytes(part.layers[depth:end]), sumBytes(change.layers)))
		}
		part.layers = slices.Concat(part.layers[:depth], output, part.layers[end:])
	}
	return parts
}
