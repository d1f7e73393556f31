package txn

import (
	"bytes"
	"maps"
	"slices"

	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/rpc"
)

// maxPrefetchCount bounds a node's fetches that no operation waits for. Further requests are dropped.
const maxPrefetchCount = 512

// Prefetch implements kv.Txn.
func (t *Txn) Prefetch(batch [][]byte) {
	e := t.engine
	var remoteKeys map[uint64][][]byte
	for _, key := range batch {
		if owner := t.locateOwner(keys.GetRoute(key)); owner != e.Node {
			if remoteKeys == nil {
				remoteKeys = map[uint64][][]byte{}
			}
			remoteKeys[owner] = append(remoteKeys[owner], bytes.Clone(key))
		}
	}
	e.prefetchKeys(batch)
	if remoteKeys == nil {
		return
	}
	for _, owner := range slices.Sorted(maps.Keys(remoteKeys)) {
		e.sendMessage(owner, methodPrefetch, &Prefetch{Keys: remoteKeys[owner]})
	}
}

func (e *Engine) handlePrefetch(_ rpc.Request, prefetch *Prefetch) { e.prefetchKeys(prefetch.Keys) }

// prefetchKeys starts to load the first missing blocks of those keys that this node owns. It needs no lock.
func (e *Engine) prefetchKeys(batch [][]byte) {
	if e.prefetchCount.Load() >= maxPrefetchCount || e.Files.GetFetchingBytes() > e.MaxTransactionBytes {
		return
	}
	read, isCached := &lsm.Read{Snapshot: hlc.Max}, true
	directory := e.directory.Load()
	for _, key := range batch {
		if len(key) < keys.PrefixLength || e.Files.IsFetchFull(read) {
			continue
		}
		if owned := directory.Find(keys.GetRoute(key)); owned != nil {
			_, ok := owned.Get(read, key)
			isCached = isCached && ok
		}
	}
	if isCached {
		return
	}
	e.prefetchCount.Add(1)
	go func() {
		defer e.prefetchCount.Add(-1)
		count, _ := e.Files.Fetch(e.ctx, read) // the read that needs the blocks reports an error
		e.Statistics.StorageReads.Add(uint64(count))
	}()
}
