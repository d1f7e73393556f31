package lsm

import (
	"cmp"
	"fmt"
	"slices"

	"spate/internal/kv/keys"
)

// ListFiles returns the distinct files that d refers to, ascending: those of its tables and those of their blobs.
func (d *Descriptor) ListFiles() []FileID {
	files := make([]FileID, 0, len(d.GetFiles()))
	for _, reference := range d.GetFiles() {
		files = append(files, FileID{reference.Node, reference.Sequence})
		for extent := range reference.listBlobExtents() {
			files = append(files, extent.file)
		}
	}
	slices.SortFunc(files, func(a, b FileID) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), cmp.Compare(a.Sequence, b.Sequence))
	})
	return slices.Compact(files)
}

// AddMinFileSizes raises the entry in sizes of each file that d refers to, to a size that the file must have.
func (d *Descriptor) AddMinFileSizes(sizes map[FileID]int64) {
	for _, reference := range d.GetFiles() {
		file := FileID{reference.Node, reference.Sequence}
		sizes[file] = max(sizes[file], int64(reference.TailOffset)+int64(reference.TailLength))
		for extent := range reference.listBlobExtents() {
			sizes[extent.file] = max(sizes[extent.file], extent.fileBytes)
		}
	}
}

// ClipForLoading returns the part of d within routes, with only the tables that may overlap it, or nil if there is none. The result
// lacks the order of layers, so it is valid only for Prefetch, Preload and ListHotBlocks.
func (d *Descriptor) ClipForLoading(routes keys.Span) *Descriptor {
	common := routes.Intersect(keys.Span{Start: d.Start, End: d.End})
	files := slices.DeleteFunc(slices.Clone(d.Files), func(reference *FileReference) bool { return !reference.mayOverlap(common) })
	if common.IsEmpty() || len(files) == 0 {
		return nil
	}
	return &Descriptor{Start: common.Start, End: common.End, Files: files}
}

func (r *FileReference) getTailAddress() blockAddress {
	return blockAddress{FileID{r.Node, r.Sequence}, r.TailOffset, r.TailLength}
}

func (r *FileReference) getStoredBytes() int64 { return int64(cmp.Or(r.StoredBytes, r.TableBytes)) }

// getDataBytes returns the size of the table and its blobs before compression.
func (r *FileReference) getDataBytes() int64 { return int64(r.TableBytes) + int64(r.BlobBytes) }

// getDescriptor describes the runs of v and omits its memtables.
func (v *View) getDescriptor() *Descriptor {
	if cached := v.descriptor.Load(); cached != nil {
		return cached
	}
	span := v.getSpan()
	descriptor := &Descriptor{Start: span.Start, End: span.End, OldestSnapshot: v.oldestSnapshot}
	for index, current := range v.segments {
		if index > 0 {
			boundary := &SegmentBoundary{Route: current.routes.Start, FileIndex: uint32(len(descriptor.Files))}
			descriptor.Boundaries = append(descriptor.Boundaries, boundary)
		}
		for _, l := range current.layers {
			descriptor.Files = l.appendReferences(descriptor.Files)
		}
	}
	v.descriptor.Store(descriptor)
	return descriptor
}

func (l *layer) appendReferences(references []*FileReference) []*FileReference {
	excludedBytes := uint64(max(l.getWholeBytes()-l.bytes, 0))
	for index := range l.tables {
		reference := l.tables[index].reference
		if index == 0 && reference.ExcludedBytes != excludedBytes {
			reference = reference.CloneVT()
			reference.ExcludedBytes = excludedBytes
		}
		references = append(references, reference)
	}
	return references
}

// splitRuns groups references into runs.
func splitRuns(references []*FileReference) [][]*FileReference {
	var runs [][]*FileReference
	for len(references) > 0 {
		count := 1
		for count < len(references) && len(references[count].LowerKey) > 0 {
			count++
		}
		runs, references = append(runs, references[:count]), references[count:]
	}
	return runs
}

func (d *Descriptor) decodeSegments() ([]segment, error) {
	start, firstFile, files := d.GetStart(), 0, d.GetFiles()
	last := &SegmentBoundary{Route: d.GetEnd(), FileIndex: uint32(len(files))}
	var segments []segment
	for _, boundary := range append(slices.Clip(d.GetBoundaries()), last) {
		next, endFile := segment{routes: keys.Span{Start: start, End: boundary.Route}}, int(boundary.FileIndex)
		if next.routes.IsEmpty() || endFile < firstFile || endFile > len(files) {
			return nil, fmt.Errorf("%w: descriptor has a segment with routes [%x, %x) and files [%d, %d) of %d",
				ErrCorrupt, start, boundary.Route, firstFile, endFile, len(files))
		}
		for _, references := range splitRuns(files[firstFile:endFile]) {
			next.layers = append(next.layers, newRun(references))
		}
		segments, start, firstFile = append(segments, next), boundary.Route, endFile
	}
	return segments, nil
}
