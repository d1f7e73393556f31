package lsm

import (
	"encoding/binary"
	"iter"
	"slices"
	"sort"
	"sync/atomic"

	"spate/internal/kv/keys"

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
	var probe filterProbe
	for _, hash := range hashes {
		probe.setHash(hash)
		probe.setBits(buffer[start:])
	}
	return buffer
}

// filterProbe is a key, or a prefix of keys, prepared for testing against many filters.
type filterProbe struct {
	hash uint64
	// masks has the bits of hash in a bucket.
	masks [filterBucketBytes / 8]uint64
	// depth is the number of tuple elements of a prefix, and 0 for a key.
	depth byte
}

func (p *filterProbe) setHash(hash uint64) {
	p.hash = hash
	for word := range p.masks {
		p.masks[word] = 1<<(uint32(hash)*filterSalts[2*word]>>27) | 1<<32<<(uint32(hash)*filterSalts[2*word+1]>>27)
	}
}

func (p *filterProbe) setBits(filter []byte) {
	bucket := getFilterBucket(filter, p.hash)
	for word, mask := range &p.masks {
		binary.LittleEndian.PutUint64(bucket[8*word:], binary.LittleEndian.Uint64(bucket[8*word:])|mask)
	}
}

// getUnsetBits returns 0 if filter may contain p.
func (p *filterProbe) getUnsetBits(filter []byte) uint64 {
	bucket := getFilterBucket(filter, p.hash)
	return p.masks[0]&^binary.LittleEndian.Uint64(bucket[:]) | p.masks[1]&^binary.LittleEndian.Uint64(bucket[8:]) |
		p.masks[2]&^binary.LittleEndian.Uint64(bucket[16:]) | p.masks[3]&^binary.LittleEndian.Uint64(bucket[24:])
}

// layerSet has a bit for each of the first 64 layers of a segment.
type layerSet uint64

func (s layerSet) contains(index int) bool { return s>>index&1 != 0 }

// excludeLayers returns the runs of one table whose cached tail shows that they lack probe. No branch depends on a
// filter's contents, so the processor overlaps the cache misses of all layers.
func (r *Read) excludeLayers(layers []layer, probe *filterProbe) (excluded layerSet) {
	if r.pins != nil {
		return 0
	}
	for index := range layers {
		tables := layers[index].tables
		if len(tables) != 1 {
			continue
		}
		found := tables[0].cachedPointer.Load()
		if found == nil || len(found.tail.filter) == 0 || found.tail.prefixDepth < probe.depth {
			continue
		}
		found.recordUse()
		unset := probe.getUnsetBits(found.tail.filter)
		excluded |= layerSet(unset|-unset) >> 63 << index
	}
	return excluded
}

// filterPart is the state of the filter of some consecutive pages.
type filterPart struct {
	cachedPointer atomic.Pointer[block]
	// searchedFilterCount is cache.filterCount when the cache last lacked the filter.
	searchedFilterCount atomic.Uint32
}

// findFilterPart returns the part of the filter of t that covers a block. It requires that there are parts.
func (t *table) findFilterPart(tail *tableTail, blockIndex int) (*filterPart, blockAddress) {
	index := sort.Search(len(tail.filterParts)-1, func(index int) bool {
		return int(binary.LittleEndian.Uint32(tail.filterStarts[4*index:])) > blockIndex
	})
	return &tail.filterParts[index], decodeExtent(t.tail.file, tail.filterExtents[index*extentBytes:])
}

// findFilter returns the filter that covers a block of t, or nil if there is none in memory.
func (r *Read) findFilter(t *table, tail *tableTail, blockIndex int) []byte {
	if len(tail.filterExtents) == 0 {
		return tail.filter
	}
	part, address := t.findFilterPart(tail, blockIndex)
	found := part.cachedPointer.Load()
	if filterCount := r.cache.filterCount.Load(); found == nil && address.length > 0 && part.searchedFilterCount.Load() != filterCount {
		found = r.cache.find(address, &part.cachedPointer)
		part.searchedFilterCount.Store(filterCount)
	}
	if found == nil {
		return nil
	}
	found.recordUse()
	return found.payload
}

// recordAbsence records that a read of t found nothing, which the filter could have said without a page.
func (t *tableTail) recordAbsence() {
	if len(t.filterExtents) > 0 && !t.needsFilter.Load() {
		t.needsFilter.Store(true)
	}
}

// requestFilter adds the filter that covers a block of t to the miss of its page, if filters have been useful in t.
func (r *Read) requestFilter(t *table, tail *tableTail, blockIndex int) {
	if !tail.needsFilter.Load() {
		return
	}
	if part, address := t.findFilterPart(tail, blockIndex); address.length > 0 && part.cachedPointer.Load() == nil {
		r.missing = append(r.missing, address)
	}
}

// appendFilters appends the parts of the filter that cover pages, which ascend. Each part follows its pages in the file.
func (t *tableTail) appendFilters(addresses, pages []blockAddress) []blockAddress {
	for extent := range slices.Chunk(t.filterExtents, extentBytes) {
		if len(pages) == 0 {
			break
		}
		part := decodeExtent(pages[0].file, extent)
		coveredCount := sort.Search(len(pages), func(index int) bool { return pages[index].offset >= part.offset })
		if coveredCount > 0 && part.length > 0 {
			addresses = append(addresses, part)
		}
		pages = pages[coveredCount:]
	}
	return addresses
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

// findSpanPrefix returns the longest result of listPrefixes that all keys of span start with. Its depth is 0 if there is none.
func findSpanPrefix(span keys.Span) (found filterProbe) {
	var longest []byte
	for prefix := range listPrefixes(span.Start) {
		shared, last := getSharedLength(prefix, span.End), len(prefix)-1
		isPrefixEnd := shared == last && len(span.End) == len(prefix) && span.End[last]-1 == prefix[last]
		if shared < len(prefix) && !isPrefixEnd {
			break
		}
		longest, found.depth = prefix, found.depth+1
	}
	found.setHash(hashKey(longest))
	return found
}

// excludesPrefix reports whether a filter in memory shows that t has no key with prefix from start upward. The first such key would be
// in the block that the tail gives for start.
func (r *Read) excludesPrefix(t *table, tail *tableTail, prefix *filterProbe, start []byte) bool {
	if prefix.depth == 0 || tail.prefixDepth < prefix.depth {
		return false
	} else if tail.excludesElements(start, int(prefix.depth)) {
		return true
	}
	blockIndex := 0
	if len(tail.filterStarts) > 0 {
		blockIndex = tail.search(start)
	}
	filter := r.findFilter(t, tail, blockIndex)
	return len(filter) > 0 && prefix.getUnsetBits(filter) != 0
}
