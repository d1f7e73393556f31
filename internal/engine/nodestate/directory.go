package nodestate

import (
	"bytes"
	"fmt"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
)

// Directory finds the partitions of a node by route. Its methods do not change it.
type Directory struct {
	// Partitions is ascending by range.
	Partitions []*Owned
	// entries repeats Partitions with their bounds, so that a search follows no pointers.
	entries []directoryEntry
}

type directoryEntry struct {
	start, end keys.Abbreviation
	owned      *Owned
}

func newDirectoryEntry(owned *Owned) directoryEntry {
	return directoryEntry{keys.Abbreviate(owned.Range.Start, 0), keys.Abbreviate(owned.Range.End, 0), owned}
}

func (e *directoryEntry) startsAbove(route []byte, abbreviated *keys.Abbreviation) bool {
	isBelow, isKnown := abbreviated.IsBelow(&e.start)
	return isBelow || !isKnown && bytes.Compare(route, e.owned.Range.Start) < 0
}

func (e *directoryEntry) endsAbove(route []byte, abbreviated *keys.Abbreviation) bool {
	isBelow, isKnown := abbreviated.IsBelow(&e.end)
	return isBelow || !isKnown && bytes.Compare(route, e.owned.Range.End) < 0
}

// Clone returns a copy that later changes of ownership do not affect. It shares the partitions.
func (d *Directory) Clone() *Directory {
	return &Directory{Partitions: slices.Clone(d.Partitions), entries: slices.Clone(d.entries)}
}

// search returns the index of the first partition that ends above route.
func (d *Directory) search(route []byte) int {
	abbreviated := keys.Abbreviate(route, 0)
	low, high := 0, len(d.entries)
	for low < high {
		middle := (low + high) / 2
		entry := &d.entries[middle]
		if isBelow, isKnown := abbreviated.IsBelow(&entry.end); isBelow || !isKnown && entry.endsAbove(route, &abbreviated) {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// ListFrom returns the partitions that end above route.
func (d *Directory) ListFrom(route []byte) []*Owned { return d.Partitions[d.search(route):] }

// Cursor remembers the position of the last route, whose partition the next one usually shares. Any value is valid for any Directory.
type Cursor struct{ index int }

// Find returns the partition that contains route, or nil.
func (d *Directory) Find(route []byte) *Owned { return d.FindNear(&Cursor{len(d.entries)}, route) }

// FindNear is Find that first tries the partition at cursor, and moves cursor to its result.
func (d *Directory) FindNear(cursor *Cursor, route []byte) *Owned {
	abbreviated := keys.Abbreviate(route, 0)
	if cursor.index < len(d.entries) {
		if entry := &d.entries[cursor.index]; entry.endsAbove(route, &abbreviated) && !entry.startsAbove(route, &abbreviated) {
			return entry.owned
		}
	}
	index := d.search(route)
	if index == len(d.entries) || d.entries[index].startsAbove(route, &abbreviated) {
		return nil
	}
	cursor.index = index
	return d.entries[index].owned
}

// FindBefore returns the partition that contains the routes just below end, or nil.
func (d *Directory) FindBefore(end []byte) *Owned {
	index := d.search(end)
	if index < len(d.Partitions) && bytes.Compare(d.Partitions[index].Range.Start, end) < 0 {
		return d.Partitions[index]
	}
	if index > 0 && bytes.Equal(d.Partitions[index-1].Range.End, end) {
		return d.Partitions[index-1]
	}
	return nil
}

// Changes holds the versions that one commit adds to the partitions. The zero value holds none.
type Changes struct {
	Writes           []byte
	Ingests          []*Ingest
	Commit, Proposal hlc.Timestamp
	// Cursor is a hint for the first of Writes.
	Cursor Cursor
}

// IsEmpty reports whether c holds no version.
func (c *Changes) IsEmpty() bool { return len(c.Writes) == 0 && len(c.Ingests) == 0 }

// ApplyChanges adds changes to the partitions, which retain changes.Writes.
func (d *Directory) ApplyChanges(changes *Changes) error {
	for _, ingest := range changes.Ingests {
		for _, owned := range d.Partitions {
			owned.Ingest(ingest.Files, changes.Commit, changes.Proposal)
		}
	}
	var write Write
	cursor := changes.Cursor
	var err error
	for rest := changes.Writes; len(rest) > 0; {
		rest, err = DecodeWrite(rest, &write)
		if err != nil {
			return err
		}
		owned := d.FindNear(&cursor, keys.GetRoute(write.Key))
		if owned == nil {
			return fmt.Errorf("write to key %x, which the node does not own", write.Key)
		}
		owned.Apply(write.Key, lsm.Version{
			Commit: changes.Commit, Proposal: changes.Proposal, Kind: write.Kind, Columns: write.Columns, Value: write.Value,
		})
	}
	return nil
}
