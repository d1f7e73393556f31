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
	// ends holds the end of each partition, so that a search follows no pointers.
	ends []keys.Abbreviation
}

// Clone returns a copy that later changes of ownership do not affect. It shares the partitions.
func (d *Directory) Clone() *Directory {
	return &Directory{Partitions: slices.Clone(d.Partitions), ends: slices.Clone(d.ends)}
}

// search returns the index of the first partition that ends above route.
func (d *Directory) search(route []byte) int {
	abbreviated := keys.Abbreviate(route, 0)
	low, high := 0, len(d.Partitions)
	for low < high {
		middle := (low + high) / 2
		isBelow, isKnown := abbreviated.IsBelow(&d.ends[middle])
		if !isKnown {
			isBelow = bytes.Compare(route, d.Partitions[middle].Range.End) < 0
		}
		if isBelow {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low
}

// ListFrom returns the partitions that end above route.
func (d *Directory) ListFrom(route []byte) []*Owned { return d.Partitions[d.search(route):] }

// Find returns the partition that contains route, or nil.
func (d *Directory) Find(route []byte) *Owned {
	if following := d.ListFrom(route); len(following) > 0 && bytes.Compare(following[0].Range.Start, route) <= 0 {
		return following[0]
	}
	return nil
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
	var owned *Owned
	var err error
	for rest := changes.Writes; len(rest) > 0; {
		rest, err = DecodeWrite(rest, &write)
		if err != nil {
			return err
		}
		if route := keys.GetRoute(write.Key); owned == nil || !owned.Range.Span().Contains(route) {
			owned = d.Find(route)
		}
		if owned == nil {
			return fmt.Errorf("write to key %x, which the node does not own", write.Key)
		}
		owned.Apply(write.Key, lsm.Version{
			Commit: changes.Commit, Proposal: changes.Proposal, Kind: write.Kind, Columns: write.Columns, Value: write.Value,
		})
	}
	return nil
}
