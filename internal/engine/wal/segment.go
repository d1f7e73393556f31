package wal

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// SlotsPerSegment is the number of slots in a segment. Segment k starts with slot k × SlotsPerSegment.
const SlotsPerSegment = 16

// A segment is its slots, each a length (4 bytes) and an encodedSlot. A seal under its name is the single byte sealMarker.
const (
	sealMarker       byte = 1
	sealObjectLength      = 1 + layout.TrailerLength
)

// ListObjectNames returns the two names of a segment, or of a slot of a legacy log. The checksum of both objects covers the first.
func ListObjectNames(node, sequence uint64) []string {
	name := layout.Segment.Name(node, sequence)
	return []string{name, objstore.GetSpareName(name)}
}

// IsSeal reports whether an object of a log is a seal or a tombstone without a slot.
func IsSeal(object objstore.Object) bool { return object.Size == sealObjectLength }

func encodeSeal(name string) []byte { return layout.Wrap(name, []byte{sealMarker}) }

func encodeSegment(name string, slots []encodedSlot) []byte {
	length := layout.TrailerLength
	for _, slot := range slots {
		length += 4 + len(slot)
	}
	payload := make([]byte, 0, length)
	for _, slot := range slots {
		payload = append(binary.LittleEndian.AppendUint32(payload, uint32(len(slot))), slot...)
	}
	return layout.Wrap(name, payload)
}

func decodeSegment(name string, payload []byte) (slots []encodedSlot, err error) {
	for len(payload) >= 4 {
		end := 4 + int(binary.LittleEndian.Uint32(payload))
		if end < 4+slotHeaderLength || end > len(payload) {
			break
		}
		slots, payload = append(slots, payload[4:end:end]), payload[end:]
	}
	if len(payload) > 0 || len(slots) != SlotsPerSegment {
		return nil, fmt.Errorf("%w: invalid segment %s", layout.ErrCorrupt, name)
	}
	return slots, nil
}

// archiveState is the part of a Log that copies stored slots into segments. Log.mu guards it.
type archiveState struct {
	// archived is in segments, so its positions are free. segments follow it, and unarchived follows those.
	archived   logPrefix
	segments   []*pendingSegment
	unarchived []encodedSlot
}

type pendingSegment struct {
	prefix    logPrefix
	slots     []encodedSlot
	startedAt time.Time
	isStored  bool
}

// archiveSlot takes each stored slot in order, so that clones of the writer create equal segments. It requires l.mu.
func (l *Log) archiveSlot(ctx context.Context, slot encodedSlot) {
	if l.unarchived = append(l.unarchived, slot); len(l.unarchived) == SlotsPerSegment {
		segment := &pendingSegment{prefix: slot.getPrefix(), slots: l.unarchived, startedAt: time.Now()}
		go l.storeSegment(ctx, segment)
		l.segments, l.unarchived = append(l.segments, segment), nil
	}
}

func (l *Log) storeSegment(ctx context.Context, segment *pendingSegment) {
	name := layout.Segment.Name(l.node, segment.slots[0].getIndex()/SlotsPerSegment)
	if err := l.createObject(ctx, name, encodeSegment(name, segment.slots)); err != nil {
		l.fail(err)
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for segment.isStored = true; len(l.segments) > 0 && l.segments[0].isStored; l.segments = l.segments[1:] {
		l.archived = l.segments[0].prefix
	}
	if l.hasSlotToStart() {
		l.signalWriter()
	}
}

// createObject stores a segment or a body.
func (l *Log) createObject(ctx context.Context, name string, object []byte) error {
	existing, err := l.store.CreateWithSpare(ctx, name, object)
	switch {
	case len(existing) == sealObjectLength:
		err = ErrFenced
	case existing != nil:
		err = ErrReverted
	case err == nil:
		return nil
	}
	return fmt.Errorf("write log object %s: %w", name, err)
}
