package coordinator

import (
	sync "sync"

	"spate/internal/engine/wal"
	"spate/internal/kv"
	"spate/internal/kv/tuning"
)

// DeclareChild implements kv.DB.
func (*DB) DeclareChild(child kv.Txn) { child.(*handle).local.DeclareAsChild() }

var txnPool = sync.Pool{New: func() any { return new(Txn) }}

// handle is the kv.Txn that Begin returns. A use after Release panics, and cannot reach the transaction that has the memory by then.
type handle struct {
	*Txn
	// log and barrier replace Txn once that is nil.
	log     *wal.Log
	barrier wal.Barrier
}

// Release implements kv.Txn.
func (h *handle) Release() {
	t := h.Txn
	if !t.isFinished || !t.local.IsUnreferenced() || !t.db.Switches.IsEnabled(tuning.ObjectPools) {
		return
	}
	*h = handle{log: t.db.Log, barrier: t.deferral.barrier}
	usedObjects := t.catalog.Used[:0]
	*t = Txn{}
	t.catalog.Used = usedObjects
	txnPool.Put(t)
}

// Rollback implements kv.Txn.
func (h *handle) Rollback() {
	if h.Txn != nil {
		h.Txn.Rollback()
	}
}

// ReserveMemory implements kv.Txn.
func (h *handle) ReserveMemory(byteCount int64) error {
	if h.Txn == nil {
		return nil
	}
	return h.Txn.ReserveMemory(byteCount)
}

// NotifyDeferred implements kv.Txn.
func (h *handle) NotifyDeferred(done func(error)) {
	if h.Txn != nil {
		h.Txn.NotifyDeferred(done)
	} else {
		h.log.Notify(h.barrier, done)
	}
}
