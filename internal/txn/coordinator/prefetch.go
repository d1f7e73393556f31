package coordinator

import (
	"bytes"
	"maps"
	"slices"

	"spate/internal/kv/keys"
	"spate/internal/txn/wire"
)

// Prefetch implements kv.Txn.
func (t *Txn) Prefetch(batch [][]byte) {
	db := t.db
	var remoteKeys map[uint64][][]byte
	for _, key := range batch {
		if owner := t.locateOwner(keys.GetRoute(key)); owner != db.Node {
			if remoteKeys == nil {
				remoteKeys = map[uint64][][]byte{}
			}
			remoteKeys[owner] = append(remoteKeys[owner], bytes.Clone(key))
		}
	}
	db.participants.PrefetchKeys(batch)
	if remoteKeys == nil {
		return
	}
	for _, owner := range slices.Sorted(maps.Keys(remoteKeys)) {
		db.SendMessage(owner, wire.MethodPrefetch, &wire.Prefetch{Keys: remoteKeys[owner]})
	}
}
