package participant

import (
	"spate/internal/base/hlc"
	"spate/internal/engine/lsm"
	"spate/internal/engine/nodestate"
	"spate/internal/kv/keys"
	"spate/internal/kv/row"
	"spate/internal/kv/tuning"
	"spate/internal/rpc"
	"spate/internal/txn/wire"
)

// maxPrefetchCount bounds a node's fetches that no operation waits for. Further requests are dropped.
const maxPrefetchCount = 512

func (e *Engine) handlePrefetch(_ rpc.Request, prefetch *wire.Prefetch) {
	e.PrefetchKeys(prefetch.Keys)
}

// collectBufferedMisses adds to p.read the blocks that op and the operations that it carries lack, so that one fetch serves all.
func (p *participant) collectBufferedMisses(op *request, result *wire.Result) {
	if !p.engine.Switches.IsEnabled(tuning.RelatedReads) {
		return
	}
	read, directory := p.startRead(row.Existence), p.engine.directory.Load()
	visitUnreadKeys(op, result, func(key []byte) { p.engine.collectKeyMisses(directory, read, key) })
}

// collectKeyMisses reports whether it has added blocks of key to read. It needs no lock.
func (e *Engine) collectKeyMisses(directory *nodestate.Directory, read *lsm.Read, key []byte) bool {
	if len(key) < keys.PrefixLength || e.Files.IsFetchFull(read) {
		return false
	}
	owned := directory.Find(keys.GetRoute(key))
	if owned == nil {
		return false
	}
	_, ok := owned.Get(read, key)
	return !ok
}

// PrefetchKeys starts to load the first missing blocks of those keys that this node owns. It needs no lock.
func (e *Engine) PrefetchKeys(batch [][]byte) {
	if e.prefetchCount.Load() >= maxPrefetchCount || e.Files.GetFetchingBytes() > e.MaxTransactionBytes {
		return
	}
	read, isCached := &lsm.Read{Snapshot: hlc.Max, Columns: row.Existence}, true
	directory := e.directory.Load()
	for _, key := range batch {
		isCached = !e.collectKeyMisses(directory, read, key) && isCached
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
