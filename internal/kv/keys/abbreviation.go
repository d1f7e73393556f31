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
	var padded [20]byte
	copy(padded[:], key)
	return Abbreviation{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:]), binary.BigEndian.Uint32(padded[16:]), index}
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
