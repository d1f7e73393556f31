// Package slab cuts short byte slices from shared chunks. New memory misses the processor's cache. Clearing a chunk overlaps
// those misses, where separate allocations would wait for each. Memory is never reused, so a slice may be retained.
package slab

const (
	chunkBytes = 2 << 10
	// A longer slice has an allocation of its own, so a chunk wastes at most an eighth.
	maxSharedBytes = chunkBytes / 8
)

// Slab is for one goroutine at a time. The zero value is ready for use.
type Slab struct{ free []byte }

// Allocate returns an empty slice, not nil, with exactly capacity. It may keep up to chunkBytes reachable.
func (s *Slab) Allocate(capacity int) []byte {
	if capacity > maxSharedBytes || capacity == 0 {
		return make([]byte, 0, capacity)
	} else if capacity > len(s.free) {
		s.free = make([]byte, chunkBytes)
	}
	allocated := s.free[:0:capacity]
	s.free = s.free[capacity:]
	return allocated
}

// Clone returns a copy of data, which is nil only if data is.
func (s *Slab) Clone(data []byte) []byte {
	if data == nil {
		return nil
	} else if len(data) > maxSharedBytes {
		return append([]byte(nil), data...)[:len(data):len(data)] // append clears nothing that it overwrites
	}
	return append(s.Allocate(len(data)), data...)
}
