package lsm

import (
	"bytes"
	"slices"
	"sort"

	"spate/internal/base/hlc"
	"spate/internal/kv/keys"
)

const maxEmptyRanges = 512

// emptyRange is a span of keys that have no row at any snapshot from commit upward, and no version
// above commit or proposal.
type emptyRange struct {
	start, end       []byte
	commit, proposal hlc.Timestamp
}

// emptyRanges remembers where scans have met many tombstones, so that the next scan of a queue
// skips its consumed head. The ranges are disjoint, ascending and immutable.
type emptyRanges []*emptyRange

// search returns the index of the first range that ends above key.
func (r emptyRanges) search(key []byte) int {
	return sort.Search(len(r), func(index int) bool { return bytes.Compare(r[index].end, key) > 0 })
}

func (r emptyRanges) find(key []byte) *emptyRange {
	if index := r.search(key); index < len(r) && bytes.Compare(r[index].start, key) <= 0 {
		return r[index]
	}
	return nil
}

// removeKey returns r without key.
func (r emptyRanges) removeKey(key []byte) emptyRanges {
	if r.find(key) == nil {
		return r
	}
	next := keys.Next(key)
	return r.replace(next[:len(key)], next)
}

// replace returns r without the keys [start, end), and with replacements, which lie within them.
func (r emptyRanges) replace(start, end []byte, replacements ...*emptyRange) emptyRanges {
	first := r.search(start)
	last := first
	for last < len(r) && bytes.Compare(r[last].start, end) < 0 {
		last++
	}
	if last > first {
		if lower := r[first]; bytes.Compare(lower.start, start) < 0 {
			replacements = slices.Insert(replacements, 0, &emptyRange{lower.start, start, lower.commit, lower.proposal})
		}
		if upper := r[last-1]; bytes.Compare(upper.end, end) > 0 {
			replacements = append(replacements, &emptyRange{end, upper.end, upper.commit, upper.proposal})
		}
	}
	ranges := slices.Concat(r[:first], replacements, r[last:])
	for len(ranges) > maxEmptyRanges {
		victim := int(hashKey(start) % uint64(len(ranges)))
		ranges = slices.Delete(ranges, victim, victim+1)
	}
	return ranges
}

// addEmptyRange remembers what a scan has found in scanned, whose active memtable had versionCount versions at its start. It
// does nothing if a row may have been written within added since, or if it would have to wait.
func (p *Partition) addEmptyRange(added emptyRange, scanned *partitionState, versionCount uint64) {
	isLocked := p.mutex.TryLock()
	if !isLocked {
		return
	}
	defer p.mutex.Unlock()
	state := p.state.Load()
	if state.view != scanned.view || state.active != scanned.active ||
		state.active != nil && state.active.mayHaveChanged(keys.Span{Start: added.start, End: added.end}, versionCount) {
		return
	}
	bounds := slices.Concat(added.start, added.end)
	start, end := bounds[:len(added.start):len(added.start)], bounds[len(added.start):]
	ranges := state.emptyRanges.replace(start, end, &emptyRange{start, end, added.commit, added.proposal})
	p.setState(state.active, state.view, ranges)
}

// loadStateForScan returns the state of p and a count of versions of its active memtable, all of which its empty ranges exclude.
func (p *Partition) loadStateForScan() (state *partitionState, versionCount uint64) {
	state = p.state.Load()
	for state.active != nil {
		active := state.active
		versionCount = active.versionCount.Load()
		state = p.state.Load()
		if state.active == active {
			break
		}
	}
	return state, versionCount
}
