package participant

import (
	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// maxPrefetchCount bounds a node's fetches that no operation waits for. Further requests are dropped.
const maxPrefetchCount = 512

func (e *Engine) handlePrefetch(_ rpc.Request, prefetch *wire.Prefetch) {
	e.PrefetchKeys(prefetch.Keys)
}

// PrefetchKeys starts to load the first missing blocks of those keys that this node owns. It needs no lock.
func (e *Engine) PrefetchKeys(batch [][]byte) {
	if e.prefetchCount.Load() >= maxPrefetchCount || e.Files.GetFetchingBytes() > e.MaxTransactionBytes {
		return
	}
	read, isCached := &lsm.Read{Snapshot: hlc.Max, Columns: row.Existence}, true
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
		count, _ := e.Files.Fetch(e.Context, read) // the read that needs the blocks reports an error
		e.Statistics.StorageReads.Add(uint64(count))
	}()
}
