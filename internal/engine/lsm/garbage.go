package lsm

import (
	"bytes"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

const (
	// Runs are rewritten if that frees 1/garbageRatio of them, and at least minGarbageBytes or all of them.
	garbageRatio    = 4
	minGarbageBytes = 32 << 10
	// minWideRowBytes is the size from which a hidden row is counted, and not assumed to have the mean size.
	minWideRowBytes = 1 << 10
)

// indexGarbage sums the statistics of one index over the runs [first, end) of a segment.
type indexGarbage struct {
	index      keys.IndexID
	first, end int
	indexStatistics
}

// estimateBytes returns what a merge of the runs would free, if each tombstone hides a row of the mean size.
func (g *indexGarbage) estimateBytes() int64 {
	rowCount := g.keyCount - g.tombstoneCount
	if rowCount <= 0 {
		return g.obsoleteBytes
	}
	return g.obsoleteBytes + scaleBytes(max(g.bytes-g.obsoleteBytes, 0), min(g.tombstoneCount, rowCount), rowCount)
}

// countHiddenRow adds to the statistics the wide row in older that the last entry, of key, has replaced. It does no I/O.
func (r *rewriter) countHiddenRow(older []layer, key []byte, kind Kind) {
	if kind != Delete && !slices.ContainsFunc(older, func(l layer) bool { return l.maxEntryBytes > 0 || l.blobFraction > 0 }) {
		return
	}
	var hiddenBytes int64
	w, read := r.merger.workspace, Read{Snapshot: hlc.Max, cache: r.store.cache, isBackground: true}
	w.startKey()
	if isCached := w.addLayers(&read, older, key, hashKey(key)); !isCached {
		hiddenBytes = r.store.estimateUncachedRow(older, key, kind)
	} else if w.sum.isSet && w.sum.hasBlob {
		_, pointer := cutPointer(w.sum.Value)
		hiddenBytes = pointer.rowBytes
	} else if w.sum.isSet {
		hiddenBytes = int64(len(w.sum.Value))
	}
	if statistics := &r.statistics[len(r.statistics)-1]; hiddenBytes >= minWideRowBytes {
		statistics.obsoleteBytes += hiddenBytes
		if kind == Delete {
			statistics.tombstoneCount--
		}
	}
}

// estimateUncachedRow returns the size of the newest entry of key that a cached tail shows to fill a block alone, or 0. For a deletion
// from an index that consists mostly of blobs, and is therefore cheap to merge, it assumes the largest entry.
func (s *Store) estimateUncachedRow(layers []layer, key []byte, kind Kind) int64 {
	for index := range layers {
		run := &layers[index]
		if run.maxEntryBytes <= maxBlockBytes {
			continue
		}
		t := &run.tables[run.findTable(key)]
		found := s.cache.find(t.tail, nil)
		if found == nil || found.tail.getPageCount() == 0 {
			continue
		}
		for index, statistics := range found.tail.listStatistics(t.reference) {
			if kind == Delete && index == keys.GetIndex(key) && statistics.blobBytes > garbageRatio*int64(t.reference.TableBytes) {
				return int64(t.reference.MaxEntryBytes)
			}
		}
		blockIndex := found.tail.search(key)
		if suffix, order := found.tail.cutPrefix(key); order != 0 || blockIndex == found.tail.getBlockCount() || !bytes.Equal(suffix, found.tail.getKeySuffix(blockIndex)) {
			continue
		}
		pageIndex, _ := found.tail.findPage(blockIndex)
		if length := found.tail.getPageAddress(t.tail.file, pageIndex).length; length > maxBlockBytes {
			return int64(length)
		}
	}
	return 0
}

// visitStatistics calls visit for each index of each cached tail of run, scaled to the part within routes. It reports
// whether all tails are cached.
func (s *Store) visitStatistics(run *layer, routes keys.Span, visit func(keys.IndexID, indexStatistics)) bool {
	isComplete := true
	for position := range run.tables {
		t := &run.tables[position]
		found := t.cachedPointer.Load()
		if found == nil {
			found = s.cache.find(t.tail, &t.cachedPointer)
		}
		if found == nil {
			isComplete = false
			continue
		}
		isWithin := found.tail.isWithin(routes)
		for index, statistics := range found.tail.listStatistics(t.reference) {
			if !isWithin {
				samples := found.tail.getSamples()
				first, end := samples.findBlocks(getKeySpan(index, routes))
				wholeFirst, wholeEnd := samples.findBlocks(getKeySpan(index, keys.AllRoutes()))
				for _, field := range statistics.listFields() {
					*field = scaleBytes(*field, int64(end-first), int64(wholeEnd-wholeFirst))
				}
			}
			visit(index, statistics)
		}
	}
	return isComplete
}

// VisitIndexSizes calls visit with the estimated bytes of each index in each table of view. It does no I/O, and so omits the tables
// that were not ingested and whose tails are not cached.
func (s *Store) VisitIndexSizes(view *View, visit func(index keys.IndexID, byteCount int64)) {
	for _, current := range view.segments {
		for _, run := range current.listRuns() {
			if !run.isIngested() {
				s.visitStatistics(&run, current.routes, func(index keys.IndexID, statistics indexStatistics) { visit(index, statistics.bytes) })
				continue
			}
			var totalBytes int64
			for position := range run.tables {
				totalBytes += run.tables[position].reference.getDataBytes()
			}
			for position := range run.tables {
				reference := run.tables[position].reference
				visit(keys.GetIndex(reference.FirstKey), scaleBytes(run.bytes, reference.getDataBytes(), totalBytes))
			}
		}
	}
}

// planGarbage returns a job that frees the dropped indexes, deleted rows or superseded versions of current, or nil if
// they are too few. Its inputBytes omits dropped indexes, which it does not read.
func (s *Store) planGarbage(view *View, current *segment, retention Retention) *job {
	runs := current.listRuns()
	var indexes []indexGarbage
	for depth := range runs {
		var droppedBytes, keptBytes int64
		isComplete := s.visitStatistics(&runs[depth], current.routes, func(index keys.IndexID, statistics indexStatistics) {
			if retention.isDropped(index) {
				droppedBytes += statistics.bytes
				return
			}
			keptBytes += statistics.bytes
			if runs[depth].newestCommit > retention.Horizon {
				statistics.tombstoneCount, statistics.obsoleteBytes = 0, 0
			}
			position := slices.IndexFunc(indexes, func(known indexGarbage) bool { return known.index == index })
			if position < 0 && statistics.obsoleteBytes == 0 {
				return // Runs above the newest garbage need no rewrite.
			} else if position < 0 {
				position, indexes = len(indexes), append(indexes, indexGarbage{index: index, first: depth})
			}
			indexes[position].end = depth + 1
			for field, total := range indexes[position].listFields() {
				*total += *statistics.listFields()[field]
			}
		})
		for position := range indexes {
			if !isComplete && s.mayHoldKeys(runs[depth:depth+1], getKeySpan(indexes[position].index, current.routes)) {
				indexes[position].end = depth + 1 // or the merge would keep the tombstones
			}
		}
		if droppedBytes > 0 && (keptBytes == 0 || isWorthRewriting(droppedBytes, runs[depth].bytes)) {
			planned := view.planRuns(current, depth, depth+1)
			planned.inputBytes = max(planned.inputBytes-droppedBytes, keptBytes)
			return planned
		}
	}
	for _, candidate := range indexes {
		var garbageBytes int64
		for _, covered := range indexes {
			if covered.first >= candidate.first && covered.end <= candidate.end {
				garbageBytes += covered.estimateBytes()
			}
		}
		window := runs[candidate.first:candidate.end]
		if isWorthRewriting(garbageBytes, sumBytes(window)) && s.limits.canMerge(window, retention.Horizon) {
			return view.planRuns(current, candidate.first, candidate.end)
		}
	}
	return nil
}

func isWorthRewriting(garbageBytes, totalBytes int64) bool {
	return garbageBytes >= max(minGarbageBytes, totalBytes/garbageRatio)
}
