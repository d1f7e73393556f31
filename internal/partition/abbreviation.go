package partition

import (
	"bytes"
	"encoding/binary"
)

const abbreviationBytes = 20

// abbreviation is the start of a key, padded with zeros, as big-endian integers. It decides most comparisons without a
// cache miss for the key itself.
type abbreviation struct {
	high, middle uint64
	low          uint32
	// rowIndex locates the whole key in a memtable.
	rowIndex uint32
}

func abbreviateKey(key []byte, rowIndex uint32) abbreviation {
	var padded [abbreviationBytes]byte
	copy(padded[:], key)
	return abbreviation{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:]), binary.BigEndian.Uint32(padded[16:]), rowIndex}
}

// isBelow reports whether the key of stored is below key, whose abbreviation is target.
func (m *memtable) isBelow(stored, target *abbreviation, key []byte) bool {
	switch {
	case stored.high != target.high:
		return stored.high < target.high
	case stored.middle != target.middle:
		return stored.middle < target.middle
	case stored.low != target.low:
		return stored.low < target.low
	}
	return bytes.Compare(m.getKey(stored.rowIndex), key) < 0
}
