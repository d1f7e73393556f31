package wal

import (
	"encoding/binary"

	"spate/internal/objstore/layout"
)

// A legacy log is one of format version 5 or earlier, and is only sealed and read. Each slot is an object under one of
// ListObjectNames, whose payload is a body. After the lease, a countedBody has legacyHeader.durableCount (8 bytes), and a
// chainedBody also the checksum of the previous slot (4 bytes).
const (
	countedBody byte = 2
	chainedBody byte = 4

	countedHeaderLength = 25
	chainedHeaderLength = 29
	// legacyWindow is the most slots that the writer had in flight.
	legacyWindow = 24
)

// legacyHeader is meaningful only in a slot of a legacy log.
type legacyHeader struct {
	// durableCount is the number of slots that were durable when this one was closed.
	durableCount uint64
	// A reverted machine can write a second version of a slot, under its other name. The checksums tell them apart.
	checksum, previousChecksum uint32
	isChained                  bool
}

// canFollow reports whether h may be the successor of the slot with checksum.
func (h legacyHeader) canFollow(checksum uint32) bool {
	return !h.isChained || h.previousChecksum == checksum
}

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

// decodeLegacyHeader returns the records of an uncompressed body of any kind.
func (s *Slot) decodeLegacyHeader(body []byte) (records []byte, isValid bool) {
	switch {
	case len(body) >= chainedHeaderLength && body[0] == chainedBody:
		s.durableCount = binary.LittleEndian.Uint64(body[bodyHeaderLength:])
		s.previousChecksum, s.isChained = binary.LittleEndian.Uint32(body[countedHeaderLength:]), true
		return body[chainedHeaderLength:], true
	case len(body) >= countedHeaderLength && body[0] == countedBody:
		s.durableCount = binary.LittleEndian.Uint64(body[bodyHeaderLength:])
		return body[countedHeaderLength:], true
	case len(body) >= bodyHeaderLength && body[0] == plainBody:
		s.durableCount = max(s.Index+1, legacyWindow) - legacyWindow
		return body[bodyHeaderLength:], true
	default:
		return nil, false
	}
}

// decodeLegacySlot returns nil for a seal.
func decodeLegacySlot(node, index uint64, object []byte) (*Slot, error) {
	name := layout.Segment.Name(node, index)
	body, err := layout.Unwrap(name, object)
	if err != nil || len(body) == 1 && body[0] == sealMarker {
		return nil, err
	}
	slot := &Slot{Index: index, legacyHeader: legacyHeader{checksum: layout.GetChecksum(object)}}
	if err := slot.decodeBody(name, body); err != nil {
		return nil, err
	}
	return slot, nil
}
