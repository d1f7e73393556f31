package partition

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sort"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"spate/internal/hlc"
	"spate/internal/keys"
)

const (
	formatVersion = 1
	fileMagic     = "SPATESF"
	// A trailer is the block type, the format version and the checksum.
	trailerBytes = 6
	// An index entry is the block's offset, length, highest commit and the end of its last key.
	indexEntryBytes = 20
)

type blockType uint8

const (
	typeData blockType = iota + 1
	typeTail
	typeHistory
	typeRemainder
)

// blockAddress locates a block, trailer included.
type blockAddress struct {
	file           FileID
	offset, length uint32
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// computeChecksum includes the location, so that an intact block from elsewhere is rejected too.
func computeChecksum(data []byte, file FileID, offset uint32) uint32 {
	return crc32.Update(uint32(file.Node)*0x9e3779b1^uint32(file.Sequence)*0x85ebca6b^offset, castagnoli, data)
}

// appendTrailer completes the block that starts at buffer[offset].
func appendTrailer(buffer []byte, kind blockType, file FileID, offset uint32) []byte {
	buffer = append(buffer, byte(kind), formatVersion)
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[offset:], file, offset))
}

// verifyTrailer returns the payload of a block. Decoders trust a payload that it has accepted.
func verifyTrailer(data []byte, file FileID, offset uint32) ([]byte, blockType, error) {
	end := len(data) - trailerBytes
	if end < 0 || binary.LittleEndian.Uint32(data[end+2:]) != computeChecksum(data[:end+2], file, offset) {
		return nil, 0, fmt.Errorf("%w: checksum mismatch in %d bytes at offset %d", ErrCorrupt, len(data), offset)
	}
	if version := data[end+1]; version != formatVersion {
		return nil, 0, fmt.Errorf("block at offset %d has format version %d, expected %d", offset, version, formatVersion)
	}
	return data[:end:end], blockType(data[end]), nil
}

// dataBlock holds entries in key order, the low byte of each key's hash, the 16-bit offset of each
// entry, and their count. An entry is a length-prefixed key and its records. Keys are stored whole,
// so that reads return them in place.
type dataBlock []byte

func (b dataBlock) getCount() int { return int(binary.LittleEndian.Uint16(b[len(b)-2:])) }

func (b dataBlock) getEntry(slot int) (key, records []byte) {
	count := b.getCount()
	end, offsets := len(b)-2-3*count, b[len(b)-2-2*(count-slot):]
	if len(offsets) > 4 {
		end = int(binary.LittleEndian.Uint16(offsets[2:]))
	}
	return cutPrefixed(b[binary.LittleEndian.Uint16(offsets):end])
}

// findRecords returns the records of key, or nil. It touches fewer cache lines than search.
func (b dataBlock) findRecords(key []byte, hash uint64) []byte {
	count := b.getCount()
	tags := b[len(b)-2-3*count:][:count]
	for slot := 0; ; slot++ {
		distance := bytes.IndexByte(tags[slot:], byte(hash))
		if distance < 0 {
			return nil
		}
		slot += distance
		if storedKey, records := b.getEntry(slot); bytes.Equal(storedKey, key) {
			return records
		}
	}
}

// search returns the slot of the first entry at or above key.
func (b dataBlock) search(key []byte) int {
	low, high := 0, b.getCount()
	offsets := b[len(b)-2-2*high:]
	for low < high {
		middle := (low + high) >> 1
		length, rest := cutUvarint(b[binary.LittleEndian.Uint16(offsets[2*middle:]):])
		if bytes.Compare(rest[:length], key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// tableTail is the decoded index and filter of a table.
type tableTail struct {
	filter   []byte
	entries  []byte
	lastKeys []byte
	// inline is the only block of a small table.
	inline dataBlock
	// blocks caches the cache lookup of each data block.
	blocks []atomic.Pointer[block]
	// regions has an element for each regionBlockCount blocks.
	regions []region
	// indexes lists the IDs of the indexes with keys in the table, 4 bytes each.
	indexes                   []byte
	lowestRoute, highestRoute []byte
}

func (t *tableTail) listSections() [7]*[]byte {
	return [...]*[]byte{&t.filter, &t.indexes, &t.entries, &t.lastKeys, &t.lowestRoute, &t.highestRoute, (*[]byte)(&t.inline)}
}

func (t *tableTail) appendEncoded(buffer []byte) []byte {
	for _, section := range t.listSections() {
		buffer = appendPrefixed(buffer, *section)
	}
	return buffer
}

func (t *tableTail) decode(payload []byte) {
	for _, section := range t.listSections() {
		*section, payload = cutPrefixed(payload)
	}
	if !t.isInline() {
		t.blocks = make([]atomic.Pointer[block], t.getBlockCount())
		t.regions = make([]region, (t.getBlockCount()+regionBlockCount-1)/regionBlockCount)
	}
}

func (t *tableTail) addBlock(address blockAddress, newestCommit hlc.Timestamp, lastKey []byte) {
	t.lastKeys = append(t.lastKeys, lastKey...)
	t.entries = binary.LittleEndian.AppendUint32(t.entries, uint32(len(t.lastKeys)))
	t.entries = binary.LittleEndian.AppendUint32(t.entries, address.offset)
	t.entries = binary.LittleEndian.AppendUint32(t.entries, address.length)
	t.entries = binary.LittleEndian.AppendUint64(t.entries, newestCommit)
}

func (t *tableTail) isInline() bool { return len(t.inline) > 0 }

func (t *tableTail) getBlockCount() int { return len(t.entries) / indexEntryBytes }

func (t *tableTail) getLastKey(blockIndex int) []byte {
	start := uint32(0)
	if blockIndex > 0 {
		start = binary.LittleEndian.Uint32(t.entries[(blockIndex-1)*indexEntryBytes:])
	}
	return t.lastKeys[start:binary.LittleEndian.Uint32(t.entries[blockIndex*indexEntryBytes:])]
}

func (t *tableTail) getAddress(file FileID, blockIndex int) blockAddress {
	entry := t.entries[blockIndex*indexEntryBytes:]
	return blockAddress{file, binary.LittleEndian.Uint32(entry[4:]), binary.LittleEndian.Uint32(entry[8:])}
}

func (t *tableTail) getNewestCommit(blockIndex int) hlc.Timestamp {
	return binary.LittleEndian.Uint64(t.entries[blockIndex*indexEntryBytes+12:])
}

// search returns the first block whose last key is at or above key.
func (t *tableTail) search(key []byte) int {
	return sort.Search(t.getBlockCount(), func(index int) bool { return bytes.Compare(t.getLastKey(index), key) >= 0 })
}

// findBlocks returns the range of blocks that may hold keys of span.
func (t *tableTail) findBlocks(span keys.Span) (first, end int) {
	return t.search(span.Start), min(t.search(span.End)+1, t.getBlockCount())
}

// visitBlocks calls visit once for each block that may hold keys within routes, ascending.
func (t *tableTail) visitBlocks(routes keys.Span, visit func(blockIndex int)) {
	next := 0
	for _, index := range t.appendIndexes(nil) {
		first, end := t.findBlocks(getKeySpan(index, routes))
		for next = max(next, first); next < end; next++ {
			visit(next)
		}
	}
}

func (t *tableTail) hasIndex(index keys.IndexID) bool {
	for rest := t.indexes; len(rest) > 0; rest = rest[keys.IndexLength:] {
		if keys.GetIndex(rest) == index {
			return true
		}
	}
	return false
}

func (t *tableTail) appendIndexes(indexes []keys.IndexID) []keys.IndexID {
	for rest := t.indexes; len(rest) > 0; rest = rest[keys.IndexLength:] {
		indexes = append(indexes, keys.GetIndex(rest))
	}
	return indexes
}

func (t *tableTail) isWithin(routes keys.Span) bool {
	return routes.Contains(t.lowestRoute) && routes.Contains(t.highestRoute)
}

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

func appendFilter(buffer []byte, hashes []uint64) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, (len(hashes)*filterBitsPerKey/8/filterBucketBytes+1)*filterBucketBytes)...)
	for _, hash := range hashes {
		bucket := getFilterBucket(buffer[start:], hash)
		for word, salt := range &filterSalts {
			bit := uint32(hash) * salt >> 27
			bucket[4*word+int(bit>>3)] |= 1 << (bit & 7)
		}
	}
	return buffer
}

func (t *tableTail) mayContain(hash uint64) bool {
	bucket := getFilterBucket(t.filter, hash)
	for word, salt := range &filterSalts {
		if binary.LittleEndian.Uint32(bucket[4*word:])>>(uint32(hash)*salt>>27)&1 == 0 {
			return false
		}
	}
	return true
}
