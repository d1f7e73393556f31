package lsm

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// Retention says what a flush or compaction may discard.
type Retention struct {
	// Horizon is the lowest snapshot that must stay readable. Versions up to it are folded, which
	// raises the oldest snapshot of the partition to at most Horizon.
	Horizon hlc.Timestamp
	// IsDropped, if not nil, reports whether every key of an index may be discarded.
	IsDropped func(keys.IndexID) bool
}

func (r Retention) isDropped(index keys.IndexID) bool {
	return r.IsDropped != nil && r.IsDropped(index)
}

// job merges layers into one run.
type job struct {
	// replacements are disjoint and ascending.
	replacements []*replacement
	// oldestSnapshot is that of the partition. Versions up to it must be folded whatever the horizon,
	// because a late delta may lie above a folded version with a higher commit.
	oldestSnapshot hlc.Timestamp
	inputBytes     int64
	output         []*FileReference
	// sparseFiles holds the files out of which the job copies its blobs.
	sparseFiles map[FileID]bool
}

func (j *job) addReplacement(routes keys.Span, inputs, older []layer) *replacement {
	change := &replacement{segment: segment{routes, inputs}, sources: inputs, older: older}
	j.replacements = append(j.replacements, change)
	j.inputBytes += sumBytes(inputs)
	return change
}

// narrowToTables makes a job of one run rewrite only its tables [first, end).
func (j *job) narrowToTables(first, end int) {
	change := j.replacements[0]
	references := listReferences(change.layers[0].tables)
	change.keptBefore, change.sources, change.keptAfter = references[:first], []layer{newRun(references[first:end])}, references[end:]
	j.inputBytes = min(j.inputBytes, change.sources[0].getWholeBytes())
}

// Flush writes the memtables of views to one file, or to several if they are large.
func (s *Store) Flush(ctx context.Context, views []*View, retention Retention) (*Rewrite, error) {
	var jobs []*job
	replacements := make([][]*replacement, len(views))
	for index, view := range views {
		if view.memoryBytes > 0 {
			var viewJobs []*job
			viewJobs, replacements[index] = view.planFlush(s.limits.flushRunBytes)
			jobs = append(jobs, viewJobs...)
		}
	}
	rewrite, err := s.runJobs(ctx, jobs, retention, s.limits.flushFileBytes, false)
	if err != nil {
		return nil, err
	}
	rewrite.Descriptors = make([]*Descriptor, len(views))
	rewrite.flushed = make(map[*View]*View, len(jobs))
	for index, view := range views {
		if len(replacements[index]) > 0 {
			flushed := s.applyReplacements(view, replacements[index])
			rewrite.flushed[view], view = flushed, flushed
		}
		rewrite.Descriptors[index] = view.getDescriptor()
	}
	return rewrite, nil
}

// planFlush returns a job for the newest consecutive memtables of all segments, and further jobs for
// memtables below ingested runs or beyond runBytes. It also returns the replacements of all jobs in route order.
func (v *View) planFlush(runBytes int64) (jobs []*job, replacements []*replacement) {
	for _, current := range v.segments {
		jobIndex := 0
		for first := 0; first < len(current.layers); first++ {
			end := first
			for totalBytes := int64(0); end < len(current.layers) && current.layers[end].memory != nil; end++ {
				if totalBytes += current.layers[end].getWholeBytes(); totalBytes > runBytes && end > first {
					break
				}
			}
			if end == first {
				continue
			}
			if jobIndex == len(jobs) {
				jobs = append(jobs, &job{})
			}
			replacements = append(replacements, jobs[jobIndex].addReplacement(current.routes, current.layers[first:end], current.layers[end:]))
			first, jobIndex = end-1, jobIndex+1
		}
	}
	return jobs, replacements
}

// rewriter runs the jobs of one flush or compaction.
type rewriter struct {
	*writer
	relocation
	retention Retention
	merger    merger
	history   history
	combiner  versionCombiner
	versions  []Version
	mergedKey []byte
}

func (s *Store) runJobs(ctx context.Context, jobs []*job, retention Retention, fileBytes int, isCompaction bool) (*Rewrite, error) {
	var inputBytes int64
	for _, current := range jobs {
		inputBytes += current.inputBytes
	}
	r := rewriter{writer: s.newWriter(ctx, fileBytes, inputBytes), retention: retention}
	r.merger.workspace = &workspace{}
	r.combiner.summaryBytes = s.limits.summaryBytes
	if r.pacing = flushPacing; isCompaction {
		r.pacing = compactionPacing
	}
	var err error
	for remaining := jobs; len(remaining) > 0 && err == nil; {
		count, batchBytes := 1, remaining[0].inputBytes
		for ; count < len(remaining) && batchBytes+remaining[count].inputBytes <= s.limits.preloadBytes; count++ {
			batchBytes += remaining[count].inputBytes
		}
		// A large run shares no file, or the death of its neighbours would get it rewritten.
		isAlone := isCompaction && batchBytes > s.limits.preloadBytes
		if isAlone {
			r.finishFile()
		}
		if err = r.runBatch(remaining[:count], !isAlone); err == nil && isAlone {
			r.finishFile()
		}
		remaining = remaining[count:]
	}
	if err := r.finish(err); err != nil {
		return nil, err
	}

	if !isCompaction {
		s.Counters.FlushedHistoryBytes.Add(r.historyBytes)
	}
	rewrite := &Rewrite{store: s, files: r.files}
	for _, current := range jobs {
		current.assignOutput()
		rewrite.replacements = append(rewrite.replacements, current.replacements...)
	}
	slices.SortFunc(rewrite.replacements, func(a, b *replacement) int { return bytes.Compare(a.routes.Start, b.routes.Start) })
	return rewrite, nil
}

// assignOutput gives each replacement the output run and its share of the size.
func (j *job) assignOutput() {
	if change := j.replacements[0]; change.isPartial() {
		change.output = linkRun(slices.Concat(change.keptBefore, j.output, change.keptAfter))
		change.output.bytes = min(change.layers[0].bytes, change.output.getWholeBytes())
		return
	}
	if len(j.output) == 0 {
		return
	}
	run := newRun(j.output)
	var writtenBytes int64
	for _, change := range j.replacements {
		writtenBytes += change.writtenBytes
	}
	for _, change := range j.replacements {
		change.output = run
		change.output.bytes = scaleBytes(run.bytes, change.writtenBytes, writtenBytes)
	}
}

func (r *replacement) isPartial() bool { return len(r.keptBefore)+len(r.keptAfter) > 0 }

func listInputs(jobs ...*job) []segment {
	var inputs []segment
	for _, current := range jobs {
		for _, change := range current.replacements {
			inputs = append(inputs, segment{change.routes, change.sources})
		}
	}
	return inputs
}

// runBatch runs jobs. With shouldPreload it first reads their input in two parallel rounds, instead
// of two or more rounds for each job.
func (r *rewriter) runBatch(jobs []*job, shouldPreload bool) error {
	read := &Read{cache: r.store.cache, isBackground: true, pins: map[blockAddress]*pin{}}
	r.merger.read = read
	if shouldPreload {
		// The sizes of the jobs are estimates, so the limit is enforced here.
		isKept := func(index keys.IndexID, _ indexStatistics) bool { return !r.retention.isDropped(index) }
		var err error
		if read.missing, _, err = r.store.listUncachedPages(r.ctx, read, listInputs(jobs...), isKept, 2*r.store.limits.preloadBytes); err != nil {
			return err
		}
		if _, err := r.store.Fetch(r.ctx, read); err != nil {
			return err
		}
	}
	for _, current := range jobs {
		if err := r.runJob(current); err != nil {
			return err
		}
	}
	return nil
}

func (r *rewriter) runJob(current *job) error {
	var indexes []keys.IndexID
	first := current.replacements[0]
	r.hasKeyBounds, r.continuesRun = first.isPartial() && first.layers[0].isIngested(), len(first.keptBefore) > 0
	r.combiner.horizon = max(r.retention.Horizon, current.oldestSnapshot)
	var sources []layer
	for _, change := range current.replacements {
		sources = append(sources, change.sources...)
		for _, l := range change.sources {
			change.oldestSnapshot = max(change.oldestSnapshot, min(l.newestCommit, r.combiner.horizon))
			if l.memory != nil {
				indexes = l.memory.appendIndexes(indexes)
			}
		}
	}
	// The output may be installed in only some of its segments. It must not refer to the files of the others, which may be gone by then (I7).
	r.selectRelocatedFiles(sources, func(file FileID) bool { return len(current.replacements) > 1 || current.sparseFiles[file] })
	r.runBytes = current.inputBytes
	err := r.store.visitTails(r.ctx, r.merger.read, listInputs(current), func(_ keys.Span, _ *table, tail *tableTail) {
		indexes = tail.appendIndexes(indexes)
	})
	if err != nil {
		return err
	}
	slices.Sort(indexes)
	for _, index := range slices.Compact(indexes) {
		if r.retention.isDropped(index) {
			for _, change := range current.replacements {
				change.oldestSnapshot = r.combiner.horizon // a snapshot from before the drop would read the index as empty
			}
			continue
		}
		for _, change := range current.replacements {
			before := r.writtenBytes
			if err := r.rewriteSpan(change, getKeySpan(index, change.routes)); err != nil {
				return err
			}
			change.writtenBytes += r.writtenBytes - before
		}
	}
	current.output = r.finishRun()
	return nil
}

// rewriteSpan writes the keys that the inputs of change have within span.
func (r *rewriter) rewriteSpan(change *replacement, span keys.Span) error {
	m := &r.merger
	m.span = span
	m.closeCursors()
	m.addLayers(change.sources)
	isBottom := !r.store.mayHoldKeys(change.older, span)
	combine := func(key []byte) ([]byte, hlc.Timestamp) {
		if !isBottom && change.sources[0].memory != nil {
			r.collectBaseRow(change, key)
		}
		kept := r.combiner.foldVersions(r.versions, isBottom)
		for index := range kept {
			r.separateRow(&kept[index], index == 0 && change.sources[0].memory != nil)
		}
		return r.combiner.encodeRecords(kept)
	}
	return r.mergeKeys(combine, func(entry mergedEntry) error {
		if err := r.addEntry(entry.key, entry.records, entry.newestCommit, entry.wasCached); err != nil {
			return err
		}
		if newestKind := Kind(entry.records[0] & kindMask); !isBottom && newestKind != Delta {
			r.countHiddenRow(change.older, entry.key, newestKind)
		}
		return nil
	})
}

// mergeKeys calls combine for each key of r.merger, after collectVersions, and later write unless no records remain.
func (r *rewriter) mergeKeys(combine func(key []byte) (records []byte, newestCommit hlc.Timestamp), write func(mergedEntry) error) error {
	m := &r.merger
	for {
		r.mergedKey = r.mergedKey[:0]
		for ok := m.seek(); ok; ok = m.advance() {
			key := m.findKey()
			if key == nil {
				return r.drainQueue(write)
			}
			wasCached, isComplete := r.collectVersions()
			if !isComplete {
				break
			}
			if records, newestCommit := combine(key); len(records) > 0 {
				if err := r.enqueueEntry(mergedEntry{key, records, newestCommit, wasCached}, write); err != nil {
					return err
				}
			}
			r.mergedKey = append(r.mergedKey[:0], key...)
		}
		if len(r.mergedKey) > 0 {
			m.span.Start = keys.Next(r.mergedKey)
		}
		if _, err := r.store.Fetch(r.ctx, m.read); err != nil {
			return err
		}
	}
}

// collectBaseRow adds to r.versions, if they end with a delta, the narrow row below them, so that a read of a counter ends
// at the first run that has it. It does nothing if that row is not cached, or has versions above the horizon.
func (r *rewriter) collectBaseRow(change *replacement, key []byte) {
	if r.versions[len(r.versions)-1].Kind != Delta {
		return
	}
	w, read := r.merger.workspace, Read{Snapshot: r.combiner.horizon, cache: r.store.cache, isBackground: true}
	w.startKey()
	ok := w.addLayers(&read, change.older, key, hashKey(key))
	if ok && w.sum.isComplete() && !w.hasInvisible && !w.sum.hasBlob && len(w.sum.Value) <= maxNarrowBytes {
		r.versions = append(r.versions, w.sum.Version)
		change.oldestSnapshot = max(change.oldestSnapshot, w.sum.Commit)
	}
}

// mayHoldKeys reports whether layers may have keys of span, without I/O. If they have none, a tombstone above them hides nothing.
func (s *Store) mayHoldKeys(layers []layer, span keys.Span) bool {
	for index := range layers {
		l := &layers[index]
		if l.memory != nil {
			return true
		}
		for position, last := l.findTable(span.Start), l.findTable(span.End); position <= last; position++ {
			t := &l.tables[position]
			if !t.reference.mayHoldKeys(span) {
				continue
			}
			if found := s.cache.find(t.tail, nil); found == nil || found.tail.hasIndex(keys.GetIndex(span.Start)) {
				return true
			}
		}
	}
	return false
}

// collectVersions gathers the versions of the merger's current key, last applied first, down to the first one that
// replaces the row up to the horizon. A summary up to the horizon stands for its versions.
func (r *rewriter) collectVersions() (wasCached, isComplete bool) {
	r.versions = r.versions[:0]
	h := &r.history
	for index := range r.merger.cursors {
		c := &r.merger.cursors[index]
		if !c.isCurrent {
			continue
		}
		if !r.merger.loadDeferredBlock(c) {
			return false, false
		}
		wasCached = wasCached || c.memory != nil || c.wasCached
		for c.openHistory(h); h.next(r.merger.read); {
			isFolded := h.Commit <= r.combiner.horizon
			if h.isSummary && (!isFolded || c.memory != nil) { // a memtable's summary has no column mask
				continue
			}
			r.versions = append(r.versions, h.Version)
			if isFolded && h.Kind != Delta {
				return wasCached, true
			} else if h.isSummary {
				h.skipSummarized()
			}
		}
		if h.isMissing {
			return false, false
		}
	}
	return wasCached, true
}
