package lsm

import (
	"encoding/binary"
	"slices"

	"spate/internal/kv/keys"
)

// A key such as (customer_id, order_id) is random in its first element and follows time in a later one. A tail therefore lists the ranges of
// values that each later element has, and a read of a new or recent ID skips old runs without their filters. See journal/decisions/aged-reads.md.
const (
	// rangedElementCount elements after the first have up to maxElementRangeCount ranges each.
	rangedElementCount   = 3
	maxElementRangeCount = 16
)

// abbreviateElement maps a tuple element to a number. Close integers, and byte strings with a common start, get close numbers.
func abbreviateElement(element []byte) (value uint64) {
	if len(element) > 8 {
		return binary.BigEndian.Uint64(element[1:])
	}
	for _, next := range element {
		value = value<<8 | uint64(next)
	}
	return value
}

// skipFirstElement returns the tuple of key without its first element, or nil if that is not whole.
func skipFirstElement(key []byte) []byte {
	tuple := key[min(keys.PrefixLength, len(key)):]
	if length := keys.GetElementLength(tuple); length > 0 {
		return tuple[length:]
	}
	return nil
}

// valueRange includes both bounds.
type valueRange struct{ lowest, highest uint64 }

// rangeSet covers the values that were added with few ascending, disjoint ranges.
type rangeSet struct {
	ranges []valueRange
	// closedGap is the widest gap that a range has covered. A value up to that far above a range, or next to it, extends the range.
	closedGap uint64
}

func (s *rangeSet) addValue(value uint64) {
	index := 0
	for index < len(s.ranges) && s.ranges[index].highest < value {
		index++
	}
	if index < len(s.ranges) && s.ranges[index].lowest <= value {
		return
	} else if index > 0 && value-s.ranges[index-1].highest <= max(s.closedGap, 1) {
		s.ranges[index-1].highest = value
		return
	}
	if s.ranges = slices.Insert(s.ranges, index, valueRange{value, value}); len(s.ranges) <= maxElementRangeCount {
		return
	}
	narrowest := 1
	for index := 2; index < len(s.ranges); index++ {
		if s.getGap(index) < s.getGap(narrowest) {
			narrowest = index
		}
	}
	s.closedGap = max(s.closedGap, s.getGap(narrowest))
	s.closeGap(narrowest)
}

// getGap returns the distance of the range at index from the previous one, and closeGap joins both.
func (s *rangeSet) getGap(index int) uint64 {
	return s.ranges[index].lowest - s.ranges[index-1].highest
}

func (s *rangeSet) closeGap(index int) {
	s.ranges[index-1].highest = s.ranges[index].highest
	s.ranges = slices.Delete(s.ranges, index, index+1)
}

// appendEncoded first closes the gaps that are narrower than the range before them, because they exclude few values.
func (s *rangeSet) appendEncoded(buffer []byte) []byte {
	for index := 1; index < len(s.ranges); {
		if previous := s.ranges[index-1]; s.getGap(index)-1 <= previous.highest-previous.lowest {
			s.closeGap(index)
		} else {
			index++
		}
	}
	var previous uint64
	for _, next := range s.ranges {
		buffer, previous = appendUvarints(buffer, next.lowest-previous, next.highest-next.lowest), next.highest
	}
	return buffer
}

func containsValue(encodedRanges []byte, value uint64) bool {
	for len(encodedRanges) > 0 {
		gap, rest := cutUvarint(encodedRanges)
		if value < gap {
			return false
		}
		width, rest := cutUvarint(rest)
		if value-gap <= width {
			return true
		}
		value, encodedRanges = value-gap-width, rest
	}
	return false
}

// elementRanges collects the values of the keys of one index in a table.
type elementRanges [rangedElementCount]rangeSet

func (e *elementRanges) addKey(key []byte) {
	rest := skipFirstElement(key)
	for position := range e {
		length := keys.GetElementLength(rest)
		if length == 0 {
			return
		}
		e[position].addValue(abbreviateElement(rest[:length]))
		rest = rest[length:]
	}
}

// finishIndex appends the encoding of e to buffer, and empties e.
func (e *elementRanges) finishIndex(buffer []byte) []byte {
	var scratch [2 * binary.MaxVarintLen64 * maxElementRangeCount]byte
	for position := range e {
		buffer = appendPrefixed(buffer, e[position].appendEncoded(scratch[:0]))
		e[position] = rangeSet{ranges: e[position].ranges[:0]}
	}
	return buffer
}

// excludesElements reports whether t is known to have no key that starts with the first elementCount elements of key, or with all if it has fewer.
func (t *tableTail) excludesElements(key []byte, elementCount int) bool {
	encoded := t.elementRanges
	if len(encoded) == 0 {
		return false
	}
	for ids := t.indexes; keys.GetIndex(ids) != keys.GetIndex(key); {
		if ids = ids[keys.IndexLength:]; len(ids) == 0 {
			return true
		}
		for range rangedElementCount {
			_, encoded = cutPrefixed(encoded)
		}
	}
	rest := skipFirstElement(key)
	for range min(elementCount-1, rangedElementCount) {
		length := keys.GetElementLength(rest)
		if length == 0 {
			break
		}
		ranges, further := cutPrefixed(encoded)
		if !containsValue(ranges, abbreviateElement(rest[:length])) {
			return true
		}
		encoded, rest = further, rest[length:]
	}
	return false
}
