package participant

import (
	sync "sync"

	"spate/internal/base/slab"
	"spate/internal/kv/tuning"
	"spate/internal/txn/locktable"
)

// New memory misses the processor's cache, and often has no page yet. So a transaction reuses that of the previous one on its
// processor. See journal/decisions/engine-latches.md.

var bufferPool = sync.Pool{New: func() any { return new(participantBuffers) }}

// participantBuffers holds the first elements of a participant's lists, from its start to its end.
type participantBuffers struct {
	locks, undo [16]*locktable.Lock
	reads       [6]trackedRead
	slab        slab.Slab
}

func (p *participant) acquireBuffers() {
	p.buffers = bufferPool.Get().(*participantBuffers)
	p.owner.SetLockBuffer(p.buffers.locks[:0])
	p.undo = p.buffers.undo[:0]
	p.reads = p.buffers.reads[:0]
	p.slab = p.buffers.slab
}

func (p *participant) releaseBuffers() {
	if p.buffers != nil {
		p.buffers.slab, p.slab = p.slab, slab.Slab{}
		if p.engine.Switches.IsEnabled(tuning.ObjectPools) {
			bufferPool.Put(p.buffers)
		}
		p.buffers = nil
	}
}

// IsUnreferenced reports whether l has ended and its memory may be reused.
func (l *Local) IsUnreferenced() bool { return l.isUnreferenced }
