package wal

import (
	"encoding/binary"
	"fmt"

	"spate/internal/hlc"
	"spate/internal/layout"
)

// A data slot is the byte dataSlot, the clock and the lease (8 bytes each), then its records, each a
// stamp (8 bytes), a length (4 bytes) and a payload. A seal is the single byte sealSlot.
const (
	dataSlot byte = iota
	sealSlot

	slotHeaderLength   = 17
	recordHeaderLength = 12
)

// Slot is a decoded data slot.
type Slot struct {
	Index uint64
	// Clock is above the stamps of the slot's records. Lease bounds the timestamps that the node served.
	Clock, Lease hlc.Timestamp
	Records      []Record
}

// Record is one log record. Stamps rise strictly along the log.
type Record struct {
	Stamp   hlc.Timestamp
	Payload []byte
}

func encodeSeal(name string) []byte { return layout.Wrap(name, []byte{sealSlot}) }

// decodeSlot returns nil for a seal.
func decodeSlot(node, index uint64, object []byte) (*Slot, error) {
	name := layout.Slot.Name(node, index)
	data, err := layout.Unwrap(name, object)
	if err != nil || len(data) == 1 && data[0] == sealSlot {
		return nil, err
	}
	if len(data) < slotHeaderLength || data[0] != dataSlot {
		return nil, fmt.Errorf("%w: invalid slot header in %s", layout.ErrCorrupt, name)
	}
	slot := &Slot{Index: index, Clock: binary.LittleEndian.Uint64(data[1:]), Lease: binary.LittleEndian.Uint64(data[9:])}
	for data = data[slotHeaderLength:]; len(data) >= recordHeaderLength; {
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
