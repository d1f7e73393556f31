package partition

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"spate/internal/hlc"
	"spate/internal/keys"
)

// bufferedWriteOverheadBytes covers a bufferedWrite, its slots and its element of the sort.
const bufferedWriteOverheadBytes = 64

// WriteSet holds the uncommitted puts and deletes of one large transaction: the latest in a buffer, the
// others in bulk files. Its timestamps are the caller's own and must not be 0. The caller's mutex guards it.
type WriteSet struct {
	files *Partition
	// frozen is being written to files while active fills. Both may be nil, and they share one timestamp.
	active, frozen  *writeBuffer
	bufferTimestamp hlc.Timestamp
}

// writeBuffer holds writes in the order of their arrival. Unlike a memtable it is sorted only once, and
// hashed only if it is searched, which a load in key order never does.
type writeBuffer struct {
	writes    []bufferedWrite
	arena     arena
	dataBytes int64
	// slots is a hash table over writes[:hashedCount], in the format of memtable.slots.
	slots       []uint64
	hashedCount int
}

type bufferedWrite struct {
	key, value extent
	isDelete   bool
}

// NewWriteSet returns an empty WriteSet.
func (s *Store) NewWriteSet() *WriteSet {
	return &WriteSet{files: s.newPartition([]segment{{routes: keys.AllRoutes()}}, 0)}
}

// Apply buffers a put, or a delete if value is nil. It may retain key and value. timestamp may differ from
// the previous one only if every write is in files.
func (w *WriteSet) Apply(key, value []byte, timestamp hlc.Timestamp) {
	if w.active == nil {
		w.active, w.bufferTimestamp = &writeBuffer{arena: arena{chunks: [][]byte{{}}}}, timestamp
		if w.frozen != nil {
			w.active.writes = make([]bufferedWrite, 0, len(w.frozen.writes)*9/8)
		}
	}
	b := w.active
	b.writes = appendDoubling(b.writes, bufferedWrite{b.arena.add(key), b.arena.add(value), value == nil})
	b.dataBytes += int64(len(key) + len(value))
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
		for _, b := range [...]*writeBuffer{w.active, w.frozen} {
			if found := b.find(key); found != nil {
				return b.getValue(found), true, true
			}
		}
	}
	value, ok = w.files.Get(read, key)
	return value, read.NewestCommit != 0, ok
}

// Scan is Partition.Scan that also visits deleted keys, with a nil value. It requires that
// HasBufferedWrites(read.Snapshot) is false.
func (w *WriteSet) Scan(read *Read, span keys.Span, reverse bool, visit func(key, value []byte) bool) (unread keys.Span, ok bool) {
	return w.files.scan(read, span, reverse, true, visit)
}

// FreezeBuffer starts a new buffer. The returned function writes the previous one, which must not be empty,
// to files, and runs outside the caller's mutex. AddFiles must precede the next FreezeBuffer.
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

func (b *writeBuffer) getKey(position uint32) []byte { return b.arena.get(b.writes[position].key) }

func (b *writeBuffer) getValue(write *bufferedWrite) []byte {
	if write.isDelete {
		return nil
	}
	return b.arena.get(write.value)
}

// findSlot returns the slot that holds key, or else the empty one where it belongs.
func (b *writeBuffer) findSlot(key []byte, hash uint32) *uint64 {
	mask := uint32(len(b.slots) - 1)
	for index := hash & mask; ; index = (index + 1) & mask {
		if slot := b.slots[index]; slot == 0 || uint32(slot>>32) == hash && bytes.Equal(b.getKey(uint32(slot)-1), key) {
			return &b.slots[index]
		}
	}
}

// find returns the latest write of key, or nil. b may be nil.
func (b *writeBuffer) find(key []byte) *bufferedWrite {
	if b == nil {
		return nil
	}
	if 2*len(b.writes) > len(b.slots) {
		slotCount := 8
		for slotCount < 2*cap(b.writes) {
			slotCount *= 2
		}
		b.slots, b.hashedCount = make([]uint64, slotCount), 0
	}
	for ; b.hashedCount < len(b.writes); b.hashedCount++ {
		added := b.getKey(uint32(b.hashedCount))
		hash := hashKey(added)
		*b.findSlot(added, uint32(hash)) = hash<<32 | uint64(b.hashedCount+1)
	}
	if slot := *b.findSlot(key, uint32(hashKey(key))); slot != 0 {
		return &b.writes[uint32(slot)-1]
	}
	return nil
}

// sortElement stands for a write. Most comparisons need only its abbreviation, and so miss no CPU cache.
type sortElement struct {
	abbreviation uint64
	position     uint32
}

// listSorted yields the latest write of each key, in key order.
func (b *writeBuffer) listSorted(yield func(key, value []byte) bool) {
	var indexes []keys.IndexID
	var groups [][]sortElement
	for position := range uint32(len(b.writes)) {
		index := keys.GetIndex(b.getKey(position))
		group, isKnown := slices.BinarySearch(indexes, index)
		if !isKnown {
			indexes, groups = slices.Insert(indexes, group, index), slices.Insert(groups, group, nil)
		}
		groups[group] = appendDoubling(groups[group], sortElement{position: position})
	}
	for _, group := range groups {
		b.sortElements(group)
		for offset, element := range group {
			key := b.getKey(element.position)
			isOverwritten := offset+1 < len(group) && group[offset+1].abbreviation == element.abbreviation && bytes.Equal(b.getKey(group[offset+1].position), key)
			if !isOverwritten && !yield(key, b.getValue(&b.writes[element.position])) {
				return
			}
		}
	}
}

// sortElements sorts by key and then by arrival. An abbreviation is the 8 bytes after the keys' common prefix.
func (b *writeBuffer) sortElements(group []sortElement) {
	prefix := b.getKey(group[0].position)
	for _, element := range group {
		for key := b.getKey(element.position); !bytes.HasPrefix(key, prefix); {
			prefix = prefix[:len(prefix)-1]
		}
	}
	for offset := range group {
		var padded [8]byte
		copy(padded[:], b.getKey(group[offset].position)[len(prefix):])
		group[offset].abbreviation = binary.BigEndian.Uint64(padded[:])
	}
	slices.SortFunc(group, func(left, right sortElement) int {
		if left.abbreviation != right.abbreviation {
			return cmp.Compare(left.abbreviation, right.abbreviation)
		}
		return cmp.Or(bytes.Compare(b.getKey(left.position), b.getKey(right.position)), cmp.Compare(left.position, right.position))
	})
}
