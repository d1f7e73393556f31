package lsm

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"

	"spate/internal/base/cpu"
	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
)

// bufferedWriteOverheadBytes covers a bufferedWrite, its slots and its element of the sort.
const bufferedWriteOverheadBytes = 72

// columnsBytes is the size of the row.Mask that follows the key of a bufferedWrite.
const columnsBytes = 8

// lockIndex is the index, which no table has, under which a WriteSet stores the keys that are only locked.
const lockIndex keys.IndexID = 0

// WriteSet holds the uncommitted puts, deletes and locks of one large transaction: the latest in a buffer, the
// others in bulk files. Its timestamps are the caller's own and must not be 0. Its methods must not run concurrently.
type WriteSet struct {
	files *Partition
	// frozen is being written to files while active fills. Both may be nil, and they share one timestamp.
	active, frozen  *writeBuffer
	bufferTimestamp hlc.Timestamp
}

// writeBuffer holds writes in the order of their arrival. Unlike a memtable it is sorted only once, and
// hashed only if it is searched, which a load in key order never does.
type writeBuffer struct {
	writes    []arenaAddress
	arena     arena
	dataBytes int64
	// latest holds the last write of each key among writes[:hashedCount].
	latest      hashTable
	hashedCount int
	// supersededColumns holds the columns of the other writes among those.
	supersededColumns row.Mask
	// filter has the keys of latest in a tenth of its memory. Concurrent loads search each other's buffers for every key.
	filter []byte
}

// bufferedWrite is the header of a keyed record. Its columns follow the key, and then its value unless it is retained.
type bufferedWrite struct {
	_ [keyLengthBytes]byte
	// value is the length of the value, or its index in arena.retained.
	value                uint32
	isDelete, isRetained bool
}

// NewWriteSet returns an empty WriteSet.
func (s *Store) NewWriteSet() *WriteSet {
	return &WriteSet{files: s.newBulkPartition()}
}

// Apply buffers a put that changes columns, or a delete if value is nil. It may retain value. timestamp may differ from
// the previous one only if every write is in files.
func (w *WriteSet) Apply(key, value []byte, columns row.Mask, timestamp hlc.Timestamp) {
	if w.active == nil {
		w.active, w.bufferTimestamp = &writeBuffer{}, timestamp
		w.active.arena.initialize(0)
		if w.frozen != nil {
			w.active.writes = make([]arenaAddress, 0, len(w.frozen.writes)*9/8)
		}
	}
	w.active.add(key, value, normalizeColumns(columns))
}

// LockKind distinguishes the records that a WriteSet has for the locks on one key.
type LockKind uint8

// Lock kinds.
const (
	// UnwrittenLock is an exclusive lock without a write.
	UnwrittenLock LockKind = iota
	// KeyExclusion says that the key's lock or write also excludes the locks on the row's keys.
	KeyExclusion
)

// AddLock is Apply for a lock on key.
func (w *WriteSet) AddLock(key []byte, kind LockKind, timestamp hlc.Timestamp) {
	w.Apply(encodeLockKey(key, kind), []byte{}, row.AllColumns, timestamp)
}

// HasLock is Get for the keys of AddLock.
func (w *WriteSet) HasLock(read *Read, key []byte, kind LockKind) (hasLock, ok bool) {
	_, hasLock, ok = w.Get(read, encodeLockKey(key, kind))
	return hasLock, ok
}

func encodeLockKey(key []byte, kind LockKind) []byte {
	prefix := keys.Join(lockIndex, key[keys.IndexLength:keys.PrefixLength])
	return append(keys.AppendInteger(prefix, int64(kind)<<32|int64(keys.GetIndex(key))), key[keys.PrefixLength:]...)
}

// ListWrittenTables returns the Files of a Bulk of a WriteSet without those of AddLock, which must not be ingested.
func (b *Bulk) ListWrittenTables() []*FileReference {
	return slices.DeleteFunc(slices.Clone(b.Files), func(reference *FileReference) bool { return keys.GetIndex(reference.FirstKey) == lockIndex })
}

// GetBufferedBytes estimates the memory of the writes since the last FreezeBuffer.
func (w *WriteSet) GetBufferedBytes() int64 {
	if w.active == nil {
		return 0
	}
	return w.active.dataBytes + int64(len(w.active.writes))*bufferedWriteOverheadBytes
}

// HasBufferedWrites reports whether a write that is visible at snapshot is not in files yet.
func (w *WriteSet) HasBufferedWrites(snapshot hlc.Timestamp) bool {
	return (w.active != nil || w.frozen != nil) && w.bufferTimestamp <= snapshot
}

// Get is Partition.Get that also reports whether key was written. read.NewestCommit must be 0.
func (w *WriteSet) Get(read *Read, key []byte) (value []byte, isWritten, ok bool) {
	if w.HasBufferedWrites(read.Snapshot) {
		var probe filterProbe
		probe.setHash(hashKey(key))
		for _, b := range [...]*writeBuffer{w.active, w.frozen} {
			if address, found := b.find(key, &probe); found {
				return b.getValue(address), true, true
			}
		}
	}
	value, ok = w.files.Get(read, key)
	return value, read.NewestCommit != 0, ok
}

// HasChanged reports whether a write of key may change one of read.Columns. read.Snapshot must be hlc.Max.
func (w *WriteSet) HasChanged(read *Read, key []byte) (hasChanged, ok bool) {
	var probe filterProbe
	probe.setHash(hashKey(key))
	for _, b := range [...]*writeBuffer{w.active, w.frozen} {
		if address, found := b.find(key, &probe); found && (b.getColumns(address)|b.supersededColumns)&read.Columns != 0 {
			return true, true
		}
	}
	return w.files.HasChanged(read, keys.Span{Start: key}, 0, hlc.Max)
}

// Scan is Partition.Scan that also visits deleted keys, with a nil value. It requires that
// HasBufferedWrites(read.Snapshot) is false.
func (w *WriteSet) Scan(read *Read, span keys.Span, reverse bool, visit func(key, value []byte) bool) (unread keys.Span, ok bool) {
	return w.files.scan(read, span, reverse, true, visit)
}

// FreezeBuffer starts a new buffer. The returned function writes the previous one, which must not be empty,
// to files, and may run beside the methods of w. AddFiles must precede the next FreezeBuffer.
func (w *WriteSet) FreezeBuffer() func(context.Context) (*Bulk, error) {
	b, store := w.active, w.files.store
	w.active, w.frozen = nil, b
	return func(ctx context.Context) (*Bulk, error) {
		const fileOverheadBytes = 9 // of an entry, in its block and in the tail
		return store.writeBulk(ctx, b.listSorted, b.dataBytes+int64(len(b.writes))*fileOverheadBytes)
	}
}

// AddFiles adds the files of a Bulk, which replace the frozen buffer if there is one.
func (w *WriteSet) AddFiles(files []*FileReference, timestamp hlc.Timestamp) {
	w.frozen = nil
	w.files.Ingest(files, timestamp, timestamp)
}

// ReplaceFiles replaces what AddFiles has added by bulks, oldest first. The buffers stay.
func (w *WriteSet) ReplaceFiles(bulks iter.Seq2[*Bulk, hlc.Timestamp]) {
	store := w.files.store
	for _, run := range w.files.GetView().segments[0].layers {
		store.cache.clearCachedPointers(run.tables)
	}
	w.files = store.newBulkPartition()
	for bulk, timestamp := range bulks {
		w.files.Ingest(bulk.Files, timestamp, timestamp)
	}
}

func (b *writeBuffer) add(key, value []byte, columns row.Mask) {
	b.dataBytes += int64(len(key) + len(value))
	length, isRetained, copied := uint32(len(value)), len(value) >= retainBytes, value
	if isRetained {
		length = b.arena.retained.add(value)
		copied = nil
	}
	address, rest := b.arena.allocateKeyed(key, columnsBytes+len(copied))
	binary.LittleEndian.PutUint64(rest, columns)
	copy(rest[columnsBytes:], copied)
	write := b.getWrite(address)
	write.value, write.isDelete, write.isRetained = length, value == nil, isRetained
	b.writes = appendDoubling(b.writes, address)
}

// appendDoubling copies a large slice a quarter as often as append, which grows it by 25%.
func appendDoubling[T any](elements []T, element T) []T {
	if len(elements) == cap(elements) {
		elements = slices.Grow(elements, len(elements))
	}
	return append(elements, element)
}

func (b *writeBuffer) getWrite(address arenaAddress) *bufferedWrite {
	return (*bufferedWrite)(unsafe.Pointer(unsafe.SliceData(b.arena.getBytes(address))))
}

func (b *writeBuffer) getValue(address arenaAddress) []byte {
	write := b.getWrite(address)
	switch {
	case write.isDelete:
		return nil
	case write.isRetained:
		return b.arena.retained.get(write.value)
	}
	return b.arena.getBytes(address)[keyOffset+len(b.arena.getKey(address))+columnsBytes:][:write.value:write.value]
}

func (b *writeBuffer) getColumns(address arenaAddress) row.Mask {
	return binary.LittleEndian.Uint64(b.arena.getBytes(address)[keyOffset+len(b.arena.getKey(address)):])
}

// find returns the latest write of key. b may be nil.
func (b *writeBuffer) find(key []byte, probe *filterProbe) (address arenaAddress, found bool) {
	if b == nil {
		return 0, false
	}
	if b.hashedCount < len(b.writes) {
		b.hashNewWrites()
	}
	if probe.getUnsetBits(b.filter) != 0 {
		return 0, false
	}
	address, _, found = b.latest.find(&b.arena, key, probe.hash)
	return address, found
}

func (b *writeBuffer) hashNewWrites() {
	if filterBytes := getFilterBytes(cap(b.writes)); len(b.filter) < filterBytes {
		b.filter, b.hashedCount = make([]byte, filterBytes), 0
		b.latest.initialize(cap(b.writes))
	}
	var probe filterProbe
	for _, address := range b.writes[b.hashedCount:] {
		key := b.arena.getKey(address)
		probe.setHash(hashKey(key))
		probe.setBits(b.filter)
		earlier, slot, isRepeated := b.latest.find(&b.arena, key, probe.hash)
		if isRepeated {
			b.supersededColumns |= b.getColumns(earlier)
		}
		b.latest.insert(slot, probe.hash, address)
	}
	b.hashedCount = len(b.writes)
}

// sortElement stands for a write. Most comparisons need only its abbreviation, and so miss no CPU cache.
type sortElement struct {
	abbreviation uint64
	// address rises with the order of arrival.
	address arenaAddress
}

// A sorted writeBuffer is read in random order, so listSorted prefetches the write that is sortedPrefetchDistance elements ahead.
const sortedPrefetchDistance = 8

func (b *writeBuffer) isStrictlyAscending() bool {
	for position := 1; position < len(b.writes); position++ {
		if bytes.Compare(b.arena.getKey(b.writes[position-1]), b.arena.getKey(b.writes[position])) >= 0 {
			return false
		}
	}
	return true
}

// listSorted yields the latest write of each key, in key order, with the columns that any of its writes changes.
func (b *writeBuffer) listSorted(yield func([]byte, Version) bool) {
	if b.isStrictlyAscending() {
		for _, address := range b.writes {
			if !yield(b.arena.getKey(address), newBulkVersion(b.getValue(address), b.getColumns(address))) {
				return
			}
		}
		return
	}
	var indexes []keys.IndexID
	var groups [][]sortElement
	for _, address := range b.writes {
		index := keys.GetIndex(b.arena.getKey(address))
		group, isKnown := slices.BinarySearch(indexes, index)
		if !isKnown {
			indexes, groups = slices.Insert(indexes, group, index), slices.Insert(groups, group, nil)
		}
		groups[group] = appendDoubling(groups[group], sortElement{address: address})
	}
	for _, group := range groups {
		b.sortElements(group)
		var columns row.Mask
		for offset, element := range group {
			cpu.Prefetch(b.getWrite(group[min(offset+sortedPrefetchDistance, len(group)-1)].address))
			key := b.arena.getKey(element.address)
			isOverwritten := offset+1 < len(group) && group[offset+1].abbreviation == element.abbreviation && bytes.Equal(b.arena.getKey(group[offset+1].address), key)
			columns |= b.getColumns(element.address)
			if isOverwritten {
				continue
			}
			if !yield(key, newBulkVersion(b.getValue(element.address), columns)) {
				return
			}
			columns = 0
		}
	}
}

// sortElements sorts by key and then by arrival. An abbreviation is the 8 bytes after the keys' common prefix.
func (b *writeBuffer) sortElements(group []sortElement) {
	prefix := b.arena.getKey(group[0].address)
	for _, element := range group {
		for key := b.arena.getKey(element.address); !bytes.HasPrefix(key, prefix); {
			prefix = prefix[:len(prefix)-1]
		}
	}
	for offset := range group {
		var padded [8]byte
		copy(padded[:], b.arena.getKey(group[offset].address)[len(prefix):])
		group[offset].abbreviation = binary.BigEndian.Uint64(padded[:])
	}
	slices.SortFunc(group, func(left, right sortElement) int {
		if left.abbreviation != right.abbreviation {
			return cmp.Compare(left.abbreviation, right.abbreviation)
		}
		return cmp.Or(bytes.Compare(b.arena.getKey(left.address), b.arena.getKey(right.address)), cmp.Compare(left.address, right.address))
	})
}
