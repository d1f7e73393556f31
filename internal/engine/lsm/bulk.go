package lsm

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// Bulk is a set of uploaded files whose versions have no timestamps yet.
type Bulk struct {
	Files []*FileReference
	store *Store
	files []FileID
}

// Finish lets the upload watermark pass the files. Call it once they are ingested or abandoned.
func (b *Bulk) Finish() { b.store.releaseFiles(b.files, true) }

// WriteVersions writes puts and deletes with strictly ascending keys to sorted files, in bounded memory. It ignores their
// timestamps. Keys and values are copied.
func (s *Store) WriteVersions(ctx context.Context, sorted iter.Seq2[[]byte, Version]) (*Bulk, error) {
	return s.writeBulk(ctx, sorted, 0)
}

func (s *Store) writeBulk(ctx context.Context, sorted iter.Seq2[[]byte, Version], expectedBytes int64) (*Bulk, error) {
	w := s.newBulkWriter(ctx, expectedBytes)
	for key, version := range sorted {
		if err := w.addBulkEntry(key, &version); err != nil {
			return w.finishBulk(err)
		}
	}
	return w.finishBulk(nil)
}

// newBulkVersion returns a put, or a delete if value is nil.
func newBulkVersion(value []byte, columns row.Mask) Version {
	if value == nil {
		return Version{Kind: Delete, Columns: columns}
	}
	return Version{Columns: columns, Value: value}
}

// newBulkWriter takes 0 for expectedBytes if the size is unknown.
func (s *Store) newBulkWriter(ctx context.Context, expectedBytes int64) *writer {
	w := s.newWriter(ctx, s.limits.fileBytes, expectedBytes)
	w.isBulk, w.hasKeyBounds = true, true
	return w
}

func (w *writer) addBulkEntry(key []byte, version *Version) error {
	if len(key) < keys.IndexLength || bytes.Compare(key, w.lastKey) <= 0 {
		return fmt.Errorf("bulk key %x has no index ID or is not above its predecessor %x", key, w.lastKey)
	}
	if w.writtenBytes > w.expectedBytes {
		w.expectedBytes = 4 * w.writtenBytes
	}
	w.runBytes = w.expectedBytes
	return w.addEntry(key, w.encodeBulkRecord(version), 0, false)
}

// encodeBulkRecord returns a record that is valid until the next call.
func (w *writer) encodeBulkRecord(version *Version) []byte {
	version.Columns = normalizeColumns(version.Columns)
	w.separateRow(version, false)
	w.bulkRecord = appendRecord(w.bulkRecord[:0], version, flagIngested)
	return w.bulkRecord
}

func (w *writer) finishBulk(err error) (*Bulk, error) {
	references := w.finishRun()
	if err := w.finish(err); err != nil {
		return nil, err
	}
	return &Bulk{Files: references, store: w.store, files: w.files}, nil
}

// newBulkPartition returns an empty partition of all routes, for reading files before their ingest.
func (s *Store) newBulkPartition() *Partition {
	return s.newPartition([]segment{{routes: keys.AllRoutes()}}, 0)
}

// Ingest adds the part of files within p as its newest versions, with the given timestamps. files is the
// Files of one Bulk, or of several in a row, in which case a later one overrides an earlier one.
func (p *Partition) Ingest(files []*FileReference, commit, proposal hlc.Timestamp) {
	if span := p.Span(); !slices.ContainsFunc(files, func(reference *FileReference) bool { return reference.mayOverlap(span) }) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.checkWritable()
	view := p.freezeLocked()
	segments := slices.Clone(view.segments)
	for index := range segments {
		current := &segments[index]
		var runs []bulkRun // oldest first
		for len(runs) < len(current.layers) && current.layers[len(runs)].isIngested() {
			runs = append(runs, newBulkRun(current.layers[len(runs)]))
		}
		slices.Reverse(runs)
		older := current.layers[len(runs):]
		for _, reference := range files {
			if reference.mayOverlap(current.routes) {
				added := reference.CloneVT()
				added.NewestCommit, added.IngestProposal, added.RouteSamples = commit, proposal, nil
				runs = insertTable(runs, added, estimateBulkBytes(reference, current.routes))
			}
		}
		current.layers = make([]layer, 0, len(runs)+len(older))
		for _, run := range slices.Backward(runs) {
			current.layers = append(current.layers, run.build())
			if len(run.references) > len(run.original.tables) {
				p.store.cache.clearCachedPointers(run.original.tables)
			}
		}
		current.layers = append(current.layers, older...)
	}
	p.setState(nil, newView(segments, view.oldestSnapshot), nil)
}

// isIngested reports whether l is a run of tables of a Bulk, whose key bounds are known.
func (l *layer) isIngested() bool { return l.memory == nil && len(l.tables[0].reference.FirstKey) > 0 }

// bulkRun is an ingested run whose list of tables is being changed.
type bulkRun struct {
	original   layer
	references []*FileReference
	addedBytes int64
}

func newBulkRun(original layer) bulkRun {
	return bulkRun{original: original, references: listReferences(original.tables)}
}

// findGap returns the position of added among the tables of r. ok is false if it overlaps one of them.
func (r *bulkRun) findGap(added *FileReference) (position int, ok bool) {
	position = sort.Search(len(r.references), func(index int) bool { return bytes.Compare(r.references[index].LastKey, added.FirstKey) >= 0 })
	return position, position == len(r.references) || bytes.Compare(added.LastKey, r.references[position].FirstKey) < 0
}

// insertTable puts added into the oldest of runs such that it overlaps neither that run nor a newer one,
// or else into a new run. Tables with disjoint keys therefore form one run, which needs no compaction.
func insertTable(runs []bulkRun, added *FileReference, addedBytes int64) []bulkRun {
	target, position := len(runs), 0
	for ; target > 0; target-- {
		gap, ok := runs[target-1].findGap(added)
		if !ok {
			break
		}
		position = gap
	}
	if target == len(runs) {
		runs = append(runs, bulkRun{})
	}
	runs[target].references = slices.Insert(runs[target].references, position, added)
	runs[target].addedBytes += addedBytes
	return runs
}

// build requires that tables were only added or only removed, and that at least one remains.
func (r *bulkRun) build() layer {
	if len(r.references) == len(r.original.tables) {
		return r.original
	}
	run := linkRun(r.references)
	run.bytes = min(r.original.bytes+r.addedBytes, run.getWholeBytes())
	return run
}

// linkRun is newRun for references that had other positions. It replaces those whose LowerKey must be set or cleared.
func linkRun(references []*FileReference) layer {
	for index, reference := range references {
		if hasLowerKey := len(reference.LowerKey) > 0; hasLowerKey != (index > 0) {
			references[index] = reference.CloneVT()
			references[index].LowerKey = nil
			if index > 0 {
				references[index].LowerKey = reference.FirstKey
			}
		}
	}
	return newRun(references)
}

func listReferences(tables []table) []*FileReference {
	references := make([]*FileReference, len(tables))
	for index := range tables {
		references[index] = tables[index].reference
	}
	return references
}

// removeTables removes the ingested tables that match. The sizes of the layers stay, as far as they can.
func (s *segment) removeTables(matches func(*FileReference) bool) {
	kept := make([]layer, 0, len(s.layers))
	for _, l := range s.layers {
		if l.isIngested() {
			run := newBulkRun(l)
			if run.references = slices.DeleteFunc(run.references, matches); len(run.references) == 0 {
				continue
			}
			l = run.build()
		}
		kept = append(kept, l)
	}
	s.layers = kept
}

// HasDroppedTables reports whether v has an ingested table of a dropped index.
func (v *View) HasDroppedTables(retention Retention) bool {
	return retention.IsDropped != nil && slices.ContainsFunc(v.segments, func(current segment) bool {
		for _, l := range current.layers {
			for index := 0; l.isIngested() && index < len(l.tables); index++ {
				if retention.IsDropped(keys.GetIndex(l.tables[index].reference.FirstKey)) {
					return true
				}
			}
		}
		return false
	})
}

// RemoveDroppedTables removes the ingested tables of dropped indexes without a rewrite, and reports whether there were any.
func (p *Partition) RemoveDroppedTables(retention Retention) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	view := p.GetView()
	if !view.HasDroppedTables(retention) {
		return false
	}
	segments := slices.Clone(view.segments)
	for index := range segments {
		segments[index].removeTables(func(reference *FileReference) bool {
			if !retention.IsDropped(keys.GetIndex(reference.FirstKey)) {
				return false
			}
			p.store.evictTable(reference.getTailAddress(), keys.AllRoutes())
			return true
		})
	}
	// A snapshot from before the drop could otherwise read the index as empty.
	p.setView(newView(segments, max(view.oldestSnapshot, retention.Horizon)))
	return true
}

func estimateBulkBytes(reference *FileReference, routes keys.Span) int64 {
	var count int64
	for _, route := range reference.RouteSamples {
		if routes.Contains(route) {
			count++
		}
	}
	return scaleBytes(reference.getDataBytes(), count, int64(len(reference.RouteSamples)))
}
