package lsm

import (
	"bytes"
	"math"
	"sync/atomic"
	"unsafe"

	"spate/internal/base/cpu"
	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

const (
	// Between two rows of the sparse index lie fewer than 2*indexInterval others.
	indexInterval = 3
	// rowOverheadBytes approximates the memory of a row in the hash table and the sparse index, and its share of the arena's slack.
	rowOverheadBytes = 48
	recentRowCount   = 32
	// headAddress is that of a row without a key or versions, which closes the circular list of rows.
	headAddress arenaAddress = 0
)

// memtable holds unflushed versions. It has one writer and concurrent readers, which write nothing: a record is complete
// before an atomic store publishes its address. See journal/decisions/concurrent-reads.md.
type memtable struct {
	memtableHeader

	// Only the writer uses these while the memtable is active.
	appliedBytes, retainedBytes int64
	sumBuffer                   []byte
	// recentRows is a ring, indexed by versionCount, of the rows of the last versions.
	recentRows [recentRowCount]arenaAddress
}

// memtableHeader holds the fields that readers use.
type memtableHeader struct {
	rows hashTable
	// index has every few rows, and is nil while the list is short.
	index        atomic.Pointer[indexNode]
	newestCommit atomic.Uint64
	// versionCount counts the completed calls of apply.
	versionCount atomic.Uint64
	arena        arena
}

// memoryRow is the header of a keyed record.
type memoryRow struct {
	_ [keyLengthBytes]byte
	// next and previous are the neighbours in key order, and newest is the last version applied.
	next, previous, newest atomic.Uint32
	// unindexedCount counts the rows from this one, if the index has it, to the next such row.
	unindexedCount uint32
}

// memoryVersion is an element of a row's chain, and precedes its value unless that is retained. The chain is in the order of
// application, not of commit, so a late delta invalidates no sum.
type memoryVersion struct {
	commit, proposal hlc.Timestamp
	columns          row.Mask
	// previous is 0 at the end of the chain.
	previous arenaAddress
	// sum, only for a Delta, is a version that combines it with those applied before it, with their highest timestamps. Its
	// previous is the Put or Delete below them.
	sum arenaAddress
	// value is the length of the value, or its index in arena.retained.
	value      uint32
	kind       Kind
	isRetained bool
}

const memoryVersionBytes = int(unsafe.Sizeof(memoryVersion{}))

var _ [keyOffset]byte = [unsafe.Sizeof(memoryRow{})]byte{}

// memtableSize predicts the size of a memtable from its predecessor, which saves regrowing.
type memtableSize struct{ rowCount, arenaBytes int }

func newMemtable(expected memtableSize) *memtable {
	m := &memtable{}
	m.rows.initialize(expected.rowCount)
	m.arena.initialize(expected.arenaBytes + keyOffset)
	m.arena.allocateKeyed(nil, 0)
	m.arena.allocatedBytes = 0
	return m
}

func (m *memtable) getSize() memtableSize {
	return memtableSize{m.rows.keyCount, m.arena.allocatedBytes}
}

func (m *memtable) getMemoryBytes() int64 {
	return int64(m.arena.allocatedBytes+m.rows.keyCount*rowOverheadBytes) + m.retainedBytes
}

func (m *memtable) getRow(address arenaAddress) *memoryRow {
	return (*memoryRow)(unsafe.Pointer(unsafe.SliceData(m.arena.getBytes(address))))
}

// getVersion returns the version at address and its value.
func (m *memtable) getVersion(address arenaAddress) (*memoryVersion, []byte) {
	record := m.arena.getBytes(address)
	version := (*memoryVersion)(unsafe.Pointer(unsafe.SliceData(record)))
	if version.isRetained {
		return version, m.arena.retained.get(version.value)
	}
	end := memoryVersionBytes + int(version.value)
	return version, record[memoryVersionBytes:end:end]
}

// addVersion stores version, and may retain value.
func (m *memtable) addVersion(version memoryVersion, value []byte) arenaAddress {
	version.value, version.isRetained = uint32(len(value)), len(value) >= retainBytes
	if version.isRetained {
		m.retainedBytes += int64(len(value))
		version.value = m.arena.retained.add(value[:len(value):len(value)])
		value = nil
	}
	address, record := m.arena.allocate(memoryVersionBytes + len(value))
	*(*memoryVersion)(unsafe.Pointer(unsafe.SliceData(record))) = version
	copy(record[memoryVersionBytes:], value)
	return address
}

func (m *memtable) findRow(key []byte, hash uint64) (address arenaAddress, found bool) {
	address, _, found = m.rows.find(&m.arena, key, hash)
	return address, found
}

func (m *memtable) apply(key []byte, version *Version) {
	hash := hashKey(key)
	address, slot, found := m.rows.find(&m.arena, key, hash)
	if !found {
		address, _ = m.arena.allocateKeyed(key, 0)
	}
	header, value := m.getRow(address), version.Value
	stored := memoryVersion{
		commit: version.Commit, proposal: version.Proposal, columns: normalizeColumns(version.Columns),
		previous: header.newest.Load(), kind: version.Kind,
	}
	switch version.Kind {
	case Delete:
		value = nil
	case Delta:
		value = row.CommitAssignments(value, version.Commit)
		stored.sum = m.addSum(stored, value)
	}
	if version.Commit > m.newestCommit.Load() {
		m.newestCommit.Store(version.Commit)
	}
	header.newest.Store(m.addVersion(stored, value))
	if !found {
		m.linkRow(key, address)
		m.rows.insert(slot, hash, address)
	}
	m.recentRows[m.versionCount.Load()%recentRowCount] = address
	m.versionCount.Add(1)
}

// addSum returns the memoryVersion.sum of delta.
func (m *memtable) addSum(delta memoryVersion, value []byte) arenaAddress {
	if delta.previous == 0 {
		return m.addVersion(delta, value)
	}
	previous, _ := m.getVersion(delta.previous)
	if previous.kind != Delta {
		return m.addVersion(delta, value)
	}
	older, olderValue := m.getVersion(previous.sum)
	value = row.AppendSum(m.sumBuffer[:0], olderValue, value)
	m.sumBuffer = nil
	if len(value) < retainBytes {
		m.sumBuffer = value
	}
	sum := memoryVersion{commit: max(delta.commit, older.commit), proposal: max(delta.proposal, older.proposal), previous: older.previous}
	return m.addVersion(sum, value)
}

// linkRow inserts the row at address into the list, and indexes the middle of the unindexed rows around it if they are too many.
func (m *memtable) linkRow(key []byte, address arenaAddress) {
	indexed := m.findIndexedRow(key)
	below, above := m.findNeighboursFrom(indexed, key)
	added := m.getRow(address)
	added.previous.Store(below)
	added.next.Store(above)
	m.getRow(below).next.Store(address)
	m.getRow(above).previous.Store(address)

	first := m.getRow(indexed)
	first.unindexedCount++
	if first.unindexedCount < 2*indexInterval {
		return
	}
	middle := indexed
	for range indexInterval + 1 {
		middle = m.getNext(middle)
	}
	first.unindexedCount, m.getRow(middle).unindexedCount = indexInterval, indexInterval-1
	root, target := m.index.Load(), newSearchKey(m.arena.getKey(middle), middle)
	if root == nil {
		m.index.Store(newIndexNode(indexEntry{lowest: keys.Abbreviate(nil, headAddress)}, indexEntry{lowest: target.abbreviation}))
		return
	}
	replacement := root.insertIntoRoot(&m.arena, &target)
	if replacement != root {
		m.index.Store(replacement)
	}
}

// prefetchIndex prepares a search in key order.
func (m *memtable) prefetchIndex() {
	if root := m.index.Load(); root != nil {
		cpu.Prefetch(root)
	}
	if len(m.arena.firstChunk) <= maxPrefetchedBytes {
		cpu.PrefetchSlice(m.arena.firstChunk)
	}
}

// findIndexedRow returns the last row below key that the index has, or headAddress.
func (m *memtable) findIndexedRow(key []byte) arenaAddress {
	root := m.index.Load()
	if root == nil {
		return headAddress
	}
	target := newSearchKey(key, 0)
	return root.findPredecessor(&m.arena, &target)
}

// findNeighbours returns the last row below key, and the first at or above it. Either is headAddress if there is none.
func (m *memtable) findNeighbours(key []byte) (below, above arenaAddress) {
	return m.findNeighboursFrom(m.findIndexedRow(key), key)
}

func (m *memtable) findNeighboursFrom(start arenaAddress, key []byte) (below, above arenaAddress) {
	below, above = start, m.getNext(start)
	for above != headAddress && bytes.Compare(m.arena.getKey(above), key) < 0 {
		below, above = above, m.getNext(above)
	}
	return below, above
}

func (m *memtable) getNext(address arenaAddress) arenaAddress { return m.getRow(address).next.Load() }

// visitRows calls visit for the rows of span in key order, until it returns false. It reports whether it has visited all.
func (m *memtable) visitRows(span keys.Span, visit func(key []byte, address arenaAddress) bool) bool {
	for _, address := m.findNeighbours(span.Start); address != headAddress; address = m.getNext(address) {
		key := m.arena.getKey(address)
		if bytes.Compare(key, span.End) >= 0 {
			break
		}
		if !visit(key, address) {
			return false
		}
	}
	return true
}

// mayHaveChanged reports whether a version after the first versionCount may lie within span. It must exclude the writer.
func (m *memtable) mayHaveChanged(span keys.Span, versionCount uint64) bool {
	currentCount := m.versionCount.Load()
	if currentCount-versionCount > recentRowCount {
		return true
	}
	for ; versionCount < currentCount; versionCount++ {
		if span.Contains(m.arena.getKey(m.recentRows[versionCount%recentRowCount])) {
			return true
		}
	}
	return false
}

// appendIndexes appends the indexes that have rows, ascending.
func (m *memtable) appendIndexes(indexes []keys.IndexID) []keys.IndexID {
	for address := m.getNext(headAddress); address != headAddress; {
		index := keys.GetIndex(m.arena.getKey(address))
		indexes = append(indexes, index)
		if index == math.MaxUint32 {
			break
		}
		_, address = m.findNeighbours(keys.Join(index+1, nil))
	}
	return indexes
}

// weighRows returns a number that is roughly proportional to the rows within routes, and 0 only if there are none.
func (m *memtable) weighRows(routes keys.Span) int64 {
	weight := 0
	for _, index := range m.appendIndexes(nil) {
		span, count := getKeySpan(index, routes), 0
		isComplete := m.visitRows(span, func([]byte, arenaAddress) bool {
			count++
			return count < indexFanout*indexInterval
		})
		if !isComplete {
			start, end := newSearchKey(span.Start, 0), newSearchKey(span.End, 0)
			count = (m.index.Load().countRecords(&m.arena, &start, &end) - 1) * (indexInterval + 1)
		}
		weight += count
	}
	return int64(weight)
}
