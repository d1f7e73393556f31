package wal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"spate/internal/base/hlc"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// A data slot is the byte dataSlot, then the clock, the lease and Slot.DurableCount (8 bytes each), the checksum of the
// previous slot (4 bytes), then its records, each a stamp (8 bytes), a length (4 bytes) and a payload. An unchainedDataSlot
// lacks that checksum, and a version1DataSlot also DurableCount. A seal is the single byte sealSlot. A compressedSlot is
// that byte and a data slot as an S2 block.
const (
	version1DataSlot byte = iota
	sealSlot
	unchainedDataSlot
	compressedSlot
	dataSlot

	version1HeaderLength  = 17
	unchainedHeaderLength = 25
	slotHeaderLength      = 29
	recordHeaderLength    = 12
	sealObjectLength      = 1 + layout.TrailerLength
	// version1Window is the most slots that a writer of version1DataSlot had in flight.
	version1Window = 24
	// minCompressedLength is the length from which a slot has enough similar records to compress.
	minCompressedLength = 1 << 10
	maxRecycledCapacity = 2 << 20
)

// Slot is a decoded data slot.
type Slot struct {
	Index uint64
	// DurableCount is the number of slots that were durable when this one was closed.
	DurableCount uint64
	// Clock is above the stamps of the slot's records. Lease bounds the timestamps that the node served.
	Clock, Lease hlc.Timestamp
	Records      []Record

	// A reverted machine can write a second version of a slot, under its other name. The checksums tell them apart.
	checksum, previousChecksum uint32
	isChained                  bool
}

// canFollow reports whether s may be the successor of the slot with checksum.
func (s *Slot) canFollow(checksum uint32) bool { return !s.isChained || s.previousChecksum == checksum }

// slotVersions holds the data under each name of a slot, or nil.
type slotVersions [2]*Slot

// findVersion returns the first version that matches, or nil.
func (v slotVersions) findVersion(matches func(*Slot) bool) *Slot {
	for _, slot := range v {
		if slot != nil && matches(slot) {
			return slot
		}
	}
	return nil
}

// Record is one log record. Stamps rise strictly along the log.
type Record struct {
	Stamp   hlc.Timestamp
	Payload []byte
}

// ListNames returns the two names of a slot. The checksum of both objects covers the first.
func ListNames(node, index uint64) []string {
	name := layout.Slot.Name(node, index)
	return []string{name, objstore.GetSpareName(name)}
}

// encodeHeader fills the first unchainedHeaderLength bytes of data.
func encodeHeader(data []byte, clock hlc.Timestamp, durableCount uint64) {
	data[0] = dataSlot
	binary.LittleEndian.PutUint64(data[1:], clock)
	binary.LittleEndian.PutUint64(data[9:], clock+LeaseDuration)
	binary.LittleEndian.PutUint64(data[17:], durableCount)
}

// slotEncoder encodes the slots of one log, in order.
type slotEncoder struct {
	compressed       []byte
	previousChecksum uint32
}

// encodeSlot returns a new object for a data slot. A byte costs storage several times the CPU time that compressing it
// takes; see journal/storage-wakeups.md.
func (e *slotEncoder) encodeSlot(name string, data []byte) []byte {
	binary.LittleEndian.PutUint32(data[unchainedHeaderLength:], e.previousChecksum)
	if len(data) >= minCompressedLength {
		buffer := slices.Grow(append(e.compressed, compressedSlot), s2.MaxEncodedLen(len(data)))
		data = buffer[:1+len(s2.Encode(buffer[1:cap(buffer)], data))]
		e.compressed = recycleBuffer(buffer)
	}
	object := layout.Wrap(name, append(make([]byte, 0, len(data)+layout.TrailerLength), data...))
	e.previousChecksum = layout.GetChecksum(object)
	return object
}

// recycleBuffer returns buffer with length 0, or nil if it is too large to keep.
func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRecycledCapacity {
		return nil
	}
	return buffer[:0]
}

// IsSeal reports whether a listed object of a log is a seal.
func IsSeal(object objstore.Object) bool { return object.Size == sealObjectLength }

func encodeSeal(name string) []byte { return layout.Wrap(name, []byte{sealSlot}) }

// decodeSlot returns nil for a seal.
func decodeSlot(node, index uint64, object []byte) (*Slot, error) {
	name := layout.Slot.Name(node, index)
	data, err := layout.Unwrap(name, object)
	if err != nil || len(data) == 1 && data[0] == sealSlot {
		return nil, err
	}
	if len(data) > 0 && data[0] == compressedSlot {
		data, err = s2.Decode(nil, data[1:])
		if err != nil {
			return nil, fmt.Errorf("%w: decompress %s: %w", layout.ErrCorrupt, name, err)
		}
	}
	slot, header := &Slot{Index: index, checksum: layout.GetChecksum(object)}, data
	switch {
	case len(header) >= slotHeaderLength && header[0] == dataSlot:
		slot.DurableCount, data = binary.LittleEndian.Uint64(header[17:]), data[slotHeaderLength:]
		slot.previousChecksum, slot.isChained = binary.LittleEndian.Uint32(header[unchainedHeaderLength:]), true
	case len(header) >= unchainedHeaderLength && header[0] == unchainedDataSlot:
		slot.DurableCount, data = binary.LittleEndian.Uint64(header[17:]), data[unchainedHeaderLength:]
	case len(header) >= version1HeaderLength && header[0] == version1DataSlot:
		slot.DurableCount, data = max(index+1, version1Window)-version1Window, data[version1HeaderLength:]
	default:
		return nil, fmt.Errorf("%w: invalid slot header in %s", layout.ErrCorrupt, name)
	}
	slot.Clock, slot.Lease = binary.LittleEndian.Uint64(header[1:]), binary.LittleEndian.Uint64(header[9:])
	for len(data) >= recordHeaderLength {
		end := recordHeaderLength + int(binary.LittleEndian.Uint32(data[8:]))
		if end > len(data) {
			break
		}
		slot.Records = append(slot.Records, Record{binary.LittleEndian.Uint64(data), data[recordHeaderLength:end:end]})
		data = data[end:]
	}
	if len(data) > 0 {
		return nil, fmt.Errorf("%w: truncated record in %s", layout.ErrCorrupt, name)
	}
	return slot, nil
}
