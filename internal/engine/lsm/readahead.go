package lsm

import (
	"iter"

	"spate/internal/kv/keys"
)

const (
	// A scan reads ahead maxReadAheadBytes at a time, or 1/readAheadDivisor of the cache if that is less.
	maxReadAheadBytes = 8 << 20
	readAheadDivisor  = 16
	// The blocks of a scan have originScan while it has more than longScanBytes of pages ahead, besides one in each table.
	longScanBytes = 128 << 10
	// minTableCostBytes bounds the number of requests that small tables cause.
	minTableCostBytes = 64 << 10
)

// ReadAhead adds to the misses of read the blocks that a forward scan of all of span will need next, so that one
// Fetch loads them in parallel. partitions ascends from the one that holds span.Start. It also adds the tails
// that the following call will need, which would otherwise cost a storage round of their own.
func (s *Store) ReadAhead(read *Read, span keys.Span, partitions iter.Seq[*Partition]) {
	read.cache = s.cache
	w := acquireWorkspace()
	defer w.release()
	window := min(maxReadAheadBytes, s.cache.getCapacity()/readAheadDivisor)
	// Concurrent scans share the memory for GETs in flight.
	window = min(window, max((s.limits.fetchWindowBytes-s.GetFetchingBytes())/4, minTableCostBytes))
	if read.hasMissedBlob {
		read.hasMissedBlob = false
		blobs := blobReadAhead{read, window}
		for p := range partitions {
			if part := w.clipSpan(span, p.Span()); part.IsEmpty() || blobs.remainingBytes <= 0 || !blobs.addSpan(p, part, false) {
				break
			}
			blobs.remainingBytes -= minTableCostBytes
		}
		read.missOrigin = originScan
	}
	for _, pass := range []readAheadPass{{read: read, remainingBytes: window, includesData: true}, {read: read, remainingBytes: 2 * window}} {
		for p := range partitions {
			if pass.remainingBytes <= 0 || w.clipSpan(span, keys.Span{Start: p.Span().Start, End: keys.GetRoute(span.End)}).IsEmpty() {
				break
			}
			for _, current := range p.GetView().segments {
				if part := w.clipSpan(span, current.routes); !part.IsEmpty() && pass.remainingBytes > 0 {
					pass.addSegment(current.layers, part)
				}
			}
		}
		if pass.includesData && pass.pageBytes > longScanBytes {
			read.missOrigin = originScan
		}
	}
}

type readAheadPass struct {
	read           *Read
	remainingBytes int64
	includesData   bool
	// pageBytes counts the span's pages in the tables passed, except the last of each.
	pageBytes int64
}

// addSegment divides the remaining bytes among layers by their size, because a scan consumes them in that ratio.
func (r *readAheadPass) addSegment(layers []layer, span keys.Span) {
	available, total := r.remainingBytes, sumBytes(layers)
	r.remainingBytes -= 1 << 10 // so that the number of partitions is bounded too
	for index := range layers {
		if l := &layers[index]; l.memory == nil {
			r.remainingBytes -= r.addRun(l, span, max(scaleBytes(available, l.bytes, total), minTableCostBytes))
		}
	}
}

// addRun returns the bytes of l that it has passed, which exceed limitBytes by at most one table.
func (r *readAheadPass) addRun(l *layer, span keys.Span, limitBytes int64) (passedBytes int64) {
	for index, last := l.findTable(span.Start), l.findTable(span.End); index <= last && passedBytes < limitBytes; index++ {
		t := &l.tables[index]
		if !t.mayHoldKeys(span) {
			continue
		}
		tail := r.read.findTail(t)
		if tail == nil {
			passedBytes += max(min(t.reference.getStoredBytes(), l.bytes), minTableCostBytes)
			continue
		}
		if !tail.hasIndex(keys.GetIndex(span.Start)) {
			continue
		}
		pageIndex, end := tail.findPages(span)
		if pageIndex == end {
			continue
		}
		r.pageBytes += int64(tail.getPageAddress(t.tail.file, end-1).offset - tail.getPageAddress(t.tail.file, pageIndex).offset)
		var tableBytes int64
		for ; pageIndex < end && passedBytes+tableBytes < limitBytes; pageIndex++ {
			tableBytes += int64(tail.getPageAddress(t.tail.file, pageIndex).length)
			if r.includesData {
				r.read.findPage(t, tail, pageIndex)
			}
		}
		passedBytes += max(tableBytes, minTableCostBytes)
	}
	return passedBytes
}
