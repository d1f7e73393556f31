package partition

import (
	"encoding/binary"
	"iter"

	"spate/internal/keys"

	"github.com/cespare/xxhash/v2"
)

// The filter is a split-block Bloom filter: a key sets one bit in each 32-bit word of one bucket.
const (
	filterBucketBytes = 32
	filterBitsPerKey  = 12
)

var filterSalts = [8]uint32{0x47b6137b, 0x44974d91, 0x8824ad5b, 0xa2b7289d, 0x705495c7, 0x2df1424b, 0x9efc4947, 0x5c6bfb31}

func hashKey(key []byte) uint64 { return xxhash.Sum64(key) }

func getFilterBucket(filter []byte, hash uint64) *[filterBucketBytes]byte {
	bucket := (hash >> 32) * uint64(len(filter)/filterBucketBytes) >> 32
	return (*[filterBucketBytes]byte)(filter[bucket*filterBucketBytes:])
}

func getFilterBytes(keyCount int) int {
	return (keyCount*filterBitsPerKey/8/filterBucketBytes + 1) * filterBucketBytes
}

func appendFilter(buffer []byte, hashes []uint64) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, getFilterBytes(len(hashes)))...)
	for _, hash := range hashes {
		bucket := getFilterBucket(buffer[start:], hash)
		for word, salt := range &filterSalts {
			bit := uint32(hash) * salt >> 27
			bucket[4*word+int(bit>>3)] |= 1 << (bit & 7)
		}
	}
	return buffer
}

func mayContain(filter []byte, hash uint64) bool {
	bucket := getFilterBucket(filter, hash)
	for word, salt := range &filterSalts {
		if binary.LittleEndian.Uint32(bucket[4*word:])>>(uint32(hash)*salt>>27)&1 == 0 {
			return false
		}
	}
	return true
}

// findFilter returns the filter of t, or nil if it has none in memory.
func (r *Read) findFilter(t *table, tail *tableTail) []byte {
	if len(tail.filterExtent) == 0 {
		return tail.filter
	}
	found := tail.filterBlock.Load()
	if found == nil {
		found = r.cache.find(decodeExtent(t.tail.file, tail.filterExtent), &tail.filterBlock)
	}
	if found == nil {
		return nil
	}
	found.recordUse()
	return found.payload
}

// noteAbsence records that a read of t found nothing, which the filter could have said without a page.
func (t *tableTail) noteAbsence() {
	if len(t.filterExtent) > 0 && !t.needsFilter.Load() {
		t.needsFilter.Store(true)
	}
}

// requestFilter adds the filter of t to a miss of one of its pages, if it has been useful.
func (r *Read) requestFilter(t *table, tail *tableTail) {
	if !r.ignoresMisses && tail.needsFilter.Load() && tail.filterBlock.Load() == nil {
		r.missing = append(r.missing, decodeExtent(t.tail.file, tail.filterExtent))
	}
}

// filterDepth is the number of leading tuple elements up to which the prefixes of keys are in a filter. A scan of such a
// prefix, as for the rows of one customer, then skips the runs that have none.
const filterDepth = 2

// listPrefixes yields the prefixes of key that end with one of its first filterDepth elements, shortest first.
func listPrefixes(key []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		end := min(keys.PrefixLength, len(key))
		for range filterDepth {
			length := keys.GetElementLength(key[end:])
			end += length
			if length == 0 || !yield(key[:end]) {
				return
			}
		}
	}
}

// spanPrefix is the longest result of listPrefixes that all keys of a span start with. depth is 0 if there is none.
type spanPrefix struct {
	hash  uint64
	depth byte
}

func findSpanPrefix(span keys.Span) (found spanPrefix) {
	var longest []byte
	for prefix := range listPrefixes(span.Start) {
		shared, last := getSharedLength(prefix, span.End), len(prefix)-1
		isPrefixEnd := shared == last && len(span.End) == len(prefix) && span.End[last]-1 == prefix[last]
		if shared < len(prefix) && !isPrefixEnd {
			break
		}
		longest, found.depth = prefix, found.depth+1
	}
	found.hash = hashKey(longest)
	return found
}

// excludesPrefix reports whether a filter in memory shows that t has no key with prefix.
func (r *Read) excludesPrefix(t *table, tail *tableTail, prefix spanPrefix) bool {
	if prefix.depth == 0 || len(tail.filterDepth) == 0 || tail.filterDepth[0] < prefix.depth {
		return false
	}
	filter := r.findFilter(t, tail)
	return len(filter) > 0 && !mayContain(filter, prefix.hash)
}
