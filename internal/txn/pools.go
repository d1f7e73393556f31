package txn

import (
	"sync"

	"spate/internal/engine/wal"
	"spate/internal/txn/locktable"
)

// New memory misses the processor's cache, and often has no page yet. So a transaction reuses that of the previous one on its
// processor. See journal/engine-latches.md.

var (
	txnPool    = sync.Pool{New: func() any { return new(Txn) }}
	bufferPool = sync.Pool{New: func() any { return new(participantBuffers) }}
)

// participantBuffers holds the first elements of a participant's lists, from its start to its end.
type participantBuffers struct {
	locks, undo [16]*locktable.Lock
	reads       [6]trackedRead
}

func (p *participant) acquireBuffers() {
	p.buffers = bufferPool.Get().(*participantBuffers)
	p.owner.SetLockBuffer(p.buffers.locks[:0])
	p.undo = p.buffers.undo[:0]
	p.reads = p.buffers.reads[:0]
}

func (p *participant) releaseBuffers() {
	if p.buffers != nil {
		bufferPool.Put(p.buffers)
		p.buffers = nil
	}
}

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
	if !t.isFinished || !t.local.isUnreferenced {
		return
	}
	*h = handle{log: t.engine.Log, barrier: t.deferral.barrier}
	usedObjects := t.catalog.used[:0]
	*t = Txn{}
	t.catalog.used = usedObjects
	txnPool.Put(t)
}

// Rollback implements kv.Txn.
func (h *handle) Rollback() {
	if h.Txn != nil {
		h.Txn.Rollback()
	}
}

// NotifyDeferred implements kv.Txn.
func (h *handle) NotifyDeferred(done func(error)) {
	if h.Txn != nil {
		h.Txn.NotifyDeferred(done)
	} else {
		h.log.Notify(h.barrier, done)
	}
}
