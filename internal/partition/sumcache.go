package partition

import (
	"bytes"
	"sync/atomic"

	"spate/internal/hlc"
)

const (
	sumCacheEntries = 1 << 12
	// maxCachedSumBytes bounds the key and row of one entry.
	maxCachedSumBytes = 256
)

// lastViewID numbers the views of all stores. An entry that pointed to its view would keep the view's memtables alive.
var lastViewID atomic.Uint64

// sumCache holds rows that took deltas from several layers of a view, as a counter does: every flush adds a layer that
// each read of it must visit. It is direct-mapped by the hash of the key. A view never changes, so no entry becomes wrong.
type sumCache [sumCacheEntries]struct {
	// tag saves most reads of entry. It is the sum of the view's ID and the key's hash.
	tag   atomic.Uint64
	entry atomic.Pointer[cachedSum]
}

// cachedSum is immutable.
type cachedSum struct {
	viewID           uint64
	commit, proposal hlc.Timestamp
	// data is the key and then the row.
	data      []byte
	keyLength int
}

// find returns what the layers of a view hold for key at snapshot, if that is cached.
func (c *sumCache) find(viewID uint64, key []byte, hash uint64, snapshot hlc.Timestamp) (version Version, found bool) {
	slot := &c[hash%sumCacheEntries]
	if slot.tag.Load() != viewID+hash {
		return version, false
	}
	entry := slot.entry.Load()
	if entry == nil || entry.viewID != viewID || entry.commit > snapshot || !bytes.Equal(entry.data[:entry.keyLength], key) {
		return version, false
	}
	return Version{Commit: entry.commit, Proposal: entry.proposal, Kind: Put, Value: entry.data[entry.keyLength:]}, true
}

// add records latest, which must be the sum of all versions of key in a view back to a Put.
func (c *sumCache) add(viewID uint64, key []byte, hash uint64, latest *Version) {
	size := len(key) + len(latest.Value)
	if size > maxCachedSumBytes {
		return
	}
	data := append(append(make([]byte, 0, size), key...), latest.Value...)
	slot := &c[hash%sumCacheEntries]
	slot.entry.Store(&cachedSum{viewID, latest.Commit, latest.Proposal, data, len(key)})
	slot.tag.Store(viewID + hash)
}
