package wal

import (
	"context"
	"errors"
	"fmt"

	"spate/internal/base/placement"
	"spate/internal/objstore"
	"spate/internal/objstore/layout"
)

// RingSize is the number of positions in a log's ring. Slot n is written to the entries of position n modulo RingSize.
const RingSize = 3 * SlotsPerSegment

// entryState is the first byte of an entry. An encodedSlot follows openEntry and sealedEntry.
type entryState byte

const (
	openEntry entryState = iota
	sealedEntry
	// emptySeal has replaced an absent entry.
	emptySeal
	// tombstone has replaced an entry of a log that is no longer needed.
	tombstone
)

// entry is one of the objects of a position, or the zero value if that is absent.
type entry struct {
	state entryState
	slot  encodedSlot
	etag  string
	// isCorrupt is set for an entry that counts as lost, because its checksum does not match.
	isCorrupt bool
}

// getEntryName returns the first of ListEntryNames, which the checksum of all three objects covers.
func getEntryName(node, index uint64) string { return layout.Slot.Name(node, index%RingSize) }

// ListEntryNames returns the names of the entries of a slot, in the writer's order of preference.
func ListEntryNames(node, index uint64) [objstore.ReplicaCount]string {
	name, directories := getEntryName(node, index), placement.SpareDirectories
	return [...]string{name, directories[index%2] + name, directories[1-index%2] + name}
}

func listEntryNames(node, index uint64) []string {
	names := ListEntryNames(node, index)
	return names[:]
}

func decodeEntry(node, index uint64, object []byte) (entry, error) {
	name := getEntryName(node, index)
	switch payload, err := layout.Unwrap(name, object); {
	case err != nil:
		return entry{}, err
	case len(payload) > slotHeaderLength && entryState(payload[0]) <= sealedEntry:
		return entry{state: entryState(payload[0]), slot: payload[1:]}, nil
	case len(payload) == 1 && (entryState(payload[0]) == emptySeal || entryState(payload[0]) == tombstone):
		return entry{state: entryState(payload[0])}, nil
	default:
		return entry{}, fmt.Errorf("%w: invalid entry %s", layout.ErrCorrupt, name)
	}
}

func (e entry) encode(node, index uint64) []byte {
	return layout.Wrap(getEntryName(node, index), append([]byte{byte(e.state)}, e.slot...))
}

// RetireEntry replaces the entry with name by a tombstone. Deleting it would let a reverted writer create it again.
func RetireEntry(ctx context.Context, store objstore.Store, name string) error {
	node, position, _ := layout.Slot.ParseName(name)
	_, err := store.Put(ctx, name, entry{state: tombstone}.encode(node, position), objstore.Condition{})
	return err
}

// FindSlot returns nil if an entry holds the slot at index or a later one, and objstore.ErrNotFound if none does. As in a scan, a truncated
// entry counts as lost.
func FindSlot(ctx context.Context, store objstore.Store, node, index uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	names := ListEntryNames(node, index)
	results := make(chan error, len(names))
	for _, name := range names { // The server of one name may be the reason that the writer used the others.
		go func() { results <- findSlotInEntry(ctx, store, node, index, name) }()
	}
	failure := objstore.ErrNotFound
	for range names {
		err := <-results
		if err == nil {
			return nil
		} else if !errors.Is(err, objstore.ErrNotFound) {
			failure = err
		}
	}
	return failure
}

func findSlotInEntry(ctx context.Context, store objstore.Store, node, index uint64, name string) error {
	const stateAndIndexLength = 9
	data, err := store.GetRange(ctx, name, 0, stateAndIndexLength)
	var found entry
	if errors.Is(err, objstore.ErrRejected) { // The object may be shorter than the range.
		found, err = readEntry(ctx, store, node, index, name)
	} else if err == nil && entryState(data[0]) <= sealedEntry {
		found.slot = data[1:]
	}
	if err == nil && (found.slot == nil || found.slot.getIndex() < index) {
		return objstore.ErrNotFound
	}
	return err
}
