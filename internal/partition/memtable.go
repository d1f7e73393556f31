package partition

import (
	"bytes"
	"math"
	"slices"

	"spate/internal/hlc"
	"spate/internal/keys"
	"spate/internal/row"
)

const (
	leafCapacity  = 64
	minChunkBytes = 256
	maxChunkBytes = 64 << 10
	// A value of at least retainBytes is retained instead of copied.
	retainBytes = 2 << 10

	// Approximate memory per element, slack of the containers included.
	rowOverheadBytes     = 72
	versionOverheadBytes = 48
	sumOverheadBytes     = 32
)

// arena is append-only storage for byte strings, addressed without pointers.
type arena struct {
	chunks  [][]byte
	current int // the chunk that small strings are appended to
	scratch []byte
}

type extent struct{ chunk, start, end uint32 }

func (a *arena) add(data []byte) extent {
	if len(data) >= retainBytes {
		a.chunks = append(a.chunks, data)
		return extent{uint32(len(a.chunks) - 1), 0, uint32(len(data))}
	}
	chunk := a.chunks[a.current]
	if cap(chunk)-len(chunk) < len(data) {
		chunk = make([]byte, 0, max(len(data), min(2*cap(chunk), maxChunkBytes)))
		a.current, a.chunks = len(a.chunks), append(a.chunks, nil)
	}
	a.chunks[a.current] = append(chunk, data...)
	return extent{uint32(a.current), uint32(len(chunk)), uint32(len(chunk) + len(data))}
}

// addSum adds the sum of two deltas.
func (a *arena) addSum(first, second []byte) extent {
	sum := row.AppendSum(a.scratch[:0], first, second)
	if len(sum) < retainBytes {
		a.scratch = sum
	} else {
		a.scratch = nil
	}
	return a.add(sum)
}

func (a *arena) get(e extent) []byte { return a.chunks[e.chunk][e.start:e.end:e.end] }

// memtable holds unflushed versions in arrays without pointers, which the garbage collector does
// not scan. Reads change nothing, so a frozen memtable can be shared between goroutines.
type memtable struct {
	// slots is a hash table with linear probing: the low half of the key's hash above the row index plus 1.
	slots []uint64
	// leaves is a B+ tree of two levels: the rows in key order. No leaf is empty.
	leaves   []leaf
	rows     []memoryRow
	versions []memoryVersion // element 0 is unused, so that index 0 ends a chain
	sums     []memorySum
	arena    arena

	newestCommit hlc.Timestamp
	bytes        int64
}

type leaf struct {
	// last is a copy of the last entry. The Index of an entry is that of its row.
	last    keys.Abbreviation
	entries []keys.Abbreviation
}

type memoryRow struct {
	key    extent
	newest uint32
}

// memoryVersion is an element of a row's chain. The chain is in the order of application, not of
// commit, so a late delta invalidates no sum.
type memoryVersion struct {
	commit, proposal hlc.Timestamp
	columns          row.Mask
	value            extent
	previous         uint32
	sum              uint32 // only for a Delta
	kind             Kind
}

// memorySum combines a delta with those applied before it, back to the Put or Delete at base.
type memorySum struct {
	commit, proposal hlc.Timestamp // the highest
	value            extent
	base             uint32
}

// memtableCounts predicts the size of a memtable from its predecessor, which saves regrowing.
type memtableCounts struct{ rows, versions, sums int }

func newMemtable(expected memtableCounts) *memtable {
	slotCount := 8
	for slotCount < 2*expected.rows {
		slotCount *= 2
	}
	return &memtable{
		slots:    make([]uint64, slotCount),
		rows:     make([]memoryRow, 0, expected.rows),
		versions: make([]memoryVersion, 1, max(expected.versions, 2)),
		sums:     make([]memorySum, 0, expected.sums),
		arena:    arena{chunks: [][]byte{make([]byte, 0, minChunkBytes)}},
	}
}

// appendDoubling copies a large slice a quarter as often as append, which grows it by 25%.
func appendDoubling[T any](elements []T, element T) []T {
	if len(elements) == cap(elements) {
		elements = slices.Grow(elements, len(elements))
	}
	return append(elements, element)
}

func (m *memtable) getCounts() memtableCounts {
	return memtableCounts{len(m.rows), len(m.versions), len(m.sums)}
}

func (m *memtable) getKey(rowIndex uint32) []byte { return m.arena.get(m.rows[rowIndex].key) }

func (m *memtable) findRow(key []byte, hash uint64) (rowIndex uint32, found bool) {
	mask := uint32(len(m.slots) - 1)
	for index := uint32(hash) & mask; ; index = (index + 1) & mask {
		slot := m.slots[index]
		if slot == 0 {
			return 0, false
		}
		if uint32(slot>>32) == uint32(hash) && bytes.Equal(m.getKey(uint32(slot)-1), key) {
			return uint32(slot) - 1, true
		}
	}
}

func (m *memtable) apply(key []byte, version *Version) {
	hash := hashKey(key)
	rowIndex, found := m.findRow(key, hash)
	if !found {
		rowIndex = m.insertRow(key, hash)
	}
	stored := memoryVersion{
		commit: version.Commit, proposal: version.Proposal, columns: normalizeColumns(version.Columns),
		previous: m.rows[rowIndex].newest, kind: version.Kind,
	}
	if version.Kind != Delete {
		stored.value = m.arena.add(version.Value)
	}
	if version.Kind == Delta {
		stored.sum = m.addSum(&stored)
	}
	m.rows[rowIndex].newest = uint32(len(m.versions))
	m.versions = appendDoubling(m.versions, stored)
	m.newestCommit = max(m.newestCommit, version.Commit)
	m.bytes += versionOverheadBytes + int64(len(version.Value))
}

func (m *memtable) addSum(delta *memoryVersion) uint32 {
	sum := memorySum{delta.commit, delta.proposal, delta.value, delta.previous}
	if previous := &m.versions[delta.previous]; previous.kind == Delta {
		older := &m.sums[previous.sum]
		sum.commit, sum.proposal, sum.base = max(sum.commit, older.commit), max(sum.proposal, older.proposal), older.base
		sum.value = m.arena.addSum(m.arena.get(older.value), m.arena.get(delta.value))
		m.bytes += int64(sum.value.end - sum.value.start)
	}
	m.sums = appendDoubling(m.sums, sum)
	m.bytes += sumOverheadBytes
	return uint32(len(m.sums) - 1)
}

func (m *memtable) insertRow(key []byte, hash uint64) uint32 {
	rowIndex := uint32(len(m.rows))
	m.rows = appendDoubling(m.rows, memoryRow{key: m.arena.add(key)})
	m.bytes += rowOverheadBytes + int64(len(key))
	if 2*len(m.rows) > len(m.slots) {
		old := m.slots
		m.slots = make([]uint64, 2*len(old))
		for _, slot := range old {
			if slot != 0 {
				m.insertSlot(slot)
			}
		}
	}
	m.insertSlot(hash<<32 | uint64(rowIndex+1))
	m.insertInOrder(key, rowIndex)
	return rowIndex
}

func (m *memtable) insertSlot(slot uint64) {
	mask := uint32(len(m.slots) - 1)
	index := uint32(slot>>32) & mask
	for m.slots[index] != 0 {
		index = (index + 1) & mask
	}
	m.slots[index] = slot
}

func (m *memtable) insertInOrder(key []byte, rowIndex uint32) {
	entry := keys.Abbreviate(key, rowIndex)
	if len(m.leaves) == 0 {
		m.leaves = []leaf{{entry, []keys.Abbreviation{entry}}}
		return
	}
	at := m.seek(key)
	if at.leaf == len(m.leaves) {
		at = position{at.leaf - 1, len(m.leaves[at.leaf-1].entries)}
	}
	entries := slices.Insert(m.leaves[at.leaf].entries, at.slot, entry)
	if len(entries) == leafCapacity {
		upper := append(make([]keys.Abbreviation, 0, leafCapacity), entries[leafCapacity/2:]...)
		m.leaves, entries = slices.Insert(m.leaves, at.leaf+1, leaf{upper[len(upper)-1], upper}), entries[:leafCapacity/2]
	}
	m.leaves[at.leaf] = leaf{entries[len(entries)-1], entries}
}

// position addresses a row in key order. A leaf out of range stands for either end.
type position struct{ leaf, slot int }

// isBelow reports whether the key of stored is below key, whose abbreviation is target.
func (m *memtable) isBelow(stored, target *keys.Abbreviation, key []byte) bool {
	isBelow, isKnown := stored.IsBelow(target)
	return isBelow || !isKnown && bytes.Compare(m.getKey(stored.Index), key) < 0
}

// seek returns the position of the first row at or above key.
func (m *memtable) seek(key []byte) position {
	target := keys.Abbreviate(key, 0)
	leafIndex := 0
	for high := len(m.leaves); leafIndex < high; {
		if middle := (leafIndex + high) >> 1; m.isBelow(&m.leaves[middle].last, &target, key) {
			leafIndex = middle + 1
		} else {
			high = middle
		}
	}
	if leafIndex == len(m.leaves) {
		return position{leaf: leafIndex}
	}
	entries, slot := m.leaves[leafIndex].entries, 0
	for high := len(entries) - 1; slot < high; {
		if middle := (slot + high) >> 1; m.isBelow(&entries[middle], &target, key) {
			slot = middle + 1
		} else {
			high = middle
		}
	}
	return position{leafIndex, slot}
}

func (m *memtable) isValid(at position) bool { return at.leaf >= 0 && at.leaf < len(m.leaves) }

func (m *memtable) getRow(at position) uint32 { return m.leaves[at.leaf].entries[at.slot].Index }

func (m *memtable) getNext(at position) position {
	if at.slot+1 < len(m.leaves[at.leaf].entries) {
		return position{at.leaf, at.slot + 1}
	}
	return position{leaf: at.leaf + 1}
}

func (m *memtable) getPrevious(at position) position {
	switch {
	case at.slot > 0:
		return position{at.leaf, at.slot - 1}
	case at.leaf > 0:
		return position{at.leaf - 1, len(m.leaves[at.leaf-1].entries) - 1}
	}
	return position{leaf: -1}
}

// appendIndexes appends the indexes that have rows, ascending.
func (m *memtable) appendIndexes(indexes []keys.IndexID) []keys.IndexID {
	for at := (position{}); m.isValid(at); {
		index := keys.GetIndex(m.getKey(m.getRow(at)))
		indexes = append(indexes, index)
		if index == math.MaxUint32 {
			break
		}
		at = m.seek(keys.Join(index+1, nil))
	}
	return indexes
}

// countRows returns the number of rows within routes.
func (m *memtable) countRows(routes keys.Span) int {
	count := 0
	for _, index := range m.appendIndexes(nil) {
		span := getKeySpan(index, routes)
		first, end := m.seek(span.Start), m.seek(span.End)
		count += end.slot - first.slot
		for _, leaf := range m.leaves[first.leaf:end.leaf] {
			count += len(leaf.entries)
		}
	}
	return count
}
