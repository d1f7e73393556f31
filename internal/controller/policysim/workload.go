package main

import (
	"math"
	"math/rand/v2"
	"sort"
	"time"

	"spate/internal/cluster"
	"spate/internal/kv/keys"
)

// The key space is a sequence of cells, each one section of one show. A transaction uses one cell.
const (
	group             = keys.FirstUserID
	showsPerPartition = 8
	// sectionCount is that of a tour, which a show must be to take the load of hundreds of nodes.
	sectionCount = 2048
	// Shows are Zipf-distributed, with the head flattened so that only the hot shows stand out.
	zipfExponent = 0.8
	zipfOffset   = 10
)

func encodeCell(cell int) []byte {
	return keys.AppendInteger(keys.AppendInteger(keys.AppendGroup(nil, group), int64(cell/sectionCount)), int64(cell%sectionCount))
}

// cellSpan is the cells from first up to end.
type cellSpan struct{ first, end int }

type workload struct {
	trace
	random *rand.Rand
	// cumulativeShares holds the part of the ordinary load below each show, and then 1.
	cumulativeShares []float64
	hotSpans         []cellSpan
	nextShift        time.Duration
}

func newWorkload(source trace, partitionCount int, random *rand.Rand) *workload {
	w := &workload{trace: source, random: random, cumulativeShares: []float64{0}}
	var total float64
	for _, rank := range random.Perm(partitionCount * showsPerPartition) {
		if source.isUniform {
			rank = 0
		}
		total += math.Pow(float64(rank+zipfOffset), -zipfExponent)
		w.cumulativeShares = append(w.cumulativeShares, total)
	}
	for index := range w.cumulativeShares {
		w.cumulativeShares[index] /= total
	}
	return w
}

func (w *workload) getShowCount() int { return len(w.cumulativeShares) - 1 }

func (w *workload) shiftHotShows(elapsed time.Duration) {
	if elapsed < w.nextShift {
		return
	}
	w.nextShift, w.hotSpans = elapsed+w.shiftInterval, nil
	for range w.hotShowCount {
		first := w.random.IntN(w.getShowCount()) * sectionCount
		span := cellSpan{first, first + sectionCount}
		if w.isSingleRow {
			span.end = first + 1
		}
		w.hotSpans = append(w.hotSpans, span)
	}
}

// decodeCell returns the first cell at or above route.
func (w *workload) decodeCell(route []byte) int {
	if string(route) == string(getTableStart(0)) {
		return w.getShowCount() * sectionCount
	}
	show, rest, _ := keys.DecodeElement(route[keys.GroupLength:])
	section, _, _ := keys.DecodeElement(rest)
	return int(show.Integer)*sectionCount + int(section.Integer)
}

func (w *workload) getOrdinaryShareBelow(cell int) float64 {
	show := cell / sectionCount
	if show == w.getShowCount() {
		return 1
	}
	low, high := w.cumulativeShares[show], w.cumulativeShares[show+1]
	return low + (high-low)*float64(cell%sectionCount)/sectionCount
}

// getShare returns the part of all requests that goes to span.
func (w *workload) getShare(span cellSpan) float64 {
	share := (1 - w.hotShare) * (w.getOrdinaryShareBelow(span.end) - w.getOrdinaryShareBelow(span.first))
	for _, hot := range w.hotSpans {
		share += w.getHotShare(hot, span)
	}
	return share
}

func (w *workload) getHotShare(hot, span cellSpan) float64 {
	overlap := max(0, min(hot.end, span.end)-max(hot.first, span.first))
	return w.hotShare / float64(len(w.hotSpans)) * float64(overlap) / float64(hot.end-hot.first)
}

func (w *workload) drawAccess(span cellSpan) *cluster.Access {
	route := encodeCell(w.drawCell(span))
	return &cluster.Access{Low: route, High: route}
}

func (w *workload) drawCell(span cellSpan) int {
	remaining := w.random.Float64() * w.getShare(span)
	for _, hot := range w.hotSpans {
		remaining -= w.getHotShare(hot, span)
		if remaining < 0 {
			first := max(hot.first, span.first)
			return first + w.random.IntN(min(hot.end, span.end)-first)
		}
	}
	quantile := w.getOrdinaryShareBelow(span.first) + remaining/(1-w.hotShare)
	return span.first + sort.Search(span.end-span.first-1, func(offset int) bool { return w.getOrdinaryShareBelow(span.first+offset+1) >= quantile })
}

func (w *workload) drawPoisson(mean float64) (count float64) {
	if mean > 10 {
		return max(0, math.Round(mean+math.Sqrt(mean)*w.random.NormFloat64()))
	}
	for remaining := mean - w.random.ExpFloat64(); remaining > 0; remaining -= w.random.ExpFloat64() {
		count++
	}
	return count
}
