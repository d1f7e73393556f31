// Package statistics estimates how many entries a range of an index holds. It samples indexes with a number of scans that is
// logarithmic in their size, shares the results among nodes, and renews them while plans use them.
package statistics

import (
	"bytes"
	"encoding/binary"
	"sort"
	"sync/atomic"

	"spate/internal/kv/keys"
)

// Histogram describes one index.
type Histogram struct {
	// Buckets ascends, and its ranges are disjoint.
	Buckets []Bucket
	Total   Counts
	// MeanEntryBytes is the mean size of the sampled keys with their values.
	MeanEntryBytes int64
	// NotNullCount is the number of keys whose first element is not NULL.
	NotNullCount float64

	corrections atomic.Pointer[[]correction]
}

// Bucket describes the keys from First to Last, inclusive.
type Bucket struct {
	First, Last []byte
	Counts      Counts
}

// maxPrefixLength bounds the leading key elements whose distinct values are counted.
const maxPrefixLength = 4

// Counts holds the number of keys at index 0. At index n it holds the number of keys whose first n elements differ from
// those of the preceding key. Counts of adjacent ranges therefore add up.
type Counts [1 + maxPrefixLength]int64

func (c *Counts) add(other Counts, weight int64) {
	for index := range c {
		c[index] += other[index] * weight
	}
}

// GetRowCount returns the number of keys.
func (c Counts) GetRowCount() float64 { return float64(c[0]) }

// GetDistinctCount returns the number of distinct values of the first prefixLength elements.
func (c Counts) GetDistinctCount(prefixLength int) float64 {
	if prefixLength == 0 {
		return 1
	}
	return float64(c[min(prefixLength, maxPrefixLength)] + 1)
}

// countCommonElements returns the number of leading elements, up to maxPrefixLength, in which the tuples of two keys agree.
func countCommonElements(first, second []byte) (count int) {
	first, second = first[keys.PrefixLength:], second[keys.PrefixLength:]
	for ; count < maxPrefixLength; count++ {
		length := keys.GetElementLength(first)
		if length == 0 || !bytes.HasPrefix(second, first[:length]) {
			break
		}
		first, second = first[length:], second[length:]
	}
	return count
}

// BoundSelectivity is the assumed share of rows that satisfy a bound about which nothing is known.
const BoundSelectivity = 0.2

// maxUnseenRows bounds the rows assumed for a value that is rare in the sample. It may have become frequent since, as a
// show does that goes on sale.
const maxUnseenRows = 100

// EstimateRows returns the number of keys in spans. They agree in their first prefixLength elements, and isBounded says that
// spans also limit the next element.
func (h *Histogram) EstimateRows(spans []keys.Span, prefixLength int, isBounded bool) (rowCount float64) {
	if len(spans) == 0 {
		return 0
	}
	for _, part := range spans {
		index := sort.Search(len(h.Buckets), func(index int) bool { return bytes.Compare(h.Buckets[index].Last, part.Start) >= 0 })
		for ; index < len(h.Buckets) && bytes.Compare(h.Buckets[index].First, part.End) < 0; index++ {
			rowCount += h.Buckets[index].estimateRows(part, prefixLength, isBounded)
		}
	}
	if isBounded {
		return rowCount
	}
	return max(rowCount, min(h.Total.GetRowCount()/h.Total.GetDistinctCount(prefixLength), maxUnseenRows))
}

func (b *Bucket) estimateRows(span keys.Span, prefixLength int, isBounded bool) float64 {
	rowCount := b.Counts.GetRowCount()
	switch {
	case span.IsEmpty() || bytes.Compare(b.Last, span.Start) < 0: // Formats up to 3 can store truncated bounds out of order.
		return 0
	case span.Contains(b.First) && span.Contains(b.Last):
		return rowCount
	case !isBounded:
		return rowCount / b.Counts.GetDistinctCount(prefixLength)
	case countCommonElements(b.First, b.Last) < prefixLength:
		return rowCount / b.Counts.GetDistinctCount(prefixLength) * BoundSelectivity
	}
	offset, overlap := getCommonLength(b.First, b.Last), span.Intersect(keys.Span{Start: b.First, End: b.Last})
	width := readWord(b.Last, offset) - readWord(b.First, offset)
	return rowCount * float64(readWord(overlap.End, offset)-readWord(overlap.Start, offset)) / float64(max(width, 1))
}

func getCommonLength(first, second []byte) (length int) {
	for length < min(len(first), len(second)) && first[length] == second[length] {
		length++
	}
	return length
}

// readWord returns the 8 bytes of key from offset, padded with zeros.
func readWord(key []byte, offset int) uint64 {
	var word [8]byte
	copy(word[:], key[offset:])
	return binary.BigEndian.Uint64(word[:])
}
