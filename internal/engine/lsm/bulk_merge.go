package lsm

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// maxUnmergedDepth is the number of tables that may contain one key without a rewrite. Nearly sorted input stays within it.
const maxUnmergedDepth = 2

// MergeBulks returns one Bulk with the effect of inputs, of which a later one overrides an earlier one. It rewrites only the indexes
// whose tables overlap, and refers to the files of inputs for the others, and for blobs.
func (s *Store) MergeBulks(ctx context.Context, inputs []*Bulk) (*Bulk, error) {
	tables := map[keys.IndexID][]*FileReference{}
	for _, input := range inputs {
		for _, reference := range input.Files {
			index := keys.GetIndex(reference.FirstKey)
			tables[index] = append(tables[index], reference)
		}
	}
	r := rewriter{writer: s.newBulkWriter(ctx, 0)}
	r.merger.workspace = &workspace{}
	r.merger.read = &Read{cache: s.cache, isBackground: true, pins: map[blockAddress]*pin{}}
	var kept []*FileReference
	for _, index := range slices.Sorted(maps.Keys(tables)) {
		if measureOverlapDepth(tables[index]) <= maxUnmergedDepth {
			kept = append(kept, tables[index]...)
		} else if err := r.mergeBulkTables(index, tables[index]); err != nil {
			return nil, r.finish(err)
		}
	}
	merged, err := r.finishBulk(nil)
	if err == nil {
		merged.Files = append(merged.Files, kept...)
	}
	return merged, err
}

// ReplaceInputs makes b, the result of MergeBulks, own the files of inputs that it refers to, and finishes the others.
func (b *Bulk) ReplaceInputs(inputs []*Bulk) {
	isReferenced := map[FileID]bool{}
	for _, file := range (&Descriptor{Files: b.Files}).ListFiles() {
		isReferenced[file] = true
	}
	for _, input := range inputs {
		for _, file := range input.files {
			if isReferenced[file] {
				b.files = append(b.files, file)
			} else {
				b.store.finishFiles([]FileID{file})
			}
		}
	}
}

// measureOverlapDepth returns the highest number of tables whose bounds contain one key.
func measureOverlapDepth(tables []*FileReference) (depth int) {
	var open []*FileReference
	for _, next := range slices.SortedFunc(slices.Values(tables), func(a, b *FileReference) int { return bytes.Compare(a.FirstKey, b.FirstKey) }) {
		open = slices.DeleteFunc(open, func(earlier *FileReference) bool { return bytes.Compare(earlier.LastKey, next.FirstKey) < 0 })
		open = append(open, next)
		depth = max(depth, len(open))
	}
	return depth
}

// mergeBulkTables writes the last version of each key of tables, with the columns that any of its versions changes.
func (r *rewriter) mergeBulkTables(index keys.IndexID, tables []*FileReference) error {
	const timestamp hlc.Timestamp = 1 // above the horizon, so that collectVersions returns every version
	source := r.store.newBulkPartition()
	source.Ingest(tables, timestamp, timestamp)
	m := &r.merger
	m.span = getKeySpan(index, keys.AllRoutes())
	m.closeCursors()
	runs := source.GetView().segments[0].layers
	m.addLayers(runs)
	r.selectRelocatedFiles(runs, func(FileID) bool { return false })
	r.runBytes = sumBytes(runs)
	r.expectedBytes += r.runBytes
	combine := func([]byte) ([]byte, hlc.Timestamp) {
		newest := r.versions[0]
		for _, older := range r.versions[1:] {
			newest.Columns |= older.Columns
		}
		return r.encodeBulkRecord(&newest), 0
	}
	err := r.mergeKeys(combine, func(entry mergedEntry) error { return r.addEntry(entry.key, entry.records, 0, false) })
	for _, reference := range tables {
		r.store.evictTable(reference.getTailAddress(), keys.AllRoutes())
	}
	return err
}
