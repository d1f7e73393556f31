package partition

import (
	"bytes"
	"slices"
	"sort"

	"spate/internal/hlc"
	"spate/internal/keys"
)

const maxEmptyRanges = 512

// emptyRange is a span of keys that have no row at any snapshot from commit upward, and no version
// above commit or proposal.
type emptyRange struct {
	start, end       []byte
	commit, proposal hlc.Timestamp
}

// emptyRanges remembers where scans have met many tombstones, so that the next scan of a queue
// skips its consumed head. The ranges are disjoint and ascending.
type emptyRanges []emptyRange

// search returns the index of the first range that ends above key.
func (r emptyRanges) search(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].end, key) > 0 })
}

func (r emptyRanges) find(key []byte) *emptyRange {
	if index := r.search(key); index < len(r) && bytes.Compare(r[index].start, key) <= 0 {
		return &r[index]
	}
	return nil
}

func (r *emptyRanges) insert(added emptyRange) { r.replace(added.start, added.end, added) }

func (r *emptyRanges) removeKey(key []byte) {
	if r.find(key) != nil {
		next := keys.Next(key)
		r.replace(next[:len(key)], next)
	}
}

// replace removes the keys [start, end) from all ranges and adds replacements, which lie within them.
func (r *emptyRanges) replace(start, end []byte, replacements ...emptyRange) {
	ranges := *r
	first := ranges.search(start)
	last := first
	for last < len(ranges) && bytes.Compare(ranges[last].start, end) < 0 {
		last++
	}
	if last > first {
		if lower := ranges[first]; bytes.Compare(lower.start, start) < 0 {
			lower.end = start
			replacements = slices.Insert(replacements, 0, lower)
		}
		if upper := ranges[last-1]; bytes.Compare(upper.end, end) > 0 {
			upper.start = end
			replacements = append(replacements, upper)
		}
	}
	ranges = slices.Replace(ranges, first, last, replacements...)
	for len(ranges) > maxEmptyRanges {
		victim := int(hashKey(start) % uint64(len(ranges)))
		ranges = slices.Delete(ranges, victim, victim+1)
	}
	*r = ranges
}
