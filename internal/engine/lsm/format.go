package lsm

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"spate/internal/base/cpu"
)

const (
	formatVersion = 4
	fileMagic     = "SPATESF"
	// A trailer is the block type, the format version and the checksum.
	trailerBytes = 6
	// maxPrefetchedBlockBytes load faster than the dependent cache misses of a binary search in them.
	maxPrefetchedBlockBytes = 4 << 10
)

type blockType uint8

const (
	typeData blockType = iota + 1
	typeVersion1Tail
	typeHistory
	typeRemainder
	typePage
	typeTail
	typeFilter
	typeBlob
	typeCompressedBlob
	typeLeaf
	typeCount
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
	if version := data[end+1]; version > formatVersion {
		return nil, 0, fmt.Errorf("block at offset %d has format version %d, expected at most %d: upgrade Spate", offset, version, formatVersion)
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
	const typicalTrailerBytes = 512
	cpu.PrefetchSlice(b[max(len(b)-typicalTrailerBytes, 0):])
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

// prefetch prepares a search.
func (b dataBlock) prefetch() {
	if len(b) <= maxPrefetchedBlockBytes {
		cpu.PrefetchSlice(b)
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
