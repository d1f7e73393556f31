package lsm

import (
	"bytes"
	"fmt"
	"slices"

	"spate/internal/kv/keys"
)

// Export returns the descriptor of p and every unflushed version. p stays usable.
func (p *Partition) Export() *Image {
	view := p.Freeze()
	image := &Image{Layout: view.getDescriptor()}
	var remainder Remainder
	for segmentIndex, current := range view.segments {
		for depth, l := range current.layers {
			if l.memory != nil {
				remainder.Layers = append(remainder.Layers, &RemainderLayer{
					Segment: uint32(segmentIndex), Depth: uint32(depth), Versions: encodeVersions(l.memory, current.routes),
				})
			}
		}
	}
	if len(remainder.Layers) > 0 {
		encoded, _ := remainder.MarshalVT() // only a message with a required field can fail
		image.Remainder = appendTrailer(encoded, typeRemainder, FileID{}, 0)
	}
	return image
}

func encodeVersions(memory *memtable, routes keys.Span) []byte {
	var encoded []byte
	var versions []Version
	var source history
	for _, index := range memory.appendIndexes(nil) {
		memory.visitRows(getKeySpan(index, routes), func(key []byte, address arenaAddress) bool {
			source.openMemory(memory, address)
			versions = source.appendVersions(nil, versions[:0])
			for _, version := range slices.Backward(versions) {
				encoded = appendRecord(appendPrefixed(encoded, key), &version, 0)
			}
			return true
		})
	}
	return encoded
}

// appendVersions appends the remaining versions, without summaries.
func (h *history) appendVersions(read *Read, versions []Version) []Version {
	for h.next(read) {
		if !h.isSummary {
			versions = append(versions, h.Version)
		}
	}
	return versions
}

// Open returns the partition that image describes, without I/O. It retains image.Layout. An image
// with only bounds is an empty partition.
func (s *Store) Open(image *Image) (*Partition, error) {
	segments, err := image.GetLayout().decodeSegments()
	if err != nil {
		return nil, err
	}
	if len(image.Remainder) > 0 {
		if err := restoreRemainder(segments, image.Remainder); err != nil {
			return nil, fmt.Errorf("open remainder of routes [%x, %x): %w", image.Layout.Start, image.Layout.End, err)
		}
	}
	return s.newPartition(segments, image.Layout.OldestSnapshot), nil
}

func restoreRemainder(segments []segment, encoded []byte) error {
	payload, _, err := verifyTrailer(encoded, FileID{}, 0)
	if err != nil {
		return err
	}
	var remainder Remainder
	if err := remainder.UnmarshalVTUnsafe(bytes.Clone(payload)); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	for _, stored := range remainder.Layers {
		if int(stored.Segment) >= len(segments) || int(stored.Depth) > len(segments[stored.Segment].layers) {
			return fmt.Errorf("%w: descriptor has no depth %d in segment %d", ErrCorrupt, stored.Depth, stored.Segment)
		}
		memory := newMemtable(memtableSize{})
		for rest := stored.Versions; len(rest) > 0; {
			var key []byte
			var version Version
			key, rest = cutPrefixed(rest)
			rest = decodeRecord(rest, &version)
			memory.apply(key, &version)
		}
		target := &segments[stored.Segment]
		target.layers = slices.Insert(target.layers, int(stored.Depth), newMemoryLayer(memory))
	}
	return nil
}
