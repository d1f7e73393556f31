package fifo

// minRingLength is a power of two.
const minRingLength = 16

// Map is a map for sequence numbers that mostly leave in order. It keeps consecutive keys in consecutive slots, so they share
// cache lines, where a hash table has a cache miss for each. The zero value is empty. Key 0 is never present.
type Map[V any] struct {
	// ring is indexed by the low bits of the key. displaced holds the entries whose slot a later key has taken.
	ring      []mapEntry[V]
	displaced map[uint64]V
	count     int
}

type mapEntry[V any] struct {
	key   uint64
	value V
}

// Len returns the number of entries.
func (m *Map[V]) Len() int { return m.count }

// Add inserts key, which must be absent and not 0.
func (m *Map[V]) Add(key uint64, value V) {
	m.count++
	if 2*m.count > len(m.ring) {
		previous := m.ring
		m.ring = make([]mapEntry[V], max(minRingLength, 2*len(previous)))
		for _, entry := range previous {
			if entry.key != 0 {
				*m.getSlot(entry.key) = entry
			}
		}
	}
	slot := m.getSlot(key)
	if slot.key != 0 {
		if m.displaced == nil {
			m.displaced = map[uint64]V{}
		}
		m.displaced[slot.key] = slot.value
	}
	*slot = mapEntry[V]{key, value}
}

func (m *Map[V]) getSlot(key uint64) *mapEntry[V] { return &m.ring[key&uint64(len(m.ring)-1)] }

// Get returns the value of key.
func (m *Map[V]) Get(key uint64) (value V, isPresent bool) {
	if m.count == 0 || key == 0 {
		return value, false
	}
	if slot := m.getSlot(key); slot.key == key {
		return slot.value, true
	}
	value, isPresent = m.displaced[key]
	return value, isPresent
}

// Take removes key and returns its value.
func (m *Map[V]) Take(key uint64) (value V, isPresent bool) {
	value, isPresent = m.Get(key)
	if !isPresent {
		return value, false
	}
	m.count--
	if slot := m.getSlot(key); slot.key == key {
		*slot = mapEntry[V]{}
	} else {
		delete(m.displaced, key)
	}
	return value, true
}

// Values is an iterator over the values, in no particular order.
func (m *Map[V]) Values(yield func(V) bool) {
	for _, entry := range m.ring {
		if entry.key != 0 && !yield(entry.value) {
			return
		}
	}
	for _, value := range m.displaced {
		if !yield(value) {
			return
		}
	}
}
