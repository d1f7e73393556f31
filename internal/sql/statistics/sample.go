package statistics

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"

	"spate/internal/kv"
	"spate/internal/kv/keys"
)

// The sampler splits a range at the bytewise midpoint of its first and last key, and reads a run of keys on each side of that
// point. This leaves two smaller ranges, and so defines a binary tree whose runs hold every key. The sampler reads the top
// of the tree whole. Below that it follows one random branch from each range, and weights each run by the inverse of its
// probability, which is Knuth's estimator of the size of a tree. See journal/decisions/planner-statistics.md.
const (
	// estimatedRangeCount is the number of ranges that are estimated from one branch each. As many may be split further.
	estimatedRangeCount = 32
	maxRunLength        = 64
	minRunLength        = 4
	// maxRunBytes shortens the runs of a table with wide rows.
	maxRunBytes = 32 << 10
	// maxWeight ends a branch of a degenerate tree.
	maxWeight = 1 << 40
	// maxBoundBytes truncates the keys of a bucket.
	maxBoundBytes = 128
)

// readRun returns the first limit entries of span, or the last ones in descending order. It returns fewer only if there are no more.
type readRun func(span keys.Span, isReverse bool, limit int) ([]kv.Entry, error)

// gap is the unread range between two keys that have been read.
type gap struct{ before, after []byte }

type sampler struct {
	read      readRun
	random    *rand.Rand
	runLength int
	// entryCount and byteCount total the runs so far.
	entryCount, byteCount int64
	// err is the first error of read. Later runs are empty.
	err error
}

// sampleIndex returns the histogram of the index that span covers.
func sampleIndex(read readRun, span keys.Span) (*Histogram, error) {
	s := &sampler{read: read, random: rand.New(rand.NewPCG(uint64(keys.GetIndex(span.Start)), 0)), runLength: minRunLength}
	first, _ := s.readKeys(span, false, 1)
	last, _ := s.readKeys(span, true, 1)
	histogram := &Histogram{}
	if len(first) == 0 || len(last) == 0 {
		return histogram, s.err
	}
	addBucket := func(first, last []byte, counts Counts) {
		histogram.Total.add(counts, 1)
		if counts[0] > 0 {
			histogram.Buckets = append(histogram.Buckets, Bucket{first, last, counts})
			if !startsWithNull(first) && !startsWithNull(last) {
				histogram.NotNullCount += counts.GetRowCount()
			}
		}
	}
	addBucket(first[0], first[0], Counts{1})
	var pending []gap
	if bytes.Compare(first[0], last[0]) < 0 {
		addBucket(last[0], last[0], Counts{1})
		pending = []gap{{first[0], last[0]}}
	}
	split := func(g gap) []gap {
		sides, remaining := s.splitGap(g)
		for _, side := range sides {
			addBucket(side.First, side.Last, side.Counts)
		}
		return remaining
	}
	for splitCount := 0; len(pending) > 0 && len(pending) < estimatedRangeCount && splitCount < 2*estimatedRangeCount; splitCount++ {
		pending = append(pending[1:], split(pending[0])...)
	}
	for _, unread := range s.estimateGaps(pending, split) {
		addBucket(keys.Next(unread.before), unread.after, unread.counts)
	}
	histogram.MeanEntryBytes = s.byteCount / s.entryCount
	slices.SortStableFunc(histogram.Buckets, func(a, b Bucket) int { return bytes.Compare(a.First, b.First) })
	for index, bucket := range histogram.Buckets {
		histogram.Buckets[index] = Bucket{truncateKey(bucket.First), truncateKey(bucket.Last), bucket.Counts}
	}
	return histogram, s.err
}

func startsWithNull(key []byte) bool {
	element, _, _ := keys.DecodeElement(key[keys.PrefixLength:])
	return element.Kind == keys.NullElement
}

func truncateKey(key []byte) []byte { return bytes.Clone(key[:min(len(key), maxBoundBytes)]) }

// readKeys returns keys from one end of span, in ascending order. hasMore is set if span may hold others.
func (s *sampler) readKeys(span keys.Span, isReverse bool, limit int) (run [][]byte, hasMore bool) {
	if s.err != nil {
		return nil, false
	}
	var entries []kv.Entry
	entries, s.err = s.read(span, isReverse, limit)
	byteCount := 0
	for _, entry := range entries {
		// A key shares its allocation with the rows of its block or reply.
		run, byteCount = append(run, bytes.Clone(entry.Key)), byteCount+len(entry.Key)+len(entry.Value)
	}
	s.entryCount, s.byteCount = s.entryCount+int64(len(run)), s.byteCount+int64(byteCount)
	if byteCount > 0 {
		s.runLength = min(max(maxRunBytes*len(run)/byteCount, minRunLength), maxRunLength)
	}
	if isReverse {
		slices.Reverse(run)
	}
	return run, len(run) == limit
}

// splitGap reads the runs around the midpoint of g. It returns their buckets, followed by one without keys that counts the
// step between them, and the gaps that remain.
func (s *sampler) splitGap(g gap) (buckets []Bucket, remaining []gap) {
	offset := getCommonLength(g.before, g.after)
	// One byte decides, so that a tag or a digit is never divided among ranges of very different densities.
	midpoint := append(slices.Clip(g.before[:offset]), byte((readWord(g.before, offset)>>56+uint64(g.after[offset])+1)/2))
	for len(midpoint) < keys.PrefixLength { // The keys are in different groups, and a bound needs a whole one.
		midpoint = append(midpoint, 0)
	}
	inside := keys.Span{Start: keys.Next(g.before), End: g.after}
	lower, hasLower := s.readKeys(inside.Intersect(keys.Span{End: midpoint}), true, s.runLength)
	upper, hasUpper := s.readKeys(inside.Intersect(keys.Span{Start: midpoint, End: g.after}), false, s.runLength)
	lowerChain, upperChain := slices.Concat([][]byte{g.before}, lower), slices.Concat(upper, [][]byte{g.after})
	if hasLower {
		lowerChain, remaining = lower, append(remaining, gap{g.before, lower[0]})
	}
	if hasUpper {
		upperChain, remaining = upper, append(remaining, gap{upper[len(upper)-1], g.after})
	}
	step := [][]byte{lowerChain[len(lowerChain)-1], upperChain[0]}
	return []Bucket{newBucket(lower, lowerChain), newBucket(upper, upperChain), newBucket(nil, step)}, remaining
}

// newBucket counts the keys of run, and the steps between the adjacent keys of chain.
func newBucket(run, chain [][]byte) (bucket Bucket) {
	if len(run) > 0 {
		bucket = Bucket{run[0], run[len(run)-1], Counts{int64(len(run))}}
	}
	for index := 1; index < len(chain); index++ {
		for length := countCommonElements(chain[index-1], chain[index]) + 1; length <= maxPrefixLength; length++ {
			bucket.Counts[length]++
		}
	}
	return bucket
}

type estimatedGap struct {
	gap
	counts Counts
}

// estimateGaps estimates each of pending. It splits those that turn out large, which have most of the error.
func (s *sampler) estimateGaps(pending []gap, split func(gap) []gap) (estimated []estimatedGap) {
	var rowCount int64
	for splitCount := 0; ; splitCount++ {
		for _, unread := range pending {
			counts := s.estimateGap(unread)
			estimated, rowCount = append(estimated, estimatedGap{unread, counts}), rowCount+counts[0]
		}
		slices.SortStableFunc(estimated, func(a, b estimatedGap) int { return cmp.Compare(b.counts[0], a.counts[0]) })
		if len(estimated) == 0 || estimated[0].counts[0] <= rowCount/estimatedRangeCount || splitCount == estimatedRangeCount {
			return estimated
		}
		rowCount -= estimated[0].counts[0]
		pending = split(estimated[0].gap)
		estimated = estimated[1:]
	}
}

// estimateGap follows one random branch from g.
func (s *sampler) estimateGap(g gap) (total Counts) {
	for weight := int64(1); weight < maxWeight; {
		buckets, remaining := s.splitGap(g)
		for _, bucket := range buckets {
			total.add(bucket.Counts, weight)
		}
		if len(remaining) == 0 {
			break
		}
		g, weight = remaining[s.random.IntN(len(remaining))], weight*int64(len(remaining))
	}
	return total
}
