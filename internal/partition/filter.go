package partition

import (
	"encoding/binary"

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
