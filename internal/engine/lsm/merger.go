package lsm

import (
	"bytes"
	"slices"

	"spate/internal/kv/keys"
)

// Bounds of the pages that one miss of a scan requests.
const (
	minReadAheadPages = 2
	maxReadAheadPages = 128
)

// merger iterates over the keys that layers have within a span of one index. A method that returns
// false has missed a block; the iteration then continues only with seek. Keys and records are immutable, except
// that those of a background read are valid only until the iteration moves.
type merger struct {
	read      *Read
	workspace *workspace
	span      keys.Span
	reverse   bool
	prefix    filterProbe
	cursors   []cursor // newest layer first
}

// addCursor reuses the buffers of a closed cursor. l may be nil if memory is not.
func (m *merger) addCursor(memory *memtable, l *layer) {
	m.cursors = slices.Grow(m.cursors, 1)[:len(m.cursors)+1]
	c := &m.cursors[len(m.cursors)-1]
	c.memory, c.layer = memory, l
}

// closeCursors removes the cursors, and their references to cached data.
func (m *merger) closeCursors() {
	for index := range m.cursors {
		c := &m.cursors[index]
		c.key, c.memory, c.layer, c.tail, c.leaf, c.data, c.packed, c.records, c.deferredKey = nil, nil, nil, nil, nil, nil, nil, nil, nil
	}
	m.cursors = m.cursors[:0]
}

func (m *merger) addLayers(layers []layer) {
	var excluded layerSet
	if m.prefix.depth > 0 {
		excluded = m.read.excludeLayers(layers, &m.prefix)
	}
	for index := range layers {
		if !excluded.contains(index) {
			m.addCursor(layers[index].memory, &layers[index])
		}
	}
}

// seek moves every cursor to the first key of m.span in the direction of the iteration.
// It takes each step for all cursors before the next, so that their misses of the processor's cache overlap.
func (m *merger) seek() bool {
	for index := range m.cursors {
		m.prefetchIndex(&m.cursors[index])
	}
	ok := true
	for index := range m.cursors {
		ok = m.startSeek(&m.cursors[index]) && ok
	}
	for index := range m.cursors {
		ok = m.finishSeek(&m.cursors[index]) && ok
	}
	return ok
}

// skipTo moves the iteration ahead to rest, which is the remaining part of m.span.
func (m *merger) skipTo(rest keys.Span) bool {
	m.span = rest
	ok := true
	for index := range m.cursors {
		if c := &m.cursors[index]; c.key != nil && !rest.Contains(c.key) {
			ok = m.startSeek(c) && m.finishSeek(c) && ok
		}
	}
	return ok
}

// findKey returns the next key, or nil at the end, and marks the cursors that are on it.
func (m *merger) findKey() []byte {
	var key []byte
	first := 0
	for index := range m.cursors {
		c := &m.cursors[index]
		if c.isCurrent = c.key != nil; !c.isCurrent {
			continue
		}
		order := -1
		if key != nil {
			order = bytes.Compare(c.key, key) * m.getStep()
		}
		if order < 0 {
			for ; first < index; first++ {
				m.cursors[first].isCurrent = false
			}
			key = c.key
		}
		c.isCurrent = order <= 0
	}
	return key
}

// advance moves past the key that findKey has returned.
func (m *merger) advance() bool {
	ok := true
	for index := range m.cursors {
		if c := &m.cursors[index]; c.isCurrent {
			ok = m.advanceCursor(c) && ok
		}
	}
	return ok
}

func (m *merger) getStep() int {
	if m.reverse {
		return -1
	}
	return 1
}

// getOrigin returns the bound of the span at which the iteration starts.
func (m *merger) getOrigin() []byte {
	if m.reverse {
		return m.span.End
	}
	return m.span.Start
}

func (m *merger) isPastEnd(key []byte) bool {
	if m.reverse {
		return bytes.Compare(key, m.span.Start) < 0
	}
	return bytes.Compare(key, m.span.End) >= 0
}
