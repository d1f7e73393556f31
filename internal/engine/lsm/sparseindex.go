package lsm

import (
	"bytes"
	"sync/atomic"

	"spate/internal/base/cpu"
	"spate/internal/kv/keys"
)

const indexFanout = 16

// indexNode is a node of a B+ tree over some keyed records of an arena. It has one writer and concurrent readers: an entry
// never changes, so the writer either appends one or replaces the node with a copy.
type indexNode struct {
	// children is nil in a leaf.
	children *[indexFanout]atomic.Pointer[indexNode]
	count    atomic.Int32
	// entries holds the lowest key of each child. Index is the address of that key's record.
	entries [indexFanout]keys.Abbreviation
}

// searchKey is a key with what a search of an indexNode needs.
type searchKey struct {
	key          []byte
	abbreviation keys.Abbreviation
}

func newSearchKey(key []byte, address arenaAddress) searchKey {
	return searchKey{key, keys.Abbreviate(key, address)}
}

// searchEntries returns the last entry below target, or else 0.
func (n *indexNode) searchEntries(records *arena, target *searchKey) int {
	low := 1
	for high := int(n.count.Load()); low < high; {
		middle := (low + high) >> 1
		entry := &n.entries[middle%indexFanout]
		isBelow, isKnown := entry.IsBelow(&target.abbreviation)
		if isBelow || !isKnown && bytes.Compare(records.getKey(entry.Index), target.key) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

// findPredecessor returns the last record of the tree below target, or else the first.
func (n *indexNode) findPredecessor(records *arena, target *searchKey) arenaAddress {
	for n.children != nil {
		cpu.Prefetch(n.children)
		n = n.children[n.searchEntries(records, target)].Load()
		cpu.Prefetch(n)
	}
	return n.entries[n.searchEntries(records, target)].Index
}

// countRecords returns the number of records from the predecessor of start to that of end. A nil bound is that of n.
func (n *indexNode) countRecords(records *arena, start, end *searchKey) int {
	first, last := 0, int(n.count.Load())-1
	if start != nil {
		first = n.searchEntries(records, start)
	}
	if end != nil {
		last = n.searchEntries(records, end)
	}
	if n.children == nil {
		return last - first + 1
	}
	count := 0
	for ; first < last; first++ {
		count += n.children[first].Load().countRecords(records, start, nil)
		start = nil
	}
	return count + n.children[last].Load().countRecords(records, start, end)
}

// indexEntry is an entry of an indexNode and its child, if any.
type indexEntry struct {
	lowest keys.Abbreviation
	child  *indexNode
}

func newIndexNode(entries ...indexEntry) *indexNode {
	n := &indexNode{}
	if entries[0].child != nil {
		n.children = new([indexFanout]atomic.Pointer[indexNode])
	}
	for index, entry := range entries {
		n.entries[index] = entry.lowest
		if entry.child != nil {
			n.children[index].Store(entry.child)
		}
	}
	n.count.Store(int32(len(entries)))
	return n
}

func (n *indexNode) getParentEntry() indexEntry { return indexEntry{n.entries[0], n} }

// insertIntoRoot adds a record above the first of the tree, and returns the root.
func (n *indexNode) insertIntoRoot(records *arena, added *searchKey) *indexNode {
	lower, upper := n.insert(records, added)
	if upper == nil {
		return lower
	}
	return newIndexNode(lower.getParentEntry(), upper.getParentEntry())
}

// insert returns n or its replacement, and a further node if that has split.
func (n *indexNode) insert(records *arena, added *searchKey) (lower, upper *indexNode) {
	position, count := n.searchEntries(records, added), int(n.count.Load())
	entry := indexEntry{lowest: added.abbreviation}
	if n.children != nil {
		child := n.children[position].Load()
		lower, upper = child.insert(records, added)
		if upper == nil {
			if lower != child {
				n.children[position].Store(lower)
			}
			return n, nil
		}
		entry = upper.getParentEntry()
	} else if position+1 == count && count < indexFanout {
		n.entries[count] = entry.lowest
		n.count.Add(1)
		return n, nil
	}

	entries := make([]indexEntry, 0, indexFanout+1)
	for index := range count {
		entries = append(entries, indexEntry{lowest: n.entries[index]})
		if index == position {
			entries[index].child = lower
			entries = append(entries, entry)
		} else if n.children != nil {
			entries[len(entries)-1].child = n.children[index].Load()
		}
	}
	if len(entries) <= indexFanout {
		return newIndexNode(entries...), nil
	}
	return newIndexNode(entries[:indexFanout/2+1]...), newIndexNode(entries[indexFanout/2+1:]...)
}
