package keys

import "encoding/binary"

// Abbreviation is the first 20 bytes of a key or route, padded with zeros. An array of them decides most comparisons of
// a search without a cache miss for the key itself.
type Abbreviation struct {
	high, middle uint64
	low          uint32
	// Index is for the owner of the array, to find the whole key. It takes no part in comparisons.
	Index uint32
}

// Abbreviate returns the abbreviation of key.
func Abbreviate(key []byte, index uint32) Abbreviation {
	return Abbreviation{loadPadded(key, 0), loadPadded(key, 8), uint32(loadPadded(key, 16) >> 32), index}
}

// loadPadded returns the 8 bytes of key at offset, padded with zeros. A load from a padded copy would wait for its stores.
func loadPadded(key []byte, offset int) (word uint64) {
	if len(key) >= 8 {
		last := min(offset, len(key)-8)
		return binary.BigEndian.Uint64(key[last:]) << (8 * uint(offset-last))
	}
	for index := offset; index < len(key); index++ {
		word |= uint64(key[index]) << (56 - 8*uint(index))
	}
	return word
}

// IsBelow reports whether the key of a is below that of b. If isKnown is false, only the whole keys can tell.
func (a *Abbreviation) IsBelow(b *Abbreviation) (isBelow, isKnown bool) {
	switch {
	case a.high != b.high:
		return a.high < b.high, true
	case a.middle != b.middle:
		return a.middle < b.middle, true
	}
	return a.low < b.low, a.low != b.low
}
