package lsm

import "bytes"

// A read normally decodes only the entries of a packed block that it needs. Unpacking the whole block costs several times
// as much and pays only if the block is read often. So each workspace charges its reads of packed blocks, in units of
// bytes decompressed, and the read that reaches unpackCost unpacks its block and caches it. See journal/decisions/packed-reads.md.
const (
	unpackCost = 32 << 10
	seekCost   = 512
	resumeCost = 64
	// passCost is that of a block which a scan enters from its predecessor, and probably reads whole.
	passCost = unpackCost / 4
)

// unpackIfDue returns the block of source, or nil if that is packed and stays so. It charges cost for a packed one.
func (w *workspace) unpackIfDue(read *Read, source *blockSource, cost int) dataBlock {
	if source.packed == nil {
		return source.data
	}
	w.packedReadCost += cost
	if w.packedReadCost < unpackCost || read.isBackground {
		return nil
	}
	w.packedReadCost %= unpackCost
	data := w.stream.unpackBlock(source.packed)
	read.cache.insertUnpacked(data, source.unpackedPointer)
	return data
}

// recentStream is the position of a point read in a packed block. The next one often continues from there, as in an UPDATE of a range.
type recentStream struct {
	// source is the first byte of the packed block.
	source *byte
	entryStream
}

// findRecords returns the records of key in a block, or nil.
func (w *workspace) findRecords(read *Read, source *blockSource, key []byte, hash uint64) []byte {
	data, packed := source.data, source.packed
	var recent *recentStream
	if packed != nil {
		recent = w.findRecentStream(packed, key)
		cost := resumeCost
		if recent == nil {
			cost = seekCost + len(packed)
		}
		data = w.unpackIfDue(read, source, cost)
	}
	if data != nil {
		return data.findRecords(key, hash)
	}
	if recent == nil {
		w.openedStreamCount++
		recent = &w.recentStreams[w.openedStreamCount%len(w.recentStreams)]
		recent.source = &packed[0]
		recent.open(packed)
		found := recent.seek(key)
		if !found {
			recent.source = nil
			return nil
		}
	}
	for len(recent.rest) > 0 && bytes.Compare(recent.key, key) < 0 {
		recent.next()
	}
	if !bytes.Equal(recent.key, key) {
		return nil
	}
	return w.concatenate(recent.records, nil)
}

// findRecentStream returns a stream of packed that has not passed key, or nil.
func (w *workspace) findRecentStream(packed, key []byte) *recentStream {
	for index := range w.recentStreams {
		if recent := &w.recentStreams[index]; recent.source == &packed[0] && bytes.Compare(recent.key, key) <= 0 {
			return recent
		}
	}
	return nil
}

// entryStream reads the entries of one packed block in key order.
type entryStream struct {
	// key and records are those of the current entry, and valid until the next call.
	key, records []byte
	// rest holds the following entries, within buffer.
	rest, buffer []byte
}

// open returns the size and the entry count of the unpacked block. The checksum of packed must have been verified.
func (s *entryStream) open(packed []byte) (blockBytes, entryCount uint64) {
	s.buffer = decompressBlock(s.buffer, packed)
	blockBytes, rest := cutUvarint(s.buffer)
	entryCount, s.rest = cutUvarint(rest)
	s.key = s.key[:0]
	return blockBytes, entryCount
}

// cutEntry splits the first entry from entries. The first byte of suffix is a difference if the previous key is longer than shared.
func cutEntry(entries []byte) (shared int, suffix, records, rest []byte) {
	length, rest := cutUvarint(entries)
	suffix, rest = cutPrefixed(rest)
	records, rest = cutPrefixed(rest)
	return int(length), suffix, records, rest
}

// next moves to the following entry and reports whether there is one.
func (s *entryStream) next() bool {
	entries := s.rest
	if len(entries) == 0 {
		return false
	}
	// Most keys differ from their predecessor only in the last byte.
	if last := len(s.key) - 1; len(entries) > 3 && int(entries[0]) == last && entries[1] == 1 && entries[0]|entries[3] < 0x80 {
		end := 4 + int(entries[3])
		s.key[last] += entries[2]
		s.records, s.rest = entries[4:end:end], entries[end:]
		return true
	}
	shared, suffix, records, rest := cutEntry(entries)
	var base byte
	if shared < len(s.key) {
		base = s.key[shared]
	}
	s.key, s.records, s.rest = append(s.key[:shared], suffix...), records, rest
	s.key[shared] += base
	return true
}

// seek moves a stream that has just been opened to the first entry at or above target, and reports whether there is one.
func (s *entryStream) seek(target []byte) bool {
	// The keys that it passes are never assembled. The last one starts with target[:matched], and then has base or ends.
	matched, base := 0, byte(0)
	for entries := s.rest; ; {
		if matched < len(target) {
			entries, base = skipLowerEntries(entries, matched, base, target[matched])
		}
		if len(entries) == 0 {
			return false
		}
		shared, suffix, records, rest := cutEntry(entries)
		entries = rest
		if shared > matched {
			continue
		} else if shared < matched {
			base = target[shared]
		}
		suffix[0] += base
		length := getSharedLength(suffix, target[shared:])
		matched, base = shared+length, 0
		if length < len(suffix) {
			base = suffix[length]
		}
		if matched == len(target) || base > target[matched] {
			s.key, s.records, s.rest = append(append(s.key, target[:shared]...), suffix...), records, rest
			return true
		}
	}
}

// skipLowerEntries is the fast path of seek. It passes entries whose lengths take one byte each, while their keys have
// the first matched bytes of the target and then a byte below limit. base is that byte in the last key passed.
func skipLowerEntries(entries []byte, matched int, base, limit byte) (rest []byte, lastBase byte) {
	offset := 0
	for offset+2 < len(entries) {
		shared, suffixLength := int(entries[offset]), int(entries[offset+1])
		if shared|suffixLength >= 0x80 || shared < matched {
			break
		}
		recordsLength, current := int(entries[offset+2+suffixLength]), base
		if shared == matched {
			current += entries[offset+2]
		}
		if recordsLength >= 0x80 || current >= limit {
			break
		}
		offset, base = offset+3+suffixLength+recordsLength, current
	}
	return entries[offset:], base
}
