package lsm

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/klauspost/compress/s2"

	"spate/internal/base/cpu"
)

// page holds consecutive packed blocks, the 16-bit offset of each, and their count. It is what one GET reads and what
// the cache keeps, so that a block costs a decompression instead of a storage round. See journal/decisions/compressed-pages.md.
type page []byte

func (p page) getBlock(position int) []byte {
	count := int(binary.LittleEndian.Uint16(p[len(p)-2:]))
	end, offsets := len(p)-2-2*count, p[len(p)-2-2*(count-position):]
	if position+1 < count {
		end = int(binary.LittleEndian.Uint16(offsets[2:]))
	}
	packed := p[binary.LittleEndian.Uint16(offsets):end]
	cpu.PrefetchSlice(packed[:min(len(packed), maxPrefetchedBlockBytes)])
	return packed
}

// packer compresses data blocks.
type packer struct{ entries, compressed []byte }

// packBlock returns the packed form of block, which is valid until the next call. Each key is stored as the length that it
// shares with its predecessor, and the rest with its first byte as a difference. Consecutive integer keys thus repeat.
func (p *packer) packBlock(block dataBlock) []byte {
	count := block.getCount()
	entries := binary.AppendUvarint(binary.AppendUvarint(p.entries[:0], uint64(len(block))), uint64(count))
	var previous []byte
	for slot := range count {
		key, records := block.getEntry(slot)
		shared := getSharedLength(previous, key)
		entries = appendPrefixed(binary.AppendUvarint(entries, uint64(shared)), key[shared:])
		if shared < len(previous) {
			entries[len(entries)-len(key)+shared] -= previous[shared]
		}
		entries, previous = appendPrefixed(entries, records), key
	}
	p.entries, p.compressed = entries, s2.Encode(p.compressed, entries)
	return p.compressed
}

func getSharedLength(a, b []byte) int {
	length := 0
	for ; length+8 <= min(len(a), len(b)); length += 8 {
		if difference := binary.LittleEndian.Uint64(a[length:]) ^ binary.LittleEndian.Uint64(b[length:]); difference != 0 {
			return length + bits.TrailingZeros64(difference)/8
		}
	}
	for length < len(a) && length < len(b) && a[length] == b[length] {
		length++
	}
	return length
}

// decompressBlock returns the front-coded entries of packed, in buffer if they fit.
func decompressBlock(buffer, packed []byte) []byte {
	entries, err := s2.Decode(buffer, packed)
	if err != nil {
		panic(fmt.Sprintf("partition: a block with a valid checksum cannot be decompressed: %v", err))
	}
	return entries
}

// unpackBlock reverses packBlock.
func (s *entryStream) unpackBlock(packed []byte) dataBlock {
	length, count := s.open(packed)
	block := make(dataBlock, length)
	tags, offsets := block[length-2-3*count:], block[length-2-2*count:]
	binary.LittleEndian.PutUint16(block[length-2:], uint16(count))
	output := block[:0]
	for slot := 0; s.next(); slot++ {
		binary.LittleEndian.PutUint16(offsets[2*slot:], uint16(len(output)))
		output = append(appendPrefixed(output, s.key), s.records...)
		tags[slot] = byte(hashKey(s.key))
	}
	return block
}
