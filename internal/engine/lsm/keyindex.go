package lsm

import (
	"bytes"
	"encoding/binary"
	"sort"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

// keyIndex holds the last key and the highest commit of consecutive blocks.
type keyIndex struct {
	// The last key of each block is keyPrefix and a part of keySuffixes, whose 32-bit end is in keyEnds.
	keyPrefix, keyEnds, keySuffixes []byte
	// commits is empty if all blocks have the highest commit of the whole.
	commits []byte
}

// addBlock must precede compress.
func (k *keyIndex) addBlock(lastKey []byte, newestCommit hlc.Timestamp) {
	k.keySuffixes = append(k.keySuffixes, lastKey...)
	k.keyEnds = binary.LittleEndian.AppendUint32(k.keyEnds, uint32(len(k.keySuffixes)))
	k.commits = binary.LittleEndian.AppendUint64(k.commits, newestCommit)
}

// compress stores the common prefix of the keys once, and omits the commits if all are equal.
func (k *keyIndex) compress() {
	count, first := k.getBlockCount(), k.getKeySuffix(0)
	k.keyPrefix = append(k.keyPrefix, first[:getSharedLength(first, k.getKeySuffix(count-1))]...)
	whole, start := k.keySuffixes, 0
	k.keySuffixes = whole[:0]
	for blockIndex := range count {
		end := int(binary.LittleEndian.Uint32(k.keyEnds[4*blockIndex:]))
		k.keySuffixes, start = append(k.keySuffixes, whole[start+len(k.keyPrefix):end]...), end
		binary.LittleEndian.PutUint32(k.keyEnds[4*blockIndex:], uint32(len(k.keySuffixes)))
	}
	if bytes.Equal(k.commits[8:], k.commits[:8*count-8]) {
		k.commits = k.commits[:0]
	}
}

// isOlderThan reports whether the index shows that all commits of a block are below timestamp.
func (k *keyIndex) isOlderThan(blockIndex int, timestamp hlc.Timestamp) bool {
	if len(k.commits) == 0 || timestamp == 0 {
		return false
	}
	commit := binary.LittleEndian.Uint64(k.commits[8*blockIndex:])
	return commit < timestamp && commit != 0 // 0 in an ingested table of version 1
}

func (k *keyIndex) getBlockCount() int { return len(k.keyEnds) / 4 }

func (k *keyIndex) getKeySuffix(blockIndex int) []byte {
	start := uint32(0)
	if blockIndex > 0 {
		start = binary.LittleEndian.Uint32(k.keyEnds[4*blockIndex-4:])
	}
	return k.keySuffixes[start:binary.LittleEndian.Uint32(k.keyEnds[4*blockIndex:])]
}

// cutPrefix returns key without keyPrefix, or else whether it sorts below (-1) or above (1) all last keys.
func (k *keyIndex) cutPrefix(key []byte) (suffix []byte, order int) {
	length := min(len(key), len(k.keyPrefix))
	return key[length:], bytes.Compare(key[:length], k.keyPrefix)
}

// endsBelow reports whether the last key of a block is below key.
func (k *keyIndex) endsBelow(blockIndex int, key []byte) bool {
	suffix, order := k.cutPrefix(key)
	return order > 0 || order == 0 && bytes.Compare(k.getKeySuffix(blockIndex), suffix) < 0
}

// search returns the first block whose last key is at or above key.
func (k *keyIndex) search(key []byte) int {
	suffix, order := k.cutPrefix(key)
	if order != 0 {
		return max(order, 0) * k.getBlockCount()
	}
	return sort.Search(k.getBlockCount(), func(index int) bool { return bytes.Compare(k.getKeySuffix(index), suffix) >= 0 })
}

// findBlocks returns the range of blocks that may hold keys of span.
func (k *keyIndex) findBlocks(span keys.Span) (first, end int) {
	return k.search(span.Start), min(k.search(span.End)+1, k.getBlockCount())
}
