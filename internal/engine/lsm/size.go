package lsm

import (
	"bytes"
	"context"
	"slices"

	"spate/internal/kv/keys"
)

func scaleBytes(total, numerator, denominator int64) int64 {
	if denominator == 0 {
		return total
	}
	return int64(float64(total) * float64(numerator) / float64(denominator))
}

// divideBytes distributes the size of l over subranges: by row count for a memtable, by the indexes of
// the cached tails for a run, and evenly where nothing is known.
func (s *Store) divideBytes(l *layer, subranges []segment) []int64 {
	shares := make([]int64, len(subranges))
	var total int64
	for index := range subranges {
		shares[index] = s.weighLayer(l, subranges[index].routes, len(subranges))
		total += shares[index]
	}
	for index := range shares {
		if total == 0 {
			shares[index] = l.bytes / int64(len(subranges))
		} else {
			shares[index] = scaleBytes(l.bytes, shares[index], total)
		}
	}
	return shares
}

func (s *Store) weighLayer(l *layer, routes keys.Span, rangeCount int) int64 {
	if l.memory != nil {
		return l.memory.weighRows(routes)
	}
	var weight int64
	for index := range l.tables {
		t := &l.tables[index]
		tableBytes := t.reference.getDataBytes()
		if !t.reference.mayOverlap(routes) {
			continue
		} else if t.reference.isWithin(routes) {
			weight += tableBytes
			continue
		}
		found := s.cache.find(t.tail, nil)
		if found == nil || found.tail.getBlockCount() == 1 && len(found.tail.samples) == 0 {
			weight += tableBytes / int64(rangeCount)
			continue
		}
		found.tail.visitSampleRanges(t.reference, routes, func(first, end int, sampleBytes int64) { weight += int64(end-first) * sampleBytes })
	}
	return weight
}

// estimateShares returns a function for the fraction of a table of the run l that lies within routes.
func (l *layer) estimateShares(routes keys.Span) func(t *table) float64 {
	usedBytes, crossingBytes := l.bytes, int64(1)
	for index := range l.tables {
		if reference := l.tables[index].reference; reference.isWithin(routes) {
			usedBytes -= reference.getDataBytes()
		} else {
			crossingBytes += reference.getDataBytes()
		}
	}
	return func(t *table) float64 {
		if t.reference.isWithin(routes) {
			return 1
		}
		return float64(max(usedBytes, 0)) / float64(crossingBytes)
	}
}

// routeSample stands for the data just below and at a route.
type routeSample struct {
	route []byte
	bytes int64
}

// visitSampleRanges calls visit for each index with the range of getSamples within routes, and the mean size that one stands for.
func (t *tableTail) visitSampleRanges(reference *FileReference, routes keys.Span, visit func(first, end int, sampleBytes int64)) {
	samples := t.getSamples()
	for index, statistics := range t.listStatistics(reference) {
		span, whole := getKeySpan(index, routes), getKeySpan(index, keys.AllRoutes())
		if first, end := samples.search(span.Start), samples.search(span.End); first < end {
			visit(first, end, statistics.bytes/int64(max(samples.search(whole.End)-samples.search(whole.Start), 1)))
		}
	}
}

// appendSamples appends the samples of t within routes.
func (t *tableTail) appendSamples(samples []routeSample, reference *FileReference, routes keys.Span) []routeSample {
	sampleKeys := t.getSamples()
	t.visitSampleRanges(reference, routes, func(first, end int, sampleBytes int64) {
		for index := first; index < end; index++ {
			samples = append(samples, routeSample{keys.GetRoute(slices.Concat(sampleKeys.keyPrefix, sampleKeys.getKeySuffix(index))), sampleBytes})
		}
	})
	return samples
}

// findQuantiles returns rangeCount-1 routes, ascending but not always distinct, that divide samples
// evenly by size. It returns none for no samples.
func findQuantiles(samples []routeSample, rangeCount int) [][]byte {
	slices.SortFunc(samples, func(a, b routeSample) int { return bytes.Compare(a.route, b.route) })
	var total, passed int64
	for _, sample := range samples {
		total += sample.bytes
	}
	var routes [][]byte
	for _, sample := range samples {
		passed += sample.bytes
		for len(routes) < rangeCount-1 && passed*int64(rangeCount) >= total*int64(len(routes)+1) {
			routes = append(routes, bytes.Clone(sample.route))
		}
	}
	return routes
}

// SuggestSplit returns ascending routes strictly within descriptor: at most rangeCount-1 that divide
// its flushed data evenly by size, to the precision of its samples, and the start of each partition group
// after the first that has data.
func (s *Store) SuggestSplit(ctx context.Context, descriptor *Descriptor, rangeCount int) ([][]byte, error) {
	segments, err := descriptor.decodeSegments()
	if err != nil {
		return nil, err
	}
	read := &Read{cache: s.cache}
	var samples []routeSample
	err = s.visitTails(ctx, read, segments, func(routes keys.Span, t *table, tail *tableTail) {
		samples = tail.appendSamples(samples, t.reference, routes)
	})
	if err != nil {
		return nil, err
	}
	routes := findQuantiles(samples, rangeCount)
	for index := 1; index < len(samples); index++ {
		if route := samples[index].route; len(route) >= keys.GroupLength && !bytes.HasPrefix(samples[index-1].route, route[:keys.GroupLength]) {
			routes = append(routes, bytes.Clone(route[:keys.GroupLength]))
		}
	}
	slices.SortFunc(routes, bytes.Compare)
	routes = slices.CompactFunc(routes, bytes.Equal)
	return slices.DeleteFunc(routes, func(route []byte) bool { return bytes.Equal(route, descriptor.Start) }), nil
}

// visitTails loads the tails of all tables of segments in parallel and calls visit once for each.
func (s *Store) visitTails(ctx context.Context, read *Read, segments []segment, visit func(keys.Span, *table, *tableTail)) error {
	type boundedTable struct {
		routes keys.Span
		table  *table
	}
	var pending []boundedTable
	for _, current := range segments {
		for _, l := range current.layers {
			for index := range l.tables {
				pending = append(pending, boundedTable{current.routes, &l.tables[index]})
			}
		}
	}
	for len(pending) > 0 {
		pending = slices.DeleteFunc(pending, func(next boundedTable) bool {
			tail := read.findTail(next.table)
			if tail != nil {
				visit(next.routes, next.table, tail)
			}
			return tail != nil
		})
		if _, err := s.Fetch(ctx, read); err != nil {
			return err
		}
	}
	return nil
}
