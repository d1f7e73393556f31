package wal

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"spate/internal/base/hlc"
	"spate/internal/objstore/layout"
)

// The first byte of a slot's body. A plainBody continues with the clock and the lease (8 bytes each), then its records, each
// a stamp (8 bytes), a length (4 bytes) and a payload. A compressedBody continues with another body as an S2 block.
const (
	plainBody      byte = 0
	compressedBody byte = 3
)

const (
	slotHeaderLength   = 48
	bodyHeaderLength   = 17
	recordHeaderLength = 12
	// maxInlineBodyBytes keeps an entry within the 256 KiB that the built-in store replicates in one step. A larger body is an
	// object of its own, which takes another round but is uploaded only once.
	maxInlineBodyBytes = 255 << 10
	// minCompressedLength is the length from which a slot has enough similar records to compress.
	minCompressedLength = 1 << 10
	maxRecycledCapacity = 2 << 20
)

// Slot is a decoded slot.
type Slot struct {
	Index uint64
	// Clock is above the stamps of the slot's records. Lease bounds the timestamps that the node served.
	Clock, Lease hlc.Timestamp
	Records      []Record
	// IsUndecided is set by a Read up to UnknownEnd if a seal may still end the log before this slot.
	IsUndecided bool

	legacyHeader
}

// Record is one log record. Stamps rise strictly along the log.
type Record struct {
	Stamp   hlc.Timestamp
	Payload []byte
}

// logPrefix identifies the first count slots of one history by the checksum of the last, or 0.
type logPrefix struct{ count, checksum uint64 }

// slotHeader is stored in this order, with 8 bytes for each number.
type slotHeader struct {
	// previous holds the slots before this one, and archived those that were in segments when it started.
	previous, archived logPrefix
	// storedCount slots were stored when this one started.
	storedCount  uint64
	bodyChecksum uint64
}

func (h *slotHeader) listFields() [slotHeaderLength / 8]*uint64 {
	return [...]*uint64{&h.previous.count, &h.previous.checksum, &h.archived.count, &h.archived.checksum, &h.storedCount, &h.bodyChecksum}
}

// encodedSlot is a slotHeader, followed by the body unless that is an object of its own.
type encodedSlot []byte

func (s encodedSlot) getHeader() (header slotHeader) {
	for index, field := range header.listFields() {
		*field = binary.LittleEndian.Uint64(s[8*index:])
	}
	return header
}

func (s encodedSlot) getIndex() uint64 { return binary.LittleEndian.Uint64(s) }

// getPrefix returns the prefix that ends with s.
func (s encodedSlot) getPrefix() logPrefix {
	return logPrefix{s.getIndex() + 1, xxhash.Sum64(s[:slotHeaderLength])}
}

// slotEncoder encodes the slots of one log, in order.
type slotEncoder struct {
	node       uint64
	previous   logPrefix
	compressed []byte
}

// encodeSlot completes header, and returns new objects: the entry, and the body if the entry lacks it. A byte costs storage several
// times the CPU time that compressing it takes; see journal/decisions/storage-wakeups.md.
func (e *slotEncoder) encodeSlot(header slotHeader, clock hlc.Timestamp, body []byte) (entryObject, bodyObject []byte) {
	body[0] = plainBody
	binary.LittleEndian.PutUint64(body[1:], clock)
	binary.LittleEndian.PutUint64(body[9:], clock+LeaseDuration)
	if len(body) >= minCompressedLength {
		buffer := slices.Grow(append(e.compressed, compressedBody), s2.MaxEncodedLen(len(body)))
		body = buffer[:1+len(s2.Encode(buffer[1:cap(buffer)], body))]
		e.compressed = recycleBuffer(buffer)
	}
	index := e.previous.count
	header.previous, header.bodyChecksum = e.previous, xxhash.Sum64(body)
	if len(body) > maxInlineBodyBytes {
		bodyObject, body = layout.Wrap(layout.Body.Name(e.node, index), append(make([]byte, 0, len(body)+layout.TrailerLength), body...)), nil
	}
	payload := append(make([]byte, 0, 1+slotHeaderLength+len(body)+layout.TrailerLength), byte(openEntry))
	for _, field := range header.listFields() {
		payload = binary.LittleEndian.AppendUint64(payload, *field)
	}
	e.previous = encodedSlot(payload[1:]).getPrefix()
	return layout.Wrap(getEntryName(e.node, index), append(payload, body...)), bodyObject
}

// recycleBuffer returns buffer with length 0, or nil if it is too large to keep.
func recycleBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRecycledCapacity {
		return nil
	}
	return buffer[:0]
}

// decodeBody sets the clock, lease and records of s. name is that of the object.
func (s *Slot) decodeBody(name string, body []byte) (err error) {
	if len(body) > 0 && body[0] == compressedBody {
		if body, err = s2.Decode(nil, body[1:]); err != nil {
			return fmt.Errorf("%w: decompress %s: %w", layout.ErrCorrupt, name, err)
		}
	}
	data, isValid := s.decodeLegacyHeader(body)
	if !isValid {
		return fmt.Errorf("%w: invalid slot header in %s", layout.ErrCorrupt, name)
	}
	s.Clock, s.Lease = binary.LittleEndian.Uint64(body[1:]), binary.LittleEndian.Uint64(body[9:])
	for len(data) >= recordHeaderLength {
		end := recordHeaderLength + int(binary.LittleEndian.Uint32(data[8:]))
		if end > len(data) {
			break
		}
		s.Records = append(s.Records, Record{binary.LittleEndian.Uint64(data), data[recordHeaderLength:end:end]})
		data = data[end:]
	}
	if len(data) > 0 {
		return fmt.Errorf("%w: truncated record in %s", layout.ErrCorrupt, name)
	}
	return nil
}

// DecodeRecords returns the records in an unsealed entry or in the body of a large slot, and none for any other object.
func DecodeRecords(name string, object []byte) (records []Record, err error) {
	var body []byte
	if node, index, isBody := layout.Body.ParseName(name); isBody {
		body, err = layout.Unwrap(layout.Body.Name(node, index), object)
	} else if node, position, isEntry := layout.Slot.ParseName(name); isEntry {
		var decoded entry
		if decoded, err = decodeEntry(node, position, object); decoded.state == openEntry && decoded.slot != nil {
			body = decoded.slot[slotHeaderLength:]
		}
	}
	var slot Slot
	if len(body) > 0 {
		err = slot.decodeBody(name, body)
	}
	return slot.Records, err
}
