// Package keys defines the ordered key space.
//
// A key is an index ID (4 bytes, big-endian) followed by a route. A route is a partition group ID
// (4 bytes, big-endian) followed by an order-preserving tuple. A partition is a range of routes, so
// it covers the same tuples in every index of its group.
package keys

import (
	"bytes"
	"encoding/binary"
)

// IndexID identifies one primary or secondary index. IDs are never reused.
type IndexID uint32

// GroupID identifies a partition group.
type GroupID uint32

// Lengths of the fixed parts of a key.
const (
	IndexLength  = 4
	GroupLength  = 4
	PrefixLength = IndexLength + GroupLength
)

// Reserved IDs.
const (
	SystemGroup GroupID = 0
	// CatalogIndex holds the catalog objects. Only the transaction layer accesses it.
	CatalogIndex IndexID = 1
	// SequenceCounterIndex holds one row per sequence counter.
	SequenceCounterIndex IndexID = 2
	// AdvisoryLockIndex holds no rows. A transaction-level advisory lock is a pinned lock there, and a session-level request locks it briefly.
	AdvisoryLockIndex IndexID = 3
	// SequenceLockIndex holds no rows. A transaction that alters a sequence locks its key there.
	SequenceLockIndex IndexID = 5
	// SharedHoldersIndex holds no rows. The holders of a shared session-level advisory lock share a lock there, by which deadlock detection lists them.
	SharedHoldersIndex IndexID = 6
	// SequenceAllocatorIndex holds no rows. The owner of its lowest key hands out the values of ordered sequences.
	SequenceAllocatorIndex IndexID = 7
	// TableLockIndex holds no rows. LOCK TABLE locks the key of its table there.
	TableLockIndex IndexID = 8
	// NotificationIndex holds the rows of package notify.
	NotificationIndex IndexID = 10
	// SubscriptionIndex holds the rows of package subscription.
	SubscriptionIndex IndexID = 11
	// IDBlockIndex holds the latest blocks of OIDs and index IDs that were reserved.
	IDBlockIndex IndexID = 12
	// FirstLivenessIndex starts a range of indexes that no table reaches. The holder of a session-level advisory lock locks a key in one of them.
	FirstLivenessIndex IndexID = 1 << 31
)

// FirstUserID is the lowest index or group ID that the SQL layer allocates.
const FirstUserID = 16

// AppendPrefix appends the bytes that every key of index starts with.
func AppendPrefix(buffer []byte, index IndexID, group GroupID) []byte {
	return AppendGroup(binary.BigEndian.AppendUint32(buffer, uint32(index)), group)
}

// AppendGroup appends the lowest route of group.
func AppendGroup(buffer []byte, group GroupID) []byte {
	return binary.BigEndian.AppendUint32(buffer, uint32(group))
}

// GetIndex returns the index of key.
func GetIndex(key []byte) IndexID { return IndexID(binary.BigEndian.Uint32(key)) }

// GetRoute returns the part of key that selects its partition.
func GetRoute(key []byte) []byte { return key[IndexLength:] }

// Join returns the key of route in index.
func Join(index IndexID, route []byte) []byte {
	key := make([]byte, 0, IndexLength+len(route))
	return append(binary.BigEndian.AppendUint32(key, uint32(index)), route...)
}

// Next returns the lowest key above key.
func Next(key []byte) []byte { return append(key[:len(key):len(key)], 0) }

// PrefixEnd returns the lowest key above every key that starts with prefix.
// prefix must contain a byte below 0xff.
func PrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xff {
		length--
	}
	end := bytes.Clone(prefix[:length])
	end[length-1]++
	return end
}

// Span is the half-open interval [Start, End) of routes, or of keys within one index.
type Span struct{ Start, End []byte }

// AllRoutes returns the span that contains every route. Group 0xffffffff is never allocated.
func AllRoutes() Span { return Span{Start: []byte{0, 0, 0, 0}, End: []byte{0xff, 0xff, 0xff, 0xff}} }

// GetIndexSpan returns the span of all keys of index.
func GetIndexSpan(index IndexID, group GroupID) Span {
	return Span{Start: AppendPrefix(nil, index, group), End: AppendPrefix(nil, index, group.GetEnd())}
}

// NewTupleSpan returns the keys of index in group whose tuples are in [first, last). An empty last is the end of group.
func NewTupleSpan(index IndexID, group GroupID, first, last []byte) Span {
	endGroup := group
	if len(last) == 0 {
		endGroup++
	}
	return Span{append(AppendPrefix(nil, index, group), first...), append(AppendPrefix(nil, index, endGroup), last...)}
}

// GetTuples returns the tuples of the bounds of s, which holds keys and is not empty.
func (s Span) GetTuples() (first, last []byte) {
	return s.Start[PrefixLength:], s.End[min(PrefixLength, len(s.End)):]
}

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.Start, key) <= 0 && bytes.Compare(key, s.End) < 0
}

// Overlaps reports whether s and other have a key in common.
func (s Span) Overlaps(other Span) bool {
	return bytes.Compare(s.Start, other.End) < 0 && bytes.Compare(other.Start, s.End) < 0
}

// IsEmpty reports whether s contains no key.
func (s Span) IsEmpty() bool { return bytes.Compare(s.Start, s.End) >= 0 }

// Intersect returns the keys common to s and other.
func (s Span) Intersect(other Span) Span {
	if bytes.Compare(other.Start, s.Start) > 0 {
		s.Start = other.Start
	}
	if bytes.Compare(other.End, s.End) < 0 {
		s.End = other.End
	}
	return s
}
