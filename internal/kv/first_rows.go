package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"spate/internal/kv/row"
)

// FirstRows makes a Reduction return whole rows: the first Count of each batch in the order of Keys. Count is 0 in any other Reduction.
type FirstRows struct {
	Count int
	Keys  []SortKey
}

// SortKey is a field with the encoding row.Ordered, or with SortsKeyElement the encoded element of the key at index Position.
type SortKey struct {
	Position uint32
	Flags    SortFlags
}

// SortFlags modifies a SortKey.
type SortFlags uint8

// Sort flags. SortsNullsFirst applies only to a field.
const (
	SortsKeyElement SortFlags = 1 << iota
	SortsDescending
	SortsNullsFirst
)

func (f *FirstRows) appendEncoded(encoded []byte) []byte {
	encoded = binary.AppendUvarint(encoded, uint64(f.Count))
	for _, key := range f.Keys {
		encoded = binary.AppendUvarint(encoded, uint64(key.Position)<<8|uint64(key.Flags))
	}
	return encoded
}

func decodeFirstRows(encoded []byte) (f FirstRows) {
	for number, length := binary.Uvarint(encoded); length > 0; number, length = binary.Uvarint(encoded) {
		if encoded = encoded[length:]; f.Count == 0 {
			f.Count = int(uint32(number))
		} else {
			f.Keys = append(f.Keys, SortKey{uint32(number >> 8), SortFlags(number)})
		}
	}
	return f
}

func (f *FirstRows) compareEntries(left, right Entry) int {
	for _, key := range f.Keys {
		order, isReversed := 0, key.Flags&SortsDescending != 0
		if key.Flags&SortsKeyElement != 0 {
			order = bytes.Compare(getElement(left.Key, int(key.Position)), getElement(right.Key, int(key.Position)))
		} else if a, b := row.FindField(left.Value, key.Position), row.FindField(right.Value, key.Position); min(a.Kind, b.Kind) > row.Null {
			order = cmp.Or(cmp.Compare(a.Integer, b.Integer), bytes.Compare(a.Bytes, b.Bytes))
		} else {
			order, isReversed = cmp.Compare(max(b.Kind, row.Null), max(a.Kind, row.Null)), key.Flags&SortsNullsFirst != 0
		}
		if order != 0 && isReversed {
			return -order
		} else if order != 0 {
			return order
		}
	}
	return 0
}

// rowSelector is the state of a Reducer with FirstRows.
type rowSelector struct {
	// With isPruned, the first Count entries are sorted.
	entries   []Entry
	isPruned  bool
	byteCount int
}

func (s *rowSelector) addEntry(f *FirstRows, entry Entry) {
	if s.isPruned && f.compareEntries(entry, s.entries[f.Count-1]) >= 0 {
		return
	}
	s.entries, s.byteCount = append(s.entries, entry), s.byteCount+len(entry.Key)+len(entry.Value)
	if len(s.entries) == 2*f.Count {
		s.pruneEntries(f)
	}
}

func (s *rowSelector) pruneEntries(f *FirstRows) {
	if len(s.entries) <= f.Count {
		return
	}
	slices.SortFunc(s.entries, func(left, right Entry) int {
		return cmp.Or(f.compareEntries(left, right), bytes.Compare(left.Key, right.Key))
	})
	for _, entry := range s.entries[f.Count:] {
		s.byteCount -= len(entry.Key) + len(entry.Value)
	}
	s.entries, s.isPruned = s.entries[:f.Count], true
}
