package locktable

import (
	"github.com/tidwall/btree"

	"spate/internal/kv/keys"
)

// preparedKeys holds the entries that a prepared transaction writes. Many leave before any range of their index is read, so they
// are sorted only on demand.
type preparedKeys struct {
	count  int
	sorted btree.Map[string, *Entry]
	// unsorted holds the other entries, by their index modulo the length.
	unsorted [32][]*Entry
}

func (k *preparedKeys) getUnsorted(key []byte) *[]*Entry {
	return &k.unsorted[int(keys.GetIndex(key))%len(k.unsorted)]
}

func (k *preparedKeys) add(entry *Entry) {
	list := k.getUnsorted(entry.key)
	entry.isSorted = false
	entry.unsortedIndex = int32(len(*list))
	*list = append(*list, entry)
	k.count++
}

func (k *preparedKeys) remove(entry *Entry) {
	k.count--
	if entry.isSorted {
		k.sorted.Delete(asString(entry.key))
		return
	}
	list := k.getUnsorted(entry.key)
	entries, last := *list, len(*list)-1
	entries[last].unsortedIndex = entry.unsortedIndex
	entries[entry.unsortedIndex] = entries[last]
	entries[last] = nil
	*list = entries[:last]
}

// sortIndex returns a tree that has every entry in the index of key.
func (k *preparedKeys) sortIndex(key []byte) *btree.Map[string, *Entry] {
	list := k.getUnsorted(key)
	if k.sorted.Len() == 0 {
		k.sorted.Set("", nil) // keeps the root allocated
	}
	for _, entry := range *list {
		entry.isSorted = true
		k.sorted.Set(asString(entry.key), entry)
	}
	clear(*list)
	*list = (*list)[:0]
	return &k.sorted
}
