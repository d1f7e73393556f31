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
type sumCache struct{ entries []cachedSum }

type cachedSum struct {
	viewID, hash     uint64
	commit, proposal hlc.Timestamp
	// data is the key and then the row. It is immutable.
	data      []byte
	keyLength int
}

// find returns what the layers of view hold for key at snapshot, if that is cached.
func (c *sumCache) find(view *View, key []byte, hash uint64, snapshot hlc.Timestamp) (version Version, found bool) {
	if c.entries == nil {
		return version, false
	}
	entry := &c.entries[hash%sumCacheEntries]
	if entry.viewID != view.id || entry.hash != hash || entry.commit > snapshot || !bytes.Equal(entry.data[:entry.keyLength], key) {
		return version, false
	}
	return Version{Commit: entry.commit, Proposal: entry.proposal, Kind: Put, Value: entry.data[entry.keyLength:]}, true
}

// add records latest, which must be the sum of all versions of key in view back to a Put.
func (c *sumCache) add(view *View, key []byte, hash uint64, latest *Version) {
	size := len(key) + len(latest.Value)
	if size > maxCachedSumBytes {
		return
	}
	if c.entries == nil {
		c.entries = make([]cachedSum, sumCacheEntries)
	}
	data := append(append(make([]byte, 0, size), key...), latest.Value...)
	c.entries[hash%sumCacheEntries] = cachedSum{view.id, hash, latest.Commit, latest.Proposal, data, len(key)}
}
