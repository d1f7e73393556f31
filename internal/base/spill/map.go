package spill

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	// EntryBytes is the size of an encoded Entry.
	EntryBytes = len(Digest{}) + 4
	pageBytes  = 4 << 10
)

// Digest stands for a key of any length.
type Digest [16]byte

// NewDigest returns the start of the SHA-256 of key.
func NewDigest(key []byte) Digest {
	sum := sha256.Sum256(key)
	return Digest(sum[:len(Digest{})])
}

// getHash returns the bits that select the page of d.
func (d Digest) getHash() uint64 { return binary.LittleEndian.Uint64(d[:]) }

// Entry is a key of a Map with its value.
type Entry struct {
	Key   Digest
	Value uint32
}

// Encode is the inverse of DecodeEntry.
func (e Entry) Encode() []byte {
	return binary.LittleEndian.AppendUint32(append(make([]byte, 0, EntryBytes), e.Key[:]...), e.Value)
}

// DecodeEntry returns the entry at the start of data.
func DecodeEntry(data []byte) Entry {
	return Entry{Digest(data), binary.LittleEndian.Uint32(data[len(Digest{}):])}
}

// Map is an extendible hash table in an Array. An absent key has the value 0. The zero value is empty. All calls must pass the same
// pool, and Clear must follow the last. After an error, only Clear is valid.
type Map struct {
	data  Array
	pages []pageHeader
	// directory maps the low bits of a hash to an index of pages. Its length is a power of two.
	directory []uint32
	buffer    []byte
}

// pageHeader describes a page whose keys agree in the low depth bits of their hashes.
type pageHeader struct{ depth, byteCount uint16 }

// findEntry reads the page of key into m.buffer. offset is that of its entry there, or len(m.buffer) if it is absent.
func (m *Map) findEntry(key Digest) (page, offset int, err error) {
	if m.pages == nil {
		m.pages, m.directory, m.buffer = []pageHeader{{}}, []uint32{0}, make([]byte, pageBytes)
	}
	page = int(m.directory[key.getHash()%uint64(len(m.directory))])
	m.buffer = m.buffer[:m.pages[page].byteCount]
	err = m.data.ReadAt(m.buffer, page*pageBytes)
	for offset < len(m.buffer) && Digest(m.buffer[offset:]) != key {
		offset += EntryBytes
	}
	return page, offset, err
}

// GetValue returns the value of key.
func (m *Map) GetValue(key Digest) (uint32, error) {
	_, offset, err := m.findEntry(key)
	if err != nil || offset == len(m.buffer) {
		return 0, err
	}
	return DecodeEntry(m.buffer[offset:]).Value, nil
}

// SwapValue stores entry, and returns the previous value of its key.
func (m *Map) SwapValue(pool *Pool, entry Entry) (previous uint32, _ error) {
	page, offset, err := m.findEntry(entry.Key)
	for err == nil && offset+EntryBytes > pageBytes {
		if err = m.splitPage(pool, page, entry.Key.getHash()); err == nil {
			page, offset, err = m.findEntry(entry.Key)
		}
	}
	if err != nil {
		return 0, err
	}
	if offset < len(m.buffer) {
		previous = DecodeEntry(m.buffer[offset:]).Value
	} else {
		m.pages[page].byteCount += uint16(EntryBytes)
	}
	return previous, m.data.WriteAt(pool, entry.Encode(), page*pageBytes+offset)
}

// splitPage moves about half of page, which is in m.buffer and is the page of hash, to a new page.
func (m *Map) splitPage(pool *Pool, page int, hash uint64) error {
	depth, newPage := m.pages[page].depth, len(m.pages)
	bit := uint64(1) << depth
	if uint64(len(m.directory)) == bit {
		m.directory = append(m.directory, m.directory...)
	}
	for index := hash%bit + bit; index < uint64(len(m.directory)); index += 2 * bit {
		m.directory[index] = uint32(newPage)
	}
	kept, moved := m.buffer[:0], make([]byte, 0, pageBytes)
	for entry := range slices.Chunk(m.buffer, EntryBytes) {
		if Digest(entry).getHash()&bit == 0 {
			kept = append(kept, entry...)
		} else {
			moved = append(moved, entry...)
		}
	}
	m.pages[page] = pageHeader{depth + 1, uint16(len(kept))}
	m.pages = append(m.pages, pageHeader{depth + 1, uint16(len(moved))})
	if err := m.data.WriteAt(pool, kept, page*pageBytes); err != nil {
		return err
	}
	return m.data.WriteAt(pool, moved, newPage*pageBytes)
}

// Clear removes all entries.
func (m *Map) Clear(pool *Pool) {
	m.data.Clear(pool)
	*m = Map{}
}
