package keys

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// A sharded group spreads keys that only grow, such as serial IDs and timestamps, over consecutive group IDs, so that
// their insertions reach several partitions. One element of the tuple selects the shard. The ID holds the rule, so
// a route can be computed without the catalog. From the highest bit: 1, the allocated ID (23 bits), the Sharding,
// the position of the element (2 bits), the shard (5 bits). See journal/decisions/sharded-groups.md.
//
// The constants of this file are part of the stored format.
const (
	shardedBit     GroupID = 1 << 31
	allocatedShift         = 8
	positionShift          = 5
	shardMask      GroupID = 1<<positionShift - 1

	// ShardCount omits shard 0, which holds the keys that are not spread.
	ShardCount = 16
	// MaxShardPosition is the last position of a tuple that can select a shard.
	MaxShardPosition = 3
	// FirstSpreadInteger is the lowest integer that ByIntegerRun places outside shard 0.
	FirstSpreadInteger = 1 << 16
	runLength          = 256
)

// Sharding says how an element selects its shard.
type Sharding GroupID

const (
	// ByIntegerRun assigns runs of consecutive integers to the shards in turn, so that a short range needs few.
	ByIntegerRun Sharding = 0
	// ByHash hashes the encoded element.
	ByHash Sharding = 1 << 7
)

// NewShardedGroup returns shard 0 of a group that takes the place of the unused group allocated.
func NewShardedGroup(allocated GroupID, sharding Sharding, position int) GroupID {
	return shardedBit | allocated<<allocatedShift | GroupID(sharding) | GroupID(position)<<positionShift
}

// GetAllocated returns the argument allocated of NewShardedGroup, or g if that is not sharded.
func (g GroupID) GetAllocated() GroupID {
	if g.IsSharded() {
		return g &^ shardedBit >> allocatedShift
	}
	return g
}

// GetGroup returns the group of route, or its shard 0 if it is sharded.
func GetGroup(route []byte) GroupID {
	group := GroupID(binary.BigEndian.Uint32(route))
	if group.IsSharded() {
		return group &^ shardMask
	}
	return group
}

// IsSharded reports whether g is a shard.
func (g GroupID) IsSharded() bool { return g&shardedBit != 0 }

// GetEnd returns the ID after g and its shards.
func (g GroupID) GetEnd() GroupID {
	if g.IsSharded() {
		return g + 1 + ShardCount
	}
	return g + 1
}

// GetSharding returns the rule of a sharded group, and the position of the element to which it applies.
func (g GroupID) GetSharding() (sharding Sharding, position int) {
	return Sharding(g) & ByHash, int(g >> positionShift & MaxShardPosition)
}

// findShardElement returns the offsets in tuple of the element that selects the shard. They are equal if it is absent.
func (g GroupID) findShardElement(tuple []byte) (start, end int) {
	_, position := g.GetSharding()
	for range position + 1 {
		start, end = end, end+GetElementLength(tuple[end:])
	}
	return start, end
}

func (g GroupID) getShard(element []byte) GroupID {
	if sharding, _ := g.GetSharding(); sharding == ByHash && len(element) > 0 {
		return g + 1 + GroupID(crc32.ChecksumIEEE(element)%ShardCount)
	}
	decoded, _, _ := DecodeElement(element)
	return g.getIntegerShard(decoded.Integer)
}

func (g GroupID) getIntegerShard(value int64) GroupID {
	if value < FirstSpreadInteger {
		return g
	}
	return g + 1 + GroupID(value/runLength%ShardCount)
}

// SetShard replaces the group of route, if it is sharded, with the shard of its tuple.
func SetShard(route []byte) {
	if group := GetGroup(route); group.IsSharded() {
		tuple := route[GroupLength:]
		start, end := group.findShardElement(tuple)
		binary.BigEndian.PutUint32(route, uint32(group.getShard(tuple[start:end])))
	}
}

// SetShardOf replaces the group of route with the shard that the encoded element has in the sharded group.
func SetShardOf(route []byte, group GroupID, element []byte) {
	binary.BigEndian.PutUint32(route, uint32(group.getShard(element)))
}

// CompareTuples orders two keys of one index, whatever their shards.
func CompareTuples(a, b []byte) int { return bytes.Compare(a[PrefixLength:], b[PrefixLength:]) }

// SplitByShard returns the spans that hold the tuples of span, which is not empty and lies in one index of a sharded
// group. It ignores the shards of the bounds, and takes an End without a tuple for the end of the index. If isOrdered,
// the tuples ascend from span to span; otherwise there is one span for each shard.
func SplitByShard(span Span) (spans []Span, isOrdered bool) {
	index, group := GetIndex(span.Start), GetGroup(GetRoute(span.Start))
	first, last := span.GetTuples()
	start, end := group.findShardElement(first)
	if start < end && len(last) > 0 && bytes.Compare(last, PrefixEnd(first[:end])) <= 0 {
		return []Span{NewTupleSpan(index, group.getShard(first[start:end]), first, last)}, true
	}
	element, _, _ := DecodeElement(first[start:end])
	if sharding, _ := group.GetSharding(); sharding == ByIntegerRun && element.Kind == IntegerElement && !element.Descending && len(last) > 0 {
		runStart, value := first, element.Integer
		for range ShardCount {
			next := max(value/runLength*runLength+runLength, FirstSpreadInteger)
			if next < value { // overflow
				break
			}
			runEnd := AppendInteger(slices.Clip(first[:start]), next)
			if bytes.Compare(last, runEnd) <= 0 {
				return append(spans, NewTupleSpan(index, group.getIntegerShard(value), runStart, last)), true
			}
			spans = append(spans, NewTupleSpan(index, group.getIntegerShard(value), runStart, runEnd))
			runStart, value = runEnd, next
		}
	}
	return ListShardSpans(span), false
}

// ListShardSpans returns the tuples of span, which is as in SplitByShard, in each shard.
func ListShardSpans(span Span) []Span {
	group := GetGroup(GetRoute(span.Start))
	first, last := span.GetTuples()
	spans := make([]Span, 0, 1+ShardCount)
	for shard := group; shard < group.GetEnd(); shard++ {
		spans = append(spans, NewTupleSpan(GetIndex(span.Start), shard, first, last))
	}
	return spans
}
